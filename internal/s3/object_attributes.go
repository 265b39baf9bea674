package s3

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
)

const objectAttributesHeader = "x-amz-object-attributes"

var objectAttributeNames = []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}

func (x *exchange) getObjectAttributes() error {
	selected, err := x.parseAttributeNames()
	if err != nil {
		return err
	}
	limit, limitErr := strconv.ParseUint(cmp.Or(x.Headers.Get("x-amz-max-parts"), strconv.Itoa(maxPageSize)), 10, 31)
	marker, markerErr := strconv.ParseUint(cmp.Or(x.Headers.Get("x-amz-part-number-marker"), "0"), 10, 31)
	if limitErr != nil || markerErr != nil {
		return codeInvalidArgument.newError("x-amz-max-parts and x-amz-part-number-marker must be integers from 0 to 2147483647")
	}
	object, _, err := x.catalog.GetVersion(x.ctx, &x.caller, x.getSource(nil))
	if err != nil {
		return err
	}
	x.addLastModified(object)
	x.addVersionHeader(object.VersionID)
	document := newXMLDocument("GetObjectAttributesResponse")
	if selected["ETag"] {
		document.addText("ETag", object.GetETag())
	}
	if sum := object.Checksum; selected["Checksum"] && sum.Algorithm != checksum.None {
		document.openElement("Checksum")
		// Unlike in a header, a composite checksum has no part count here.
		document.addChecksum(catalog.Checksum{Algorithm: sum.Algorithm, Value: sum.Value}, 0)
		document.addText("ChecksumType", getChecksumType(sum))
		document.closeElement("Checksum")
	}
	if selected["ObjectParts"] && object.PartCount > 0 {
		parts, err := object.Parts.Decode()
		if err != nil {
			return err
		}
		document.addObjectParts(parts, int(marker), min(int(limit), maxPageSize))
	}
	if selected["StorageClass"] {
		document.addText("StorageClass", storageClass)
	}
	if selected["ObjectSize"] {
		document.addInteger("ObjectSize", object.Size)
	}
	x.setXML(document)
	return nil
}

// parseAttributeNames accepts both a list in one header and a header for each name.
func (x *exchange) parseAttributeNames() (map[string]bool, error) {
	selected := map[string]bool{}
	for _, header := range x.Headers {
		if header.Name != objectAttributesHeader {
			continue
		}
		for name := range strings.SplitSeq(header.Value, ",") {
			if name = strings.TrimSpace(name); !slices.Contains(objectAttributeNames, name) {
				return nil, codeInvalidArgument.newError("%s has %.100q, expected names from %v", header.Name, name, objectAttributeNames)
			}
			selected[name] = true
		}
	}
	if len(selected) == 0 {
		return nil, codeInvalidRequest.newError("the %s header is required", objectAttributesHeader)
	}
	return selected, nil
}

// addObjectParts writes up to limit of the parts after marker. Like resolvePart, it numbers them by position.
func (d *xmlDocument) addObjectParts(parts []catalog.Part, marker, limit int) {
	start := min(marker, len(parts))
	end, nextMarker := min(start+limit, len(parts)), marker
	d.openElement("ObjectParts")
	for _, part := range parts[start:end] {
		nextMarker++
		d.openElement("Part")
		d.addInteger("PartNumber", int64(nextMarker))
		d.addInteger("Size", part.Size)
		d.addChecksum(part.Checksum, 0)
		d.closeElement("Part")
	}
	d.addInteger("PartsCount", int64(len(parts)))
	d.addInteger("PartNumberMarker", int64(marker))
	d.addInteger("NextPartNumberMarker", int64(nextMarker))
	d.addInteger("MaxParts", int64(limit))
	d.addBoolean("IsTruncated", end < len(parts))
	d.closeElement("ObjectParts")
}
