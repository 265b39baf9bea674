package gateway

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"plenum/internal/gatewayprotocol"
)

const (
	continueExpectation = "100-continue"
	// minReportedAge spares the usual write a header. Last-Modified has a precision of one second.
	minReportedAge = 50 * time.Millisecond
)

// runAttempt sends the request to n, and reads its final response into x.head.
func (x *exchange) runAttempt(n *node) (err error) {
	mustBeNew := slices.Contains(x.triedNodes, n)
	x.node, x.triedNodes, x.attemptCount, x.isReusable = n, append(x.triedNodes, n), x.attemptCount+1, false
	if x.connection, err = n.pool.getConnection(x, mustBeNew); err != nil {
		return err
	}
	// A node authorizes the request before it asks for the body. A body that is already here needs no such round trip.
	isBodyDue := x.upload.length != 0
	awaitsContinue := isBodyDue && (!x.upload.isComplete || x.upload.receivedBytes > maxEagerBodyBytes)
	x.text = x.appendRequestHead(x.text[:0], awaitsContinue)
	sendTime := time.Now()
	if err := x.connection.write(x.text); err != nil {
		return err
	}
	for isWhole, isFirst := !isBodyDue, true; ; isFirst = false {
		if isBodyDue && !awaitsContinue {
			err := x.sendBody()
			// A node that refuses a body closes the connection, and its response is still readable.
			if _, isWriteError := errors.AsType[*os.SyscallError](err); err != nil && !isWriteError {
				return err
			}
			isBodyDue, isWhole = false, err == nil
		}
		if err := x.head.read(x.connection.reader); err != nil {
			return err
		}
		if n.storeTick(&n.responseTick); isFirst {
			x.sampleLatency(sendTime)
		}
		switch status := x.head.status; {
		case status >= http.StatusOK:
			n.recordResponse(status)
			x.isReusable = isWhole && !x.head.closesConnection
			return nil
		case status == http.StatusContinue:
			awaitsContinue = false
		case status == gatewayprotocol.InterimStatus:
			if err := x.answerInterimResponse(isWhole); err != nil {
				return err
			}
		}
	}
}

func (x *exchange) answerInterimResponse(isRequestWhole bool) error {
	if headers, prefix, isEarlyResponse := gatewayprotocol.ParseEarlyResponse(x.head.headers); isEarlyResponse {
		x.request.KeepClientWaiting(headers, prefix)
		return nil
	}
	offer := x.head.headers.Get(gatewayprotocol.OfferHeader)
	if offer == "" || !isRequestWhole {
		return errors.New("the node has sent an interim response without an offer, or before the end of the request")
	}
	// The version is fixed by now. So if the client is still there afterwards, every write that it starts later is newer,
	// however long this process or the node pauses.
	if x.request.IsDisconnected(func(time.Duration) bool { return true }) {
		return errDisconnected
	}
	x.write.RecordRelease(offer)
	return x.connection.write([]byte{gatewayprotocol.ReleaseByte})
}

// appendRequestHead changes nothing that a signature may cover.
func (x *exchange) appendRequestHead(text []byte, awaitsContinue bool) []byte {
	r, hasExpectation := x.request, false
	text = append(append(append(append(text, r.Method...), ' '), r.Target...), " HTTP/1.1\r\n"...)
	for _, header := range r.Headers {
		switch header.Name {
		case "content-length", "transfer-encoding":
		case "expect":
			// The node would ignore another value, and wait for the body.
			if strings.EqualFold(header.Value, continueExpectation) {
				text, hasExpectation = appendHeader(text, header.Name, header.Value), true
			}
		case "connection":
			if strings.Contains(r.Headers.Get("authorization"), "connection") || strings.Contains(r.Target, "connection") {
				text = appendHeader(text, header.Name, header.Value)
			}
		default:
			text = appendHeader(text, header.Name, header.Value)
		}
	}
	if !r.Headers.Has("host") {
		text = appendHeader(text, "host", x.node.address) // HTTP/1.0 does not require it.
	}
	if length, hasLength := r.Headers.Lookup("content-length"); x.upload.length == unknownLength {
		text = appendHeader(text, "transfer-encoding", "chunked")
	} else if hasLength {
		text = appendHeader(text, "content-length", length)
	}
	if awaitsContinue && !hasExpectation {
		text = appendHeader(text, "expect", continueExpectation)
	}
	if !x.needsProtocol() && !x.node.hasProtocol.Load() {
		// This header makes such a node wait for a slow client as long as for a proxy.
		text = r.GetClientAddressPort().Addr().AppendTo(append(text, "x-forwarded-for: "...))
		return append(text, "\r\n\r\n"...)
	}
	if token := x.write.BeginAttempt(); token != "" {
		text = appendHeader(text, gatewayprotocol.HandoffHeader, token)
	}
	if age := time.Since(x.startTime); x.isWrite && age >= minReportedAge {
		text = appendHeader(text, gatewayprotocol.AgeHeader, strconv.FormatInt(age.Milliseconds(), 10))
	}
	if d := &x.download; d.hasStarted {
		text = appendHeader(text, gatewayprotocol.ResumeHeader, gatewayprotocol.FormatResume(d.resumeToken, d.length-d.unreadBytes))
	}
	text = r.GetClientAddressPort().AppendTo(append(text, gatewayprotocol.ClientHeader+": "...))
	return append(text, "\r\n\r\n"...)
}

func appendHeader(text []byte, name, value string) []byte {
	return append(append(append(append(text, name...), ": "...), value...), "\r\n"...)
}
