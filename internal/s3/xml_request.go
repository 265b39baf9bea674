package s3

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"reflect"
	"strconv"
	"strings"
	"time"

	"plenum/internal/catalog"
)

const (
	byteOrderMark = "\uFEFF"
	xmlWhitespace = " \t\r\n"
)

// readXML verifies the request body and decodes it with decodeXML.
func (x *exchange) readXML(action catalog.Action, maxBytes int64, rootName string, target any) error {
	body, err := x.readBody(action, maxBytes)
	if err != nil {
		return err
	}
	return decodeXML(body, rootName, target)
}

// decodeXML decodes the only element of body into target, which points to a struct. It refuses all content for which
// target has no field, whereas xml.Unmarshal drops it, and so could extend a rule or a delete.
//
// A field takes the child element with its name, or with the name in its xml tag. Only the element of a slice may
// repeat. A pointer stays nil without its element. A map[string]string takes the elements whose names start with its
// own, indexed by the remainder.
func decodeXML(body []byte, rootName string, target any) error {
	source := bytes.NewReader(bytes.TrimPrefix(body, []byte(byteOrderMark)))
	d := &xmlDecoder{tokens: xml.NewDecoder(source)}
	hasRoot := false
	err := d.readChildren("the document", func(name xml.Name) error {
		switch {
		case hasRoot:
			return codeMalformedXML.newError("the element %.100s follows the end of %s", name.Local, rootName)
		case name.Local != rootName:
			return codeMalformedXML.newError("the root element is %.100s, expected %s", name.Local, rootName)
		}
		hasRoot, d.namespace = true, name.Space
		return d.decodeElement(rootName, reflect.ValueOf(target).Elem())
	})
	if err == nil && !hasRoot {
		return codeMalformedXML.newError("the document has no %s element", rootName)
	}
	return err
}

type xmlDecoder struct {
	tokens *xml.Decoder
	// namespace is the root element's. Clients spell it in several ways, or omit it.
	namespace string
}

// readContent reads to the end of the open element, and returns its text. readChild must read to the end of the child.
func (d *xmlDecoder) readContent(name string, readChild func(xml.Name) error) (text []byte, err error) {
	for {
		token, err := d.tokens.Token()
		if errors.Is(err, io.EOF) { // Within an element, the end of the input is a syntax error instead.
			return text, nil
		} else if err != nil {
			return nil, codeMalformedXML.newError("the XML is malformed: %.200s",
				strings.TrimPrefix(err.Error(), "xml: "))
		}
		switch token := token.(type) {
		case xml.StartElement:
			if err := refuseAttributes(token); err != nil {
				return nil, err
			}
			if err := readChild(token.Name); err != nil {
				return nil, err
			}
		case xml.EndElement:
			return text, nil
		case xml.CharData:
			text = append(text, token...)
		case xml.Directive:
			return nil, codeMalformedXML.newError("%s has the directive %.100q", name, string(token))
		case xml.ProcInst:
			if token.Target != "xml" {
				return nil, codeMalformedXML.newError("%s has the processing instruction %.100s", name, token.Target)
			}
		}
	}
}

// refuseAttributes allows only namespace declarations, and the type of a Grantee, which its children determine.
func refuseAttributes(element xml.StartElement) error {
	for _, attribute := range element.Attr {
		name := attribute.Name
		isGranteeType := element.Name.Local == "Grantee" && name.Local == "type"
		if name.Space != "xmlns" && name != (xml.Name{Local: "xmlns"}) && !isGranteeType {
			return codeMalformedXML.newError("%.100s has the attribute %.100s, expected none",
				element.Name.Local, name.Local)
		}
	}
	return nil
}

// readChildren is readContent for an element without text.
func (d *xmlDecoder) readChildren(name string, readChild func(xml.Name) error) error {
	text, err := d.readContent(name, readChild)
	if stray := bytes.Trim(text, xmlWhitespace); len(stray) > 0 {
		return codeMalformedXML.newError("%s has the text %.100q, expected only elements", name, stray)
	}
	return err
}

// readText is readContent for an element without children.
func (d *xmlDecoder) readText(name string) (string, error) {
	text, err := d.readContent(name, func(child xml.Name) error {
		return codeMalformedXML.newError("%.100s has the element %.100s, expected only text", name, child.Local)
	})
	return string(text), err
}

// decodeElement reads the open element into target.
func (d *xmlDecoder) decodeElement(name string, target reflect.Value) error {
	switch kind := target.Kind(); {
	case kind == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		return d.decodeElement(name, target.Elem())
	case kind == reflect.Slice:
		target.Grow(1)
		target.SetLen(target.Len() + 1)
		return d.decodeElement(name, target.Index(target.Len()-1))
	case kind == reflect.Struct && target.Type() != reflect.TypeFor[time.Time]():
		return d.decodeStruct(name, target)
	}
	text, err := d.readText(name)
	if err != nil {
		return err
	}
	return parseXMLScalar(name, text, target.Addr().Interface())
}

func (d *xmlDecoder) decodeStruct(name string, target reflect.Value) error {
	seen := map[string]bool{}
	return d.readChildren(name, func(child xml.Name) error {
		field, mapKey := findXMLField(target, child.Local)
		switch {
		case child.Space != "" && child.Space != d.namespace:
			return codeMalformedXML.newError("%.100s has the namespace %.100q, unlike the root",
				child.Local, child.Space)
		case !field.IsValid():
			return codeNotImplemented.newError("the XML element %.100s is not implemented in %s", child.Local, name)
		case seen[child.Local] && field.Kind() != reflect.Slice:
			return codeMalformedXML.newError("%s has more than one %.100s", name, child.Local)
		}
		seen[child.Local] = true
		if entries, isMap := field.Addr().Interface().(*map[string]string); isMap {
			return d.decodeMapEntry(child.Local, entries, mapKey)
		}
		return d.decodeElement(child.Local, field)
	})
}

func (d *xmlDecoder) decodeMapEntry(name string, entries *map[string]string, key string) (err error) {
	if *entries == nil {
		*entries = map[string]string{}
	}
	(*entries)[key], err = d.readText(name)
	return err
}

// findXMLField returns the zero Value if parent has no field for the element name.
func findXMLField(parent reflect.Value, name string) (field reflect.Value, mapKey string) {
	for description, field := range parent.Fields() {
		suffix, hasPrefix := strings.CutPrefix(name, cmp.Or(description.Tag.Get("xml"), description.Name))
		if hasPrefix && (suffix == "" || field.Kind() == reflect.Map) {
			return field, suffix
		}
	}
	return reflect.Value{}, ""
}

// parseXMLScalar stores the text of the element name in target. Only a string keeps surrounding whitespace.
func parseXMLScalar(name, text string, target any) (err error) {
	var expected string
	switch trimmed := strings.Trim(text, xmlWhitespace); target := target.(type) {
	case *string:
		*target = text
	case *bool:
		expected = "true or false"
		*target, err = strconv.ParseBool(trimmed)
	case *int:
		expected = "an integer"
		*target, err = strconv.Atoi(trimmed)
	case *time.Time:
		expected = "a time such as 2030-01-01T00:00:00Z"
		*target, err = time.Parse(time.RFC3339, trimmed)
	default:
		panic("decodeXML does not support the type of the field " + name)
	}
	if err != nil {
		return codeMalformedXML.newError("%s is %.100q, expected %s", name, text, expected)
	}
	return nil
}
