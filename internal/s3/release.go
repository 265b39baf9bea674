package s3

import (
	"time"

	"plenum/internal/catalog"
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

// enableHandoff lets a gateway move the request to another node after a release, if it is a plain write of one object.
func (x *exchange) enableHandoff(isPlainWrite bool) error {
	if !x.request.IsFromGateway() {
		return nil
	}
	token, isHandedOff := x.Headers.Lookup(gatewayprotocol.HandoffHeader)
	binding, handoff := x.getTokenBinding(gatewayprotocol.HandoffHeader), new(catalog.Handoff)
	if isHandedOff && (!isPlainWrite || !x.server.tokens.verifyToken(token, binding, &handoff.Previous)) {
		return codeAccessDenied.newError("the token in %s was not issued for this request", gatewayprotocol.HandoffHeader)
	}
	if isPlainWrite {
		handoff.Release = func(state catalog.HandoffState) (isReleased, isLate bool) {
			if state.IsFinal {
				return x.requestRelease(gatewayprotocol.FinalOffer)
			}
			return x.requestRelease(x.server.tokens.signToken(binding, &state))
		}
		x.caller.Handoff = handoff
	}
	return nil
}

// isGatewayHeaderAccepted takes the name of a header with extensionPrefix.
func (x *exchange) isGatewayHeaderAccepted(name string) bool {
	switch name {
	case gatewayprotocol.ClientHeader, gatewayprotocol.AgeHeader:
		return x.request.IsFromGateway()
	case gatewayprotocol.HandoffHeader:
		return x.request.IsFromGateway() && (x.operation == OperationPutObject || routes[x.operation].name == "DeleteObject")
	case gatewayprotocol.ResumeHeader:
		return x.resumption != nil
	default:
		return false
	}
}
