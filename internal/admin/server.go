// Package admin serves a node's admin port: the cluster's status as JSON and as
// a page, Prometheus metrics, profiles and the operator's actions. Status and
// metrics are open to whoever reaches the port; bucket names and the rest need the admin token.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/time/rate"

	"plenum/internal/audit"
	"plenum/internal/catalog"
	"plenum/internal/connections"
	"plenum/internal/members"
	"plenum/internal/membership"
	"plenum/internal/peer"
	"plenum/internal/quorum"
	"plenum/internal/repair"
	"plenum/internal/store"
)

const (
	maxRequestSize = 64 << 10
	readTimeout    = 10 * time.Second
	// computeTimeout bounds the wait for a status or for the metrics.
	computeTimeout = 5 * time.Second
	// sampleInterval is how often the members' status and the traffic are sampled.
	sampleInterval = 2 * time.Second
)

// Options has the parts of a node that the admin port reports on and controls.
type Options struct {
	ClusterID, Version string
	// Listen is admin.listen.
	Listen      string
	Tokens      []Token
	Cluster     *members.Cluster
	Coordinator *quorum.Coordinator
	Repairer    *repair.Repairer
	Changer     *membership.Changer
	Catalog     *catalog.Catalog
	Traffic     *Traffic
	Audit       *audit.Log
	// MaxConnections bounds the connections to the admin port. Zero selects the default.
	MaxConnections  int
	GetStoreMetrics func() store.Metrics
	GetPeerStats    func() []peer.Stats
	// IsBehindOldProxy, unless nil, is that method of s3.Server.
	IsBehindOldProxy func() bool
	Logger           *slog.Logger
}

// Server is the HTTP server of the admin port. Requests without the token share
// their polls and their rendered responses, and are limited in rate, so their cost
// does not grow with the number of clients.
type Server struct {
	options     Options
	monitor     *monitor
	traffic     trafficHistory
	statuses    sharedResult[*renderedStatus]
	metrics     sharedResult[document]
	buckets     sharedResult[[]BucketUsage]
	connections *connections.Table
	limiter     *rate.Limiter
	http        *http.Server
}

// document is a response body, or the reason why there is none.
type document struct {
	body []byte
	err  error
}

func renderDocument(write func(io.Writer) error) document {
	var body bytes.Buffer
	err := write(&body)
	return document{body.Bytes(), err}
}

// renderedStatus renders each form of one poll's result at most once.
type renderedStatus struct {
	*Status
	getJSON, getPage func() document
}

// NewServer returns a server that has not started.
func NewServer(options Options) *Server {
	monitor := newMonitor(options)
	return newServer(options, monitor, newRegistry(&options, monitor))
}

// IsReady reports whether quorum reads and writes through this node can succeed. A member
// whose disk hangs on writes still answers heartbeats, so only the last poll knows of it.
func (s *Server) IsReady() bool {
	status := s.monitor.latest.Load()
	return s.monitor.isReady() && (status == nil || !status.needsHungVoter())
}

func newServer(options Options, monitor *monitor, registry prometheus.Gatherer) *Server {
	s := &Server{options: options, monitor: monitor, limiter: newAnonymousLimiter()}
	s.connections = connections.NewTable(connections.Options{
		Limit: cmp.Or(options.MaxConnections, defaultMaxConnections), MinIdleDuration: evictionGrace, Logger: options.Logger,
	})
	s.statuses.compute = s.pollStatus
	s.metrics.compute = func() document {
		return renderDocument(func(output io.Writer) error { return writeMetrics(output, registry) })
	}
	s.buckets.compute = func() []BucketUsage { return sumBuckets(options.GetStoreMetrics()) }
	routes := http.NewServeMux()
	page := serveShared(s, &s.statuses, "text/html; charset=utf-8", newStatusRenderer(s.writePage, func(r *renderedStatus) document { return r.getPage() }))
	routes.Handle("GET /{$}", page)
	// The 401 of this path makes a browser ask for the token.
	routes.HandleFunc("GET /buckets", func(response http.ResponseWriter, request *http.Request) {
		if err := s.checkToken(request); err != nil {
			writeError(response, err)
		} else {
			page(response, request)
		}
	})
	routes.Handle("GET /v1/status", serveShared(s, &s.statuses, "application/json",
		newStatusRenderer(writeStatusJSON, func(r *renderedStatus) document { return r.getJSON() })))
	routes.Handle("GET /metrics", serveShared(s, &s.metrics, string(expfmt.NewFormat(expfmt.TypeTextPlain)), s.addPrivateMetrics))
	routes.Handle("GET /assets/", http.FileServerFS(assets))
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /v1/keys":                 serveJSON(s.listAccessKeys),
		"POST /v1/keys":                s.serveAction("CreateAccessKey", s.createAccessKey),
		"DELETE /v1/keys/{id}":         s.serveAction("RevokeAccessKey", s.revokeAccessKey),
		"POST /v1/shares":              s.serveAction("CreateShare", s.createShare),
		"POST /v1/followers":           s.serveAction("CreateFollower", s.createFollower),
		"POST /v1/vouch":               s.serveAction("Vouch", newPlainAction(options.Repairer.Vouch)),
		"POST /v1/accept-loss":         s.serveAction("AcceptLoss", newPlainAction(options.Repairer.AcceptLoss)),
		"POST /v1/finish-upgrade":      s.serveAction("FinishUpgrade", s.finishUpgrade),
		"GET /v1/revert-damaged":       serveJSON(s.listDamagedWrites),
		"POST /v1/revert-damaged":      s.serveAction("RevertDamaged", s.revertDamagedWrites),
		"GET /v1/members":              serveJSON(s.getMemberAddresses),
		"POST /v1/members":             s.serveAction("AddMember", s.addMember),
		"PUT /v1/members":              s.serveAction("SetMemberAddress", s.setMemberAddress),
		"DELETE /v1/members/{name}":    s.serveAction("RemoveMember", newMemberAction(options.Changer.Remove)),
		"POST /v1/members/{name}/keep": s.serveAction("KeepMember", newMemberAction(options.Changer.Keep)),
		"POST /v1/recover":             s.serveAction("ForceRecovery", newPlainAction(options.Repairer.ForceRecovery)),

		"GET /debug/pprof/":        pprof.Index,
		"GET /debug/pprof/profile": pprof.Profile,
		"GET /debug/pprof/trace":   pprof.Trace,
	} {
		routes.Handle(pattern, s.requireToken(handler))
	}
	// A browser that has cached the token must not send actions for another site.
	guarded := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(routes, maxRequestSize))
	s.http = &http.Server{
		Handler:        s.limitRequests(guarded),
		ReadTimeout:    readTimeout,
		IdleTimeout:    time.Minute,
		MaxHeaderBytes: maxRequestSize,
		ErrorLog:       slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
		ConnContext:    addConnectionToContext,
	}
	return s
}

