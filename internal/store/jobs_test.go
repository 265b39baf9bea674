package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// listJobCauses returns the cause of each job that has work.
func (h *harness) listJobCauses() (causes []string) {
	synctest.Wait()
	for _, state := range h.GetJobStates() {
		if state.HasWork {
			causes = append(causes, state.Cause)
		}
	}
	return causes
}

// A step of compaction takes 90 s, as on busy CPUs, so a pause of three minutes follows.
func TestJobsThatWaitForAPauseDoNotBlameTheDisk(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.kill()
		h.openOnSmallDisk() // Without a known amount of free space, compaction is not paced.
		h.apply(makeObject("olive", 1, 1000), makeObject("odead", 2, 100_000))
		location := h.lookup("olive").Location
		var hasDelayed atomic.Bool
		h.inject(func(operation errorfs.Op) error {
			isBodyRead := operation.Kind == errorfs.OpFileReadAt && operation.Path == h.getBodyPath(location) && operation.Offset == location.Offset
			if isBodyRead && !hasDelayed.Swap(true) {
				time.Sleep(90 * time.Second)
			}
			return nil
		})
		h.apply(makeTombstone("odead", 3))
		time.Sleep(time.Minute)
		const diskCause = "A read or write in /data has not returned."
		require.Contains(t, h.listJobCauses(), diskCause)

		time.Sleep(2 * time.Minute)
		causes := h.listJobCauses()
		require.Subset(t, causes, []string{pacingCause, maintenanceSlotCause})
		require.NotContains(t, causes, diskCause)
	})
}
