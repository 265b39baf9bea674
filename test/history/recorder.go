package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	consistencyHeader = "x-plenum-consistency"
	unsignedPayload   = "UNSIGNED-PAYLOAD"
)

// Options select the servers that a Recorder calls.
type Options struct {
	// Endpoints are base URLs. Operation.Endpoint is an index into them.
	Endpoints                    []string
	AccessKeyID, SecretAccessKey string
	// Region defaults to us-east-1.
	Region string
	// Timeout bounds each request. Default 15 s.
	Timeout time.Duration
}

// Recorder sends requests and appends them to a History. It never sends a write
// twice. Its methods may be called concurrently.
type Recorder struct {
	options Options
	client  *http.Client
	signer  *v4.Signer
	bucket  string
	// origin is the zero of the monotonic clock.
	origin      time.Time
	lastWriteID atomic.Uint64

	mutex   sync.Mutex
	history History
}

// NewRecorder starts a history with a new bucket name.
func NewRecorder(options Options) *Recorder {
	return Resume(options, &History{Header: Header{
		Version: formatVersion, StartTime: time.Now(), EndpointCount: len(options.Endpoints),
		Bucket: "history-" + strings.ToLower(rand.Text()[:10]),
	}})
}

// Resume continues a history. New operations follow all of its operations,
// whatever the wall clock has done in between.
func Resume(options Options, h *History) *Recorder {
	options.Region = cmp.Or(options.Region, "us-east-1")
	r := &Recorder{options: options, signer: v4.NewSigner(), bucket: h.Bucket, history: *h}
	r.client = &http.Client{
		Timeout:   cmp.Or(options.Timeout, 15*time.Second),
		Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true},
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
func (r *Recorder) Close() { r.client.CloseIdleConnections() }

// GetTime reads the history's clock.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.origin) }

// AddOutage records that, from start until now, the endpoints had no majority.
func (r *Recorder) AddOutage(start time.Duration, endpoints []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Outages = append(r.history.Outages, Outage{start, r.GetTime(), endpoints})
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

// request is the part of an HTTP request that an Operation does not determine.
type request struct {
	method string
	query  url.Values
	header map[string]string
	body   []byte
}

// send makes one request and sets the operation's times and outcome. It returns
// the response's header and body.
func (r *Recorder) send(ctx context.Context, operation *Operation, parameters request) (http.Header, []byte) {
	operation.Bucket = cmp.Or(operation.Bucket, r.bucket)
	operation.Start = r.GetTime()
	status, header, body, err := r.exchange(ctx, operation, parameters)
	operation.End = r.GetTime()
	if err != nil {
		failure, isNetworkError := errors.AsType[*net.OpError](err)
		operation.Error, operation.NotSent = err.Error(), isNetworkError && failure.Op == "dial"
		return nil, nil
	}
	operation.Status = status
	operation.Label, operation.CacheControl = header.Get(consistencyHeader), header.Get("Cache-Control")
	if !operation.IsSuccess() {
		var document struct{ Code, Message string }
		_ = xml.Unmarshal(body, &document) // The response to a HEAD has no body.
		operation.Code, operation.Error = document.Code, document.Message
	}
	return header, body
}

func (r *Recorder) exchange(ctx context.Context, operation *Operation, parameters request) (int, http.Header, []byte, error) {
	address := r.options.Endpoints[operation.Endpoint] + "/" + operation.Bucket
	if operation.Key != "" && operation.Kind != KindList {
		address += "/" + operation.Key
	}
	message, err := http.NewRequestWithContext(ctx, parameters.method, address, bytes.NewReader(parameters.body))
	if err != nil {
		return 0, nil, nil, err
	}
	message.URL.RawQuery = parameters.query.Encode()
	message.Header.Set("x-amz-content-sha256", unsignedPayload)
	for name, value := range parameters.header {
		message.Header.Set(name, value)
	}
	if operation.Available {
		message.Header.Set(consistencyHeader, "available")
	}
	credentials := aws.Credentials{AccessKeyID: r.options.AccessKeyID, SecretAccessKey: r.options.SecretAccessKey}
	if err := r.signer.SignHTTP(ctx, credentials, message, unsignedPayload, "s3", r.options.Region, time.Now()); err != nil {
		return 0, nil, nil, err
	}
	response, err := r.client.Do(message)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, nil, fmt.Errorf("read the body of a %d response: %w", response.StatusCode, err)
	}
	return response.StatusCode, response.Header, body, nil
}

// codeMalformedResponse is the Code of a 2xx response that cannot be parsed.
const codeMalformedResponse = "MalformedResponse"

// parseResponse decodes the XML body of a successful operation.
func parseResponse(operation *Operation, body []byte, document any) {
	if operation.IsSuccess() {
		if err := xml.Unmarshal(body, document); err != nil {
			operation.Code, operation.Error = codeMalformedResponse, err.Error()
		}
	}
}
