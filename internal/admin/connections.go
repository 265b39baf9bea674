package admin

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	defaultMaxConnections = 256
	// evictionGrace is how long a connection may wait for its client while all
	// slots are taken. It is short, because an operator may be queued behind a
	// whole listen backlog of silent connections.
	evictionGrace = 50 * time.Millisecond
	// maxAnonymousRate bounds the new connections per second, and separately the
	// requests without the token.
	maxAnonymousRate = 1000
)

func newAnonymousLimiter() *rate.Limiter {
	return rate.NewLimiter(maxAnonymousRate, maxAnonymousRate/10)
}

// connectionTable bounds the open connections. When it is full, it closes the one
// that has waited longest for its client to send or receive.
type connectionTable struct {
	limit int

	mutex sync.Mutex
	// waitingSince has every open connection. The time is zero while it is protected.
	waitingSince map[net.Conn]time.Time
	// lastFull is when the table last had no free slot.
	lastFull time.Time
}

type connectionKey struct{}

// attachTo makes server report its connections to the table.
func (t *connectionTable) attachTo(server *http.Server) {
	t.waitingSince = map[net.Conn]time.Time{}
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		switch state {
		case http.StateNew:
			t.waitingSince[connection] = time.Now()
		case http.StateClosed:
			delete(t.waitingSince, connection)
		}
	}
}

// protect exempts the connection of a request from eviction, until release.
func (t *connectionTable) protect(request *http.Request) (release func()) {
	connection := request.Context().Value(connectionKey{}).(net.Conn)
	setWaitingSince := func(since time.Time) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if _, isOpen := t.waitingSince[connection]; isOpen {
			t.waitingSince[connection] = since
		}
	}
	setWaitingSince(time.Time{})
	return func() { setWaitingSince(time.Now()) }
}

// isContended reports whether clients may be waiting for a slot.
func (t *connectionTable) isContended() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.lastFull) < time.Second
}

// tryFreeSlot reports whether a slot is free, after an eviction if necessary.
func (t *connectionTable) tryFreeSlot() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.waitingSince) < t.limit {
		return true
	}
	t.lastFull = time.Now()
	var victim net.Conn
	earliest := t.lastFull.Add(-evictionGrace)
	for connection, since := range t.waitingSince {
		if !since.IsZero() && since.Before(earliest) {
			victim, earliest = connection, since
		}
	}
	if victim != nil {
		_ = victim.Close() // The descriptor is released in any case.
		delete(t.waitingSince, victim)
	}
	return victim != nil
}

// limitedListener accepts a connection only when the table has a slot for it.
type limitedListener struct {
	net.Listener
	table   *connectionTable
	limiter *rate.Limiter
	// open ends at Close.
	open   context.Context
	cancel context.CancelFunc
}

func (t *connectionTable) limitListener(listener net.Listener) net.Listener {
	open, cancel := context.WithCancel(context.Background())
	return &limitedListener{Listener: listener, table: t, limiter: newAnonymousLimiter(), open: open, cancel: cancel}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for l.limiter.Wait(l.open) == nil {
		if l.table.tryFreeSlot() {
			return l.Listener.Accept()
		}
	}
	return nil, net.ErrClosed
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
