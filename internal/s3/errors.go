package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/s3/admission"
	"plenum/internal/s3/transport"
	"plenum/internal/sigv4"
)

// errorCode is an S3 error code with its HTTP status.
type errorCode struct {
	name   string
	status int
}

var (
	codeBadDigest            = errorCode{"BadDigest", 400}
	codeEntityTooLarge       = errorCode{"EntityTooLarge", 400}
	codeHeadersTooLarge      = errorCode{"RequestHeaderSectionTooLarge", 400}
	codeIncompleteBody       = errorCode{"IncompleteBody", 400}
	codeInvalidArgument      = errorCode{"InvalidArgument", 400}
	codeInvalidBucketName    = errorCode{"InvalidBucketName", 400}
	codeInvalidDigest        = errorCode{"InvalidDigest", 400}
	codeInvalidPart          = errorCode{"InvalidPart", 400}
	codeInvalidRequest       = errorCode{"InvalidRequest", 400}
	codeInvalidTag           = errorCode{"InvalidTag", 400}
	codeInvalidURI           = errorCode{"InvalidURI", 400}
	codeKeyTooLong           = errorCode{"KeyTooLongError", 400}
	codeMalformedPolicy      = errorCode{"MalformedPolicy", 400}
	codeMalformedTrailer     = errorCode{"MalformedTrailerError", 400}
	codeMalformedXML         = errorCode{"MalformedXML", 400}
	codeMessageTooLong       = errorCode{"MaxMessageLengthExceeded", 400}
	codeMetadataTooLarge     = errorCode{"MetadataTooLarge", 400}
	codePayloadHashMismatch  = errorCode{"XAmzContentSHA256Mismatch", 400}
	codeRequestTimeout       = errorCode{"RequestTimeout", 400}
	codeAccessDenied         = errorCode{"AccessDenied", 403}
	codeCORSForbidden        = errorCode{"AccessForbidden", 403}
	codeNoSuchCORS           = errorCode{"NoSuchCORSConfiguration", 404}
	codeNoSuchKey            = errorCode{"NoSuchKey", 404}
	codeNoSuchPolicy         = errorCode{"NoSuchBucketPolicy", 404}
	codeMethodNotAllowed     = errorCode{"MethodNotAllowed", 405}
	codeBucketExists         = errorCode{"BucketAlreadyOwnedByYou", 409}
	codeMissingContentLength = errorCode{"MissingContentLength", 411}
	codePreconditionFailed   = errorCode{"PreconditionFailed", 412}
	codeInvalidPartNumber    = errorCode{"InvalidPartNumber", 416}
	codeInvalidRange         = errorCode{"InvalidRange", 416}
	codeInternalError        = errorCode{"InternalError", 500}
	codeNotImplemented       = errorCode{"NotImplemented", 501}
	codeServiceUnavailable   = errorCode{"ServiceUnavailable", 503}
	codeSlowDown             = errorCode{"SlowDown", 503}
)

// sentinelCodes has the errors of other packages whose text is for the client.
var sentinelCodes = []struct {
	err  error
	code errorCode
}{
	{catalog.ErrNoSuchKey, codeNoSuchKey},
	{catalog.ErrAccessDenied, codeAccessDenied},
	{catalog.ErrNoSuchAccessKey, errorCode{"InvalidAccessKeyId", 403}},
	{catalog.ErrNoSuchBucket, errorCode{"NoSuchBucket", 404}},
	{catalog.ErrBucketNotEmpty, errorCode{"BucketNotEmpty", 409}},
	{catalog.ErrBucketExists, codeBucketExists},
	{catalog.ErrNotVersioned, errorCode{"InvalidBucketState", 409}},
	{catalog.ErrNoSuchVersion, errorCode{"NoSuchVersion", 404}},
	{catalog.ErrMalformedVersionID, codeInvalidArgument},
	{catalog.ErrConditionOnVersion, codeNotImplemented},
	{catalog.ErrNoSuchUpload, errorCode{"NoSuchUpload", 404}},
	{catalog.ErrInvalidPart, codeInvalidPart},
	{catalog.ErrInvalidPartOrder, errorCode{"InvalidPartOrder", 400}},
	{catalog.ErrPartTooSmall, errorCode{"EntityTooSmall", 400}},
	{catalog.ErrBadChecksum, codeBadDigest},
	{catalog.ErrPreconditionFailed, codePreconditionFailed},
	{quorum.ErrConflict, errorCode{"ConditionalRequestConflict", 409}},
	{catalog.ErrMalformedPolicy, codeMalformedPolicy},
	{catalog.ErrUnsupportedPolicy, codeNotImplemented},
	{catalog.ErrInvalidRequest, codeInvalidRequest},
	{quorum.ErrDiskFull, errorCode{"InsufficientStorage", 507}},
	{quorum.ErrAbandoned, codeServiceUnavailable},
	{quorum.ErrOverloaded, codeSlowDown},
	{admission.ErrOverloaded, codeSlowDown},
	{transport.ErrLimit, codeSlowDown},
	{transport.ErrHeadersTooLarge, codeHeadersTooLarge},
	{transport.ErrMalformed, codeInvalidRequest},
	{quorum.ErrNoQuorum, codeServiceUnavailable},
	{quorum.ErrDamaged, codeInternalError},
	{quorum.ErrBodyGone, codeServiceUnavailable},
	{quorum.ErrGuardFailed, codeServiceUnavailable},
	{context.Canceled, codeServiceUnavailable},
	{context.DeadlineExceeded, codeServiceUnavailable},
	{sigv4.ErrMismatch, errorCode{"SignatureDoesNotMatch", 403}},
	{sigv4.ErrMalformedHeader, errorCode{"AuthorizationHeaderMalformed", 400}},
	{sigv4.ErrMalformedQuery, errorCode{"AuthorizationQueryParametersError", 400}},
	{sigv4.ErrUnsupported, codeInvalidRequest},
	{sigv4.ErrClockSkew, errorCode{"RequestTimeTooSkewed", 403}},
	{sigv4.ErrExpired, codeAccessDenied},
	{sigv4.ErrUnsignedHeader, codeAccessDenied},
	{sigv4.ErrMalformedChunk, codeInvalidRequest},
}

