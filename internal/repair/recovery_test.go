package repair_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestNewClusterFormsWithinOneSecondOfTheLastStart(t *testing.T) {
	runSizes(t, []int{1, 2, 3, 4, 5, 7}, func(t *testing.T, h *harness) {
		h.SetAllLinks(testcluster.Link{Delay: time.Millisecond, Jitter: time.Millisecond})
		for _, node := range h.Nodes {
			node.WipeDisk()
			node.LosePower() // A witness would show that the member has lost its data.
		}
		for _, node := range h.Nodes {
			time.Sleep(730 * time.Millisecond)
			require.False(t, slices.ContainsFunc(h.Nodes, (*testcluster.Node).IsVoting), "a member votes before all have started")
			node.Start()
		}
		time.Sleep(time.Second)
		require.True(t, h.IsConverged(), h.DescribeNodes())
	})
}

func TestMemberVotesOnlyWithEveryMajorityWrite(t *testing.T) {
	runSizes(t, []int{3, 4, 5, 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		size, majority := len(h.Nodes), h.Nodes[0].GetView().GetConfiguration().GetMajoritySize()
		var tiles []replica.Item
		for first := range size - 1 {
			holders := []int{0}
			for offset := range majority - 1 {
				holders = append(holders, 1+(first+offset)%(size-1))
			}
			tiles = append(tiles, h.newTile(formatKey(first)))
			h.write(holders, tiles[first])
		}
		previous := h.Nodes[0].GetStatus().Incarnation
		h.Nodes[0].WipeDisk()
		h.Nodes[0].Start()
		h.WaitUntilVoting()
		for _, tile := range tiles {
			h.requireHeld(0, tile)
		}
		require.Greater(t, h.Nodes[0].GetStatus().Incarnation, previous+1)
	})
}

func TestRecoveryWaitsForEnoughVoters(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 5}, func(t *testing.T, h *harness) {
		previous := h.Nodes[0].GetStore().GetOperationEpoch()
		h.Nodes[3].Kill()
		h.Nodes[4].Kill()
		h.reboot(0)
		time.Sleep(time.Minute)
		report := h.getReport(0)
		require.Equal(t, "recovering", report.State)
		require.Equal(t, repair.PhaseWaiting, report.Phase)
		require.Contains(t, report.Blocker, "node03, node04")

		certification := h.Hold(testcluster.Requests("ListDamage").From(0))
		h.Nodes[3].Start()
		time.Sleep(time.Second)
		require.False(t, h.Nodes[0].IsVoting())
		require.True(t, previous.Less(h.Nodes[0].GetStore().GetOperationEpoch()), "client writes have a new epoch")
		certification.Release()
		h.WaitUntilVoting()
		require.Empty(t, h.getReport(0).Blocker)
	})
}

// The donor overwrites each missing record just before it would list it.
func TestCertificationFollowsOverwrites(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 8000, 1)
		h.write([]int{1}, items...)
		moving := []replica.Item{items[10], items[4000]}
		h.write([]int{0}, slices.Concat(items[:10], items[11:4000], items[4001:])...)
		var mutex sync.Mutex
		h.Observe(testcluster.Requests("Scan").From(0).And(func(message *testcluster.Message) bool {
			mutex.Lock()
			defer mutex.Unlock()
			span := message.Request.(*replica.ScanRequest).Range
			for index, item := range moving {
				// The new version lies in a range that was equal a moment ago.
				if !item.Version.Less(span.Start) && item.Version.Less(span.End) && item.Version.Less(items[6000].Version) {
					moving[index].Version.Time += 250*1000 + uint64(1+index)
					h.write([]int{1}, moving[index])
				}
			}
			return false
		}))
		h.reboot(0)
		h.Nodes[0].StartRepair()
		h.WaitUntilVoting()
		for _, item := range moving {
			h.requireHeld(0, item)
		}
	})
}

