// Package transport serves HTTP/1.1 and HTTP/2 to one Handler interface. It owns the connections, their limits and
// timeouts, and the detection of clients that have disconnected. It knows nothing about S3.
package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"plenum/internal/nonblocking"
	"plenum/internal/sigv4"
)

const (
	serverName = "Plenum"
	// MaxHeaderBytes includes the request line.
	MaxHeaderBytes = 16 << 10
	// SmallChunkBytes is the largest body that is sent without a call of Handler.ReleaseBuffer.
	SmallChunkBytes = 64 << 10
	// SmallBufferBytes is the memory of a response that is sent in such chunks.
	SmallBufferBytes = SmallChunkBytes + smallPieceBytes
)

// The values of Request.Err wrap these errors.
var (
	ErrMalformed       = errors.New("the HTTP request is malformed or incomplete")
	ErrHeadersTooLarge = errors.New("the request line and headers are too large")
	ErrLimit           = errors.New("the node has reached its limit")
)

var errHeadersExceedLimit = fmt.Errorf("%w: they exceed %d bytes", ErrHeadersTooLarge, MaxHeaderBytes)

// Request is valid until Handler.Release. Its strings alias no connection buffer, so they may be retained.
type Request struct {
	// Target is the path and query as the client sent them.
	Method, Target string
	// Headers has lower-case names, and includes host.
	Headers sigv4.Fields
	// The first Read of Body sends 100 Continue. It fails with os.ErrDeadlineExceeded if the client is too slow.
	Body io.Reader
	// QueuedBytes bounds the memory that the body occupies while the handler does not read it.
	QueuedBytes int64
	// Err, unless nil, is why the request must be refused. Only with ErrLimit are the other fields set.
	Err error
	// IsDisconnected is false only if the client's host has shown, during the call, that the connection or the stream is
	// open. That takes a round trip. One goroutine at a time may call it, and not during a Read of Body.
	IsDisconnected func(mayWait WaitPolicy) bool

	call *call
}

// WaitPolicy is called about every 50 ms, or more often, while Request.IsDisconnected waits for the client. If it
// returns false, the client counts as disconnected.
type WaitPolicy func(waited time.Duration) (mayWait bool)

// WatchClient returns a context that ends shortly after the client disconnects, but not with the response. It may be
// called once. A request that does not call it pays nothing for it.
func (r *Request) WatchClient() context.Context { return r.call.watchClient() }

// GetClientAddress returns the IP address and port at the other end of the connection.
func (r *Request) GetClientAddress() string { return r.call.socket.RemoteAddr().String() }

// Response is the result of Handler.HandleRequest.
type Response struct {
	Status  int
	Headers sigv4.Fields
	// The body has ContentLength bytes, and starts with Chunk. The response to HEAD has only the length.
	ContentLength int64
	Chunk         []byte
	// MinDate is sent as the Date header if it is later than this host's clock.
	MinDate time.Time
	// CloseConnection ends the connection after its requests in progress.
	CloseConnection bool
	// DrainConnection closes an HTTP/1.1 connection. An HTTP/2 connection stays until Server.Shutdown, because each
	// GOAWAY can fail a request that the client has queued for it.
	DrainConnection bool
}

// Handler serves one request at a time, and is reused. Its methods are never called concurrently.
type Handler interface {
	HandleRequest(request *Request) Response
	// GetNextChunk continues the body, and invalidates the previous chunk. An error aborts the response.
	GetNextChunk() ([]byte, error)
	// ReleaseBuffer is called once, when a body has taken releaseDelay, so that the client's speed decides how long its
	// memory is held. unsent is the end of the current chunk, and may be empty. If the result is true, the handler
	// has freed that chunk, and GetNextChunk continues with the bytes of unsent.
	ReleaseBuffer(unsent []byte) (isFreed bool)
	// Release follows each HandleRequest, once the response is sent or has failed. It may be repeated.
	Release()
}

// Relayer is a Handler whose body comes from a socket. For a client without TLS, RelayNextChunk replaces GetNextChunk.
type Relayer interface {
	// RelayNextChunk writes sentCount bytes to client without waiting for it, and returns those that follow as a chunk.
	RelayNextChunk(client *nonblocking.Writer) (sentCount int, chunk []byte, err error)
}
