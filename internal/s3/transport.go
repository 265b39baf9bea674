package s3

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	acceptRetryDelay   = 100 * time.Millisecond
	evictionRetryDelay = 5 * time.Millisecond
)

// transport owns the connections. It and call are the only users of fasthttp;
// journal/http-server.md compares it with net/http.
type transport struct {
	server *Server
	http   fasthttp.Server
	calls  sync.Pool

	connections *connectionTable
	pauses      pauseDetector
}

func newTransport(s *Server) *transport {
	t := &transport{server: s, connections: newConnectionTable(s.options.MaxConnections)}
	t.calls.New = func() any {
		c := &call{transport: t}
		c.isDisconnected = c.isClientDisconnected
		return c
	}
	t.http = fasthttp.Server{
		Handler: t.handleRequest, ExpectHandler: t.handleExpect, ErrorHandler: t.handleParseError, ConnState: t.trackConnection,
		// The connection table has the limit.
		Concurrency: math.MaxInt32,
		ReadTimeout: s.options.HeaderTimeout, IdleTimeout: s.options.IdleTimeout, WriteTimeout: s.options.TransferTimeout,
		ReadBufferSize: maxHeaderBytes,
		// With streaming, this is how much of a body fasthttp buffers before it calls the handler.
		MaxRequestBodySize: 1, StreamRequestBody: true, DisablePreParseMultipartForm: true,
		// This flushes every response. Otherwise one waits in the buffer for a pipelined request.
		ReduceMemoryUsage: true,
		Name:              "Plenum", NoDefaultContentType: true, LazyRequestTime: true, SecureErrorLogMessage: true,
		Logger: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	if s.tlsConfig != nil {
		// TLS has no vectored write. This puts the headers and a small tile in one record.
		t.http.WriteBufferSize = 16 << 10
	}
	return t
}

func (t *transport) serve(listener net.Listener) error {
	// fasthttp does not close a listener that it gets after its shutdown.
	defer context.AfterFunc(t.server.ctx, func() { listener.Close() })()
	ctx, cancel := context.WithCancel(t.server.ctx)
	defer cancel()
	go t.pauses.detectPauses(ctx)
	return t.http.Serve(limitedListener{listener, t})
}

// shutdown returns once no handler is running.
func (t *transport) shutdown(ctx context.Context) error {
	defer t.connections.closeAllConnections()
	return t.http.ShutdownWithContext(ctx)
}

func (t *transport) trackConnection(connection net.Conn, state fasthttp.ConnState) {
	switch state {
	case fasthttp.StateNew:
		t.connections.addConnection(connection)
	case fasthttp.StateClosed:
		t.connections.removeConnection(connection)
	default:
	}
}

// limitedListener leaves connections in the kernel's backlog while the connection
// table is full. It also waits out a shortage of file descriptors or memory, which
// fasthttp treats as a permanent failure.
type limitedListener struct {
	net.Listener
	transport *transport
}

// Accept implements net.Listener.
func (l limitedListener) Accept() (net.Conn, error) {
	for !l.transport.connections.makeRoom() {
		time.Sleep(evictionRetryDelay)
	}
	for {
		connection, err := l.Listener.Accept()
		errno, _ := errors.AsType[syscall.Errno](err)
		if errno != syscall.EMFILE && errno != syscall.ENFILE && errno != syscall.ENOBUFS && errno != syscall.ENOMEM {
			return connection, err
		}
		l.transport.server.options.Logger.Warn("cannot accept an S3 connection; retrying", "error", err)
		time.Sleep(acceptRetryDelay)
	}
}
