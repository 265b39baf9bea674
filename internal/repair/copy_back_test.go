package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
)

func (h *harness) writeTiles(members []int, count int) (tiles []replica.Item) {
	for index := range count {
		tiles = append(tiles, h.newTile(formatKey(index)))
	}
	h.write(members, tiles...)
	return tiles
}

// replaceBodyDisk restarts member with a new second disk, and returns the number of lost records.
func (h *harness) replaceBodyDisk(member int) int64 {
	node := h.Nodes[member]
	node.Kill()
	node.BodyDisks[1].Replace()
	node.Start()
	return int64(node.BodyDisks[1].GetStatus().LostRecordCount)
}

// startRecoveryWithAllPeers starts the repair of member, and delays its recovery until it has the status of each peer.
// Its first donor is then the next member. Otherwise it may be any peer of the first majority that answers.
func (h *harness) startRecoveryWithAllPeers(member int) {
	reservations := h.Hold(testcluster.Requests("MergeGossip").From(member))
	defer reservations.Release()
	h.Nodes[member].StartRepair()
	h.WaitForMessages(reservations, 1)
	h.waitUntilPeersAreReachable(member)
}

func (h *harness) waitUntilPeersAreReachable(member int) {
	h.WaitUntil("all peers are reachable", func() bool {
		return !slices.ContainsFunc(h.getReport(member).Peers, func(peer repair.PeerReport) bool { return !peer.Reachable })
	})
}

func TestLostBodiesAreCopiedBackFromAllPeersWithTimeLeft(t *testing.T) {
	const tileCount = 4500
	limitRate := limitCatchUp(scheduler.Rate{Bytes: 200 << 10})
	options := testcluster.Options{Size: 4, BodyDiskCount: 3, ConfigureScheduler: limitRate}
	runCluster(t, options, func(t *testing.T, h *harness) {
		tiles := h.writeTiles(h.getMembers(), tileCount)
		fetches := h.Observe(testcluster.Requests("Fetch").From(0))
		lostCount := h.replaceBodyDisk(0)
		require.InEpsilon(t, tileCount/3, lostCount, 0.1)

		h.WaitUntil("the copy-back has a rate", func() bool {
			progress := h.getReport(0).CopyBack
			return progress != nil && progress.Done > 0
		})
		report := h.getReport(0)
		require.Equal(t, lostCount, report.CopyBack.Done+report.CopyBack.Remaining)
		require.Positive(t, report.CopyBack.SecondsLeft)
		require.Nil(t, report.CatchUp, "the member remains a donor")
		h.WaitUntil("the copy-back ends", func() bool { return h.getReport(0).CopyBack == nil })

		require.Equal(t, lostCount*tiles[0].Size, h.getReport(0).Counters.BytesPulled)
		donors := map[int]bool{}
		for _, message := range fetches.GetMessages() {
			donors[message.To] = true
		}
		require.Len(t, donors, 3)
		for _, tile := range tiles {
			h.requireHeld(0, tile)
		}
	})
}

func TestCopyBackContinuesWhileOnePeerDoesNotAnswerFetches(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, BodyDiskCount: 2}, func(t *testing.T, h *harness) {
		h.writeTiles(h.getMembers(), 4000)
		held := h.Hold(testcluster.Requests("Fetch").From(0).To(1))
		lostCount := h.replaceBodyDisk(0)
		time.Sleep(5 * time.Second) // Less than the timeout of a call.
		require.InEpsilon(t, lostCount/2, h.getReport(0).Counters.RecordsRepaired, 0.01)
		held.Release()
		h.WaitUntilConverged()
	})
}

func TestRecoveryTakesNoMarksForBodiesThatAnotherDonorHas(t *testing.T) {
	t.Parallel()
	// The larger count is copied in bulk.
	for _, tileCount := range []int{300, 3000} {
		t.Run(fmt.Sprint(tileCount), func(t *testing.T) {
			options := testcluster.Options{Size: 5, BodyDiskCount: 2, ManualRepair: true}
			runCluster(t, options, func(t *testing.T, h *harness) {
				tiles := h.writeTiles(h.getMembers(), tileCount)
				require.Positive(t, h.replaceBodyDisk(1))
				h.Nodes[0].WipeDisk()
				h.Nodes[0].Start()
				// The marks of the first donor would last until the pass over the second.
				held := h.Hold(testcluster.Requests("ListDamage").From(0).To(2, 3, 4))
				h.startRecoveryWithAllPeers(0)
				h.WaitForMessages(held, 1)
				require.Positive(t, h.getReport(0).Counters.Passes)
				require.Zero(t, h.Nodes[0].GetStatus().DamagedCount)
				for _, tile := range tiles {
					h.requireHeld(0, tile)
				}
				held.Release()
				h.WaitUntilVoting()
			})
		})
	}
}
