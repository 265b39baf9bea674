package gateway

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
)

// A node that has lost most of its CPU time still passes its probes.
func TestReadsAvoidANodeThatIsMuchSlowerThanTheOthers(t *testing.T) {
	t.Parallel()
	const warmUpCount, readCount, slowDelay = 60, 100, 100 * time.Millisecond
	var slowNode atomic.Pointer[fakeNode]
	var slowReadCount atomic.Int64
	c := startCluster(t, 3, Options{}, func(a *fakeAttempt) {
		if a.node == slowNode.Load() {
			slowReadCount.Add(1)
			time.Sleep(slowDelay)
		}
		a.sendResponse(http.StatusOK, "tile")
	})
	slowNode.Store(c.nodes[0])
	for index := range warmUpCount + readCount {
		if index == warmUpCount {
			slowReadCount.Store(0)
		}
		requireContent(t, []byte("tile"), c.sendRequest(http.MethodGet, fmt.Sprint("/tiles/", index), nil))
	}
	require.Less(t, slowReadCount.Load(), int64(readCount/20))
}

func TestContentTimeAndListingsDoNotMakeANodeSlow(t *testing.T) {
	t.Parallel()
	const delay = 100 * time.Millisecond
	for name, headerLine := range map[string]string{
		"cold tile": fmt.Sprint(gatewayprotocol.ContentTimeHeader, ": ", testTimeout.Microseconds()),
		"listing":   "Content-Type: application/xml",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var coldNode atomic.Pointer[fakeNode]
			c := startCluster(t, 3, Options{}, func(a *fakeAttempt) {
				if a.node == coldNode.Load() {
					time.Sleep(delay)
					a.sendResponse(http.StatusOK, "tile", headerLine)
				} else {
					a.sendResponse(http.StatusOK, "tile")
				}
			})
			coldNode.Store(c.nodes[0])
			for index := range 60 {
				actual := c.sendRequest(http.MethodGet, fmt.Sprint("/tiles/", index), nil)
				requireContent(t, []byte("tile"), actual)
				require.Empty(t, actual.headers.Get(gatewayprotocol.ContentTimeHeader))
				require.Zero(t, c.gateway.getNodes()[0].speed.avoidedShare.Load())
			}
		})
	}
}

func TestWritesAloneRevealASlowNode(t *testing.T) {
	t.Parallel()
	var slowNode atomic.Pointer[fakeNode]
	c := startCluster(t, 3, Options{}, func(a *fakeAttempt) {
		if a.node == slowNode.Load() {
			time.Sleep(300 * time.Millisecond)
		}
		a.echoBody()
	})
	slowNode.Store(c.nodes[0])
	for index := 0; c.gateway.getNodes()[0].speed.getShare() > 0.25; index++ {
		require.Less(t, index, 300, "the slow node keeps its share")
		requireContent(t, nil, c.sendRequest(http.MethodDelete, fmt.Sprint("/tiles/", index), nil))
	}
}

// simulateIntervals routes requestCount reads in each of intervalCount intervals, and returns the share of each node.
func (x *exchange) simulateIntervals(intervalCount, requestCount int, getLatency func(nodeIndex int) time.Duration) []float64 {
	nodes, indexes := x.gateway.getNodes(), map[*node]int{}
	for index, n := range nodes {
		indexes[n] = index
	}
	shares := make([]float64, len(nodes))
	for range intervalCount {
		for range requestCount {
			x.targetHash = rand.Uint64()
			n := x.selectNode()
			n.recordLatency(getLatency(indexes[n]))
			shares[indexes[n]] += 1 / float64(intervalCount*requestCount)
		}
		x.gateway.updateShares()
	}
	return shares
}

func (x *exchange) countAvoidedNodes() (count int) {
	for _, n := range x.gateway.getNodes() {
		if n.speed.avoidedShare.Load() > 0 {
			count++
		}
	}
	return count
}

func getUsualLatency(int) time.Duration { return 5*time.Millisecond + rand.N(8*time.Millisecond) }

