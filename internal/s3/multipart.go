package s3

import (
	"encoding/hex"
	"strconv"
	"strings"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
)

func (x *exchange) getPartNumber() (int, error) {
	number, err := x.getIntegerParameter("partNumber", 0)
	if err != nil || number < 1 || number > maxPartNumber {
		return 0, codeInvalidArgument.newError("partNumber must be an integer from 1 to %d", maxPartNumber)
	}
	return number, nil
}

func (x *exchange) createUpload() error {
	attributes, err := x.parseAttributes()
	if err != nil {
		return err
	}
	sum, err := x.parseUploadChecksum()
	if err != nil {
		return err
	}
	upload, err := x.catalog.CreateUpload(x.ctx, &x.caller, x.bucket, x.key, attributes, sum)
	if err != nil {
		return err
	}
	if sum.Algorithm != checksum.None {
		x.addHeader("x-amz-checksum-algorithm", sum.Algorithm.String())
		x.addHeader(checksumTypeHeader, getChecksumType(sum))
	}
	document := newXMLDocument("InitiateMultipartUploadResult")
	document.addText("Bucket", x.bucket)
	document.addText("Key", x.key)
	document.addText("UploadId", upload.ID)
	x.setXML(document)
	return nil
}

// parseUploadChecksum returns the algorithm and type for a new upload. Only a
// CRC can cover the full object, and CRC64NVME always does.
func (x *exchange) parseUploadChecksum() (sum catalog.Checksum, err error) {
	if sum.Algorithm, err = x.getNamedAlgorithm("x-amz-checksum-algorithm"); err != nil {
		return sum, err
	}
	allowsComposite := sum.Algorithm != checksum.None && sum.Algorithm != checksum.CRC64NVME
	switch checksumType := strings.ToUpper(x.Headers.Get(checksumTypeHeader)); {
	case checksumType == "" || checksumType == checksumTypeComposite && allowsComposite:
		sum.Composite = allowsComposite
	case checksumType != checksumTypeFull || !sum.Algorithm.IsCRC():
		return sum, codeInvalidRequest.newError("the checksum type %q is not valid with the algorithm %q", checksumType, sum.Algorithm)
	}
	return sum, nil
}

func (x *exchange) uploadPart() error {
	number, err := x.getPartNumber()
	if err != nil {
		return err
	}
	body, err := x.openUpload()
	if err != nil {
		return err
	}
	part, err := x.catalog.UploadPart(x.ctx, &x.caller, x.bucket, x.key, x.Query.Get("uploadId"), number,
		func(upload *catalog.Upload) (catalog.Content, error) {
			return body, body.requireAlgorithm(upload.Checksum.Algorithm)
		})
	if err != nil {
		return err
	}
	x.addHeader("ETag", formatETag(part.MD5, 0))
	if part.Checksum.Algorithm != checksum.None {
		x.addHeader(checksumHeaders[part.Checksum.Algorithm], formatChecksum(part.Checksum, 0))
	}
	return nil
}

func (x *exchange) copyPart() error {
	number, err := x.getPartNumber()
	if err != nil {
		return err
	}
	source, err := x.parseCopySource()
	if err != nil {
		return err
	}
	part, err := x.catalog.CopyPart(x.ctx, &x.caller, x.bucket, x.key, x.Query.Get("uploadId"), number, source)
	if err != nil {
		return explainCopyError(err)
	}
	document := newXMLDocument("CopyPartResult")
	document.addPart(part)
	x.setXML(document)
	return nil
}

func (d *xmlDocument) addPart(part *catalog.Part) {
	d.addTime("LastModified", part.Modified)
	d.addText("ETag", formatETag(part.MD5, 0))
	d.addChecksum(part.Checksum, 0)
}

func (x *exchange) completeUpload() error {
	completion := catalog.Completion{Size: -1, Condition: x.getWriteCondition()}
	var err error
	if completion.Checksum, err = x.getHeaderChecksum(); err != nil {
		return err
	}
	switch checksumType := strings.ToUpper(x.Headers.Get(checksumTypeHeader)); checksumType {
	case "":
	case checksumTypeComposite:
		completion.IsComposite, completion.Checksum.Composite = new(true), true
	case checksumTypeFull:
		completion.IsComposite = new(false)
	default:
		return codeInvalidRequest.newError("%s is %.100q, expected %s or %s", checksumTypeHeader, checksumType, checksumTypeComposite, checksumTypeFull)
	}
	if text := x.Headers.Get("x-amz-mp-object-size"); text != "" {
		if completion.Size, err = strconv.ParseInt(text, 10, 64); err != nil || completion.Size < 0 {
			return codeInvalidRequest.newError("x-amz-mp-object-size is %q, expected a number of bytes", text)
		}
	}
	reader, err := x.openContent(maxListXMLBytes, codeMessageTooLong)
	if err != nil {
		return err
	}
	body, err := x.readDocument(reader, catalog.ActionWrite)
	if err != nil {
		return err
	}
	if completion.Parts, err = parseCompletedParts(body); err != nil {
		return err
	}
	object, err := x.catalog.CompleteUpload(x.ctx, &x.caller, x.bucket, x.key, x.Query.Get("uploadId"), completion)
	if err != nil {
		return err
	}
	scheme := "http://"
	if x.server.options.TLSCertificateFile != "" {
		scheme = "https://"
	}
	x.addVersionHeader(object.VersionID)
	x.addExpirationHeader(object)
	document := newXMLDocument("CompleteMultipartUploadResult")
	document.addText("Location", scheme+x.Headers.Get("host")+x.Path)
	document.addText("Bucket", x.bucket)
	document.addText("Key", x.key)
	document.addText("ETag", formatETag(object.MD5, object.PartCount))
	document.addObjectChecksum(object)
	x.setXML(document)
	return nil
}

func parseCompletedParts(body []byte) ([]catalog.CompletedPart, error) {
	var request struct {
		Parts []struct {
			PartNumber int
			ETag       string
			// Checksums is indexed by the name of the algorithm.
			Checksums map[string]string `xml:"Checksum"`
		} `xml:"Part"`
	}
	if err := decodeXML(body, "CompleteMultipartUpload", &request); err != nil {
		return nil, err
	}
	if count := len(request.Parts); count == 0 || count > maxPartNumber {
		return nil, codeMalformedXML.newError("the request has %d parts, expected 1 to %d", count, maxPartNumber)
	}
	parts := make([]catalog.CompletedPart, len(request.Parts))
	for index, element := range request.Parts {
		part := &parts[index]
		part.Number = element.PartNumber
		md5, err := hex.DecodeString(strings.Trim(element.ETag, "\" \t\r\n"))
		if err != nil || len(md5) != len(part.MD5) || part.Number < 1 || part.Number > maxPartNumber {
			return nil, codeInvalidPart.newError("no part has the number %d and the ETag %.100q", part.Number, element.ETag)
		}
		copy(part.MD5[:], md5)
		for name, text := range element.Checksums {
			if text == "" {
				continue
			}
			algorithm := checksum.Parse(name)
			if algorithm == checksum.None || part.Checksum.Algorithm != checksum.None {
				return nil, codeInvalidPart.newError("part %d has no %.100s checksum", part.Number, name)
			}
			if part.Checksum, err = parseChecksum(algorithm, strings.TrimSpace(text)); err != nil {
				return nil, err
			}
		}
	}
	return parts, nil
}

func (x *exchange) abortUpload() error {
	return x.setNoContent(x.catalog.AbortUpload(x.ctx, &x.caller, x.bucket, x.key, x.Query.Get("uploadId")))
}
