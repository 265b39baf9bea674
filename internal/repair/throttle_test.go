package repair

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateThrottle gives a throttle ten idle seconds and then unlimited work for
// twenty minutes. getLatency maps the record rate to the foreground latency. The
// results are the means of the record rate and the latency under work.
func simulateThrottle(t *testing.T, getLatency func(recordRate float64) float64) (meanRate, meanLatency float64) {
	const idleSteps, busySteps = 40, 4800
	synctest.Test(t, func(t *testing.T) {
		options := &Options{}
		options.applyDefaults()
		throttle := newThrottle(options)
		for range idleSteps {
			throttle.adjust(getLatency(0))
		}
		for range busySteps {
			recordCount, started := 0, time.Now()
			for ; time.Since(started) < throttleInterval; recordCount += 2000 {
				require.NoError(t, throttle.wait(t.Context(), 2000, 0))
			}
			recordRate := float64(recordCount) / time.Since(started).Seconds()
			latency := getLatency(recordRate)
			throttle.adjust(latency)
			meanRate, meanLatency = meanRate+recordRate/busySteps, meanLatency+latency/busySteps
		}
	})
	return meanRate, meanLatency
}

func TestThrottleReachesMaximumWithoutForegroundLoad(t *testing.T) {
	t.Parallel()
	recordRate, _ := simulateThrottle(t, func(float64) float64 { return 0 })
	require.InEpsilon(t, 500_000, recordRate, 0.02)
}

func TestThrottleHoldsLatencyNearItsBaseline(t *testing.T) {
	t.Parallel()
	for _, noise := range []float64{0, 0.1, 0.3} {
		random := rand.New(rand.NewPCG(1, 2))
		// 150,000 records/s raise the latency by a quarter.
		recordRate, latency := simulateThrottle(t, func(recordRate float64) float64 {
			return (1 + recordRate/600_000) * math.Exp(noise*random.NormFloat64()-noise*noise/2)
		})
		require.Less(t, latency, 1.25)
		require.Greater(t, recordRate, 100_000.0)
	}
}

func TestThrottleKeepsItsFloorUnderHighLatency(t *testing.T) {
	t.Parallel()
	growth := 1.0
	recordRate, _ := simulateThrottle(t, func(recordRate float64) float64 {
		if recordRate > 0 {
			growth *= 1.05
		}
		return growth
	})
	require.InEpsilon(t, 25_000, recordRate, 0.1)
}

func TestThrottleAdoptsLatencyThatRepairDoesNotCause(t *testing.T) {
	t.Parallel()
	recordRate, _ := simulateThrottle(t, func(recordRate float64) float64 { return 1 + min(recordRate, 1) })
	require.Greater(t, recordRate, 100_000.0)
}
