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

// workload is work of one class on a machine with processorCount CPUs, in virtual time. Speeds are multiples of the
// class's floor, and shares are fractions of the machine's CPU time.
type workload struct {
	class Class
	// idleSpeed is what the work reaches without the scheduler.
	idleSpeed float64
	// The node has tile reads if clientShare is positive. Other programs use otherShare, and the hypervisor stolenShare.
	clientShare, sharePerSpeed, otherShare, stolenShare float64
	// noise is the standard deviation of the logarithm of clientShare in each tick.
	noise    float64
	duration time.Duration
	// onTick, unless nil, is called in each tick.
	onTick func(s *Scheduler)
}

// outcome has the means of a workload, and its final state.
type outcome struct {
	speed, nodeShare float64
	state            State
}

const tickDuration, processorCount = 20 * time.Millisecond, 8

func (w workload) run(t *testing.T) (result outcome) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, stepTokens = 4, 1.0 / 50
		var processTime, idleTime, stolenTime, stepCount atomic.Int64
		s := New(Options{ProcessorCount: processorCount, ReadCPUTimes: func() CPUTimes {
			return CPUTimes{time.Duration(processTime.Load()), time.Duration(idleTime.Load()), time.Duration(stolenTime.Load())}
		}})
		floor, random := defaultLimits[w.class].Floor, rand.New(rand.NewPCG(1, 2))
		step := Cost{Records: int(float64(floor.Records) * stepTokens), Bytes: int64(float64(floor.Bytes) * stepTokens)}
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for ; s.Wait(ctx, w.class, step) == nil; stepCount.Add(1) {
					time.Sleep(scale(time.Second, workerCount*stepTokens/w.idleSpeed))
				}
			})
		}
		for tickCount := w.duration / tickDuration; time.Since(s.createdAt) < w.duration; {
			time.Sleep(tickDuration)
			speed := float64(stepCount.Swap(0)) * stepTokens / tickDuration.Seconds()
			share := w.clientShare*math.Exp(w.noise*random.NormFloat64()) + w.sharePerSpeed*speed
			processTime.Add(int64(scale(processorCount*tickDuration, share)))
			idleTime.Add(int64(scale(processorCount*tickDuration, max(1-share-w.otherShare-w.stolenShare, 0))))
			stolenTime.Add(int64(scale(processorCount*tickDuration, w.stolenShare)))
			result.speed, result.nodeShare = result.speed+speed/float64(tickCount), result.nodeShare+share/float64(tickCount)
			if w.clientShare > 0 {
				s.ObserveRead()
			}
			if w.onTick != nil {
				w.onTick(s)
			}
		}
		result.state = s.GetState()
		cancel()
		workers.Wait()
	})
	t.Logf("%+v", result)
	return result
}

func scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func TestCatchUpReachesItsCeilingWithoutReads(t *testing.T) {
	t.Parallel()
	result := workload{class: ClassCatchUp, idleSpeed: 1000, sharePerSpeed: 0.05, duration: 10 * time.Second}.run(t)
	require.InEpsilon(t, 500_000, result.speed*25_000, 0.02)
}

func TestWorkBesideIdleCPUsStartsAndStaysAtFullSpeed(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{2 * time.Second, time.Minute} {
		result := workload{class: ClassScan, idleSpeed: 50, clientShare: 0.3, sharePerSpeed: 0.004, noise: 0.3, duration: duration}.run(t)
		require.Greater(t, result.speed, 0.95*50, "duration %v", duration)
	}
}

func TestStolenTimeSlowsWorkLikeTheTimeOfClients(t *testing.T) {
	t.Parallel()
	busy := workload{class: ClassCatchUp, idleSpeed: 20, clientShare: 0.75, sharePerSpeed: 0.01, duration: time.Minute}
	stolen := busy
	stolen.clientShare, stolen.stolenShare = 0.35, 0.4
	expected := busy.run(t).speed
	require.Less(t, expected, 5.0)
	require.InEpsilon(t, expected, stolen.run(t).speed, 0.05)
}

