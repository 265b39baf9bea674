package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"plenum/internal/catalog"
	"plenum/internal/timeslice"
)

const (
	xmlNamespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	ownerName    = "plenum"
	storageClass = "STANDARD"
	nullVersion  = "null"
)

// xmlDocument builds a response. encoding/xml is unsuitable because it replaces
// control characters with U+FFFD, which would list a key that does not exist.
type xmlDocument struct {
	root   string
	buffer []byte
}

func newXMLDocument(root string) *xmlDocument {
	d := &xmlDocument{root: root, buffer: append(make([]byte, 0, 384), xml.Header...)}
	if root == "Error" {
		d.openElement(root)
	} else {
		d.openElement(root + ` xmlns="` + xmlNamespace + `"`)
	}
	return d
}

func (d *xmlDocument) openElement(name string) {
	d.buffer = append(append(append(d.buffer, '<'), name...), '>')
}

func (d *xmlDocument) closeElement(name string) {
	d.buffer = append(append(append(d.buffer, "</"...), name...), '>')
}

func (d *xmlDocument) appendEscaped(text string) {
	for _, c := range text {
		switch {
		case c == '<':
			d.buffer = append(d.buffer, "&lt;"...)
		case c == '>':
			d.buffer = append(d.buffer, "&gt;"...)
		case c == '&':
			d.buffer = append(d.buffer, "&amp;"...)
		case c == '"':
			d.buffer = append(d.buffer, "&quot;"...)
		case c < ' ':
			d.buffer = fmt.Appendf(d.buffer, "&#x%x;", c)
		default:
			d.buffer = utf8.AppendRune(d.buffer, c)
		}
	}
}

func (d *xmlDocument) addText(name, text string) {
	d.openElement(name)
	d.appendEscaped(text)
	d.closeElement(name)
}

func (d *xmlDocument) addOptionalText(name, text string) {
	if text != "" {
		d.addText(name, text)
	}
}

func (d *xmlDocument) addInteger(name string, value int64) {
	d.openElement(name)
	d.buffer = strconv.AppendInt(d.buffer, value, 10)
	d.closeElement(name)
}

func (d *xmlDocument) addBoolean(name string, value bool) {
	d.addText(name, strconv.FormatBool(value))
}

// addTime writes whole seconds, so that a listing agrees with Last-Modified.
func (d *xmlDocument) addTime(name string, value time.Time) {
	d.openElement(name)
	d.buffer = value.UTC().AppendFormat(d.buffer, time.RFC3339)
	d.buffer = append(d.buffer[:len(d.buffer)-len("Z")], ".000Z"...)
	d.closeElement(name)
}

// addOwner writes the one owner of all buckets and objects.
func (d *xmlDocument) addOwner(name string) {
	d.openElement(name)
	d.addText("ID", ownerName)
	d.addText("DisplayName", ownerName)
	d.closeElement(name)
}

func (x *exchange) setXML(document *xmlDocument) {
	document.closeElement(document.root)
	x.setBody("application/xml", document.buffer)
}

// xmlElement is a child element that the request's type does not name.
type xmlElement struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// refuseElements returns an error if there is an element that has no effect.
func refuseElements(elements []xmlElement) error {
	if len(elements) > 0 {
		return codeNotImplemented.newError("the XML element %s is not implemented", elements[0].XMLName.Local)
	}
	return nil
}

// xmlRoot is embedded in the type of each request document, so that decodeXML
// can refuse the children that the type does not name.
type xmlRoot struct {
	Others []xmlElement `xml:",any"`
}

func (r *xmlRoot) getOthers() []xmlElement { return r.Others }

type xmlRequest interface{ getOthers() []xmlElement }

// readXML verifies the request body and decodes it into document.
func (x *exchange) readXML(action catalog.Action, maxBytes int64, document xmlRequest) error {
	body, err := x.readBody(action, maxBytes)
	if err != nil {
		return err
	}
	return decodeXML(body, document)
}

// yieldingReader yields before each read. The XML decoder reads 4 KiB at a time, and parses that in 0.2 ms.
type yieldingReader struct{ source io.Reader }

func (r yieldingReader) Read(buffer []byte) (int, error) {
	timeslice.Yield()
	return r.source.Read(buffer)
}

func decodeXML(body []byte, document xmlRequest) error {
	if err := xml.NewDecoder(yieldingReader{bytes.NewReader(body)}).Decode(document); err != nil {
		return codeMalformedXML.newError("the XML is malformed: %.200s", strings.TrimPrefix(err.Error(), "xml: "))
	}
	return refuseElements(document.getOthers())
}
