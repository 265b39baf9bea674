package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// At its floor this catch-up would raise the p99 by 10%.
func TestCatchUpLeavesReadLatencyUnharmed(t *testing.T) {
	t.Parallel()
	const baseline = 4 * time.Millisecond
	drawNoise := newNoise(0.4)
	result := workload{
		class: ClassCatchUp, idleSpeed: 50, readRate: 1000, idleDuration: 10 * time.Second, duration: time.Minute,
		getLatency: func(speed float64) time.Duration { return scale(baseline, (1+speed/10)*drawNoise()) },
	}.run(t)
	require.Less(t, result.p99, scale(baseline, 1.15))
}

// 150,000 records/s raise the latency by a quarter. A returning node has no idle time before its catch-up.
func TestLatencyStaysNearItsBaselineDuringCatchUp(t *testing.T) {
	t.Parallel()
	const baseline = 4 * time.Millisecond
	for _, idleDuration := range []time.Duration{0, 10 * time.Second} {
		for _, deviation := range []float64{0, 0.1, 0.3} {
			t.Run(fmt.Sprintf("idle=%s,noise=%g", idleDuration, deviation), func(t *testing.T) {
				drawNoise := newNoise(deviation)
				result := workload{
					class: ClassCatchUp, idleSpeed: 50, readRate: 1000, idleDuration: idleDuration, duration: 3 * time.Minute,
					getLatency: func(speed float64) time.Duration { return scale(baseline, (1+speed/24)*drawNoise()) },
				}.run(t)
				require.Less(t, result.p99, scale(baseline, 1.15))
				require.Greater(t, result.meanSpeed, 0.9, "the floor, less the probes")
			})
		}
	}
}

// The work enters a queue, such as a link or the index's compactions, that serves capacity times the floor.
// Reads are slow while that holds over 100 ms of work, and for 2 s afterwards.
func TestDelayedEffectsOfCatchUpDoNotRaiseTheBudget(t *testing.T) {
	t.Parallel()
	const baseline, capacity = 4 * time.Millisecond, 4
	drawNoise := newNoise(0.4)
	var queued time.Duration
	var slowUntil time.Time
	result := workload{
		class: ClassCatchUp, idleSpeed: 10, readRate: 1000, idleDuration: 10 * time.Second, duration: 5 * time.Minute,
		onTick: func(_ *Scheduler, speed float64) {
			if queued = max(0, queued+scale(tickDuration, speed/capacity-1)); queued > 100*time.Millisecond {
				slowUntil = time.Now().Add(2 * time.Second)
			}
		},
		getLatency: func(float64) time.Duration {
			if time.Now().Before(slowUntil) {
				return scale(4*baseline, drawNoise())
			}
			return scale(baseline, drawNoise())
		},
	}.run(t)
	require.Less(t, result.meanBudget, scale(baseline+budgetMargin, 1.1))
	require.Less(t, result.p99, baseline+budgetMargin)
}

func TestHarmlessCatchUpExceedsItsFloorBesideReads(t *testing.T) {
	t.Parallel()
	for _, readRate := range []int{50, 1000} {
		drawNoise := newNoise(0.4)
		result := workload{
			class: ClassCatchUp, idleSpeed: 10, readRate: readRate, idleDuration: 20 * time.Second, duration: 2 * time.Minute,
			getLatency: func(float64) time.Duration { return scale(4*time.Millisecond, drawNoise()) },
		}.run(t)
		require.Greater(t, result.meanSpeed, 4.0, "%d reads/s", readRate)
	}
}
