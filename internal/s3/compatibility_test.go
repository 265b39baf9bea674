package s3_test

import (
	"mime"
	"net/http"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

func TestInputThatAmazonIgnoresIsIgnored(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	upload := "/tiles/scan?uploadId=" + *e.createUpload("scan", "", "")
	// The fields are the method, target and headers.
	for _, test := range [][]string{
		{"POST", "/tiles/key?uploads", "x-amz-metadata-directive", "REPLACE", "x-amz-tagging-directive", "COPY"},
		{"POST", "/tiles/key?uploads", "x-amz-copy-source", "tiles/other"},
		{"PUT", "/tiles/key", "x-amz-metadata-directive", "COPY", "x-amz-mp-object-size", "7", "x-amz-unknown", "1"},
		{"PUT", "/tiles/key", "x-amz-storage-class", "REDUCED_REDUNDANCY"},
		{"PUT", "/tiles/key?trace=1", "x-amz-storage-class", "STANDARD_IA"},
		{"PUT", upload + "&partNumber=1", "x-amz-meta-a", "1", "x-amz-tagging", "a=1", "x-amz-storage-class", "GLACIER"},
		{"GET", "/tiles/key", "x-amz-acl", "public-read", "x-amz-meta-a", "1"},
		{"GET", "/tiles?start-after=key&allow-unordered=true"},
		{"GET", "/tiles?list-type=2&marker=key"},
	} {
		actual := e.sendSigned(test[0], test[1], "", test[2:]...)
		assert.Equal(t, http.StatusOK, actual.status, "%v: %s", test, actual.body)
		if test[0] == "GET" && strings.HasPrefix(test[1], "/tiles?") {
			assert.Contains(t, actual.body, "<Key>key</Key>", test)
		}
	}
}

func TestFormUploadIsNotImplemented(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	require.Equal(t, "NotImplemented", e.send(e.newRequest("POST", "/tiles", "--x--", "Content-Type", "multipart/form-data; boundary=x")).code)
}

func TestMetadataThatIsNotASCIIIsReturnedInRFC2047(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	long := strings.Repeat("Zellkern ⌀ 5 µm, ", 20) + "."
	e.sendSigned("PUT", "/tiles/key", "", "x-amz-meta-unit", "µm", "x-amz-meta-latin", "\xb5m", "x-amz-meta-plain", "=?x?b?", "x-amz-meta-long", long)
	header := e.sendSigned("HEAD", "/tiles/key", "").header
	require.Equal(t, "=?UTF-8?B?wrVt?=", header.Get("x-amz-meta-unit"))
	require.Equal(t, "=?ISO-8859-1?B?tW0=?=", header.Get("x-amz-meta-latin"))
	require.Equal(t, "=?x?b?", header.Get("x-amz-meta-plain"))
	decoded, err := new(mime.WordDecoder).DecodeHeader(header.Get("x-amz-meta-long"))
	require.NoError(t, err)
	require.Equal(t, long, decoded)
}

func TestOnlyThePlaceholderChecksumOfAPresignedURLIsIgnored(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	putPresigned := func(query string) response {
		request := e.newRequest("PUT", "/tiles/key?X-Amz-Expires=60&"+query, "content")
		return e.send(e.presignRequest(request, rootCredentials))
	}
	stored := putPresigned("x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32")
	require.Equal(t, "/sUwqQ==", stored.header.Get("x-amz-checksum-crc32"), stored.body)
	require.Equal(t, http.StatusOK, putPresigned("x-amz-checksum-sha1=2jmj7l5rSw0yVb%2FvlWAYkK%2FYBwk%3D").status)
	require.Equal(t, "BadDigest", putPresigned("x-amz-checksum-crc32=AAAAAQ%3D%3D").code)
	require.Equal(t, "BadDigest", e.sendSigned("PUT", "/tiles/key", "content", "x-amz-checksum-crc32", "AAAAAA==").code)
}

func TestACLGivesTheOwnerFullControl(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", nil)
	expected := []types.Grant{{
		Grantee:    &types.Grantee{Type: types.TypeCanonicalUser, ID: new("plenum"), DisplayName: new("plenum")},
		Permission: types.PermissionFullControl,
	}}
	bucketACL, err := e.GetBucketAcl(e.ctx, &sdk.GetBucketAclInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, expected, bucketACL.Grants)
	objectACL, err := e.GetObjectAcl(e.ctx, &sdk.GetObjectAclInput{Bucket: bucket, Key: new("key")})
	require.NoError(t, err)
	require.Equal(t, expected, objectACL.Grants)
	require.Equal(t, "NoSuchBucket", e.sendSigned("GET", "/absent?acl", "").code)
	require.Equal(t, "NoSuchKey", e.sendSigned("GET", "/tiles/absent?acl", "").code)
}

func TestGetObjectAttributes(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	uploadID, completion := e.createUpload("scan", types.ChecksumAlgorithmCrc32, ""), &types.CompletedMultipartUpload{}
	for _, number := range []int32{2, 5, 9} {
		completion.Parts = append(completion.Parts, e.uploadPart(uploadID, number, makeBody(5<<20+int(number))))
	}
	completed, err := e.CompleteMultipartUpload(e.ctx, &sdk.CompleteMultipartUploadInput{
		Bucket: bucket, Key: new("scan"), UploadId: uploadID, MultipartUpload: completion,
	})
	require.NoError(t, err)
	actual, err := e.GetObjectAttributes(e.ctx, &sdk.GetObjectAttributesInput{
		Bucket: bucket, Key: new("scan"), ObjectAttributes: types.ObjectAttributes("").Values(), MaxParts: new(int32(1)), PartNumberMarker: new("1"),
	})
	require.NoError(t, err)
	require.Equal(t, *completed.ETag, `"`+*actual.ETag+`"`)
	require.Equal(t, *completed.ChecksumCRC32, *actual.Checksum.ChecksumCRC32+"-3")
	require.EqualValues(t, 15<<20+16, *actual.ObjectSize)
	require.Equal(t, types.StorageClassStandard, actual.StorageClass)
	require.Equal(t, &types.GetObjectAttributesParts{
		Parts:           []types.ObjectPart{{PartNumber: new(int32(2)), Size: new(int64(5<<20 + 5)), ChecksumCRC32: completion.Parts[1].ChecksumCRC32}},
		TotalPartsCount: new(int32(3)), PartNumberMarker: new("1"), NextPartNumberMarker: new("2"), MaxParts: new(int32(1)), IsTruncated: new(true),
	}, actual.ObjectParts)

	require.NotContains(t, e.sendSigned("GET", "/tiles/scan?attributes", "", "x-amz-object-attributes", "ObjectSize, StorageClass").body, "ETag")
	require.Equal(t, "InvalidArgument", e.sendSigned("GET", "/tiles/scan?attributes", "", "x-amz-object-attributes", "Size").code)
	require.Equal(t, "InvalidRequest", e.sendSigned("GET", "/tiles/scan?attributes", "").code)
}
