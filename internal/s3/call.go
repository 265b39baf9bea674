package s3

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"plenum/internal/sigv4"
)

const (
	// maxDiscardBytes is the most of an unread body that is discarded to keep its
	// connection. fasthttp has the same bound.
	maxDiscardBytes = 256 << 10
	// lingerTimeout bounds the wait for a client to stop sending a refused request.
	lingerTimeout = 2 * time.Second
)

// call connects an exchange to a fasthttp request. It is stored in the request
// as a user value, so that fasthttp calls Close on every path, once the response
// is written or has failed.
type call struct {
	exchange
	transport  *transport
	connection net.Conn
	tracked    *trackedConnection
	reader     bodyReader
	stall      stallMonitor
	// hasUnreadInput means that the client may be sending when the connection closes.
	hasUnreadInput bool
	// isDisconnected is the method value of isClientDisconnected, allocated once.
	isDisconnected func() bool

	// The channels are set for Expect: 100-continue. See handleExpect.
	bodyRequested, finished chan struct{}
	bodyStreams             chan io.Reader

	// text and offsets are scratch space for readRequest.
	text    []byte
	offsets []int
}

type callKey struct{}

func (t *transport) beginCall(ctx *fasthttp.RequestCtx) *call {
	c := t.calls.Get().(*call)
	c.reset(t.server)
	c.connection, c.hasUnreadInput, c.finished = ctx.Conn(), false, nil
	c.tracked = t.connections.getConnection(c.connection)
	c.tracked.markBusy()
	c.caller.IsDisconnected = c.isDisconnected
	c.reader = bodyReader{call: c}
	c.requestBody = &c.reader
	ctx.SetUserValue(callKey{}, c)
	return c
}

func (t *transport) handleRequest(ctx *fasthttp.RequestCtx) {
	c, isWaiting := ctx.UserValue(callKey{}).(*call)
	if isWaiting {
		c.bodyStreams <- ctx.RequestBodyStream()
		<-c.finished
	} else {
		c = t.beginCall(ctx)
		c.readRequest(ctx)
		c.reader.source = ctx.RequestBodyStream()
		t.server.handleRequest(&c.exchange)
	}
	c.writeResponse(ctx)
}

// handleExpect sends 100 Continue only once the operation reads the body, which
// is after authorization. fasthttp needs the decision before it provides the
// body, so the operation runs in a goroutine that waits for handleRequest.
func (t *transport) handleExpect(ctx *fasthttp.RequestCtx) int {
	if length := ctx.Request.Header.ContentLength(); length > 0 || length == chunkedLength {
		c := t.beginCall(ctx)
		c.readRequest(ctx)
		c.bodyRequested, c.finished, c.bodyStreams = make(chan struct{}), make(chan struct{}), make(chan io.Reader)
		c.reader.openSource = func() io.Reader {
			close(c.bodyRequested)
			return <-c.bodyStreams
		}
		go func() {
			defer close(c.finished)
			t.server.handleRequest(&c.exchange)
		}()
		select {
		case <-c.finished:
			c.hasUnreadInput = true
			c.writeResponse(ctx)
			return c.status
		case <-c.bodyRequested:
		}
	}
	// An empty body gets 100 Continue too, or botocore misreads its next response.
	// The deadlines may have passed: fasthttp set them for the previous response
	// and for the headers.
	_ = ctx.Conn().SetDeadline(time.Now().Add(t.server.options.TransferTimeout))
	return http.StatusContinue
}

func (t *transport) handleParseError(ctx *fasthttp.RequestCtx, err error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// A browser that connected in advance would take a response for that of its first request.
		ctx.Conn().Close()
		return
	}
	failure := codeInvalidRequest.newError("the HTTP request is malformed or incomplete: %v", err)
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		failure = codeHeadersTooLarge.newError("the request line and headers exceed %d bytes", maxHeaderBytes)
	}
	c := t.beginCall(ctx)
	c.setError(failure)
	c.addHeader(requestIDHeader, c.requestID)
	c.hasUnreadInput = true
	c.writeResponse(ctx)
}

// chunkedLength is fasthttp's content length for Transfer-Encoding: chunked.
const chunkedLength = -1

