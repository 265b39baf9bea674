package importer

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"plenum/internal/export"
	"plenum/internal/s3client"
)

// defaultContentType is what S3 returns for an object that has none.
const defaultContentType = "binary/octet-stream"

// getStoredHeaders returns the headers of entry. It refuses any other than those that an
// object can have, because one such as x-amz-copy-source would change the meaning of the request.
func getStoredHeaders(entry *export.ManifestEntry) (http.Header, error) {
	values := map[string]string{}
	maps.Copy(values, entry.Headers)
	for name, value := range entry.BinaryHeaders {
		values[name] = string(value)
	}
	isControl := func(character rune) bool { return character < ' ' && character != '\t' || character == 0x7f }
	headers := http.Header{}
	for name, value := range values {
		switch canonicalName := http.CanonicalHeaderKey(name); {
		case !s3client.IsStoredHeader(canonicalName):
			return nil, fmt.Errorf(`"headers" has %.100q, expected %s or x-amz-meta-NAME`, name, strings.Join(s3client.ContentHeaderNames, ", "))
		case headers[canonicalName] != nil:
			return nil, fmt.Errorf(`"headers" has %s twice`, canonicalName)
		case strings.ContainsFunc(value, isControl):
			return nil, fmt.Errorf("the value of the header %s has a control character", canonicalName)
		default:
			headers[canonicalName] = []string{strings.Trim(value, " \t")}
		}
	}
	return headers, nil
}

// encodeTags returns the value of x-amz-tagging, or nil.
func encodeTags(tags map[string]string) *string {
	if len(tags) == 0 {
		return nil
	}
	query := url.Values{}
	for name, value := range tags {
		query.Set(name, value)
	}
	return new(query.Encode())
}

// existingObject is the endpoint's object under the key of a manifest line.
type existingObject struct {
	// etag is empty if there is none.
	etag string
	// difference is nil if the object equals the line.
	difference error
}

// withQuorum overrides an access key's default of available mode, in which a deleted object could look restored.
var withQuorum = s3.WithAPIOptions(smithyhttp.SetHeaderValue("x-plenum-consistency", "quorum"))

func (u *objectUpload) compareExisting(ctx context.Context) (existing existingObject, err error) {
	if u.absentBuckets[u.bucket] {
		return existing, nil
	}
	head, err := u.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &u.bucket, Key: &u.entry.Key, ChecksumMode: types.ChecksumModeEnabled}, withQuorum)
	if s3client.GetStatusCode(err) == http.StatusNotFound {
		return existing, nil
	} else if err != nil {
		return existing, err
	}
	existing.etag = aws.ToString(head.ETag)
	if trimETag(head.ETag) != u.entry.ETag {
		existing.difference = errors.New("the existing object has another ETag")
		return existing, nil
	}
	response := awsmiddleware.GetRawResponse(head.ResultMetadata).(*smithyhttp.Response)
	if existing.difference = u.compareHeaders(response.Header); existing.difference != nil {
		return existing, nil //nolint:nilerr // A difference is the result, not a failure.
	}
	tags := map[string]string{}
	if len(u.entry.Tags) > 0 || aws.ToInt32(head.TagCount) > 0 {
		tagging, err := u.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &u.bucket, Key: &u.entry.Key}, withQuorum)
		if s3client.GetStatusCode(err) == http.StatusNotFound {
			return existingObject{}, nil
		} else if err != nil {
			return existing, err
		}
		for _, tag := range tagging.TagSet {
			tags[aws.ToString(tag.Key)] = aws.ToString(tag.Value)
		}
	}
	if !maps.Equal(tags, u.entry.Tags) {
		existing.difference = errors.New("the existing object has the same content, but other tags")
	}
	return existing, nil
}

// compareHeaders returns how the stored headers and the checksum in a response differ from the manifest line, or nil.
func (u *objectUpload) compareHeaders(response http.Header) error {
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(u.headers)), slices.Sorted(maps.Keys(response))) {
		expected, actual := u.headers.Get(name), response.Get(name)
		if name == "Content-Type" {
			expected = cmp.Or(expected, defaultContentType)
		}
		if s3client.IsStoredHeader(name) && expected != actual && decodeHeaderValue(expected) != decodeHeaderValue(actual) {
			return fmt.Errorf("the existing object has the same content, but another %s", name)
		}
	}
	if sum := u.entry.Checksum; sum != nil {
		if actual, _, _ := strings.Cut(response.Get(getChecksumHeaderName(sum)), "-"); actual != base64.StdEncoding.EncodeToString(sum.Value) {
			return fmt.Errorf("the existing object has the same content, but not its %s checksum", sum.Algorithm)
		}
	}
	return nil
}

// decodeHeaderValue returns the text of value. S3 returns one that is not ASCII in RFC 2047, as ISO 8859-1 unless it is UTF-8.
func decodeHeaderValue(value string) string {
	if !utf8.ValidString(value) {
		value = mime.BEncoding.Encode("ISO-8859-1", value)
	}
	if decoded, err := new(mime.WordDecoder).DecodeHeader(value); err == nil {
		return decoded
	}
	return value
}
