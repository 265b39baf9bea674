package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// The limits are the figures of version 0.1.0.
const (
	maxMemoryGiB       = 2.8
	maxRestartSeconds  = 2
	maxRepairSeconds   = 6
	maxRepairMegabytes = 0.7
)

type restartResult struct {
	RestartSeconds, RepairSeconds, RepairMegabytes []float64
}

// runRestart measures memory, the repair of a few divergent keys, and the time from kill -9 until a node votes, all under load.
func (m *machine) runRestart(ctx context.Context) {
	m.waitUntilSettled(ctx)
	var own restartResult
	load := m.measureLabLoad(ctx, m.getWarmUp(), func() {
		time.Sleep(m.phaseDuration) // The index cache fills.
		for range m.runCount {
			repair := m.plantDivergence(ctx)
			own.RepairSeconds, own.RepairMegabytes = append(own.RepairSeconds, repair.Seconds), append(own.RepairMegabytes, float64(repair.ByteCount)/1e6)
		}
		for index := 0; index < m.runCount && m.isVictim(); index++ {
			time.Sleep(m.phaseDuration / 4)
			downtime := m.injectFault(ctx, faultKill, 0)
			own.RestartSeconds = append(own.RestartSeconds, downtime.Seconds())
		}
	})
	m.printVerdict(judgeRestart(exchangeValues(ctx, m, own)[m.getVictimIndex()], load))
}

func judgeRestart(result restartResult, load *measurement) *verdict {
	v := &verdict{name: "restart"}
	addMedian := func(name string, values []float64, limit float64) {
		v.addLimit(fmt.Sprintf("%s %.2f, median", name, values), getMedian(values), limit)
	}
	v.addLimit("peak memory in GiB", load.getPeak(getMemoryGiB), maxMemoryGiB)
	addMedian("restart in s", result.RestartSeconds, maxRestartSeconds)
	addMedian(fmt.Sprintf("repair of %d keys in s", plantedKeyCount), result.RepairSeconds, maxRepairSeconds)
	addMedian("its traffic in MB", result.RepairMegabytes, maxRepairMegabytes)
	v.addFigure("GET p99 %.1f ms", load.getQuantile(-1, 0.99))
	v.addLoad(load)
	return v
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
