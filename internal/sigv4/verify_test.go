package sigv4

import (
	"io"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

// The credentials, requests and signatures are the examples of the S3 API reference.
const (
	exampleKeyID      = "AKIAIOSFODNN7EXAMPLE"
	exampleSecret     = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
	exampleCredential = exampleKeyID + "/20130524/us-east-1/s3/aws4_request"
	exampleHost       = "examplebucket.s3.amazonaws.com"
	exampleTimestamp  = "20130524T000000Z"
)

var exampleTime = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)

func formatAuthorization(signedHeaders, signature string) string {
	return Algorithm + " Credential=" + exampleCredential + ", SignedHeaders=" + signedHeaders + ", Signature=" + signature
}

func newHeaderExample() *Request {
	return &Request{Method: "GET", Path: "/test.txt", Headers: Fields{
		{"host", exampleHost}, {"range", "bytes=0-9"}, {"x-amz-content-sha256", EmptyPayloadHash}, {"x-amz-date", exampleTimestamp},
		{"authorization", formatAuthorization("host;range;x-amz-content-sha256;x-amz-date", "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41")},
	}}
}

func newPresignedExample() *Request {
	return &Request{Method: "GET", Path: "/test.txt", Headers: Fields{{"host", exampleHost}}, Query: Fields{
		{"X-Amz-Expires", "86400"}, {"X-Amz-Algorithm", Algorithm}, {"X-Amz-Credential", exampleCredential}, {"X-Amz-Date", exampleTimestamp},
		{"X-Amz-SignedHeaders", "host"}, {"X-Amz-Signature", "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"},
	}}
}

func verifyRequest(verifier *Verifier, request *Request, secret string, now time.Time) (*Authorization, error) {
	authorization, err := Parse(request, now)
	if err != nil {
		return nil, err
	}
	return &authorization, verifier.Verify(request, &authorization, secret, "")
}

func TestSignatureCoversEveryElement(t *testing.T) {
	changes := map[string]func(*Request){
		"method":    func(r *Request) { r.Method = "PUT" },
		"path":      func(r *Request) { r.Path = "//test.txt" },
		"host":      func(r *Request) { r.Headers[0].Value = "other" },
		"query":     func(r *Request) { r.Query = append(r.Query, Field{"tagging", ""}) },
		"two hosts": func(r *Request) { r.Headers = append(r.Headers, Field{"host", "other"}) },
	}
	var verifier Verifier
	for _, newExample := range []func() *Request{newHeaderExample, newPresignedExample} {
		authorization, err := verifyRequest(&verifier, newExample(), exampleSecret, exampleTime)
		require.NoError(t, err)
		require.Equal(t, exampleKeyID, authorization.AccessKeyID)
		_, err = verifyRequest(&verifier, newExample(), "other secret", exampleTime)
		require.ErrorIs(t, err, ErrMismatch)
		for name, change := range changes {
			request := newExample()
			change(request)
			_, err = verifyRequest(&verifier, request, exampleSecret, exampleTime)
			require.ErrorIs(t, err, ErrMismatch, name)
		}

		request := newExample()
		request.Path = "/test%2Etxt"
		_, err = verifyRequest(&verifier, request, exampleSecret, exampleTime)
		require.NoError(t, err, "another encoding of the same path")
		request.Headers = append(request.Headers, Field{"x-amz-copy-source", "bucket/key"})
		_, err = verifyRequest(&verifier, request, exampleSecret, exampleTime)
		require.ErrorIs(t, err, ErrUnsignedHeader)
	}
	require.Len(t, verifier.keys, 1, "only a valid signature caches its key")
}

func TestSignatureTimeIsBounded(t *testing.T) {
	tooLong := newPresignedExample()
	tooLong.Query[0].Value = "604801"
	for _, test := range []struct {
		request  *Request
		offset   time.Duration
		expected error
	}{
		{newHeaderExample(), MaxClockSkew, nil},
		{newHeaderExample(), MaxClockSkew + time.Second, ErrClockSkew},
		{newHeaderExample(), -MaxClockSkew - time.Second, ErrClockSkew},
		{newPresignedExample(), 24 * time.Hour, nil},
		{newPresignedExample(), 24*time.Hour + time.Second, ErrExpired},
		{newPresignedExample(), -time.Hour, ErrClockSkew},
		{tooLong, 0, ErrMalformedQuery},
	} {
		_, err := Parse(test.request, exampleTime.Add(test.offset))
		require.ErrorIs(t, err, test.expected, "offset %v", test.offset)
	}
}

func TestVersion2PresignedURL(t *testing.T) {
	verify := func(seconds int64, extra ...Field) error {
		request := &Request{Method: "GET", Path: "/johnsmith/photos/puppy.jpg", Query: append(Fields{
			{"AWSAccessKeyId", exampleKeyID}, {"Signature", "NpgCjnDzrM+WFzoENXmpNDUsSn8="}, {"Expires", "1175139620"},
		}, extra...)}
		_, err := verifyRequest(new(Verifier), request, exampleSecret, time.Unix(seconds, 0))
		return err
	}
	require.NoError(t, verify(1175139620))
	require.ErrorIs(t, verify(1175139621), ErrExpired)
	for _, name := range []string{"tagging", "response-content-type", "X-Amz-Copy-Source"} {
		require.ErrorIs(t, verify(1175139620, Field{name, "value"}), ErrMismatch, name)
	}
	require.NoError(t, verify(1175139620-7*24*3600))
	require.ErrorIs(t, verify(1175139620-7*24*3600-901), ErrMalformedQuery)
}

