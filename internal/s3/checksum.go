package s3

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"strings"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
)

const (
	checksumHeaderPrefix  = "x-amz-checksum-"
	checksumElementPrefix = "Checksum"
	checksumTypeHeader    = "x-amz-checksum-type"
	checksumTypeComposite = "COMPOSITE"
	checksumTypeFull      = "FULL_OBJECT"
)

// checksumHeaders is indexed by algorithm.
var checksumHeaders = func() (names [256]string) {
	for _, algorithm := range checksum.All {
		names[algorithm] = checksumHeaderPrefix + strings.ToLower(algorithm.String())
	}
	return names
}()

// getHeaderAlgorithm returns the algorithm of a header such as x-amz-checksum-crc32.
func getHeaderAlgorithm(header string) checksum.Algorithm {
	if name, found := strings.CutPrefix(header, checksumHeaderPrefix); found {
		return checksum.Parse(name)
	}
	return checksum.None
}

// getNamedAlgorithm returns the algorithm that the value of header names, if any.
func (x *exchange) getNamedAlgorithm(header string) (checksum.Algorithm, error) {
	name := x.Headers.Get(header)
	algorithm := checksum.Parse(name)
	if algorithm == checksum.None && name != "" {
		return algorithm, codeNotImplemented.newError("%s is %q; the implemented algorithms are %v", header, name, checksum.All)
	}
	return algorithm, nil
}

// getHeaderChecksum returns the checksum among the request headers, if any.
func (x *exchange) getHeaderChecksum() (result catalog.Checksum, err error) {
	for _, header := range x.Headers {
		algorithm := getHeaderAlgorithm(header.Name)
		if algorithm == checksum.None || header.Value == "" {
			continue
		}
		if result.Algorithm != checksum.None {
			return result, codeInvalidRequest.newError("the request has more than one %s header", checksumHeaderPrefix)
		}
		if result, err = parseChecksum(algorithm, header.Value); err != nil {
			return result, err
		}
		// The JavaScript SDK presigns without the body, and puts the checksum of no bytes in the query.
		if x.authorization.Presigned && !x.authorization.IsHeaderListed(header.Name) && bytes.Equal(result.Value, algorithm.NewHash().Sum(nil)) {
			result = catalog.Checksum{}
		}
	}
	return result, nil
}

// parseChecksum decodes base64 with the optional -N suffix of a composite checksum.
func parseChecksum(algorithm checksum.Algorithm, text string) (catalog.Checksum, error) {
	encoded, _, isComposite := strings.Cut(text, "-")
	value, err := base64.StdEncoding.DecodeString(encoded)
	if size := algorithm.GetSize(); err != nil || len(value) != size {
		return catalog.Checksum{}, codeInvalidRequest.newError("the %v checksum %.100q is not the base64 form of %d bytes", algorithm, text, size)
	}
	return catalog.Checksum{Algorithm: algorithm, Value: value, Composite: isComposite}, nil
}

func formatChecksum(sum catalog.Checksum, partCount int) string {
	text := base64.StdEncoding.EncodeToString(sum.Value)
	if sum.Composite {
		text += "-" + strconv.Itoa(partCount)
	}
	return text
}

func getChecksumType(sum catalog.Checksum) string {
	if sum.Composite {
		return checksumTypeComposite
	}
	return checksumTypeFull
}

func (x *exchange) addObjectChecksumHeaders(object *catalog.Object) {
	if sum := object.Checksum; sum.Algorithm != checksum.None {
		x.addHeader(checksumHeaders[sum.Algorithm], formatChecksum(sum, object.PartCount))
		x.addHeader(checksumTypeHeader, getChecksumType(sum))
	}
}

func (d *xmlDocument) addChecksum(sum catalog.Checksum, partCount int) {
	if sum.Algorithm != checksum.None {
		d.addText(checksumElementPrefix+sum.Algorithm.String(), formatChecksum(sum, partCount))
	}
}

func (d *xmlDocument) addObjectChecksum(object *catalog.Object) {
	if object.Checksum.Algorithm != checksum.None {
		d.addChecksum(object.Checksum, object.PartCount)
		d.addText("ChecksumType", getChecksumType(object.Checksum))
	}
}

func (d *xmlDocument) addChecksumAlgorithm(sum catalog.Checksum) {
	if sum.Algorithm != checksum.None {
		d.addText("ChecksumAlgorithm", sum.Algorithm.String())
		d.addText("ChecksumType", getChecksumType(sum))
	}
}

// formatETag returns a quoted ETag. partCount is 0 unless the object is multipart.
func formatETag(md5 [16]byte, partCount int) string {
	return string(append(catalog.AppendETag(append(make([]byte, 0, 48), '"'), md5, partCount), '"'))
}
