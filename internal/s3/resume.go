package s3

import (
	"time"

	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/record"
	"plenum/internal/s3/transport"
	"plenum/internal/sigv4"
	"plenum/internal/wire"
)

// resumeState is the content of a resume token. Its holder can read only bytes that a response has already granted, and
// only for as long as a slow client could keep that response open.
type resumeState struct {
	// version identifies the object's content. It is unique, and so also identifies the bucket's generation.
	version  record.Version
	selected catalog.Range
	// The signature was valid at startTime. Both times are in seconds since the Unix epoch.
	startTime, deadline int64
}

func (s *resumeState) Code(c *wire.Codec) {
	s.version.Code(c)
	for _, field := range []*int64{&s.selected.Offset, &s.selected.Length, &s.startTime, &s.deadline} {
		wire.Int(c, field)
	}
}

// resumption is a verified ResumeHeader.
type resumption struct {
	resumeState
	skippedBytes int64
}

var errResumedObjectReplaced = codePreconditionFailed.newError("the object has been replaced or deleted since the start of the download")

// addResumeToken lets a gateway continue the body, which is that range of the object, on any node.
func (x *exchange) addResumeToken(selected catalog.Range) {
	if !x.request.IsFromGateway() || x.stream == nil {
		return
	}
	lifetime := sigv4.MaxClockSkew.Seconds() + float64(selected.Length/transport.SmallChunkBytes)*x.server.options.TransferTimeout.Seconds()
	state := resumeState{version: x.caller.ContentVersion, selected: selected, startTime: x.startTime.Unix()}
	state.deadline = state.startTime + int64(min(lifetime, sigv4.MaxPresignLifetime.Seconds()))
	x.addHeader(gatewayprotocol.ResumeHeader, x.server.tokens.signToken(x.getTokenBinding(gatewayprotocol.ResumeHeader), &state))
}

// parseResumption sets x.resumption if the request continues a download. It returns the time at which the request's
// signature must be valid. The catalog checks revocation, the key's expiry and the bucket's policy as in any read.
func (x *exchange) parseResumption() (signatureTime time.Time, err error) {
	if !x.request.IsFromGateway() {
		return x.startTime, nil
	}
	value, found := x.Headers.Lookup(gatewayprotocol.ResumeHeader)
	if !found {
		return x.startTime, nil
	}
	token, skippedBytes, err := gatewayprotocol.ParseResume(value)
	parsed := &resumption{skippedBytes: skippedBytes}
	switch {
	case err != nil:
		err = codeInvalidArgument.newError("%v", err)
	case !x.server.tokens.verifyToken(token, x.getTokenBinding(gatewayprotocol.ResumeHeader), &parsed.resumeState):
		err = codeAccessDenied.newError("the token in %s was not issued for this request", gatewayprotocol.ResumeHeader)
	case x.startTime.Unix() > parsed.deadline:
		err = codeAccessDenied.newError("the token in %s expired at %s", gatewayprotocol.ResumeHeader, time.Unix(parsed.deadline, 0).UTC().Format(time.RFC3339))
	case skippedBytes >= parsed.selected.Length:
		err = codeInvalidArgument.newError("%s skips %d bytes of a body of %d", gatewayprotocol.ResumeHeader, skippedBytes, parsed.selected.Length)
	default:
		x.resumption = parsed
	}
	return time.Unix(parsed.startTime, 0), err
}

// selectRemainingBytes is selectBytes for a resumed download. It reveals nothing about any other version, because the
// signature may have expired.
func (x *exchange) selectRemainingBytes(object *catalog.Object, partNumber int) (catalog.Range, error) {
	r := x.resumption
	if x.caller.ContentVersion != r.version {
		return catalog.Range{}, errResumedObjectReplaced
	}
	if selected, err := x.selectBytes(object, partNumber); err != nil || selected != r.selected {
		return catalog.Range{}, codePreconditionFailed.newError("the request no longer selects the %d bytes at offset %d", r.selected.Length, r.selected.Offset)
	}
	return catalog.Range{Offset: r.selected.Offset + r.skippedBytes, Length: r.selected.Length - r.skippedBytes}, nil
}
