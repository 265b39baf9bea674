package s3_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"encoding/xml"
	"errors"
	"io"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3"
	"plenum/internal/sigv4"
	"plenum/internal/testcluster"
)

const (
	region      = "us-east-1"
	waitTimeout = time.Minute
)

var (
	bucket          = new("tiles")
	rootCredentials = aws.Credentials{AccessKeyID: testcluster.RootAccessKeyID, SecretAccessKey: testcluster.RootSecret}
)

// endpoint is a server on node 0 of a cluster that has the bucket "tiles". It
// embeds an SDK client with the root key.
type endpoint struct {
	*sdk.Client
	t            *testing.T
	ctx          context.Context
	cluster      *testcluster.Cluster
	server       *s3.Server
	listener     *testListener
	address, url string
	httpClient   *http.Client
	tlsConfig    *tls.Config
	usesHTTP2    bool
}

// testListener makes a client that does not read block the server within one chunk.
// It records the highest number of its connections that were open at once.
type testListener struct {
	*net.TCPListener
	sockets      []*net.TCPConn
	maxOpenCount atomic.Int64
	// acceptMutex, while a test holds it, keeps new connections from the server.
	acceptMutex sync.Mutex
}

func (l *testListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
	l.sockets = slices.DeleteFunc(append(l.sockets, socket), func(other *net.TCPConn) bool {
		return errors.Is(other.SetWriteBuffer(128<<10), net.ErrClosed)
	})
	l.maxOpenCount.Store(max(int64(len(l.sockets)), l.maxOpenCount.Load()))
	return socket, nil
}

func startEndpoint(t *testing.T, options s3.Options) *endpoint {
	e := &endpoint{t: t, ctx: t.Context(), cluster: testcluster.New(t, testcluster.Options{Size: 3})}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	e.listener, e.address = &testListener{TCPListener: listener.(*net.TCPListener)}, listener.Addr().String()
	e.url = "http://" + e.address
	if options.TLSCertificateFile != "" {
		certificate, err := os.ReadFile(options.TLSCertificateFile)
		require.NoError(t, err)
		e.url, e.tlsConfig = "https://"+e.address, &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
		e.tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	// The race detector stops this process for over 200 ms at a time. test/clients pauses real nodes.
	options.IgnorePauses = true
	e.server, err = s3.NewServer(e.cluster.Nodes[0].GetCatalog(), options)
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- e.server.Serve(e.listener) }()
	e.httpClient = e.newHTTPClient()
	t.Cleanup(func() {
		e.httpClient.CloseIdleConnections()
		ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
		defer cancel()
		require.NoError(t, e.server.Shutdown(ctx))
		require.NoError(t, <-served)
	})
	e.Client = e.newClient(rootCredentials)
	require.NoError(t, e.cluster.Nodes[0].GetCatalog().CreateBucket(e.ctx, testcluster.NewRootCaller(), *bucket))
	return e
}

// newHTTPClient returns a client with its own connections. Like testListener, it buffers little of a response.
func (e *endpoint) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: e.tlsConfig.Clone(), DisableCompression: true, ExpectContinueTimeout: waitTimeout,
		ForceAttemptHTTP2: e.usesHTTP2, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 128 << 10},
		// Every host name, virtual hosts included, reaches the test's own listener.
		DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", e.address) },
	}}
}

// startProtocolEndpoint takes "http", "https" or "h2". Raw connections always use HTTP/1.1.
func startProtocolEndpoint(t *testing.T, protocol string, options s3.Options) *endpoint {
	if protocol != "http" {
		files := writeCertificate(t, t.TempDir(), 1)
		options.TLSCertificateFile, options.TLSKeyFile = files.TLSCertificateFile, files.TLSKeyFile
	}
	e := startEndpoint(t, options)
	e.usesHTTP2 = protocol == "h2"
	e.httpClient = e.newHTTPClient()
	e.Client = e.newClient(rootCredentials)
	return e
}

func runWithEachProtocol(t *testing.T, test func(t *testing.T, protocol string)) {
	t.Parallel()
	for _, protocol := range []string{"http", "https", "h2"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			test(t, protocol)
		})
	}
}

// runWithBothSchemes exists because the SDK's payload mode depends on the scheme. It also covers both HTTP versions.
func runWithBothSchemes(t *testing.T, test func(t *testing.T, e *endpoint)) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) { test(t, startProtocolEndpoint(t, protocol, s3.Options{})) })
}

