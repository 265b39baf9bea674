package s3_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

const minPartBytes = 5 << 20

func (e *endpoint) createUpload(key string, algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType) *string {
	upload, err := e.CreateMultipartUpload(e.ctx, &sdk.CreateMultipartUploadInput{
		Bucket: bucket, Key: &key, ChecksumAlgorithm: algorithm, ChecksumType: checksumType, ContentType: new("image/tiff"),
	})
	require.NoError(e.t, err)
	return upload.UploadId
}

func (e *endpoint) uploadPart(uploadID *string, number int32, body []byte) types.CompletedPart {
	part, err := e.UploadPart(e.ctx, &sdk.UploadPartInput{Bucket: bucket, Key: new("scan"), UploadId: uploadID, PartNumber: &number, Body: bytes.NewReader(body)})
	require.NoError(e.t, err)
	return types.CompletedPart{PartNumber: &number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32}
}

func (e *endpoint) completeUpload(uploadID *string, parts ...types.CompletedPart) (*sdk.CompleteMultipartUploadOutput, error) {
	return e.CompleteMultipartUpload(e.ctx, &sdk.CompleteMultipartUploadInput{
		Bucket: bucket, Key: new("scan"), UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
}

func computeCRC32(data []byte) []byte {
	digest := crc32.NewIEEE()
	digest.Write(data)
	return digest.Sum(nil)
}

func TestMultipartUpload(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		first, second := makeBody(minPartBytes), []byte("23456")
		whole := slices.Concat(first, second)
		firstMD5, secondMD5 := md5.Sum(first), md5.Sum(second)
		e.putBytes("source", []byte("0123456789"))
		for checksumType, expectedChecksum := range map[types.ChecksumType]string{
			"":            base64.StdEncoding.EncodeToString(computeCRC32(slices.Concat(computeCRC32(first), computeCRC32(second)))) + "-2",
			"FULL_OBJECT": base64.StdEncoding.EncodeToString(computeCRC32(whole)),
		} {
			uploadID := e.createUpload("scan", "CRC32", checksumType)
			uploaded := e.uploadPart(uploadID, 1, first)
			copied, err := e.UploadPartCopy(e.ctx, &sdk.UploadPartCopyInput{
				Bucket: bucket, Key: new("scan"), UploadId: uploadID, PartNumber: new(int32(7)), CopySource: new("tiles/source"), CopySourceRange: new("bytes=2-6"),
			})
			require.NoError(t, err)

			var sizes []int64
			for pages := sdk.NewListPartsPaginator(e, &sdk.ListPartsInput{Bucket: bucket, Key: new("scan"), UploadId: uploadID, MaxParts: new(int32(1))}); pages.HasMorePages(); {
				page, err := pages.NextPage(e.ctx)
				require.NoError(t, err)
				sizes = append(sizes, *page.Parts[0].Size)
			}
			require.Equal(t, []int64{minPartBytes, 5}, sizes)

			for range 2 {
				completed, err := e.completeUpload(uploadID, uploaded, types.CompletedPart{
					PartNumber: new(int32(7)), ETag: new(strings.Trim(*copied.CopyPartResult.ETag, `"`)), ChecksumCRC32: copied.CopyPartResult.ChecksumCRC32,
				})
				require.NoError(t, err)
				require.Equal(t, fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstMD5[:], secondMD5[:]...))), *completed.ETag)
				require.Equal(t, expectedChecksum, *completed.ChecksumCRC32)
			}
			output := e.requireContent("scan", whole)
			require.Equal(t, expectedChecksum, *output.ChecksumCRC32)
			require.Equal(t, "image/tiff", *output.ContentType)
		}

		part := e.sendSigned("GET", "/tiles/scan?partNumber=2", "")
		require.Equal(t, []any{206, "23456", "2"}, []any{part.status, part.body, part.header.Get("x-amz-mp-parts-count")})
		require.Equal(t, "bytes 0-5242879/5242885", e.sendSigned("HEAD", "/tiles/scan?partNumber=1", "").header.Get("Content-Range"))
		require.Equal(t, "0123456789", e.sendSigned("GET", "/tiles/source?partNumber=1", "").body)
		require.Equal(t, "InvalidPartNumber", e.sendSigned("GET", "/tiles/scan?partNumber=3", "").code)
		require.Equal(t, "InvalidRequest", e.sendSigned("GET", "/tiles/scan?partNumber=1", "", "Range", "bytes=0-1").code)
	})
}

