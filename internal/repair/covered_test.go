package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

const coveredCount = 4000

// coverAllRecords returns records that all members hold, once each has verified the others. It leaves repair stopped.
func (h *harness) coverAllRecords() []replica.Item {
	old := h.newItems(0, coveredCount, 1)
	h.write(h.getMembers(), old...)
	h.runPasses()
	return old
}

func (h *harness) runPasses() {
	h.StartRepair()
	time.Sleep(time.Minute)
	h.StopRepair()
}

// newOldOverwrite returns an overwrite of old[index] whose version is among those of old.
func newOldOverwrite(old []replica.Item, index int) replica.Item {
	overwrite := old[index]
	overwrite.Version = old[len(old)/2+index].Version.Next()
	return overwrite
}

// cutPowerWhileMember1Lags deletes scattered ones of old on the other members first. It returns the number of calls
// with which member 0 has searched member 1 before it votes.
func (h *harness) cutPowerWhileMember1Lags(old []replica.Item) (summarizeCount, scanCount int) {
	var deleted []replica.Item
	for index := 49; index < len(old); index += 50 {
		deleted = append(deleted, old[index])
	}
	h.write(h.getMembers(1), h.newTombstones(deleted...)...)
	h.reboot(h.getMembers()...)
	isRecovering := func(*testcluster.Message) bool { return !h.Nodes[0].IsVoting() }
	summaries := h.Observe(testcluster.Requests("Summarize").From(0).To(1).And(isRecovering))
	scans := h.Observe(testcluster.Requests("Scan").From(0).To(1).And(isRecovering))
	h.Hold(testcluster.Requests("Summarize", "Scan").From(1)) // It stays behind.
	h.Nodes[0].StartRepair()
	h.Nodes[1].StartRepair()
	h.Hold(testcluster.Requests("Summarize", "Scan").From(2)) // Member 0 gets nothing through it.
	h.Nodes[2].StartRepair()
	h.WaitUntil("member 0 votes", h.Nodes[0].IsVoting)
	return len(summaries.GetMessages()), len(scans.GetMessages())
}

func TestLaggingMemberIsCertifiedFromItsLastChanges(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		old := h.coverAllRecords()
		var last []replica.Item
		for index := range 200 { // These span several segments.
			last = append(last, newOldOverwrite(old, 2*index))
			h.write([]int{1}, last[index])
		}
		h.Nodes[1].Restart()
		last = append(last, h.newTile("otile"), h.newTombstones(old[1])[0])
		h.write([]int{1}, last[len(last)-2:]...)
		summarizeCount, scanCount := h.cutPowerWhileMember1Lags(old)
		require.Zero(t, summarizeCount)
		require.LessOrEqual(t, scanCount, 2)
		for _, item := range last {
			h.requireHeld(0, item)
		}
	})
}

func TestIdleMembersStopSavingPositions(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.coverAllRecords()
		covered := h.Nodes[0].GetStore().GetCoveredPosition(1)
		require.False(t, covered.IsZero())
		h.runPasses()
		require.Equal(t, covered, h.Nodes[0].GetStore().GetCoveredPosition(1))
	})
}

func TestPassThatSkipsADamagedRecordCoversNothing(t *testing.T) {
	for name, isKnown := range map[string]bool{"known before": true, "found by the pass": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
				tile := h.newTile("otile")
				h.write([]int{1}, tile)
				written := h.Nodes[1].GetStatus().LogEnd
				if isKnown {
					h.damage(1, tile)
				} else {
					h.corrupt(1, tile)
				}
				h.Nodes[0].StartRepair()
				time.Sleep(time.Minute)
				require.Less(t, h.Nodes[0].GetStore().GetCoveredPosition(1).Commit, written.Commit)
				require.NotNil(t, h.getReport(0).Peers[0].VerifiedAgeSeconds, "a pass has ended")
			})
		})
	}
}

// Member 0 has covered a position that this copy of the disk never had, although it has reached the same commit number.
func TestCopyOfADiskThatHasContinuedDifferentlyIsComparedInFull(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		old := h.coverAllRecords()
		earlier := h.Nodes[1].CopyDisk()
		h.write(h.getMembers(), h.newItem("olater", nil))
		h.runPasses()
		covered := h.Nodes[0].GetStore().GetCoveredPosition(1)
		h.Nodes[1].LosePower()
		h.Nodes[1].RestoreDisk(earlier)
		h.Nodes[1].Start()
		var last []replica.Item
		for index := 0; h.Nodes[1].GetStatus().LogEnd.Commit <= covered.Commit; index++ {
			last = append(last, newOldOverwrite(old, 2*index))
			h.write([]int{1}, last[index])
		}
		summarizeCount, _ := h.cutPowerWhileMember1Lags(old)
		require.Positive(t, summarizeCount)
		for _, item := range last {
			h.requireHeld(0, item)
		}
	})
}

func TestMemberThatHasDroppedARecordComparesInFull(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		old := h.coverAllRecords()
		for _, member := range []int{0, 2} {
			require.NoError(t, h.Nodes[member].GetStore().StopVoting("test"))
			require.NoError(t, h.Nodes[member].GetStore().Drop([]record.KeyVersion{old[0].KeyVersion()}))
		}
		h.cutPowerWhileMember1Lags(old)
		h.requireHeld(0, old[0])
	})
}
