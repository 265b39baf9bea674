package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"plenum/internal/atomicfile"
	"plenum/internal/config"
	"plenum/internal/gateway"
	"plenum/internal/gateway/takeover"
	"plenum/internal/service"
)

const (
	// A client connection needs a second descriptor for its connection to a node. The reserve covers the probes, the dials
	// in progress, the admin port and the runtime.
	descriptorsPerConnection = 2
	reservedDescriptorCount  = 256
	// The gateway's live heap is small, so the default of 100 would collect many times a second. The memory limit allows
	// memoryPerConnection beyond --buffer-size.
	gatewayGCPercent    = 400
	memoryPerConnection = 192 << 10
)

type gatewayOptions struct {
	gateway.Options
	listenAddress, adminAddress, nodesPath, nodeCAPath, pidPath string
	peerAddresses                                               []string
	bufferSize                                                  config.Size
	drainDelay, drainTimeout                                    time.Duration
}

func newGatewayCommand() *cobra.Command {
	var options gatewayOptions
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve one URL that hides the failure of any node",
		Long: `Forward S3 requests to the nodes, and move them to another node if one fails.
The gateway holds no secret and no data. It logs JSON lines to standard error.

SIGHUP restarts it without a failed request: a new process takes over the ports,
and this one exits once its clients have left. SIGTERM or SIGINT drains it:
/-/ready turns 503, and it exits once the requests in flight have finished.
Changes to the nodes file and to the TLS files take effect without a signal.`,
		Example: "  plenum gateway --listen :8080 --nodes http://10.0.0.10:9000,http://10.0.0.11:9000,http://10.0.0.12:9000",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:8080", "`ADDRESS` for clients, as HOST:PORT or :PORT")
	flags.StringSliceVar(&options.Nodes, "nodes", nil, "comma-separated `URLs` of the nodes' S3 ports")
	flags.StringVar(&options.nodesPath, "nodes-file", "", "`FILE` with one such URL on each line")
	flags.StringVar(&options.TLSCertificateFile, "tls-certificate", "", "PEM `FILE` with the certificate chain; enables HTTPS and HTTP/2")
	flags.StringVar(&options.TLSKeyFile, "tls-key", "", "PEM `FILE` with its private key")
	flags.StringVar(&options.nodeCAPath, "node-ca", "", "PEM `FILE` with the authorities of https:// nodes (default: the system's)")
	flags.StringVar(&options.adminAddress, "admin-listen", "", "`ADDRESS` for /metrics (default: none)")
	flags.StringSliceVar(&options.peerAddresses, "peer-gateways", nil, "comma-separated admin `ADDRESSES` of the gateways that share a virtual address with this one")
	flags.StringVar(&options.pidPath, "pid-file", "", "`FILE` that gets the ID of the process that serves")
	flags.IntVar(&options.MaxConnections, "max-connections", gateway.DefaultMaxConnections, "client connections; a low limit on open files reduces it")
	flags.TextVar(&options.bufferSize, "buffer-size", config.Size{Bytes: gateway.DefaultBufferBytes}, "`SIZE` of the memory for bodies")
	flags.DurationVar(&options.IdleTimeout, "idle-timeout", gateway.DefaultIdleTimeout, "time for which an idle client connection stays open")
	flags.DurationVar(&options.drainDelay, "drain-delay", time.Second, "time for which /-/ready is 503 before the port closes")
	flags.DurationVar(&options.drainTimeout, "drain-timeout", 30*time.Second, "time without progress after which a drain aborts the requests")
	command.MarkFlagsOneRequired("nodes", "nodes-file")
	command.MarkFlagsMutuallyExclusive("nodes", "nodes-file")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	command.RunE = func(*cobra.Command, []string) error {
		signal.Ignore(syscall.SIGPIPE)
		restarts := make(chan os.Signal, 1)
		signal.Notify(restarts, syscall.SIGHUP)
		ctx, stop := watchSignals(command)
		defer stop()
		output := startLogQueue(command.ErrOrStderr())
		defer output.flushAndStop()
		options.Logger = slog.New(slog.NewJSONHandler(output, nil)).With("pid", os.Getpid())
		if err := options.complete(); err != nil {
			return err
		}
		return options.runGateway(ctx, restarts)
	}
	return command
}