func TestInvalidMultipartRequests(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("source", []byte("0123456789"))
	uploadID := e.createUpload("scan", "CRC32", "")
	first, second := e.uploadPart(uploadID, 1, []byte("a")), e.uploadPart(uploadID, 2, []byte("b"))
	for _, test := range []struct {
		code  string
		parts []types.CompletedPart
	}{
		{"EntityTooSmall", []types.CompletedPart{first, second}},
		{"InvalidPartOrder", []types.CompletedPart{second, first}},
		{"InvalidPart", []types.CompletedPart{{PartNumber: first.PartNumber, ETag: second.ETag}}},
		{"InvalidPart", []types.CompletedPart{{PartNumber: first.PartNumber, ETag: first.ETag, ChecksumCRC32: second.ChecksumCRC32}}},
		{"InvalidPart", []types.CompletedPart{{PartNumber: first.PartNumber, ETag: new("short")}}},
		{"MalformedXML", nil},
	} {
		_, err := e.completeUpload(uploadID, test.parts...)
		requireErrorCode(t, test.code, err)
	}
	target := "/tiles/scan?uploadId=" + *uploadID
	completion := "<CompleteMultipartUpload><Part><ETag>" + *first.ETag + "</ETag><PartNumber>1</PartNumber></Part></CompleteMultipartUpload>"
	for _, test := range [][]string{
		{"BadDigest", "POST", target, completion, "x-amz-checksum-crc32", "AAAAAA==-1"},
		{"InvalidRequest", "POST", target, completion, "x-amz-mp-object-size", "2"},
		{"InvalidArgument", "PUT", target, ""},
		{"InvalidArgument", "PUT", target + "&partNumber=10001", ""},
		{"InvalidRequest", "PUT", target + "&partNumber=3", "", "x-amz-checksum-crc32c", "AAAAAA=="},
		{"InvalidArgument", "PUT", target + "&partNumber=3", "", "x-amz-copy-source", "tiles/source", "x-amz-copy-source-range", "bytes=0-10"},
		{"InvalidRequest", "POST", "/tiles/scan?uploads", "", "x-amz-checksum-algorithm", "SHA1", "x-amz-checksum-type", "FULL_OBJECT"},
		{"InvalidRequest", "POST", "/tiles/scan?uploads", "", "x-amz-checksum-algorithm", "CRC64NVME", "x-amz-checksum-type", "COMPOSITE"},
	} {
		require.Equal(t, test[0], e.sendSigned(test[1], test[2], test[3], test[4:]...).code, test)
	}
	require.Equal(t, 204, e.sendSigned("DELETE", target, "").status)
	require.Equal(t, "NoSuchUpload", e.sendSigned("POST", target, completion).code)
	require.Equal(t, "NoSuchUpload", e.sendSigned("PUT", target+"&partNumber=1", "a").code)
	e.requireAbsent("scan")
}

func TestCompletionChecksTheDeclaredChecksumType(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	for actual, other := range map[types.ChecksumType]types.ChecksumType{"COMPOSITE": "FULL_OBJECT", "FULL_OBJECT": "COMPOSITE"} {
		uploadID := e.createUpload("scan", "CRC32", actual)
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{e.uploadPart(uploadID, 1, []byte("a"))}}
		completeAs := func(declared types.ChecksumType) error {
			_, err := e.CompleteMultipartUpload(e.ctx, &sdk.CompleteMultipartUploadInput{
				Bucket: bucket, Key: new("scan"), UploadId: uploadID, MultipartUpload: parts, ChecksumType: declared,
			})
			return err
		}
		requireErrorCode(t, "BadDigest", completeAs(other))
		requireErrorCode(t, "InvalidRequest", completeAs("UNKNOWN"))
		require.NoError(t, completeAs(actual))
	}
}

func TestListMultipartUploads(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	expected := []string{"b/"}
	for _, key := range []string{"a", "a", "b/1", "b/2", "c"} {
		if uploadID := e.createUpload(key, "", ""); len(key) == 1 {
			expected = append(expected, key+*uploadID)
		}
	}
	slices.Sort(expected)
	var actual []string
	input := &sdk.ListMultipartUploadsInput{Bucket: bucket, Delimiter: new("/"), MaxUploads: new(int32(1))}
	for pages := sdk.NewListMultipartUploadsPaginator(e, input); pages.HasMorePages(); {
		page, err := pages.NextPage(e.ctx)
		require.NoError(t, err)
		for _, upload := range page.Uploads {
			actual = append(actual, *upload.Key+*upload.UploadId)
		}
		for _, prefix := range page.CommonPrefixes {
			actual = append(actual, *prefix.Prefix)
		}
	}
	require.Equal(t, expected, actual)
}
