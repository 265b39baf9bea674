package s3

import (
	"encoding/base64"
	"slices"

	"plenum/internal/catalog"
	"plenum/internal/sigv4"
)

// listing has what the listings of objects, versions and uploads have in common.
type listing struct {
	*xmlDocument
	options   catalog.ListOptions
	isEncoded bool
}

func (x *exchange) beginListing(root, limitParameter, startAfter string) (*listing, error) {
	limit, err := x.getIntegerParameter(limitParameter, maxPageSize)
	if err != nil {
		return nil, err
	}
	l := &listing{xmlDocument: newXMLDocument(root), options: catalog.ListOptions{
		Prefix: x.Query.Get("prefix"), Delimiter: x.Query.Get("delimiter"), StartAfter: startAfter, Limit: min(limit, maxPageSize),
	}}
	switch encoding := x.Query.Get("encoding-type"); encoding {
	case "":
	case "url":
		l.isEncoded = true
		l.addText("EncodingType", encoding)
	default:
		return nil, codeInvalidArgument.newError("encoding-type is %q, expected url", encoding)
	}
	return l, nil
}

// addKey writes a space as %20, which both URL decoding and form decoding accept.
func (l *listing) addKey(name, key string) {
	if l.isEncoded {
		key = sigv4.EscapePath(key)
	}
	l.addText(name, key)
}

func (l *listing) addOptions(limitElement string, isTruncated bool) {
	l.addKey("Prefix", l.options.Prefix)
	if l.options.Delimiter != "" {
		l.addKey("Delimiter", l.options.Delimiter)
	}
	l.addInteger(limitElement, int64(l.options.Limit))
	l.addBoolean("IsTruncated", isTruncated)
}

func (l *listing) addCommonPrefixes(prefixes []string) {
	for _, prefix := range prefixes {
		l.openElement("CommonPrefixes")
		l.addKey("Prefix", prefix)
		l.closeElement("CommonPrefixes")
	}
}

// usualListedObjectBytes is the XML of an object with a key of 100 bytes. Growing a page by appends allocates it five times.
const usualListedObjectBytes = 320

// objectListFormat is how one operation's listing of objects differs from the others.
type objectListFormat struct {
	startAfter string
	hasOwner   bool
	// addMarkers writes the elements that describe the position of the page.
	addMarkers func(l *listing, page *catalog.Page[catalog.Object])
}

func (x *exchange) listObjects(format objectListFormat) error {
	l, err := x.beginListing("ListBucketResult", "max-keys", format.startAfter)
	if err != nil {
		return err
	}
	page, err := x.catalog.ListObjects(x.ctx, &x.caller, x.bucket, l.options)
	if err != nil {
		return err
	}
	x.addRegionHeader()
	l.addText("Name", x.bucket)
	l.addOptions("MaxKeys", page.Truncated)
	format.addMarkers(l, page)
	l.buffer = slices.Grow(l.buffer, len(page.Items)*usualListedObjectBytes)
	for index := range page.Items {
		object := &page.Items[index]
		l.openElement("Contents")
		l.addKey("Key", object.Key)
		l.addTime("LastModified", object.Modified)
		l.addContent(object, format.hasOwner)
		l.closeElement("Contents")
	}
	l.addCommonPrefixes(page.CommonPrefixes)
	x.setXML(l.xmlDocument)
	return nil
}

func (l *listing) addContent(object *catalog.Object, hasOwner bool) {
	l.addText("ETag", formatETag(object.MD5, object.PartCount))
	l.addChecksumAlgorithm(object.Checksum)
	l.addInteger("Size", object.Size)
	if hasOwner {
		l.addOwner("Owner")
	}
	l.addText("StorageClass", storageClass)
}

func (x *exchange) listObjectsV1() error {
	marker := x.Query.Get("marker")
	return x.listObjects(objectListFormat{marker, true, func(l *listing, page *catalog.Page[catalog.Object]) {
		l.addKey("Marker", marker)
		if page.Truncated {
			l.addKey("NextMarker", page.Last)
		}
	}})
}