// complete validates the flags, and fills in the fields of gateway.Options that have none of their own.
func (o *gatewayOptions) complete() (err error) {
	if o.BufferBytes = o.bufferSize.Bytes; o.MaxConnections < 1 || o.BufferBytes < 1 || o.IdleTimeout <= 0 || o.drainTimeout <= 0 {
		return errors.New("--max-connections, --buffer-size, --idle-timeout and --drain-timeout must be positive")
	}
	for _, address := range o.peerAddresses {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || !isPort(port) {
			return fmt.Errorf("--peer-gateways has %.200q: expected HOST:PORT, the --admin-listen of another gateway", address)
		}
	}
	if len(o.peerAddresses) > 0 && o.adminAddress == "" {
		return errors.New("--peer-gateways needs --admin-listen, at which the other gateways read this one's connections")
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	if allowedCount := max(1, (int(min(limit.Cur, math.MaxInt32))-reservedDescriptorCount)/descriptorsPerConnection); allowedCount < o.MaxConnections {
		o.Logger.Warn("the limit on open files reduces --max-connections; raise it with ulimit -n", "open_files", limit.Cur, "max_connections", allowedCount)
		o.MaxConnections = allowedCount
	}
	if o.nodeCAPath != "" {
		text, err := os.ReadFile(o.nodeCAPath)
		if err != nil {
			return fmt.Errorf("--node-ca: %w", err)
		}
		if o.NodeAuthorities = x509.NewCertPool(); !o.NodeAuthorities.AppendCertsFromPEM(text) {
			return fmt.Errorf("--node-ca: %s has no PEM certificate", o.nodeCAPath)
		}
	}
	if o.nodesPath != "" {
		o.Nodes, err = gateway.ReadNodesFile(o.nodesPath)
	}
	return err
}

func isPort(text string) bool {
	port, err := strconv.ParseUint(text, 10, 16)
	return err == nil && port > 0
}

func (o *gatewayOptions) runGateway(ctx context.Context, restarts <-chan os.Signal) error {
	o.tuneGarbageCollector()
	process, err := service.NewProcess()
	if err != nil {
		return err
	}
	listener, err := process.Listen(o.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	var adminListener net.Listener
	if o.adminAddress != "" {
		if adminListener, err = process.Listen(o.adminAddress); err != nil {
			return fmt.Errorf("--admin-listen: %w", err)
		}
	}
	router, err := gateway.New(o.Options)
	if err != nil {
		return err
	}
	defer router.ShutdownAfterTransfers(o.drainTimeout) //nolint:errcheck // The aborted requests are logged.
	if o.pidPath != "" {
		if err := atomicfile.WriteFile(o.pidPath, []byte(strconv.Itoa(os.Getpid())+"\n")); err != nil {
			return fmt.Errorf("--pid-file: %w", err)
		}
	}
	if o.nodesPath != "" {
		router.WatchNodesFile(o.nodesPath)
	}
	routes := http.NewServeMux()
	if len(o.peerAddresses) > 0 {
		if err := takeover.AllowResets(listener); err != nil {
			return fmt.Errorf("--peer-gateways: %w", err)
		}
		announcer := takeover.NewAnnouncer(listener)
		listener = announcer
		routes.Handle("GET "+takeover.Path, announcer)
	}
	following, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	for _, address := range o.peerAddresses {
		go takeover.FollowGateway(following, address, o.Logger)
	}
	admin := newAdminServer(router, routes)
	defer admin.Close()
	failures := make(chan error, 2)
	go func() { failures <- router.Serve(listener) }()
	if adminListener != nil {
		go func() { failures <- admin.Serve(adminListener) }()
	}
	o.Logger.Info("serving", "address", listener.Addr().String())
	process.ReportReady(router.GetTickCount)
	for {
		select {
		case err := <-failures:
			return err
		case <-ctx.Done():
			o.Logger.Info("draining")
			router.BeginDrain()
			time.Sleep(o.drainDelay)
			return nil
		case <-restarts:
		}
		if err := process.StartSuccessor(ctx); err != nil {
			o.Logger.Error("the restart has failed; this process keeps serving", "error", err)
			continue
		}
		o.Logger.Info("a new process serves; waiting for the clients of this one")
		admin.Close()
		stopFollowing()
		router.Drain(ctx)
		return nil
	}
}

// tuneGarbageCollector lets GOGC and GOMEMLIMIT in the environment take precedence.
func (o *gatewayOptions) tuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gatewayGCPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(o.BufferBytes + int64(max(o.MaxConnections, 1024))*memoryPerConnection)
	}
}

// newAdminServer adds the metrics to routes.
func newAdminServer(router *gateway.Gateway, routes *http.ServeMux) *http.Server {
	const timeout = 10 * time.Second
	routes.Handle("GET /metrics", promhttp.HandlerFor(router.GetMetrics(), promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	server := &http.Server{Handler: routes, ReadTimeout: timeout, WriteTimeout: timeout}
	server.SetKeepAlivesEnabled(false)
	return server
}
