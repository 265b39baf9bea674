package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
)

func TestDamagedBodiesAreRepairedInBatches(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		tiles := make([]replica.Item, 1200)
		for index := range tiles {
			tiles[index] = h.newTile(formatKey(index))
		}
		h.write(h.getMembers(), tiles...)
		h.Nodes[0].CorruptContent([]byte("<tile "))
		for _, tile := range tiles {
			_, err := h.Nodes[0].GetStore().ReadEntryBody(t.Context(), h.getEntry(0, tile.Key), 0, tile.Size)
			require.ErrorIs(t, err, replica.ErrDamaged)
		}
		incarnation := h.Nodes[0].GetStatus().Incarnation
		calls := h.Observe(testcluster.Requests("Query", "Fetch").From(0))
		h.Nodes[0].StartRepair()
		h.WaitUntilConverged()
		for _, tile := range tiles {
			h.requireHeld(0, tile)
		}
		require.Less(t, len(calls.GetMessages()), 30)
		require.Equal(t, incarnation, h.Nodes[0].GetStatus().Incarnation)
	})
}

func TestScrubFindsDamageAtItsRate(t *testing.T) {
	configure := func(options *repair.Options) { options.ScrubInterval = time.Second }
	limitRate := func(options *scheduler.Options) { options.Limits[scheduler.ClassScrub].Ceiling.Bytes = 1 << 20 }
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true, ConfigureRepair: configure, ConfigureScheduler: limitRate}, func(t *testing.T, h *harness) {
		var last replica.Item
		for index := range 40 {
			last = h.newItem(formatKey(index), make([]byte, 256<<10))
			h.write(h.getMembers(), last)
		}
		last = h.newTile("olast")
		h.write(h.getMembers(), last)
		h.corrupt(0, last)
		scrubbed := h.getReport(0).Counters.BytesScrubbed
		h.Nodes[0].StartRepair()
		time.Sleep(5 * time.Second)
		report := h.getReport(0)
		require.InDelta(t, 5<<20, report.Counters.BytesScrubbed-scrubbed, 2<<20)
		require.Positive(t, report.Scrub.SecondsLeft)
		h.WaitUntil("the tile is repaired", func() bool { return h.getReport(0).Counters.RecordsRepaired == 1 })
		h.requireHeld(0, last)
	})
}

func TestDamagedMinorityWriteIsRevertedUnderNewIncarnation(t *testing.T) {
	runSizes(t, []int{2, 3, 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		acknowledged := h.newTile("okey")
		failed, failedCreate := h.newTile("okey"), h.newTile("onew")
		h.write(h.getMembers(), acknowledged)
		h.write([]int{0}, failed, failedCreate)
		h.damage(0, failed)
		h.damage(0, failedCreate)
		previous := h.Nodes[0].GetStatus().Incarnation
		queries := h.Observe(testcluster.Replies("Query").From(0).To(1))
		h.StartRepair()
		h.WaitUntilConverged()
		h.requireHeld(0, acknowledged)
		require.Zero(t, h.getEntry(0, failedCreate.Key).Version)
		messages := queries.GetMessages()
		require.Equal(t, previous+1, messages[len(messages)-1].Reply.GetReplyHeader().Incarnations[0])
	})
}

func TestDamagedWriteIsKeptWhileItMayBeAcknowledged(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 5, ManualRepair: true}, func(t *testing.T, h *harness) {
		older, tile := h.newTile("okey"), h.newTile("okey")
		h.write(h.getMembers(), older)
		h.write([]int{0, 1, 2}, tile)
		h.damage(0, tile)
		h.Partition(1, 2)
		h.StartRepair()
		time.Sleep(time.Minute)
		require.Equal(t, tile.Version, h.getEntry(0, tile.Key).Version)

		h.Heal()
		h.WaitUntilConverged()
		h.requireHeld(0, tile)
	})
}

func TestNothingIsRevertedIfEveryCopyIsDamaged(t *testing.T) {
	runSizes(t, []int{1, 3, 5}, func(t *testing.T, h *harness) {
		h.StopRepair()
		older, tile := h.newTile("okey"), h.newTile("okey")
		holders := h.getMembers()[:h.Nodes[0].GetView().GetConfiguration().GetMajoritySize()]
		h.write(h.getMembers(), older)
		h.write(holders, tile)
		for _, member := range holders {
			h.damage(member, tile)
		}
		h.reboot(h.getMembers()...)
		time.Sleep(time.Minute)
		for member, node := range h.Nodes {
			require.True(t, node.IsVoting())
			require.Equal(t, tile.Version, h.getEntry(member, tile.Key).GetHighestVersion())
			require.False(t, h.getEntry(member, tile.Key).IsCountable())
		}
	})
}

func TestSuspectMarksOfMinorityWriteClearAfterPowerLoss(t *testing.T) {
	runSizes(t, []int{4, 5, 7}, func(t *testing.T, h *harness) {
		h.StopRepair()
		acknowledged, failed := h.newTile("okey"), h.newTile("okey")
		h.write(h.getMembers(), acknowledged)
		h.write([]int{0}, failed)
		h.damage(0, failed)
		h.reboot(h.getMembers()...)
		h.WaitUntilConverged()
		for member := range h.Nodes {
			h.requireHeld(member, acknowledged)
		}
	})
}

