package store

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOneReadErrorAtAStartLosesNoCommit(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.kill()
		h.options.Directory, h.options.MemberCount = "/other", 1
		h.open(h.disk)
		h.vote()
		require.NoError(t, h.Flush(background))
		last := h.applyObjects(3, 1000)[2]
		path := h.log.GetSegmentPath(h.index.GetOverview().Position.Segment)
		h.kill()
		original := h.cloneDisk()
		var losingIndexes []int64
		for faultIndex, wasInjected := int64(1), true; wasInjected; faultIndex++ {
			h.restoreDirectory(original, "/other")
			h.options.Witness = NewMemoryWitness()
			var readCount atomic.Int64
			h.inject(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && readCount.Add(1) == faultIndex {
					return syscall.EIO
				}
				return nil
			})
			s, err := Open(h.options)
			h.inject(nil)
			if wasInjected = readCount.Load() >= faultIndex; err == nil {
				_ = s.Close() // The error may have stopped the store.
			}
			h.open(h.disk)
			if h.lookup(last.Key).Version != last.Version {
				losingIndexes = append(losingIndexes, faultIndex)
			}
			require.True(t, wasInjected || h.lookup(last.Key).Version == last.Version, "a start without a fault lost the commit")
			h.kill()
		}
		require.Empty(t, losingIndexes)
	})
}
