// Package admin serves a node's admin port: the cluster's status as JSON and as
// a page, Prometheus metrics, profiles and the operator's actions. Status and
// metrics are open to whoever reaches the port; the rest needs the admin token.
package admin

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"plenum/internal/catalog"
	"plenum/internal/peer"
	"plenum/internal/quorum"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/store"
)

const (
	maxRequestSize = 64 << 10
	readTimeout    = 10 * time.Second
	// sampleInterval is how often the members' status and the traffic are sampled.
	sampleInterval = 2 * time.Second
)

// Options has the parts of a node that the admin port reports on and controls.
type Options struct {
	Token, ClusterID, Version string
	Cluster                   *replica.Cluster
	Coordinator               *quorum.Coordinator
	Repairer                  *repair.Repairer
	Catalog                   *catalog.Catalog
	Traffic                   *Traffic
	// MaxConnections bounds the connections to the admin port. Zero selects the default.
	MaxConnections  int
	GetStoreMetrics func() store.Metrics
	GetPeerStats    func() []peer.Stats
	Logger          *slog.Logger
}

// Server is the HTTP server of the admin port.
type Server struct {
	options Options
	monitor *monitor
	http    *http.Server
}

// NewServer returns a server that has not started.
func NewServer(options Options) *Server {
	s := &Server{options: options, monitor: newMonitor(options)}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", s.servePage)
	routes.Handle("GET /assets/", http.FileServerFS(assets))
	routes.Handle("GET /metrics", promhttp.HandlerFor(s.newRegistry(), promhttp.HandlerOpts{}))
	routes.Handle("GET /v1/status", serveJSON(func(request *http.Request) (any, error) { return s.monitor.poll(request.Context()), nil }))
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /v1/keys":         serveJSON(s.listAccessKeys),
		"POST /v1/keys":        serveJSON(s.createAccessKey),
		"DELETE /v1/keys/{id}": serveJSON(s.revokeAccessKey),
		"POST /v1/vouch":       serveJSON(func(request *http.Request) (any, error) { return nil, options.Repairer.Vouch(request.Context()) }),
		"POST /v1/recover": serveJSON(func(request *http.Request) (any, error) {
			return nil, options.Repairer.ForceRecovery(request.Context())
		}),

		"GET /debug/pprof/":        pprof.Index,
		"GET /debug/pprof/profile": pprof.Profile,
		"GET /debug/pprof/trace":   pprof.Trace,
	} {
		routes.Handle(pattern, s.requireToken(handler))
	}
	s.http = &http.Server{
		// A browser that has cached the token must not send actions for another site.
		Handler:           http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(routes, maxRequestSize)),
		ReadHeaderTimeout: readTimeout,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    maxRequestSize,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
	}
	return s
}

// Serve answers requests until Close.
func (s *Server) Serve(listener net.Listener) error { return s.http.Serve(listener) }

// Close closes the listener and all connections.
func (s *Server) Close() error { return s.http.Close() }

// RunSampler keeps the status gauges and the plots current until ctx ends.
func (s *Server) RunSampler(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		s.options.Traffic.addSample(time.Now())
		s.monitor.poll(ctx)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// requireToken admits requests whose basic authentication password is the admin
// token, and logs them.
func (s *Server) requireToken(next http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		_, token, _ := request.BasicAuth()
		if token == "" || subtle.ConstantTimeCompare([]byte(token), []byte(s.options.Token)) != 1 {
			response.Header().Set("WWW-Authenticate", `Basic realm="plenum"`)
			http.Error(response, "the password must be this node's cluster.admin_token", http.StatusUnauthorized)
			return
		}
		s.options.Logger.Info("admin request", "method", request.Method, "path", request.URL.Path, "client", request.RemoteAddr)
		next(response, request)
	}
}

// serveJSON answers with the result of run as JSON, or with its error as text.
func serveJSON(run func(*http.Request) (any, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		result, err := run(request)
		switch {
		case err == nil:
			response.Header().Set("Content-Type", "application/json")
			response.Header().Set("Cache-Control", "no-store")
			_ = json.NewEncoder(response).Encode(result) // It fails only if the client has left.
		case errors.Is(err, catalog.ErrInvalidRequest):
			http.Error(response, err.Error(), http.StatusBadRequest)
		case errors.Is(err, catalog.ErrNoSuchAccessKey):
			http.Error(response, err.Error(), http.StatusNotFound)
		default:
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		}
	}
}