func TestRecoveryEndsUnderLiveWritesThatItNeverReceives(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.SetAllLinks(testcluster.Link{Delay: 20 * time.Millisecond})
		h.Nodes[0].WipeDisk()
		before := h.newItems(0, 5000, 1)
		h.write([]int{1, 2}, before...)
		next := len(before)
		stop := startWrites(func() {
			h.write([]int{1, 2}, append(h.newItems(next, 36, 1), h.newItems(next%1000, 4, 997)...)...)
			next += 36
		})
		defer stop()
		started := time.Now()
		h.Nodes[0].Start()
		h.WaitUntilVoting()
		require.Less(t, time.Since(started), 15*time.Second)
		for _, item := range before {
			require.False(t, h.getEntry(0, item.Key).Version.Less(item.Version))
		}
	})
}

func TestDonorThatLosesItsDiskDuringThePassIsNotCertified(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 5, ManualRepair: true}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		h.write([]int{0, 1, 4}, tile)
		h.Partition(4)
		h.Nodes[0].WipeDisk()
		h.Nodes[0].Start()
		held := h.Hold(testcluster.Requests("Summarize").From(0).To(1))
		h.Nodes[0].StartRepair()
		h.WaitForMessages(held, 1)
		h.Nodes[1].WipeDisk()
		h.Nodes[1].Start()
		held.Release()
		time.Sleep(time.Minute)
		require.False(t, h.Nodes[0].IsVoting())

		h.Heal()
		h.WaitUntil("member 0 votes", h.Nodes[0].IsVoting)
		h.requireHeld(0, tile)
	})
}

func TestSupersededCertificateIsEarnedAgain(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 5}, func(t *testing.T, h *harness) {
		blocked := h.Drop(testcluster.Requests("Summarize").From(0).To(3))
		h.SetLink(0, 4, testcluster.Link{Cut: true})
		h.reboot(0)
		time.Sleep(5 * time.Second)
		// Member 0 has certified members 1 and 2, and learns only from others
		// that member 1 recovers.
		h.SetLink(0, 1, testcluster.Link{Cut: true})
		h.reboot(1)
		h.WaitUntil("member 1 votes", h.Nodes[1].IsVoting)
		blocked.Release()
		time.Sleep(5 * time.Second)
		require.False(t, h.Nodes[0].IsVoting())

		h.Heal()
		h.WaitUntilVoting()
	})
}

func TestClusterRecoversFromPowerLoss(t *testing.T) {
	runSizes(t, []int{1, 2, 3, 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		tile := h.newTile("okey")
		h.write([]int{len(h.Nodes) - 1}, tile)
		h.reboot(h.getMembers()...)
		time.Sleep(time.Second)
		for member, node := range h.Nodes {
			require.True(t, node.IsVoting())
			h.requireHeld(member, tile)
		}
	})
}

func TestStaleDiskDropsDeletedRecordsAndKeepsTheRest(t *testing.T) {
	runSizes(t, []int{2, 3, 7}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 3000, 1)
		h.write(h.getMembers(), items...)
		h.makeStale(append(items[:500:500], items[2000])...)
		h.Nodes[0].Start()
		h.WaitUntilVoting()
		require.True(t, h.IsConverged())
		require.EqualValues(t, 2499, h.Nodes[0].GetStatus().Digest.Count)
		require.EqualValues(t, 501, h.getReport(0).Counters.RecordsDropped)
		require.Zero(t, h.getReport(0).Counters.RecordsFetched)
	})
}

func TestLargeStaleDiskPullsBeforeItAsksAboutKeys(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 12_000, 1)
		h.write(h.getMembers(), items...)
		h.makeStale(items[:10]...)
		h.write([]int{1}, h.newItems(100, 3000, 1)...)
		queries := h.Observe(testcluster.Requests("Query").From(0))
		h.Nodes[0].Start()
		h.WaitUntilConverged()
		keyCount := 0
		for _, message := range queries.GetMessages() {
			keyCount += len(message.Request.(*replica.QueryRequest).Keys)
		}
		require.Less(t, keyCount, 100)
		require.EqualValues(t, 10, h.getReport(0).Counters.RecordsDropped)
	})
}

