package gateway

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxIdleDuration is below the time after which a node closes an idle connection.
	maxIdleDuration = time.Minute
	// maxDialCount bounds the connections that are being opened to one node. The other requests of a burst wait for whichever
	// connection is free first, so that TLS handshakes do not take all CPU time.
	maxDialCount = 16
)

// pool has the connections to one node.
type pool struct {
	node *node

	mutex sync.Mutex
	// open includes idle, in which the most recently used connection is last.
	open map[*connection]struct{}
	idle []*connection
	// Each of waiters has room for its one result.
	waiters   []chan dialResult
	dialCount int
	isClosed  bool
}

type dialResult struct {
	connection *connection
	err        error
}

// getConnection returns a connection whose waits call waiter. With mustBeNew, it closes the idle connections, because one
// has failed.
func (p *pool) getConnection(waiter waiter, mustBeNew bool) (*connection, error) {
	if mustBeNew {
		p.closeIdleConnections(true)
	}
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		c := p.idle[last]
		p.idle[last], p.idle = nil, p.idle[:last]
		p.mutex.Unlock()
		c.socket.waiter = waiter
		return c, nil
	}
	results := make(chan dialResult, 1)
	p.waiters = append(p.waiters, results)
	p.startDials()
	p.mutex.Unlock()

	tick := &p.node.gateway.tick
	startTick := tick.Load()
	ticker := time.NewTicker(time.Duration(p.node.silenceLimit.Load()) * tickInterval / 2)
	defer ticker.Stop()
	for {
		select {
		case result := <-results:
			if result.err == nil {
				result.connection.socket.waiter = waiter
			}
			return result.connection, result.err
		case <-ticker.C:
		}
		if err := waiter.checkWait(tick.Load() - startTick); err != nil {
			p.removeWaiter(results)
			return nil, err
		}
	}
}

func (p *pool) removeWaiter(results chan dialResult) {
	p.mutex.Lock()
	index := slices.Index(p.waiters, results)
	if index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
	}
	p.mutex.Unlock()
	if index < 0 {
		if result := <-results; result.err == nil {
			p.putConnection(result.connection)
		}
	}
}

// startDials requires the mutex.
func (p *pool) startDials() {
	for ; p.dialCount < min(len(p.waiters), maxDialCount); p.dialCount++ {
		go p.dial()
	}
}

func (p *pool) dial() {
	p.node.gateway.limitNodeConnections()
	c, err := dialNode(p.node)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialCount--
	if err == nil {
		p.open[c] = struct{}{}
		p.offerConnection(c)
	} else if len(p.waiters) > 0 {
		p.takeWaiter() <- dialResult{err: err}
	}
	p.startDials()
}

// limitNodeConnections closes an idle connection if those to all nodes have reached Options.MaxConnections. So the gateway
// needs two file descriptors for each client connection, however the load moves between the nodes.
func (g *Gateway) limitNodeConnections() {
	var fullest *pool
	totalCount, maxIdleCount := 0, 0
	for _, n := range g.getNodes() {
		p := &n.pool
		p.mutex.Lock()
		if totalCount += len(p.open) + p.dialCount; len(p.idle) > maxIdleCount {
			fullest, maxIdleCount = p, len(p.idle)
		}
		p.mutex.Unlock()
	}
	if totalCount > g.options.MaxConnections && fullest != nil {
		fullest.closeOldestConnections(func(index int) bool { return index == 0 })
	}
}

// takeWaiter requires the mutex.
func (p *pool) takeWaiter() (results chan dialResult) {
	results, p.waiters = p.waiters[0], p.waiters[1:]
	return results
}

// putConnection takes a connection that is between two requests.
func (p *pool) putConnection(c *connection) {
	c.socket.waiter = nil
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.offerConnection(c)
}

// offerConnection requires the mutex.
func (p *pool) offerConnection(c *connection) {
	switch {
	case len(p.waiters) > 0:
		p.takeWaiter() <- dialResult{connection: c}
	case p.isClosed:
		delete(p.open, c)
		c.close()
	default:
		c.idleTick, p.idle = p.node.gateway.tick.Load(), append(p.idle, c)
	}
}

// closeConnection takes a connection that is not idle.
func (p *pool) closeConnection(c *connection) {
	p.mutex.Lock()
	delete(p.open, c)
	p.mutex.Unlock()
	c.close()
}

// closeIdleConnections closes those that are older than maxIdleDuration, or all with includesRecent.
func (p *pool) closeIdleConnections(includesRecent bool) {
	oldestTick := p.node.gateway.tick.Load() - countTicks(maxIdleDuration)
	p.closeOldestConnections(func(index int) bool { return includesRecent || p.idle[index].idleTick < oldestTick })
}

// closeOldestConnections closes idle connections, up to the first index for which mustClose is false.
func (p *pool) closeOldestConnections(mustClose func(index int) bool) {
	p.mutex.Lock()
	count := 0
	for count < len(p.idle) && mustClose(count) {
		count++
	}
	expired := slices.Clone(p.idle[:count])
	p.idle = slices.Delete(p.idle, 0, count)
	p.mutex.Unlock()
	for _, c := range expired {
		p.closeConnection(c)
	}
}

// close makes the pool keep no idle connection.
func (p *pool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.closeIdleConnections(true)
}

func (p *pool) isInUse() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.open) > len(p.idle) || len(p.waiters) > 0
}

func (p *pool) getOpenCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.open)
}

// hasWaitedSince reports whether a request waits for a connection, or has waited for the node since before tick.
func (p *pool) hasWaitedSince(tick int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.open) > len(p.idle) {
		for c := range p.open {
			if waitTick := c.socket.waitTick.Load(); waitTick != 0 && waitTick < tick {
				return true
			}
		}
	}
	return len(p.waiters) > 0
}

// interruptWaits makes the requests that have just reached their silence limit call waiter.checkWait.
func (p *pool) interruptWaits(tick, silentTicks, silenceLimit int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.open) == len(p.idle) {
		return
	}
	for c := range p.open {
		waitTick := c.socket.waitTick.Load()
		if ticks := min(silentTicks, tick-waitTick); waitTick != 0 && ticks >= silenceLimit && ticks <= silenceLimit<<maxSilenceDoublings+1 {
			c.socket.interruptWait()
		}
	}
}
