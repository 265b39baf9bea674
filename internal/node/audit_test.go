package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// The data directory is a symbolic link. Pointing it at an empty directory has the effect of a lazy unmount.
func TestAuditLinesWaitWhileTheDataDiskIsUnmounted(t *testing.T) {
	nodes := newCluster(t, 3)
	node, disk, mountPoint := nodes[0], t.TempDir(), t.TempDir()
	linkDataDirectory := func(target string) {
		path := node.settings.Storage.DataDirectory
		require.NoError(t, os.Symlink(target, path+".new"))
		require.NoError(t, os.Rename(path+".new", path))
	}
	linkDataDirectory(disk)
	startNodes(nodes)
	node.putTile()

	linkDataDirectory(mountPoint)
	_, err := node.newRootClient().DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("tiles"), Key: new("tile")})
	require.NoError(t, err)
	time.Sleep(300 * time.Millisecond) // The audit log flushes every 100 ms.
	linkDataDirectory(disk)
	require.NoError(t, node.stop())

	require.NoFileExists(t, filepath.Join(mountPoint, "audit", "objects.log"))
	text, err := os.ReadFile(filepath.Join(disk, "audit", "objects.log"))
	require.NoError(t, err)
	require.Contains(t, string(text), "DeleteObject")
}