func TestNodesThatPauseLoseTheirRequestsUntilTheyRecover(t *testing.T) {
	const slowCount, requestCount = 3, 2000
	x := newRouter(t, 7)
	getLatency := func(nodeIndex int) time.Duration {
		if nodeIndex < slowCount && rand.N(10) < 3 {
			return getUsualLatency(nodeIndex) + rand.N(100*time.Millisecond)
		}
		return getUsualLatency(nodeIndex)
	}
	x.simulateIntervals(20, requestCount, getLatency)
	shares := x.simulateIntervals(50, requestCount, getLatency)
	require.Less(t, shares[0]+shares[1]+shares[2], 0.01)

	for range 400 {
		x.routeRead("/tiles/hot").pendingCount.Add(1)
	}
	for index, n := range x.gateway.getNodes() {
		require.True(t, index >= slowCount || n.pendingCount.Load() < 40, "a hot key has overflowed to the slow node %d", index)
		n.pendingCount.Store(0)
	}

	x.simulateIntervals(300, requestCount, getUsualLatency)
	require.Zero(t, x.countAvoidedNodes())
}

func TestNeitherOnePauseNorACommonDelayMovesAKey(t *testing.T) {
	x := newRouter(t, 7)
	x.simulateIntervals(10, 700, getUsualLatency)
	x.simulateIntervals(1, 700, func(nodeIndex int) time.Duration {
		return getUsualLatency(nodeIndex) + map[int]time.Duration{2: time.Second}[nodeIndex]
	})
	require.Zero(t, x.countAvoidedNodes())
	x.simulateIntervals(30, 700, getUsualLatency)
	for range 30 {
		x.simulateIntervals(1, 700, func(nodeIndex int) time.Duration { return 30 * getUsualLatency(nodeIndex) })
		require.Zero(t, x.countAvoidedNodes())
	}
}

func TestHalfOfTheNodesKeepTheirShareAlthoughEachWasSlow(t *testing.T) {
	x := newRouter(t, 7)
	for slowIndex := range 7 {
		x.simulateIntervals(10, 700, func(nodeIndex int) time.Duration {
			return getUsualLatency(nodeIndex) + map[int]time.Duration{slowIndex: time.Second}[nodeIndex]
		})
		require.Contains(t, []int{1, 2, 3}, x.countAvoidedNodes())
	}
}

// newSilentRouter returns a read that waits for the first of three nodes, which has answered nothing since tick 100.
func newSilentRouter(t *testing.T, silentTicks int64) (x *exchange, other *node) {
	x = newRouter(t, 3)
	x.node, other = x.gateway.getNodes()[0], x.gateway.getNodes()[1]
	x.node.probeTick.Store(100)
	x.gateway.tick.Store(100 + silentTicks)
	return x, other
}

func TestSilentNodeIsLeftOnlyWhileAnotherAnswers(t *testing.T) {
	x, other := newSilentRouter(t, 10)
	other.responseTick.Store(99)
	require.False(t, x.mustLeaveSilentNode(10))
	other.responseTick.Store(102)
	require.True(t, x.mustLeaveSilentNode(10))
}

func TestManyFalseFailoversRaiseTheSilenceLimit(t *testing.T) {
	x, other := newSilentRouter(t, 10)
	other.responseTick.Store(102)
	x.gateway.addCredit(maxRetryCredit)
	for range 1000 {
		require.True(t, x.mustLeaveSilentNode(10))
	}
	x.node.chargeDepartures(probeTimeout)
	require.True(t, x.mustLeaveSilentNode(10), "the node was frozen, so the failovers were right")
	for range 1000 {
		require.True(t, x.mustLeaveSilentNode(10))
	}
	x.node.chargeDepartures(maxSilence / 2)
	require.False(t, x.mustLeaveSilentNode(10))
	x.gateway.tick.Store(100 + countTicks(maxSilence))
	require.True(t, x.mustLeaveSilentNode(countTicks(maxSilence)))
}

func TestReadLeavesANodeSoonerOnceThatIsKnownToBeSlow(t *testing.T) {
	x, other := newSilentRouter(t, 3)
	g, n, waitedTicks := x.gateway, x.node, countTicks(overdueDelay)+3
	g.addCredit(maxRetryCredit)
	g.lateLimit.Store(int64(2 * tickInterval))
	other.responseTick.Store(102)
	// Its pauses have raised its silence limit, and it still finishes other requests.
	n.setSilenceLimit(countTicks(maxSilence))
	n.storeTick(&n.successTick)
	require.False(t, x.mustLeaveSilentNode(3) || x.mustLeaveSlowNode(waitedTicks))

	n.speed.avoidedShare.Store(1 << 31)
	require.True(t, x.mustLeaveSilentNode(3))
	require.True(t, x.mustLeaveSlowNode(waitedTicks))

	g.retryBudget.credit.Store(0)
	x.hasLeftSlowNode = false
	require.False(t, x.mustLeaveSilentNode(3) || x.mustLeaveSlowNode(waitedTicks))
}
