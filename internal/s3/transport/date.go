package transport

import (
	"bufio"
	"bytes"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"
)

// FormatDate returns the form of moment in an HTTP header.
func FormatDate(moment time.Time) string {
	return string(fasthttp.AppendHTTPDate(make([]byte, 0, len(http.TimeFormat)), moment))
}

// getDate returns the value of the Date header.
func (r *Response) getDate() time.Time {
	if now := time.Now(); now.After(r.MinDate) {
		return now
	}
	return r.MinDate
}

// dateSetter gives a fasthttp response its Date. The default one is up to a second old, and so precedes the
// Last-Modified of a new object. fasthttp ignores that name in Set, but keeps it when it parses a header.
type dateSetter struct {
	text   []byte
	source bytes.Reader
	reader *bufio.Reader
}

// setDate resets all other fields of header.
func (d *dateSetter) setDate(header *fasthttp.ResponseHeader, date time.Time) {
	d.text = fasthttp.AppendHTTPDate(append(d.text[:0], "HTTP/1.1 204\r\nDate: "...), date)
	d.text = append(d.text, "\r\n\r\n"...)
	if d.source.Reset(d.text); d.reader == nil {
		d.reader = bufio.NewReaderSize(&d.source, len(d.text))
	}
	_ = header.Read(d.reader) // The text is valid.
}