// prepareLostWrite leaves a majority write on member 4, which is unreachable,
// and on member 1. Member 0 has lost it, and is running without repair.
func prepareLostWrite(h *harness) replica.Item {
	tile := h.newTile("okey")
	h.write([]int{0, 1, 4}, tile)
	h.Partition(4)
	h.Nodes[0].WipeDisk()
	h.Nodes[0].Start()
	return tile
}

func TestDamageOnDonorBecomesSuspectMark(t *testing.T) {
	t.Parallel()
	for name, breakBody := range map[string]func(*harness, int, replica.Item){"known": (*harness).damage, "undetected": (*harness).corrupt} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 5, ManualRepair: true}, func(t *testing.T, h *harness) {
				tile := prepareLostWrite(h)
				// The ordinary pass, which marks nothing, then goes to another donor.
				dropped := h.Drop(testcluster.Requests("Summarize").From(0).To(1))
				breakBody(h, 1, tile)
				h.Nodes[0].StartRepair()
				time.Sleep(time.Second)
				dropped.Release()
				time.Sleep(time.Minute)
				require.True(t, h.Nodes[0].IsVoting())
				require.Equal(t, tile.Version, h.getEntry(0, tile.Key).Suspect)

				h.Heal()
				h.WaitUntil("the mark is resolved", func() bool { return h.Nodes[0].GetStatus().DamagedCount == 0 })
				h.requireHeld(0, tile)
			})
		})
	}
}

func TestUndetectedBlobDamageDoesNotBlockRecovery(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		item := replica.Item{Entry: tile.Entry}
		item.Blobs = []record.Blob{{ID: record.BlobID{1}, Size: tile.Size}}
		request := &replica.WriteBlobRequest{ID: item.Blobs[0].ID, Last: true, Data: tile.Body}
		require.NoError(t, replica.WriteChunk(t.Context(), h.Nodes[1].GetStore(), request))
		h.write([]int{1}, item)
		h.corrupt(1, tile)
		h.reboot(0)
		h.Nodes[0].StartRepair()
		h.WaitUntilVoting()
		require.Equal(t, tile.Version, h.getEntry(0, tile.Key).Suspect)
	})
}

func TestDonorMarkThatIsResolvedDuringThePassIsNotMissed(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
		tile := h.newTile("okey")
		require.NoError(t, h.Nodes[1].GetStore().MarkSuspect([]record.KeyVersion{tile.KeyVersion()}))
		h.Nodes[0].WipeDisk()
		h.Nodes[0].Start()
		summaries := h.Observe(testcluster.Replies("Summarize").From(0))
		held := h.Hold(testcluster.Replies("Summarize").From(0).And(func(*testcluster.Message) bool {
			return len(summaries.GetMessages()) == 2
		}))
		h.Nodes[0].StartRepair()
		h.WaitForMessages(held, 1)
		h.write([]int{1}, tile)
		held.Release()
		h.WaitUntilVoting()
		require.Equal(t, tile.Version, h.getEntry(0, tile.Key).GetHighestVersion())
	})
}

func TestAcknowledgedWriteWithLostAndDamagedCopiesIsNotReverted(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*testcluster.Node, testcluster.Disk){
		"wiped":    func(node *testcluster.Node, _ testcluster.Disk) { node.LosePower(); node.WipeDisk() },
		"restored": (*testcluster.Node).RestoreDisk,
		// Nothing shows this loss.
		"restored and rebooted": func(node *testcluster.Node, disk testcluster.Disk) { node.LosePower(); node.RestoreDisk(disk) },
	}
	for name, loseWrite := range losses {
		sizes := []int{2, 3, 5}
		if name == "restored and rebooted" {
			sizes = []int{2, 3, 4, 5, 7}
		}
		t.Run(name, func(t *testing.T) {
			runSizes(t, sizes, func(t *testing.T, h *harness) {
				h.StopRepair()
				older, tile := h.newTile("okey"), h.newTile("okey")
				holders := h.getMembers()[:h.Nodes[0].GetView().GetConfiguration().GetMajoritySize()]
				h.write(h.getMembers(), older)
				disk := h.Nodes[0].CopyDisk()
				h.write(holders, tile)
				for _, member := range holders[1:] {
					h.damage(member, tile)
				}
				loseWrite(h.Nodes[0], disk)
				h.Nodes[0].Start()
				h.StartRepair()
				for range 2 {
					time.Sleep(time.Minute)
					h.WaitUntilVoting()
					for _, node := range h.Nodes {
						_, err := node.GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{tile.Key}, make([]quorum.Value, 1))
						require.ErrorIs(t, err, quorum.ErrDamaged)
						page, err := node.GetCoordinator().List(t.Context(), quorum.ConsistencyQuorum, quorum.ListOptions{Prefix: "o", Limit: 1})
						require.NoError(t, err)
						require.Equal(t, []record.Record{tile.Record}, page.Records)
					}
					h.reboot(h.getMembers()...)
				}
			})
		})
	}
}
