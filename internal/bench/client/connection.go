// Package client sends S3 requests over persistent connections. It never retries, and a GET or PUT over HTTP/1.1
// allocates nothing, so that the load generator measures the server instead of itself.
package client

import (
	"errors"
	"hash"
	"io"
	"sync"
	"time"
)

// chunkSize lets one system call transfer the header and a 256 KiB body.
const chunkSize = 260 << 10

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// Options are shared by the connections of a run.
type Options struct {
	// Credentials is nil for a client whose every request is anonymous.
	Credentials *Credentials
	// SignPayload includes the body's SHA-256 in the signature instead of UNSIGNED-PAYLOAD.
	SignPayload bool
	// ChunkPayload sends the body of a PUT as aws-chunked. It requires Credentials and HTTP/1.1.
	ChunkPayload bool
	// Timeout bounds connecting, and each request with its response.
	Timeout time.Duration
	// UseHTTP2 selects HTTP/2: by ALPN for HTTPS, and by prior knowledge otherwise.
	UseHTTP2 bool
	// LinkRate limits each direction of each connection, in bytes per second, unless it is 0.
	LinkRate int64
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

func (request *Request) appendTarget(destination []byte) []byte {
	destination = append(destination, request.Path...)
	if request.Query == "" {
		return destination
	}
	return append(append(destination, '?'), request.Query...)
}

// Connection performs one request at a time. It connects on first use and again after a failure.
type Connection interface {
	// Connect establishes the connection unless it is established already.
	Connect() error
	// Close disconnects. The next request connects again.
	Close()
	// SendRequest sends request and reads the response header. After a nil error the caller must call ReadBody.
	SendRequest(request *Request) error
	// ReadBody passes the response body to consume in pieces, which are valid only during the call.
	ReadBody(consume func(data []byte)) error

	// GetStatus, GetHeader and GetContentLength describe the latest response.
	GetStatus() int
	GetHeader(name string) []byte
	GetContentLength() int64
}

// NewConnections returns count disconnected Connections for concurrent use. With HTTP/2 they share one socket.
func NewConnections(endpoint Endpoint, options *Options, count int) []Connection {
	connections := make([]Connection, count)
	session := &http2Session{endpoint: endpoint, options: options}
	for index := range connections {
		if options.UseHTTP2 {
			connections[index] = &http2Stream{http2Session: session}
		} else {
			connections[index] = newHTTP1Connection(endpoint, options)
		}
	}
	return connections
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
