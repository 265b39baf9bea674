package client

import (
	"bytes"
	"encoding/base64"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/sigv4"
)

// newChunkVerifier returns a handler that requires a signed request with content as its aws-chunked body.
func newChunkVerifier(t *testing.T, content []byte, payloadMode string) http.HandlerFunc {
	return func(_ http.ResponseWriter, received *http.Request) {
		request := &sigv4.Request{Method: received.Method, Path: received.URL.Path, Headers: sigv4.Fields{{Name: "host", Value: received.Host}}}
		for name, values := range received.Header {
			request.Headers = append(request.Headers, sigv4.Field{Name: strings.ToLower(name), Value: values[0]})
		}
		authorization, err := sigv4.Parse(request, time.Now())
		if !assert.NoError(t, err) || !assert.NoError(t, new(sigv4.Verifier).Verify(request, &authorization, "secret", "")) {
			return
		}
		assert.Equal(t, payloadMode, authorization.PayloadHash)
		chunks, err := authorization.NewChunkReader(received.Body)
		assert.NoError(t, err)
		checksum := crc32.NewIEEE()
		decoded, err := io.ReadAll(io.TeeReader(chunks, checksum))
		assert.NoError(t, err)
		assert.True(t, bytes.Equal(content, decoded), "the body of %d bytes differs", len(content))
		if payloadMode == sigv4.StreamingUnsignedTrailer {
			assert.Equal(t, base64.StdEncoding.EncodeToString(checksum.Sum(nil)), chunks.GetTrailers().Get(trailerName))
		}
	}
}

func TestChunkedBodiesHaveTheirDeclaredLengthAndSignatures(t *testing.T) {
	for isSigned, payloadMode := range map[bool]string{true: sigv4.StreamingSigned, false: sigv4.StreamingUnsignedTrailer} {
		for _, size := range []int{0, 1, payloadChunkBytes, payloadChunkBytes + 17, 3 * chunkSize} {
			content := bytes.Repeat([]byte("content"), size)[:size]
			server := httptest.NewServer(newChunkVerifier(t, content, payloadMode))
			endpoint, err := ParseEndpoint(server.URL, nil)
			require.NoError(t, err)
			connection := newHTTP1Connection(endpoint, &Options{
				Credentials: NewCredentials("key", "secret", "us-east-1"), SignPayload: isSigned, ChunkPayload: true, Timeout: time.Minute,
			})
			for range 2 { // A wrong Content-Length would break the second request.
				body := io.NewSectionReader(bytes.NewReader(content), 0, int64(size))
				require.NoError(t, connection.SendRequest(&Request{Method: http.MethodPut, Path: []byte("/bucket/key"), Body: body}))
				require.NoError(t, connection.ReadBody(func([]byte) {}))
				require.Equal(t, http.StatusOK, connection.GetStatus())
			}
			connection.Close()
			server.Close()
		}
	}
}
