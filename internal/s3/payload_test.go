package s3_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
	"plenum/internal/sigv4"
)

const hashedPayload = "hexadecimal SHA-256"

var payloadModes = []string{hashedPayload, sigv4.UnsignedPayload, sigv4.StreamingSigned, sigv4.StreamingSignedTrailer, sigv4.StreamingUnsignedTrailer}

// upload is a signed PUT whose encoded body a test can change.
type upload struct {
	request *http.Request
	encoded []byte
}

func computeHMAC(key []byte, message string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

// newUpload encodes body without the use of package sigv4. It declares a CRC32
// in the modes that have no other protection.
func (e *endpoint) newUpload(key aws.Credentials, mode string, body []byte, declaredSize int) upload {
	request := e.newRequest("PUT", "/tiles/key", "", "x-amz-content-sha256", mode)
	crc := base64.StdEncoding.EncodeToString(computeCRC32(body))
	hasTrailer, isSigned := strings.HasSuffix(mode, "TRAILER"), strings.Contains(mode, "HMAC")
	switch mode {
	case hashedPayload:
		request.Header.Set("x-amz-content-sha256", fmt.Sprintf("%x", sha256.Sum256(body)))
		return upload{e.signRequest(request, key), body}
	case sigv4.UnsignedPayload:
		request.Header.Set("x-amz-checksum-crc32", crc)
		return upload{e.signRequest(request, key), body}
	}
	request.Header.Set("x-amz-decoded-content-length", strconv.Itoa(declaredSize))
	if hasTrailer {
		request.Header.Set("x-amz-trailer", "x-amz-checksum-crc32")
	}
	_, signature, _ := strings.Cut(e.signRequest(request, key).Header.Get("Authorization"), "Signature=")
	timestamp := request.Header.Get("x-amz-date")
	scope := []string{timestamp[:8], region, "s3", "aws4_request"}
	signingKey := []byte("AWS4" + key.SecretAccessKey)
	for _, element := range scope {
		signingKey = computeHMAC(signingKey, element)
	}
	signNext := func(kind, hashes string) string {
		signature = fmt.Sprintf("%x", computeHMAC(signingKey, strings.Join([]string{"AWS4-HMAC-SHA256-" + kind, timestamp, strings.Join(scope, "/"), signature, hashes}, "\n")))
		return signature
	}
	var encoded []byte
	for _, chunk := range append(slices.Collect(slices.Chunk(body, 64<<10)), nil) {
		encoded = fmt.Appendf(encoded, "%x", len(chunk))
		if isSigned {
			encoded = append(encoded, ";chunk-signature="+signNext("PAYLOAD", fmt.Sprintf("%x\n%x", sha256.Sum256(nil), sha256.Sum256(chunk)))...)
		}
		if encoded = append(encoded, "\r\n"...); chunk != nil {
			encoded = fmt.Appendf(encoded, "%s\r\n", chunk)
		}
	}
	if trailer := "x-amz-checksum-crc32:" + crc; hasTrailer {
		if encoded = append(encoded, trailer+"\r\n"...); isSigned {
			encoded = append(encoded, "x-amz-trailer-signature:"+signNext("TRAILER", fmt.Sprintf("%x", sha256.Sum256([]byte(trailer+"\n"))))+"\r\n"...)
		}
	}
	return upload{request, append(encoded, "\r\n"...)}
}

func (e *endpoint) sendUpload(u upload) response {
	e.t.Helper()
	if len(u.encoded) > 0 {
		u.request.Body, u.request.ContentLength = io.NopCloser(bytes.NewReader(u.encoded)), int64(len(u.encoded))
	}
	if u.request.Header.Get("x-amz-content-sha256") == sigv4.StreamingUnsignedTrailer {
		u.request.ContentLength = -1
	}
	return e.send(u.request)
}

func TestEveryPayloadModeStoresTheDecodedBody(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	for _, mode := range payloadModes {
		for _, size := range []int{0, 1, 64 << 10, 300_000} {
			body := makeBody(size)
			actual := e.sendUpload(e.newUpload(rootCredentials, mode, body, size))
			require.Equal(t, http.StatusOK, actual.status, "%s, %d bytes: %s", mode, size, actual.body)
			e.requireContent("key", body)
		}
	}
}

func TestWrongSignatureIsRefusedInEveryPayloadMode(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		body := makeBody(100_000)
		for _, mode := range payloadModes {
			wrongSecret := aws.Credentials{AccessKeyID: rootCredentials.AccessKeyID, SecretAccessKey: "wrong"}
			require.Equal(t, "SignatureDoesNotMatch", e.sendUpload(e.newUpload(wrongSecret, mode, body, len(body))).code, mode)
			unknownKey := aws.Credentials{AccessKeyID: "UNKNOWN", SecretAccessKey: "wrong"}
			require.Equal(t, "InvalidAccessKeyId", e.sendUpload(e.newUpload(unknownKey, mode, body, len(body))).code, mode)

			anonymous := e.newUpload(rootCredentials, mode, body, len(body))
			anonymous.request.Header.Del("Authorization")
			require.Equal(t, "AccessDenied", e.sendUpload(anonymous).code, mode)
			extended := e.newUpload(rootCredentials, mode, body, len(body))
			extended.request.Header.Set("x-amz-meta-unsigned", "1")
			require.Equal(t, "AccessDenied", e.sendUpload(extended).code, mode)
		}
		e.requireAbsent("key")
	})
}

