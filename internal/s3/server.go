// Package s3 serves the S3 HTTP API on top of package catalog.
package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"plenum/internal/audit"
	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/quorum"
	"plenum/internal/s3/admission"
	"plenum/internal/s3/transport"
	"plenum/internal/scheduler"
	"plenum/internal/sigv4"
	"plenum/internal/usage"
)

const (
	defaultRegion     = "us-east-1"
	requestIDHeader   = "x-amz-request-id"
	extensionPrefix   = "x-plenum-"
	consistencyHeader = extensionPrefix + "consistency"
)

// Options configures a Server. The zero value of each field is its default.
type Options struct {
	// Region is reported to clients. Signatures may name any region.
	Region string
	// Domain enables virtual-hosted addressing as BUCKET.Domain.
	Domain string
	// TLSCertificateFile and TLSKeyFile enable HTTPS and HTTP/2. Changes to the files take
	// effect without a restart.
	TLSCertificateFile, TLSKeyFile string
	// SpoolDirectory gets an unnamed file for the bodies of slow transfers. The default is os.TempDir.
	SpoolDirectory string
	// TokenSecrets authenticate the tokens that a gateway passes between nodes. The first one signs, and an empty one is
	// ignored. Without any, no other Server accepts a token of this one.
	TokenSecrets []string
	// IsReady and IsVoting answer /-/ready and /-/voting. nil means true.
	IsReady, IsVoting func() bool
	// IsBehind makes /-/current answer 503 on a node that is ready. nil means false.
	IsBehind func() bool
	// Observe is called once for each request, when its response is ready to send.
	Observe func(operation Operation, status int, duration time.Duration)
	// ObserveRefusal is called for each SlowDown, with one of GetLimitNames.
	ObserveRefusal func(limit string)
	// Usage counts the requests and bytes of each access key and bucket.
	Usage *usage.Table
	// Scheduler, unless nil, is told when requests queue or are refused.
	Scheduler *scheduler.Scheduler
	// Audit gets deletes, overwrites and changes of buckets.
	Audit  *audit.Log
	Logger *slog.Logger
	// IgnorePauses is for tests whose clients share the server's process, and so are paused with it.
	IgnorePauses bool
	Limits
}

// Server is an S3 endpoint. Every request passes through the same steps in
// this order: parse, route, authenticate, validate, admit, run. So no operation
// runs before the signature is verified. The catalog authorizes each operation,
// before its body is read or has memory reserved.
type Server struct {
	catalog        *catalog.Catalog
	options        Options
	verifier       sigv4.Verifier
	tokens         *tokenSigner
	budget         *admission.Budget
	sampler        *admission.ProcessSampler
	transport      *transport.Server
	draining       atomic.Bool
	unavailableLog rate.Sometimes
}

// NewServer returns a server that is not yet listening.
func NewServer(objects *catalog.Catalog, options Options) (*Server, error) {
	options.Region = cmp.Or(options.Region, defaultRegion)
	options.Domain = strings.ToLower(options.Domain)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Usage = cmp.Or(options.Usage, usage.NewTable())
	options.setDefaults()
	s := &Server{catalog: objects, options: options, budget: admission.NewBudget(options.BufferBytes, options.SpoolDirectory)}
	s.budget.ObserveOverload, s.unavailableLog.Interval = options.Scheduler.ObserveOverload, logInterval
	var err error
	if s.tokens, err = newTokenSigner(options.TokenSecrets); err != nil {
		return nil, err
	}
	s.transport, err = transport.NewServer(transport.Options{
		NewHandler:         func() transport.Handler { return &exchange{server: s} },
		TLSCertificateFile: options.TLSCertificateFile, TLSKeyFile: options.TLSKeyFile,
		MaxConnections: options.MaxConnections, HeaderTimeout: options.HeaderTimeout, IdleTimeout: options.IdleTimeout,
		TransferTimeout: options.TransferTimeout, Logger: options.Logger, IgnorePauses: options.IgnorePauses,
	})
	if err != nil {
		return nil, err
	}
	if s.sampler, err = admission.NewProcessSampler(); err != nil {
		return nil, err
	}
	s.budget.Sampler = s.sampler
	return s, nil
}

// Serve accepts TCP connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	return s.transport.Serve(listener)
}

// BeginDrain makes /-/ready answer 503 and every HTTP/1.1 response close its connection, unless that is a proxy's.
func (s *Server) BeginDrain() { s.draining.Store(true) }

