package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestCompactionDoesNotStartACopyThatCannotFit(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(4, 3000)
		h.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 5000, TotalBytes: 1 << 30})
		h.apply(makeTombstone(items[0].Key, 200), makeTombstone(items[1].Key, 201))
		require.ErrorIs(t, h.Compact(background), replica.ErrDiskFull)
		require.Zero(t, h.GetMetrics().RelocatedBytes)

		h.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 20_000, TotalBytes: 1 << 30})
		require.NoError(t, h.Compact(background))
		require.EqualValues(t, 6000, h.GetMetrics().RelocatedBytes)
		h.requireStored(items[2], items[3])
	})
}
