package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"io"
	"log/slog"
	"math"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/packetloss"
)

const (
	clientPreface        = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	settingInitialWindow = 4

	frameData, frameHeaders, frameReset, frameSettings      = 0, 1, 3, 4
	framePing, frameGoAway, frameWindowUpdate, frameUnknown = 6, 7, 8, 0xfe

	flagEndStream, flagAcknowledgement, flagEndHeaders = 1, 1, 4
	flagsEndStreamAndHeaders                           = flagEndStream | flagEndHeaders
)

// blockingHandler passes each request to the test, and returns when the test ends.
type blockingHandler struct {
	Handler
	t        *testing.T
	requests chan *Request
}

func (h blockingHandler) HandleRequest(request *Request) Response {
	h.requests <- request
	<-h.t.Context().Done()
	return Response{Status: http.StatusOK}
}

func (blockingHandler) Release() {}

type testServer struct {
	*Server
	address  string
	requests chan *Request
}

func startTLSServer(t *testing.T) *testServer {
	requests := make(chan *Request)
	s := startTLSServerWithHandler(t, blockingHandler{t: t, requests: requests})
	s.requests = requests
	return s
}

func startTLSServerWithHandler(t *testing.T, handler Handler) *testServer {
	return startTLSServerWithTimeout(t, handler, time.Minute)
}

func startTLSServerWithTimeout(t *testing.T, handler Handler, transferTimeout time.Duration) *testServer {
	return startTLSServerWithLimits(t, handler, transferTimeout, 10)
}

func startTLSServerWithLimits(t *testing.T, handler Handler, transferTimeout time.Duration, maxConnections int) *testServer {
	return startTLSServerWithOptions(t, Options{
		NewHandler: func() Handler { return handler }, MaxConnections: maxConnections, TransferTimeout: transferTimeout,
	})
}

func startTLSServerWithOptions(t *testing.T, options Options) *testServer {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(nil, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "server.pem")
	pair := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.NoError(t, os.WriteFile(path, append(pair, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &testServer{address: listener.Addr().String()}
	options.TLSCertificateFile, options.TLSKeyFile, options.Logger = path, path, slog.New(slog.DiscardHandler)
	options.HeaderTimeout, options.IdleTimeout = time.Minute, time.Minute
	s.Server, err = NewServer(options)
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- s.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, s.Shutdown(context.Background()))
		require.NoError(t, <-served)
	})
	return s
}

func formatFrame(kind, flags byte, streamID uint32, payload ...byte) []byte {
	header := []byte{0, byte(len(payload) >> 8), byte(len(payload)), kind, flags}
	return append(binary.BigEndian.AppendUint32(header, streamID), payload...)
}

type frameClient struct {
	*tls.Conn
	t      *testing.T
	server *testServer
	// streamID identifies the last request.
	streamID uint32
}

func (s *testServer) connect(t *testing.T) *frameClient {
	connection, err := tls.Dial("tcp", s.address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocolHTTP2}, DynamicRecordSizingDisabled: true})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	c := &frameClient{Conn: connection, t: t, server: s, streamID: 1}
	c.send(append([]byte(clientPreface), formatFrame(frameSettings, 0, 0)...))
	return c
}

func (c *frameClient) send(frames []byte) {
	_, err := c.Write(frames)
	require.NoError(c.t, err)
}

// sendRequest sends POST https://a/.
func (c *frameClient) sendRequest() {
	c.streamID += 2
	c.send(formatFrame(frameHeaders, flagsEndStreamAndHeaders, c.streamID, 0x83, 0x87, 0x84, 0x01, 1, 'a'))
}

// beginRequest returns once a new request is in the handler.
func (c *frameClient) beginRequest() *Request {
	c.sendRequest()
	return <-c.server.requests
}

// checkClient returns the result of request.IsDisconnected. It sends frames between its answers to the two PINGs.
func (c *frameClient) checkClient(request *Request, frames ...byte) (isDisconnected bool) {
	result := make(chan bool)
	go func() { result <- request.IsDisconnected(allowWait) }()
	c.answerPing()
	c.receiveFrame(framePing)
	c.send(append(frames, formatFrame(framePing, flagAcknowledgement, 0, make([]byte, 8)...)...))
	return <-result
}

func TestResetBehindOtherFramesIsSeen(t *testing.T) {
	t.Parallel()
	c := startTLSServer(t).connect(t)
	other := c.beginRequest()
	for range 10 {
		request := c.beginRequest()
		require.False(t, c.checkClient(request))
		frames := append(bytes.Repeat(formatFrame(frameUnknown, 0, 0), 1000), formatFrame(frameReset, 0, c.streamID, 0, 0, 0, 8)...)
		require.True(t, c.checkClient(request, frames...))
		require.False(t, c.checkClient(other))
	}
	c.Close()
	require.True(t, other.IsDisconnected(allowWait))
}