func (x *exchange) listObjectsV2() error {
	if listType := x.Query.Get("list-type"); listType != "2" {
		return codeInvalidArgument.newError("list-type is %q, expected 2", listType)
	}
	startAfter := x.Query.Get("start-after")
	position := startAfter
	token, hasToken := x.Query.Lookup("continuation-token")
	if token != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return codeInvalidArgument.newError("continuation-token is not one that a listing returned")
		}
		position = string(decoded)
	}
	hasOwner := x.Query.Get("fetch-owner") == "true"
	return x.listObjects(objectListFormat{position, hasOwner, func(l *listing, page *catalog.Page[catalog.Object]) {
		l.addInteger("KeyCount", int64(len(page.Items)+len(page.CommonPrefixes)))
		if startAfter != "" {
			l.addKey("StartAfter", startAfter)
		}
		if hasToken {
			l.addText("ContinuationToken", token)
		}
		if page.Truncated {
			l.addText("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(page.Last)))
		}
	}})
}

func (x *exchange) listUploads() error {
	marker, uploadMarker := x.Query.Get("key-marker"), x.Query.Get("upload-id-marker")
	l, err := x.beginListing("ListMultipartUploadsResult", "max-uploads", marker)
	if err != nil {
		return err
	}
	page, err := x.catalog.ListUploads(x.ctx, &x.caller, x.bucket, l.options, uploadMarker)
	if err != nil {
		return err
	}
	l.addText("Bucket", x.bucket)
	l.addOptions("MaxUploads", page.Truncated)
	l.addKey("KeyMarker", marker)
	l.addText("UploadIdMarker", uploadMarker)
	if page.Truncated {
		nextUploadID := ""
		if count := len(page.Items); count > 0 && page.Items[count-1].Key == page.Last {
			nextUploadID = page.Items[count-1].ID
		}
		l.addKey("NextKeyMarker", page.Last)
		l.addText("NextUploadIdMarker", nextUploadID)
	}
	for index := range page.Items {
		upload := &page.Items[index]
		l.openElement("Upload")
		l.addUpload(upload)
		l.addTime("Initiated", upload.Initiated)
		l.closeElement("Upload")
	}
	l.addCommonPrefixes(page.CommonPrefixes)
	x.setXML(l.xmlDocument)
	return nil
}

func (l *listing) addUpload(upload *catalog.Upload) {
	l.addKey("Key", upload.Key)
	l.addText("UploadId", upload.ID)
	l.addOwner("Initiator")
	l.addOwner("Owner")
	l.addText("StorageClass", storageClass)
	l.addChecksumAlgorithm(upload.Checksum)
}

func (x *exchange) listParts() error {
	marker, err := x.getIntegerParameter("part-number-marker", 0)
	if err != nil {
		return err
	}
	l, err := x.beginListing("ListPartsResult", "max-parts", "")
	if err != nil {
		return err
	}
	upload, page, err := x.catalog.ListParts(x.ctx, &x.caller, x.bucket, x.key, x.Query.Get("uploadId"), marker, l.options.Limit)
	if err != nil {
		return err
	}
	l.addText("Bucket", x.bucket)
	l.addUpload(upload)
	l.addInteger("PartNumberMarker", int64(marker))
	l.addInteger("MaxParts", int64(l.options.Limit))
	l.addBoolean("IsTruncated", page.Truncated)
	for index := range page.Items {
		part := &page.Items[index]
		marker = part.Number
		l.openElement("Part")
		l.addInteger("PartNumber", int64(part.Number))
		l.addPart(part)
		l.addInteger("Size", part.Size)
		l.closeElement("Part")
	}
	l.addInteger("NextPartNumberMarker", int64(marker))
	x.setXML(l.xmlDocument)
	return nil
}
