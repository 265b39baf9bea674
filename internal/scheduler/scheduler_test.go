package scheduler

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const healthyLatency = 10 * time.Millisecond

// workload is unlimited work of one class beside tile reads, in virtual time.
type workload struct {
	options Options
	class   Class
	step    Cost
	// The reads start at once, and the work after idleDuration.
	idleDuration, duration time.Duration
	// getLatency maps the steps per second in the last slot to a multiple of healthyLatency. It is nil without reads.
	getLatency func(stepRate float64) float64
}

// run returns the means of the step rate and of the latency during the work.
func (w workload) run(t *testing.T) (meanStepRate, meanLatency float64) {
	synctest.Test(t, func(t *testing.T) {
		s := New(w.options)
		ctx, cancel := context.WithCancel(t.Context())
		var stepCount atomic.Int64
		var workers sync.WaitGroup
		for range 4 {
			workers.Go(func() {
				for time.Sleep(w.idleDuration); s.Wait(ctx, w.class, w.step) == nil; {
					stepCount.Add(1)
				}
			})
		}
		// Each slot's reads end just before it does.
		time.Sleep(slotDuration - time.Duration(time.Now().UnixNano())%slotDuration - 1)
		slotCount, lastCount := float64(w.duration/slotDuration), int64(0)
		for elapsed := time.Duration(0); elapsed < w.idleDuration+w.duration; elapsed += slotDuration {
			time.Sleep(slotDuration)
			count := stepCount.Load()
			if w.getLatency != nil {
				latency := w.getLatency(float64(count-lastCount) / slotDuration.Seconds())
				for range 5 {
					s.ObserveRead(time.Now().Add(-time.Duration(latency * float64(healthyLatency))))
				}
				if elapsed >= w.idleDuration {
					meanLatency += latency / slotCount
				}
			}
			lastCount = count
		}
		meanStepRate = float64(lastCount) / w.duration.Seconds()
		cancel()
		workers.Wait()
	})
	return meanStepRate, meanLatency
}

// runCatchUp returns the mean record rate and latency of a catch-up of twenty minutes.
func runCatchUp(t *testing.T, idleDuration time.Duration, getLatency func(recordRate float64) float64) (recordRate, latency float64) {
	const stepRecords = 1000
	w := workload{class: ClassCatchUp, step: Cost{Records: stepRecords}, idleDuration: idleDuration, duration: 20 * time.Minute}
	if getLatency != nil {
		w.getLatency = func(stepRate float64) float64 { return getLatency(stepRate * stepRecords) }
	}
	stepRate, latency := w.run(t)
	return stepRate * stepRecords, latency
}

// newNoise returns a source of log-normal factors with a mean of 1.
func newNoise(deviation float64) func() float64 {
	random := rand.New(rand.NewPCG(1, 2))
	return func() float64 { return math.Exp(deviation*random.NormFloat64() - deviation*deviation/2) }
}

func TestCatchUpReachesItsCeilingWithoutReads(t *testing.T) {
	t.Parallel()
	recordRate, _ := runCatchUp(t, 0, nil)
	require.InEpsilon(t, 500_000, recordRate, 0.02)
}

func TestClassesWithoutCeilingAreNotDelayedWithoutReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{})
		for range 10_000 {
			s.ObserveRead(time.Now())
		}
		time.Sleep(10 * time.Second)
		started := time.Now()
		for _, class := range []Class{ClassScan, ClassListing, ClassMassDelete, ClassCollection, ClassCompaction} {
			require.NoError(t, s.Wait(t.Context(), class, Cost{Records: 1e9, Bytes: 1e12}))
		}
		require.Zero(t, time.Since(started))
	})
}

// A node that returns from an outage starts its catch-up before it has served a read, so it has no idle time.
func TestLatencyStaysNearItsBaseline(t *testing.T) {
	t.Parallel()
	for _, idleDuration := range []time.Duration{0, 10 * time.Second} {
		for _, deviation := range []float64{0, 0.1, 0.3} {
			t.Run(fmt.Sprintf("idle=%s,noise=%g", idleDuration, deviation), func(t *testing.T) {
				t.Parallel()
				drawNoise := newNoise(deviation)
				// 150,000 records/s raise the latency by a quarter.
				recordRate, latency := runCatchUp(t, idleDuration, func(recordRate float64) float64 {
					return (1 + recordRate/600_000) * drawNoise()
				})
				require.Less(t, latency, 1.15)
				require.Greater(t, recordRate, 60_000.0, "two thirds of the rate at that latency")
			})
		}
	}
}

