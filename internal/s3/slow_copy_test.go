package s3_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// A client whose read timeout is shorter than the copy gives up, and its retry starts at the first byte.
func TestSlowCopyStartsItsResponseBeforeItEnds(t *testing.T) {
	t.Parallel()
	const readTimeout = 5 * time.Second
	e := startEndpoint(t, s3.Options{})
	e.putBytes("source", makeBody(1<<20))
	target := "/tiles/copy?partNumber=1&uploadId=" + *e.createUpload("copy", "", "")
	defer e.cluster.Hold(testcluster.Requests("WriteBlob")).Release()
	ctx, cancel := context.WithTimeout(e.ctx, readTimeout)
	defer cancel()
	request := e.signRequest(e.newRequest("PUT", target, "", "x-amz-copy-source", "tiles/source"), rootCredentials)
	result, err := e.httpClient.Do(request.WithContext(ctx))
	if !errors.Is(err, context.DeadlineExceeded) {
		require.NoError(t, err)
		defer result.Body.Close()
	}
	xfail.ExpectFailure(t, func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, 200, result.StatusCode)
	})
}
