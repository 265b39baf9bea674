package repair_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
)

func TestWriterAloneCollectsItsTombstonesWhateverTheClocks(t *testing.T) {
	runSizes(t, []int{1, 3, 5, 7}, func(t *testing.T, h *harness) {
		h.Nodes[0].SetClockOffset(-5 * time.Hour)
		items := h.newItems(0, 5000, 1)
		h.write(h.getMembers(), items...)
		tombstones := h.newTombstones(items...)
		tombstones[0].Version.Time = uint64(time.Now().Add(100 * time.Hour).UnixMicro())
		confirms := h.Observe(testcluster.Requests("Confirm").To(0))
		// Only the writer may spread the tombstones. It would wait for a member that pulls them in a catch-up.
		h.Drop(testcluster.Requests("Summarize", "Scan"))
		h.write([]int{0}, tombstones...)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, len(items), h.Nodes[0].GetStatus().TombstoneCount, "purged within the grace period")
		time.Sleep(8 * time.Second)
		for _, node := range h.Nodes {
			require.Zero(t, node.GetStatus().Digest)
		}
		require.Len(t, confirms.GetMessages(), 3, "three batches")
		require.EqualValues(t, len(items), h.getReport(0).Counters.TombstonesPurged)
	})
}

func TestAnotherMemberTakesOverFromStalledWriter(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 5}, func(t *testing.T, h *harness) {
		h.Nodes[0].StopRepair()
		h.write(h.getMembers(), h.newTombstones(h.newItems(0, 10, 1)...)...)
		h.WaitUntilCollected()
		time.Sleep(time.Minute)
		for member := range h.Nodes {
			require.Equal(t, member == 1, h.getReport(member).Counters.TombstonesPurged > 0, "member %d", member)
		}
	})
}

func TestTombstonesAreKeptWhileMemberIsDown(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		h.write(h.getMembers(), tile)
		h.Nodes[2].Kill()
		h.write([]int{0, 1}, h.newTombstones(tile)...)
		time.Sleep(10 * time.Minute)
		require.EqualValues(t, 1, h.Nodes[0].GetStatus().TombstoneCount)
		require.Contains(t, h.getReport(0).CollectionBlocker, "node02")

		h.Nodes[2].Start()
		h.WaitUntilCollected()
		require.Zero(t, h.getEntry(2, tile.Key).Version)
		require.Empty(t, h.getReport(0).CollectionBlocker)
	})
}

func TestCollectionEndsAfterEachLostStep(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"Query", "Apply", "Confirm", "Purge"} {
		t.Run(method, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
				items := h.newItems(0, 3000, 1)
				h.write(h.getMembers(), items...)
				lost := h.Drop(testcluster.Requests(method).From(0).To(2).And(func(message *testcluster.Message) bool {
					query, isQuery := message.Request.(*replica.QueryRequest)
					return !isQuery || len(query.Keys) > 0
				}))
				// Only a member that has not pulled the tombstones needs an Apply.
				pulls := h.Drop(testcluster.Requests("Summarize").And(func(*testcluster.Message) bool { return method == "Apply" }))
				h.write([]int{0, 1}, h.newTombstones(items...)...)
				h.WaitForMessages(lost, 2)
				pulls.Release()
				lost.Release()
				h.WaitUntilCollected()
				require.Zero(t, h.Nodes[0].GetStatus().Digest)

				calls := h.Observe(testcluster.Requests("Apply", "Confirm", "Scan", "Fetch"))
				time.Sleep(2 * time.Minute)
				require.Empty(t, calls.GetMessages())
			})
		})
	}
}

func TestMissedPurgeIsRepeatedWithoutATakeover(t *testing.T) {
	configure := func(options *repair.Options) { options.TakeoverDelay = 24 * time.Hour }
	runCluster(t, testcluster.Options{Size: 3, ConfigureRepair: configure}, func(t *testing.T, h *harness) {
		lost := h.Drop(testcluster.Requests("Purge").From(0).To(2))
		h.write(h.getMembers(), h.newTombstones(h.newItems(0, 10, 1)...)...)
		h.WaitForMessages(lost, 1)
		lost.Release()
		time.Sleep(time.Minute)
		require.Zero(t, h.Nodes[2].GetStatus().TombstoneCount)
	})
}

func TestUncountableKeyKeepsOnlyItsOwnTombstone(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		tombstones := h.newTombstones(h.newItems(0, 10, 1)...)
		h.Nodes[2].StopRepair()
		held := h.Hold(testcluster.Requests("Confirm").To(2))
		h.write(h.getMembers(), tombstones...)
		// One key is uncountable at the Apply step, and one only at Confirm.
		for _, tombstone := range tombstones[:2] {
			lost := h.newItem(tombstone.Key, nil)
			require.NoError(t, h.Nodes[2].GetStore().MarkSuspect([]record.KeyVersion{lost.KeyVersion()}))
			h.WaitForMessages(held, 1)
		}
		held.Release()
		time.Sleep(3 * time.Minute)
		require.EqualValues(t, 2, h.Nodes[0].GetStatus().TombstoneCount)

		h.Nodes[2].StartRepair()
		h.WaitUntilCollected()
	})
}

