package transport

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"plenum/internal/sigv4"
)

// keepAliveInterval is the default delay of an early response, and the time between two of its spaces. It exceeds the
// 2 s within which a node without a majority refuses a request.
const keepAliveInterval = 3 * time.Second

// nonRetryingClientDelay is the delay of an early response for a client that retries an error status, but no aborted
// body. It is below the 60 s for which minio-go waits for the headers.
const nonRetryingClientDelay = 50 * time.Second

func getEarlyResponseDelay(userAgent string) time.Duration {
	if strings.Contains(userAgent, "minio-go/") || strings.Contains(userAgent, "aws-sdk-go-v2/") {
		return nonRetryingClientDelay
	}
	return keepAliveInterval
}

// LateFailureMarker ends the body of an early response that is then aborted. The SDK for Go retries only after that
// start of an error document, and mc takes a whole one for a success, even in an aborted response.
const LateFailureMarker = "<Error>"

var errFailedAfterEarlyResponse = errors.New("the request has failed after its status 200 was sent")

// earlyResponse sends the status 200 and then spaces while the handler runs, which restarts the client's read timeout.
type earlyResponse struct {
	headers sigv4.Fields
	prefix  []byte

	// mutex guards the following fields, and orders the writes of the timer and of the probes.
	mutex                 sync.Mutex
	timer                 *time.Timer
	hasStarted, isStopped bool
}

// KeepClientWaiting starts a response with the status 200 and headers if the handler outlasts getEarlyResponseDelay.
// Its body is prefix, spaces, and the remainder of Response.Chunk, which must be the whole body and start with prefix.
// Any other Response.Status then aborts the response, so that no client takes a failure for a success.
// Further calls do nothing, nor does a call for a request that has an unread body.
func (r *Request) KeepClientWaiting(headers sigv4.Fields, prefix []byte) {
	c := r.call
	if c.early != nil || c.expectsBody.Load() || !c.protocol.allowsUnknownLength() {
		return
	}
	if c.isFromGateway {
		c.protocol.(*http1Call).announceEarlyResponse(headers, prefix)
		return
	}
	e := &earlyResponse{headers: headers, prefix: prefix}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	c.early, e.timer = e, time.AfterFunc(getEarlyResponseDelay(r.Headers.Get("user-agent")), func() { e.sendKeepAlive(c.protocol) })
}

func (e *earlyResponse) sendKeepAlive(p protocol) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isStopped {
		return
	}
	data := []byte(" ")
	if !e.hasStarted {
		e.hasStarted, data = true, e.prefix
		p.sendEarlyHeaders(e.headers)
	}
	if p.sendEarlyData(data) == nil {
		e.timer.Reset(keepAliveInterval)
	}
}

// stopEarlyResponse runs when the handler has returned. Afterwards c.early is nil unless its headers were sent.
func (c *call) stopEarlyResponse() {
	if e := c.early; e != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.timer.Stop()
		if e.isStopped = true; !e.hasStarted {
			c.early = nil
		}
	}
}

// sendEarlyResult sends the remainder of the body. After an error, the response must not end regularly.
func (c *call) sendEarlyResult() error {
	if c.response.Status != http.StatusOK {
		return errors.Join(errFailedAfterEarlyResponse, c.protocol.sendEarlyData([]byte(LateFailureMarker)))
	}
	return c.protocol.sendEarlyData(bytes.TrimPrefix(c.response.Chunk, c.early.prefix))
}

func (c *http1Call) allowsUnknownLength() bool { return !c.isHTTP10 }

func (c *http1Call) sendEarlyHeaders(headers sigv4.Fields) {
	text := fmt.Appendf(nil, "%s 200 OK\r\nServer: %s\r\nDate: %s\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n",
		c.finishProbes(), serverName, FormatDate(time.Now()))
	c.sendAhead(string(insertHeaders(text, headers))) // After a failure, the next write fails too.
}

func (c *http1Call) sendEarlyData(data []byte) error {
	if len(data) > 0 && !c.sendAhead(fmt.Sprintf("%x\r\n%s\r\n", len(data), data)) {
		return errors.New("the connection is closed")
	}
	return nil
}

// sendProbeOrSpaces is sendProbe, except that the probe is part of the body once an early response has started.
func (c *http1Call) sendProbeOrSpaces() (isSent bool) {
	e := c.early
	if e != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
	}
	if e == nil || !e.hasStarted {
		return c.sendProbe()
	}
	for range probeSegmentCount {
		if c.sendEarlyData([]byte(" ")) != nil {
			return false
		}
	}
	return true
}

// finishEarlyResponse ends the output of the connection, so that fasthttp cannot add a response of its own.
func (c *http1Call) finishEarlyResponse() {
	if c.sendEarlyResult() == nil {
		c.sendAhead("0\r\n\r\n")
	}
	if c.connection.(interface{ CloseWrite() error }).CloseWrite() != nil {
		c.socket.Close()
	}
	c.hasUnreadInput = true // The client may have pipelined a request.
}

func (*http2Call) allowsUnknownLength() bool { return true }

func (c *http2Call) sendEarlyHeaders(headers sigv4.Fields) {
	c.setHeaders(http.StatusOK, time.Now(), headers)
}

func (c *http2Call) sendEarlyData(data []byte) error {
	stream := c.stream
	defer time.AfterFunc(c.server.options.TransferTimeout, func() { stream.reset(http2.ErrCodeInternal) }).Stop()
	return c.writer.sendData(data, false)
}
