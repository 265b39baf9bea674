package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// Backend carries requests to a cluster. Its methods may be called concurrently.
type Backend interface {
	// Send sends the request that operation describes, at most once, and sets its
	// outcome. body is the content of a PUT or a part, and the result that of a GET.
	// If ctx ends first, Send disconnects from the server before it returns.
	Send(ctx context.Context, operation *Operation, body []byte) []byte
	// Close releases idle resources.
	Close()
}

// Options select the servers that a Recorder calls.
type Options struct {
	// Endpoints are base URLs. Operation.Endpoint is an index into them.
	Endpoints                    []string
	AccessKeyID, SecretAccessKey string
	// Region defaults to us-east-1.
	Region string
	// TLS, unless nil, applies to the https endpoints. They get HTTP/2 if they offer it.
	TLS *tls.Config
	// Dial, unless nil, opens the TCP connections.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Backend, unless nil, replaces HTTP. Then only the number of Endpoints matters.
	Backend Backend
	// Bucket names the bucket of a new history. The default is a random name.
	Bucket string
	// Timeout bounds each request. Default 15 s.
	Timeout time.Duration
	// ReadsVersionsEverywhere makes ReadAll read each version through every endpoint.
	ReadsVersionsEverywhere bool
}

// Recorder sends requests and appends them to a History. It never sends a write
// twice. Its methods may be called concurrently.
type Recorder struct {
	backend       Backend
	endpointCount int
	timeout       time.Duration
	bucket        string

	readsVersionsEverywhere bool
	// origin is the zero of the monotonic clock.
	origin      time.Time
	lastWriteID atomic.Uint64

	mutex    sync.Mutex
	lastTime time.Duration
	history  History
}

// NewRecorder starts a history. The caller creates its bucket.
func NewRecorder(options Options) *Recorder {
	return Resume(options, &History{Header: Header{
		Version: formatVersion, StartTime: time.Now(), EndpointCount: len(options.Endpoints),
		Bucket: cmp.Or(options.Bucket, "history-"+strings.ToLower(rand.Text()[:10])),
	}})
}

// Resume continues a history. New operations follow all of its operations,
// whatever the wall clock has done in between.
func Resume(options Options, h *History) *Recorder {
	r := &Recorder{
		backend: options.Backend, endpointCount: len(options.Endpoints), timeout: cmp.Or(options.Timeout, 15*time.Second),
		bucket: h.Bucket, history: *h, readsVersionsEverywhere: options.ReadsVersionsEverywhere,
	}
	if r.backend == nil {
		r.backend = newHTTPBackend(options)
	}
	elapsed := time.Since(h.StartTime)
	for _, operation := range h.Operations {
		elapsed = max(elapsed, operation.End+1)
		r.lastWriteID.Store(max(r.lastWriteID.Load(), operation.Value.WriteID))
	}
	r.origin = time.Now().Add(-elapsed)
	return r
}

// Close closes the idle connections.
func (r *Recorder) Close() { r.backend.Close() }

// GetTime reads the history's clock. No two readings are equal, so that they keep
// their order also while virtual time stands still.
func (r *Recorder) GetTime() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastTime = max(r.lastTime+1, time.Since(r.origin))
	return r.lastTime
}

// AddOutage records that, from start until now, the endpoints had no majority.
func (r *Recorder) AddOutage(start time.Duration, endpoints []int) {
	outage := Outage{start, r.GetTime(), endpoints}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Outages = append(r.history.Outages, outage)
}

// GetHistory returns the operations that have ended. Check it only when none is
// in flight, because a read may have seen a write that has not ended.
func (r *Recorder) GetHistory() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &History{r.history.Header, slices.Clip(r.history.Operations)}
}

func (r *Recorder) record(operation *Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Operations = append(r.history.Operations, *operation)
}

// send makes one request, and sets the operation's times and outcome.
func (r *Recorder) send(ctx context.Context, operation *Operation, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	operation.Bucket = cmp.Or(operation.Bucket, r.bucket)
	operation.Start = r.GetTime()
	content := r.backend.Send(ctx, operation, body)
	operation.End = r.GetTime()
	if (operation.Kind == KindGet || operation.Kind == KindGetVersion) && operation.IsSuccess() {
		operation.BodyHash = xxh3.Hash(content)
	}
}

// call sends and records one request.
func (r *Recorder) call(ctx context.Context, operation Operation, body []byte) *Operation {
	r.send(ctx, &operation, body)
	r.record(&operation)
	return &operation
}
