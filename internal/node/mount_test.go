package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"plenum/internal/admin"

	"github.com/stretchr/testify/require"
)

// mountEmptyDisk makes path lead to an empty directory on another file system, as a mount does without privileges.
func mountEmptyDisk(t *testing.T, path string) {
	disk, err := os.MkdirTemp("/dev/shm", "disk-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(disk)) })
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Symlink(disk, path))
}

func unmountDisk(t *testing.T, path string) {
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
}

func TestNodeRefusesEmptyMountPointAndRefillsEmptyDisk(t *testing.T) {
	nodes := newCluster(t, 3)
	node, mountPoint := nodes[0], filepath.Join(t.TempDir(), "disk")
	node.settings.StateDirectory, node.settings.Storage.DataDirectory = t.TempDir(), filepath.Join(mountPoint, "data")
	recordPath := filepath.Join(node.settings.StateDirectory, "n0.mount")
	restartAndRecover := func() {
		node.start()
		waitUntilVoting(nodes)
		node.waitForStatus(func(status *admin.Status) bool { return status.Nodes[0].ObjectCount == 1 })
		require.NoError(t, node.stop())
	}
	runRefused := func() error {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		return Run(ctx, node.settings, slog.New(slog.DiscardHandler))
	}
	mountEmptyDisk(t, mountPoint)
	startNodes(nodes)
	node.putTile()
	require.NoError(t, node.stop())

	unmountDisk(t, mountPoint)
	err := runRefused()
	require.ErrorContains(t, err, "no disk is mounted at "+mountPoint)
	require.ErrorContains(t, err, "delete "+recordPath)
	require.NoDirExists(t, node.settings.Storage.DataDirectory)

	mountEmptyDisk(t, mountPoint)
	restartAndRecover()

	unmountDisk(t, mountPoint)
	require.NoError(t, os.WriteFile(recordPath, []byte("{"), 0o600))
	require.ErrorContains(t, runRefused(), "read "+recordPath)
	require.NoError(t, os.Remove(recordPath))
	restartAndRecover()
	require.NoFileExists(t, recordPath)
}

func TestNodeStartsWithoutWritingPIDFileOrMountRecord(t *testing.T) {
	nodes := newCluster(t, 1)
	node, mountPoint := nodes[0], filepath.Join(t.TempDir(), "disk")
	mountEmptyDisk(t, mountPoint)
	node.settings.Storage.DataDirectory = filepath.Join(mountPoint, "data")
	// Permissions would not stop root.
	node.settings.StateDirectory = filepath.Join(t.TempDir(), "missing")
	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, "pid"), 0o700))
	startNodes(nodes)
	node.putTile()
	require.Contains(t, node.readLog(), "cannot write the pid file")
	require.Contains(t, node.readLog(), "cannot record the data disk's mount point")
}
