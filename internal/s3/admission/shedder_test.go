package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedNode has one CPU, which serves its queue in order of arrival.
type simulatedNode struct {
	shedder               *Shedder
	readCost, refusalCost time.Duration
	readBytes             int64

	mutex     sync.Mutex
	busyUntil time.Time
	loadResult
}

type loadResult struct {
	servedCount, refusedCount int
	maxLatency                time.Duration
}

const simulatedReadRate = 4000

func newSimulatedNode(readBytes int64, isCPUBound bool) *simulatedNode {
	n := &simulatedNode{shedder: NewShedder(), readCost: time.Second / simulatedReadRate, readBytes: readBytes}
	n.refusalCost, n.shedder.isCPUBound = n.readCost/8, func() bool { return isCPUBound }
	return n
}

func (n *simulatedNode) useCPU(cost time.Duration) (end time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.busyUntil = time.Now().Add(max(time.Until(n.busyUntil), 0) + cost)
	return n.busyUntil
}

func (n *simulatedNode) serveRead() {
	start := time.Now()
	err := n.shedder.BeginRead()
	if err == nil {
		time.Sleep(time.Until(n.useCPU(n.readCost)))
		n.shedder.EndRead(start, n.readBytes)
	} else {
		time.Sleep(time.Until(n.useCPU(n.refusalCost)))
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
func (n *simulatedNode) offerLoad(connections chan struct{}, load float64, duration time.Duration) (result loadResult) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for range int(load * simulatedReadRate / 100) {
			select {
			case connections <- struct{}{}:
				go func() {
					n.serveRead()
					<-connections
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

func runSimulatedNode(t *testing.T, readBytes int64, isCPUBound bool, test func(offerLoad func(float64, time.Duration) loadResult)) {
	synctest.Test(t, func(*testing.T) {
		n, connections := newSimulatedNode(readBytes, isCPUBound), make(chan struct{}, 3000)
		defer time.Sleep(time.Minute)
		test(func(load float64, duration time.Duration) loadResult { return n.offerLoad(connections, load, duration) })
	})
}

func TestOverloadIsRefusedPromptlyAndMostOfTheRateIsServed(t *testing.T) {
	runSimulatedNode(t, 300<<10, true, func(offerLoad func(float64, time.Duration) loadResult) {
		require.Zero(t, offerLoad(0.9, 2*time.Second).refusedCount)
		require.Zero(t, offerLoad(2, 300*time.Millisecond).refusedCount+offerLoad(0.5, 2*time.Second).refusedCount, "a burst")
		offerLoad(2, 4*time.Second)
		doubled := offerLoad(2, 2*time.Second)
		require.Greater(t, doubled.servedCount, 2*simulatedReadRate*8/10)
		require.Less(t, doubled.maxLatency, 300*time.Millisecond)

		offerLoad(10, 3*time.Second)
		require.Greater(t, offerLoad(10, 2*time.Second).servedCount, 2*simulatedReadRate*7/10, "refusals are delayed")
		offerLoad(0.5, 3*time.Second)
		require.Zero(t, offerLoad(2, 300*time.Millisecond).refusedCount+offerLoad(0.5, time.Second).refusedCount, "the limit ends")
	})
}

func TestReadsAreNotShedWhereThatFreesNothing(t *testing.T) {
	requireNoRefusal := func(offerLoad func(float64, time.Duration) loadResult) {
		require.Zero(t, offerLoad(2, 4*time.Second).refusedCount)
	}
	runSimulatedNode(t, 4<<10, true, requireNoRefusal)
	runSimulatedNode(t, 300<<10, false, requireNoRefusal)
}
