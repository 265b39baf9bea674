// Package connections limits the open connections of a listening port.
package connections

import (
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	acceptRetryDelay   = 100 * time.Millisecond
	evictionRetryDelay = 5 * time.Millisecond
	// contentionDuration is how long a table counts as contended after it was full.
	contentionDuration = time.Second
	// evictionSampleSize is the number of idle connections of which the oldest is evicted.
	evictionSampleSize = 16
	stateClosed        = math.MinInt64
)

// Options configures a Table.
type Options struct {
	// Limit is the number of connections that Connection.Admit accepts.
	Limit int
	// Margin is the number of connections that may be open beyond Limit, so that they can be told about it.
	Margin int
	// MinIdleDuration protects a connection that is about to send a request from eviction.
	MinIdleDuration time.Duration
	Logger          *slog.Logger
}

// Table bounds the open connections. At the limit it evicts idle ones, which include those that never complete a TLS
// handshake or a request's headers.
type Table struct {
	options Options
	created time.Time

	mutex         sync.Mutex
	open          map[*Connection]struct{}
	admittedCount int
	lastFull      time.Time
}

// Connection is an entry of a Table. It is idle unless MarkBusy has been called more often than MarkIdle.
type Connection struct {
	net.Conn
	table *Table
	// state is the Table.getUptime at which it became idle, the negated number of its busy marks, or stateClosed.
	state atomic.Int64
	// isAdmitted means that it counts toward Options.Limit. It changes under the table's mutex.
	isAdmitted atomic.Bool
}

// NewTable returns an empty table.
func NewTable(options Options) *Table {
	return &Table{options: options, created: time.Now(), open: make(map[*Connection]struct{})}
}

func (t *Table) getUptime() int64 { return int64(time.Since(t.created)) }

// IsContended reports whether clients may be waiting for a slot.
func (t *Table) IsContended() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.lastFull) < contentionDuration
}

// GetOpenCount returns the number of open connections.
func (t *Table) GetOpenCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.open)
}

// CloseAll closes the open connections.
func (t *Table) CloseAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.open {
		_ = t.closeConnection(c) // The descriptor is released in any case.
	}
}

// LimitListener returns a listener whose connections have the type *Connection. It leaves clients in the kernel's
// backlog while the table is full, and waits out a shortage of file descriptors or memory.
func (t *Table) LimitListener(listener net.Listener) net.Listener {
	return &limitedListener{Listener: listener, table: t}
}

type limitedListener struct {
	net.Listener
	table    *Table
	isClosed atomic.Bool
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for !l.isClosed.Load() && !l.table.tryFreeSlot() {
		time.Sleep(evictionRetryDelay)
	}
	for {
		connection, err := l.Listener.Accept()
		if err == nil {
			return l.table.addConnection(connection), nil
		}
		errno, _ := errors.AsType[syscall.Errno](err)
		if errno != syscall.EMFILE && errno != syscall.ENFILE && errno != syscall.ENOBUFS && errno != syscall.ENOMEM {
			return nil, err
		}
		l.table.options.Logger.Warn("cannot accept a connection; retrying", "error", err)
		time.Sleep(acceptRetryDelay)
	}
}

func (l *limitedListener) Close() error {
	defer l.isClosed.Store(true)
	return l.Listener.Close()
}

// tryFreeSlot reports whether a slot is free, after an eviction if necessary.
func (t *Table) tryFreeSlot() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.open) < t.options.Limit+t.options.Margin {
		return true
	}
	t.lastFull = time.Now()
	return t.evictConnection(false)
}

func (t *Table) addConnection(connection net.Conn) *Connection {
	c := &Connection{Conn: connection, table: t}
	c.state.Store(t.getUptime())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.open[c] = struct{}{}
	return c
}

// evictConnection reports whether it closed an idle connection. It requires the mutex.
func (t *Table) evictConnection(mustBeAdmitted bool) bool {
	var oldest *Connection
	cutoff := t.getUptime() - int64(t.options.MinIdleDuration)
	oldestIdleSince, candidateCount := cutoff, 0
	for c := range t.open {
		idleSince := c.state.Load()
		if idleSince < 0 || idleSince > cutoff || mustBeAdmitted && !c.isAdmitted.Load() {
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
	if oldest == nil || !oldest.state.CompareAndSwap(oldestIdleSince, stateClosed) {
		return false
	}
	_ = t.closeConnection(oldest) // The descriptor is released in any case.
	return true
}

// closeConnection requires the mutex. It returns once the descriptor is free.
func (t *Table) closeConnection(c *Connection) error {
	delete(t.open, c)
	if c.isAdmitted.Swap(false) {
		t.admittedCount--
	}
	return c.Conn.Close()
}

// Close frees the slot.
func (c *Connection) Close() error {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	return c.table.closeConnection(c)
}

// MarkBusy exempts c from eviction until the corresponding MarkIdle.
func (c *Connection) MarkBusy() {
	for state := c.state.Load(); state != stateClosed; state = c.state.Load() {
		if c.state.CompareAndSwap(state, min(state, 0)-1) {
			return
		}
	}
}

// MarkIdle undoes one MarkBusy.
func (c *Connection) MarkIdle() {
	for state := c.state.Load(); state != stateClosed; state = c.state.Load() {
		next := state + 1
		if next == 0 {
			next = c.table.getUptime()
		}
		if c.state.CompareAndSwap(state, next) {
			return
		}
	}
}

// Admit reports whether the requests of c may be served. At Options.Limit, c replaces an idle connection.
func (c *Connection) Admit() bool {
	if c.isAdmitted.Load() || c.tryAdmit() {
		return true
	}
	// Any connection that stays idle meanwhile can then be evicted.
	time.Sleep(c.table.options.MinIdleDuration)
	return c.tryAdmit()
}

func (c *Connection) tryAdmit() bool {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isOpen := t.open[c]
	if isOpen && !c.isAdmitted.Load() && (t.admittedCount < t.options.Limit || t.evictConnection(true)) {
		c.isAdmitted.Store(true)
		t.admittedCount++
	}
	return c.isAdmitted.Load()
}
