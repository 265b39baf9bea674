package s3_test

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/s3"
	"plenum/internal/testcluster"
)

func TestChunkFramingOutsideAStreamingModeIsRefused(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	encoding, length := []string{"Content-Encoding", "aws-chunked"}, []string{"x-amz-decoded-content-length", "5"}
	for _, headers := range [][]string{encoding, length, slices.Concat(encoding, length)} {
		require.Equal(t, "InvalidRequest", e.sendSigned("PUT", "/tiles/key", "5\r\nhello\r\n0\r\n\r\n", headers...).code, headers)
	}
	e.requireAbsent("key")
}

func TestObjectAttributesNumberPartsAsGetObjectDoes(t *testing.T) {
	t.Parallel()
	e, key, number := startEndpoint(t, s3.Options{}), new("scan"), new(int32(7))
	uploadID := e.createUpload(*key, "", "")
	part, err := e.UploadPart(e.ctx, &sdk.UploadPartInput{Bucket: bucket, Key: key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader([]byte("part"))})
	require.NoError(t, err)
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: number, ETag: part.ETag}}}
	_, err = e.CompleteMultipartUpload(e.ctx, &sdk.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: uploadID, MultipartUpload: parts})
	require.NoError(t, err)

	require.Contains(t, e.sendSigned("GET", "/tiles/scan?attributes", "", "x-amz-object-attributes", "ObjectParts").body, "<PartNumber>1</PartNumber>")
	require.Equal(t, "part", e.sendSigned("GET", "/tiles/scan?partNumber=1", "").body)
	page := e.sendSigned("GET", "/tiles/scan?attributes", "", "x-amz-object-attributes", "ObjectParts", "x-amz-part-number-marker", "5")
	require.Equal(t, 200, page.status)
	require.NotContains(t, page.body, "<Part>")
}

func TestDateConditionsAcceptCommonVariantsOfTheFormat(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", nil)
	for _, date := range []string{"Wed, 1 Jan 2020 00:00:00 GMT", "Wed, 01 Jan 2020 00:00:00 UTC", "Wed, 01 Jan 2020 00:00:00 +0100"} {
		require.Equal(t, 412, e.sendSigned("GET", "/tiles/key", "", "If-Unmodified-Since", date).status, date)
	}
}

func TestReturnedMetadataCanBeStoredAgain(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	for _, value := range []string{strings.Repeat("µ", 1022), strings.Repeat("\xb5", 2044)} {
		require.Equal(t, 200, e.sendSigned("PUT", "/tiles/source", "", "x-amz-meta-note", value).status)
		returned := e.sendSigned("HEAD", "/tiles/source", "").header.Get("x-amz-meta-note")
		require.Equal(t, 200, e.sendSigned("PUT", "/tiles/copy", "", "x-amz-meta-note", returned).status)
		require.Equal(t, returned, e.sendSigned("HEAD", "/tiles/copy", "").header.Get("x-amz-meta-note"))
		require.Equal(t, "MetadataTooLarge", e.sendSigned("PUT", "/tiles/copy", "", "x-amz-meta-notes", returned).code)
	}
}

// The bucket is deleted during the second read of it, if CreateBucket makes one.
func TestCreateBucketThatIsRefusedCreatesNothing(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Region: "eu-west-1"})
	e.cluster.WaitUntilConverged()
	e.cluster.StopRepair()
	var readCount atomic.Int64
	deletions := make(chan error, 1)
	deleteBucket := func() {
		deletions <- e.cluster.Nodes[1].GetCatalog().DeleteBucket(e.ctx, testcluster.NewRootCaller(), *bucket)
	}
	e.cluster.Drop(testcluster.Requests("Query").From(0).To(2))
	rule := e.cluster.Observe(testcluster.Requests("Query").From(0).To(1).And(func(message *testcluster.Message) bool {
		keys := record.GetKeys(message.Request.(*replica.QueryRequest).Keys)
		if slices.Contains(keys, "btiles") && readCount.Add(1) == 2 {
			deleteBucket()
		}
		return false
	}))
	require.Equal(t, 409, e.sendSigned("PUT", "/tiles", "").status)
	rule.Disable()
	if readCount.Load() < 2 {
		deleteBucket()
	}
	require.NoError(t, <-deletions)
	require.Equal(t, 404, e.sendSigned("HEAD", "/tiles", "").status)
}
