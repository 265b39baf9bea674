package client

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"time"
)

// signer holds one connection's SigV4 state and buffers.
type signer struct {
	unixSecond    int64
	timestamp     []byte
	scope         string
	mac           hash.Hash
	payloadDigest hash.Hash
	host          []byte
	payloadHash   []byte
	signedNames   []byte
	authorization []byte
	scratch       []byte
}

func (signer *signer) updateTime(options *Options, now time.Time) {
	if now.Unix() == signer.unixSecond {
		return
	}
	signer.unixSecond = now.Unix()
	signer.timestamp = now.UTC().AppendFormat(signer.timestamp[:0], "20060102T150405Z")
	if signer.mac != nil && signer.scope[:8] == string(signer.timestamp[:8]) {
		return
	}
	signer.scope = string(signer.timestamp[:8]) + "/" + options.Region + "/s3/aws4_request"
	signer.mac = hmac.New(sha256.New, []byte("AWS4"+options.SecretKey))
	for part := range strings.SplitSeq(signer.scope, "/") {
		signer.mac.Write([]byte(part))
		signer.mac = hmac.New(sha256.New, signer.mac.Sum(nil))
	}
}

// signRequest appends the host header to headers and, unless request is anonymous, the SigV4 headers.
func (signer *signer) signRequest(headers []Header, request *Request, host string, options *Options, now time.Time) []Header {
	signer.host = append(signer.host[:0], host...)
	headers = append(headers, Header{"host", signer.host})
	if request.IsAnonymous {
		return headers
	}
	signer.updateTime(options, now)
	signer.payloadHash = append(signer.payloadHash[:0], "UNSIGNED-PAYLOAD"...)
	if options.SignPayload && request.Body != nil {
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
	canonicalHash := sha256.Sum256(canonical)

	stringToSign := append(append(append(canonical[:0], "AWS4-HMAC-SHA256\n"...), signer.timestamp...), '\n')
	stringToSign = hex.AppendEncode(append(append(stringToSign, signer.scope...), '\n'), canonicalHash[:])
	signer.mac.Reset()
	signer.mac.Write(stringToSign)
	signer.scratch = signer.mac.Sum(stringToSign[:0])

	value := append(append(signer.authorization[:0], "AWS4-HMAC-SHA256 Credential="...), options.AccessKey...)
	value = append(append(append(append(value, '/'), signer.scope...), ", SignedHeaders="...), signer.signedNames[1:]...)
	signer.authorization = hex.AppendEncode(append(value, ", Signature="...), signer.scratch)
	return append(headers, Header{"authorization", signer.authorization})
}
