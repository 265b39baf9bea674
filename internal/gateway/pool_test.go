package gateway

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsToAllNodesStayBelowTheConnectionLimit(t *testing.T) {
	t.Parallel()
	const nodeCount, clientCount = 4, 100
	var arrivedCount atomic.Int64
	c := startCluster(t, nodeCount, Options{MaxConnections: 2 * clientCount}, func(*fakeAttempt) {
		for count := arrivedCount.Add(1); arrivedCount.Load() < (count+clientCount-1)/clientCount*clientCount; {
			time.Sleep(time.Millisecond)
		}
	})
	// Each node in turn gets a whole burst.
	for _, current := range c.nodes {
		for _, n := range c.nodes {
			n.isNotCurrent.Store(n != current)
		}
		c.waitForProbes()
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() { assert.Equal(t, http.StatusOK, c.getTile().status) })
		}
		clients.Wait()
	}
	openCount := 0
	for _, n := range c.gateway.getNodes() {
		openCount += n.pool.getOpenCount()
	}
	require.LessOrEqual(t, openCount, 2*clientCount+maxDialCount)
}

type unlimitedWaiter struct{}

func (unlimitedWaiter) checkWait(int64) error { return nil }

func TestBurstStartsFewHandshakesAtOnceAndSharesAFreeConnection(t *testing.T) {
	t.Parallel()
	// The kernel accepts connections for this listener, and no handshake ends.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	nodeURL, err := parseNodeURL(fmt.Sprint("http://", listener.Addr()))
	require.NoError(t, err)
	g := newRouter(t, 1).gateway
	free, err := dialNode(g.newNode(nodeURL))
	require.NoError(t, err)
	nodeURL.Scheme = "https"
	p := &g.newNode(nodeURL).pool
	defer p.close()

	const requestCount = 10 * maxDialCount
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			if c, err := p.getConnection(unlimitedWaiter{}, false); assert.NoError(t, err) {
				p.putConnection(c)
			}
		})
	}
	waitUntil(t, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		assert.LessOrEqual(t, p.dialCount, maxDialCount)
		return len(p.waiters) == requestCount
	})
	p.putConnection(free)
	requests.Wait()
}