func TestAppendAuthorizationMatchesExample(t *testing.T) {
	request := newHeaderExample()
	key := DeriveKey(exampleSecret, "20130524", "us-east-1")
	actual := key.AppendAuthorization([]byte("prefix "), exampleKeyID, request, "host;range;x-amz-content-sha256;x-amz-date")
	require.Equal(t, "prefix "+request.Headers.Get("authorization"), string(actual))
}

func TestKeyCacheIsBounded(t *testing.T) {
	var verifier Verifier
	for index := range maxCachedKeys + 1 {
		verifier.addKey(keyID{region: strconv.Itoa(index)}, nil)
	}
	require.LessOrEqual(t, len(verifier.keys), maxCachedKeys)
}

func formatExampleChunks(signatures ...string) string {
	return "10000;chunk-signature=" + signatures[0] + "\r\n" + strings.Repeat("a", 65536) + "\r\n" +
		"400;chunk-signature=" + signatures[1] + "\r\n" + strings.Repeat("a", 1024) + "\r\n" +
		"0;chunk-signature=" + signatures[2] + "\r\n"
}

func TestSignedChunksDetectEveryChange(t *testing.T) {
	for _, test := range []struct {
		mode, seed, body string
		trailers         Fields
	}{
		{StreamingSigned, "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9", formatExampleChunks(
			"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
			"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
			"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9"), nil},
		{StreamingSignedTrailer, "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e", formatExampleChunks(
			"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
			"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
			"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992") +
			"x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n",
			Fields{{"x-amz-checksum-crc32c", "sOO8/Q=="}}},
	} {
		authorization := Authorization{PayloadHash: test.mode, timestamp: exampleTimestamp, signature: test.seed}
		_, err := authorization.NewChunkReader(nil)
		require.ErrorIs(t, err, ErrUnsupported, "the request is not verified yet")
		authorization.key = DeriveKey(exampleSecret, "20130524", "us-east-1")
		decode := func(body string) ([]byte, Fields, error) {
			reader, err := authorization.NewChunkReader(iotest.HalfReader(strings.NewReader(body)))
			require.NoError(t, err)
			data, err := io.ReadAll(reader)
			return data, reader.GetTrailers(), err
		}
		data, trailers, err := decode(test.body + "\r\n")
		require.NoError(t, err)
		require.Equal(t, strings.Repeat("a", 66560), string(data))
		require.Equal(t, test.trailers, trailers)

		for index := 0; index < len(test.body); index++ {
			if index == 200 {
				index = 65600
			}
			_, _, err = decode(test.body[:index])
			require.Error(t, err, "truncated at %d", index)
			_, _, err = decode(test.body[:index] + "!" + test.body[index+1:])
			require.Error(t, err, "changed at %d", index)
		}
	}
}

func FuzzChunkReader(f *testing.F) {
	f.Add("3\r\nabc\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n")
	f.Add("7fffffffffffffff;chunk-signature=0\r\nabc")
	key := DeriveKey(exampleSecret, "20130524", "us-east-1")
	f.Fuzz(func(t *testing.T, body string) {
		for _, mode := range []string{StreamingUnsignedTrailer, StreamingSigned, StreamingSignedTrailer} {
			reader, err := (&Authorization{PayloadHash: mode, key: key}).NewChunkReader(strings.NewReader(body))
			require.NoError(t, err)
			data, err := io.ReadAll(reader)
			require.LessOrEqual(t, len(data), len(body))
			require.True(t, err != nil || mode == StreamingUnsignedTrailer, "accepted chunks without a valid signature")
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(newHeaderExample().Headers.Get("authorization"), exampleTimestamp, "", "/test.txt")
	f.Add("", exampleTimestamp, "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential="+exampleCredential+
		"&X-Amz-Date="+exampleTimestamp+"&X-Amz-Expires=9&X-Amz-SignedHeaders=host;x-amz-date&X-Amz-Signature=0", "/%zz")
	f.Add("", "", "AWSAccessKeyId=a&Expires=9999999999&Signature=b&x-amz-a=1&x-amz-a=2", "/bucket")
	f.Fuzz(func(t *testing.T, header, timestamp, query, path string) {
		request := &Request{Method: "GET", Path: path, Headers: Fields{{"host", exampleHost}, {"x-amz-content-sha256", UnsignedPayload}, {"x-amz-date", timestamp}}}
		if header != "" {
			request.Headers = append(request.Headers, Field{"authorization", header})
		}
		for parameter := range strings.SplitSeq(query, "&") {
			name, value, _ := strings.Cut(parameter, "=")
			request.Query = append(request.Query, Field{name, value})
		}
		_, err := verifyRequest(new(Verifier), request, "a secret that signed nothing", exampleTime)
		require.Error(t, err)
		decoded, err := url.PathUnescape(EscapePath(path))
		require.NoError(t, err)
		require.Equal(t, path, decoded)
	})
}

func BenchmarkVerify(b *testing.B) {
	request := newHeaderExample()
	var verifier Verifier
	b.ReportAllocs()
	for b.Loop() {
		authorization, _ := Parse(request, exampleTime)
		if err := verifier.Verify(request, &authorization, exampleSecret, ""); err != nil {
			b.Fatal(err)
		}
	}
}
