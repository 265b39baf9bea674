package s3

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/s3/admission"
	"plenum/internal/s3/transport"
	"plenum/internal/sigv4"
	"plenum/internal/usage"
)

// exchange is one request and its response, independent of the HTTP version. It implements transport.Handler. Its
// strings are ordinary immutable strings that alias no connection buffer, so the catalog may retain them.
type exchange struct {
	server  *Server
	catalog *catalog.Catalog
	// ctx ends when the client disconnects, except for a GET or HEAD of an object.
	ctx     context.Context
	request *transport.Request

	// Request starts with the method and headers of request.
	sigv4.Request

	startTime                  time.Time
	requestID                  string
	scope                      scope
	bucket, key, virtualBucket string
	version                    catalog.VersionID
	operation                  Operation
	authorization              sigv4.Authorization
	caller                     catalog.Caller
	audit                      auditState
	reservation                admission.Reservation
	// isShare means that the path has shareToken. bucket is then empty, and key relative, until that is authenticated.
	isShare    bool
	shareToken string
	// usage is nil until getUsage. countedBytes is the part of the response body that it has.
	usage        *usage.Counters
	countedBytes int64
	// resumption is nil unless the request continues a download.
	resumption *resumption

	status          int
	responseHeaders sigv4.Fields
	minDate         time.Time
	// The response has contentLength bytes: body, then the remainder of stream
	// unless that is nil. The response to HEAD has only the length.
	contentLength int64
	body          []byte
	stream        *quorum.Body
	// bufferBytes is the expected memory of stream, unless hasSmallChunks. hasReleased follows ReleaseBuffer.
	bufferBytes                 int64
	hasSmallChunks, hasReleased bool
	// spooledBody, unless nil, has the remainder of a document, and body is its buffer.
	spooledBody     io.Reader
	closeConnection bool
}

// reset prepares x for a new request and keeps the capacity of its lists.
func (x *exchange) reset(request *transport.Request) {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	s, isDisconnected, mayHaveTimedOutBefore := x.server, x.caller.IsDisconnected, x.caller.MayHaveTimedOutBefore
	if isDisconnected == nil {
		isDisconnected = x.isClientDisconnected
		mayHaveTimedOutBefore = func(moment time.Time) bool { return x.request.MayHaveTimedOutBefore(moment) }
	}
	*x = exchange{
		server: s, catalog: s.catalog, ctx: context.Background(), request: request,
		Request:   sigv4.Request{Method: request.Method, Headers: request.Headers, Query: x.Query[:0]},
		startTime: time.Now(), requestID: hex.EncodeToString(id[:]),
		caller:      catalog.Caller{IsDisconnected: isDisconnected, MayHaveTimedOutBefore: mayHaveTimedOutBefore},
		reservation: s.budget.NewReservation(request.QueuedBytes),
		status:      http.StatusOK, responseHeaders: x.responseHeaders[:0],
	}
	x.caller.StartTime = x.startTime
}

// HandleRequest implements transport.Handler.
func (x *exchange) HandleRequest(request *transport.Request) transport.Response {
	x.reset(request)
	x.server.handleRequest(x)
	x.reduceReservation()
	return transport.Response{
		Status: x.status, Headers: x.responseHeaders, ContentLength: x.contentLength, Chunk: x.body, MinDate: x.minDate,
		CloseConnection: x.closeConnection,
		// A proxy or a gateway leaves by its health checks. Until then it would open a connection, perhaps with TLS, for each request.
		DrainConnection: x.server.draining.Load() && !request.IsFromGateway() && !x.Headers.Has("x-forwarded-for"),
	}
}

// Release implements transport.Handler.
func (x *exchange) Release() {
	x.discardBody()
	x.reservation.Release()
}

func (x *exchange) discardBody() {
	if x.stream != nil {
		x.stream.Close()
	}
	x.body, x.stream, x.contentLength = nil, nil, 0
}

func (x *exchange) isRead() bool { return x.Method == http.MethodGet || x.Method == http.MethodHead }

