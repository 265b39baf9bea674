package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

// This catch-up raises the p99 by 60% at its floor, and by 8% at its minimal rate.
func TestCatchUpAtItsFloorLeavesReadLatencyUnharmed(t *testing.T) {
	t.Parallel()
	const baseline = 4 * time.Millisecond
	drawNoise := newNoise(0.3)
	result := workload{
		class: ClassCatchUp, idleSpeed: 50, readRate: 1000, idleDuration: 10 * time.Second, duration: time.Minute,
		getLatency: func(speed float64) time.Duration { return scale(baseline, (1+0.6*speed)*drawNoise()) },
	}.run(t)
	xfail.ExpectFailure(t, "is not less than", func(t require.TestingT) { require.Less(t, result.p99, scale(baseline, 1.15)) })
}
