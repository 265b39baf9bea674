package clients_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollingRestartWaitsForTheCopyBackOfARetiredDisk(t *testing.T) {
	t.Parallel()
	const tileCount = 8
	d := newDeploymentWithBodyDisk(t)
	bucket := d.createBucket(t, "tiles")
	for index := range tileCount {
		require.NoError(t, bucket.Put(t.Context(), fmt.Sprint(index), generateContent(index, 1<<20)))
	}
	d.WaitUntilConverged()
	node := d.Nodes[0]
	newDirectory := filepath.Join(node.Directory, "srv", "disk-1")
	require.NoError(t, os.Mkdir(newDirectory, 0o700))
	node.Config.Storage.BodyDirectories = []string{newDirectory}
	node.Config.Repair.MinBytesPerSecond.Bytes, node.Config.Repair.MaxBytesPerSecond.Bytes = 1<<20, 1<<20
	require.NoError(t, node.Config.Write(node.GetConfigPath()))
	d.runProcedure(t, node, t.TempDir(), readSnippets(t, "operations.md", "Rolling restart and upgrade")[0])
	requireIntactDirectories(t, node, tileCount)
}
