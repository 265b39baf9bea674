package testcluster

import (
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
)

func TestClusterServesInRealAndVirtualTime(t *testing.T) {
	run := func(t *testing.T) {
		c := New(t, Options{Size: 3})
		require.NoError(t, c.Nodes[0].GetCatalog().CreateBucket(t.Context(), NewRootCaller(), "bucket"))
		_, err := c.Nodes[1].GetCatalog().PutObject(t.Context(), NewRootCaller(), "bucket", "key", catalog.Attributes{}, NewContent([]byte("body")), catalog.Condition{})
		require.NoError(t, err)

		c.Nodes[0].Restart()
		require.True(t, c.Nodes[0].IsVoting())
		c.Nodes[2].WipeDisk()
		c.Nodes[2].Start()
		c.WaitUntilConverged()
		require.EqualValues(t, 1, c.Nodes[2].GetStatus().ObjectCount)

		c.Partition(1)
		require.ErrorIs(t, c.Nodes[1].GetCatalog().HeadBucket(t.Context(), NewRootCaller(), "bucket"), quorum.ErrNoQuorum)
	}
	run(t)
	synctest.Test(t, run)
}

func TestKillKeepsUnsyncedWritesUnsynced(t *testing.T) {
	files := vfs.NewCrashableMem()
	for _, name := range []string{"appended", "removed", "renamed"} {
		require.NoError(t, writeSynced(files, name, []byte("synced"), 0))
	}
	syncRoot := func(files vfs.FS) {
		root, err := files.OpenDir("/")
		require.NoError(t, err)
		require.NoError(t, root.Sync())
	}
	syncRoot(files)
	file, err := files.OpenReadWrite("appended", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(" cached"), 6)
	require.NoError(t, errors.Join(err, files.Remove("removed"), files.Rename("renamed", "target")))

	requireFiles := func(files vfs.FS, expected map[string]string) {
		for _, name := range []string{"appended", "removed", "renamed", "target"} {
			data, err := readFile(files, name)
			require.Equal(t, expected[name], string(data), name)
			require.Equal(t, expected[name] == "", errors.Is(err, fs.ErrNotExist), name)
		}
	}
	killed, err := cloneWithPageCache(files)
	require.NoError(t, err)
	requireFiles(killed, map[string]string{"appended": "synced cached", "target": "synced"})
	requireFiles(cloneAfterPowerLoss(killed, 0, 0), map[string]string{"appended": "synced", "removed": "synced", "renamed": "synced"})
	syncRoot(killed)
	requireFiles(cloneAfterPowerLoss(killed, 0, 0), map[string]string{"appended": "synced", "target": "synced"})
}
