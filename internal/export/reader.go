package export

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
)

const (
	// maxLineBytes is several times the line of an object with the most parts.
	maxLineBytes = 8 << 20
	maxPartCount = 10_000
)

// LineError is a line of a list that is not a valid entry.
type LineError struct {
	// Number starts at 1.
	Number int
	Cause  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Number, e.Cause) }

// ReadList decodes a manifest, a bucket list or a record list. For each line that is not blank, it calls visit with either
// an entry or an error, so one damaged line hides no other. It stops when visit or a read fails, or if list is not JSON Lines.
func ReadList[T any, P interface {
	*T
	validate() error
}](list io.Reader, visit func(entry *T, invalid *LineError) error) error {
	lines := bufio.NewScanner(transform.NewReader(list, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(nil, maxLineBytes)
	number, isFirst := 1, true
	for ; lines.Scan(); number++ {
		line := bytes.TrimSpace(lines.Bytes())
		if len(line) == 0 {
			continue
		}
		if isFirst && (line[0] == '[' || string(line) == "{") {
			return &LineError{number, errors.New("expected one whole JSON object on each line, as `jq --compact-output` writes them")}
		}
		isFirst = false
		entry := new(T)
		// A misspelled field would otherwise drop an object's headers or tags without a message.
		err := json.Unmarshal(line, entry, json.RejectUnknownMembers(true))
		if err == nil {
			err = P(entry).validate()
		}
		if err == nil {
			err = visit(entry, nil)
		} else {
			err = visit(nil, &LineError{number, err})
		}
		if err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return &LineError{number, fmt.Errorf("the line has more than %d bytes", maxLineBytes)}
	}
	return lines.Err()
}

func (e *BucketEntry) validate() error { return validateBucketName(e.Bucket) }

func (e *RecordEntry) validate() error { return nil }

func validateBucketName(name string) error {
	if err := catalog.ValidateBucketName(name); err != nil {
		return fmt.Errorf(`"bucket" is %.100q: %w`, name, err)
	}
	return nil
}

func (e *ManifestEntry) validate() error {
	switch {
	case e.Key == "" || len(e.Key) > catalog.MaxObjectKeySize:
		return fmt.Errorf(`"key" has %d bytes, expected 1 to %d`, len(e.Key), catalog.MaxObjectKeySize)
	case !filepath.IsLocal(e.Path):
		return fmt.Errorf(`"path" is %.200q, expected a relative path within the directory of the manifest`, e.Path)
	case e.IsDeleteMarker:
		return errors.New("the line is a delete marker, which cannot be imported")
	case e.Size < 0:
		return fmt.Errorf(`"size" is %d, expected a number of bytes`, e.Size)
	}
	if err := validateBucketName(e.Bucket); err != nil {
		return err
	}
	if _, partCount, err := e.ParseETag(); err != nil {
		return err
	} else if e.ETag != "" && partCount != len(e.Parts) {
		return fmt.Errorf(`"etag" is %q, which is that of %d parts, but "parts" has %d`, e.ETag, partCount, len(e.Parts))
	}
	if e.Checksum != nil && e.Checksum.Composite && len(e.Parts) == 0 {
		return errors.New(`"checksum" is composite, but there are no "parts"`)
	}
	for name := range e.BinaryHeaders {
		if _, isRepeated := e.Headers[name]; isRepeated {
			return fmt.Errorf(`both "headers" and "headers_base64" have %.100q`, name)
		}
	}
	return errors.Join(e.Checksum.validate(), e.validateParts())
}

func (e *ManifestEntry) validateParts() error {
	previousNumber, remainingBytes := 0, e.Size
	for _, part := range e.Parts {
		switch {
		case part.Number <= previousNumber || part.Number > maxPartCount:
			return fmt.Errorf(`"parts" has the number %d, expected %d to %d`, part.Number, previousNumber+1, maxPartCount)
		case part.Size < 0 || part.Size > remainingBytes:
			return fmt.Errorf(`part %d has the size %d, but "size" leaves 0 to %d bytes for it`, part.Number, part.Size, remainingBytes)
		}
		if err := part.Checksum.validate(); err != nil {
			return fmt.Errorf("part %d: %w", part.Number, err)
		}
		previousNumber, remainingBytes = part.Number, remainingBytes-part.Size
	}
	if len(e.Parts) > 0 && remainingBytes > 0 {
		return fmt.Errorf(`"parts" has %d bytes in all, but "size" is %d`, e.Size-remainingBytes, e.Size)
	}
	return nil
}

// validate accepts nil.
func (c *ChecksumEntry) validate() error {
	if c == nil {
		return nil
	}
	algorithm := checksum.Parse(c.Algorithm)
	if algorithm == checksum.None {
		return fmt.Errorf(`the checksum's "algorithm" is %.100q, expected one of %v`, c.Algorithm, checksum.All)
	} else if len(c.Value) != algorithm.GetSize() {
		return fmt.Errorf(`the %s checksum's "value" has %d bytes, expected %d`, algorithm, len(c.Value), algorithm.GetSize())
	}
	c.Algorithm = algorithm.String()
	return nil
}

// ParseETag returns the parts of e.ETag. digest is nil if that is empty, and partCount is 0 unless the object is multipart.
func (e *ManifestEntry) ParseETag() (digest []byte, partCount int, err error) {
	if e.ETag == "" {
		return nil, 0, nil
	}
	digestText, countText, isMultipart := strings.Cut(e.ETag, "-")
	digest, err = hex.DecodeString(digestText)
	if err == nil && isMultipart {
		partCount, err = strconv.Atoi(countText)
	}
	if err != nil || len(digest) != md5.Size || string(catalog.AppendETag(nil, [md5.Size]byte(digest), partCount)) != e.ETag {
		return nil, 0, fmt.Errorf(`"etag" is %.100q, expected 32 lower-case hexadecimal digits, and for a multipart object -PARTS`, e.ETag)
	}
	return digest, partCount, nil
}
