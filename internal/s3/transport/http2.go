package transport

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"plenum/internal/ctxtime"
	"plenum/internal/recycle"
	"plenum/internal/sigv4"
)

const (
	protocolHTTP2 = "h2"
	// http2StreamWindowBytes bounds the request body that is buffered before a handler reads it. The connection's
	// window has room for all streams, so that uploads which wait cannot block the others.
	http2StreamWindowBytes     = 256 << 10
	http2ConnectionWindowBytes = maxStreamsPerConnection * http2StreamWindowBytes
	// A window is updated when the client has used this much of it.
	streamUpdateBytes, connectionUpdateBytes = http2StreamWindowBytes / 8, http2ConnectionWindowBytes / 32
	// maxHeaderListBytes counts 32 more bytes for each header. readRequest applies the exact limit.
	maxHeaderListBytes      = 2 * MaxHeaderBytes
	maxStreamsPerConnection = 128
	// maxStreamCount bounds the streams of all connections, apart from the first of each.
	maxStreamCount = 8192
	// maxRefusedStreamCount bounds the further streams whose refusal waits for its client. The rest are reset.
	maxRefusedStreamCount = 8192
	// streamHeadroom makes a connection with many streams leave the last free ones to connections with few.
	streamHeadroom = 8
	// drainSilence lets a client send the requests that earlier responses have caused.
	drainSilence = 200 * time.Millisecond
	// goAwayInterval is the least time before the final GOAWAY of a shutdown. It exceeds drainSilence and a round trip.
	goAwayInterval = 500 * time.Millisecond
	// closePollInterval is how often a shutdown counts the connections after that.
	closePollInterval = 10 * time.Millisecond
)

// http2Server serves the connections that have negotiated HTTP/2. journal/http2.md says why net/http does not.
type http2Server struct {
	server *Server
	// draining ends when the shutdown begins, and stopping at its final GOAWAY.
	draining, stopping    context.Context
	beginDrain, beginStop context.CancelFunc
	connectionCount       atomic.Int64
	calls                 sync.Pool
	streamCount           atomic.Int64
	endingStreamCount     atomic.Int64
}

func newHTTP2Server(s *Server) *http2Server {
	h := &http2Server{server: s}
	h.draining, h.beginDrain = context.WithCancel(context.Background())
	h.stopping, h.beginStop = context.WithCancel(context.Background())
	h.calls.New = func() any {
		c := new(http2Call)
		c.initialize(s, c)
		return c
	}
	return h
}

