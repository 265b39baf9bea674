package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
)

// startReads gives every node tile reads, and makes its speed rise from the minimum.
func (h *harness) startReads() (stop func()) {
	for _, node := range h.Nodes {
		node.GetView().Scheduler.ObserveOverload()
	}
	return startWrites(func() {
		for _, node := range h.Nodes {
			node.GetView().Scheduler.ObserveRead()
		}
	})
}

func TestCatchUpOnBusyCPUsTakesNoLongerThanTheOutage(t *testing.T) {
	// As in the lab, the writes have 40 times the configured floor.
	const tileCount, tileBytes, outage = 600, 64 << 10, time.Minute
	scaleFloor := func(options *scheduler.Options) {
		options.Limits[scheduler.ClassCatchUp].Floor.Bytes = tileCount * tileBytes / 60 / 40
		// This utilization allows a speed of 2.
		started := time.Now()
		options.ProcessorCount, options.ReadCPUTimes = 1, func() scheduler.CPUTimes {
			return scheduler.CPUTimes{Process: time.Since(started) * 82 / 100, Idle: time.Since(started) * 18 / 100}
		}
	}
	options := testcluster.Options{Size: 3, ManualRepair: true, ConfigureScheduler: scaleFloor}
	runCluster(t, options, func(t *testing.T, h *harness) {
		for index := range tileCount {
			h.clock.Observe(uint64(time.Now().UnixMicro()))
			h.write(h.getMembers(0), h.newItem(formatKey(index), make([]byte, tileBytes)))
			time.Sleep(outage / tileCount)
		}
		defer h.startReads()()
		started := time.Now()
		h.Nodes[0].StartRepair()
		h.WaitUntil("all is pulled", func() bool { return h.getReport(0).Counters.RecordsPulled == tileCount })
		require.Less(t, time.Since(started), outage)
		require.Greater(t, time.Since(started), outage/4, "the reads did not limit the catch-up")
	})
}
