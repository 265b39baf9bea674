package s3

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/quorum"
)

// getObject serves GetObject and HeadObject.
func (x *exchange) getObject() error {
	partNumber := 0
	if x.Query.Has("partNumber") {
		var err error
		if partNumber, err = x.getPartNumber(); err != nil {
			return err
		}
		if x.Headers.Has("range") {
			return codeInvalidRequest.newError("a request cannot have both a Range header and partNumber")
		}
	}
	var selected catalog.Range
	var selectionTime time.Time
	object, stream, err := x.catalog.GetVersion(x.ctx, &x.caller, x.getSource(func(object *catalog.Object, isUnchunked bool) (_ catalog.Range, err error) {
		if x.resumption != nil {
			selected, err = x.selectRemainingBytes(object, partNumber)
		} else {
			selected, err = x.selectBytes(object, partNumber)
		}
		if err != nil || x.Method == http.MethodHead {
			return catalog.Range{}, err
		}
		selectionTime = time.Now()
		hasBlobs := object.Size > maxTileBytes || object.PartCount > 0
		return selected, x.admitResponseBody(selected.Length, isUnchunked || hasBlobs && selected.Length <= quorum.MaxTileRangeBytes)
	}))
	if x.resumption != nil && (errors.Is(err, catalog.ErrNoSuchKey) || errors.Is(err, catalog.ErrNoSuchVersion) || errors.Is(err, catalog.ErrNoSuchBucket)) {
		return errResumedObjectReplaced
	} else if err != nil {
		return err
	}
	x.stream, x.contentLength = stream, selected.Length
	if stream != nil {
		if x.body, err = stream.Next(); err != nil {
			return err
		}
		if duration := time.Since(selectionTime); duration >= gatewayprotocol.MinContentTime && x.request.IsFromGateway() {
			x.addHeader(gatewayprotocol.ContentTimeHeader, strconv.FormatInt(duration.Microseconds(), 10))
		}
	}

	x.addHeader("ETag", formatETag(object.MD5, object.PartCount))
	if x.resumption != nil {
		return nil // The metadata may have changed since the signature expired.
	}
	x.addResumeToken(selected)
	x.addLastModified(object)
	x.addVersionHeader(object.VersionID)
	x.addHeader("Accept-Ranges", "bytes")
	x.addExpirationHeader(object)
	if partNumber > 0 && object.PartCount > 0 {
		x.addHeader("x-amz-mp-parts-count", strconv.Itoa(object.PartCount))
	}
	switch {
	case x.status == http.StatusPartialContent:
		x.addHeader("Content-Range", formatContentRange(selected, object.Size))
	case x.status == http.StatusOK && selected.Length == object.Size && strings.EqualFold(x.Headers.Get("x-amz-checksum-mode"), "ENABLED"):
		x.addObjectChecksumHeaders(object)
	}
	return x.addStoredHeaders(object)
}

// selectBytes applies the conditions and the range, and sets the status.
func (x *exchange) selectBytes(object *catalog.Object, partNumber int) (selected catalog.Range, err error) {
	isNotModified, err := parseConditions(x.Headers, "").evaluateConditions(object)
	if err != nil || isNotModified {
		x.status = http.StatusNotModified
		return selected, err
	}
	isPartial := false
	switch header := x.Headers.Get("range"); {
	case partNumber > 0:
		selected, err = resolvePart(partNumber, object)
		isPartial = selected.Length > 0
	case header != "" && isRangeCurrent(x.Headers.Get("if-range"), object):
		selected, isPartial, err = resolveRange(header, object.Size)
	default:
		selected.Length = object.Size
	}
	x.status = http.StatusOK
	if isPartial {
		x.status = http.StatusPartialContent
	}
	return selected, err
}
