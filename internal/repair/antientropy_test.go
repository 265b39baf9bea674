package repair_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
	"plenum/internal/wire"
)

func TestRecordsOnOneMemberReachAll(t *testing.T) {
	runSizes(t, []int{2, 3, 5, 7}, func(t *testing.T, h *harness) {
		var tiles []replica.Item
		for member := range h.Nodes {
			tiles = append(tiles, h.newTile(formatKey(member)))
			h.write([]int{member}, tiles[member])
		}
		time.Sleep(30 * time.Second)
		for member := range h.Nodes {
			for _, tile := range tiles {
				h.requireHeld(member, tile)
			}
			require.EqualValues(t, len(tiles)-1, h.getReport(member).Counters.RecordsFetched)
		}
	})
}

func TestPassCostFollowsDivergence(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 30_000, 1)
		h.write([]int{1, 2}, items...)
		h.write([]int{0}, slices.DeleteFunc(items, func(item replica.Item) bool { return item.Version.Time/250%1000 == 7 })...)
		h.StartRepair()
		time.Sleep(30 * time.Second)
		require.True(t, h.IsConverged())
		require.EqualValues(t, 30, h.getReport(0).Counters.RecordsFetched)
		require.Less(t, h.getBytesExchanged(), int64(300_000))

		byteCount, passCount := h.getBytesExchanged(), h.getReport(0).Counters.Passes
		calls := h.Observe(testcluster.Requests("Summarize", "Scan", "Fetch").From(0).To(1, 2))
		time.Sleep(time.Minute)
		passCount = h.getReport(0).Counters.Passes - passCount
		require.InDelta(t, 12, passCount, 1)
		require.InDelta(t, passCount, len(calls.GetMessages()), 1, "an idle pass is one request")
		require.Less(t, (h.getBytesExchanged()-byteCount)/passCount, int64(2000))
	})
}

func TestWritesInFlightAreNotFetched(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		scans := h.Observe(testcluster.Requests("Scan").From(0))
		var inFlight [][]replica.Item
		stop := startWrites(func() {
			inFlight = append(inFlight, h.newItems(len(inFlight), 1, 1))
			h.write([]int{1, 2}, inFlight[len(inFlight)-1]...)
			if len(inFlight) > 20 {
				h.write([]int{0}, inFlight[len(inFlight)-21]...)
			}
		})
		time.Sleep(12 * time.Second)
		stop()
		require.NotEmpty(t, scans.GetMessages(), "the passes saw the difference")
		require.Zero(t, h.getReport(0).Counters.RecordsFetched)
	})
}

func TestCatchUpCopiesNewestRangesFirstFromAllDonors(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.write(h.getMembers(), h.newItems(0, 10_000, 1)...)
		h.Nodes[0].Kill()
		missed := append(h.newItems(10_000, 27_000, 1), h.newItems(0, 3000, 3)...)
		h.write(h.getMembers(0), missed...)
		var missedBytes int64
		for index := range missed {
			missedBytes += int64(len(wire.Append(nil, &missed[index])))
		}
		fetches := h.Observe(testcluster.Requests("Fetch").From(0).And(func(message *testcluster.Message) bool {
			return message.Request.(*replica.FetchRequest).Range != nil
		}))
		// A copy uses the donors whose status has arrived when it begins.
		summaries := h.Hold(testcluster.Requests("Summarize").From(0))
		h.Nodes[0].Start()
		h.waitUntilPeersAreReachable(0)
		summaries.Release()
		h.WaitUntilConverged()

		require.EqualValues(t, len(missed), h.getReport(0).Counters.RecordsFetched)
		require.Less(t, float64(h.getBytesExchanged()), 1.3*float64(missedBytes))
		messages := fetches.GetMessages()
		for _, donor := range []int{1, 2} {
			require.True(t, slices.ContainsFunc(messages, func(message testcluster.Message) bool { return message.To == donor }))
		}
		first, last := messages[0].Request.(*replica.FetchRequest), messages[len(messages)-1].Request.(*replica.FetchRequest)
		require.True(t, last.Range.Start.Less(first.Range.Start))
	})
}

