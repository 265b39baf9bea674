package transport

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"plenum/internal/recycle"
	"plenum/internal/sigv4"
)

const (
	protocolHTTP2 = "h2"
	// http2StreamWindowBytes bounds the request body that net/http buffers before a handler reads it. The connection's
	// window has room for all streams, so that uploads which wait cannot block the others.
	http2StreamWindowBytes     = 256 << 10
	http2ConnectionWindowBytes = maxStreamsPerConnection * http2StreamWindowBytes
	// maxLargePieceCount bounds the responses that copy their body in pieces of largeFrameBytes, which exceed the
	// maxPieceBytes that the memory budget reserves. Further responses use pieces of maxFrameBytes.
	maxLargePieceCount      = 512
	maxStreamsPerConnection = 128
	// maxStreamCount bounds the streams of all connections, apart from the first of each.
	maxStreamCount = 8192
	// maxRefusedStreamCount bounds the further streams whose refusal waits for its client. The rest are reset.
	maxRefusedStreamCount = 8192
	// streamHeadroom makes a connection with many streams leave the last free ones to connections with few.
	streamHeadroom = 8
	// goAwayInterval is the least time before the final GOAWAY of a shutdown. It exceeds drainSilence and a round trip.
	goAwayInterval = 500 * time.Millisecond
)

// http2Server serves the connections that have negotiated HTTP/2. It is the listener of its own http.Server.
type http2Server struct {
	http.Server
	server   *Server
	accepted chan net.Conn
	// listening ends when the http.Server stops accepting.
	listening     context.Context
	stopListening context.CancelFunc
	// draining ends when the shutdown begins.
	draining          context.Context
	beginDrain        context.CancelFunc
	connectionCount   atomic.Int64
	calls             sync.Pool
	streamCount       atomic.Int64
	endingStreamCount atomic.Int64
	largePieces       *semaphore.Weighted

	// Each handler holds running for reading. net/http may start one after its connection has closed.
	running   sync.RWMutex
	isStopped bool
}

// http2Connection is what net/http gets, and is in the context of each request.
type http2Connection struct {
	*frameConnection
	socket      *socket
	streamCount atomic.Int64
	closed      chan struct{}

	// nextPing, unless nil, is for a PING that has not been sent. With isPinging, a goroutine will send it.
	pingMutex sync.Mutex
	nextPing  chan struct{}
	isPinging bool

	pauses       *pauseDetector
	lastReadTime time.Time
	// backlogEnd is nil unless the client may have resets that it could not send.
	backlogEnd atomic.Pointer[chan struct{}]
}

type connectionKey struct{}

func newHTTP2Server(s *Server) *http2Server {
	h := &http2Server{server: s, accepted: make(chan net.Conn), largePieces: semaphore.NewWeighted(maxLargePieceCount)}
	h.listening, h.stopListening = context.WithCancel(context.Background())
	h.draining, h.beginDrain = context.WithCancel(context.Background())
	h.calls.New = func() any {
		c := new(http2Call)
		c.initialize(s, c)
		return c
	}
	h.Server = http.Server{
		Handler: http.HandlerFunc(h.handleStream), ReadHeaderTimeout: s.options.HeaderTimeout, IdleTimeout: s.options.IdleTimeout,
		// HTTP/2 counts 32 more bytes for each header. readRequest applies the exact limit.
		MaxHeaderBytes: 2 * MaxHeaderBytes, DisableGeneralOptionsHandler: true,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConnection, MaxReadFrameSize: SmallChunkBytes,
			MaxReceiveBufferPerStream: http2StreamWindowBytes, MaxReceiveBufferPerConnection: http2ConnectionWindowBytes,
		},
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			c := connection.(*http2Connection)
			if state != http.StateActive {
				c.ending.reset(state == http.StateClosed)
			}
			if state == http.StateClosed {
				c.pongs.end()
				close(c.closed)
			}
		},
		ErrorLog:  slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
		Protocols: new(http.Protocols),
	}
	// frameConnection hides the TLS layer.
	h.Protocols.SetUnencryptedHTTP2(true)
	return h
}