func TestBaselineFromColdCachesIsReplaced(t *testing.T) {
	t.Parallel()
	coldSlotCount := int(10 * time.Second / slotDuration)
	_, latency := runCatchUp(t, 10*time.Second, func(recordRate float64) float64 {
		if coldSlotCount--; coldSlotCount > 0 {
			return 2
		}
		return 1 + recordRate/600_000
	})
	require.Less(t, latency, 1.15)
}

func TestEachClassKeepsItsFloorUnderHighLatency(t *testing.T) {
	t.Parallel()
	for class := range ClassCount {
		const stepsAtFloor = 100
		floor := defaultLimits[class].Floor
		stepRate, _ := workload{
			class: class, step: Cost{Records: int(floor.Records / stepsAtFloor), Bytes: floor.Bytes / stepsAtFloor, Duration: floor.Duration / stepsAtFloor},
			idleDuration: time.Second, duration: time.Minute, getLatency: func(stepRate float64) float64 { return 1 + stepRate },
		}.run(t)
		require.InEpsilon(t, stepsAtFloor, stepRate, 0.05, class)
	}
}

func TestCatchUpKeepsItsDocumentedFloorUnderHighLatency(t *testing.T) {
	t.Parallel()
	recordRate, _ := runCatchUp(t, 10*time.Second, func(recordRate float64) float64 { return 1 + recordRate })
	require.InEpsilon(t, 25_000, recordRate, 0.1)
}

func TestLatencyThatBeginsWithTheWorkBecomesTheBaseline(t *testing.T) {
	t.Parallel()
	latency := 1.0
	recordRate, _ := runCatchUp(t, 10*time.Second, func(recordRate float64) float64 {
		if recordRate > 0 {
			latency = 2
		}
		return latency
	})
	require.Greater(t, recordRate, 100_000.0)
}

func TestLatencyWithAnotherCauseDoesNotSlowTheWork(t *testing.T) {
	t.Parallel()
	drawNoise, slotCount := newNoise(0.5), 0
	recordRate, _ := runCatchUp(t, 10*time.Second, func(float64) float64 {
		if slotCount++; slotCount < int(10*time.Second/slotDuration) {
			return drawNoise()
		}
		return 20 * drawNoise() // Clients saturate the node.
	})
	require.Greater(t, recordRate, 250_000.0)
}

func TestConfiguredLimitsMoveTheOtherDefaults(t *testing.T) {
	var options Options
	options.Limits[ClassCatchUp] = Limits{Floor: Rate{Records: 900_000}, Ceiling: Rate{Bytes: 1 << 20}}
	expected := Rate{Records: 900_000, Bytes: 1 << 20}
	require.Equal(t, Limits{Floor: expected, Ceiling: expected}, New(options).GetLimits(ClassCatchUp))
}

func TestWaitEndsWithItsContextAndDelayAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, cost, started := New(Options{}), Cost{Bytes: 1 << 50}, time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var waiters sync.WaitGroup
		var errs [2]error
		for index := range errs {
			waiters.Go(func() { errs[index] = s.Wait(ctx, ClassCatchUp, cost) })
		}
		waiters.Wait()
		require.Equal(t, [2]error{context.DeadlineExceeded, context.DeadlineExceeded}, errs)
		require.NoError(t, s.Delay(t.Context(), ClassCatchUp, cost, time.Second))
		require.Equal(t, 2*time.Second, time.Since(started))
		require.Equal(t, 3*time.Second, s.GetTotalDelay(ClassCatchUp))
	})
}

func TestDelayAllocatesNothingUnlessItWaits(t *testing.T) {
	s := New(Options{})
	require.Zero(t, testing.AllocsPerRun(100, func() { _ = s.Delay(t.Context(), ClassScan, Cost{Bytes: 1 << 20}, time.Second) }))
}

func BenchmarkObserveRead(b *testing.B) {
	s, started := New(Options{}), time.Now()
	for b.Loop() {
		s.ObserveRead(started)
	}
}