// logInterval is the least time between log records of 5xx responses other than
// InternalError, which an outage produces at the full request rate.
const logInterval = time.Second

// apiError is an error in the form that the client receives.
type apiError struct {
	errorCode
	message string
	// details are further elements of the error document, and headers those of the response.
	details, headers sigv4.Fields
}

func (e *apiError) Error() string { return e.name + ": " + e.message }

func (c errorCode) newError(format string, arguments ...any) *apiError {
	return &apiError{errorCode: c, message: fmt.Sprintf(format, arguments...)}
}

// withDetail adds an element that Amazon S3 sends with the error.
func (e *apiError) withDetail(name, value string) *apiError {
	e.details = append(e.details, sigv4.Field{Name: name, Value: value})
	return e
}

// convertError returns the client's form of err, if it has one.
func convertError(err error) (converted apiError, isKnown bool) {
	if known, ok := errors.AsType[*apiError](err); ok {
		return *known, true
	}
	for _, sentinel := range sentinelCodes {
		if errors.Is(err, sentinel.err) {
			return apiError{errorCode: sentinel.code, message: err.Error()}, true
		}
	}
	if _, isMarker := errors.AsType[*catalog.DeleteMarkerError](err); isMarker {
		return apiError{errorCode: codeMethodNotAllowed, message: err.Error()}, true
	}
	return apiError{errorCode: codeInternalError, message: "internal error; the node's log has the cause under this request ID"}, false
}

// reportError returns the client's form of err, and logs a failure of the server.
func (x *exchange) reportError(err error) apiError {
	converted, _ := convertError(err)
	if converted.errorCode == codeSlowDown {
		x.server.observeRefusal(err)
	}
	switch {
	case errors.Is(err, quorum.ErrAbandoned), x.ctx.Err() != nil: // The client is the cause.
	case converted.status == http.StatusInternalServerError:
		x.logError("request failed", err)
	case converted.status > http.StatusNotImplemented:
		x.server.unavailableLog.Do(func() { x.logError("request failed", err) })
	}
	return converted
}

// setError replaces the response.
func (x *exchange) setError(err error) {
	converted := x.reportError(err)
	x.discardBody()
	x.status, x.responseHeaders = converted.status, x.responseHeaders[:0]
	x.responseHeaders = append(x.responseHeaders, converted.headers...)
	x.addMarkerHeaders(err)
	if x.scope == scopeBucket && x.isRead() {
		// Clients discover the region with an unsigned request, which is usually refused.
		x.addRegionHeader()
	}
	if x.Method == http.MethodHead {
		return
	}
	document := newXMLDocument("Error")
	document.addText("Code", converted.name)
	document.addText("Message", converted.message)
	for _, detail := range converted.details {
		document.addText(detail.Name, detail.Value)
	}
	x.addRequestDetails(document, converted.name, err)
	document.addOptionalText("Resource", x.Path)
	document.addText("RequestId", x.requestID)
	x.setXML(document)
}