func TestStaleDiskKeepsRecordThatOnlyOneVoterHolds(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		deleted := h.newTile("odeleted")
		h.write(h.getMembers(), deleted)
		h.makeStale(deleted)
		h.StopRepair()
		h.Partition(0)
		h.Nodes[0].Start()
		kept := h.newTile("okept")
		h.write([]int{2, 0}, kept)
		h.Heal()
		h.WaitUntilVoting()
		h.requireHeld(0, kept)
		require.EqualValues(t, 1, h.getReport(0).Counters.RecordsDropped)
	})
}

func TestStaleDiskDropsNothingWithoutEnoughVoters(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		h.write(h.getMembers(), tile)
		h.makeStale(tile)
		h.Nodes[2].Kill()
		h.Nodes[0].Start()
		time.Sleep(time.Minute)
		h.requireHeld(0, tile)
		require.False(t, h.Nodes[0].IsVoting())
		require.Contains(t, h.getReport(0).Blocker, "old copy")
		require.ErrorContains(t, h.Nodes[1].GetRepairer().Vouch(t.Context()), "not stale")

		h.Nodes[2].Start()
		h.WaitUntilConverged()
		require.Zero(t, h.getEntry(1, tile.Key).Version)
	})
}

func TestPowerLossWithOneStaleDiskNeedsNoOperator(t *testing.T) {
	runSizes(t, []int{2, 3, 5}, func(t *testing.T, h *harness) {
		kept, deleted := h.newTile("okept"), h.newTile("odeleted")
		h.write(h.getMembers(), kept, deleted)
		h.makeStale(deleted)
		h.reboot(h.getMembers()...)
		h.WaitUntilConverged()
		h.requireHeld(0, kept)
		require.Zero(t, h.getEntry(0, deleted.Key).Version)
	})
}

func TestEmptyDisksRecoverFromOneVoterAfterPurges(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		h.write(h.getMembers(), append(h.newTombstones(h.newTile("odeleted")), tile)...)
		h.WaitUntilCollected()
		h.Nodes[0].WipeDisk()
		h.Nodes[1].WipeDisk()
		h.reboot(0, 1)
		require.NoError(t, h.Nodes[2].GetRepairer().AcceptLoss(t.Context()))
		h.WaitUntilConverged()
		h.requireHeld(0, tile)
	})
}

func TestOneVouchRestoresTheReachableMajority(t *testing.T) {
	runSizes(t, []int{3, 4, 5, 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		majority := h.Nodes[0].GetView().GetConfiguration().GetMajoritySize()
		survivors := h.getMembers()[:majority]
		tile := h.newTile("okey")
		h.write(h.getMembers()[majority-1:], tile)
		for _, node := range h.Nodes {
			node.LosePower()
		}
		h.reboot(survivors[1:]...)
		time.Sleep(5 * time.Second)
		require.NotContains(t, h.getReport(1).NextAction, "plenum vouch")
		require.ErrorContains(t, h.Nodes[1].GetRepairer().Vouch(t.Context()), "reachable members")

		h.reboot(0)
		time.Sleep(5 * time.Second)
		require.False(t, h.Nodes[0].IsVoting())
		require.Contains(t, h.getReport(0).NextAction, "`plenum vouch --config FILE`")
		vouches := h.Observe(testcluster.Requests("Vouch"))
		require.NoError(t, h.Nodes[0].GetRepairer().Vouch(t.Context()))
		for _, member := range survivors {
			require.True(t, h.Nodes[member].IsVoting())
			h.requireHeld(member, tile)
		}

		h.reboot(survivors...)
		time.Sleep(time.Second)
		require.NotEmpty(t, vouches.GetMessages())
		for _, message := range vouches.GetMessages() {
			_, err := h.Nodes[message.To].GetRepairer().GetReplica().Vouch(t.Context(), message.Request.(*replica.VouchRequest))
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Second)
		require.False(t, slices.ContainsFunc(h.Nodes, (*testcluster.Node).IsVoting), "a delayed vouch applied to a later recovery")
	})
}