// serve returns at Shutdown.
func (h *http2Server) serve() { _ = h.Serve(http2Listener{h}) }

// drain is the graceful shutdown of RFC 9113, section 6.8. The GOAWAY of net/http refuses the streams in transit, and
// a client cannot repeat an upload whose source it has consumed. So that frame follows drainFrame and all streams.
func (h *http2Server) drain(ctx context.Context) error {
	h.beginDrain()
	for isBusy := true; isBusy && h.connectionCount.Load() > 0 && ctx.Err() == nil; isBusy = h.streamCount.Load() > 0 {
		select {
		case <-time.After(goAwayInterval):
		case <-ctx.Done():
		}
	}
	return h.Shutdown(ctx)
}

// serveConnection returns when the connection has closed.
func (h *http2Server) serveConnection(connection net.Conn) error {
	socket := getSocket(connection)
	c := &http2Connection{
		frameConnection: newFrameConnection(connection, new(recordWriter)), socket: socket,
		closed: make(chan struct{}), pauses: &h.server.pauses, lastReadTime: time.Now(),
	}
	c.ending.total = &h.endingStreamCount
	c.records.tcp = watchedSocket{socket, h.server.options.TransferTimeout, &c.ending}
	c.socket.http2 = c
	h.connectionCount.Add(1)
	defer h.connectionCount.Add(-1)
	defer context.AfterFunc(h.draining, c.announceDrain)()
	select {
	case h.accepted <- c:
		<-c.closed
	case <-h.listening.Done():
	}
	return nil
}

type http2Listener struct{ server *http2Server }

func (l http2Listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.server.accepted:
		return connection, nil
	case <-l.server.listening.Done():
		return nil, net.ErrClosed
	}
}

func (l http2Listener) Close() error {
	l.server.stopListening()
	return nil
}

func (http2Listener) Addr() net.Addr { return &net.TCPAddr{} }

// waitForHandlers also keeps new ones from running.
func (h *http2Server) waitForHandlers() {
	h.running.Lock()
	defer h.running.Unlock()
	h.isStopped = true
}

// http2Call is one stream.
type http2Call struct {
	call
	httpRequest *http.Request
	writer      http.ResponseWriter
}

func (h *http2Server) handleStream(writer http.ResponseWriter, request *http.Request) {
	recycle.GrowStack()
	h.running.RLock()
	defer h.running.RUnlock()
	if h.isStopped {
		panic(http.ErrAbortHandler)
	}
	connection := request.Context().Value(connectionKey{}).(*http2Connection)
	freeCount, otherCount := maxStreamCount-h.streamCount.Add(1), connection.streamCount.Add(1)-1
	defer h.streamCount.Add(-1)
	defer connection.streamCount.Add(-1)
	if otherCount > 0 && freeCount < -maxRefusedStreamCount {
		panic(http.ErrAbortHandler)
	}

	c := h.calls.Get().(*http2Call)
	c.httpRequest, c.writer = request, writer
	c.begin(connection.socket)
	c.readRequest()
	if c.request.Err == nil {
		c.request.Err = h.server.admitConnection(c.socket)
	}
	if c.request.Err == nil && otherCount > 0 && otherCount*streamHeadroom > freeCount {
		c.request.Err = fmt.Errorf("%w of %d HTTP/2 streams", ErrLimit, maxStreamCount)
	}
	c.runHandler()
	err := c.finishStream()
	c.httpRequest, c.writer = nil, nil
	h.calls.Put(c)
	if err != nil {
		// This resets the stream, so that a short body does not look complete.
		panic(http.ErrAbortHandler)
	}
	if request.Context().Err() == nil {
		connection.ending.add(1)
	}
}

