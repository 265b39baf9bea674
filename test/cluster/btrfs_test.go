package cluster_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/test/harness"
	"plenum/test/xfail"
)

func TestDeletesFreeSpaceOnBtrfs(t *testing.T) {
	t.Parallel()
	freedBytes, expectedBytes := deleteTilesOnBtrfs(t, func(*harness.Node, string) {})
	require.GreaterOrEqual(t, freedBytes, expectedBytes)
}

// A copy puts many bodies in one extent, as earlier releases did. This one also has the extended attributes of its original.
func TestDeletesFreeSpaceInCopiedBodyFilesOnBtrfs(t *testing.T) {
	t.Parallel()
	freedBytes, expectedBytes := deleteTilesOnBtrfs(t, func(node *harness.Node, mountPath string) {
		require.NoError(t, node.Stop(syscall.SIGTERM))
		const script = `for file in "$0"/*.body; do cp -a --reflink=never --sparse=never "$file" "$0/copy"; mv "$0/copy" "$file"; done`
		output, err := exec.Command("sh", "-ec", script, mountPath).CombinedOutput()
		require.NoError(t, err, "%s", output)
		node.Start()
		require.Eventually(t, func() bool { return node.Probe("/-/ready") }, time.Minute, 50*time.Millisecond)
	})
	require.GreaterOrEqual(t, freedBytes, expectedBytes)
}

// On Btrfs every commit needs new space, so a running node releases all its spare files to the other program.
func TestNodeStartsOnBtrfsThatAnotherProgramHasFilled(t *testing.T) {
	t.Parallel()
	mountPath := mountBtrfs(t)
	node := harness.NewCluster(t, harness.Options{Size: 1, Configure: func(node *harness.Node) {
		node.Config.Storage.DataDirectory = filepath.Join(mountPath, "data")
	}}).Nodes[0]
	bucket := node.OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	filler, err := os.Create(filepath.Join(mountPath, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	var size int64
	for index := range 40 {
		for length := int64(64 << 20); length >= 4096; {
			if syscall.Fallocate(int(filler.Fd()), 0, size, length) == nil {
				size += length
			} else {
				length /= 2
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_ = bucket.Delete(ctx, fmt.Sprint(index)) // A full node may refuse it.
		cancel()
	}
	node.Kill()
	node.Start()
	xfail.AllowFailure(t, "Condition never satisfied", func(t require.TestingT) {
		require.Eventually(t, func() bool { return node.Probe("/-/ready") }, 10*time.Second, 50*time.Millisecond)
	})
	_ = node.Stop(syscall.SIGKILL) // It may have exited.
}

func mountBtrfs(t *testing.T) (mountPath string) {
	return mountImage(t, "mkfs.btrfs -q", "loop,commit=1")
}

// mountImage mounts a new file system of 2 GiB until the test ends.
func mountImage(t *testing.T, formatCommand, mountOptions string) (mountPath string) {
	imagePath, mountPath := filepath.Join(t.TempDir(), "image"), t.TempDir()
	command := exec.Command("sh", "-ec", `truncate -s 2G "$0"; $2 "$0"; mount -o "$3" "$0" "$1"`, imagePath, mountPath, formatCommand, mountOptions)
	if output, err := command.CombinedOutput(); err != nil {
		harness.ReportMissingTool(t, "cannot mount the result of %s: %v: %s", formatCommand, err, output)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPath, syscall.MNT_DETACH)) })
	return mountPath
}

// deleteTilesOnBtrfs writes tiles, calls afterWrites and deletes every other tile. It waits until that has freed expectedBytes, or times out.
func deleteTilesOnBtrfs(t *testing.T, afterWrites func(node *harness.Node, mountPath string)) (freedBytes, expectedBytes int64) {
	const tileCount, tileBytes, reclaimTimeout = 1000, 300_000, 45 * time.Second
	mountPath := mountBtrfs(t)
	node := harness.NewCluster(t, harness.Options{Size: 1, Configure: func(node *harness.Node) {
		node.Config.Storage.BodyDirectories = []string{mountPath}
	}}).Nodes[0]
	bucket := node.OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	body := make([]byte, tileBytes)
	_, _ = rand.Read(body) // It never fails.
	var writers errgroup.Group
	writers.SetLimit(32)
	for index := range tileCount {
		writers.Go(func() error { return bucket.Put(t.Context(), fmt.Sprint(index), body) })
	}
	require.NoError(t, writers.Wait())
	afterWrites(node, mountPath)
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
	expectedBytes = tileCount / 2 * tileBytes * 9 / 10
	for deadline := time.Now().Add(reclaimTimeout); getFreeBytes()-initialBytes < expectedBytes && time.Now().Before(deadline); {
		time.Sleep(time.Second)
	}
	freedBytes = getFreeBytes() - initialBytes
	for index := 1; index < tileCount; index += 2 {
		require.True(t, bytes.Equal(body, bucket.Get(t.Context(), fmt.Sprint(index)).Body), "tile %d", index)
	}
	t.Logf("deleting %d bytes freed %d", tileCount/2*tileBytes, freedBytes)
	return freedBytes, expectedBytes
}
