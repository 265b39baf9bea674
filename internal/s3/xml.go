package s3

import (
	"encoding/xml"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"
)

const (
	xmlNamespace   = "http://s3.amazonaws.com/doc/2006-03-01/"
	xmlContentType = "application/xml"
	ownerName      = "plenum"
	storageClass   = "STANDARD"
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
	x.setBody(xmlContentType, document.buffer)
}