func TestLostResetIsDetected(t *testing.T) {
	t.Parallel()
	c := startTLSServer(t).connect(t)
	request := c.beginRequest()
	require.NoError(t, packetloss.DropIncomingPackets(request.call.socket.tcp))
	c.send(formatFrame(frameReset, 0, c.streamID, 0, 0, 0, 8))
	require.True(t, request.IsDisconnected(allowWait))
}

// receiveFrame skips frames of other kinds.
func (c *frameClient) receiveFrame(kind byte) (payload []byte) {
	for header := formatFrame(frameUnknown, 0, 0); header[3] != kind; {
		_, err := io.ReadFull(c, header)
		require.NoError(c.t, err)
		payload = make([]byte, binary.BigEndian.Uint16(header[1:]))
		_, err = io.ReadFull(c, payload)
		require.NoError(c.t, err)
	}
	return payload
}

func TestShutdownServesAStreamThatCrossesItsGoAway(t *testing.T) {
	t.Parallel()
	c := startTLSServer(t).connect(t)
	c.beginRequest()
	started := time.Now()
	go func() { _ = c.server.Shutdown(context.Background()) }() // The cleanup waits for it.
	require.EqualValues(t, math.MaxInt32, binary.BigEndian.Uint32(c.receiveFrame(frameGoAway)), "last stream ID")
	require.GreaterOrEqual(t, time.Since(started), drainSilence)
	require.NoError(t, c.beginRequest().Err)
}

// answerPing skips other frames, and sends frames after the acknowledgement.
func (c *frameClient) answerPing(frames ...byte) {
	c.receiveFrame(framePing)
	c.send(append(formatFrame(framePing, flagAcknowledgement, 0, make([]byte, 8)...), frames...))
}

func TestBacklogAbandonsOnlyStreamsThatAreReset(t *testing.T) {
	t.Parallel()
	c := startTLSServer(t).connect(t)
	connected, abandoned := c.beginRequest(), c.beginRequest()
	connection := connected.call.socket.http2
	connection.beginBacklog()
	end := *connection.backlogEnd.Load()
	result := make(chan bool)
	go func() { result <- abandoned.IsDisconnected(allowWait) }()
	// The check and the backlog have two PINGs each.
	for range 3 {
		c.answerPing()
	}
	c.receiveFrame(framePing)
	c.send(formatFrame(frameReset, 0, c.streamID, 0, 0, 0, 8))
	c.send(formatFrame(framePing, flagAcknowledgement, 0, make([]byte, 8)...))
	require.True(t, <-result)
	<-end
	require.False(t, c.checkClient(connected))

	connection.backlogEnd.Store(new(make(chan struct{})))
	require.True(t, c.checkClient(connected), "the backlog does not end")
}

func TestUnreadUploadsLeaveWindowForAnother(t *testing.T) {
	t.Parallel()
	s := startTLSServer(t)
	client := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}
	for range maxStreamsPerConnection {
		body, sender := io.Pipe()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+s.address, body)
		require.NoError(t, err)
		go func() { _, _ = client.RoundTrip(request) }() //nolint:bodyclose // The test ends before a response.
		<-s.requests
		// The client takes the second write only when it has sent the first.
		for _, size := range []int{http2StreamWindowBytes, 1} {
			_, err = sender.Write(make([]byte, size))
			require.NoError(t, err)
		}
		sender.Close()
	}
	require.EqualValues(t, maxStreamsPerConnection, s.http2.streamCount.Load())
}

func TestLastStreamsAreLeftToConnectionsWithFew(t *testing.T) {
	t.Parallel()
	s := startTLSServer(t)
	s.http2.streamCount.Store(maxStreamCount - 90)
	busy := s.connect(t)
	for range 10 {
		require.NoError(t, busy.beginRequest().Err)
	}
	require.ErrorIs(t, busy.beginRequest().Err, ErrLimit)
	other := s.connect(t)
	require.NoError(t, other.beginRequest().Err)
	require.NoError(t, other.beginRequest().Err)

	s.http2.streamCount.Store(maxStreamCount)
	require.NoError(t, s.connect(t).beginRequest().Err, "the connection limit bounds the first streams")
}

func TestRefusedUploadIsNotResetAtOnce(t *testing.T) {
	t.Parallel()
	c := startTLSServerWithHandler(t, handlerFunc(func(*Request) Response {
		return Response{Status: http.StatusForbidden, ContentLength: 1, Chunk: []byte("x")}
	})).connect(t)
	start := time.Now()
	c.send(formatFrame(frameHeaders, flagEndHeaders, 1, 0x83, 0x87, 0x84, 0x01, 1, 'a'))
	require.Equal(t, "x", string(c.receiveFrame(frameData)))
	c.receiveFrame(frameReset)
	require.GreaterOrEqual(t, time.Since(start), refusalLingerDuration)
}
