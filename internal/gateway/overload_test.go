package gateway

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedLink is a readWindow in front of a FIFO queue that serves linkRate reads a second, in virtual time.
type simulatedLink struct {
	window readWindow
	reads  sync.WaitGroup

	mutex    sync.Mutex
	idleTime time.Time
	ended    readTotals
}

type readTotals struct {
	servedCount, refusedCount int
	maxDuration               time.Duration
}

const linkRate = 1000

func (l *simulatedLink) sendRead() {
	start := time.Now()
	err := l.window.admitRead()
	if err == nil {
		l.mutex.Lock()
		delay := max(0, time.Until(l.idleTime)) + time.Second/linkRate
		l.idleTime = time.Now().Add(delay)
		l.mutex.Unlock()
		time.Sleep(delay)
		l.window.finishRead(delay)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ended.maxDuration = max(l.ended.maxDuration, time.Since(start)); err == nil {
		l.ended.servedCount++
	} else {
		l.ended.refusedCount++
	}
}

// offerReads starts rate reads a second for duration, and returns the totals of those that have ended meanwhile.
func (l *simulatedLink) offerReads(rate int64, duration time.Duration) (ended readTotals) {
	for range countTicks(duration) {
		for range rate / countTicks(time.Second) {
			l.reads.Go(l.sendRead)
		}
		time.Sleep(tickInterval)
		l.window.advance()
		synctest.Wait()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ended, l.ended = l.ended, readTotals{}
	return ended
}

func simulateLink(t *testing.T, run func(*testing.T, *simulatedLink)) {
	synctest.Test(t, func(t *testing.T) {
		l := &simulatedLink{window: readWindow{admissions: make(chan struct{})}}
		defer l.reads.Wait()
		run(t, l)
	})
}

func TestLastingOverloadIsRefusedInTimeAndKeepsTheLinkBusy(t *testing.T) {
	simulateLink(t, func(t *testing.T, l *simulatedLink) {
		l.offerReads(2*linkRate, 25*time.Second)
		ended := l.offerReads(2*linkRate, 10*time.Second)
		require.Less(t, ended.maxDuration, 2*time.Second)
		require.InEpsilon(t, 10*linkRate, ended.servedCount, 0.02)
		require.InEpsilon(t, 10*linkRate, ended.refusedCount, 0.02)

		l.offerReads(linkRate/2, 8*time.Second)
		require.False(t, l.window.isOverloaded.Load())
	})
}

func TestBurstIsNotRefused(t *testing.T) {
	simulateLink(t, func(t *testing.T, l *simulatedLink) {
		l.offerReads(400*linkRate, tickInterval)
		ended := l.offerReads(linkRate/5, 10*time.Second)
		require.Greater(t, ended.maxDuration, 3*time.Second)
		require.Zero(t, ended.refusedCount)
	})
}

func TestReadBeyondTheWindowGetsSlowDownAndReachesNoNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Options{}, func(a *fakeAttempt) { a.sendResponse(http.StatusOK, "tile") })
	window := &c.gateway.reads
	window.activeCount.Add(1 << 30)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(tickInterval) {
			window.totalDelay.Add(int64(time.Hour))
		}
	}()
	waitUntil(t, window.isOverloaded.Load)
	requireError(t, http.StatusServiceUnavailable, "SlowDown", c.getTile())
	require.Zero(t, c.attemptCount.Load())
	window.activeCount.Add(-1 << 30)
	requireContent(t, []byte("tile"), c.getTile())
}

func TestRefusedReadGoesToTheNodeWithRoom(t *testing.T) {
	t.Parallel()
	var freeNode atomic.Pointer[fakeNode]
	c := startCluster(t, 7, Options{}, func(a *fakeAttempt) {
		if a.node == freeNode.Load() {
			a.sendResponse(http.StatusOK, "tile")
		} else {
			a.sendResponse(http.StatusServiceUnavailable, "<Code>SlowDown</Code>")
		}
	})
	// Each node but the last stays marked by one refusal.
	freeNode.Store(c.nodes[6])
	nodes := c.gateway.getNodes()
	for index := range 10 {
		for _, n := range nodes[:6] {
			n.refusalCount.Store(0)
			n.refusalTick.Store(1 << 40)
		}
		earlierCount := c.attemptCount.Load()
		requireContent(t, []byte("tile"), c.sendRequest(http.MethodGet, fmt.Sprint("/tiles/", index), nil))
		require.LessOrEqual(t, c.attemptCount.Load(), earlierCount+2)
	}

	freeNode.Store(nil)
	for _, n := range nodes {
		n.refusalTick.Store(1 << 40)
	}
	earlierCount := c.attemptCount.Load()
	requireError(t, http.StatusServiceUnavailable, "SlowDown", c.getTile())
	require.Equal(t, earlierCount+1, c.attemptCount.Load(), "no node has room")
}

func TestQueuedReadStaysOnItsNodeWhileAllNodesRefuse(t *testing.T) {
	waitedTicks := countTicks(readTimeout / 2)
	x, other := newSilentRouter(t, waitedTicks)
	x.gateway.addCredit(maxRetryCredit)
	for _, n := range x.gateway.getNodes() {
		n.storeTick(&n.refusalTick)
	}
	require.False(t, x.mustLeaveSlowNode(waitedTicks))
	other.refusalTick.Store(0)
	require.True(t, x.mustLeaveSlowNode(waitedTicks))
}
