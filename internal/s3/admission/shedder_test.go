package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// workload describes the requests of a simulatedNode.
type workload struct {
	class     Class
	bodyBytes int64
	// maxRate is served without refusals, and a refusal costs 1/costRatio of an answer.
	maxRate, costRatio int
	// isDiskBound means that the requests do not wait for the CPU.
	isDiskBound bool
	// isLocal means that they wait for no peer, so their whole queue is in the sockets.
	isLocal bool
}

var (
	smallReads  = workload{class: ClassRead, bodyBytes: 4 << 10, maxRate: 4000, costRatio: 2}
	smallWrites = workload{class: ClassWrite, bodyBytes: 4 << 10, maxRate: 4000, costRatio: 6}
	slowWrites  = workload{class: ClassWrite, bodyBytes: 300 << 10, maxRate: 100, isDiskBound: true}
	largeReads  = workload{class: ClassRead, bodyBytes: 300 << 10, maxRate: 4000, costRatio: 8}
)

// simulatedNode has one resource, which serves its queue in order of arrival. A request uses it before its
// admission and again afterwards.
type simulatedNode struct {
	workload
	t           *testing.T
	shedder     *Shedder
	connections chan struct{}

	wasOverloadReported atomic.Bool

	mutex     sync.Mutex
	busyUntil time.Time
	loadResult
}

type loadResult struct {
	servedCount, refusedCount int
	maxLatency                time.Duration
}

// useResource returns the time until the work is done.
func (n *simulatedNode) useResource(cost time.Duration) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.busyUntil = time.Now().Add(max(time.Until(n.busyUntil), 0) + cost)
	return time.Until(n.busyUntil)
}

func (n *simulatedNode) getPollDelay() time.Duration {
	if n.isDiskBound {
		return 0
	}
	return n.useResource(0)
}

