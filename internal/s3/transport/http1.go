package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/sigv4"
)

const (
	// maxDiscardBytes is the most of an unread body that is discarded to keep its
	// connection. fasthttp has the same bound.
	maxDiscardBytes = 256 << 10
	// lingerTimeout bounds the wait for a client to stop sending a refused request.
	lingerTimeout = 2 * time.Second
	// refusalLingerDuration covers one retransmission of a 503.
	refusalLingerDuration = 500 * time.Millisecond
)

// http1Call is stored in a fasthttp request as a user value, so that fasthttp calls
// Close on every path, once the response is written or has failed.
type http1Call struct {
	call
	// connection is the socket or its TLS layer.
	connection net.Conn
	// source is nil for an empty body.
	source io.Reader
	// hasUnreadInput means that the client may be sending when the connection closes.
	hasUnreadInput bool
	// probeBytes is what sendProbe has sent of the next response. With isHTTP10, that must be the final one.
	probeBytes int
	isHTTP10   bool
	// isJavaExpectingContinue is the result of hasJavaExpectHeader.
	isJavaExpectingContinue bool
	// isUndici is the result of hasUndiciHeaders.
	isUndici bool
	// startsWithHost means that the first header is Host, in that spelling.
	startsWithHost bool
	// hasAnnouncedEarlyResponse is set by announceEarlyResponse.
	hasAnnouncedEarlyResponse bool
	// resetsOnClose means that sendProbe has set SO_LINGER to 0, until the response is written.
	resetsOnClose bool

	// The channels are set for Expect: 100-continue. See handleExpect.
	bodyRequested, finished chan struct{}
	bodyStreams             chan io.Reader

	// text and offsets are scratch space for readRequest. text then holds the response headers.
	text    []byte
	offsets []int
	dates   dateSetter
	writer  responseWriter
}

type callKey struct{}

