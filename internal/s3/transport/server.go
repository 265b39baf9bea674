package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"plenum/internal/connections"
)

// ConnectionMargin is the number of connections that a Server holds beyond Options.MaxConnections. Each replaces an
// idle connection at its first request, or gets ErrLimit, which the handler can report in a form that a browser may read.
const ConnectionMargin = 32

// minIdleDuration protects a connection that is about to send a request from eviction.
const minIdleDuration = 250 * time.Millisecond

// Options configures a Server. Only the TLS files are optional.
type Options struct {
	NewHandler func() Handler
	// TLSCertificateFile and TLSKeyFile enable HTTPS and HTTP/2. Changes to the files take effect without a restart.
	TLSCertificateFile, TLSKeyFile string
	MaxConnections                 int
	// s3.Limits documents the timeouts.
	HeaderTimeout, IdleTimeout, TransferTimeout time.Duration
	Logger                                      *slog.Logger
	// s3.Options documents IgnorePauses.
	IgnorePauses bool
}

// Server accepts every connection with fasthttp, and passes those that negotiate HTTP/2 on to http2Server.
// journal/http-server.md and journal/http2.md compare the libraries.
type Server struct {
	options     Options
	tlsConfig   *tls.Config
	connections *connections.Table
	pauses      pauseDetector
	proxyClocks proxyClocks
	http1       fasthttp.Server
	http1Calls  sync.Pool
	http2       *http2Server
	// largePieceCount counts the pieces above smallPieceBytes that are being sent.
	largePieceCount atomic.Int64
	// hasProgressed is the result of the next takeProgress.
	hasProgressed atomic.Bool
	// serving counts the running calls of Serve and the goroutines of their connections.
	serving sync.WaitGroup
	// mutex orders Serve and Shutdown. ctx ends when Shutdown stops waiting for requests.
	mutex  sync.Mutex
	ctx    context.Context
	cancel context.CancelFunc
	// accepting ends with ctx, or at Drain.
	accepting     context.Context
	stopAccepting context.CancelFunc
}

// NewServer returns a server that is not yet listening.
func NewServer(options Options) (*Server, error) {
	s := &Server{options: options, connections: connections.NewTable(connections.Options{
		Limit: options.MaxConnections, Margin: ConnectionMargin, MinIdleDuration: minIdleDuration, Logger: options.Logger,
	})}
	if options.TLSCertificateFile != "" || options.TLSKeyFile != "" {
		var err error
		if s.tlsConfig, err = newTLSConfig(options.TLSCertificateFile, options.TLSKeyFile, options.Logger); err != nil {
			return nil, err
		}
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.accepting, s.stopAccepting = context.WithCancel(s.ctx)
	s.http2 = newHTTP2Server(s)
	s.configureHTTP1()
	return s, nil
}

// Serve accepts TCP connections until Drain or Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	listener = socketListener{s.connections.LimitListener(listener)}
	if s.tlsConfig != nil {
		listener = encryptedListener{listener, s.tlsConfig}
	}
	listener = onceClosedListener{listener, sync.OnceValue(listener.Close)}
	s.mutex.Lock()
	if s.accepting.Err() != nil {
		s.mutex.Unlock()
		return listener.Close()
	}
	s.serving.Add(1)
	s.mutex.Unlock()
	defer s.serving.Done()
	// fasthttp does not close a listener that it gets during its shutdown.
	defer context.AfterFunc(s.accepting, func() { listener.Close() })()
	if !s.options.IgnorePauses {
		go s.pauses.detectPauses(s.ctx)
	}
	return s.http1.Serve(listener)
}

// Shutdown closes the listeners and waits for the requests in progress. When ctx ends it aborts them and returns the
// error of ctx. It returns once no handler is running.
func (s *Server) Shutdown(ctx context.Context) error {
	http2Result := make(chan error)
	go func() { http2Result <- s.http2.drain(ctx) }()
	err := errors.Join(s.http1.ShutdownWithContext(ctx), <-http2Result)
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.connections.CloseAll()
	s.serving.Wait()
	return err
}

// takeProgress reports whether an upload or a download has advanced since the last call.
func (s *Server) takeProgress() bool { return s.hasProgressed.Swap(false) }

func (s *Server) recordProgress() {
	// Transfers share the cache line for as long as they only read it.
	if !s.hasProgressed.Load() {
		s.hasProgressed.Store(true)
	}
}

// admitConnection returns the value of Request.Err.
func (s *Server) admitConnection(socket *socket) error {
	if socket.Admit() {
		return nil
	}
	return fmt.Errorf("%w of %d connections", ErrLimit, s.options.MaxConnections)
}
