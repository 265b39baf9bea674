package repair_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
)

func TestCatchUpOfFewLargeObjectsIsReportedWithTimeLeft(t *testing.T) {
	t.Parallel()
	const totalBytes = 40 << 20
	writeTiles := func(h *harness, members []int) {
		for index := range 40 {
			h.write(members, h.newItem(formatKey(index), bytes.Repeat([]byte{7}, 1<<20)))
		}
	}
	writeScans := func(h *harness, members []int) {
		for index := range 2 {
			h.writeScan(members, formatKey(index), 20)
		}
	}
	for name, write := range map[string]func(*harness, []int){"tiles": writeTiles, "scans": writeScans} {
		for _, isOverwrite := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/overwrite=%t", name, isOverwrite), func(t *testing.T) {
				options := testcluster.Options{Size: 2, ConfigureScheduler: limitByteRate}
				runCluster(t, options, func(t *testing.T, h *harness) {
					h.Nodes[0].StopRepair()
					if isOverwrite {
						write(h, h.getMembers())
					}
					write(h, []int{1})
					h.Nodes[1].StopRepair()
					h.Nodes[0].StartRepair()
					h.WaitUntil("a third is copied", func() bool {
						return h.getReport(0).Counters.BytesPulled > totalBytes/3
					})

					report, reportedAt := h.getReport(0), time.Now()
					require.Equal(t, repair.PhaseCatchingUp, report.Phase)
					require.Positive(t, report.CatchUp.Remaining)
					require.EqualValues(t, totalBytes, report.CatchUpBytes.Done+report.CatchUpBytes.Remaining)
					h.WaitUntil("the catch-up ends", func() bool { return h.getReport(0).CatchUp == nil })
					require.True(t, h.IsConverged())
					require.InEpsilon(t, time.Since(reportedAt).Seconds(), report.CatchUp.SecondsLeft, 0.25)
				})
			})
		}
	}
}

func TestTimeLeftIncludesLargeObjectsThatAreCopiedLast(t *testing.T) {
	limitRates := limitCatchUp(scheduler.Rate{Records: 2000, Bytes: 1 << 20})
	options := testcluster.Options{Size: 2, ManualRepair: true, ConfigureScheduler: limitRates}
	runCluster(t, options, func(t *testing.T, h *harness) {
		h.writeScan([]int{1}, "oscan", 60)
		h.write([]int{1}, h.newItems(0, 30_000, 1)...)
		h.Nodes[0].StartRepair()
		h.WaitUntil("half is copied", func() bool { return h.getReport(0).Counters.RecordsPulled > 15_000 })
		report, reportedAt := h.getReport(0), time.Now()
		h.WaitUntilConverged()
		require.InEpsilon(t, time.Since(reportedAt).Seconds(), report.CatchUp.SecondsLeft, 0.35)
	})
}

// The deletes free as many bytes as the uploads take, so both members have equal totals at first.
func TestTimeLeftIncludesLargeObjectsThatDeletesOffset(t *testing.T) {
	limitRates := limitCatchUp(scheduler.Rate{Records: 2000, Bytes: 1 << 20})
	options := testcluster.Options{Size: 2, ManualRepair: true, ConfigureScheduler: limitRates}
	runCluster(t, options, func(t *testing.T, h *harness) {
		const totalMiB, deletedCount = 40, 4096
		var deleted []replica.Item
		for index := range deletedCount {
			deleted = append(deleted, h.newItem(formatKey(index), make([]byte, totalMiB<<20/deletedCount)))
		}
		h.write(h.getMembers(), deleted...)
		for index := range totalMiB {
			h.write([]int{1}, h.newItem(fmt.Sprint("olarge", index), make([]byte, 1<<20)))
		}
		h.write([]int{1}, h.newTombstones(deleted...)...)
		h.Nodes[0].StartRepair()
		h.WaitUntil("a third is copied", func() bool { return h.getReport(0).Counters.BytesPulled > totalMiB<<20/3 })
		report, reportedAt := h.getReport(0), time.Now()
		h.WaitUntil("the catch-up ends", func() bool { return h.getReport(0).CatchUp == nil })
		require.InEpsilon(t, time.Since(reportedAt).Seconds(), report.CatchUp.SecondsLeft, 0.35)
		require.InEpsilon(t, totalMiB<<20, report.CatchUpBytes.Done+report.CatchUpBytes.Remaining, 0.25)
	})
}

