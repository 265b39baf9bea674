// Package gateway is the one URL of a cluster: a stateless router that forwards each S3 request to a node, and moves it to
// another if that node fails. It holds no secret. Package gatewayprotocol defines what it adds to a request.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/s3/transport"
)

// The defaults of Options.
const (
	DefaultMaxConnections = 16_384
	DefaultBufferBytes    = 1 << 30
	DefaultIdleTimeout    = 2 * time.Minute
)

// Options configures a Gateway. Only Nodes is required.
type Options struct {
	// Nodes has the URLs of the nodes' S3 ports. Gateway.SetNodes replaces them.
	Nodes []string
	// NodeAuthorities verifies the certificates of nodes with HTTPS. nil selects the system's authorities.
	NodeAuthorities *x509.CertPool
	// TLSCertificateFile and TLSKeyFile enable HTTPS and HTTP/2 for clients. Changes to the files take effect at once.
	TLSCertificateFile, TLSKeyFile string
	// MaxConnections is the number of client connections above which a new one replaces an idle one, or else gets SlowDown.
	MaxConnections int
	// BufferBytes bounds the memory for bodies, beyond smallBufferBytes for each request.
	BufferBytes int64
	// s3.Limits documents the timeouts.
	HeaderTimeout, IdleTimeout, TransferTimeout time.Duration
	Logger                                      *slog.Logger
	// IgnorePauses is for tests whose clients share the gateway's process, and so are paused with it.
	IgnorePauses bool
	// minSilenceLimit keeps a busy machine from causing failovers in tests that count attempts.
	minSilenceLimit time.Duration
}

// Gateway serves clients until Shutdown.
type Gateway struct {
	options   Options
	transport *transport.Server
	// nodeTLS is the template for the connections to nodes with HTTPS.
	nodeTLS *tls.Config

	// nodesMutex orders SetNodes and Shutdown.
	nodesMutex sync.Mutex
	nodes      atomic.Pointer[[]*node]
	// tick counts the runs of the monitor. Waits are measured in ticks, so that a pause of this process does not look like
	// a silent node.
	tick atomic.Int64
	// lateLimit is the latency in nanoseconds from which a response is late, or 0 before the first samples.
	lateLimit atomic.Int64

	// silenceBudget pays for the requests that have left a silent node which then answered.
	retryBudget, silenceBudget   retryBudget
	reads                        readWindow
	uploadMemory, downloadMemory memoryBudget
	metrics                      *metrics
	requestLog                   *requestLog

	// Either flag closes connections after their responses. Only isDraining fails the health checks.
	isDraining, hasSuccessor atomic.Bool
	// ctx ends the waits for nodes and the goroutines of background.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// New returns a gateway that is not yet listening, once each node has answered a probe or had startTimeout to do so.
func New(options Options) (*Gateway, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	options.BufferBytes = cmp.Or(options.BufferBytes, DefaultBufferBytes)
	g := &Gateway{options: options, requestLog: newRequestLog(options.Logger), nodeTLS: &tls.Config{RootCAs: options.NodeAuthorities}}
	g.downloadMemory.limitBytes = options.BufferBytes / 2
	g.uploadMemory.limitBytes = options.BufferBytes / 2
	g.metrics = newMetrics(g)
	g.nodes.Store(new([]*node))
	g.tick.Store(1)
	g.addCredit(maxRetryCredit)
	g.reads.admissions = make(chan struct{})
	var err error
	g.transport, err = transport.NewServer(transport.Options{
		NewHandler:         func() transport.Handler { return &exchange{gateway: g} },
		TLSCertificateFile: options.TLSCertificateFile, TLSKeyFile: options.TLSKeyFile,
		MaxConnections: options.MaxConnections, HeaderTimeout: cmp.Or(options.HeaderTimeout, 10*time.Second),
		IdleTimeout: cmp.Or(options.IdleTimeout, DefaultIdleTimeout), TransferTimeout: cmp.Or(options.TransferTimeout, 20*time.Second),
		Logger: options.Logger, IgnorePauses: options.IgnorePauses,
	})
	if err != nil {
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	if err := g.SetNodes(options.Nodes); err != nil {
		g.cancel()
		return nil, err
	}
	g.background.Go(g.runMonitor)
	return g, nil
}

// Serve accepts TCP connections until Drain or Shutdown, and then returns nil.
func (g *Gateway) Serve(listener net.Listener) error { return g.transport.Serve(listener) }

// BeginDrain makes /-/ready answer 503, and every HTTP/1.1 response close its connection.
func (g *Gateway) BeginDrain() { g.isDraining.Store(true) }

// Drain closes the listeners, and waits until the clients have left or ctx ends. It fails no request: an idle connection
// stays until its next response or its usual timeout. Another process must be serving the same address.
func (g *Gateway) Drain(ctx context.Context) {
	g.hasSuccessor.Store(true)
	g.transport.Drain(ctx)
}

// Shutdown closes the listeners and waits for the requests in progress. When ctx ends it aborts them and returns the error
// of ctx.
func (g *Gateway) Shutdown(ctx context.Context) error {
	g.BeginDrain()
	defer context.AfterFunc(ctx, g.cancel)()
	err := g.transport.Shutdown(ctx)
	g.cancel()
	g.nodesMutex.Lock()
	defer g.nodesMutex.Unlock()
	g.background.Wait()
	return err
}

// ShutdownAfterTransfers is Shutdown with a timeout that starts again if an upload or a download has advanced within it.
func (g *Gateway) ShutdownAfterTransfers(timeout time.Duration) error {
	ctx, cancel := g.transport.WatchTransfers(timeout)
	defer cancel()
	return g.Shutdown(ctx)
}

func (g *Gateway) getNodes() []*node { return *g.nodes.Load() }
