package gateway

import (
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"plenum/internal/s3/transport"
	"plenum/internal/sigv4"
)

const requestIDHeader = "x-amz-request-id"

// clientError is an S3 error that the gateway itself sends. No other node would change it.
type clientError struct {
	XMLName   xml.Name `xml:"Error"`
	Code      string
	Message   string
	RequestID string `xml:"RequestId"`
	status    int
}

func (e *clientError) Error() string { return e.Code + ": " + e.Message }

func newClientError(status int, code, format string, arguments ...any) *clientError {
	return &clientError{status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func convertTransportError(err error) *clientError {
	switch {
	case errors.Is(err, transport.ErrLimit):
		return newClientError(http.StatusServiceUnavailable, "SlowDown", "gateway: %v", err)
	case errors.Is(err, transport.ErrHeadersTooLarge):
		return newClientError(http.StatusBadRequest, "RequestHeaderSectionTooLarge", "%v", err)
	}
	return newClientError(http.StatusBadRequest, "InvalidRequest", "%v", err)
}

func (x *exchange) newErrorResponse(cause error) transport.Response {
	document, isClientError := errors.AsType[*clientError](cause)
	if !isClientError || x.write.IsReleased() {
		// Any web page can read this message, so it does not have the addresses of the nodes.
		message := "no node has answered"
		if x.write.IsReleased() {
			message = "the write may or may not take effect, because its node has failed"
		} else if errors.Is(cause, errDisconnected) {
			message = errDisconnected.Error()
		}
		document = newClientError(http.StatusServiceUnavailable, "ServiceUnavailable", "%s; the gateway's log has the cause under this request ID", message)
	}
	x.requestID = fmt.Sprintf("%016x", rand.Uint64())
	document.RequestID = x.requestID
	body, _ := xml.Marshal(document) // It has only strings.
	response := x.newResponse(document.status, "application/xml", append([]byte(xml.Header), body...))
	// A browser hides an error without this header, and a viewer then shows a blank tile instead of retrying. The gateway's own
	// errors reveal nothing about a bucket.
	response.Headers = append(response.Headers, sigv4.Field{Name: "Access-Control-Allow-Origin", Value: "*"}, sigv4.Field{Name: requestIDHeader, Value: x.requestID})
	response.CloseConnection = errors.Is(x.request.Err, transport.ErrLimit)
	return response
}

func (x *exchange) newTextResponse(status int, text string) transport.Response {
	return x.newResponse(status, "text/plain", []byte(text))
}

func (x *exchange) newResponse(status int, contentType string, body []byte) transport.Response {
	response := transport.Response{
		Status: status, ContentLength: int64(len(body)),
		Headers: sigv4.Fields{{Name: "Content-Type", Value: contentType}, {Name: "Cache-Control", Value: "no-store"}},
	}
	if x.request.Method != http.MethodHead {
		response.Chunk = body
	}
	return response
}