func TestStalledCatchUpIsReportedAndPeersStillPullFromIt(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
		h.write([]int{1}, h.newItems(0, 2000, 1)...)
		fetches := h.Drop(testcluster.Requests("Fetch").From(0))
		h.StartRepair()
		h.WaitUntil("the catch-up starts", func() bool { return h.getReport(0).CatchUp != nil })
		tile := h.newTile("okey")
		h.write([]int{0}, tile)
		require.Contains(t, h.waitForStall("catch-up").Cause, "member "+h.Nodes[0].GetView().Names[1])
		h.WaitUntil("the peer pulls", func() bool { return h.getEntry(1, tile.Key).Version == tile.Version })
		fetches.Release()
		h.WaitUntilConverged()
		h.waitUntilNoStall()
	})
}

func TestKeyWithoutReadableBlobDoesNotBlockOlderRecords(t *testing.T) {
	t.Parallel()
	for _, olderCount := range []int{10, 20_000} {
		t.Run(fmt.Sprint(olderCount), func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
				h.write([]int{1}, h.newItems(0, olderCount, 1)...)
				h.write(h.getMembers(), h.newItems(olderCount, 5000, 1)...)
				h.writeScan([]int{1}, "oscan", 1)
				h.write([]int{1}, h.newItems(olderCount+5000, 2000, 1)...)
				reads := h.Drop(testcluster.Requests("ReadBlob"))
				failedCount := h.getReport(0).Counters.PassesFailed // From the forming of the cluster.
				h.Nodes[0].StartRepair()
				h.WaitUntil("a pass fails", func() bool { return h.getReport(0).Counters.PassesFailed > failedCount })
				require.EqualValues(t, olderCount+2000, h.getReport(0).Counters.RecordsPulled)
				require.Contains(t, h.waitForStall("anti-entropy with "+h.Nodes[0].GetView().Names[1]).Cause, "oscan")
				reads.Release()
				h.WaitUntilConverged()
			})
		})
	}
}

func TestMemberThatAloneCatchesUpGetsNeitherQueriesNorClients(t *testing.T) {
	options := testcluster.Options{Size: 3, ConfigureScheduler: limitCatchUp(scheduler.Rate{Records: 100, Bytes: 1 << 20})}
	runCluster(t, options, func(t *testing.T, h *harness) {
		h.Nodes[0].StopRepair()
		items := h.newItems(0, 5000, 1)
		h.write([]int{1, 2}, items...)
		h.Nodes[0].StartRepair()
		require.False(t, h.Nodes[0].GetRepairer().IsAloneBehind())
		h.WaitUntil("member 0 is alone behind", h.Nodes[0].GetRepairer().IsAloneBehind)
		require.False(t, h.Nodes[1].GetRepairer().IsAloneBehind())

		for _, node := range h.Nodes {
			coordinator := node.GetCoordinator()
			widenedCount := coordinator.GetMetrics().WidenedRounds
			_, err := coordinator.Read(t.Context(), quorum.ConsistencyQuorum, []string{items[0].Key}, make([]quorum.Value, 1))
			require.NoError(t, err)
			require.Equal(t, widenedCount, coordinator.GetMetrics().WidenedRounds, "member %d", node.Member)
		}

		h.Nodes[2].Pause()
		h.WaitUntil("member 0 takes clients", func() bool { return !h.Nodes[0].GetRepairer().IsAloneBehind() })
		require.NotNil(t, h.getReport(0).CatchUp)
		h.Nodes[2].Resume()
		h.WaitUntilConverged()
		h.WaitUntil("member 0 gets queries", func() bool { return !h.Nodes[1].GetView().CatchingUp[0].Load() })
		require.False(t, h.Nodes[0].GetRepairer().IsAloneBehind())
	})
}

// The pass waits for fetches that do not return, while the records arrive as writes do.
func TestCatchUpEndsOnceTheDigestsAreEqual(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 5000, 1)
		h.write([]int{1, 2}, items...)
		fetches := h.Hold(testcluster.Requests("Fetch").From(0))
		defer fetches.Release()
		h.Nodes[0].StartRepair()
		h.WaitForMessages(fetches, 1)
		time.Sleep(3 * time.Second)
		require.NotNil(t, h.getReport(0).CatchUp)
		h.write([]int{0}, items...)
		for range 30 {
			time.Sleep(3 * time.Second)
			require.Nil(t, h.getReport(0).CatchUp)
		}
	})
}
