package admission

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// workload describes equal requests, and collects their results.
type workload struct {
	class     Class
	bodyBytes int64
	// downloadBytes, unless 0, are reserved after admission.
	downloadBytes int64
	// A request receives its body for arrivalTime, occupies the node's resource for cost, and then waits for latency.
	arrivalTime, cost, latency time.Duration
	// extraStepCount is how many more times a request queues for the resource, for equal parts of cost.
	extraStepCount int

	servedCount, refusedCount  int
	maxDuration, totalDuration time.Duration
}

// simulatedNode has one resource, which serves admitted requests in order of arrival.
type simulatedNode struct {
	t             *testing.T
	budget        *Budget
	clients       sync.WaitGroup
	overloadCount atomic.Int64

	mutex     sync.Mutex
	busyUntil time.Time
	// totalCost is the work that the resource has received.
	totalCost time.Duration
}

// occupyResource returns the time until the resource has finished cost and all earlier work.
func (n *simulatedNode) occupyResource(cost time.Duration) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delay := max(time.Until(n.busyUntil), 0) + cost
	n.busyUntil, n.totalCost = time.Now().Add(delay), n.totalCost+cost
	return delay
}

// simulateNode returns the virtual time until the clients that start creates have finished.
func simulateNode(t *testing.T, start func(*simulatedNode)) (n *simulatedNode, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		n = &simulatedNode{t: t, budget: NewBudget(1<<40, "")}
		n.budget.ObserveOverload = func() { n.overloadCount.Add(1) }
		startTime := time.Now()
		start(n)
		n.clients.Wait()
		duration = time.Since(startTime)
		time.Sleep(time.Second) // The sampling ends.
		require.Zero(t, n.budget.reads.activeBytes)
		require.Zero(t, n.budget.writes.activeBytes)
	})
	return n, duration
}

// delayedBody fills any buffer after a delay.
type delayedBody time.Duration

func (b delayedBody) Read(buffer []byte) (int, error) {
	time.Sleep(time.Duration(b))
	return len(buffer), nil
}

var bodyBuffer = make([]byte, 8<<20)

func (n *simulatedNode) runRequest(w *workload) error {
	r := n.budget.NewReservation(0)
	defer r.Release()
	if err := r.Admit(n.t.Context(), w.class, w.bodyBytes); err != nil {
		return err
	}
	if w.downloadBytes > 0 {
		if err := r.Reserve(n.t.Context(), ClassTileDownload, w.downloadBytes); err != nil {
			return err
		}
	}
	if w.bodyBytes > 0 {
		upload := Upload{
			Context: n.t.Context(), Reservation: &r, Source: delayedBody(w.arrivalTime), Size: w.bodyBytes,
			Class: w.class, SegmentBytes: w.bodyBytes, ReservedBytes: w.bodyBytes,
		}
		_, err := upload.Read(bodyBuffer)
		assert.ErrorIs(n.t, err, io.EOF)
	}
	for range 1 + w.extraStepCount {
		time.Sleep(n.occupyResource(w.cost / time.Duration(1+w.extraStepCount)))
	}
	time.Sleep(w.latency)
	return nil
}

func (n *simulatedNode) sendRequest(w *workload) {
	startTime := time.Now()
	err := n.runRequest(w)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	w.maxDuration = max(w.maxDuration, time.Since(startTime))
	w.totalDuration += time.Since(startTime)
	if err == nil {
		w.servedCount++
	} else {
		w.refusedCount++
		assert.Equal(n.t, time.Second, time.Since(startTime), "the wait before a refusal")
	}
}

const loadDuration = 5 * time.Second

func (n *simulatedNode) startOpenLoop(w *workload, interval time.Duration) {
	n.clients.Go(func() {
		for range loadDuration / interval {
			n.clients.Go(func() { n.sendRequest(w) })
			time.Sleep(interval)
		}
	})
}

func (n *simulatedNode) startClosedLoop(w *workload, clientCount, requestCount int) {
	for range clientCount {
		n.clients.Go(func() {
			for range requestCount {
				n.sendRequest(w)
			}
		})
	}
}

func TestQueueBelowOneSecondIsNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		workload
		clientCount int
	}{
		"small writes": {workload{class: ClassWrite, bodyBytes: 16, cost: 100 * time.Microsecond}, 3000},
		"tile writes":  {workload{class: ClassWrite, bodyBytes: 333_000, cost: 5 * time.Millisecond}, 190},
		"large tiles":  {workload{class: ClassWrite, bodyBytes: 8 << 20, cost: 15 * time.Millisecond}, 64},
		"slow syncs":   {workload{class: ClassWrite, bodyBytes: 333_000, latency: 100 * time.Millisecond}, 300},
		"slow uploads": {workload{class: ClassWrite, bodyBytes: 8 << 20, arrivalTime: 30 * time.Second}, 400},
		"cold reads":   {workload{class: ClassRead, latency: 100 * time.Millisecond}, 3000},
	} {
		t.Run(name, func(t *testing.T) {
			simulateNode(t, func(n *simulatedNode) { n.startClosedLoop(&test.workload, test.clientCount, 8) })
			require.Equal(t, 8*test.clientCount, test.servedCount)
		})
	}
}

func TestOverloadIsServedAtTheHighestRateWithBoundedDelay(t *testing.T) {
	for name, template := range map[string]workload{
		"reads":        {class: ClassRead, cost: 2 * time.Millisecond},
		"small writes": {class: ClassWrite, bodyBytes: 16, cost: 2 * time.Millisecond},
		"tile writes":  {class: ClassWrite, bodyBytes: 333_000, cost: 3 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			for _, factor := range []time.Duration{2, 10} {
				w := template
				n, duration := simulateNode(t, func(n *simulatedNode) { n.startOpenLoop(&w, w.cost/factor) })
				require.Greater(t, w.servedCount, int(duration/w.cost)*9/10)
				require.Positive(t, w.refusedCount)
				require.Less(t, w.maxDuration, 2100*time.Millisecond)
				require.Equal(t, w.class == ClassRead, n.overloadCount.Load() > 0)
			}
		})
	}
}

// sendRequest asserts the time of each refusal.
func TestReadWaitsOneSecondInTotalForItsWindowAndMemory(t *testing.T) {
	reads := workload{class: ClassRead, downloadBytes: 1 << 36, cost: 2 * time.Millisecond} // Eight fit in the budget.
	_, duration := simulateNode(t, func(n *simulatedNode) { n.startOpenLoop(&reads, reads.cost/2) })
	require.Positive(t, reads.refusedCount)
	require.Less(t, reads.maxDuration, 1100*time.Millisecond)
	require.Greater(t, reads.servedCount, int(duration/reads.cost)*9/10)
}

func TestViewersAreServedBeforeWriters(t *testing.T) {
	reads := workload{class: ClassRead, cost: 400 * time.Microsecond}
	writes := workload{class: ClassWrite, bodyBytes: 333_000, cost: 10 * time.Millisecond}
	simulateNode(t, func(n *simulatedNode) {
		n.startOpenLoop(&reads, reads.cost*10/8)
		n.startOpenLoop(&writes, writes.cost/8)
	})
	require.Zero(t, reads.refusedCount)
	require.Less(t, reads.maxDuration, time.Second)
	require.Greater(t, writes.servedCount, int(loadDuration/writes.cost)/10)
}

func TestFewViewersDoNotWaitBehindAFullWindowOfWrites(t *testing.T) {
	reads := workload{class: ClassRead, cost: 400 * time.Microsecond}
	writes := workload{class: ClassWrite, bodyBytes: 333_000, cost: 3 * time.Millisecond}
	simulateNode(t, func(n *simulatedNode) {
		n.startOpenLoop(&reads, 10*time.Millisecond)
		n.startOpenLoop(&writes, writes.cost/2)
	})
	require.Less(t, reads.totalDuration/time.Duration(reads.servedCount), 400*time.Millisecond)
	require.Greater(t, writes.servedCount, int(loadDuration/writes.cost)*9/10)
}

func TestNoClassRefusesWithinOneSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for class := range ClassLargeWrite + 1 {
			startTime := time.Now()
			fillClass(t, NewBudget(capacityBytes, ""), class, 1<<20)
			require.GreaterOrEqual(t, time.Since(startTime), time.Second, "class %d", class)
		}
	})
}
