package scheduler

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// workload is work of one class beside tile reads, in virtual time. Speeds are multiples of the class's floor.
type workload struct {
	class Class
	// idleSpeed is what the work reaches without the scheduler.
	idleSpeed float64
	readRate  int
	// The reads start at once, and the work after idleDuration.
	idleDuration, duration time.Duration
	// getLatency returns the latency of a read that starts now, given the speed of the work in the last tick.
	getLatency func(speed float64) time.Duration
	// onTick, unless nil, is called in each tick.
	onTick func(s *Scheduler, speed float64)
}

// outcome covers the duration of the work.
type outcome struct {
	meanSpeed       float64
	p99, meanBudget time.Duration
	state           State
}

const tickDuration = 20 * time.Millisecond

func (w workload) run(t *testing.T) (result outcome) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, stepTokens = 4, 1.0 / 50
		s, floor := New(Options{}), defaultLimits[w.class].Floor
		step := Cost{Records: int(float64(floor.Records) * stepTokens), Bytes: int64(float64(floor.Bytes) * stepTokens)}
		ctx, cancel := context.WithCancel(t.Context())
		var stepCount atomic.Int64
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for time.Sleep(w.idleDuration); s.Wait(ctx, w.class, step) == nil; stepCount.Add(1) {
					time.Sleep(scale(time.Second, workerCount*stepTokens/w.idleSpeed))
				}
			})
		}
		var latencies []time.Duration
		endingReads := map[time.Duration][]time.Duration{}
		for elapsed := time.Duration(0); elapsed < w.idleDuration+w.duration; elapsed += tickDuration {
			time.Sleep(tickDuration)
			speed := float64(stepCount.Swap(0)) * stepTokens / tickDuration.Seconds()
			result.meanSpeed += speed * tickDuration.Seconds() / w.duration.Seconds()
			result.meanBudget += s.GetState().Budget / ((w.idleDuration + w.duration) / tickDuration)
			if w.onTick != nil {
				w.onTick(s, speed)
			}
			for range w.readRate / int(time.Second/tickDuration) {
				latency := w.getLatency(speed)
				end := (elapsed + latency).Truncate(tickDuration)
				endingReads[end] = append(endingReads[end], latency)
				if elapsed >= w.idleDuration {
					latencies = append(latencies, latency)
				}
			}
			for _, latency := range endingReads[elapsed] {
				s.ObserveRead(time.Now().Add(-latency), 0)
			}
		}
		if slices.Sort(latencies); len(latencies) > 0 {
			result.p99 = latencies[len(latencies)*99/100]
		}
		result.state = s.GetState()
		cancel()
		workers.Wait()
	})
	t.Logf("mean speed %.2f, p99 %v, %+v", result.meanSpeed, result.p99, result.state)
	return result
}

func scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// newNoise returns a source of log-normal factors whose 99th percentile is 1.
func newNoise(deviation float64) func() float64 {
	random := rand.New(rand.NewPCG(1, 2))
	return func() float64 { return math.Exp(deviation * (random.NormFloat64() - 2.326)) }
}

func TestCatchUpReachesItsCeilingWithoutReads(t *testing.T) {
	t.Parallel()
	result := workload{class: ClassCatchUp, idleSpeed: 1000, duration: 10 * time.Second}.run(t)
	require.InEpsilon(t, 500_000, result.meanSpeed*25_000, 0.02)
}

func TestHarmlessWorkStartsAndStaysAtFullSpeed(t *testing.T) {
	t.Parallel()
	for _, p99 := range []time.Duration{3 * time.Millisecond, 200 * time.Millisecond} {
		for _, duration := range []time.Duration{2 * time.Second, time.Minute} {
			drawNoise := newNoise(0.5)
			result := workload{
				class: ClassScan, idleSpeed: 50, readRate: 50, idleDuration: 20 * time.Second, duration: duration,
				getLatency: func(float64) time.Duration { return scale(p99, drawNoise()) },
			}.run(t)
			require.Greater(t, result.meanSpeed, 0.85*50, "p99 %v, duration %v", p99, duration)
		}
	}
}

// A node that returns from an outage starts its catch-up before it has served a read, so it has no idle time.
func TestHarmfulWorkUsesTheBudgetAndNoMore(t *testing.T) {
	t.Parallel()
	for baseline, budget := range map[time.Duration]time.Duration{3e6: 8e6, 200e6: 250e6} {
		for _, idleDuration := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprintf("baseline=%v,idle=%v", baseline, idleDuration), func(t *testing.T) {
				const speedAtBudget = 10
				drawNoise := newNoise(0.5)
				result := workload{
					class: ClassScan, idleSpeed: 50, readRate: 1000, idleDuration: idleDuration, duration: 3 * time.Minute,
					getLatency: func(speed float64) time.Duration {
						return scale(baseline+scale(budget-baseline, speed/speedAtBudget), drawNoise())
					},
				}.run(t)
				require.Less(t, result.p99, scale(budget, 1.1))
				require.Greater(t, result.meanSpeed, 0.6*speedAtBudget)
			})
		}
	}
}

