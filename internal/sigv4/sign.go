// Package sigv4 computes and verifies S3 request signatures: Signature Version
// 4 in headers, presigned URLs and aws-chunked bodies, and Version 2 in
// presigned URLs. It depends on no HTTP library.
package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// Constants of the protocol.
const (
	Algorithm  = "AWS4-HMAC-SHA256"
	TimeFormat = "20060102T150405Z"

	scopeSuffix = "/s3/aws4_request"
)

// Values of x-amz-content-sha256 other than the hexadecimal hash of a body.
const (
	UnsignedPayload          = "UNSIGNED-PAYLOAD"
	StreamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	StreamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	StreamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// EmptyPayloadHash is the hexadecimal SHA-256 of zero bytes.
const EmptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// Field is a header or a query parameter.
type Field struct{ Name, Value string }

// Fields is a short list that is searched linearly.
type Fields []Field

// Lookup returns the first value with that name.
func (f Fields) Lookup(name string) (value string, found bool) {
	for index := range f {
		if f[index].Name == name {
			return f[index].Value, true
		}
	}
	return "", false
}

// Get returns the first value with that name, or "".
func (f Fields) Get(name string) string {
	value, _ := f.Lookup(name)
	return value
}

// Has reports whether a field has that name.
func (f Fields) Has(name string) bool {
	_, found := f.Lookup(name)
	return found
}

// Request is the part of an HTTP request that a signature covers.
type Request struct {
	Method string
	// Path is percent-encoded, as in the request line.
	Path string
	// Query is decoded.
	Query Fields
	// Headers have lower-case names and include host.
	Headers Fields
}

// Signature is a hexadecimal Version 4 signature.
type Signature [2 * sha256.Size]byte

// Key is the signing key of one secret, day and region. It is safe for
// concurrent use, and signs without allocating.
type Key struct {
	scope   string
	signers sync.Pool
}

type signer struct {
	mac    hash.Hash
	buffer []byte
}

// DeriveKey returns the key for date, which has the form YYYYMMDD.
func DeriveKey(secret, date, region string) *Key {
	material := []byte("AWS4" + secret)
	for _, element := range []string{date, region, "s3", "aws4_request"} {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(element))
		material = mac.Sum(nil)
	}
	key := &Key{scope: date + "/" + region + scopeSuffix}
	key.signers.New = func() any {
		return &signer{mac: hmac.New(sha256.New, material), buffer: make([]byte, 0, 512)}
	}
	return key
}

// GetScope returns the credential scope, DATE/REGION/s3/aws4_request.
func (k *Key) GetScope() string { return k.scope }

// SignCanonicalRequest signs a canonical request. timestamp is in TimeFormat.
func (k *Key) SignCanonicalRequest(timestamp string, canonicalRequest []byte) Signature {
	return k.signDigest(Algorithm, timestamp, sha256.Sum256(canonicalRequest))
}

// SignChunk signs one chunk of an aws-chunked body. previous is the signature of the chunk before it, or of the request.
func (k *Key) SignChunk(timestamp string, previous Signature, data []byte) Signature {
	return k.signDigest(chunkAlgorithm, timestamp, sha256.Sum256(data), string(previous[:]), EmptyPayloadHash)
}

// signDigest signs the lines algorithm, timestamp, scope, extraLines and digest.
func (k *Key) signDigest(algorithm, timestamp string, digest [sha256.Size]byte, extraLines ...string) (signature Signature) {
	state := k.signers.Get().(*signer)
	message := appendLines(state.buffer[:0], algorithm, timestamp, k.scope)
	message = hex.AppendEncode(appendLines(message, extraLines...), digest[:])
	state.mac.Reset()
	state.mac.Write(message)
	hex.Encode(signature[:], state.mac.Sum(message[:0]))
	k.signers.Put(state)
	return signature
}

// AppendAuthorization appends the value of the Authorization header for
// request. signedHeaders is a sorted list of names separated by semicolons.
func (k *Key) AppendAuthorization(buffer []byte, accessKeyID string, request *Request, signedHeaders string) []byte {
	start := len(buffer)
	buffer = AppendCanonicalRequest(buffer, request, signedHeaders, request.Headers.Get("x-amz-content-sha256"))
	signature := k.SignCanonicalRequest(request.Headers.Get("x-amz-date"), buffer[start:])
	buffer = buffer[:start]
	for _, text := range [...]string{Algorithm, " Credential=", accessKeyID, "/", k.scope, ", SignedHeaders=", signedHeaders, ", Signature="} {
		buffer = append(buffer, text...)
	}
	return append(buffer, signature[:]...)
}

