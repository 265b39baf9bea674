package s3_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
	"plenum/internal/testcluster"
)

func TestGoSDKRetriesACopyThatIsAbortedAfterItsEarlyResponse(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("source", copiedContent)
	uploadID := e.createUpload("copy", "", "")
	releaseContent := sync.OnceFunc(e.cluster.Hold(testcluster.Requests("WriteBlob")).Release)
	t.Cleanup(releaseContent)
	attemptCount := 0
	input := &sdk.UploadPartCopyInput{Bucket: bucket, Key: new("copy"), UploadId: uploadID, PartNumber: new(int32(1)), CopySource: new("tiles/source")}
	_, err := e.UploadPartCopy(e.ctx, input, func(options *sdk.Options) {
		options.Retryer, options.RetryMaxAttempts = retry.NewStandard(), 0
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			request.Header.Set("User-Agent", "other") // The early response then starts after 3 s instead of 50 s.
			response, err := e.httpClient.Do(request)
			if attemptCount++; attemptCount == 1 {
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, response.StatusCode)
				_, abortError := e.AbortMultipartUpload(e.ctx, &sdk.AbortMultipartUploadInput{Bucket: bucket, Key: new("copy"), UploadId: uploadID})
				require.NoError(t, abortError)
				releaseContent()
			}
			return response, err
		})
	})
	require.Error(t, err)
	require.Greater(t, attemptCount, 1, "the SDK returned %v", err)
}
