package importer

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"plenum/internal/catalog"
	"plenum/internal/export"
	"plenum/internal/s3client"
)

const (
	// These are the limits of S3.
	maxPutBytes  = 5 << 30
	maxPartCount = 10_000
	// minChosenPartBytes is for an object whose parts the manifest does not list.
	minChosenPartBytes = 64 << 20
	// abortTimeout bounds the removal of a failed upload, which otherwise expires.
	abortTimeout = 10 * time.Second
)

// computeETag sets the ETag of entry from its content, and its parts if it has none and is too large for one request.
func computeETag(entry *export.ManifestEntry, content io.Reader) error {
	if len(entry.Parts) == 0 && entry.Size > maxPutBytes {
		partBytes := max(minChosenPartBytes, entry.Size/maxPartCount+1)
		for offset := int64(0); offset < entry.Size; offset += partBytes {
			entry.Parts = append(entry.Parts, export.PartEntry{Number: len(entry.Parts) + 1, Size: min(partBytes, entry.Size-offset)})
		}
	}
	hashNext := func(size int64) ([]byte, error) {
		digest := md5.New()
		_, err := io.CopyN(digest, content, size)
		return digest.Sum(nil), err
	}
	if len(entry.Parts) == 0 {
		digest, err := hashNext(entry.Size)
		entry.ETag = hex.EncodeToString(digest)
		return err
	}
	digests := make([][]byte, len(entry.Parts))
	for index, part := range entry.Parts {
		var err error
		if digests[index], err = hashNext(part.Size); err != nil {
			return err
		}
	}
	entry.ETag = combineETag(digests)
	return nil
}

// combineETag returns the ETag of the object whose parts have the MD5 digests.
func combineETag(digests [][]byte) string {
	combined := md5.New()
	for _, digest := range digests {
		combined.Write(digest)
	}
	return string(catalog.AppendETag(nil, [md5.Size]byte(combined.Sum(nil)), len(digests)))
}

// uploadMultipart repeats the original upload, part for part, so that the ETag and a composite checksum stay.
func (u *objectUpload) uploadMultipart(ctx context.Context, condition writeCondition) (expiration *string, err error) {
	creation := &s3.CreateMultipartUploadInput{Bucket: &u.bucket, Key: &u.entry.Key, Tagging: encodeTags(u.entry.Tags)}
	completionHeaders := http.Header{"Content-Type": {"application/xml"}}
	if sum := u.entry.Checksum; sum != nil {
		creation.ChecksumAlgorithm, creation.ChecksumType = types.ChecksumAlgorithm(sum.Algorithm), types.ChecksumTypeFullObject
		if sum.Composite {
			creation.ChecksumType = types.ChecksumTypeComposite
		}
		setChecksumHeader(completionHeaders, sum)
	}
	created, err := u.client.CreateMultipartUpload(ctx, creation, s3client.WithHeaders(u.headers))
	if err != nil {
		return nil, err
	}
	parts, err := u.uploadParts(ctx, created.UploadId)
	if err == nil {
		var output *s3.CompleteMultipartUploadOutput
		output, err = u.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &u.bucket, Key: &u.entry.Key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			ChecksumType: creation.ChecksumType, IfMatch: condition.ifMatch, IfNoneMatch: condition.ifNoneMatch,
		}, s3client.WithHeaders(completionHeaders))
		if err == nil {
			return output.Expiration, nil
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	_, _ = u.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &u.bucket, Key: &u.entry.Key, UploadId: created.UploadId})
	return nil, err
}

// uploadParts fails unless the digests that the endpoint has computed give the ETag in the manifest.
func (u *objectUpload) uploadParts(ctx context.Context, uploadID *string) ([]types.CompletedPart, error) {
	completed, digests := make([]types.CompletedPart, len(u.entry.Parts)), make([][]byte, len(u.entry.Parts))
	uploads, partContext := errgroup.WithContext(ctx)
	uploads.SetLimit(u.options.Concurrency)
	var nextOffset int64
	for index, part := range u.entry.Parts {
		offset, headers := nextOffset, http.Header{}
		nextOffset += part.Size
		setChecksumHeader(headers, part.Checksum)
		send := func(body io.ReadSeeker) error {
			number := new(int32(part.Number))
			output, err := u.client.UploadPart(partContext, &s3.UploadPartInput{
				Bucket: &u.bucket, Key: &u.entry.Key, UploadId: uploadID, PartNumber: number, Body: body, ContentLength: &part.Size,
			}, s3client.WithHeaders(headers), s3client.WithUnsignedPayload)
			if err != nil {
				return err
			}
			completed[index] = types.CompletedPart{
				PartNumber: number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32, ChecksumCRC32C: output.ChecksumCRC32C,
				ChecksumCRC64NVME: output.ChecksumCRC64NVME, ChecksumSHA1: output.ChecksumSHA1, ChecksumSHA256: output.ChecksumSHA256,
			}
			digests[index], err = hex.DecodeString(trimETag(output.ETag))
			return err
		}
		uploads.Go(func() error { return u.sendBody(partContext, offset, part.Size, send) })
	}
	if err := uploads.Wait(); err != nil {
		return nil, err
	} else if combineETag(digests) != u.entry.ETag {
		return nil, u.newMismatchError()
	}
	return completed, nil
}

func trimETag(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

func getChecksumHeaderName(sum *export.ChecksumEntry) string {
	return "x-amz-checksum-" + strings.ToLower(sum.Algorithm)
}

// setChecksumHeader does nothing if sum is nil.
func setChecksumHeader(headers http.Header, sum *export.ChecksumEntry) {
	if sum != nil {
		headers.Set(getChecksumHeaderName(sum), base64.StdEncoding.EncodeToString(sum.Value))
	}
}