// drain is the graceful shutdown of RFC 9113, section 6.8. The final GOAWAY refuses the streams in transit, and
// a client cannot repeat an upload whose source it has consumed. So that frame follows announceDrain and all streams.
func (h *http2Server) drain(ctx context.Context) error {
	h.beginDrain()
	for isBusy := true; isBusy && h.connectionCount.Load() > 0 && ctx.Err() == nil; isBusy = h.streamCount.Load() > 0 {
		_ = ctxtime.Sleep(ctx, goAwayInterval)
	}
	h.beginStop()
	for h.connectionCount.Load() > 0 {
		if err := ctxtime.Sleep(ctx, closePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// serveConnection returns when the connection has closed, and its handlers have returned.
func (h *http2Server) serveConnection(encrypted *encryptedConnection) {
	c := newHTTP2Connection(h, encrypted)
	h.connectionCount.Add(1)
	defer h.connectionCount.Add(-1)
	defer c.handlers.Wait()
	defer context.AfterFunc(h.draining, c.announceDrain)()
	defer context.AfterFunc(h.stopping, c.goAway)()
	c.serve()
}

// http2Call is the request of one stream.
type http2Call struct {
	call
	stream *http2Stream
	writer streamWriter
	// needsContinue means that the client waits for 100 Continue.
	needsContinue bool
}

func (h *http2Server) handleStream(stream *http2Stream) {
	c := h.calls.Get().(*http2Call)
	c.stream, c.writer = stream, streamWriter{stream: stream, headers: c.writer.headers[:0]}
	err := c.serveStream()
	stream.body.discard(errBodyDiscarded)
	if err == nil && !c.writer.endsStream {
		stream.connection.ending.add(1)
		c.writer.endsStream = true
		err = c.writer.sendData(nil, true)
		stream.connection.ending.add(-1)
	}
	if err != nil {
		stream.reset(http2.ErrCodeInternal) // A short body must not look complete.
	}
	c.stream, c.writer.stream = nil, nil
	h.calls.Put(c)
}

// serveStream leaves the end of the stream to its caller unless it sets c.writer.endsStream, also for the headers of an empty body.
func (c *http2Call) serveStream() error {
	h, connection := c.server.http2, c.stream.connection
	freeCount, otherCount := maxStreamCount-h.streamCount.Add(1), connection.streamCount.Add(1)-1
	defer h.streamCount.Add(-1)
	defer connection.streamCount.Add(-1)
	if otherCount > 0 && freeCount < -maxRefusedStreamCount {
		c.stream.reset(http2.ErrCodeRefusedStream) // This code lets a client repeat any request.
		return ErrLimit
	}
	c.begin(connection.socket)
	if c.request.Err = c.readRequest(); c.request.Err == nil {
		c.request.Err = c.server.admitConnection(c.socket)
	}
	if c.request.Err == nil && otherCount > 0 && otherCount*streamHeadroom > freeCount {
		c.request.Err = fmt.Errorf("%w of %d HTTP/2 streams", ErrLimit, maxStreamCount)
	}
	c.runHandler()
	if c.response.CloseConnection {
		connection.goAway()
	}
	return c.finishStream()
}

// readRequest returns the value of Request.Err.
func (c *http2Call) readRequest() error {
	head, r := c.stream.head, &c.request
	method, target, host := head.PseudoValue("method"), head.PseudoValue("path"), head.PseudoValue("authority")
	byteCount := len(target)
	for _, field := range head.RegularFields() {
		switch {
		case isConnectionHeader(field.Name) || field.Name == "te" && field.Value != "trailers":
			return fmt.Errorf("%w: HTTP/2 does not allow the header %s", ErrMalformed, field.Name)
		case field.Name == "host":
			host = cmp.Or(host, field.Value)
		default:
			// A signature ignores the outer whitespace, so that must not change the meaning of a value.
			r.Headers = append(r.Headers, sigv4.Field{Name: field.Name, Value: strings.Trim(field.Value, " \t")})
			byteCount += len(field.Name) + len(field.Value)
		}
	}
	r.Headers = append(r.Headers, sigv4.Field{Name: "host", Value: host})
	slices.SortStableFunc(r.Headers, func(a, b sigv4.Field) int { return strings.Compare(a.Name, b.Name) })
	switch {
	case byteCount > MaxHeaderBytes || head.Truncated:
		return errHeadersExceedLimit
	// A gateway writes these three into a request of HTTP/1.1. A method has the syntax of a header's name.
	case !httpguts.ValidHeaderFieldName(method) || !httpguts.ValidHostHeader(host) || strings.ContainsAny(target, " \t"):
		return fmt.Errorf("%w: :method, :authority or :path has an invalid character", ErrMalformed)
	}
	r.Method, r.Target, r.QueuedBytes = method, target, http2StreamWindowBytes
	if c.stream.contentLength >= 0 {
		r.QueuedBytes = min(c.stream.contentLength, http2StreamWindowBytes)
	}
	c.needsContinue = !head.StreamEnded() && strings.EqualFold(r.Headers.Get("expect"), "100-continue")
	return nil
}

func (c *http2Call) readBody(buffer []byte, timeout time.Duration) (int, error) {
	if c.needsContinue {
		c.needsContinue = false
		c.writer.headers = append(c.writer.headers, sigv4.Field{Name: ":status", Value: strconv.Itoa(http.StatusContinue)})
		if err := c.writer.sendData(nil, false); err != nil {
			return 0, err
		}
	}
	return c.stream.readBody(buffer, timeout)
}

// finishStream writes the response. A stream whose upload outlasts it is reset, and curl 7.88 then drops
// the response. So the client of a refused upload gets refusalLingerDuration to stop sending.
func (c *http2Call) finishStream() error {
	s := c.stream
	c.needsContinue = false
	if c.reader.totalBytes == s.contentLength || len(c.response.Chunk) == 0 || s.body.hasClientFinished() {
		s.body.discard(errBodyDiscarded)
		defer c.end()
		return c.writeResponse(true)
	}
	defer time.AfterFunc(refusalLingerDuration, func() { s.body.discard(errBodyDiscarded) }).Stop()
	err := c.writeResponse(false)
	c.end()
	if err == nil {
		discarded := recycle.GetBuffer(maxFrameBytes)
		defer recycle.PutBuffer(discarded)
		for readError := error(nil); readError == nil; {
			_, readError = s.readBody(*discarded, refusalLingerDuration)
		}
	}
	return err
}

func (c *http2Call) setHeaders(status int, date time.Time, headers sigv4.Fields) {
	c.writer.headers = append(append(c.writer.headers[:0],
		sigv4.Field{Name: ":status", Value: strconv.Itoa(status)}, sigv4.Field{Name: "server", Value: serverName},
		sigv4.Field{Name: "date", Value: FormatDate(date)}), headers...)
}

func (c *http2Call) writeResponse(endsStream bool) error {
	if c.early != nil {
		return c.sendEarlyResult()
	}
	response := &c.response
	c.setHeaders(response.Status, response.getDate(), response.Headers)
	if response.Status == http.StatusNoContent || response.Status == http.StatusNotModified {
		return nil
	}
	c.writer.headers = append(c.writer.headers, sigv4.Field{Name: "content-length", Value: strconv.FormatInt(response.ContentLength, 10)})
	if len(response.Chunk) == 0 || c.stream.head.PseudoValue("method") == http.MethodHead {
		return nil
	}
	c.writer.endsStream = endsStream
	return c.sender.sendEncrypted(&c.writer)
}

func (c *http2Call) abortResponse() { c.stream.reset(http2.ErrCodeInternal) }
