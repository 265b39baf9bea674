package s3_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
	"plenum/internal/sigv4"
)

func TestErrorsHaveTheElementsThatAmazonSends(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("empty", nil)
	skewed := e.newRequest("GET", "/tiles/empty", "", "x-amz-content-sha256", sigv4.UnsignedPayload)
	require.NoError(t, v4.NewSigner().SignHTTP(e.ctx, rootCredentials, skewed, sigv4.UnsignedPayload, "s3", region, time.Now().Add(time.Hour)))
	for expected, actual := range map[string]response{
		"<RangeRequested>bytes=0-9</RangeRequested><ActualObjectSize>0</ActualObjectSize>": e.sendSigned("GET", "/tiles/empty", "", "Range", "bytes=0-9"),
		"<PartNumberRequested>2</PartNumberRequested><ActualPartCount>1</ActualPartCount>": e.sendSigned("GET", "/tiles/empty?partNumber=2", ""),
		"<Condition>If-Match</Condition>":                                                  e.sendSigned("GET", "/tiles/empty", "", "If-Match", "other"),
		"<Condition>If-None-Match</Condition>":                                             e.sendSigned("PUT", "/tiles/empty", "", "If-None-Match", "*"),
		"<Key>a&lt;b</Key>":                                                                e.sendSigned("GET", "/tiles/a%3Cb", ""),
		"<BucketName>absent</BucketName>":                                                  e.sendSigned("GET", "/absent/key", ""),
		"<BucketName>tiles</BucketName>":                                                   e.sendSigned("DELETE", "/tiles", ""),
		"<UploadId>1</UploadId>":                                                           e.sendSigned("DELETE", "/tiles/key?uploadId=1", ""),
		"<Method>PATCH</Method>":                                                           e.sendSigned("PATCH", "/tiles/key", ""),
		"</ServerTime><MaxAllowedSkewMilliseconds>900000<":                                 e.send(skewed),
		"<AWSAccessKeyId>UNKNOWN</AWSAccessKeyId>": e.send(e.signRequest(e.newRequest("GET", "/tiles/empty", ""),
			aws.Credentials{AccessKeyID: "UNKNOWN", SecretAccessKey: "secret"})),
	} {
		assert.Contains(t, actual.body, expected)
	}
	assert.NotContains(t, e.sendSigned("PUT", "/tiles/copy", "", "x-amz-copy-source", "tiles/absent").body, "<Key>copy<")
}

func TestRequestsForABucketHaveItsRegionEvenIfTheyAreRefused(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Region: "lab-1"})
	for _, actual := range []response{
		e.send(e.newRequest("HEAD", "/tiles", "")), e.send(e.newRequest("GET", "/tiles?list-type=2", "")),
		e.sendSigned("HEAD", "/tiles", ""), e.sendSigned("GET", "/tiles?list-type=2", ""),
	} {
		assert.Equal(t, []string{"lab-1"}, actual.header.Values("x-amz-bucket-region"), "status %d", actual.status)
	}
}