// The disk has one queue, and the reads keep it half busy. The work would need all of it at a speed of 10.
func TestQueueThatTheWorkLeavesDoesNotBecomeTheBaseline(t *testing.T) {
	t.Parallel()
	runBesideWork := func(diskSharePerSpeed float64) outcome {
		random, queued := rand.New(rand.NewPCG(1, 2)), time.Duration(0)
		return workload{
			class: ClassScan, idleSpeed: 10, readRate: 50, idleDuration: time.Minute, duration: 10 * time.Minute,
			onTick: func(_ *Scheduler, speed float64) {
				queued = max(0, queued+scale(tickDuration, diskSharePerSpeed*speed-1))
			},
			getLatency: func(float64) time.Duration {
				queued += scale(10*time.Millisecond, random.ExpFloat64())
				return queued
			},
		}.run(t)
	}
	control, result := runBesideWork(0), runBesideWork(0.1)
	require.Less(t, result.meanBudget, scale(control.meanBudget, 1.15))
	require.Greater(t, result.meanSpeed, 0.5)
}

func TestLatencyWithAnotherCauseSlowsTheWorkOnlyBriefly(t *testing.T) {
	t.Parallel()
	drawNoise, latency := newNoise(0.5), 10*time.Millisecond
	result := workload{
		class: ClassScan, idleSpeed: 20, readRate: 1000, idleDuration: 10 * time.Second, duration: 2 * time.Minute,
		getLatency: func(speed float64) time.Duration {
			if speed > 0 {
				latency = 100 * time.Millisecond
			}
			return scale(latency, drawNoise())
		},
	}.run(t)
	require.Greater(t, result.meanSpeed, 0.8*20)
}

func TestBaselineFromColdCachesIsReplaced(t *testing.T) {
	t.Parallel()
	coldReadCount := 10_000
	result := workload{
		class: ClassScan, idleSpeed: 10, readRate: 1000, idleDuration: 10 * time.Second, duration: 5 * time.Minute,
		getLatency: func(speed float64) time.Duration {
			if coldReadCount--; coldReadCount > 0 {
				return 100 * time.Millisecond
			}
			return scale(3*time.Millisecond, 1+speed)
		},
	}.run(t)
	require.Less(t, result.state.Budget, 12*time.Millisecond)
}

func TestOverloadLeavesOnlyTheMinimalRateAndIsNoBaseline(t *testing.T) {
	t.Parallel()
	for _, class := range []Class{ClassScan, ClassCollection, ClassCatchUp} {
		latency := 3 * time.Millisecond
		result := workload{
			class: class, idleSpeed: 10, readRate: 1000, idleDuration: time.Second, duration: time.Minute,
			onTick: func(s *Scheduler, speed float64) {
				s.ObserveBacklog(class, Cost{Records: 1e6, Bytes: 1e9}, time.Second)
				if speed > 0 || latency == time.Second {
					latency = time.Second
					s.ObserveOverload()
				}
			},
			getLatency: func(float64) time.Duration { return latency },
		}.run(t)
		require.InEpsilon(t, minSpeed, result.meanSpeed, 0.1, class)
		require.Less(t, result.state.Budget, 9*time.Millisecond)
		require.Greater(t, result.state.BelowFloors, 55*time.Second)
	}
}

func TestFloorFollowsTheRateAtWhichTheBacklogArose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{})
		s.policy.speed = 1
		for index := range 100 {
			s.ObserveBacklog(ClassCatchUp, Cost{Records: 4, Bytes: 1_330_000}, time.Millisecond)
			if index == 0 {
				s.ObserveBacklog(ClassCatchUp, Cost{Records: 4, Bytes: 1_330_000}, 12*time.Hour)
			}
		}
		require.InEpsilon(t, 2.66e9, s.GetRate(ClassCatchUp).Bytes, 0.05)
		require.Equal(t, defaultLimits[ClassScan].Floor.Bytes, s.GetRate(ClassScan).Bytes)
	})
}

func TestClientsShareAClassEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var stepCounts [2]atomic.Int64
		var workers sync.WaitGroup
		for index := range 36 {
			client := index / 32
			workers.Go(func() {
				for s.Wait(WithClient(ctx, fmt.Sprint("client-", client)), ClassCatchUp, Cost{Records: 1000}) == nil {
					stepCounts[client].Add(1)
				}
			})
		}
		workers.Wait()
		require.InEpsilon(t, stepCounts[0].Load(), stepCounts[1].Load(), 0.05)
	})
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

func BenchmarkObserveRead(b *testing.B) {
	s, started := New(Options{}), time.Now()
	for b.Loop() {
		s.ObserveRead(started, 0)
	}
}

func TestReadsBesideTheScrubAreTheBaseline(t *testing.T) {
	t.Parallel()
	result := workload{
		class: ClassScrub, idleSpeed: 2, readRate: 50, duration: 10 * time.Second,
		getLatency: func(float64) time.Duration { return 100 * time.Millisecond },
	}.run(t)
	require.Greater(t, result.state.Budget, 120*time.Millisecond)
	require.True(t, math.IsInf(result.state.Speed, 1))
}

// A tenth of the first reads of a returning node are slow. Its catch-up then stays within the budget that they set.
func TestUnlimitedWorkDoesNotPreserveTheBaselineOfAStart(t *testing.T) {
	t.Parallel()
	readCount := 0
	result := workload{
		class: ClassScan, idleSpeed: 10, readRate: 3000, idleDuration: 2 * time.Second, duration: 50 * time.Second,
		getLatency: func(float64) time.Duration {
			if readCount++; readCount < 6000 && readCount%10 == 0 {
				return 200 * time.Millisecond
			}
			return 15 * time.Millisecond
		},
	}.run(t)
	require.Less(t, result.state.Budget, 25*time.Millisecond)
	require.Greater(t, result.meanSpeed, 0.95*10)
}