func (s *Server) configureHTTP1() {
	s.http1Calls.New = func() any {
		c := new(http1Call)
		c.initialize(s, c)
		return c
	}
	s.http1 = fasthttp.Server{
		Handler: s.handleRequest, ExpectHandler: s.handleExpect, ErrorHandler: s.handleParseError,
		HeaderReceived: s.getRequestConfig, ConnState: s.countConnection,
		// The connection table has the limit.
		Concurrency: math.MaxInt32,
		ReadTimeout: s.options.HeaderTimeout, IdleTimeout: s.options.IdleTimeout, WriteTimeout: s.options.TransferTimeout,
		ReadBufferSize: MaxHeaderBytes,
		// With streaming, this is how much of a body fasthttp buffers before it calls the handler.
		MaxRequestBodySize: 1, StreamRequestBody: true, DisablePreParseMultipartForm: true,
		// This flushes every response. Otherwise one waits in the buffer for a pipelined request.
		ReduceMemoryUsage: true, CloseOnShutdown: true,
		Name: serverName, NoDefaultContentType: true, NoDefaultDate: true, LazyRequestTime: true, SecureErrorLogMessage: true,
		Logger: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	if s.tlsConfig != nil {
		s.http1.NextProto(protocolHTTP2, func(connection net.Conn) error {
			s.http2.serveConnection(connection.(*encryptedConnection))
			return nil
		})
	}
}

func (s *Server) countConnection(_ net.Conn, state fasthttp.ConnState) {
	switch state {
	case fasthttp.StateNew:
		s.serving.Add(1)
	case fasthttp.StateClosed:
		s.serving.Done()
	default:
	}
}

// getRequestConfig applies TransferTimeout to the first byte of a body, which fasthttp reads before it calls the handler.
func (s *Server) getRequestConfig(header *fasthttp.RequestHeader) (config fasthttp.RequestConfig) {
	if hasBody(header) {
		config.ReadTimeout = s.options.TransferTimeout
		appendArrivalTime(header)
	}
	return config
}

func hasBody(header *fasthttp.RequestHeader) bool {
	return header.ContentLength() > 0 || header.ContentLength() == chunkedLength
}

func (s *Server) beginCall(ctx *fasthttp.RequestCtx) *http1Call {
	c := s.http1Calls.Get().(*http1Call)
	c.connection, c.source, c.hasUnreadInput, c.bodyRequested, c.finished = ctx.Conn(), nil, false, nil, nil
	c.probeBytes, c.isHTTP10, c.isJavaExpectingContinue = 0, !ctx.Request.Header.IsHTTP11(), hasJavaExpectHeader(&ctx.Request.Header)
	c.isUndici, c.hasAnnouncedEarlyResponse = hasUndiciHeaders(&ctx.Request.Header), false
	c.startsWithHost = bytes.HasPrefix(ctx.Request.Header.RawHeaders(), []byte("Host:"))
	c.begin(getSocket(c.connection))
	ctx.SetUserValue(callKey{}, c)
	return c
}

func (s *Server) handleRequest(ctx *fasthttp.RequestCtx) {
	c, isWaiting := ctx.UserValue(callKey{}).(*http1Call)
	if isWaiting {
		c.bodyStreams <- ctx.RequestBodyStream()
		<-c.finished
	} else {
		c = s.beginCall(ctx)
		c.readRequest(ctx)
		c.source = ctx.RequestBodyStream()
		c.runHandler()
	}
	c.writeResponse(ctx)
}

// handleExpect sends 100 Continue only once the handler reads the body, which
// is after authorization. fasthttp needs the decision before it provides the
// body, so the handler runs in a goroutine that waits for handleRequest.
func (s *Server) handleExpect(ctx *fasthttp.RequestCtx) int {
	if hasBody(&ctx.Request.Header) {
		c := s.beginCall(ctx)
		c.readRequest(ctx)
		bodyRequested := make(chan struct{})
		c.bodyRequested, c.finished, c.bodyStreams = bodyRequested, make(chan struct{}), make(chan io.Reader)
		go func() {
			defer close(c.finished)
			c.runHandler()
		}()
		select {
		case <-c.finished:
			c.hasUnreadInput = true
			c.writeResponse(ctx)
			return c.response.Status
		case <-bodyRequested:
		}
	}
	// An empty body gets 100 Continue too, or botocore misreads its next response.
	// The deadlines may have passed: fasthttp set them for the previous response
	// and for the headers.
	_ = ctx.Conn().SetDeadline(time.Now().Add(s.options.TransferTimeout))
	return http.StatusContinue
}

func (c *http1Call) readBody(buffer []byte, timeout time.Duration) (int, error) {
	if c.bodyRequested != nil {
		c.finishInterimResponse()
		close(c.bodyRequested)
		c.source, c.bodyRequested = <-c.bodyStreams, nil
	}
	if c.source == nil {
		return 0, io.EOF
	}
	_ = c.connection.SetReadDeadline(time.Now().Add(timeout)) // Read fails too on a closed connection.
	return c.source.Read(buffer)
}

func (s *Server) handleParseError(ctx *fasthttp.RequestCtx, err error) {
	if _, isWaiting := ctx.UserValue(callKey{}).(*http1Call); isWaiting || errors.Is(err, os.ErrDeadlineExceeded) {
		// A browser that connected in advance would take a response for that of its first request. After 100 Continue,
		// the client has left, timed out or broken the framing.
		ctx.Conn().Close()
		return
	}
	c := s.beginCall(ctx)
	c.request.Err = fmt.Errorf("%w: %w", ErrMalformed, err)
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		c.request.Err = errHeadersExceedLimit
	}
	c.runHandler()
	c.hasUnreadInput = true
	c.writeResponse(ctx)
}

// chunkedLength is fasthttp's content length for Transfer-Encoding: chunked.
const chunkedLength = -1