func TestDelayedPullCannotRestorePurgedKey(t *testing.T) {
	configure := func(options *repair.Options) { options.CallTimeout = time.Hour }
	runCluster(t, testcluster.Options{Size: 3, ConfigureRepair: configure}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		held := h.Hold(testcluster.Replies("Fetch").From(2))
		h.write([]int{0, 1}, tile)
		h.WaitForMessages(held, 1)
		h.write(h.getMembers(), h.newTombstones(tile)...)
		h.WaitUntilCollected()
		applies := h.Observe(testcluster.Replies("Apply").From(2))
		held.Release()
		h.WaitForMessages(applies, 1)
		require.ErrorIs(t, applies.GetMessages()[0].Err, replica.ErrFenced)
		time.Sleep(time.Minute)
		require.Zero(t, h.getEntry(2, tile.Key).Version)
	})
}

func TestPurgesWaitForSlowMember(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.write(h.getMembers(), h.newTombstones(h.newItems(0, 30_000, 1)...)...)
		held := h.Hold(testcluster.Requests("Purge").To(1))
		h.StartRepair()
		h.WaitForMessages(held, 1)
		time.Sleep(5 * time.Second)
		require.Len(t, held.GetMessages(), 8, "of 15 batches")
		held.Release()
		h.WaitUntilCollected()
	})
}

// The last member misses the purges of two batches, which their writer then forgets.
func TestMissedPurgesConvergeInAnyClusterSize(t *testing.T) {
	runSizes(t, []int{7, 15}, func(t *testing.T, h *harness) {
		last := len(h.Nodes) - 1
		lost := h.Drop(testcluster.Requests("Purge").From(0).To(last))
		for batch := range 2 {
			h.write(h.getMembers(), h.newTombstones(h.newItems(10*batch, 10, 1)...)...)
			time.Sleep(5 * time.Second)
		}
		h.WaitUntil("the writer has purged", func() bool { return h.Nodes[0].GetStatus().TombstoneCount == 0 })
		h.Nodes[0].Restart()
		lost.Release()
		require.EqualValues(t, 20, h.Nodes[last].GetStatus().TombstoneCount)
		started := time.Now()
		h.WaitUntilCollected()
		require.Less(t, time.Since(started), 80*time.Second)
		t.Log("converged after", time.Since(started))
	})
}

func TestCollectionKeepsUpWithDeletesNearItsOwnRate(t *testing.T) {
	const deleteRate = 1000
	limitRate := func(options *scheduler.Options) {
		options.Limits[scheduler.ClassCollection].Ceiling.Records = deleteRate * 5 / 4
	}
	runCluster(t, testcluster.Options{Size: 2, ConfigureScheduler: limitRate}, func(t *testing.T, h *harness) {
		var peakCount uint64
		for second := range 90 {
			h.write(h.getMembers(), h.newTombstones(h.newItems(second*deleteRate, deleteRate, 1)...)...)
			time.Sleep(time.Second)
			peakCount = max(peakCount, h.Nodes[0].GetStatus().TombstoneCount)
		}
		require.LessOrEqual(t, peakCount, uint64(17*deleteRate), "the grace period and three sweeps")
	})
}

// While the first tombstone advances, sweeps list only the new ones.
func TestLateTombstoneOfAStalledWriterIsCollectedDuringOtherDeletes(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.Nodes[2].StopRepair()
		late := h.newTombstones(h.newItem("olate", nil))[0]
		late.Version.Writer, late.Committed = record.NewWriter(1, 2), true
		for second := range 110 {
			h.write(h.getMembers(), h.newTombstones(h.newItems(10*second, 10, 1)...)...)
			if second == 30 {
				h.write(h.getMembers(), late)
				require.Equal(t, late.Version, h.getEntry(0, late.Key).Version)
			}
			time.Sleep(time.Second)
		}
		require.Zero(t, h.getEntry(0, late.Key).Version)
		require.LessOrEqual(t, h.Nodes[0].GetStatus().TombstoneCount, uint64(17*10), "the grace period and three sweeps")
	})
}

func TestCollectionSendsNoTombstoneThatAllMembersHold(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.write(h.getMembers(), h.newTombstones(h.newItems(0, 100, 1)...)...)
		applies := h.Observe(testcluster.Requests("Apply"))
		h.WaitUntilCollected()
		require.Empty(t, applies.GetMessages())
	})
}

func TestTentativeTombstoneIsNoVoteForItsCollection(t *testing.T) {
	for member := range 2 { // Member 0 collects.
		t.Run(strconv.Itoa(member), func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 2}, func(t *testing.T, h *harness) {
				tombstone := h.newTombstones(h.newItem("okey", nil))[0]
				rival := replica.Proposal{Mode: replica.ModePrepare, Version: h.newItem("okey", nil).Version}
				_, err := h.Nodes[member].GetStore().Propose(t.Context(), &replica.QueryRequest{
					Keys: []record.KeyVersion{{Key: "okey"}}, Proposals: []replica.KeyProposal{{Proposal: rival}},
				})
				require.NoError(t, err)
				h.Drop(testcluster.Requests("Apply").And(func(message *testcluster.Message) bool {
					return message.Request.(*replica.ApplyRequest).WriteBack
				}))
				confirms := h.Observe(testcluster.Requests("Confirm"))
				tombstone.Committed = false
				for _, node := range h.Nodes {
					_, err := node.GetStore().Apply(t.Context(), &replica.ApplyRequest{Items: []replica.Item{tombstone}})
					require.NoError(t, err)
				}
				time.Sleep(8 * time.Second)
				require.EqualValues(t, 1, h.Nodes[member].GetStatus().TentativeCount)
				require.Empty(t, confirms.GetMessages())
			})
		})
	}
}

