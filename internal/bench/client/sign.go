package client

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/sigv4"
)

// signerPool keeps a few signers in the CPU caches, instead of a cold one per connection.
var signerPool = sync.Pool{New: func() any { return new(signer) }}

// signer holds the buffers of one request's headers. It builds the canonical request itself, because sigv4.Request holds
// strings, which would cost an allocation per request.
type signer struct {
	headers       []Header
	timestamp     []byte
	payloadDigest hash.Hash
	host          []byte
	payloadHash   []byte
	signedNames   []byte
	authorization []byte
	scratch       []byte
	// state and signature are those of the latest request.
	state     *signingState
	signature sigv4.Signature
}

// signingState is what all connections sign with during one second.
type signingState struct {
	unixSecond int64
	timestamp  string
	key        *sigv4.Key
}

// Credentials sign requests. They are safe for concurrent use.
type Credentials struct {
	accessKey, secretKey, region string
	state                        atomic.Pointer[signingState]
}

// NewCredentials returns the credentials of one access key in one region.
func NewCredentials(accessKey, secretKey, region string) *Credentials {
	return &Credentials{accessKey: accessKey, secretKey: secretKey, region: region}
}

func (credentials *Credentials) getState(now time.Time) *signingState {
	state := credentials.state.Load()
	if state == nil || state.unixSecond != now.Unix() {
		timestamp := now.UTC().Format(sigv4.TimeFormat)
		state = &signingState{now.Unix(), timestamp, sigv4.DeriveKey(credentials.secretKey, timestamp[:8], credentials.region)}
		credentials.state.Store(state)
	}
	return state
}

// signRequest appends the host header to headers and, unless request is anonymous, the SigV4 headers.
func (signer *signer) signRequest(headers []Header, request *Request, host string, options *Options, now time.Time) []Header {
	signer.host = append(signer.host[:0], host...)
	headers = append(headers, Header{"host", signer.host})
	if request.IsAnonymous || options.Credentials == nil {
		return headers
	}
	state := options.Credentials.getState(now)
	signer.timestamp = append(signer.timestamp[:0], state.timestamp...)
	signer.payloadHash = append(signer.payloadHash[:0], sigv4.UnsignedPayload...)
	if isChunked(request, options) {
		headers = signer.declareChunks(headers, request.Body.Size(), options.SignPayload)
	} else if options.SignPayload && request.Body != nil {
		if signer.payloadDigest == nil {
			signer.payloadDigest = sha256.New()
		}
		signer.scratch = AppendDigest(signer.scratch[:0], signer.payloadDigest, request.Body)
		signer.payloadHash = hex.AppendEncode(signer.payloadHash[:0], signer.scratch)
	}
	headers = append(headers, Header{"x-amz-content-sha256", signer.payloadHash}, Header{"x-amz-date", signer.timestamp})
	slices.SortFunc(headers, func(first, second Header) int { return strings.Compare(first.Name, second.Name) })

	canonical := append(append(signer.scratch[:0], request.Method...), '\n')
	canonical = append(append(canonical, request.Path...), '\n')
	canonical = append(append(canonical, request.Query...), '\n')
	signer.signedNames = signer.signedNames[:0]
	for _, header := range headers {
		canonical = append(append(append(append(canonical, header.Name...), ':'), header.Value...), '\n')
		signer.signedNames = append(append(signer.signedNames, ';'), header.Name...)
	}
	canonical = append(append(append(append(canonical, '\n'), signer.signedNames[1:]...), '\n'), signer.payloadHash...)
	signer.scratch = canonical
	signer.state, signer.signature = state, state.key.SignCanonicalRequest(state.timestamp, canonical)

	value := append(append(signer.authorization[:0], sigv4.Algorithm+" Credential="...), options.Credentials.accessKey...)
	value = append(append(append(append(value, '/'), state.key.GetScope()...), ", SignedHeaders="...), signer.signedNames[1:]...)
	signer.authorization = append(append(value, ", Signature="...), signer.signature[:]...)
	return append(headers, Header{"authorization", signer.authorization})
}