func TestForceRecoveryTakesNewIncarnation(t *testing.T) {
	runSizes(t, []int{1, 3}, func(t *testing.T, h *harness) {
		previous := h.Nodes[0].GetStatus().Incarnation
		require.NoError(t, h.Nodes[0].GetRepairer().ForceRecovery(t.Context()))
		require.False(t, h.Nodes[0].IsVoting())
		h.WaitUntilVoting()
		require.Greater(t, h.Nodes[0].GetStatus().Incarnation, previous)
	})
}

func TestVoterBelowItsMinimumEpochRecovers(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		// Member 1 knows of a purge that member 0 confirmed in a lost history.
		status := h.Nodes[0].GetStatus()
		minEpochs := status.MinEpochs
		minEpochs[0] = status.DiskEpoch
		minEpochs[0].Counter++
		require.NoError(t, h.Nodes[1].GetStore().MergeFences(&minEpochs, 0))
		h.WaitUntil("member 0 has recovered", func() bool {
			return h.Nodes[0].IsVoting() && h.Nodes[0].GetStatus().Incarnation > status.Incarnation
		})
	})
}

// Before each look at the newest range, it grows past the size of its parent.
func TestRecoveryEndsWhenWritesOutpaceTheDescent(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
		const roundLimit, roundSize = 8, 4000
		var roundCount atomic.Int64
		h.Observe(testcluster.Requests("Summarize").From(0).And(func(message *testcluster.Message) bool {
			if message.Request.(*replica.SummarizeRequest).Ranges[0].End == record.MaxVersion &&
				!h.Nodes[0].IsVoting() && roundCount.Load() < roundLimit {
				items := h.newItems(int(roundCount.Add(1))*roundSize, roundSize, 1)
				h.write([]int{1}, items...)
				h.write([]int{0}, items[:roundSize-1]...)
			}
			return false
		}))
		h.reboot(0)
		h.Nodes[0].StartRepair()
		h.WaitUntilVoting()
		require.Less(t, roundCount.Load(), int64(roundLimit))
	})
}

// Member 0 returns with a record whose tombstone member 1 has confirmed, and
// purges just before it answers a Summarize of the certifying pass.
func TestPurgeDuringRecoveryDoesNotRestoreRecord(t *testing.T) {
	t.Parallel()
	for name, knownStale := range map[string]bool{"stale from the start": true, "stale after the pass": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 2}, func(t *testing.T, h *harness) {
				tile := h.newTile("okey")
				h.write(h.getMembers(), tile)
				disk := h.Nodes[0].CopyDisk()
				purges := h.Drop(testcluster.Requests("Purge"))
				h.write(h.getMembers(), h.newTombstones(tile)...)
				h.WaitForMessages(purges, 2)
				purge := purges.GetMessages()[0].Request.(*replica.PurgeRequest)

				h.Nodes[0].RestoreDisk(disk)
				h.Partition(0)
				h.Nodes[0].Start()
				if knownStale {
					require.NoError(t, h.Nodes[0].GetStore().MergeFences(&purge.MinEpochs, 0))
				}
				held := h.Hold(testcluster.Requests("Summarize").From(0).And(func(*testcluster.Message) bool {
					return !h.Nodes[0].GetStatus().Stale
				}))
				h.Heal()
				h.WaitForMessages(held, 1)
				_, err := h.Nodes[1].GetStore().Purge(t.Context(), purge)
				require.NoError(t, err)
				held.Release()
				h.WaitUntilVoting()
				require.Zero(t, h.getEntry(0, tile.Key).Version)
			})
		})
	}
}
