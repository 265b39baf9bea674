package transport

import (
	"context"
	"fmt"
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

	"plenum/internal/sigv4"
)

const (
	protocolHTTP2 = "h2"
	// The windows bound the request bodies that net/http buffers before a handler reads them.
	http2StreamWindowBytes     = 1 << 20
	http2ConnectionWindowBytes = 4<<20 - 1
	// http2PieceBytes and a frame header fill one TLS record. A full frame would take a second record and system call.
	http2PieceBytes         = 16<<10 - 9
	maxStreamsPerConnection = 128
	// maxStreamCount bounds the streams of all connections, apart from the first of each.
	maxStreamCount = 8192
	// streamHeadroom makes a connection with many streams leave the last free ones to connections with few.
	streamHeadroom = 8
)

// http2Server serves the connections that have negotiated HTTP/2. It is the listener of its own http.Server.
type http2Server struct {
	http.Server
	server   *Server
	accepted chan net.Conn
	// listening ends when the http.Server stops accepting.
	listening     context.Context
	stopListening context.CancelFunc
	calls         sync.Pool
	streamCount   atomic.Int64

	// Each handler holds running for reading. net/http may start one after its connection has closed.
	running   sync.RWMutex
	isStopped bool
}

// http2Connection is in the context of each request.
type http2Connection struct {
	socket      *socket
	streamCount atomic.Int64
}

type connectionKey struct{}

func newHTTP2Server(s *Server) *http2Server {
	h := &http2Server{server: s, accepted: make(chan net.Conn)}
	h.listening, h.stopListening = context.WithCancel(context.Background())
	h.calls.New = func() any {
		c := new(http2Call)
		c.initialize(s, c)
		return c
	}
	h.Server = http.Server{
		Handler: http.HandlerFunc(h.handleStream), IdleTimeout: s.options.IdleTimeout,
		// HTTP/2 counts 32 more bytes for each header. readRequest applies the exact limit.
		MaxHeaderBytes: 2 * MaxHeaderBytes, DisableGeneralOptionsHandler: true,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamsPerConnection, MaxReadFrameSize: SmallChunkBytes,
			MaxReceiveBufferPerStream: http2StreamWindowBytes, MaxReceiveBufferPerConnection: http2ConnectionWindowBytes,
		},
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, &http2Connection{socket: getSocket(connection)})
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				getSocket(connection).parser.close()
			}
		},
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	return h
}

// serve returns at Shutdown.
func (h *http2Server) serve() { _ = h.Serve(http2Listener{h}) }

// serveConnection returns when the connection has closed.
func (h *http2Server) serveConnection(connection net.Conn) error {
	socket, parser := getSocket(connection), newParserProgress()
	socket.parser, socket.backlogs = parser, &backlogDetector{pauses: &h.server.pauses, lastReadTime: time.Now()}
	select {
	case h.accepted <- connection:
		<-parser.closed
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
	// bytesSinceBacklog of the body were read after the connection's first backlogCount backlogs.
	backlogCount, bytesSinceBacklog int64
	// survivedBacklogCount is the number of backlogs that cannot hide a reset of this stream.
	survivedBacklogCount int64
}

func (h *http2Server) handleStream(writer http.ResponseWriter, request *http.Request) {
	h.running.RLock()
	defer h.running.RUnlock()
	if h.isStopped {
		panic(http.ErrAbortHandler)
	}
	connection := request.Context().Value(connectionKey{}).(*http2Connection)
	freeCount, otherCount := maxStreamCount-h.streamCount.Add(1), connection.streamCount.Add(1)-1
	defer h.streamCount.Add(-1)
	defer connection.streamCount.Add(-1)

	c := h.calls.Get().(*http2Call)
	c.httpRequest, c.writer = request, writer
	c.backlogCount, c.bytesSinceBacklog, c.survivedBacklogCount = 0, 0, 0
	c.begin(connection.socket)
	c.readRequest()
	if c.request.Err == nil {
		c.request.Err = h.server.admitConnection(c.socket)
	}
	if c.request.Err == nil && otherCount > 0 && otherCount*streamHeadroom > freeCount {
		c.request.Err = fmt.Errorf("%w of %d HTTP/2 streams", ErrLimit, maxStreamCount)
	}
	c.runHandler()
	err := c.writeResponse()
	c.end()
	c.httpRequest, c.writer = nil, nil
	h.calls.Put(c)
	if err != nil {
		// This resets the stream, so that a short body does not look complete.
		panic(http.ErrAbortHandler)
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
				r.Headers = append(r.Headers, sigv4.Field{Name: name, Value: value})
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
	if r.Method == http.MethodPut || r.Method == http.MethodPost {
		// net/http removes this header, which a signature may cover.
		r.Headers = append(r.Headers, sigv4.Field{Name: "expect", Value: "100-continue"})
	}
}

// readBody has its own timer, because a read deadline would also end the body while nothing waits for it.
func (c *http2Call) readBody(buffer []byte, timeout time.Duration) (int, error) {
	body := c.httpRequest.Body
	timer := time.AfterFunc(timeout, func() { body.Close() })
	backlogCount := c.socket.backlogs.count.Load()
	count, err := body.Read(buffer)
	c.countBodyBytes(count, backlogCount)
	if !timer.Stop() {
		err = os.ErrDeadlineExceeded
	}
	return count, err
}

func (c *http2Call) writeResponse() error {
	// This frees what net/http has buffered of an unread body.
	c.httpRequest.Body.Close()
	response, header := &c.response, c.writer.Header()
	// A nil Content-Type keeps net/http from guessing one.
	header["Server"], header["Content-Type"] = []string{serverName}, nil
	for _, field := range response.Headers {
		header[field.Name] = append(header[field.Name], field.Value)
	}
	if response.Status != http.StatusNoContent && response.Status != http.StatusNotModified {
		header["Content-Length"] = []string{strconv.FormatInt(response.ContentLength, 10)}
	}
	// After a backlog, only a new connection can carry small writes.
	if response.CloseConnection || c.socket.backlogs.count.Load() > 0 {
		// net/http sends GOAWAY instead of this header.
		header["Connection"] = []string{"close"}
	}
	c.writer.WriteHeader(response.Status)
	if len(response.Chunk) == 0 {
		return nil
	}
	return c.sender.sendEncrypted(flushingWriter{c}, http2PieceBytes)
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