// limitCatchUp sets the ceiling of a catch-up, which lowers its floor too.
func limitCatchUp(ceiling scheduler.Rate) func(*scheduler.Options) {
	return func(options *scheduler.Options) { options.Limits[scheduler.ClassCatchUp].Ceiling = ceiling }
}

var (
	limitRecordRate = limitCatchUp(scheduler.Rate{Records: 2000})
	limitByteRate   = limitCatchUp(scheduler.Rate{Bytes: 1 << 20})
)

func TestCatchUpIsThrottledReportedAndResumed(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ConfigureScheduler: limitRecordRate}, func(t *testing.T, h *harness) {
		h.Nodes[0].Kill()
		h.write(h.getMembers(0), h.newItems(0, 40_000, 1)...)
		h.Nodes[0].Start()
		h.WaitUntil("half is copied", func() bool { return h.Nodes[0].GetStatus().Digest.Count > 20_000 })

		status, err := h.Nodes[1].GetView().Replicas[0].GetStatus(t.Context(), &replica.StatusRequest{})
		require.NoError(t, err)
		require.True(t, status.CatchingUp)
		var report repair.Report
		require.NoError(t, json.Unmarshal(status.Report, &report))
		require.Equal(t, repair.PhaseCatchingUp, report.Phase)
		require.EqualValues(t, 40_000, report.CatchUp.Done+report.CatchUp.Remaining)
		require.InDelta(t, 1750, report.CatchUp.RatePerSecond, 350)
		require.Positive(t, report.CatchUp.SecondsLeft)
		require.Positive(t, h.getReport(1).Peers[0].BehindSeconds)

		h.Nodes[0].Restart()
		remainingCount := 40_000 - h.Nodes[0].GetStatus().Digest.Count
		h.WaitUntil("the copy resumes", func() bool { return h.getReport(0).Counters.RecordsPulled > 0 })
		h.Nodes[2].Kill()
		h.WaitUntil("all is copied", func() bool { return h.Nodes[0].GetStatus().Digest == h.Nodes[1].GetStatus().Digest })
		require.Less(t, float64(h.getReport(0).Counters.RecordsFetched), 1.2*float64(remainingCount))
	})
}

func TestPassOverOutdatedPeerIsBoundedAndStillFindsItsRecords(t *testing.T) {
	t.Parallel()
	for name, stride := range map[string]int{"scattered": 50, "contiguous": 1} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
				const recordCount = 60_000
				unique := h.newItem("ounique", []byte("only on the outdated peer"))
				h.write([]int{1}, unique)
				h.write(h.getMembers(), h.newItems(0, recordCount, 1)...)
				h.write([]int{0}, h.newItems(0, recordCount/stride, stride)...)
				scans := h.Observe(testcluster.Replies("Scan").From(0))
				h.Nodes[0].StartRepair()
				h.WaitUntil("a pass is deferred", func() bool { return h.getReport(0).Counters.PassesDeferred > 0 })
				listedCount := 0
				for _, message := range scans.GetMessages() {
					listedCount += len(message.Reply.(*replica.ScanReply).Keys)
				}
				require.Less(t, listedCount, recordCount*2/3)

				h.WaitUntil("the record arrives", func() bool { return h.getEntry(0, unique.Key).Version == unique.Version })
				require.Positive(t, h.getReport(0).Peers[0].BehindSeconds)
				require.EqualValues(t, 1, h.getReport(0).Counters.RecordsFetched)
			})
		})
	}
}

func TestVotingMemberDoesNotPullFromRecoveringPeer(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.Nodes[2].StopRepair()
		require.NoError(t, h.Nodes[2].GetRepairer().ForceRecovery(t.Context()))
		tile := h.newTile("okey")
		h.write([]int{2}, tile)
		time.Sleep(time.Minute)
		require.Zero(t, h.getEntry(0, tile.Key).Version)

		h.Nodes[2].StartRepair()
		h.WaitUntilConverged()
		h.requireHeld(0, tile)
	})
}

var scanChunk = bytes.Repeat([]byte{7}, replica.BlobChunkSize)

