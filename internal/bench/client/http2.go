package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// These are Chromium's settings.
const streamWindowBytes, maxFrameBytes = 6 << 20, 16 << 10

// http2Session is the socket that the streams of one client share.
type http2Session struct {
	endpoint Endpoint
	options  *Options

	mutex      sync.Mutex
	connection *http.ClientConn // nil while disconnected
}

// getConnection replaces a connection that has failed. After a GOAWAY the old one finishes its requests and closes.
func (session *http2Session) getConnection() (_ *http.ClientConn, err error) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if old := session.connection; old != nil && old.Err() == nil && (old.Available() > 0 || old.InFlight() > 0) {
		return old, nil
	}
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true,
		HTTP2: &http.HTTP2Config{
			MaxReceiveBufferPerStream: streamWindowBytes, MaxReadFrameSize: maxFrameBytes, StrictMaxConcurrentRequests: true,
		},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return session.dialEndpoint() },
	}
	// windowUpdateJoiner hides the TLS layer.
	transport.Protocols.SetUnencryptedHTTP2(true)
	session.connection, err = transport.NewClientConn(context.Background(), "http", session.endpoint.address)
	if err != nil {
		return nil, fmt.Errorf("connect with HTTP/2: %w", err)
	}
	return session.connection, nil
}

func (session *http2Session) dialEndpoint() (net.Conn, error) {
	endpoint := session.endpoint
	if endpoint.tlsConfig != nil {
		endpoint.tlsConfig = endpoint.tlsConfig.Clone()
		endpoint.tlsConfig.NextProtos = []string{"h2"}
	}
	socket, err := endpoint.dial(session.options)
	if err != nil {
		return nil, err
	}
	if encrypted, isTLS := socket.(*tls.Conn); isTLS && encrypted.ConnectionState().NegotiatedProtocol == "" {
		_ = socket.Close()
		return nil, errors.New("the server did not negotiate h2")
	}
	return &windowUpdateJoiner{Conn: socket, increments: map[uint32]uint32{}}, nil
}

func (session *http2Session) Connect() error {
	_, err := session.getConnection()
	return err
}

func (session *http2Session) Close() {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if session.connection != nil {
		_ = session.connection.Close()
		session.connection = nil
	}
}

// http2Stream is the latest of a sequence of requests on a session.
type http2Stream struct {
	*http2Session
	response *http.Response
	cancel   context.CancelFunc
	upload   *upload // of the latest request that had a body
}

// upload is a request body that is not read after Close, so that the caller can reuse it before the stream has ended.
type upload struct {
	mutex  sync.Mutex
	reader io.Reader // nil once closed
}

func (upload *upload) Read(buffer []byte) (int, error) {
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	if upload.reader == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	return upload.reader.Read(buffer)
}

func (upload *upload) Close() error {
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	upload.reader = nil
	return nil
}

func (stream *http2Stream) endRequest() {
	stream.cancel()
	if stream.upload != nil {
		_ = stream.upload.Close()
	}
}

func (stream *http2Stream) SendRequest(request *Request) error {
	connection, err := stream.getConnection()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), stream.options.Timeout)
	message, err := stream.buildRequest(ctx, request)
	if err == nil {
		stream.response, err = connection.RoundTrip(message) //nolint:bodyclose // ReadBody closes it.
	}
	if stream.cancel = cancel; err != nil {
		stream.endRequest()
	}
	return err
}

func (stream *http2Stream) buildRequest(ctx context.Context, request *Request) (*http.Request, error) {
	message, err := http.NewRequestWithContext(ctx, request.Method, string(request.appendTarget([]byte(stream.endpoint.URL))), nil)
	if err != nil {
		return nil, err
	}
	if request.Body != nil {
		stream.upload = &upload{reader: request.Body}
		message.Body, message.ContentLength = stream.upload, request.Body.Size()
	}
	signer := signerPool.Get().(*signer)
	defer signerPool.Put(signer)
	for _, header := range signer.signRequest(slices.Clone(request.Headers), request, stream.endpoint.host, stream.options, time.Now()) {
		message.Header.Set(header.Name, string(header.Value))
	}
	return message, nil
}

func (stream *http2Stream) ReadBody(consume func(data []byte)) error {
	defer stream.endRequest()
	defer stream.response.Body.Close()
	return readUntilEOF(stream.response.Body, consume)
}

func (stream *http2Stream) GetStatus() int { return stream.response.StatusCode }

func (stream *http2Stream) GetHeader(name string) []byte {
	return []byte(stream.response.Header.Get(name))
}

func (stream *http2Stream) GetContentLength() int64 { return stream.response.ContentLength }
