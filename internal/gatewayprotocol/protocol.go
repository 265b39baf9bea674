// Package gatewayprotocol defines what a gateway and a node add to HTTP/1.1 on the node's S3 port. It does no I/O.
//
// A gateway forwards each request unchanged, and adds ClientHeader. Any client may do the same, and gains nothing by it:
// the node authenticates the request as usual, and tokens have a MAC whose key only nodes hold.
//
// # Release
//
// Before the node sends a version of a write to any replica, it sends an offer: an interim response with InterimStatus
// and OfferHeader. The gateway then checks that its client is still connected, calls Write.RecordRelease, and sends
// ReleaseByte. To refuse, it closes the connection. A request can have several offers, one at a time, and each follows
// the end of the request body. An attempt without a release never takes effect, so the gateway may resend it.
//
//	gateway: PUT /bucket/key, x-plenum-client: 192.0.2.1:50000, body
//	node:    102 Processing, x-plenum-offer: TOKEN
//	gateway: R
//	node:    200 OK
//
// # Handoff
//
// After a release, the gateway may resend a write only with the last released token in HandoffHeader. The next node
// then continues that write, so that it takes effect at most once. Write has these rules.
//
// # Resume
//
// A response to GetObject with a body has a token in ResumeHeader. To continue that body on any node, the gateway repeats
// the request with FormatResume in ResumeHeader. The answer has the original status and ETag, and Content-Length
// counts the remaining bytes. It is 412 if the content has been replaced. One token serves any number of resumes.
//
// # Early response
//
// A node sends a gateway no body of unknown length. Where it would start a response early to keep a client waiting, it
// sends an interim response with InterimStatus and EarlyPrefixHeader, which needs no answer. See ParseEarlyResponse.
//
// # Probes
//
// A gateway sends GET ProbePath to find out whether a node is silent. Any response shows that it is not, and 200 that it
// should get requests. A node whose response lacks VersionHeader answers every request of a gateway with 501.
package gatewayprotocol

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"plenum/internal/sigv4"
)

// Header names are in lower case on the wire.
const (
	// ClientHeader marks the request of a gateway, and has the IP address and port of its client, for the audit log.
	ClientHeader = "x-plenum-client"
	// HandoffHeader has the result of Write.BeginAttempt.
	HandoffHeader = "x-plenum-handoff"
	// ResumeHeader has a token in a response, and the result of FormatResume in a request. A gateway omits it from the
	// response to its client.
	ResumeHeader = "x-plenum-resume"
	// AgeHeader has the milliseconds since the gateway received the headers of a write. An object is dated at that moment.
	AgeHeader = "x-plenum-request-age-ms"
	// ContentTimeHeader has the microseconds for which a GetObject has loaded content before its response, if those are at
	// least MinContentTime. A gateway does not count them when it compares the nodes, and omits the header for its client.
	ContentTimeHeader = "x-plenum-content-us"
	// OfferHeader has FinalOffer or a handoff token.
	OfferHeader = "x-plenum-offer"
	// EarlyPrefixHeader has the start of the final response's body, in Base64.
	EarlyPrefixHeader = "x-plenum-early-prefix"
	// VersionHeader has Version in the response to a probe.
	VersionHeader = "x-plenum-gateway-protocol"
)

const (
	// Version identifies this protocol.
	Version = "1"
	// ProbePath needs no authentication and no ClientHeader.
	ProbePath = "/-/current"
	// InterimStatus is the status of an offer and of the announcement of an early response. A node also sends
	// 100 Continue if the request has Expect, once it has authorized the request and wants the body.
	InterimStatus = http.StatusProcessing
	// FinalOffer is the offer of a write that no other node can continue.
	FinalOffer = "final"
	// ReleaseByte answers an offer.
	ReleaseByte = 'R'
	// MinContentTime spares the usual cached read ContentTimeHeader.
	MinContentTime = time.Millisecond
	// MaxReleaseDelay is the time from an offer after which the node authorizes the write again before it uses the release.
	MaxReleaseDelay = 2 * time.Second
)

// IsGatewayHeader reports whether only a gateway may send the request header with that lower-case name. A gateway must
// refuse a request that has one, and not merely remove it: its sender would take the lack of an offer for the lack of an effect.
func IsGatewayHeader(name string) bool {
	return name == ClientHeader || name == HandoffHeader || name == ResumeHeader || name == AgeHeader
}

// FormatResume returns the value of ResumeHeader that omits the first skippedBytes of the body that came with token.
func FormatResume(token string, skippedBytes int64) string {
	return token + " " + strconv.FormatInt(skippedBytes, 10)
}

// ParseResume is the inverse of FormatResume.
func ParseResume(value string) (token string, skippedBytes int64, err error) {
	token, count, _ := strings.Cut(value, " ")
	parsed, err := strconv.ParseUint(count, 10, 63)
	if err != nil || token == "" {
		return "", 0, fmt.Errorf("%s is %.100q, expected a token, a space and a byte count", ResumeHeader, value)
	}
	return token, int64(parsed), nil
}

// FormatEarlyResponse returns the headers of the interim response that announces an early response.
func FormatEarlyResponse(headers sigv4.Fields, prefix []byte) sigv4.Fields {
	return append(sigv4.Fields{{Name: EarlyPrefixHeader, Value: base64.StdEncoding.EncodeToString(prefix)}}, headers...)
}

// ParseEarlyResponse returns the arguments with which a gateway calls transport.Request.KeepClientWaiting, if interim has
// the headers from FormatEarlyResponse. The gateway must then pass the whole body of the final response as one chunk.
func ParseEarlyResponse(interim sigv4.Fields) (headers sigv4.Fields, prefix []byte, isEarlyResponse bool) {
	if len(interim) == 0 || interim[0].Name != EarlyPrefixHeader {
		return nil, nil, false
	}
	prefix, err := base64.StdEncoding.DecodeString(interim[0].Value)
	return append(headers, interim[1:]...), prefix, err == nil
}
