package s3

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/sigv4"
)

// conditions are the preconditions of a request or of the source of a copy.
type conditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
}

// parseConditions reads the headers whose names are prefix + "if-match" and so on.
func parseConditions(headers sigv4.Fields, prefix string) (c conditions) {
	for _, header := range headers {
		name, found := strings.CutPrefix(header.Name, prefix)
		if !found {
			continue
		}
		switch name {
		case "if-match":
			c.ifMatch += "," + header.Value
		case "if-none-match":
			c.ifNoneMatch += "," + header.Value
		case "if-modified-since":
			c.ifModifiedSince = header.Value
		case "if-unmodified-since":
			c.ifUnmodifiedSince = header.Value
		}
	}
	return c
}

// evaluateConditions follows RFC 9110, section 13.2.2: an ETag condition takes
// precedence over the corresponding date, and an invalid date is ignored.
func (c conditions) evaluateConditions(object *catalog.Object) (isNotModified bool, err error) {
	if c.ifMatch != "" {
		if !containsETag(c.ifMatch, object, false) {
			return false, newPreconditionError("If-Match")
		}
	} else if date, isValid := parseHTTPDate(c.ifUnmodifiedSince); isValid && object.IsModifiedSince(date) {
		return false, newPreconditionError("If-Unmodified-Since")
	}
	if c.ifNoneMatch != "" {
		return containsETag(c.ifNoneMatch, object, true), nil
	}
	date, isValid := parseHTTPDate(c.ifModifiedSince)
	return isValid && object.IsCurrentAt(date), nil
}

// newPreconditionError has the word "pre-conditions", by which s3fs recognizes that an open file has been replaced.
func newPreconditionError(header string) *apiError {
	return codePreconditionFailed.newError("one of the pre-conditions does not hold: %s", header).withDetail("Condition", header)
}

// getWriteCondition returns the precondition of a write, whose form validateHeader has checked.
func (x *exchange) getWriteCondition() catalog.Condition {
	parsed := parseConditions(x.Headers, "")
	if parsed.ifMatch != "" {
		return newMatchCondition(parsed.ifMatch)
	}
	return catalog.Condition{IfAbsent: parsed.ifNoneMatch != ""}
}

func (x *exchange) getWriteConditionName() string {
	if x.Headers.Has("if-match") {
		return "If-Match"
	}
	return "If-None-Match"
}

func newMatchCondition(etags string) catalog.Condition {
	return catalog.Condition{IfMatch: func(current *catalog.Object) bool { return containsETag(etags, current, false) }}
}

// dateLayouts has the three formats of HTTP, and what date libraries write for RFC 1123: a day of one digit, UTC or an offset.
var dateLayouts = [...]string{
	"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700", time.RFC850, time.ANSIC,
}

func parseHTTPDate(text string) (date time.Time, isValid bool) {
	if text == "" {
		return date, false
	}
	// A signature does not distinguish a space from any run of spaces and tabs. time.Parse skips only spaces.
	text = strings.ReplaceAll(text, "\t", " ")
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, true
		}
	}
	return date, false
}

// containsETag accepts ETags without quotes too, as S3 does.
func containsETag(list string, object *catalog.Object, acceptWeak bool) bool {
	etag := object.GetETag()
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = strings.TrimSpace(candidate); acceptWeak {
			candidate = strings.TrimPrefix(candidate, "W/")
		}
		if candidate == "*" || strings.Trim(candidate, `"`) == etag {
			return true
		}
	}
	return false
}

// isRangeCurrent evaluates If-Range. A date never matches: two versions can have
// the same one, and the client would then join bytes of both (RFC 9110, section 13.1.5).
func isRangeCurrent(validator string, object *catalog.Object) bool {
	return validator == "" || strings.Trim(validator, `"`) == object.GetETag()
}

// parseByteRange parses bytes=FIRST-LAST. An omitted position is -1.
func parseByteRange(header string) (first, last int64, isValid bool) {
	unit, positions, _ := strings.Cut(header, "=")
	firstText, lastText, hasHyphen := strings.Cut(strings.TrimSpace(positions), "-")
	first, isFirstValid := parsePosition(firstText)
	last, isLastValid := parsePosition(lastText)
	isOrdered := first <= last || last < 0
	return first, last, strings.EqualFold(unit, "bytes") && hasHyphen && isFirstValid && isLastValid && isOrdered && max(first, last) >= 0
}

// parsePosition saturates a position that overflows.
func parsePosition(text string) (position int64, isValid bool) {
	if text == "" {
		return -1, true
	}
	value, err := strconv.ParseUint(text, 10, 62)
	return int64(value), err == nil || errors.Is(err, strconv.ErrRange) && strings.Trim(text, "0123456789") == ""
}

// resolveRange applies a Range header to an object of that size. Like S3, it
// selects the whole object if the header is invalid or has several ranges.
func resolveRange(header string, size int64) (selected catalog.Range, isPartial bool, err error) {
	first, last, isValid := parseByteRange(header)
	isSuffix := first < 0
	if !isValid || isSuffix && last > 0 && size == 0 {
		return catalog.Range{Length: size}, false, nil
	}
	if isSuffix {
		first = max(0, size-last)
	}
	if isSuffix || last < 0 || last >= size {
		last = size - 1
	}
	if first >= size {
		// Zarr recognizes the words "not satisfiable", and the AWS Common Runtime an empty object by ActualObjectSize.
		failure, sizeText := codeInvalidRange.newError("the range %q is not satisfiable for an object of %d bytes", header, size), strconv.FormatInt(size, 10)
		failure.headers = sigv4.Fields{{Name: "Content-Range", Value: "bytes */" + sizeText}}
		return selected, false, failure.withDetail("RangeRequested", header).withDetail("ActualObjectSize", sizeText)
	}
	return catalog.Range{Offset: first, Length: last - first + 1}, true, nil
}

// resolvePart returns the bytes of the part at that position, counted from 1.
// An object from a single PUT has one part.
func resolvePart(number int, object *catalog.Object) (selected catalog.Range, err error) {
	if partCount := max(1, object.PartCount); number > partCount {
		return selected, codeInvalidPartNumber.newError("partNumber is %d, but the object has %d parts", number, partCount).
			withDetail("PartNumberRequested", strconv.Itoa(number)).withDetail("ActualPartCount", strconv.Itoa(partCount))
	}
	if object.PartCount == 0 {
		return catalog.Range{Length: object.Size}, nil
	}
	return object.Parts.FindRange(number)
}

func formatContentRange(selected catalog.Range, size int64) string {
	text := append(make([]byte, 0, 64), "bytes "...)
	text = append(strconv.AppendInt(text, selected.Offset, 10), '-')
	text = append(strconv.AppendInt(text, selected.Offset+selected.Length-1, 10), '/')
	return string(strconv.AppendInt(text, size, 10))
}