func (n *simulatedNode) serveRequest() {
	start, cost := time.Now(), time.Second/time.Duration(n.maxRate)
	if !n.isDiskBound {
		refusalCost := cost / time.Duration(n.costRatio)
		time.Sleep(n.useResource(refusalCost))
		cost -= refusalCost
	}
	err := n.shedder.Admit(n.class)
	if err == nil {
		reservation := n.shedder.budget.NewReservation(0)
		if !n.isLocal {
			reservation.move(n.class, 1)
		}
		time.Sleep(n.useResource(cost))
		reservation.Release()
		n.shedder.ObserveResponse(n.class, n.bodyBytes)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.maxLatency = max(n.maxLatency, time.Since(start))
	if err == nil {
		n.servedCount++
	} else {
		n.refusedCount++
	}
}

// offerLoad sends load times the highest rate on the free connections, and returns the responses of that period.
func (n *simulatedNode) offerLoad(load float64, duration time.Duration) (result loadResult) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for range int(load * float64(n.maxRate) / 100) {
			select {
			case n.connections <- struct{}{}:
				go func() {
					n.serveRequest()
					<-n.connections
				}()
			default:
			}
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	result, n.loadResult = n.loadResult, loadResult{}
	return result
}

func (n *simulatedNode) requireBurstIsServed(message string) {
	require.Zero(n.t, n.offerLoad(2, 300*time.Millisecond).refusedCount+n.offerLoad(0.5, 2*time.Second).refusedCount, message)
}

// requireShedding lets the load settle, and returns the responses of the following two seconds.
func (n *simulatedNode) requireShedding(load float64, settleTime time.Duration, minServedPercent int) loadResult {
	n.offerLoad(load, settleTime)
	result := n.offerLoad(load, 2*time.Second)
	require.Greater(n.t, result.servedCount, 2*n.maxRate*minServedPercent/100)
	require.Greater(n.t, result.refusedCount, result.servedCount/10)
	require.True(n.t, n.wasOverloadReported.Load())
	return result
}

func runSimulatedNode(t *testing.T, w workload, connectionCount int, test func(*simulatedNode)) {
	synctest.Test(t, func(t *testing.T) {
		n := &simulatedNode{workload: w, t: t, shedder: NewShedder(NewBudget(1<<40, "")), connections: make(chan struct{}, connectionCount)}
		go n.shedder.Run(t.Context(), n.getPollDelay, func() { n.wasOverloadReported.Store(true) })
		defer time.Sleep(time.Minute)
		test(n)
	})
}

func TestOverloadIsRefusedPromptlyAndMostOfTheRateIsServed(t *testing.T) {
	for _, w := range []workload{largeReads, {class: ClassWrite, bodyBytes: 32 << 10, maxRate: 4000, costRatio: 10}} {
		runSimulatedNode(t, w, 3000, func(n *simulatedNode) {
			require.Zero(n.t, n.offerLoad(0.9, 2*time.Second).refusedCount)
			n.requireBurstIsServed("a burst")
			require.Less(n.t, n.requireShedding(2, 4*time.Second, 80).maxLatency, 300*time.Millisecond)
			n.requireShedding(10, 3*time.Second, 70)
			n.offerLoad(0.5, 3*time.Second)
			n.requireBurstIsServed("the limit ends")
		})
	}
}

func TestRefusalsOfSmallRequestsLeaveTheCPUToAnswers(t *testing.T) {
	runSimulatedNode(t, smallReads, 1285, func(n *simulatedNode) { n.requireShedding(2, 5*time.Second, 85) })
	runSimulatedNode(t, smallWrites, 1285, func(n *simulatedNode) { n.requireShedding(2, 5*time.Second, 80) })
}

func TestQueueInTheSocketsIsShed(t *testing.T) {
	w := largeReads
	w.isLocal = true
	runSimulatedNode(t, w, 3000, func(n *simulatedNode) { n.requireShedding(2, 5*time.Second, 80) })
}

func TestStarvedNodeShedsAShortQueue(t *testing.T) {
	w := workload{class: ClassWrite, bodyBytes: 300 << 10, maxRate: 50, costRatio: 50}
	runSimulatedNode(t, w, 256, func(n *simulatedNode) {
		result := n.offerLoad(2, 30*time.Second)
		require.Greater(n.t, result.servedCount, 30*w.maxRate*8/10)
		require.Greater(n.t, result.refusedCount, result.servedCount/2)
	})
}

func TestOnlyWritesAreShedForADisk(t *testing.T) {
	runSimulatedNode(t, slowWrites, 1285, func(n *simulatedNode) {
		require.Less(n.t, n.requireShedding(2, 9*time.Second, 95).maxLatency, time.Second)
	})
	w := largeReads
	w.isDiskBound = true
	runSimulatedNode(t, w, 3000, func(n *simulatedNode) { require.Zero(n.t, n.offerLoad(2, 4*time.Second).refusedCount) })
}

func TestFewClientsThatSaturateTheNodeAreNotShed(t *testing.T) {
	for _, w := range []workload{largeReads, slowWrites} {
		runSimulatedNode(t, w, 256, func(n *simulatedNode) { require.Zero(n.t, n.offerLoad(2, 6*time.Second).refusedCount) })
	}
}

func TestBacklogOfAStallIsNotShed(t *testing.T) {
	w := workload{class: ClassWrite, maxRate: 1000, isDiskBound: true}
	runSimulatedNode(t, w, 9000, func(n *simulatedNode) {
		n.offerLoad(0.6, time.Second)
		n.useResource(5 * time.Second)
		require.Zero(n.t, n.offerLoad(0.6, 20*time.Second).refusedCount)
		require.False(n.t, n.wasOverloadReported.Load())
		n.requireShedding(2, 5*time.Second, 80)
	})
}

func TestPollProbeReportsADelay(t *testing.T) {
	probe, err := NewPollProbe()
	require.NoError(t, err)
	defer probe.Close()
	require.Zero(t, probe.MeasureDelay())
	require.Eventually(t, func() bool { return probe.sentAt.Load() == 0 }, time.Minute, time.Millisecond)
	require.Positive(t, probe.MeasureDelay())
}
