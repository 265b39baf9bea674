package s3

import (
	"errors"
	"slices"

	"plenum/internal/catalog"
	"plenum/internal/s3/transport"
)

const (
	versionIDHeader    = "x-amz-version-id"
	deleteMarkerHeader = "x-amz-delete-marker"
)

// getVersioning has no Status for an unversioned bucket, as in S3.
func (x *exchange) getVersioning() error {
	isVersioned, err := x.catalog.IsVersioned(x.ctx, &x.caller, x.bucket)
	document := newXMLDocument("VersioningConfiguration")
	if isVersioned {
		document.addText("Status", statusEnabled)
	}
	x.addRegionHeader()
	x.setXML(document)
	return err
}

func (x *exchange) putVersioning() error {
	var request struct{ Status, MfaDelete string }
	if err := x.readXML(catalog.ActionConfigure, maxXMLBytes, "VersioningConfiguration", &request); err != nil {
		return err
	}
	switch {
	case request.MfaDelete == statusEnabled:
		return codeNotImplemented.newError("MfaDelete is not implemented")
	case request.MfaDelete != "" && request.MfaDelete != statusDisabled:
		return codeMalformedXML.newError("MfaDelete is %.100q, expected %s or %s", request.MfaDelete, statusEnabled, statusDisabled)
	case request.Status == "Suspended":
		return codeNotImplemented.newError("versioning cannot be suspended; a lifecycle rule with NoncurrentVersionExpiration limits its space")
	case request.Status != statusEnabled:
		return codeMalformedXML.newError("Status is %.100q, expected %s", request.Status, statusEnabled)
	}
	return x.catalog.EnableVersioning(x.ctx, &x.caller, x.bucket)
}

// getSource returns the version that the request names.
func (x *exchange) getSource(selectRange catalog.Selector) catalog.Source {
	return catalog.Source{Bucket: x.bucket, Key: x.key, Version: x.version, Select: selectRange}
}

func (x *exchange) addVersionHeader(id catalog.VersionID) {
	if !id.IsZero() {
		x.audit.versionID = id.String()
		x.addHeader(versionIDHeader, x.audit.versionID)
	}
}

// addMarkerHeaders completes the response to err if that is about a delete marker under the request's own key.
func (x *exchange) addMarkerHeaders(err error) {
	if found, isMarker := errors.AsType[*catalog.DeleteMarkerError](err); isMarker && !routes[x.operation].isCopy {
		x.addHeader(deleteMarkerHeader, "true")
		x.addVersionHeader(found.Marker.VersionID)
		if found.IsRequested {
			x.addHeader("Last-Modified", transport.FormatDate(found.Marker.Modified))
			x.addHeader("Allow", "DELETE")
		}
	}
}

// explainCopyError converts an error that has another code for the source of a copy.
func explainCopyError(err error) error {
	if found, isMarker := errors.AsType[*catalog.DeleteMarkerError](err); isMarker && found.IsRequested {
		return codeInvalidRequest.newError("the source of a copy cannot be a delete marker")
	}
	return err
}

func (x *exchange) listVersions() (err error) {
	marker, versionMarker := x.Query.Get("key-marker"), x.Query.Get("version-id-marker")
	var afterID catalog.VersionID
	if versionMarker != "" {
		if afterID, err = catalog.ParseVersionID(versionMarker); err != nil {
			return err
		} else if marker == "" && afterID != catalog.NullVersion {
			return codeInvalidArgument.newError("version-id-marker requires a key-marker")
		}
	}
	l, err := x.beginListing("ListVersionsResult", "max-keys", marker)
	if err != nil {
		return err
	}
	page, err := x.catalog.ListVersions(x.ctx, &x.caller, x.bucket, l.options, afterID)
	if err != nil {
		return err
	}
	x.addRegionHeader()
	l.addText("Name", x.bucket)
	l.addOptions("MaxKeys", page.Truncated)
	l.addKey("KeyMarker", marker)
	l.addText("VersionIdMarker", versionMarker)
	if page.Truncated {
		nextID := catalog.NullVersion // It follows every version, so it also stands for the end of a common prefix.
		if count := len(page.Items); count > 0 && page.Items[count-1].Key == page.Last {
			nextID = page.Items[count-1].VersionID
		}
		l.addKey("NextKeyMarker", page.Last)
		l.addText("NextVersionIdMarker", nextID.String())
	}
	l.buffer = slices.Grow(l.buffer, len(page.Items)*(usualListedObjectBytes+usualListedObjectBytes/2))
	for index := range page.Items {
		l.addVersion(&page.Items[index])
	}
	l.addCommonPrefixes(page.CommonPrefixes)
	x.setXML(l.xmlDocument)
	return nil
}

func (l *listing) addVersion(version *catalog.ListedVersion) {
	element := "Version"
	if version.IsDeleteMarker {
		element = "DeleteMarker"
	}
	l.openElement(element)
	l.addKey("Key", version.Key)
	l.addText("VersionId", version.VersionID.String())
	l.addBoolean("IsLatest", version.IsLatest)
	// Clients order and name the versions of a key by their milliseconds.
	l.addText("LastModified", version.Modified.UTC().Format("2006-01-02T15:04:05.000Z"))
	if version.IsDeleteMarker {
		l.addOwner("Owner")
	} else {
		l.addContent(&version.Object, true)
	}
	l.closeElement(element)
}
