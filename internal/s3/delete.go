package s3

import (
	"cmp"
	"strings"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/sigv4"
)

func (x *exchange) deleteObject() error {
	condition := x.getWriteCondition()
	// TensorStore sends the condition of a delete only in a preceding HEAD, and would delete another writer's chunks.
	isPlain := condition.IfMatch == nil && x.version.IsZero()
	isGuarded := isPlain && strings.HasPrefix(x.Headers.Get("user-agent"), "tensorstore/")
	if err := x.enableHandoff(isPlain && !isGuarded); err != nil {
		return err
	}
	if isGuarded {
		signedAt, _ := time.Parse(sigv4.TimeFormat, x.Headers.Get("x-amz-date")) // Without that header, it is zero.
		return x.setNoContent(x.catalog.DeleteUnlessRecent(x.ctx, &x.caller, x.bucket, x.key, signedAt))
	}
	deletes := []catalog.ConditionalDelete{{Key: x.key, Condition: condition, Version: x.version, AsksForBypass: x.asksForBypass()}}
	results, err := x.catalog.DeleteObjectsIf(x.ctx, &x.caller, x.bucket, deletes)
	if err != nil {
		return err
	}
	if !deletes[0].MarkerID.IsZero() {
		x.addHeader(deleteMarkerHeader, "true")
	}
	x.addVersionHeader(cmp.Or(deletes[0].MarkerID, x.version))
	return x.setNoContent(results[0])
}

type deleteRequest struct {
	Quiet   bool
	Objects []deletedObject `xml:"Object"`
}

type deletedObject struct {
	Key       string
	VersionID string `xml:"VersionId"`
	// ETag is nil without that element. An empty one matches no object.
	ETag *string
}

func (o *deletedObject) parseDelete() (parsed catalog.ConditionalDelete, err error) {
	parsed.Key = o.Key
	if o.ETag != nil {
		parsed.Condition = newMatchCondition(*o.ETag)
	}
	if err = validateKey(o.Key); err == nil && o.VersionID != "" {
		parsed.Version, err = catalog.ParseVersionID(o.VersionID)
	}
	return parsed, err
}

func (x *exchange) deleteObjects() error {
	var request deleteRequest
	if err := x.readXML(catalog.ActionDelete, maxListXMLBytes, "Delete", &request); err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > maxDeleteKeyCount {
		return codeMalformedXML.newError("the request has %d objects, expected 1 to %d", count, maxDeleteKeyCount)
	}
	deletes := make([]catalog.ConditionalDelete, 0, len(request.Objects))
	keyResults := make([]error, len(request.Objects))
	for index, object := range request.Objects {
		parsed, err := object.parseDelete()
		if err == nil && parsed.Version.IsZero() {
			err = x.catalog.CheckDeleteRight(x.ctx, &x.caller, x.bucket, object.Key)
		}
		if parsed.AsksForBypass = x.asksForBypass(); err == nil {
			deletes = append(deletes, parsed)
		}
		keyResults[index] = err
	}
	results, err := x.catalog.DeleteObjectsIf(x.ctx, &x.caller, x.bucket, deletes)
	markerIDs := make([]catalog.VersionID, len(keyResults))
	for index := range keyResults {
		if keyResults[index] == nil && err != nil {
			keyResults[index] = err
		} else if keyResults[index] == nil {
			keyResults[index], results = results[0], results[1:]
			markerIDs[index], deletes = deletes[0].MarkerID, deletes[1:]
		}
	}
	x.auditDeletes(request.Objects, markerIDs, keyResults)
	if err != nil {
		return err
	}
	document := newXMLDocument("DeleteResult")
	for index, result := range keyResults {
		if result != nil || !request.Quiet {
			x.addDeleteResult(document, &request.Objects[index], markerIDs[index], result)
		}
	}
	x.setXML(document)
	return nil
}

func (x *exchange) addDeleteResult(document *xmlDocument, object *deletedObject, markerID catalog.VersionID, result error) {
	element := "Deleted"
	if result != nil {
		element = "Error"
	}
	document.openElement(element)
	document.addText("Key", object.Key)
	document.addOptionalText("VersionId", object.VersionID)
	if !markerID.IsZero() {
		document.addBoolean("DeleteMarker", true)
		document.addText("DeleteMarkerVersionId", markerID.String())
	}
	if result != nil {
		converted := x.reportError(result)
		document.addText("Code", converted.name)
		document.addText("Message", converted.message)
	}
	document.closeElement(element)
}
