package repair_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// writeBacklog stores oldCount records on all members. Those outside lagging then get as many new ones, and
// the deletes of every 50th old one. It returns the old records.
func (h *harness) writeBacklog(oldCount int, lagging ...int) []replica.Item {
	old := h.newItems(0, oldCount, 1)
	h.write(h.getMembers(), old...)
	var deleted []replica.Item
	for chunk := range slices.Chunk(old, 50) {
		deleted = append(deleted, chunk[0])
	}
	h.write(h.getMembers(lagging...), slices.Concat(h.newItems(oldCount, oldCount, 1), h.newTombstones(deleted...))...)
	return old
}

func TestCertificationOfALaggingMemberListsInFullPages(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		const oldCount = 40_000
		old := h.writeBacklog(oldCount, 1)
		// Only the lagging member has this overwrite, whose version is among those of the old records.
		overwrite := old[1]
		overwrite.Version = old[oldCount/2].Version.Next()
		h.write([]int{1}, overwrite)
		h.reboot(h.getMembers()...)
		h.SetAllLinks(testcluster.Link{Delay: time.Millisecond})
		calls := h.Observe(testcluster.Requests("Summarize", "Scan").From(0).To(1))
		h.Hold(testcluster.Requests("Summarize").From(1)) // It stays behind.
		h.StartRepair()
		h.WaitUntil("member 0 votes", h.Nodes[0].IsVoting)
		h.requireHeld(0, overwrite)
		require.Less(t, len(calls.GetMessages()), oldCount/500)
	})
}

func TestLaggingMembersCopyOnlyOnceTheOthersVote(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 7, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.writeBacklog(11_000, 1, 2)
		h.reboot(h.getMembers()...)
		h.SetAllLinks(testcluster.Link{Delay: time.Millisecond})
		earlyFetches := h.Observe(testcluster.Requests("Fetch").And(func(message *testcluster.Message) bool { return !h.Nodes[message.To].IsVoting() }))
		started := time.Now()
		h.StartRepair()
		h.WaitUntil("member 0 votes", h.Nodes[0].IsVoting)
		require.Less(t, time.Since(started), 2*time.Second)
		h.WaitUntilVoting()
		require.Zero(t, len(earlyFetches.GetMessages()))
		require.Equal(t, h.Nodes[0].GetStatus().ObjectCount, h.Nodes[1].GetStatus().ObjectCount)
	})
}

func TestInterruptedRecoveryOfAnEmptyDiskContinuesInBulk(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		const count, copiedCount = 64_000, 1500
		items := h.newItems(0, count, 1)
		h.write(h.getMembers(0), items...)
		h.write([]int{0}, items[count-copiedCount:]...)
		h.reboot(0)
		var keyCount atomic.Int64
		h.Observe(testcluster.Requests("Fetch").From(0).And(func(message *testcluster.Message) bool {
			keyCount.Add(int64(len(message.Request.(*replica.FetchRequest).Keys)))
			return false
		}))
		h.StartRepair()
		h.WaitUntilVoting()
		require.Equal(t, h.Nodes[1].GetStatus().Digest, h.Nodes[0].GetStatus().Digest)
		require.Less(t, keyCount.Load(), int64(1000), "keys that were fetched singly")
	})
}
