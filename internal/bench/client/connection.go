// Package client sends S3 requests over one persistent HTTP/1.1 connection. It never retries, and a GET or PUT
// allocates nothing, so that the load generator measures the server instead of itself.
package client

import (
	"bufio"
	"errors"
	"fmt"
	"hash"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// readBufferSize lets one read system call return the header and a 16 KiB body.
	readBufferSize = 17 << 10
	// chunkSize lets one system call transfer the header and a 256 KiB body.
	chunkSize = 260 << 10
	// maxTargetSize bounds a path with its query, which can hold text from the server, so that a header fits in a chunk.
	maxTargetSize = 16 << 10
)

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// Options are shared by the connections of a run.
type Options struct {
	// Credentials is nil for a client whose every request is anonymous.
	Credentials *Credentials
	// SignPayload includes the body's SHA-256 in the signature instead of UNSIGNED-PAYLOAD.
	SignPayload bool
	// Timeout bounds connecting, and each request with its response.
	Timeout time.Duration
}

// Header is a request header with a lowercase name.
type Header struct {
	Name  string
	Value []byte
}

// Request is one S3 request. Path and Query must already be in SigV4 canonical form.
type Request struct {
	Method      string
	Path        []byte
	Query       string
	Headers     []Header
	Body        *io.SectionReader // nil for none
	IsAnonymous bool
}

// Connection connects on first use and again after a failure. It is not safe for concurrent use.
type Connection struct {
	// Response is the header of the latest response.
	Response fasthttp.ResponseHeader

	endpoint Endpoint
	options  *Options
	socket   net.Conn // nil while disconnected
	reader   *bufio.Reader
	isHead   bool
}

// NewConnection returns a disconnected Connection.
func NewConnection(endpoint Endpoint, options *Options) *Connection {
	return &Connection{endpoint: endpoint, options: options, reader: bufio.NewReaderSize(nil, readBufferSize)}
}

// Connect establishes the connection unless it is established already.
func (connection *Connection) Connect() error {
	if connection.socket != nil {
		return nil
	}
	socket, err := connection.endpoint.dial(connection.options.Timeout)
	if err != nil {
		return err
	}
	connection.socket = socket
	connection.reader.Reset(socket)
	return nil
}

// Close disconnects. The next request connects again.
func (connection *Connection) Close() {
	if connection.socket != nil {
		_ = connection.socket.Close()
		connection.socket = nil
	}
}

// SendRequest sends request and reads the response header. After a nil error the caller must call ReadBody.
func (connection *Connection) SendRequest(request *Request) error {
	if err := connection.Connect(); err != nil {
		return err
	}
	now := time.Now()
	connection.isHead = request.Method == http.MethodHead
	if size := len(request.Path) + len(request.Query); size > maxTargetSize {
		return fmt.Errorf("request target of %d bytes exceeds %d", size, maxTargetSize)
	}
	writeErr := errors.Join(connection.socket.SetDeadline(now.Add(connection.options.Timeout)), connection.writeRequest(request, now))
	// A server that refuses a request may respond and close before it has read the body.
	readErr := connection.Response.Read(connection.reader)
	if readErr != nil {
		connection.Close()
		return errors.Join(writeErr, readErr)
	}
	if writeErr != nil {
		connection.Response.SetConnectionClose()
	}
	return nil
}

func (connection *Connection) writeRequest(request *Request, now time.Time) error {
	chunk := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(chunk)
	signer := signerPool.Get().(*signer)
	defer signerPool.Put(signer)
	message := append(append(append(chunk[:0], request.Method...), ' '), request.Path...)
	if request.Query != "" {
		message = append(append(message, '?'), request.Query...)
	}
	message = append(message, " HTTP/1.1\r\n"...)
	signer.headers = signer.signRequest(append(signer.headers[:0], request.Headers...), request, connection.endpoint.host, connection.options, now)
	for _, header := range signer.headers {
		message = append(append(append(append(message, header.Name...), ": "...), header.Value...), "\r\n"...)
	}
	var bodySize int64
	if request.Body != nil {
		bodySize = request.Body.Size()
	}
	if request.Method == http.MethodPut || request.Method == http.MethodPost {
		message = append(strconv.AppendInt(append(message, "content-length: "...), bodySize, 10), "\r\n"...)
	}
	length := len(append(message, "\r\n"...))
	for offset := int64(0); length > 0 || offset < bodySize; length = 0 {
		if offset < bodySize {
			count, _ := request.Body.ReadAt(chunk[length:], offset) // Bodies are in memory: the only error is io.EOF.
			offset, length = offset+int64(count), length+count
		}
		if _, err := connection.socket.Write(chunk[:length]); err != nil {
			return err
		}
	}
	return nil
}

// ReadBody passes the response body to consume in pieces, which are valid only during the call.
func (connection *Connection) ReadBody(consume func(data []byte)) error {
	var err error
	status, length := connection.Response.StatusCode(), connection.Response.ContentLength()
	switch {
	case connection.isHead || status == http.StatusNoContent || status == http.StatusNotModified:
	case length >= 0:
		err = connection.readFixedBody(length, consume)
	case length == -1: // fasthttp's value for chunked transfer coding
		if err = readUntilEOF(httputil.NewChunkedReader(connection.reader), consume); err == nil {
			err = connection.Response.ReadTrailer(connection.reader)
		}
	default:
		connection.Response.SetConnectionClose()
		err = readUntilEOF(connection.reader, consume)
	}
	if err != nil || connection.Response.ConnectionClose() {
		connection.Close()
	}
	return err
}

func (connection *Connection) readFixedBody(length int, consume func([]byte)) error {
	buffered, _ := connection.reader.Peek(min(length, connection.reader.Buffered())) // Buffered bytes cannot fail.
	consume(buffered)
	_, _ = connection.reader.Discard(len(buffered))
	if len(buffered) == length {
		return nil
	}
	chunk := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(chunk)
	for remaining := length - len(buffered); remaining > 0; {
		count, err := connection.reader.Read(chunk[:min(remaining, chunkSize)])
		consume(chunk[:count])
		if remaining -= count; err != nil && remaining > 0 {
			return fmt.Errorf("read %d of %d body bytes: %w", length-remaining, length, err)
		}
	}
	return nil
}

func readUntilEOF(reader io.Reader, consume func([]byte)) error {
	chunk := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(chunk)
	for {
		count, err := reader.Read(chunk[:])
		consume(chunk[:count])
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// AppendDigest resets digest and appends its sum over body to destination.
func AppendDigest(destination []byte, digest hash.Hash, body *io.SectionReader) []byte {
	chunk := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(chunk)
	digest.Reset()
	for offset := int64(0); offset < body.Size(); offset += chunkSize {
		count, _ := body.ReadAt(chunk[:], offset) // Bodies are in memory: the only error is io.EOF.
		digest.Write(chunk[:count])
	}
	return digest.Sum(destination)
}
