package s3

import (
	"encoding/xml"
	"net/url"
	"strings"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
	"plenum/internal/s3/transport"
	"plenum/internal/sigv4"
)

const copySourceHeader = "x-amz-copy-source"

func (x *exchange) putObject() error {
	attributes, err := x.parseAttributes()
	if err != nil {
		return err
	}
	body, err := x.openUpload()
	if err != nil {
		return err
	}
	// The transport receives a small body even after a refusal, to keep the connection.
	x.caller.SendsBodyImmediately = body.size <= transport.SmallChunkBytes && !x.Headers.Has("expect")
	condition := x.getWriteCondition()
	if err := x.enableHandoff(!condition.IfAbsent && condition.IfMatch == nil); err != nil {
		return err
	}
	object, err := x.catalog.PutObject(x.ctx, &x.caller, x.bucket, x.key, attributes, body, condition)
	if err != nil {
		return err
	}
	x.addHeader("ETag", formatETag(object.MD5, 0))
	x.addVersionHeader(object.VersionID)
	x.addObjectChecksumHeaders(object)
	x.addExpirationHeader(object)
	return nil
}

func (x *exchange) copyObject() error {
	source, err := x.parseCopySource()
	if err != nil {
		return err
	}
	options, err := x.parseCopyOptions()
	if err != nil {
		return err
	}
	changesNothing := source.Version.IsZero() && options.Headers == nil && options.Tags == nil && options.Algorithm == checksum.None
	if source.Bucket == x.bucket && source.Key == x.key && changesNothing && !x.Headers.Has("x-amz-storage-class") {
		return codeInvalidRequest.newError("a copy of an object to itself must replace its metadata, tags or checksum")
	}
	object, err := x.catalog.CopyObject(x.ctx, &x.caller, x.bucket, x.key, source, options)
	if err != nil {
		return explainCopyError(err)
	}
	x.addVersionHeader(object.VersionID)
	x.addExpirationHeader(object)
	document := newXMLDocument("CopyObjectResult")
	document.addTime("LastModified", object.Modified)
	document.addText("ETag", formatETag(object.MD5, object.PartCount))
	document.addObjectChecksum(object)
	x.setXML(document)
	return nil
}

func (x *exchange) parseCopyOptions() (options catalog.CopyOptions, err error) {
	attributes, err := x.parseAttributes()
	if err != nil {
		return options, err
	}
	if options.Headers, err = x.applyDirective("x-amz-metadata-directive", attributes.Headers); err != nil {
		return options, err
	}
	if options.Tags, err = x.applyDirective("x-amz-tagging-directive", attributes.Tags); err != nil {
		return options, err
	}
	options.Condition, options.Lock = x.getWriteCondition(), attributes.Lock
	options.Algorithm, err = x.getNamedAlgorithm("x-amz-checksum-algorithm")
	return options, err
}

// applyDirective returns nil if the copy keeps the source's values.
func (x *exchange) applyDirective(header string, replacement []catalog.Pair) (*[]catalog.Pair, error) {
	switch directive := x.Headers.Get(header); directive {
	case "", "COPY":
		return nil, nil
	case "REPLACE":
		return &replacement, nil
	default:
		return nil, codeInvalidArgument.newError("%s is %q, expected COPY or REPLACE", header, directive)
	}
}

func (x *exchange) parseCopySource() (source catalog.Source, err error) {
	header := x.Headers.Get(copySourceHeader)
	encodedPath, version, hasVersion := strings.Cut(header, "?versionId=")
	if hasVersion {
		if source.Version, err = catalog.ParseVersionID(version); err != nil {
			return source, err
		}
	}
	// Unlike in a request path, + is a space here: s5cmd sends one that way.
	path, err := url.QueryUnescape(encodedPath)
	source.Bucket, source.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || source.Key == "" {
		return source, codeInvalidArgument.newError("%s is %q, expected a percent-encoded BUCKET/KEY", copySourceHeader, header)
	}
	source.Select = x.selectCopyBytes
	return source, validateKey(source.Key)
}

func (x *exchange) selectCopyBytes(object *catalog.Object, _ bool) (catalog.Range, error) {
	if !object.VersionID.IsZero() {
		x.setHeader("x-amz-copy-source-version-id", object.VersionID.String())
	}
	selected := catalog.Range{Length: object.Size}
	isNotModified, err := parseConditions(x.Headers, copySourceHeader+"-").evaluateConditions(object)
	if err != nil {
		return selected, err
	}
	if isNotModified {
		return selected, codePreconditionFailed.newError("the If-None-Match or If-Modified-Since condition on the source does not hold")
	}
	if header := x.Headers.Get(copySourceHeader + "-range"); header != "" {
		first, last, isValid := parseByteRange(header)
		if !isValid || first < 0 || last < 0 || last >= object.Size {
			return selected, codeInvalidArgument.newError("%s-range is %q, expected bytes=FIRST-LAST within %d bytes", copySourceHeader, header, object.Size)
		}
		selected = catalog.Range{Offset: first, Length: last - first + 1}
	}
	if selected.Length > maxUploadBytes {
		return selected, codeInvalidRequest.newError("the source has %d bytes, and the limit of one copy is %d", selected.Length, maxUploadBytes)
	}
	// CopyObject holds a tile in memory, as PutObject does, and streams or shares larger content.
	err = x.admitCopy(min(selected.Length, maxTileBytes))
	// The copy may outlast the client's read timeout. A browser's fetch would report the early status 200 as its result.
	if err == nil && x.isBlobUpload(selected.Length) && !x.Headers.Has("origin") {
		headers := sigv4.Fields{{Name: "Content-Type", Value: xmlContentType}, {Name: requestIDHeader, Value: x.requestID}}
		x.request.KeepClientWaiting(headers, []byte(xml.Header))
	}
	return selected, err
}
