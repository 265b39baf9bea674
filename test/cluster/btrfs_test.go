package cluster_test

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/test/harness"
)

func TestDeletesFreeSpaceOnBtrfs(t *testing.T) {
	t.Parallel()
	const tileCount, tileBytes, reclaimTimeout = 1000, 300_000, 45 * time.Second
	imagePath, mountPath := filepath.Join(t.TempDir(), "image"), t.TempDir()
	command := exec.Command("sh", "-ec", `truncate -s 2G "$0"; mkfs.btrfs -q "$0"; mount -o loop,commit=1 "$0" "$1"`, imagePath, mountPath)
	if output, err := command.CombinedOutput(); err != nil {
		harness.ReportMissingTool(t, "cannot mount Btrfs: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPath, syscall.MNT_DETACH)) })
	bucket := harness.NewCluster(t, harness.Options{Size: 1, Configure: func(node *harness.Node) {
		node.Config.Storage.BodyDirectories = []string{mountPath}
	}}).Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	body := make([]byte, tileBytes)
	_, _ = rand.Read(body) // It never fails.
	var writers errgroup.Group
	writers.SetLimit(32)
	for index := range tileCount {
		writers.Go(func() error { return bucket.Put(t.Context(), fmt.Sprint(index), body) })
	}
	require.NoError(t, writers.Wait())
	getFreeBytes := func() int64 {
		// Btrfs counts new extents only when it commits.
		require.NoError(t, exec.Command("sync", "--file-system", mountPath).Run())
		var usage syscall.Statfs_t
		require.NoError(t, syscall.Statfs(mountPath, &usage))
		return int64(usage.Bfree) * usage.Bsize
	}
	initialBytes := getFreeBytes()
	for index := 0; index < tileCount; index += 2 {
		require.NoError(t, bucket.Delete(t.Context(), fmt.Sprint(index)))
	}
	const expectedBytes int64 = tileCount / 2 * tileBytes * 9 / 10
	for deadline := time.Now().Add(reclaimTimeout); getFreeBytes()-initialBytes < expectedBytes && time.Now().Before(deadline); {
		time.Sleep(time.Second)
	}
	t.Logf("deleting %d bytes freed %d", tileCount/2*tileBytes, getFreeBytes()-initialBytes)
	require.GreaterOrEqual(t, getFreeBytes()-initialBytes, expectedBytes)
}
