package transport

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/sigv4"
)

// A gateway acknowledges probes in place of its client. So it is asked, and probes that client itself.
// See package gatewayprotocol and journal/gateway-writes.md.

var gatewayInterimHead = responseProtocol + " " + strconv.Itoa(gatewayprotocol.InterimStatus) + " " +
	http.StatusText(gatewayprotocol.InterimStatus) + "\r\n\r\n"

// IsFromGateway reports whether the request has gatewayprotocol.ClientHeader, and came by HTTP/1.1.
func (r *Request) IsFromGateway() bool { return r.call.isFromGateway }

// RequestRelease replaces IsDisconnected for a request from a gateway, under the same rules. It discards the remainder of
// the body, sends offer, and reports whether the gateway has released that within Options.TransferTimeout.
func (r *Request) RequestRelease(offer string, mayWait WaitPolicy) (isReleased bool) {
	c, isHTTP1 := r.call.protocol.(*http1Call)
	if !isHTTP1 || !c.isFromGateway || c.hasUnreadInput {
		return false
	}
	if c.expectsBody.Load() {
		// The release follows the body. An operation that ignores its body has not read it.
		_, _ = io.CopyN(io.Discard, &c.reader, maxDiscardBytes)
	}
	isReleased = !c.expectsBody.Load() &&
		c.sendGatewayInterim(sigv4.Fields{{Name: gatewayprotocol.OfferHeader, Value: offer}}) && c.receiveRelease(mayWait)
	// A release that comes later must not answer another offer, or become part of the next request.
	c.hasUnreadInput = !isReleased
	return isReleased
}

func (c *http1Call) sendGatewayInterim(headers sigv4.Fields) (isSent bool) {
	return c.sendAhead(string(insertHeaders([]byte(gatewayInterimHead), headers)))
}

// receiveRelease counts reads instead of time, so that it does not blame the gateway for a pause of this process.
func (c *http1Call) receiveRelease(mayWait WaitPolicy) (isReleased bool) {
	var answer [1]byte
	for readCount := time.Duration(1); ; readCount++ {
		_ = c.connection.SetReadDeadline(time.Now().Add(closeWaitDuration)) // Read fails too on a closed connection.
		if count, err := c.connection.Read(answer[:]); count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return count > 0 && answer[0] == gatewayprotocol.ReleaseByte
		}
		if waited := readCount * closeWaitDuration; waited >= c.server.options.TransferTimeout || !mayWait(waited) {
			return false
		}
	}
}

// announceEarlyResponse leaves the early response to the gateway, because no offer could follow the status 200.
func (c *http1Call) announceEarlyResponse(headers sigv4.Fields, prefix []byte) {
	if !c.hasAnnouncedEarlyResponse {
		c.hasAnnouncedEarlyResponse = true
		c.sendGatewayInterim(gatewayprotocol.FormatEarlyResponse(headers, prefix)) // After a failure, the offer fails too.
	}
}