// writeScan writes an object whose one blob repeats scanChunk.
func (h *harness) writeScan(members []int, key string, chunkCount int64) replica.Item {
	item := h.newItem(key, nil)
	item.Size = chunkCount * replica.BlobChunkSize
	item.Blobs = []record.Blob{{Size: item.Size}}
	binary.BigEndian.PutUint64(item.Blobs[0].ID[:], item.Version.Time)
	for _, member := range members {
		for index := range chunkCount {
			request := &replica.WriteBlobRequest{
				ID: item.Blobs[0].ID, Offset: index * replica.BlobChunkSize, Last: index == chunkCount-1,
				Data: scanChunk,
			}
			require.NoError(h.t, replica.WriteChunk(h.t.Context(), h.Nodes[member].GetStore(), request))
		}
	}
	h.write(members, item)
	return item
}

func TestBlobsAreCopiedUnderTheThrottle(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ConfigureScheduler: limitByteRate}, func(t *testing.T, h *harness) {
		item := h.writeScan([]int{1}, "oscan", 6)
		reads := h.Observe(testcluster.Requests("ReadBlob"))
		h.WaitForMessages(reads, 1)
		started := time.Now()
		h.WaitUntilConverged()
		require.Greater(t, time.Since(started), 4*time.Second)
		reply, err := h.Nodes[0].GetStore().ReadBlob(t.Context(), &replica.ReadBlobRequest{
			ID: item.Blobs[0].ID, Offset: item.Size - replica.BlobChunkSize, Length: replica.BlobChunkSize,
		})
		require.NoError(t, err)
		require.Equal(t, scanChunk, reply.Data)
		require.Equal(t, item.Size, h.getReport(0).Counters.BytesPulled)
	})
}

func TestBodyThatOutlastsCallTimeoutAtThrottledRateIsCopied(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ConfigureScheduler: limitCatchUp(scheduler.Rate{Bytes: 64 << 10})}, func(t *testing.T, h *harness) {
		item := h.newItem("otile", bytes.Repeat([]byte{7}, 2<<20))
		started := time.Now()
		h.write([]int{1}, item)
		h.WaitUntilConverged()
		h.requireHeld(0, item)
		require.Greater(t, time.Since(started), 30*time.Second, "2 MiB at 64 KiB/s")
	})
}

func TestScatteredRecordsAbovePendingLimitAreFetchedOnce(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
		items := h.newItems(0, 80_000, 1)
		h.write([]int{1}, items...)
		isMissed := func(item replica.Item) bool { return item.Version.Time/250%2 == 0 }
		h.write([]int{0}, slices.DeleteFunc(items, isMissed)...)
		passCount := h.getReport(0).Counters.Passes
		h.Nodes[0].StartRepair()
		h.WaitUntil("a pass ends", func() bool { return h.getReport(0).Counters.Passes > passCount })
		require.True(t, h.IsConverged())
		require.EqualValues(t, 40_000, h.getReport(0).Counters.RecordsFetched)
	})
}

func TestSlowPeerDoesNotDelayPassesOverOthers(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3, ManualRepair: true}, func(t *testing.T, h *harness) {
		const recordCount, stride = 50_000, 500
		h.write(h.getMembers(), h.newItems(0, recordCount, 1)...)
		h.write(h.getMembers(1), h.newItems(0, recordCount/stride, stride)...)
		// Every call to the outdated member 1 takes 1.8 s, just within its timeout.
		h.SetLink(0, 1, testcluster.Link{Delay: 1800 * time.Millisecond})
		scans := h.Observe(testcluster.Requests("Scan").From(0).To(1))
		h.Nodes[0].StartRepair()
		h.WaitForMessages(scans, 1)

		tile, writtenAt := h.newTile("okey"), time.Now()
		h.write([]int{2}, tile)
		h.WaitUntil("the record arrives", func() bool { return h.getEntry(0, tile.Key).Version == tile.Version })
		require.Less(t, time.Since(writtenAt), time.Minute)
	})
}

func TestRestartedMemberStartsToPullWithoutWaitingForItsTurn(t *testing.T) {
	runCluster(t, testcluster.Options{Size: 3}, func(t *testing.T, h *harness) {
		h.Nodes[0].Kill()
		item := h.newItem("okey", nil)
		h.write(h.getMembers(0), item)
		h.Nodes[0].Start()
		time.Sleep(3 * time.Second) // A turn takes 5 s.
		h.requireHeld(0, item)
	})
}