// writeCertificate returns the options that use the new self-signed certificate.
func writeCertificate(t *testing.T, directory string, serial int64) s3.Options {
	private := ed25519.NewKeyFromSeed(makeBody(ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	certificate, err := x509.CreateCertificate(nil, template, template, private.Public(), private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	options := s3.Options{TLSCertificateFile: filepath.Join(directory, "certificate.pem"), TLSKeyFile: filepath.Join(directory, "key.pem")}
	require.NoError(t, os.WriteFile(options.TLSCertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	require.NoError(t, os.WriteFile(options.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return options
}

// makeBody returns pseudorandom bytes that depend only on size.
func makeBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(body)
	return body
}

// newClient returns an anonymous client if key is zero.
func (e *endpoint) newClient(key aws.Credentials) *sdk.Client {
	options := sdk.Options{
		BaseEndpoint: &e.url, Region: region, UsePathStyle: true, HTTPClient: e.httpClient, Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}
	if key.AccessKeyID != "" {
		options.Credentials = credentials.StaticCredentialsProvider{Value: key}
	}
	return sdk.New(options)
}

func (e *endpoint) createAccessKey(rights map[string]catalog.Right) aws.Credentials {
	key, err := e.cluster.Nodes[1].GetCatalog().CreateAccessKey(e.ctx, catalog.AccessKey{Name: "test", Rights: rights})
	require.NoError(e.t, err)
	return aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
}

// putBytes returns the ETag.
func (e *endpoint) putBytes(key string, body []byte) string {
	e.t.Helper()
	output, err := e.PutObject(e.ctx, &sdk.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(body)})
	require.NoError(e.t, err, "key %q", key)
	return *output.ETag
}

func (e *endpoint) requireContent(key string, expected []byte) *sdk.GetObjectOutput {
	e.t.Helper()
	output, err := e.GetObject(e.ctx, &sdk.GetObjectInput{Bucket: bucket, Key: &key})
	require.NoError(e.t, err, "key %q", key)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	require.NoError(e.t, err)
	require.True(e.t, bytes.Equal(expected, actual), "key %q has other content: %d bytes, expected %d", key, len(actual), len(expected))
	return output
}

func (e *endpoint) requireAbsent(key string) {
	e.t.Helper()
	_, err := e.GetObject(e.ctx, &sdk.GetObjectInput{Bucket: bucket, Key: &key})
	requireErrorCode(e.t, "NoSuchKey", err)
}

func requireErrorCode(t *testing.T, expected string, err error) {
	t.Helper()
	var apiError smithy.APIError
	require.ErrorAs(t, err, &apiError)
	require.Equal(t, expected, apiError.ErrorCode(), apiError.ErrorMessage())
}

// newRequest takes headers as alternating names and values.
func (e *endpoint) newRequest(method, target, body string, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(e.ctx, method, e.url+target, bytes.NewReader([]byte(body)))
	require.NoError(e.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	return request
}

// signRequest uses the SDK's signer, not package sigv4.
func (e *endpoint) signRequest(request *http.Request, key aws.Credentials) *http.Request {
	if request.Header.Get("x-amz-content-sha256") == "" {
		request.Header.Set("x-amz-content-sha256", sigv4.UnsignedPayload)
	}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	require.NoError(e.t, signer.SignHTTP(e.ctx, key, request, request.Header.Get("x-amz-content-sha256"), "s3", region, time.Now()))
	return request
}

// presignRequest signs request in its query, which must have X-Amz-Expires.
func (e *endpoint) presignRequest(request *http.Request, key aws.Credentials) *http.Request {
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	signedURL, header, err := signer.PresignHTTP(e.ctx, key, request, sigv4.UnsignedPayload, "s3", region, time.Now())
	require.NoError(e.t, err)
	request.URL, err = url.Parse(signedURL)
	require.NoError(e.t, err)
	request.Header = header
	return request
}

type response struct {
	status int
	header http.Header
	body   string
	// code is the S3 error code, if any.
	code string
}

func readResponse(t *testing.T, raw *http.Response) response {
	t.Helper()
	defer raw.Body.Close()
	body, err := io.ReadAll(raw.Body)
	require.NoError(t, err)
	var document struct {
		Code      string
		RequestID string `xml:"RequestId"`
	}
	if raw.StatusCode >= 400 && len(body) > 0 && raw.Header.Get("Content-Type") == "application/xml" {
		require.NoError(t, xml.Unmarshal(body, &document))
		require.Equal(t, raw.Header.Get("x-amz-request-id"), document.RequestID)
	}
	if raw.StatusCode != http.StatusContinue {
		require.NotEmpty(t, raw.Header.Get("x-amz-request-id"))
	}
	return response{raw.StatusCode, raw.Header, string(body), document.Code}
}

func (e *endpoint) send(request *http.Request) response {
	e.t.Helper()
	raw, err := e.httpClient.Do(request)
	require.NoError(e.t, err)
	require.Equal(e.t, e.usesHTTP2, raw.ProtoMajor == 2)
	return readResponse(e.t, raw)
}

// sendSigned sends a request with the root key.
func (e *endpoint) sendSigned(method, target, body string, headers ...string) response {
	e.t.Helper()
	return e.send(e.signRequest(e.newRequest(method, target, body, headers...), rootCredentials))
}

// connection sends bytes that an HTTP client would not.
type connection struct {
	net.Conn
	e      *endpoint
	reader *bufio.Reader
}

func (e *endpoint) connect() *connection {
	socket, err := net.Dial("tcp", e.address)
	require.NoError(e.t, err)
	require.NoError(e.t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	if e.tlsConfig != nil {
		socket = tls.Client(socket, e.tlsConfig)
	}
	e.t.Cleanup(func() { socket.Close() })
	return &connection{socket, e, bufio.NewReader(socket)}
}

func (c *connection) sendText(text string) {
	c.e.t.Helper()
	_, err := io.WriteString(c, text)
	require.NoError(c.e.t, err)
}

// sendHeaders sends a signed request without its body.
func (c *connection) sendHeaders(key aws.Credentials, method, target string, headers ...string) {
	request := c.e.signRequest(c.e.newRequest(method, target, "", headers...), key)
	text := bytes.NewBufferString(method + " " + target + " HTTP/1.1\r\nHost: " + c.e.address + "\r\n")
	require.NoError(c.e.t, request.Header.Write(text))
	c.sendText(text.String() + "\r\n")
}

func (c *connection) receiveResponse() response {
	c.e.t.Helper()
	raw, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.e.t, err)
	return readResponse(c.e.t, raw)
}

// waitUntilClosed returns what arrives before the server closes the connection.
func (c *connection) waitUntilClosed() string {
	c.e.t.Helper()
	rest, err := io.ReadAll(c.reader)
	require.NotErrorIs(c.e.t, err, os.ErrDeadlineExceeded)
	return string(rest)
}