func TestChangedOrTruncatedUploadStoresNothing(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("original"))
	codes := []string{"XAmzContentSHA256Mismatch", "BadDigest", "SignatureDoesNotMatch", "SignatureDoesNotMatch", "BadDigest"}
	for _, size := range []int{100_000, 9 << 20} {
		for index, mode := range payloadModes {
			changed := e.newUpload(rootCredentials, mode, makeBody(size), size)
			changed.encoded[len(changed.encoded)-1000] ^= 1
			require.Equal(t, codes[index], e.sendUpload(changed).code, mode)
		}
	}
	body := makeBody(1000)
	for _, mode := range payloadModes[2:] {
		require.Equal(t, "IncompleteBody", e.sendUpload(e.newUpload(rootCredentials, mode, body, 999)).code, mode)
		require.Equal(t, "IncompleteBody", e.sendUpload(e.newUpload(rootCredentials, mode, body, 1001)).code, mode)
		for _, end := range []string{"\r\n0", "x-amz-checksum-crc32:", "x-amz-trailer-signature"} {
			truncated := e.newUpload(rootCredentials, mode, body, len(body))
			if index := bytes.LastIndex(truncated.encoded, []byte(end)); index >= 0 {
				truncated.encoded = truncated.encoded[:index]
				require.Contains(t, []int{400, 403}, e.sendUpload(truncated).status, "%s without %q", mode, end)
			}
		}
	}
	for _, test := range [][]string{
		{"BadDigest", "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg=="},
		{"InvalidDigest", "Content-MD5", "AAAA"},
		{"InvalidRequest", "x-amz-checksum-crc32", "AAAA"},
		{"InvalidRequest", "x-amz-checksum-crc32", "AAAAAA==", "x-amz-checksum-crc32c", "AAAAAA=="},
		{"InvalidRequest", "x-amz-trailer", "x-amz-checksum-crc32"},
		{"InvalidArgument", "x-amz-content-sha256", "STREAMING-OTHER"},
		{"MissingContentLength", "x-amz-content-sha256", sigv4.StreamingSigned},
	} {
		require.Equal(t, test[0], e.sendSigned("PUT", "/tiles/key", "content", test[1:]...).code, test)
	}
	for _, size := range []int{100_000, 9 << 20} {
		raw := e.connect()
		raw.sendHeaders(rootCredentials, "PUT", "/tiles/key", "Content-Length", strconv.Itoa(size))
		raw.sendText(string(makeBody(size - 1)))
		require.NoError(t, raw.Conn.(interface{ CloseWrite() error }).CloseWrite())
		require.Equal(t, "IncompleteBody", raw.receiveResponse().code)
	}
	e.requireContent("key", []byte("original"))
}
