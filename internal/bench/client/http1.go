package client

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// readBufferSize lets one read system call return the header and a 16 KiB body.
	readBufferSize = 17 << 10
	// maxTargetSize bounds a path with its query, which can hold text from the server, so that a header fits in a chunk.
	maxTargetSize = 16 << 10
)

type http1Connection struct {
	endpoint Endpoint
	options  *Options
	socket   net.Conn // nil while disconnected
	reader   *bufio.Reader
	response fasthttp.ResponseHeader
	isHead   bool
	// isUsed means that socket has carried a request.
	isUsed bool
}

func newHTTP1Connection(endpoint Endpoint, options *Options) *http1Connection {
	return &http1Connection{endpoint: endpoint, options: options, reader: bufio.NewReaderSize(nil, readBufferSize)}
}

func (connection *http1Connection) GetStatus() int { return connection.response.StatusCode() }

func (connection *http1Connection) GetHeader(name string) []byte {
	return connection.response.Peek(name)
}

func (connection *http1Connection) GetContentLength() int64 {
	return int64(connection.response.ContentLength())
}

func (connection *http1Connection) Connect() error {
	if connection.socket != nil {
		return nil
	}
	socket, err := connection.endpoint.dial(connection.options)
	if err != nil {
		return err
	}
	connection.socket, connection.isUsed = socket, false
	connection.reader.Reset(socket)
	return nil
}

func (connection *http1Connection) Close() {
	if connection.socket != nil {
		_ = connection.socket.Close()
		connection.socket = nil
	}
}

// SendRequest repeats the first request on a connection that was opened earlier, if the server has closed that
// connection. After 10 s without a request a node does so silently, and HAProxy with a 408 that is no response to request.
func (connection *http1Connection) SendRequest(request *Request) error {
	wasOpenedEarlier := connection.socket != nil && !connection.isUsed
	err := connection.sendOnce(request)
	isClosedByServer := errors.Is(err, io.EOF) || err == nil && connection.GetStatus() == http.StatusRequestTimeout
	if !wasOpenedEarlier || !isClosedByServer {
		return err
	}
	connection.Close()
	return connection.sendOnce(request)
}

func (connection *http1Connection) sendOnce(request *Request) error {
	if err := connection.Connect(); err != nil {
		return err
	}
	connection.isUsed = true
	now := time.Now()
	connection.isHead = request.Method == http.MethodHead
	if size := len(request.Path) + len(request.Query); size > maxTargetSize {
		return fmt.Errorf("request target of %d bytes exceeds %d", size, maxTargetSize)
	}
	writeErr := errors.Join(connection.socket.SetDeadline(now.Add(connection.options.Timeout)), connection.writeRequest(request, now))
	// A server that refuses a request may respond and close before it has read the body.
	readErr := connection.response.Read(connection.reader)
	if readErr != nil {
		connection.Close()
		return errors.Join(writeErr, readErr)
	}
	if writeErr != nil {
		connection.response.SetConnectionClose()
	}
	return nil
}

func (connection *http1Connection) writeRequest(request *Request, now time.Time) error {
	chunk := chunkPool.Get().(*[chunkSize]byte)
	defer chunkPool.Put(chunk)
	signer := signerPool.Get().(*signer)
	defer signerPool.Put(signer)
	message := request.appendTarget(append(append(chunk[:0], request.Method...), ' '))
	message = append(message, " HTTP/1.1\r\n"...)
	signer.headers = signer.signRequest(append(signer.headers[:0], request.Headers...), request, connection.endpoint.host, connection.options, now)
	for _, header := range signer.headers {
		message = append(append(append(append(message, header.Name...), ": "...), header.Value...), "\r\n"...)
	}
	if isChunked(request, connection.options) {
		return signer.writeChunks(connection.socket, message, request.Body, connection.options.SignPayload)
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

func (connection *http1Connection) ReadBody(consume func(data []byte)) error {
	var err error
	status, length := connection.response.StatusCode(), connection.response.ContentLength()
	switch {
	case connection.isHead || status == http.StatusNoContent || status == http.StatusNotModified:
	case length >= 0:
		err = connection.readFixedBody(length, consume)
	case length == -1: // fasthttp's value for chunked transfer coding
		if err = readUntilEOF(httputil.NewChunkedReader(connection.reader), consume); err == nil {
			err = connection.response.ReadTrailer(connection.reader)
		}
	default:
		connection.response.SetConnectionClose()
		err = readUntilEOF(connection.reader, consume)
	}
	if err != nil || connection.response.ConnectionClose() {
		connection.Close()
	}
	return err
}

func (connection *http1Connection) readFixedBody(length int, consume func([]byte)) error {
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