// parseTarget decodes the request target. It never normalizes the path: "a//b"
// and "../x" are keys.
func (x *exchange) parseTarget() error {
	if len(x.Headers) > maxFieldCount {
		return codeHeadersTooLarge.newError("the request has %d headers, and the limit is %d", len(x.Headers), maxFieldCount)
	}
	var query string
	x.Path, query, _ = strings.Cut(x.request.Target, "?")
	if !strings.HasPrefix(x.Path, "/") {
		// A proxy sends the absolute form, SCHEME://HOST/PATH.
		if elements := strings.SplitN(x.Path, "/", 4); len(elements) == 4 && elements[1] == "" {
			x.Path = "/" + elements[3]
		}
	}
	path, err := url.PathUnescape(x.Path)
	path, isAbsolute := strings.CutPrefix(path, "/")
	if err != nil || !isAbsolute {
		return codeInvalidURI.newError("the path must start with / and be percent-encoded")
	}
	if x.virtualBucket = x.getVirtualBucket(); x.virtualBucket != "" {
		x.bucket, x.key = x.virtualBucket, path
	} else {
		x.bucket, x.key, _ = strings.Cut(path, "/")
	}
	switch {
	case x.bucket == "-" && x.virtualBucket == "":
		x.scope, x.bucket = scopeNone, ""
	case x.key != "":
		x.scope = scopeObject
	case path != "" || x.bucket != "":
		x.scope = scopeBucket
	default:
		x.scope = scopeService
	}
	x.parseSharePath()
	x.Query, err = appendQuery(x.Query, query)
	return err
}

func (x *exchange) getVirtualBucket() string {
	domain := x.server.options.Domain
	if domain == "" {
		return ""
	}
	host, _, _ := strings.Cut(x.Headers.Get("host"), ":")
	prefix, hasDomain := strings.CutSuffix(strings.ToLower(host), domain)
	bucket, hasDot := strings.CutSuffix(prefix, ".")
	if !hasDomain || !hasDot {
		return ""
	}
	return bucket
}

// appendQuery decodes a query string and keeps its order.
func appendQuery(fields sigv4.Fields, query string) (sigv4.Fields, error) {
	for parameter := range strings.SplitSeq(query, "&") {
		if parameter == "" {
			continue
		}
		encodedName, encodedValue, _ := strings.Cut(parameter, "=")
		name, nameErr := url.QueryUnescape(encodedName)
		value, valueErr := url.QueryUnescape(encodedValue)
		if nameErr != nil || valueErr != nil {
			return fields, codeInvalidURI.newError("the parameter %q has invalid percent-encoding", encodedName)
		}
		if len(fields) == maxFieldCount {
			return fields, codeInvalidURI.newError("the query has more than %d parameters", maxFieldCount)
		}
		fields = append(fields, sigv4.Field{Name: name, Value: value})
	}
	return fields, nil
}

// moveQueryToHeaders removes the authentication parameters, and turns the
// x-amz- parameters of a presigned URL into the headers that they stand for.
// It reports whether it added a header.
func (x *exchange) moveQueryToHeaders() bool {
	headerCount := len(x.Headers)
	x.Query = slices.DeleteFunc(x.Query, func(parameter sigv4.Field) bool {
		if sigv4.IsAuthenticationParameter(parameter.Name) {
			return true
		}
		name := strings.ToLower(parameter.Name)
		isHeader := strings.HasPrefix(name, "x-amz-")
		if isHeader && !x.Headers.Has(name) {
			x.Headers = append(x.Headers, sigv4.Field{Name: name, Value: parameter.Value})
		}
		return isHeader
	})
	return len(x.Headers) > headerCount
}

// getIntegerParameter returns a query parameter that must not be negative.
func (x *exchange) getIntegerParameter(name string, defaultValue int) (int, error) {
	text, found := x.Query.Lookup(name)
	if !found {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, codeInvalidArgument.newError("%s is %q, expected an integer from 0 to 2147483647", name, text)
	}
	return int(value), nil
}

func (x *exchange) addHeader(name, value string) {
	x.responseHeaders = append(x.responseHeaders, sigv4.Field{Name: name, Value: value})
}

func (x *exchange) setHeader(name, value string) {
	x.responseHeaders = slices.DeleteFunc(x.responseHeaders, func(header sigv4.Field) bool { return header.Name == name })
	x.addHeader(name, value)
}

func (x *exchange) setBody(contentType string, body []byte) {
	x.addHeader("Content-Type", contentType)
	x.body, x.contentLength = body, int64(len(body))
}

// setNoContent answers 204 unless err is set, and returns err.
func (x *exchange) setNoContent(err error) error {
	x.status = http.StatusNoContent
	return err
}

func (x *exchange) logError(message string, err error) {
	x.server.options.Logger.Error(message, "request_id", x.requestID, "operation", x.operation.String(),
		"bucket", x.bucket, "key", redactShareToken(x.key), "error", err)
}