// Serve answers requests until Close.
func (s *Server) Serve(listener net.Listener) error {
	return s.http.Serve(pacedListener{s.connections.LimitListener(listener), newAnonymousLimiter()})
}

// Close closes the listener and all connections.
func (s *Server) Close() error { return s.http.Close() }

// RunSampler keeps the status gauges and the plots current until ctx ends.
func (s *Server) RunSampler(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		if status, err := s.statuses.get(ctx, 0); err == nil {
			s.traffic.addStatus(status.Status)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (s *Server) pollStatus() *renderedStatus {
	status := s.monitor.poll()
	renderOnce := func(write func(io.Writer, *Status) error) func() document {
		return sync.OnceValue(func() document { return renderStatus(write, status.redactNames()) })
	}
	return &renderedStatus{Status: status, getJSON: renderOnce(writeStatusJSON), getPage: renderOnce(s.writePage)}
}

func writeStatusJSON(output io.Writer, status *Status) error {
	return json.NewEncoder(output).Encode(status)
}

func (s *Server) writePage(output io.Writer, status *Status) error {
	return writePage(output, status, s.traffic.getSamples())
}

func renderStatus(write func(io.Writer, *Status) error, status *Status) document {
	return renderDocument(func(output io.Writer) error { return write(output, status) })
}

// newStatusRenderer returns a function that uses the shared document unless the request has the token.
func newStatusRenderer(
	write func(io.Writer, *Status) error, getShared func(*renderedStatus) document,
) func(*renderedStatus, []BucketUsage) document {
	return func(shared *renderedStatus, buckets []BucketUsage) document {
		if buckets == nil {
			return getShared(shared)
		}
		status := *shared.Status
		status.Buckets, status.ClientRates = buckets, status.selectBusiestClients()
		return renderStatus(write, &status)
	}
}

// serveShared answers from a computation that starts after the request. While
// clients wait for a connection slot, a recent one suffices.
func serveShared[T any](
	s *Server, source *sharedResult[T], contentType string, render func(T, []BucketUsage) document,
) http.HandlerFunc {
	getDocument := func(request *http.Request) document {
		defer protectConnection(request)()
		var maxAge time.Duration
		if s.connections.IsContended() && !s.hasToken(request) {
			maxAge = sampleInterval
		}
		ctx, cancel := context.WithTimeout(request.Context(), computeTimeout)
		defer cancel()
		value, err := source.get(ctx, maxAge)
		if err != nil {
			return document{err: fmt.Errorf("the node did not compute %s within %s: %w", request.URL.Path, computeTimeout, err)}
		}
		return render(value, s.getBuckets(request))
	}
	return func(response http.ResponseWriter, request *http.Request) {
		result := getDocument(request)
		if result.err != nil {
			http.Error(response, result.err.Error(), http.StatusServiceUnavailable)
			return
		}
		header := response.Header()
		header.Set("Content-Type", contentType)
		header.Set("Content-Length", strconv.Itoa(len(result.body)))
		header.Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		header.Set("Cache-Control", "no-store")
		_, _ = response.Write(result.body) // It fails only if the client has left.
	}
}

// limitRequests paces the requests without the token, and frees each connection's
// slot after one request while clients wait for a slot.
func (s *Server) limitRequests(next http.Handler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if s.connections.IsContended() {
			response.Header().Set("Connection", "close")
		}
		if !s.hasToken(request) {
			release := protectConnection(request)
			err := s.limiter.Wait(request.Context())
			release()
			if err != nil {
				http.Error(response, err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		next.ServeHTTP(response, request)
	}
}