func (c *http2Call) readRequest() {
	source, r := c.httpRequest, &c.request
	r.Headers = append(r.Headers, sigv4.Field{Name: "host", Value: source.Host})
	byteCount := len(source.RequestURI)
	for name, values := range source.Header {
		name = strings.ToLower(name)
		for _, value := range values {
			if name != "host" {
				// A signature ignores the outer whitespace, so that must not change the meaning of a value.
				r.Headers = append(r.Headers, sigv4.Field{Name: name, Value: strings.Trim(value, " \t")})
				byteCount += len(name) + len(value)
			}
		}
	}
	slices.SortStableFunc(r.Headers, func(a, b sigv4.Field) int { return strings.Compare(a.Name, b.Name) })
	if byteCount > MaxHeaderBytes {
		r.Err = errHeadersExceedLimit
		return
	}
	r.Method, r.Target, r.QueuedBytes = source.Method, source.RequestURI, http2StreamWindowBytes
	if source.ContentLength >= 0 {
		r.QueuedBytes = min(source.ContentLength, http2StreamWindowBytes)
	}
	// net/http removes this header, which a signature may list. Adding it needlessly costs a small PUT one round trip to the members.
	if (r.Method == http.MethodPut || r.Method == http.MethodPost) && (strings.Contains(r.Headers.Get("authorization"), "expect") || strings.Contains(r.Target, "expect")) {
		r.Headers = append(r.Headers, sigv4.Field{Name: "expect", Value: "100-continue"})
	}
}

// readBody has its own timer, because a read deadline would also end the body while nothing waits for it.
func (c *http2Call) readBody(buffer []byte, timeout time.Duration) (int, error) {
	body := c.httpRequest.Body
	timer := time.AfterFunc(timeout, func() { body.Close() })
	count, err := body.Read(buffer)
	if !timer.Stop() {
		err = os.ErrDeadlineExceeded
	}
	return count, err
}

// finishStream writes the response. net/http resets a stream whose upload outlasts the handler, and curl 7.88 then drops
// the response. So the client of a refused upload gets refusalLingerDuration to stop sending.
func (c *http2Call) finishStream() error {
	// Closing the body frees what net/http has buffered of it.
	body := c.httpRequest.Body
	if c.reader.isAtEnd || c.reader.totalBytes == c.httpRequest.ContentLength || len(c.response.Chunk) == 0 {
		body.Close()
		defer c.end()
		return c.writeResponse()
	}
	defer time.AfterFunc(refusalLingerDuration, func() { body.Close() }).Stop()
	err := c.writeResponse()
	c.end()
	if err == nil {
		// After the response headers, a Read sends no 100 Continue.
		_, _ = io.Copy(io.Discard, body)
	}
	return err
}

func (c *http2Call) addHeaders(fields sigv4.Fields) {
	header := c.writer.Header()
	// A nil Content-Type keeps net/http from guessing one.
	header["Server"], header["Content-Type"] = []string{serverName}, nil
	for _, field := range fields {
		header[field.Name] = append(header[field.Name], field.Value)
	}
}

func (c *http2Call) writeResponse() error {
	if c.early != nil {
		return c.sendEarlyResult()
	}
	response, header := &c.response, c.writer.Header()
	c.addHeaders(response.Headers)
	header["Date"] = []string{FormatDate(response.getDate())}
	if response.Status != http.StatusNoContent && response.Status != http.StatusNotModified {
		header["Content-Length"] = []string{strconv.FormatInt(response.ContentLength, 10)}
	}
	if response.CloseConnection {
		// net/http sends GOAWAY instead of this header.
		header["Connection"] = []string{"close"}
	}
	c.writer.WriteHeader(response.Status)
	if len(response.Chunk) == 0 {
		return nil
	}
	largePieces := c.server.http2.largePieces
	if response.ContentLength <= maxFrameBytes || !largePieces.TryAcquire(1) {
		return c.sender.sendEncrypted(flushingWriter{c}, maxFrameBytes)
	}
	defer largePieces.Release(1)
	return c.sender.sendEncrypted(flushingWriter{c}, largeFrameBytes)
}

// flushingWriter keeps all waiting for the client within the sender, which detects a stall.
type flushingWriter struct{ call *http2Call }

func (w flushingWriter) Write(data []byte) (int, error) {
	count, err := w.call.writer.Write(data)
	if err == nil {
		err = w.call.writer.(interface{ FlushError() error }).FlushError()
	}
	return count, err
}

func (c *http2Call) abortResponse() {
	_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Unix(1, 0)) // HTTP/2 supports it.
}
