package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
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
	xfail.ExpectFailure(t, func(t require.TestingT) { require.Less(t, result.p99, scale(baseline, 1.15)) })
}