// readRequest copies the request line and headers into one string.
func (c *call) readRequest(ctx *fasthttp.RequestCtx) {
	header := &ctx.Request.Header
	text, offsets := c.text[:0], c.offsets[:0]
	text = append(text, header.Method()...)
	offsets = append(offsets, len(text))
	text = append(text, header.RequestURI()...)
	offsets = append(offsets, len(text))
	for name, value := range header.All() {
		for _, character := range name {
			if 'A' <= character && character <= 'Z' {
				character += 'a' - 'A'
			}
			text = append(text, character)
		}
		offsets = append(offsets, len(text), len(text)+len(value))
		text = append(text, value...)
	}
	c.text, c.offsets = text, offsets

	copied := string(text)
	c.Method, c.target = copied[:offsets[0]], copied[offsets[0]:offsets[1]]
	for rest := offsets[1:]; len(rest) > 1; rest = rest[2:] {
		c.Headers = append(c.Headers, sigv4.Field{Name: copied[rest[0]:rest[1]], Value: copied[rest[1]:rest[2]]})
	}
	if !c.isRead() && header.ContentLength() <= 0 && !hasContentLength(header) {
		// fasthttp invents Content-Length: 0, with which a PUT would empty the object.
		c.Headers = slices.DeleteFunc(c.Headers, func(field sigv4.Field) bool { return field.Name == "content-length" })
	}
	c.exceedsConnectionLimit = !c.transport.connections.admitConnection(c.tracked)
}

// hasContentLength reports whether the client framed the body with that header.
func hasContentLength(header *fasthttp.RequestHeader) bool {
	for name := range header.AllInOrder() {
		if string(name) == fasthttp.HeaderContentLength {
			return header.ContentLength() != chunkedLength
		}
	}
	return false
}

func (c *call) writeResponse(ctx *fasthttp.RequestCtx) {
	response := &ctx.Response
	// Clients expose the case of x-amz-meta- names.
	response.Header.DisableNormalizing()
	response.SetStatusCode(c.status)
	for _, header := range c.responseHeaders {
		response.Header.Add(header.Name, header.Value)
	}
	switch {
	case c.Method == http.MethodHead:
		response.Header.SetContentLength(int(c.contentLength))
	case int64(len(c.body)) == c.contentLength:
		// The headers and this buffer go out in one vectored write, without a copy.
		response.SetBodyRaw(c.body)
	default:
		response.SetBodyStream(streamedBody{call: c}, int(c.contentLength))
	}

	if c.stream == nil && len(c.body) <= smallBodyBytes {
		// The connection limit bounds the memory of such responses.
		c.releaseBudget(c.reservedClass)
		c.transport.connections.markIdle(c.tracked)
	}
	length := int64(ctx.Request.Header.ContentLength())
	unreadBytes := length - c.reader.totalBytes
	switch {
	case c.reader.hasFailed, unreadBytes > maxDiscardBytes, length == chunkedLength && !c.reader.isAtEnd:
		c.hasUnreadInput = true
	case unreadBytes > 0 && (c.reservedBytes > 0 || c.stream != nil):
		// The response's memory would stay in use for as long as the client delays the body.
		c.hasUnreadInput = true
	case unreadBytes > 0:
		_ = c.connection.SetReadDeadline(time.Now().Add(c.server.options.HeaderTimeout))
	}
	if c.closeConnection || c.hasUnreadInput {
		response.SetConnectionClose()
	}
	c.stall.start(c, 0)
}

// Close implements io.Closer.
func (c *call) Close() error {
	if c.finished != nil {
		// An operation that still waits for its body sees it end.
		close(c.bodyStreams)
		<-c.finished
	}
	c.stall.stop()
	c.release()
	c.transport.connections.markIdle(c.tracked)
	if c.hasUnreadInput {
		// Closing with unread input resets the connection, and the client could lose the response.
		if connection, ok := c.connection.(interface{ CloseWrite() error }); ok && connection.CloseWrite() == nil {
			_ = c.connection.SetReadDeadline(time.Now().Add(lingerTimeout))
			_, _ = io.Copy(io.Discard, c.connection)
		}
	}
	c.transport.calls.Put(c)
	return nil
}

// streamedBody is a response body of several chunks. fasthttp requires an
// io.Reader but calls only WriteTo, and closes the connection if that fails.
type streamedBody struct {
	io.Reader
	call *call
}

// WriteTo implements io.WriterTo.
func (b streamedBody) WriteTo(writer io.Writer) (written int64, err error) {
	c := b.call
	for chunk := c.body; ; {
		_ = c.connection.SetWriteDeadline(time.Now().Add(c.server.options.TransferTimeout))
		c.stall.start(c, 0)
		count, err := writer.Write(chunk)
		if written += int64(count); err != nil || written == c.contentLength {
			return written, err
		}
		c.stall.stop()
		if chunk, err = c.stream.Next(); err != nil {
			c.logError("response body aborted", err)
			return written, err
		}
	}
}

func formatHTTPDate(moment time.Time) string {
	return string(fasthttp.AppendHTTPDate(make([]byte, 0, len(http.TimeFormat)), moment))
}
