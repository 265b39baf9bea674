package s3

import (
	"strconv"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3/transport"
	"plenum/internal/sigv4"
)

// maxDateAdvance bounds how far Date may be ahead of this node's clock. Clients correct their own clocks by that header.
const maxDateAdvance = time.Minute

// addLastModified keeps Date from preceding Last-Modified, which comes from the clocks of other nodes (RFC 9110, section 8.8.2.1).
func (x *exchange) addLastModified(object *catalog.Object) {
	if x.minDate = object.Modified; x.minDate.Sub(x.startTime) > maxDateAdvance {
		x.minDate = x.startTime
	}
	x.addHeader("Last-Modified", transport.FormatDate(x.minDate))
}

// applyRequestAge moves the start of a write back to when its gateway received it.
func (x *exchange) applyRequestAge() error {
	text, found := x.Headers.Lookup(gatewayprotocol.AgeHeader)
	if !found {
		return nil
	}
	milliseconds, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return codeInvalidArgument.newError("%s is %.100q, expected a number of milliseconds", gatewayprotocol.AgeHeader, text)
	}
	// No signature is valid for longer.
	x.caller.StartTime = x.startTime.Add(-min(time.Duration(milliseconds)*time.Millisecond, sigv4.MaxClockSkew))
	return nil
}
