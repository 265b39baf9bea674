package s3

import (
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// ConnectionMargin is the number of connections that a Server holds beyond
// Limits.MaxConnections. Each replaces an idle connection at its first request,
// or is told SlowDown in a form that a browser may read.
const ConnectionMargin = 32

const (
	// minIdleDuration protects a connection that is about to send a request from eviction.
	minIdleDuration = 250 * time.Millisecond
	// evictionSampleSize is the number of idle connections of which the oldest is evicted.
	evictionSampleSize = 16
	// The values of trackedConnection.idleSince that are not times.
	stateBusy, stateClosed = math.MaxInt64, math.MaxInt64 - 1
)

// trackedConnection is busy from the end of a request's headers until its response
// needs no resource but the socket, and idle otherwise.
type trackedConnection struct {
	net.Conn
	// idleSince is a value of connectionTable.getUptime, stateBusy or stateClosed.
	idleSince atomic.Int64
	// isAdmitted means that it counts toward Limits.MaxConnections. It changes under the table's mutex.
	isAdmitted atomic.Bool
}

// connectionTable limits the open connections. At the limit it evicts idle ones,
// which include those that never complete a TLS handshake or a request's headers.
type connectionTable struct {
	maxAdmittedCount int
	created          time.Time
	// byConnection maps each net.Conn to its *trackedConnection, for lookups without
	// the mutex. An evicted connection stays until its goroutine has ended.
	byConnection sync.Map

	mutex         sync.Mutex
	open          map[*trackedConnection]struct{}
	admittedCount int
	// goroutineCount is the size of byConnection. removed is signaled when it shrinks.
	goroutineCount int
	removed        sync.Cond
}

func newConnectionTable(maxAdmittedCount int) *connectionTable {
	t := &connectionTable{maxAdmittedCount: maxAdmittedCount, created: time.Now()}
	t.open, t.removed.L = make(map[*trackedConnection]struct{}), &t.mutex
	return t
}

func (t *connectionTable) getUptime() int64 { return int64(time.Since(t.created)) }

func (t *connectionTable) getConnection(connection net.Conn) *trackedConnection {
	tracked, _ := t.byConnection.Load(connection)
	return tracked.(*trackedConnection)
}

// markBusy and markIdle have no effect on an evicted connection.
func (c *trackedConnection) markBusy() {
	if state := c.idleSince.Load(); state != stateClosed {
		c.idleSince.CompareAndSwap(state, stateBusy)
	}
}

func (t *connectionTable) markIdle(c *trackedConnection) {
	c.idleSince.CompareAndSwap(stateBusy, t.getUptime())
}

// makeRoom reports whether one more connection may be accepted.
func (t *connectionTable) makeRoom() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.open) < t.maxAdmittedCount+ConnectionMargin || t.evictConnection(false)
}

func (t *connectionTable) addConnection(connection net.Conn) {
	tracked := &trackedConnection{Conn: connection}
	tracked.idleSince.Store(t.getUptime())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byConnection.Store(connection, tracked)
	t.open[tracked] = struct{}{}
	t.goroutineCount++
}

// admitConnection reports whether the requests of c may be served.
func (t *connectionTable) admitConnection(c *trackedConnection) bool {
	if c.isAdmitted.Load() || t.tryAdmitConnection(c) {
		return true
	}
	// Any connection that stays idle meanwhile can then be evicted.
	time.Sleep(minIdleDuration)
	return t.tryAdmitConnection(c)
}

func (t *connectionTable) tryAdmitConnection(c *trackedConnection) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isOpen := t.open[c]; isOpen && (t.admittedCount < t.maxAdmittedCount || t.evictConnection(true)) {
		c.isAdmitted.Store(true)
		t.admittedCount++
	}
	return c.isAdmitted.Load()
}

// evictConnection reports whether it closed an idle connection. It requires the mutex.
func (t *connectionTable) evictConnection(mustBeAdmitted bool) bool {
	var oldest *trackedConnection
	cutoff := t.getUptime() - int64(minIdleDuration)
	oldestIdleSince, candidateCount := cutoff, 0
	for c := range t.open {
		idleSince := c.idleSince.Load()
		if idleSince > cutoff || mustBeAdmitted && !c.isAdmitted.Load() {
			continue
		}
		if idleSince <= oldestIdleSince {
			oldest, oldestIdleSince = c, idleSince
		}
		candidateCount++
		if candidateCount == evictionSampleSize {
			break
		}
	}
	if oldest == nil || !oldest.idleSince.CompareAndSwap(oldestIdleSince, stateClosed) {
		return false
	}
	t.closeConnection(oldest)
	return true
}

// closeConnection requires the mutex. It returns once the descriptor is free.
func (t *connectionTable) closeConnection(c *trackedConnection) {
	// Closing the TLS layer could block.
	getSocket(c.Conn).Close()
	delete(t.open, c)
	if c.isAdmitted.Swap(false) {
		t.admittedCount--
	}
}

// removeConnection runs when the goroutine of the connection ends.
func (t *connectionTable) removeConnection(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.closeConnection(t.getConnection(connection))
	t.byConnection.Delete(connection)
	t.goroutineCount--
	t.removed.Broadcast()
}

// closeAllConnections returns once their goroutines have ended.
func (t *connectionTable) closeAllConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.open {
		t.closeConnection(c)
	}
	for t.goroutineCount > 0 {
		t.removed.Wait()
	}
}
