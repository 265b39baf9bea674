package s3

import (
	"time"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3/transport"
)

// isClientDisconnected implements catalog.Caller.IsDisconnected.
func (x *exchange) isClientDisconnected() bool {
	if !x.request.IsFromGateway() {
		return x.reservation.CheckClient(x.request.IsDisconnected)
	}
	isReleased, isLate := x.requestRelease(gatewayprotocol.FinalOffer)
	return !isReleased || isLate && x.catalog.CheckCredential(x.ctx, &x.caller) != nil
}

// requestRelease sends offer to the gateway. A release that is late is valid only if the write is authorized again.
// Whoever holds a release back could otherwise write after the revocation of the access key.
func (x *exchange) requestRelease(offer string) (isReleased, isLate bool) {
	start := time.Now()
	isRefused := x.reservation.CheckClient(func(mayWait transport.WaitPolicy) bool { return !x.request.RequestRelease(offer, mayWait) })
	return !isRefused, time.Since(start) >= gatewayprotocol.MaxReleaseDelay
}

// isGatewayHeaderAccepted takes the name of a header with extensionPrefix.
func (x *exchange) isGatewayHeaderAccepted(name string) bool {
	switch name {
	case gatewayprotocol.ClientHeader:
		return x.request.IsFromGateway()
	case gatewayprotocol.ResumeHeader:
		return x.resumption != nil
	default:
		return false
	}
}
