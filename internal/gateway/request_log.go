package gateway

import (
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// slowRequestDuration is the time to the response headers from which a request is logged.
	slowRequestDuration = time.Second
	// An outage fails requests at their full rate, so the log takes logBurstCount lines at once and then logLinesPerSecond.
	logLinesPerSecond = 20
	logBurstCount     = 200
	// maxLoggedPathBytes covers a bucket name and a key.
	maxLoggedPathBytes = 1100
)

// requestLog has the slow and the failed requests.
type requestLog struct {
	logger       *slog.Logger
	limiter      *rate.Limiter
	omittedCount atomic.Int64
}

func newRequestLog(logger *slog.Logger) *requestLog {
	return &requestLog{logger: logger, limiter: rate.NewLimiter(logLinesPerSecond, logBurstCount)}
}

// logResponse takes the cause of an error that the gateway itself has sent, or nil.
func (x *exchange) logResponse(status int, duration time.Duration, cause error) {
	switch {
	case status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
		x.logRequest("request failed", status, cause)
	// The client's speed decides how long a large upload takes.
	case duration >= slowRequestDuration && x.upload.receivedBytes <= maxTileUploadBytes:
		x.logRequest("slow request", status, cause)
	}
}

func (x *exchange) logAbortedDownload(cause error) {
	x.logRequest("download aborted", x.download.status, cause)
}

func (x *exchange) logRequest(message string, status int, cause error) {
	l := x.gateway.requestLog
	if !l.limiter.Allow() {
		l.omittedCount.Add(1)
		return
	}
	attributes := []any{
		"request_id", x.requestID, "method", x.request.Method[:min(len(x.request.Method), len(http.MethodOptions))],
		"path", redactTarget(x.request.Target), "client", x.request.GetClientAddress(), "status", status,
		"duration_ms", time.Since(x.startTime).Milliseconds(), "attempt_count", x.attemptCount,
	}
	if x.node != nil {
		attributes = append(attributes, "node", x.node.url)
	}
	if cause != nil {
		attributes = append(attributes, "error", cause.Error())
	} else if x.failure != nil {
		attributes = append(attributes, "earlier_error", x.failure.Error())
	}
	if count := l.omittedCount.Swap(0); count > 0 {
		attributes = append(attributes, "omitted_count", count)
	}
	l.logger.Warn(message, attributes...)
}

// shareToken matches whatever follows sharePrefix, and anything else of the form of a token.
var shareToken = regexp.MustCompile(`(?i:(-/+share/+))[^/]*|[A-Z2-7]{32,}`)

// redactTarget returns the decoded path. It omits the query, which may have a signature, and the token of a share.
func redactTarget(target string) string {
	encoded, _, _ := strings.Cut(target, "?")
	path, err := url.PathUnescape(encoded)
	if err != nil {
		return "(invalid percent-encoding)"
	}
	// A mistyped URL must not reveal its token either.
	path = shareToken.ReplaceAllString(path, "${1}REDACTED")
	return path[:min(len(path), maxLoggedPathBytes)]
}