// readRequest copies the request line and headers into one string.
func (c *http1Call) readRequest(ctx *fasthttp.RequestCtx) {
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
	r := &c.request
	r.Method, r.Target = copied[:offsets[0]], copied[offsets[0]:offsets[1]]
	for rest := offsets[1:]; len(rest) > 1; rest = rest[2:] {
		r.Headers = append(r.Headers, sigv4.Field{Name: copied[rest[0]:rest[1]], Value: copied[rest[1]:rest[2]]})
	}
	if !header.IsGet() && !header.IsHead() && header.ContentLength() <= 0 && !hasContentLength(header) {
		// fasthttp invents Content-Length: 0, with which a PUT would empty the object.
		r.Headers = slices.DeleteFunc(r.Headers, func(field sigv4.Field) bool { return field.Name == "content-length" })
	}
	c.expectsBody.Store(hasBody(header))
	r.Err = c.server.admitConnection(c.socket)
	if c.isFromGateway = !c.isHTTP10 && r.Headers.Has(gatewayprotocol.ClientHeader); c.isFromGateway {
		return // A release makes the estimates of a proxy's delays unnecessary.
	}
	if !header.IsGet() && !header.IsHead() && c.isProxied() {
		c.trackProxyDelay()
	} else if strings.HasPrefix(r.Target, healthCheckPrefix) && !c.isProxied() {
		c.server.proxyClocks.recordCheck(r.Headers.Get(clockHeader), c.startTime)
	}
	if c.isDelayedByProxy = !header.IsGet() && r.Headers.Has(delayedHeader); c.isDelayedByProxy {
		time.Sleep(proxyCloseWaitDuration)
	}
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

func (c *http1Call) writeResponse(ctx *fasthttp.RequestCtx) {
	response := &ctx.Response
	if c.early != nil {
		c.finishEarlyResponse()
		response.SetConnectionClose()
		return
	}
	// Clients expose the case of x-amz-meta- names.
	response.Header.DisableNormalizing()
	c.dates.setDate(&response.Header, c.response.getDate())
	response.SetStatusCode(c.response.Status)
	if c.probeBytes > 0 {
		response.Header.SetProtocol([]byte(c.finishProbes()))
	}
	if len(c.response.Chunk) == 0 || ctx.IsHead() {
		response.Header.SetContentLength(int(c.response.ContentLength))
		for _, header := range c.response.Headers {
			response.Header.Add(header.Name, header.Value)
		}
	} else {
		// fasthttp flushes its own headers into c.text. WriteTo adds the handler's, and sends all with the first chunk.
		c.text, c.socket.heldOutput, response.ImmediateHeaderFlush = c.text[:0], &c.text, true
		response.SetBodyStream(streamedBody{c}, int(c.response.ContentLength))
	}
	if c.response.ContentLength <= SmallChunkBytes {
		// Such a response needs no resource but the socket.
		c.markIdle()
	}

	length := int64(ctx.Request.Header.ContentLength())
	unreadBytes := length - c.reader.totalBytes
	switch {
	case c.reader.hasFailed, unreadBytes > maxDiscardBytes, length == chunkedLength && !c.reader.isAtEnd:
		c.hasUnreadInput = true
	case unreadBytes > 0:
		_ = c.connection.SetReadDeadline(time.Now().Add(c.server.options.HeaderTimeout))
	}
	if c.response.CloseConnection || c.response.DrainConnection || c.hasUnreadInput {
		response.SetConnectionClose()
	}
}

func (c *http1Call) abortResponse() { c.socket.Close() }

// Close implements io.Closer.
func (c *http1Call) Close() error {
	if c.finished != nil {
		// A handler that still waits for its body sees it end.
		close(c.bodyStreams)
		<-c.finished
	}
	c.socket.heldOutput = nil
	if c.resetsOnClose {
		c.resetsOnClose = false
		_ = c.socket.tcp.SetLinger(-1) // This fails only if the socket is closed.
	}
	c.end()
	if c.hasUnreadInput {
		c.delayClose()
	}
	c.server.http1Calls.Put(c)
	return nil
}

// delayClose lets the response reach the client, because closing with unread input resets the connection.
func (c *http1Call) delayClose() {
	if c.connection.(interface{ CloseWrite() error }).CloseWrite() != nil {
		return
	}
	if c.response.Status == http.StatusServiceUnavailable {
		// An overloaded node cannot afford to receive the body, and clients retry after a reset as after this status.
		time.Sleep(refusalLingerDuration)
		return
	}
	_ = c.connection.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.connection)
}

// streamedBody is a response body. fasthttp requires an io.Reader but calls only
// WriteTo, and closes the connection if that fails.
type streamedBody struct{ call *http1Call }

func (streamedBody) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// WriteTo implements io.WriterTo.
func (b streamedBody) WriteTo(io.Writer) (_ int64, err error) {
	c := b.call
	length := c.response.ContentLength
	c.socket.heldOutput, c.text = nil, insertHeaders(c.text, c.response.Headers)
	if encrypted, isEncrypted := c.connection.(*encryptedConnection); isEncrypted {
		_ = c.socket.SetWriteDeadline(time.Time{}) // The sender's timer replaces it.
		c.writer = responseWriter{connection: encrypted, headers: c.text}
		err = c.sender.sendEncrypted(&c.writer)
		c.writer.connection = nil
	} else {
		err = c.sender.sendDirectly(c.text)
	}
	// fasthttp may go on to wait for an unread request body.
	c.end()
	return length, err
}

// insertHeaders adds headers before the empty line that ends text. fasthttp would copy each one three times, through two
// buffers of its own. Like fasthttp, it replaces line breaks with spaces.
func insertHeaders(text []byte, headers sigv4.Fields) []byte {
	const lineEnd = "\r\n"
	text = text[:len(text)-len(lineEnd)]
	for _, header := range headers {
		start := len(text)
		text = append(append(append(text, header.Name...), ": "...), header.Value...)
		if line := text[start:]; bytes.IndexByte(line, '\r') >= 0 || bytes.IndexByte(line, '\n') >= 0 {
			text = append(text[:start], lineBreakReplacer.Replace(string(line))...)
		}
		text = append(text, lineEnd...)
	}
	return append(text, lineEnd...)
}

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")
