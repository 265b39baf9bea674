package repair

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateThrottle gives a throttle ten idle seconds and then unlimited work for
// five minutes. getLatency maps the record rate to the foreground latency. The
// results are the means of the record rate and the latency under work.
func simulateThrottle(t *testing.T, getLatency func(recordRate float64) float64) (meanRate, meanLatency float64) {
	const idleSteps, busySteps = 40, 1200
	synctest.Test(t, func(t *testing.T) {
		options := &Options{}
		options.applyDefaults()
		throttle := newThrottle(options)
		for range idleSteps {
			throttle.adjust(getLatency(0))
		}
		for range busySteps {
			recordCount := 0
			for started := time.Now(); time.Since(started) < throttleInterval; recordCount += 500 {
				require.NoError(t, throttle.wait(t.Context(), 500, 0))
			}
			recordRate := float64(recordCount) / throttleInterval.Seconds()
			latency := getLatency(recordRate)
			throttle.adjust(latency)
			meanRate, meanLatency = meanRate+recordRate/busySteps, meanLatency+latency/busySteps
		}
	})
	t.Logf("%.0f records/s at latency %.2f", meanRate, meanLatency)
	return meanRate, meanLatency
}

func TestThrottleReachesMaximumWithoutForegroundLoad(t *testing.T) {
	recordRate, _ := simulateThrottle(t, func(float64) float64 { return 0 })
	require.InEpsilon(t, 500_000, recordRate, 0.02)
}

func TestThrottleHoldsLatencyNearItsBaseline(t *testing.T) {
	for _, noise := range []float64{0, 0.1, 0.3} {
		random := rand.New(rand.NewPCG(1, 2))
		// 150,000 records/s raise the latency by a quarter.
		recordRate, latency := simulateThrottle(t, func(recordRate float64) float64 {
			return (1 + recordRate/600_000) * max(0.1, 1+noise*random.NormFloat64())
		})
		require.Less(t, latency, 1.25)
		require.Greater(t, recordRate, 60_000.0)
	}
}

func TestThrottleKeepsItsFloorUnderHighLatency(t *testing.T) {
	growth := 1.0
	recordRate, _ := simulateThrottle(t, func(recordRate float64) float64 {
		if recordRate > 0 {
			growth *= 1.1
		}
		return growth
	})
	require.InEpsilon(t, 25_000, recordRate, 0.1)
}

func TestThrottleAdoptsLatencyThatRepairDoesNotCause(t *testing.T) {
	recordRate, _ := simulateThrottle(t, func(recordRate float64) float64 { return 1 + min(recordRate, 1) })
	require.Greater(t, recordRate, 100_000.0)
}
