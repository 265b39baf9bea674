package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/sigv4"
)

// maxResponseHeaderBytes exceeds the stored headers of an object together with those that a request can override.
const maxResponseHeaderBytes = 128 << 10

var errMalformedResponse = errors.New("the node's response is malformed")

// responseHead is an interim or final response of a node, up to its body.
type responseHead struct {
	status int
	// headers omits those of the connection, of the framing and of package gatewayprotocol.
	headers sigv4.Fields
	// contentLength is -1 if the header is absent.
	contentLength    int64
	resumeToken      string
	closesConnection bool
	// contentTime is the value of ContentTimeHeader, or 0.
	contentTime time.Duration
	// isDocument means that the body is XML.
	isDocument bool
	// date is the value of dateText, which is the last Date header. Most responses repeat that of the previous one.
	date     time.Time
	dateText string
	// text is scratch space.
	text []byte
}

// read replaces h. It allocates one string, to which all fields refer.
func (h *responseHead) read(reader *bufio.Reader) error {
	*h = responseHead{headers: h.headers[:0], contentLength: -1, text: h.text[:0], date: h.date, dateText: h.dateText}
	for lineStart := 0; ; {
		fragment, err := reader.ReadSlice('\n')
		if h.text = append(h.text, fragment...); len(h.text) > maxResponseHeaderBytes {
			return fmt.Errorf("%w: its headers exceed %d bytes", errMalformedResponse, maxResponseHeaderBytes)
		}
		switch {
		case err == nil && string(h.text[lineStart:]) == "\r\n":
			return h.parse(string(h.text[:lineStart]))
		case err == nil:
			lineStart = len(h.text)
		case !errors.Is(err, bufio.ErrBufferFull):
			return err
		}
	}
}

func (h *responseHead) parse(text string) error {
	const protocol, statusEnd = "HTTP/1.1 ", len("HTTP/1.1 200")
	line, text, _ := strings.Cut(text, "\r\n")
	if strings.HasPrefix(line, protocol) && (len(line) == statusEnd || len(line) > statusEnd && line[statusEnd] == ' ') {
		h.status, _ = strconv.Atoi(line[len(protocol):statusEnd])
	}
	if h.status < http.StatusContinue || h.status > 599 {
		return fmt.Errorf("%w: its status line is %.40q", errMalformedResponse, line)
	}
	for text != "" {
		line, text, _ = strings.Cut(text, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || name == "" || hasLineBreak(line) {
			return fmt.Errorf("%w: a header line has no name, or a stray line break", errMalformedResponse)
		}
		if err := h.addHeader(name, strings.TrimPrefix(value, " ")); err != nil {
			return err
		}
	}
	return nil
}

func (h *responseHead) addHeader(name, value string) error {
	hasName := func(expected string) bool { return len(name) == len(expected) && strings.EqualFold(name, expected) }
	switch {
	case hasName("content-length"):
		length, err := strconv.ParseUint(value, 10, 63)
		if err != nil || h.contentLength >= 0 {
			return fmt.Errorf("%w: its Content-Length %.40q is invalid or repeated", errMalformedResponse, value)
		}
		h.contentLength = int64(length)
	case hasName("transfer-encoding"):
		return fmt.Errorf("%w: it has Transfer-Encoding, expected Content-Length", errMalformedResponse)
	case hasName("connection"):
		h.closesConnection = h.closesConnection || strings.EqualFold(value, "close")
	case hasName(gatewayprotocol.ResumeHeader):
		h.resumeToken = value
	case hasName(gatewayprotocol.ContentTimeHeader):
		microseconds, _ := strconv.ParseUint(value, 10, 32) // An invalid value only makes the node look slower.
		h.contentTime = time.Duration(microseconds) * time.Microsecond
	case hasName("date") && value != h.dateText:
		h.date, _ = http.ParseTime(value) // Without a valid date, the client gets that of this host.
		h.dateText = value
	case hasName("date"), hasName("server"), hasName(gatewayprotocol.VersionHeader):
	default:
		h.isDocument = h.isDocument || value == "application/xml" && hasName("content-type")
		h.headers = append(h.headers, sigv4.Field{Name: name, Value: value})
	}
	return nil
}

// getBodyLength returns the number of bytes that follow a final response to a request with method.
func (h *responseHead) getBodyLength(method string) (int64, error) {
	switch {
	case method == http.MethodHead || h.status == http.StatusNoContent || h.status == http.StatusNotModified:
		return 0, nil
	case h.contentLength < 0:
		return 0, fmt.Errorf("%w: it has no Content-Length", errMalformedResponse)
	}
	return h.contentLength, nil
}

func hasLineBreak(text string) bool {
	return strings.IndexByte(text, '\n') >= 0 || strings.IndexByte(text, '\r') >= 0
}
