package admin

import (
	"context"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"plenum/internal/connections"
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

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// protectConnection exempts the connection of a request from eviction, until release.
func protectConnection(request *http.Request) (release func()) {
	connection := request.Context().Value(connectionKey{}).(*connections.Connection)
	connection.MarkBusy()
	return connection.MarkIdle
}

// pacedListener limits the rate of new connections.
type pacedListener struct {
	net.Listener
	limiter *rate.Limiter
}

func (l pacedListener) Accept() (net.Conn, error) {
	time.Sleep(l.limiter.Reserve().Delay())
	return l.Listener.Accept()
}
