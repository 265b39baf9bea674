package store

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

// A copy-on-write file system can report a lack of space only in the sync.
func TestStoreOutlastsALogSyncThatLacksSpace(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(3, 1000)
		var hasFailed atomic.Bool
		h.inject(func(operation errorfs.Op) error {
			if isLogSync(operation) && !hasFailed.Swap(true) {
				return syscall.ENOSPC
			}
			return nil
		})
		_, _ = h.tryApply(makeObject("orefused", 100, 1000))
		require.True(t, hasFailed.Load())
		time.Sleep(time.Minute)
		xfail.ExpectFailure(t, func(t require.TestingT) {
			_, err := h.tryApply(makeObject("olater", 101, 1000))
			require.NoError(t, err)
		})
		h.kill()
		h.open(h.disk)
		h.requireStored(items...)
	})
}
