package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateCPU is simulateNode with a resource that is the CPU of the process.
func simulateCPU(t *testing.T, start func(*simulatedNode)) time.Duration {
	_, duration := simulateNode(t, func(n *simulatedNode) {
		n.budget.Sampler = n
		start(n)
	})
	return duration
}

func (n *simulatedNode) MeasureSchedulingDelay() time.Duration {
	delay := n.occupyResource(0)
	time.Sleep(delay)
	return delay
}

func (n *simulatedNode) GetCPUTime() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.totalCost - max(time.Until(n.busyUntil), 0)
}

func TestOverloadedReadEndsAfterOneSecond(t *testing.T) {
	for _, factor := range []time.Duration{2, 10} {
		reads := workload{class: ClassRead, cost: 2 * time.Millisecond}
		duration := simulateCPU(t, func(n *simulatedNode) { n.startOpenLoop(&reads, reads.cost/factor) })
		require.Positive(t, reads.refusedCount)
		require.Less(t, reads.maxDuration, 1100*time.Millisecond)
		require.Greater(t, reads.servedCount, int(duration/reads.cost)*9/10)
	}
}

// The writes need 70% of the CPU time, and the reads would need ten times the remainder.
func TestOverloadOfReadsRefusesNoWrite(t *testing.T) {
	reads := workload{class: ClassRead, cost: 150 * time.Microsecond, extraStepCount: 1}
	writes := workload{class: ClassWrite, bodyBytes: 333_000, cost: 3500 * time.Microsecond, extraStepCount: 6}
	simulateCPU(t, func(n *simulatedNode) {
		n.startOpenLoop(&reads, reads.cost/3)
		n.startOpenLoop(&writes, writes.cost*10/7)
	})
	require.Zero(t, writes.refusedCount)
	require.Less(t, writes.maxDuration, time.Second)
	require.Less(t, reads.maxDuration, 1200*time.Millisecond)
	require.Greater(t, reads.servedCount, int(loadDuration/reads.cost)*3/10)
}

// The highest rate of this mix is 2,000 reads and 200 writes a second.
func TestOverloadOfReadsAndWritesServesBoth(t *testing.T) {
	for _, percent := range []time.Duration{120, 200, 1000} {
		reads := workload{class: ClassRead, cost: 150 * time.Microsecond, extraStepCount: 1}
		writes := workload{class: ClassWrite, bodyBytes: 333_000, cost: 3500 * time.Microsecond, extraStepCount: 6}
		duration := simulateCPU(t, func(n *simulatedNode) {
			n.startOpenLoop(&reads, 50*time.Millisecond/percent)
			n.startOpenLoop(&writes, 500*time.Millisecond/percent)
		})
		require.Greater(t, float64(reads.servedCount), 0.7*2000*duration.Seconds())
		require.Greater(t, float64(writes.servedCount), 0.7*200*duration.Seconds())
		require.Less(t, reads.maxDuration, 2*time.Second)
	}
}

func TestOverloadOfOtherRequestsRefusesNoRead(t *testing.T) {
	for name, start := range map[string]func(*simulatedNode){
		"writes": func(n *simulatedNode) {
			n.startOpenLoop(&workload{class: ClassWrite, bodyBytes: 333_000, cost: 3 * time.Millisecond}, time.Millisecond)
		},
		"large writes": func(n *simulatedNode) {
			n.startOpenLoop(&workload{class: ClassWrite, bodyBytes: 8 << 20, cost: 30 * time.Millisecond}, 10*time.Millisecond)
		},
		"listings": func(n *simulatedNode) {
			n.startClosedLoop(&workload{class: ClassOther, cost: 2 * time.Millisecond}, 100, 25)
		},
	} {
		t.Run(name, func(t *testing.T) {
			reads := workload{class: ClassRead, cost: 200 * time.Microsecond}
			simulateCPU(t, func(n *simulatedNode) {
				n.startOpenLoop(&reads, time.Millisecond)
				start(n)
			})
			require.Zero(t, reads.refusedCount)
		})
	}
}

func TestReadsKeepAMinimumRateBesideUnlimitedWork(t *testing.T) {
	reads := workload{class: ClassRead, cost: 200 * time.Microsecond}
	simulateCPU(t, func(n *simulatedNode) {
		n.startOpenLoop(&reads, maxCPUTimePerRead*3/2)
		n.clients.Go(func() {
			for range 25 {
				time.Sleep(n.occupyResource(loadDuration / 25))
			}
		})
	})
	require.Zero(t, reads.refusedCount)
}

func TestSlowReadsAreServedAfterABurstOfCPUWork(t *testing.T) {
	reads := workload{class: ClassRead, cost: 100 * time.Microsecond, latency: 100 * time.Millisecond}
	simulateCPU(t, func(n *simulatedNode) {
		n.startOpenLoop(&reads, reads.cost*2)
		time.Sleep(2 * time.Second)
		n.occupyResource(300 * time.Millisecond)
	})
	require.Zero(t, reads.refusedCount)
}

// starvedSampler is a process that waits for its CPU behind other processes.
type starvedSampler struct{}

func (starvedSampler) GetCPUTime() time.Duration { return 0 }

func (starvedSampler) MeasureSchedulingDelay() time.Duration {
	time.Sleep(2 * maxSchedulingDelay)
	return 2 * maxSchedulingDelay
}

func TestDelayByOtherProcessesRefusesNoRead(t *testing.T) {
	reads := workload{class: ClassRead, latency: 200 * time.Millisecond}
	simulateNode(t, func(n *simulatedNode) {
		n.budget.Sampler = starvedSampler{}
		n.startOpenLoop(&reads, time.Millisecond)
	})
	require.Zero(t, reads.refusedCount)
}

// stolenTimeSampler is a process on several virtual CPUs, whose host often withholds the one that takes the sample.
type stolenTimeSampler struct {
	startTime   time.Time
	sampleCount int
}

func (s *stolenTimeSampler) GetCPUTime() time.Duration { return 2 * time.Since(s.startTime) }

func (s *stolenTimeSampler) MeasureSchedulingDelay() (delay time.Duration) {
	if s.sampleCount++; s.sampleCount%10 == 0 {
		delay = 2 * maxSchedulingDelay
	}
	time.Sleep(delay)
	return delay
}

func TestStolenCPUTimeRefusesNoRead(t *testing.T) {
	reads := workload{class: ClassRead, latency: 60 * time.Millisecond}
	simulateNode(t, func(n *simulatedNode) {
		n.budget.Sampler = &stolenTimeSampler{startTime: time.Now()}
		n.startOpenLoop(&reads, 200*time.Microsecond)
	})
	require.Zero(t, reads.refusedCount)
	require.Less(t, reads.maxDuration, 2*reads.latency)
}
