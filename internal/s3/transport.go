package s3

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

const acceptRetryDelay = 100 * time.Millisecond

// transport owns the connections. It and call are the only users of fasthttp;
// journal/http-server.md compares it with net/http.
type transport struct {
	server *Server
	http   fasthttp.Server
	calls  sync.Pool

	mutex       sync.Mutex
	connections map[net.Conn]struct{}
	// connectionClosed is signaled when connections shrinks.
	connectionClosed sync.Cond
}

func newTransport(s *Server) *transport {
	t := &transport{server: s, connections: make(map[net.Conn]struct{})}
	t.connectionClosed.L = &t.mutex
	t.calls.New = func() any { return &call{transport: t} }
	t.http = fasthttp.Server{
		Handler: t.handleRequest, ExpectHandler: t.handleExpect, ErrorHandler: t.handleParseError, ConnState: t.trackConnection,
		// The connections above MaxConnections exist to be told SlowDown in a form that
		// a browser may read. Above this bound fasthttp closes them at once.
		Concurrency: 2 * s.options.MaxConnections,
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
	return t.http.Serve(retryingListener{listener, t.server.options.Logger})
}

// shutdown returns once no handler is running.
func (t *transport) shutdown(ctx context.Context) error {
	err := t.http.ShutdownWithContext(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for connection := range t.connections {
		// Closing a TLS connection may block.
		go connection.Close()
	}
	for len(t.connections) > 0 {
		t.connectionClosed.Wait()
	}
	return err
}

func (t *transport) trackConnection(connection net.Conn, state fasthttp.ConnState) {
	if state != fasthttp.StateNew && state != fasthttp.StateClosed {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state == fasthttp.StateNew {
		t.connections[connection] = struct{}{}
	} else {
		delete(t.connections, connection)
		t.connectionClosed.Broadcast()
	}
}

func (t *transport) exceedsConnectionLimit() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.connections) > t.server.options.MaxConnections
}

// retryingListener waits out a shortage of file descriptors or memory, which
// fasthttp treats as a permanent failure.
type retryingListener struct {
	net.Listener
	logger *slog.Logger
}

// Accept implements net.Listener.
func (l retryingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		errno, _ := errors.AsType[syscall.Errno](err)
		if errno != syscall.EMFILE && errno != syscall.ENFILE && errno != syscall.ENOBUFS && errno != syscall.ENOMEM {
			return connection, err
		}
		l.logger.Warn("cannot accept an S3 connection; retrying", "error", err)
		time.Sleep(acceptRetryDelay)
	}
}