func TestMemberThatTrailsAMassDeleteStartsNoCatchUp(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.WaitUntil("a pass has ended", func() bool { return h.getReport(2).Counters.Passes > 0 })
		tombstones := h.newTombstones(h.newItems(0, 3000, 1)...)
		comparisons := h.Hold(testcluster.Requests("Summarize").From(2))
		h.WaitForMessages(comparisons, 1)
		h.write([]int{0, 1}, tombstones...)
		fetches := h.Observe(testcluster.Requests("Fetch").From(2))
		comparisons.Release()
		time.Sleep(300 * time.Millisecond)
		h.write([]int{2}, tombstones...)
		h.WaitUntilCollected()
		require.Zero(t, len(fetches.GetMessages()))
	})
}

func TestDonorThatPurgesDuringASampleStartsNoCatchUp(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2}, func(t *testing.T, h *harness) {
		purges := h.Hold(testcluster.Requests("Purge").To(0))
		samples := h.Hold(testcluster.Requests("Query").From(1).And(func(message *testcluster.Message) bool {
			return message.Request.(*replica.QueryRequest).Background
		}))
		h.write(h.getMembers(), h.newTombstones(h.newItems(0, 2000, 1)...)...)
		h.WaitForMessages(samples, 1)
		purges.Release()
		h.WaitUntilCollected()
		fetches := h.Observe(testcluster.Requests("Fetch"))
		samples.Release()
		time.Sleep(5 * time.Second)
		require.Zero(t, len(fetches.GetMessages()))
	})
}

// startHeldCatchUp applies missed to all members but the last, whose catch-up then waits for its fetches.
func startHeldCatchUp(h *harness, missed []replica.Item) (release func()) {
	fetches := h.Hold(testcluster.Requests("Fetch").From(2))
	h.write([]int{0, 1}, missed...)
	h.Nodes[2].StartRepair()
	h.WaitUntil("the last member catches up", func() bool { return h.getReport(2).Phase == repair.PhaseCatchingUp })
	h.Nodes[0].StartRepair()
	h.Nodes[1].StartRepair()
	return fetches.Release
}

func TestCollectionContinuesWhileAMemberCatchesUpWithDeletes(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		objects := h.newItems(0, 5000, 1)
		h.write(h.getMembers(), objects...)
		release := startHeldCatchUp(h, h.newTombstones(objects...))
		time.Sleep(2 * time.Second)
		require.Empty(t, h.getReport(0).CollectionBlocker)
		require.Equal(t, repair.PhaseCatchingUp, h.getReport(2).Phase)
		started := time.Now()
		h.WaitUntil("the tombstones are purged", func() bool { return h.Nodes[0].GetStatus().TombstoneCount == 0 })
		require.Less(t, time.Since(started), 15*time.Second)
		release()
		h.WaitUntilCollected()
		require.Zero(t, h.Nodes[2].GetStatus().Digest.Count)
	})
}

func TestCollectionWaitsWhileAMemberCatchesUpWithObjects(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		confirms := h.Observe(testcluster.Requests("Confirm"))
		release := startHeldCatchUp(h, h.newItems(0, 5000, 1))
		h.write(h.getMembers(), h.newTombstones(h.newItems(5000, 10, 1)...)...)
		time.Sleep(10 * time.Second)
		require.Contains(t, h.getReport(0).CollectionBlocker, "node02")
		require.Empty(t, confirms.GetMessages())
		release()
		h.WaitUntilCollected()
	})
}

// The returning member has more objects than the others, and yet lacks some.
func TestCollectionWaitsForTheCatchUpAfterAnOutage(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		objects := h.newItems(0, 5000, 1)
		h.write(h.getMembers(), objects...)
		h.Nodes[2].Kill()
		h.write([]int{0, 1}, append(h.newItems(5000, 2000, 1), h.newTombstones(objects...)...)...)
		time.Sleep(time.Minute)
		fetches, confirms := h.Hold(testcluster.Requests("Fetch").From(2)), h.Hold(testcluster.Requests("Confirm"))
		h.Nodes[2].Start()
		h.WaitUntil("the last member catches up", func() bool { return h.getReport(2).Phase == repair.PhaseCatchingUp })
		time.Sleep(12 * time.Second)
		require.Contains(t, h.getReport(0).CollectionBlocker, "node02")
		require.Empty(t, confirms.GetMessages())
		fetches.Release()
		confirms.Release()
		h.WaitUntilCollected()
	})
}
