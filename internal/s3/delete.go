package s3

import (
	"encoding/xml"

	"plenum/internal/catalog"
)

func (x *exchange) deleteObject() error {
	return x.setNoContent(x.catalog.DeleteObjects(x.ctx, &x.caller, x.bucket, []string{x.key}))
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []struct {
		Key       string
		VersionID string `xml:"VersionId"`
		// Conditions has ETag, Size and LastModifiedTime.
		Conditions []xmlElement `xml:",any"`
	} `xml:"Object"`
	xmlRoot
}

func (x *exchange) deleteObjects() error {
	var request deleteRequest
	if err := x.readXML(catalog.ActionWrite, maxListXMLBytes, &request); err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > maxDeleteKeyCount {
		return codeMalformedXML.newError("the request has %d objects, expected 1 to %d", count, maxDeleteKeyCount)
	}
	document := newXMLDocument("DeleteResult")
	keys := make([]string, 0, len(request.Objects))
	for _, object := range request.Objects {
		if err := refuseElements(object.Conditions); err != nil {
			return err
		}
		err := validateKey(object.Key)
		if err == nil && object.VersionID != "" {
			err = validateVersionID(object.VersionID)
		}
		element := "Error"
		if err == nil {
			keys, element = append(keys, object.Key), "Deleted"
			if request.Quiet {
				continue
			}
		}
		document.openElement(element)
		document.addText("Key", object.Key)
		document.addOptionalText("VersionId", object.VersionID)
		if err != nil {
			converted, _ := convertError(err)
			document.addText("Code", converted.name)
			document.addText("Message", converted.message)
		}
		document.closeElement(element)
	}
	x.setXML(document)
	return x.catalog.DeleteObjects(x.ctx, &x.caller, x.bucket, keys)
}
