package repair_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
)

// requireWithin waits until condition holds, which must take less than limit.
func (h *harness) requireWithin(limit time.Duration, description string, condition func() bool) {
	h.t.Helper()
	started := time.Now()
	h.WaitUntil(description, condition)
	require.Less(h.t, time.Since(started), limit, description)
}

// isCaughtUp reports whether member 0 votes, and has the records of member 2.
func (h *harness) isCaughtUp() bool {
	status := h.Nodes[0].GetStatus()
	return status.Voting && status.DamagedCount == 0 && status.Digest == h.Nodes[2].GetStatus().Digest
}

// delayTransfers makes each reply of member with content take one second.
func (h *harness) delayTransfers(member int) (stop func()) {
	filter := testcluster.Replies("Fetch", "ReadBlob").To(member)
	held := h.Hold(filter)
	stopReleases := startWrites(func() {
		time.Sleep(time.Second)
		previous := held
		held = h.Hold(filter)
		previous.Release()
	})
	return func() {
		stopReleases()
		held.Release()
	}
}

var missedWrites = map[string]func(h *harness, members []int){
	"scan": func(h *harness, members []int) { h.writeScan(members, "oscan", 30) },
	"listed tiles": func(h *harness, members []int) {
		for index := range 30 {
			h.write(members, h.newItem(formatKey(index), scanChunk))
		}
	},
	"bulk tiles": func(h *harness, members []int) {
		var items []replica.Item
		for index := range 1500 {
			items = append(items, h.newItem(formatKey(index), bytes.Repeat([]byte{7}, 40<<10)))
		}
		h.write(members, items...)
	},
}

// limitFetchSize keeps each fetch at 1 MiB.
var limitFetchSize = limitCatchUp(scheduler.Rate{Bytes: 100 << 20})

func TestSlowDonorDoesNotLimitCatchUp(t *testing.T) {
	t.Parallel()
	for name, write := range missedWrites {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 3, ManualRepair: true, ConfigureScheduler: limitFetchSize}, func(t *testing.T, h *harness) {
				write(h, h.getMembers(0))
				defer h.delayTransfers(1)()
				h.Nodes[0].StartRepair()
				h.requireWithin(8*time.Second, "the catch-up ends", h.isCaughtUp)
			})
		})
	}
}

func TestRecordsThatOnlySlowDonorHasAreCopied(t *testing.T) {
	t.Parallel()
	for name, write := range missedWrites {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
				write(h, []int{1})
				defer h.delayTransfers(1)()
				h.Nodes[0].StartRepair()
				h.requireWithin(time.Minute, "the copy ends", func() bool { return h.Nodes[0].GetStatus().Digest == h.Nodes[1].GetStatus().Digest })
			})
		})
	}
}

// hangPeer makes member answer only status calls of member 0, as it does while its disk hangs.
func (h *harness) hangPeer(member int) *testcluster.Rule {
	return h.Hold(testcluster.Requests().From(0).To(member).And(func(message *testcluster.Message) bool {
		return message.Method != "GetStatus"
	}))
}

func TestHungPeerDoesNotDelayRecoveryFromBackup(t *testing.T) {
	t.Parallel()
	for name, hungMember := range map[string]int{"first donor": 1, "first prover": 2, "last peer": 4} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 5}, func(t *testing.T, h *harness) {
				items := h.newItems(0, 4000, 1)
				h.write(h.getMembers(), items...)
				h.makeStale(items[:3000]...)
				h.write(h.getMembers(0), h.newItems(3500, 3000, 1)...)
				defer h.hangPeer(hungMember).Release()
				h.Nodes[0].Start()
				h.requireWithin(10*time.Second, "the recovery ends", h.isCaughtUp)
			})
		})
	}
}

func TestHungPeerDoesNotDelayDamageRepair(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 5, ManualRepair: true}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 3000, 1)
		h.write(h.getMembers(0), items...)
		for index := range items {
			require.NoError(t, h.Nodes[0].GetStore().MarkSuspect([]record.KeyVersion{items[index].KeyVersion()}))
		}
		h.Drop(testcluster.Requests("Scan", "Summarize").From(0)) // Anti-entropy would copy the records too.
		defer h.hangPeer(4).Release()
		h.Nodes[0].StartRepair()
		h.requireWithin(10*time.Second, "the damage is repaired", h.isCaughtUp)
	})
}

func TestDamageIsRepairedFromSlowPeerWithOnlyIntactCopy(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 5, ManualRepair: true}, func(t *testing.T, h *harness) {
		tile := h.newTile("otile")
		h.write(h.getMembers(), tile)
		for _, member := range h.getMembers(4) {
			h.damage(member, tile)
		}
		h.SetLink(4, 0, testcluster.Link{Delay: 1500 * time.Millisecond})
		h.Nodes[0].StartRepair()
		h.WaitUntil("the damage is repaired", func() bool { return h.Nodes[0].GetStatus().DamagedCount == 0 })
		h.requireHeld(0, tile)
	})
}

func TestTilesAreFoundDuringLongPass(t *testing.T) {
	t.Parallel()
	for name, write := range missedWrites {
		t.Run(name, func(t *testing.T) {
			options := testcluster.Options{Size: 2, ManualRepair: true, ConfigureScheduler: limitCatchUp(scheduler.Rate{Bytes: 256 << 10})}
			runCluster(t, options, func(t *testing.T, h *harness) {
				write(h, []int{1})
				h.Nodes[0].StartRepair()
				time.Sleep(10 * time.Second)
				tile := h.newTile("otile")
				h.write([]int{1}, tile)
				h.requireWithin(time.Minute, "the tile arrives", func() bool { return h.getEntry(0, tile.Key).Version == tile.Version })
			})
		})
	}
}

func TestUnreadableBlobDoesNotBlockRecovery(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.Nodes[0].LosePower()
		scan := h.writeScan(h.getMembers(0), "oscan", 1)
		reads := h.Drop(testcluster.Requests("ReadBlob"))
		h.Nodes[0].Start()
		h.WaitUntilVoting()
		require.False(t, h.getEntry(0, scan.Key).IsCountable())
		reads.Release()
		h.WaitUntilConverged()
		h.requireHeld(0, scan)
	})
}

func TestBlobChunkThatOutlastsItsTimeoutAtThrottledRateIsCopied(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ConfigureScheduler: limitCatchUp(scheduler.Rate{Bytes: 64 << 10})}, func(_ *testing.T, h *harness) {
		scan := h.writeScan([]int{1}, "oscan", 2)
		h.WaitUntilConverged()
		h.requireHeld(0, scan)
	})
}

func TestBlobCopyContinuesAfterRefusedChunk(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2}, func(t *testing.T, h *harness) {
		var readCount atomic.Int64
		h.Refuse(testcluster.Requests("ReadBlob").And(func(*testcluster.Message) bool { return readCount.Add(1)%4 == 0 }))
		scan := h.writeScan([]int{1}, "oscan", 8)
		h.WaitUntilConverged()
		require.Equal(t, scan.Size, h.getReport(0).Counters.BytesPulled)
	})
}
