package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
)

var mixedBodySizes = []int{1, 2047, 2049, smallBufferBytes, smallBufferBytes + 1, pieceBytes, pieceBytes + 1, chunkBytes, chunkBytes + 1, 700_000}

// getMixedBody returns the body of the request with that number, which is a range of source.
func getMixedBody(source []byte, number int) []byte {
	return source[number:][:mixedBodySizes[number%len(mixedBodySizes)]]
}

// answerUnreliably keeps its connection after a whole response, and breaks a quarter of its attempts at any step.
func answerUnreliably(t *testing.T, source []byte, a *fakeAttempt) {
	number, _ := strconv.Atoi(filepath.Base(a.URL.Path))
	content, mustFail := getMixedBody(source, number), rand.N(4) == 0
	if a.Method == http.MethodPut {
		if mustFail {
			_, _ = io.CopyN(io.Discard, a.Body, rand.N(int64(len(content))))
			a.closeConnection()
		} else if received, err := io.ReadAll(a.Body); err == nil {
			assert.True(t, bytes.Equal(content, received), "request %d: expected %d bytes, got %d or other ones", number, len(content), len(received))
			fmt.Fprintf(a.ResponseWriter, "%x", sha256.Sum256(received))
		}
		return
	}
	_, offset, _ := gatewayprotocol.ParseResume(a.getHeader(gatewayprotocol.ResumeHeader))
	if content = content[offset:]; number%3 > 0 {
		a.ResponseWriter.Header().Set(gatewayprotocol.ResumeHeader, "token")
	}
	a.ResponseWriter.Header().Set("Content-Length", strconv.Itoa(len(content)))
	a.ResponseWriter.Header().Set("ETag", strconv.Itoa(number))
	if mustFail {
		content = content[:rand.N(len(content))]
	}
	_, _ = a.ResponseWriter.Write(content)
}

// createTLSOptions returns the options of a gateway with HTTPS, and the configuration of its clients.
func createTLSOptions(t *testing.T) (Options, *tls.Config) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "gateway.pem")
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	return Options{TLSCertificateFile: path, TLSKeyFile: path}, &tls.Config{RootCAs: authorities}
}

// sendMixedRequest reports whether the request has succeeded. It may fail, but every byte with the status 200 must be its own.
func sendMixedRequest(t *testing.T, client *http.Client, url string, source []byte, number int) bool {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if rand.N(8) == 0 {
		defer time.AfterFunc(rand.N(5*time.Millisecond), cancel).Stop()
	}
	expected, body := getMixedBody(source, number), io.Reader(nil)
	method := [...]string{http.MethodGet, http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPut}[rand.N(5)]
	if method == http.MethodPut {
		if body = bytes.NewReader(expected); rand.N(2) == 0 {
			body = io.MultiReader(body) // The length is then unknown.
		}
		expected = fmt.Appendf(nil, "%x", sha256.Sum256(expected))
	}
	request, _ := http.NewRequestWithContext(ctx, method, fmt.Sprintf("%s/tiles/%d", url, number), body)
	if body != nil && rand.N(2) == 0 {
		request.Header.Set("Expect", continueExpectation)
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		assert.True(t, response.StatusCode == http.StatusServiceUnavailable || ctx.Err() != nil, "%s %d: %s", method, number, response.Status)
		return false
	}
	assert.EqualValues(t, len(expected), response.ContentLength, "%s %d", method, number)
	if method != http.MethodPut {
		assert.Equal(t, strconv.Itoa(number), response.Header.Get("ETag"))
	}
	if rand.N(16) == 0 {
		time.Sleep(30 * time.Millisecond) // The transport calls ReleaseBuffer.
	}
	actual, err := io.ReadAll(response.Body)
	assert.True(t, bytes.HasPrefix(expected, actual), "%s %d has wrong bytes", method, number)
	assert.True(t, err != nil || method == http.MethodHead || len(actual) == len(expected), "%s %d ends early without an error", method, number)
	return err == nil
}

// Buffers and node connections are reused while nodes fail, clients disconnect and memory is scarce.
func TestConcurrentClientsGetOnlyTheirOwnBytes(t *testing.T) {
	const clientCount, requestCount = 16, 400
	source := generateContent(1 << 20)
	for _, protocol := range []string{"HTTP", "HTTPS", "HTTP2"} {
		t.Run(protocol, func(t *testing.T) {
			options, scheme := Options{}, "http://"
			clientTransport := &http.Transport{ExpectContinueTimeout: testTimeout, MaxIdleConnsPerHost: clientCount, ForceAttemptHTTP2: protocol == "HTTP2"}
			if protocol != "HTTP" {
				options, clientTransport.TLSClientConfig = createTLSOptions(t)
				scheme = "https://"
			}
			options.BufferBytes = 3 << 20
			c := startCluster(t, 3, options, func(a *fakeAttempt) { answerUnreliably(t, source, a) })
			c.client.Transport = clientTransport
			var clients sync.WaitGroup
			deadline := time.Now().Add(3 * testTimeout)
			for first := range clientCount {
				clients.Go(func() {
					for number := first; number < requestCount; number += clientCount {
						for !sendMixedRequest(t, c.client, scheme+c.address, source, number) {
							if t.Failed() || !assert.True(t, time.Now().Before(deadline), "request %d never succeeds", number) {
								return
							}
						}
					}
				})
			}
			clients.Wait()
		})
	}
}