// Shutdown closes the listeners and waits for the requests in progress. When
// ctx ends it aborts them and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.BeginDrain()
	defer s.budget.Close()
	defer s.sampler.Close()
	return s.transport.Shutdown(ctx)
}

// handleRequest fills in the response of x.
func (s *Server) handleRequest(x *exchange) {
	if err := s.runRequest(x); err != nil {
		x.setError(err)
	}
	// The CORS lookup fills a cache that other clients use.
	x.ctx = context.Background()
	x.auditRequest()
	x.addHeader(requestIDHeader, x.requestID)
	if x.isRead() && x.status < http.StatusInternalServerError && routes[x.operation].scope != scopeNone {
		x.addConsistencyHeaders()
	}
	if x.isShare {
		x.addShareHeaders()
	} else if x.bucket != "" && x.Method != http.MethodOptions {
		x.addCORSHeaders()
	}
	x.countRequest()
	if s.options.Observe != nil {
		s.options.Observe(x.operation, x.status, time.Since(x.startTime))
	}
}

func (s *Server) runRequest(x *exchange) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	refusal := x.request.Err
	if refusal != nil && !errors.Is(refusal, transport.ErrLimit) {
		return refusal
	}
	if err := x.parseTarget(); err != nil {
		return err
	}
	x.operation = x.findOperation()
	if refusal != nil {
		// The response needs the bucket, for its CORS headers.
		x.closeConnection = true
		return refusal
	}
	if x.operation == OperationHealth || x.operation == operationPreflight {
		return routes[x.operation].run(x)
	}
	if err := x.authenticate(); err != nil {
		return err
	}
	if err := x.validateRequest(); err != nil {
		return err
	}
	if err := x.applyRequestAge(); err != nil {
		return err
	}
	if err := x.admitRequest(); err != nil {
		return err
	}
	x.audit.isAdmitted = true
	return routes[x.operation].run(x)
}

func (x *exchange) authenticate() (err error) {
	signatureTime, err := x.parseResumption()
	if err != nil {
		return err
	}
	if !x.isShare {
		if x.authorization, err = sigv4.Parse(&x.Request, signatureTime); err != nil {
			return err
		}
	}
	if x.caller.Consistency, err = quorum.ParseConsistency(cmp.Or(x.Headers.Get(consistencyHeader), x.Query.Get(consistencyHeader))); err != nil {
		return codeInvalidArgument.newError("%s: %v", consistencyHeader, err)
	}
	if x.isShare {
		return x.authenticateShare()
	}
	if x.caller.AccessKeyID = x.authorization.AccessKeyID; x.caller.AccessKeyID == "" {
		if !x.isRead() && x.operation != operationUnknown {
			return catalog.ErrAccessDenied
		}
	} else {
		secret, err := x.catalog.GetSecret(x.ctx, &x.caller)
		if err != nil {
			return err
		}
		if err := x.server.verifier.Verify(&x.Request, &x.authorization, secret, x.virtualBucket); err != nil {
			return err
		}
		x.audit.isSigned, x.caller.IsOverwrite = true, &x.audit.isOverwrite
	}
	if x.moveQueryToHeaders() {
		x.operation = x.findOperation()
	}
	return nil
}

func (x *exchange) addConsistencyHeaders() {
	if !x.caller.PossiblyStale {
		x.addHeader(consistencyHeader, "quorum")
		return
	}
	x.addHeader(consistencyHeader, "possibly-stale")
	x.setHeader("Cache-Control", "no-store")
}

func (x *exchange) checkHealth() error {
	options := &x.server.options
	var isHealthy bool
	switch x.key {
	case "live":
		isHealthy = true
	case "ready", "current":
		isHealthy = !x.server.draining.Load() && (options.IsReady == nil || options.IsReady())
		if isHealthy && x.key == "current" {
			isHealthy = (options.IsBehind == nil || !options.IsBehind()) && !x.catalog.HasWrongClock()
		}
	case "voting":
		isHealthy = options.IsVoting == nil || options.IsVoting()
	default:
		return codeNoSuchKey.newError("the health checks are /-/live, /-/ready, /-/current and /-/voting")
	}
	x.addHeader("Cache-Control", "no-store")
	x.addHeader(gatewayprotocol.VersionHeader, gatewayprotocol.Version)
	if isHealthy {
		x.setBody("text/plain", []byte(x.key+"\n"))
	} else {
		x.status = http.StatusServiceUnavailable
		x.setBody("text/plain", []byte("not "+x.key+"\n"))
	}
	return nil
}
