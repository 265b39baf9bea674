package bench

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/bench/client"
	"plenum/internal/bench/dataset"
	"plenum/internal/bench/report"
)

const (
	kindConnection = "connection"
	// kindReplaced is a body that ended early, of a generation whose overwrite had begun.
	kindReplaced = "replaced download"
	// maxDocumentSize bounds the memory of an XML response. A listing of 1,000 keys needs less than 1 MiB.
	maxDocumentSize = 4 << 20
)

var errorCodePattern = regexp.MustCompile(`^[A-Za-z]{1,64}$`)

// responseError is a failure other than of the network. Its kind is the name under which it is counted.
type responseError struct {
	kind, message string
}

func (err *responseError) Error() string { return err.message }

// timeoutError is implemented by the timeouts of both net and fasthttp.
type timeoutError interface {
	error
	Timeout() bool
}

// classifyError returns the kind of err, or "" for nil.
func classifyError(err error) string {
	if err == nil {
		return ""
	}
	if response, ok := errors.AsType[*responseError](err); ok {
		return response.kind
	}
	if network, ok := errors.AsType[timeoutError](err); ok && network.Timeout() {
		return report.KindTimeout
	}
	return kindConnection
}

// worker performs operations on one connection. Its buffers are reused, so common operations allocate nothing.
type worker struct {
	*run
	endpointIndex int
	connection    client.Connection
	request       client.Request
	// headerValue, body and section back the request's extra header and its body.
	headerValue []byte
	body        dataset.Body
	section     io.SectionReader
	// document is the latest response body that was not object content.
	document []byte
	scratch  []byte
	md5      hash.Hash
	random   requestRandom
	// roundTripTimer is nil unless the workload has a round trip.
	roundTripTimer *preciseTimer

	// finishTime is when the latest response ended, before the slower part of its verification.
	finishTime time.Time
	byteCount  int64
	// headerDelay is the time from the start of the latest request until its response header.
	headerDelay time.Duration
}

func (run *run) newWorker(endpointIndex int) *worker {
	return run.newWorkers(endpointIndex, 1)[0]
}

// newWorkers returns the workers of one client, which share a connection if the protocol allows that.
func (run *run) newWorkers(endpointIndex, count int) (workers workerGroup) {
	for _, connection := range client.NewConnections(run.target.endpoints[endpointIndex], &run.target.options, count) {
		workers = append(workers, &worker{
			run: run, endpointIndex: endpointIndex, connection: connection, md5: md5.New(), random: newRequestRandom(),
		})
	}
	return workers
}

// workerGroup is workers that perform their requests concurrently.
type workerGroup []*worker

// distributeTasks gives each index below taskCount to the next free worker. After an error no further task starts.
func (workers workerGroup) distributeTasks(taskCount int, perform func(worker *worker, index int) error) error {
	var group errgroup.Group
	var startedCount atomic.Int64
	for _, worker := range workers[:min(len(workers), taskCount)] {
		group.Go(func() error {
			for index := startedCount.Add(1) - 1; index < int64(taskCount); index = startedCount.Add(1) - 1 {
				if err := perform(worker, int(index)); err != nil {
					startedCount.Store(int64(taskCount))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (worker *worker) beginBucketRequest(method, query string) {
	isRead := method == http.MethodGet || method == http.MethodHead
	worker.request = client.Request{
		Method: method, Query: query, Headers: worker.request.Headers[:0],
		Path:        append(append(worker.request.Path[:0], '/'), worker.target.bucket...),
		IsAnonymous: isRead && worker.workload.isAnonymous,
	}
}

func (worker *worker) beginObjectRequest(method string, object object, query string) {
	worker.beginBucketRequest(method, query)
	worker.request.Path = object.keys.AppendKey(append(worker.request.Path, '/'), object.keyIndex)
}

// setHeader sets the request's one extra header. value should reuse worker.headerValue.
func (worker *worker) setHeader(name string, value []byte) {
	worker.headerValue = value
	worker.request.Headers = append(worker.request.Headers[:0], client.Header{Name: name, Value: value})
}

// getSection returns a reader of up to length bytes of body from offset, valid until the next call.
func (worker *worker) getSection(body dataset.Body, offset, length int64) *io.SectionReader {
	worker.body = body
	worker.section = *io.NewSectionReader(&worker.body, offset, min(length, body.Size-offset))
	return &worker.section
}

func (worker *worker) setDocumentBody(document string) {
	worker.request.Body = io.NewSectionReader(strings.NewReader(document), 0, int64(len(document)))
}

func (worker *worker) sendRequest() error {
	sendTime := time.Now()
	err := worker.connection.SendRequest(&worker.request)
	worker.headerDelay = time.Since(sendTime)
	return err
}

func (worker *worker) readBody(consume func([]byte)) error {
	err := worker.connection.ReadBody(consume)
	worker.finishTime = time.Now()
	return err
}

func (worker *worker) readDocument() error {
	worker.document = worker.document[:0]
	return worker.readBody(func(data []byte) {
		worker.document = append(worker.document, data[:min(len(data), maxDocumentSize-len(worker.document))]...)
	})
}

// fetchDocument sends the request and reads the response into worker.document. Any status is accepted.
func (worker *worker) fetchDocument() error {
	if err := worker.sendRequest(); err != nil {
		return err
	}
	return worker.readDocument()
}

// performRequest is fetchDocument that requires success. S3 may report a failure inside a 200 response.
func (worker *worker) performRequest() error {
	if err := worker.fetchDocument(); err != nil {
		return err
	}
	if worker.getStatus()/100 != 2 || bytes.Contains(worker.document, []byte("<Error>")) {
		return worker.newStatusError()
	}
	return nil
}

func (worker *worker) getStatus() int { return worker.connection.GetStatus() }

// newStatusError describes the latest response by its status and S3 error code, such as "503 SlowDown".
func (worker *worker) newStatusError() error {
	kind := strconv.Itoa(worker.getStatus())
	if code, _ := findElement(worker.document, "Code"); errorCodePattern.Match(code) {
		kind += " " + string(code)
	}
	message, _ := findElement(worker.document, "Message")
	return &responseError{kind, fmt.Sprintf("%s: %s %.300s", worker.describeRequest(), kind, message)}
}

func (worker *worker) newWrongAnswer(format string, arguments ...any) error {
	return &responseError{report.KindWrongAnswer, worker.describeRequest() + ": " + fmt.Sprintf(format, arguments...)}
}

func (worker *worker) describeRequest() string {
	return strings.TrimSuffix(fmt.Sprintf("%s %s?%s", worker.request.Method, worker.request.Path, worker.request.Query), "?")
}

// findElement returns the raw content of the first element called name, or nil, and the text after it. It stands
// in for encoding/xml, which would cost more per listing than the server does.
func findElement(document []byte, name string) (content, rest []byte) {
	_, rest, _ = bytes.Cut(document, []byte("<"+name+">"))
	content, rest, found := bytes.Cut(rest, []byte("</"+name+">"))
	if !found {
		return nil, nil
	}
	return content, rest
}