// AppendCanonicalRequest appends the canonical form of request.
func AppendCanonicalRequest(buffer []byte, request *Request, signedHeaders, payloadHash string) []byte {
	return appendCanonicalRequest(buffer, request, signedHeaders, payloadHash, compareFields)
}

func compareNames(a, b Field) int { return strings.Compare(a.Name, b.Name) }

func compareFields(a, b Field) int {
	return cmp.Or(compareNames(a, b), strings.Compare(a.Value, b.Value))
}

func appendCanonicalRequest(buffer []byte, request *Request, signedHeaders, payloadHash string, compareParameters func(a, b Field) int) []byte {
	buffer = appendLines(buffer, request.Method, request.Path)
	buffer = append(appendCanonicalQuery(buffer, request.Query, compareParameters), '\n')
	for name := range strings.SplitSeq(signedHeaders, ";") {
		buffer = appendCanonicalHeader(buffer, name, request.Headers)
	}
	return append(appendLines(buffer, "", signedHeaders), payloadHash...)
}

func appendLines(buffer []byte, lines ...string) []byte {
	for _, line := range lines {
		buffer = append(append(buffer, line...), '\n')
	}
	return buffer
}

// isFreeTextHeader reports whether a signature of the header name may ignore Unicode spaces, as SDKs do. One before
// a Range would make it invalid, and select the whole object.
func isFreeTextHeader(name string) bool {
	return strings.HasPrefix(name, "x-amz-meta-") || name == "content-disposition"
}

func isSpaceOrTab(character rune) bool { return character == ' ' || character == '\t' }

// collapseUnicodeSpaces returns request with its free text as botocore and minio-go sign it.
func collapseUnicodeSpaces(request Request) *Request {
	request.Headers = slices.Clone(request.Headers)
	for index, header := range request.Headers {
		if isFreeTextHeader(header.Name) {
			request.Headers[index].Value = strings.Join(strings.Fields(header.Value), " ")
		}
	}
	return &request
}

// getSpacePredicate selects the characters that a signature ignores at the ends of the header name.
func getSpacePredicate(name string) func(rune) bool {
	if isFreeTextHeader(name) {
		return unicode.IsSpace
	}
	return isSpaceOrTab
}

// appendCanonicalHeader appends a line with every value of the header name.
func appendCanonicalHeader(buffer []byte, name string, headers Fields) []byte {
	buffer = append(append(buffer, name...), ':')
	valueCount, isSpace := 0, getSpacePredicate(name)
	for _, header := range headers {
		if header.Name != name {
			continue
		}
		if valueCount++; valueCount > 1 {
			buffer = append(buffer, ',')
		}
		value := strings.TrimFunc(header.Value, isSpace)
		if strings.Contains(value, "  ") || strings.Contains(value, "\t") {
			value = strings.Join(strings.FieldsFunc(value, isSpaceOrTab), " ")
		}
		buffer = append(buffer, value...)
	}
	return append(buffer, '\n')
}

func appendCanonicalQuery(buffer []byte, query Fields, compare func(a, b Field) int) []byte {
	encoded := make(Fields, 0, 8)
	for _, parameter := range query {
		if parameter.Name != signatureParameter {
			encoded = append(encoded, Field{escape(parameter.Name, false), escape(parameter.Value, false)})
		}
	}
	slices.SortStableFunc(encoded, compare)
	for index, parameter := range encoded {
		if index > 0 {
			buffer = append(buffer, '&')
		}
		buffer = append(append(append(buffer, parameter.Name...), '='), parameter.Value...)
	}
	return buffer
}

// EscapePath percent-encodes every byte but slashes and unreserved characters.
func EscapePath(path string) string { return escape(path, true) }

func escape(text string, keepSlashes bool) string {
	const digits = "0123456789ABCDEF"
	var escaped []byte
	start := 0
	for index := range len(text) {
		c := text[index]
		if 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' ||
			c == '-' || c == '_' || c == '.' || c == '~' || c == '/' && keepSlashes {
			continue
		}
		escaped = append(append(escaped, text[start:index]...), '%', digits[c>>4], digits[c&15])
		start = index + 1
	}
	if start == 0 {
		return text
	}
	return string(escaped) + text[start:]
}
