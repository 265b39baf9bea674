package scheduler

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runTasks lets taskCount tasks work for 100 ms, in pieces of 100 µs, and returns the pieces that each has finished.
func runTasks(s *Scheduler, taskCount int) []int {
	pieceCounts, started := make([]int, taskCount), time.Now()
	var group sync.WaitGroup
	for index := range taskCount {
		group.Go(func() {
			task := s.NewTask()
			defer task.End()
			for task.Yield(); time.Since(started) < 100*time.Millisecond; task.Yield() {
				time.Sleep(100 * time.Microsecond)
				pieceCounts[index]++
			}
		})
	}
	group.Wait()
	return pieceCounts
}

func TestTasksShareHalfOfTheProcessorsOnlyBesideReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Options{ProcessorCount: 4})
		require.Equal(t, []int{1000, 1000, 1000, 1000}, runTasks(s, 4))
		s.ObserveRead()
		require.InDeltaSlice(t, []int{500, 500, 500, 500}, runTasks(s, 4), 25)
		require.Empty(t, s.permits)
		time.Sleep(readTimeout)
		require.Equal(t, []int{1000, 1000, 1000, 1000}, runTasks(s, 4))
	})
}

func TestBlockedTaskLosesItsPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, started := New(Options{ProcessorCount: 1}), time.Now()
		s.ObserveRead()
		blocked, other := s.NewTask(), s.NewTask()
		blocked.Yield()
		other.Yield()
		require.Equal(t, permitTimeout, time.Since(started))
		blocked.End()
		require.Len(t, s.permits, 1, "End has released the permit of another task")
		other.End()
		require.Empty(t, s.permits)
	})
}

// Each yield to a spinning goroutine takes 10 ms or more, so 100 ms of work with a yield in each yieldInterval would take 5 s.
func TestTaskStopsYieldingOnSaturatedProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := New(Options{ProcessorCount: 1})
	var isDone atomic.Bool
	var spinner sync.WaitGroup
	spinner.Go(func() {
		for !isDone.Load() {
			s.ObserveRead()
		}
	})
	s.ObserveRead()
	task := s.NewTask()
	var workTime, yieldTime, longestYield time.Duration
	for workTime < 100*time.Millisecond {
		started := time.Now()
		task.Yield()
		resumed := time.Now()
		for time.Since(resumed) < yieldInterval {
			continue
		}
		workTime, yieldTime = workTime+time.Since(resumed), yieldTime+resumed.Sub(started)
		longestYield = max(longestYield, resumed.Sub(started))
	}
	isDone.Store(true)
	spinner.Wait()
	require.Less(t, yieldTime, 2*(workTime+yieldAllowance+longestYield))
}
