package testcluster

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
)

func newTestVolume(t *testing.T, blockCount int64) *volume {
	size := &diskSize{}
	size.capacityBytes.Store(blockCount * BlockBytes)
	v, err := newVolume(vfs.NewCrashableMem(), size, nil)
	require.NoError(t, err)
	return v
}

func TestVolumeFillsAndFrees(t *testing.T) {
	v := newTestVolume(t, 4)
	spare, err := v.Create("/spare", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, spare.Preallocate(0, BlockBytes+1))
	file, err := v.Create("/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	count, err := file.Write(make([]byte, 3*BlockBytes))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 2*BlockBytes, count)
	_, err = file.WriteAt([]byte("overwrite"), 0)
	require.NoError(t, err)

	restarted, err := newVolume(v.MemFS, v.size, v)
	require.NoError(t, err)
	require.EqualValues(t, 4*BlockBytes, restarted.getUsedBytes())

	require.NoError(t, v.Remove("/spare"))
	_, err = file.Write([]byte{1})
	require.ErrorIs(t, err, syscall.ENOSPC, "an open file keeps its blocks")
	require.NoError(t, spare.Close())
	_, err = file.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, file.Close())

	require.NoError(t, v.MkdirAll("/old", 0o700))
	require.NoError(t, v.Rename("/file", "/old/file"))
	require.NoError(t, v.Rename("/old", "/new"))
	usage, err := v.GetDiskUsage("/")
	require.NoError(t, err)
	require.Equal(t, vfs.DiskUsage{AvailBytes: BlockBytes, TotalBytes: 4 * BlockBytes, UsedBytes: 3 * BlockBytes}, usage)
	require.NoError(t, v.RemoveAll("/new"))
	require.Zero(t, v.getUsedBytes())
}

func TestVolumeLimitsDescriptors(t *testing.T) {
	v := newTestVolume(t, 1)
	v.setFreeDescriptors(1)
	file, err := v.Create("/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = v.Open("/file")
	require.ErrorIs(t, err, syscall.EMFILE)
	_, err = v.List("/")
	require.ErrorIs(t, err, syscall.EMFILE)
	require.NoError(t, file.Close())
	_, err = v.Open("/file")
	require.NoError(t, err)
}

func TestFullDisksRefuseContentAndCorruptIndexIsRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(t, Options{Size: 3, DiskBytes: 64 << 20})
		putObject := func(index int) error {
			_, err := c.Nodes[0].GetCatalog().PutObject(t.Context(), NewRootCaller(), "bucket", fmt.Sprint(index),
				catalog.Attributes{}, NewContent(make([]byte, 1000)), catalog.Condition{})
			return err
		}
		require.NoError(t, c.Nodes[0].GetCatalog().CreateBucket(t.Context(), NewRootCaller(), "bucket"))
		for _, node := range c.Nodes {
			node.FillDisk(1 << 20)
			node.Restart()
		}
		c.WaitUntil("a PUT is refused", func() bool { return errors.Is(putObject(0), quorum.ErrDiskFull) })
		for _, node := range c.Nodes {
			node.FreeDisk()
		}
		c.WaitUntil("a PUT succeeds", func() bool { return putObject(1) == nil })

		c.Nodes[2].Kill()
		require.Positive(t, c.Nodes[2].CorruptIndex())
		c.Nodes[2].Start()
		require.False(t, c.Nodes[2].IsVoting())
		c.WaitUntilConverged()
	})
}