// The work would saturate the CPUs at a speed of 20.
func TestWorkTakesOnlyAPartOfTheIdleCPUTime(t *testing.T) {
	t.Parallel()
	for _, clientShare := range []float64{0.05, 0.3, 0.6, 0.75} {
		for _, noise := range []float64{0, 0.3} {
			t.Run(fmt.Sprintf("clients=%g,noise=%g", clientShare, noise), func(t *testing.T) {
				result := workload{
					class: ClassCatchUp, idleSpeed: 50, clientShare: clientShare, sharePerSpeed: 0.05, noise: noise, duration: time.Minute,
				}.run(t)
				require.Less(t, result.nodeShare, 0.87)
				require.Greater(t, result.nodeShare, 0.7)
				require.Greater(t, result.speed, 1.0, "the floor")
			})
		}
	}
}

// A read of an M/M/1 queue takes 1/(1 - share) of its service time. This catch-up would raise that by 60%
// at its floor, and by 5% at its minimal rate.
func TestCatchUpAtItsFloorLeavesReadLatencyUnharmed(t *testing.T) {
	t.Parallel()
	const clientShare = 0.94
	result := workload{class: ClassCatchUp, idleSpeed: 50, clientShare: clientShare, sharePerSpeed: 0.0225, duration: 5 * time.Minute}.run(t)
	require.Less(t, (1-clientShare)/(1-result.nodeShare), 1.15)
	require.GreaterOrEqual(t, result.speed, minSpeed)
	require.Greater(t, result.state.BelowFloors, 4*time.Minute)
}

func TestOtherProgramsLeaveTheWorkAtLeastOneCore(t *testing.T) {
	t.Parallel()
	for otherShare, expectedShare := range map[float64]float64{0.5: 0.35, 1: 0.09} {
		result := workload{
			class: ClassScan, idleSpeed: 100, clientShare: 0.02, sharePerSpeed: 0.005, otherShare: otherShare, duration: time.Minute,
		}.run(t)
		require.InEpsilon(t, expectedShare, result.nodeShare, 0.15)
	}
}

func TestCatchUpSlowsAtOnceOnCPUsThatOtherProgramsSaturate(t *testing.T) {
	t.Parallel()
	result := workload{class: ClassCatchUp, idleSpeed: 5, clientShare: 0.02, sharePerSpeed: 0.005, otherShare: 1, duration: time.Minute}.run(t)
	require.InEpsilon(t, saturatedCatchUpSpeed, result.speed, 0.1)
	require.Greater(t, result.state.BelowFloors, 55*time.Second)
}

func TestOverloadLeavesOnlyTheMinimalRate(t *testing.T) {
	t.Parallel()
	for _, class := range []Class{ClassScan, ClassCollection, ClassCatchUp} {
		result := workload{
			class: class, idleSpeed: 10, clientShare: 0.1, duration: time.Minute,
			onTick: func(s *Scheduler) {
				s.ObserveBacklog(class, Cost{Records: 1e6, Bytes: 1e9}, time.Second)
				s.ObserveOverload()
			},
		}.run(t)
		require.InEpsilon(t, minSpeed, result.speed, 0.1, class)
		require.Greater(t, result.state.BelowFloors, 55*time.Second)
	}
}

func TestSpeedRecoversWithinSecondsOfAnOverload(t *testing.T) {
	t.Parallel()
	var overload sync.Once
	result := workload{
		class: ClassScan, idleSpeed: 50, clientShare: 0.3, duration: 20 * time.Second,
		onTick: func(s *Scheduler) { overload.Do(s.ObserveOverload) },
	}.run(t)
	require.Greater(t, result.speed, 0.85*50)
	require.Zero(t, result.state.BelowFloors)
}

func TestFloorFollowsTheRateAtWhichTheBacklogArose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{})
		s.speed = 1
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
	s := New(Options{})
	for b.Loop() {
		s.ObserveRead()
	}
}
