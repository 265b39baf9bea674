package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"plenum/internal/admin"
	"plenum/internal/config"
	"plenum/internal/store"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

// runRefused returns the error of a node that must not start.
func runRefused(t *testing.T, settings *config.Config) error {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return Run(ctx, settings, slog.New(slog.DiscardHandler))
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
	mountEmptyDisk(t, mountPoint)
	startNodes(nodes)
	node.putTile()
	require.NoError(t, node.stop())

	unmountDisk(t, mountPoint)
	err := runRefused(t, node.settings)
	require.ErrorContains(t, err, "no disk is mounted at "+mountPoint)
	require.ErrorContains(t, err, "delete "+recordPath)
	require.NoDirExists(t, node.settings.Storage.DataDirectory)

	mountEmptyDisk(t, mountPoint)
	restartAndRecover()

	unmountDisk(t, mountPoint)
	require.NoError(t, os.WriteFile(recordPath, []byte("{"), 0o600))
	require.ErrorContains(t, runRefused(t, node.settings), "read "+recordPath)
	require.NoError(t, os.Remove(recordPath))
	restartAndRecover()
	require.NoFileExists(t, recordPath)
}

func TestNodeRefusesEmptyMountPointAtTheDefaultBodyDirectory(t *testing.T) {
	nodes, mountPoint := startWithDiskAtDefaultDirectory(t)
	require.ErrorContains(t, runRefused(t, nodes[0].settings), "no disk is mounted at "+mountPoint)
}

// startWithDiskAtDefaultDirectory returns a node that has recorded such a disk, and has stopped and lost it since.
func startWithDiskAtDefaultDirectory(t *testing.T) (nodes []*testNode, mountPoint string) {
	nodes = newCluster(t, 1)
	node := nodes[0]
	node.settings.StateDirectory = t.TempDir()
	mountPoint = filepath.Join(node.settings.Storage.DataDirectory, store.DefaultBodyDirectoryName)
	require.NoError(t, os.MkdirAll(mountPoint, 0o700))
	mountEmptyDisk(t, mountPoint)
	startNodes(nodes)
	require.NoError(t, node.stop())
	unmountDisk(t, mountPoint)
	return nodes, mountPoint
}

func TestNodeStartsWithoutARetiredDiskAtTheDefaultBodyDirectory(t *testing.T) {
	nodes, mountPoint := startWithDiskAtDefaultDirectory(t)
	storage := &nodes[0].settings.Storage
	storage.BodyDirectories = []string{t.TempDir(), mountPoint}
	require.ErrorContains(t, runRefused(t, nodes[0].settings), "no disk is mounted at "+mountPoint)
	storage.BodyDirectories = storage.BodyDirectories[:1]
	startNodes(nodes)
	require.NoError(t, nodes[0].stop())
}

func TestStoreIsReopenedWhenTheDiskAtTheDefaultBodyDirectoryReturns(t *testing.T) {
	nodes := newCluster(t, 1)
	node := nodes[0]
	node.settings.StateDirectory = t.TempDir()
	directory, sparePath := node.settings.Storage.DataDirectory, filepath.Join(t.TempDir(), "spare")
	exchangePaths := func(first, second string) {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_EXCHANGE))
	}
	mountPoint := filepath.Join(directory, store.DefaultBodyDirectoryName)
	require.NoError(t, errors.Join(os.MkdirAll(mountPoint, 0o700), os.Mkdir(sparePath, 0o700)))
	mountEmptyDisk(t, mountPoint)
	startNodes(nodes)
	node.putTile()

	exchangePaths(mountPoint, sparePath)
	// Links keep the copy current, whatever the node appends meanwhile.
	segmentsPath, copyPath := filepath.Join(directory, "segments"), t.TempDir()
	entries, err := os.ReadDir(segmentsPath)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.Link(filepath.Join(segmentsPath, entry.Name()), filepath.Join(copyPath, entry.Name())))
	}
	exchangePaths(segmentsPath, copyPath)
	node.waitForStatus(func(*admin.Status) bool { return strings.Contains(node.readLog(), "cannot reopen the store") })
	entries, err = os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Empty(t, entries)

	exchangePaths(mountPoint, sparePath)
	waitUntilVoting(nodes)
	require.NoError(t, checkTile(node.newRootClient()))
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

func TestNodeRefusesMissingBodyMountAndStartsWithoutDeadDisk(t *testing.T) {
	nodes := newCluster(t, 3)
	node, directories := nodes[0], []string{filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")}
	node.settings.StateDirectory, node.settings.Storage.BodyDirectories = t.TempDir(), directories
	mountEmptyDisk(t, directories[0])
	require.ErrorContains(t, runRefused(t, node.settings), "the body directory "+directories[1]+" does not exist")

	mountEmptyDisk(t, directories[1])
	startNodes(nodes)
	node.waitForStatus(func(status *admin.Status) bool { return len(status.Nodes[0].BodyDisks) == 2 })
	require.Contains(t, node.readLog(), "two body directories are on one file system")
	require.NoError(t, node.stop())

	unmountDisk(t, directories[1])
	err := runRefused(t, node.settings)
	require.ErrorContains(t, err, "no disk is mounted at "+directories[1])
	require.ErrorContains(t, err, "remove it from storage.body_directories")
	entries, err := os.ReadDir(directories[1])
	require.NoError(t, err)
	require.Empty(t, entries)

	node.settings.Storage.BodyDirectories = directories[:1]
	node.start()
	waitUntilVoting(nodes)
	node.putTile()
	node.waitForStatus(func(status *admin.Status) bool { return len(status.Nodes[0].BodyDisks) == 1 })
}
