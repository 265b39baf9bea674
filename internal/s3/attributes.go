package s3

import (
	"mime"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"plenum/internal/catalog"
)

const (
	userMetadataPrefix = "x-amz-meta-"
	defaultContentType = "binary/octet-stream"
	singleByteCharset  = "ISO-8859-1"
	// encodeMetadataValue returns at most twice the length of a value plus encodedWordOverhead.
	encodedWordOverhead = len("=?" + singleByteCharset + "?B?==?=")
)

// contentHeaders maps each stored header's lower-case name to its canonical name.
var contentHeaders = map[string]string{
	"cache-control":       "Cache-Control",
	"content-disposition": "Content-Disposition",
	"content-encoding":    "Content-Encoding",
	"content-language":    "Content-Language",
	"content-type":        "Content-Type",
	"expires":             "Expires",
}

// parseAttributes returns the headers, tags and lock to store with an object.
func (x *exchange) parseAttributes() (attributes catalog.Attributes, err error) {
	if attributes.Headers, err = x.parseStoredHeaders(); err != nil {
		return attributes, err
	} else if attributes.Lock, err = x.parseLockHeaders(); err != nil {
		return attributes, err
	}
	attributes.Tags, err = parseTagHeader(x.Headers.Get("x-amz-tagging"))
	return attributes, err
}

func (x *exchange) parseStoredHeaders() (stored []catalog.Pair, err error) {
	var metadataBytes, totalBytes int
	for _, header := range x.Headers {
		name, value := header.Name, header.Value
		if metadataName, isMetadata := strings.CutPrefix(name, userMetadataPrefix); isMetadata {
			decodedBytes := countMetadataBytes(value)
			metadataBytes += len(metadataName) + decodedBytes
			// The bound keeps encoded words without content from enlarging the response headers.
			totalBytes -= min(len(value)-decodedBytes, decodedBytes+encodedWordOverhead)
		} else {
			if name = contentHeaders[name]; name == "Content-Encoding" {
				value = removeChunkedEncoding(value)
			}
			if name == "" || value == "" {
				continue
			}
		}
		if err := validateHeaderField(name, value); err != nil {
			return nil, err
		}
		totalBytes += len(name) + len(value)
		if index := slices.IndexFunc(stored, func(pair catalog.Pair) bool { return pair.Name == name }); index >= 0 {
			stored[index].Value += "," + value
		} else {
			stored = append(stored, catalog.Pair{Name: name, Value: value})
		}
	}
	switch {
	case metadataBytes > maxUserMetadataBytes:
		return nil, codeMetadataTooLarge.newError("the user metadata has %d bytes, and the limit is %d", metadataBytes, maxUserMetadataBytes)
	case totalBytes > maxStoredHeaderBytes:
		return nil, codeMetadataTooLarge.newError("the headers to store have %d bytes, and the limit is %d", totalBytes, maxStoredHeaderBytes)
	}
	return stored, nil
}

// removeChunkedEncoding drops aws-chunked, which describes only the request.
func removeChunkedEncoding(encodings string) string {
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(encodings, ","), isChunkedEncoding), ","))
}

func isChunkedEncoding(encoding string) bool {
	return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
}

// countMetadataBytes returns the length that value had before encodeMetadataValue, so that a client can store what it has read.
func countMetadataBytes(value string) int {
	switch decoded, err := new(mime.WordDecoder).DecodeHeader(value); {
	case err != nil:
		return len(value)
	case strings.HasPrefix(value, "=?"+singleByteCharset+"?"):
		return utf8.RuneCountInString(decoded)
	default:
		return min(len(decoded), len(value))
	}
}

// encodeMetadataValue applies RFC 2047 to a value that is not ASCII, which many clients could not read.
func encodeMetadataValue(value string) string {
	charset := "UTF-8"
	if !utf8.ValidString(value) {
		charset = singleByteCharset
	}
	encoded := mime.BEncoding.Encode(charset, value)
	if encoded == value {
		return value
	}
	return strings.ReplaceAll(encoded, charset+"?b?", charset+"?B?")
}

// addStoredHeaders adds the object's headers and the request's overrides of them.
func (x *exchange) addStoredHeaders(object *catalog.Object) error {
	for _, header := range object.Headers {
		if strings.HasPrefix(header.Name, userMetadataPrefix) {
			header.Value = encodeMetadataValue(header.Value)
		}
		x.addHeader(header.Name, header.Value)
	}
	if len(object.Tags) > 0 && !x.isShare {
		x.addHeader("x-amz-tagging-count", strconv.Itoa(len(object.Tags)))
	}
	if x.addLockHeaders(&object.Lock); !x.responseHeaders.Has("Content-Type") {
		x.addHeader("Content-Type", defaultContentType)
	}
	for _, parameter := range x.Query {
		header, isOverride := strings.CutPrefix(parameter.Name, "response-")
		name := contentHeaders[header]
		if !isOverride || name == "" || parameter.Value == "" {
			continue
		}
		// Otherwise anyone could link to a public object as text/html.
		if x.caller.AccessKeyID == "" {
			return codeInvalidRequest.newError("%s requires a signed request", parameter.Name)
		}
		if err := validateHeaderField(parameter.Name, parameter.Value); err != nil {
			return err
		}
		x.setHeader(name, parameter.Value)
	}
	x.addBrowserCacheHeaders()
	return nil
}
