package s3_test

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
	"plenum/internal/testcluster"
)

// slowCopy is an UploadPartCopy whose response has started, and whose content waits for releaseContent.
type slowCopy struct {
	*endpoint
	uploadID       *string
	response       *http.Response
	releaseContent func()
	startTime      time.Time
	// status receives the status that the server has recorded for the copy.
	status chan int
}

var copiedContent = makeBody(1 << 20)

func startSlowCopy(t *testing.T, protocol string) *slowCopy {
	c := &slowCopy{status: make(chan int, 1)}
	c.endpoint = startProtocolEndpoint(t, protocol, s3.Options{Observe: func(operation s3.Operation, status int, _ time.Duration) {
		if operation.String() == "UploadPartCopy" {
			c.status <- status
		}
	}})
	c.putBytes("source", copiedContent)
	c.uploadID = c.createUpload("copy", "", "")
	c.releaseContent = sync.OnceFunc(c.cluster.Hold(testcluster.Requests("WriteBlob")).Release)
	t.Cleanup(c.releaseContent)
	request := c.newRequest("PUT", "/tiles/copy?partNumber=1&uploadId="+*c.uploadID, "", "x-amz-copy-source", "tiles/source")
	c.startTime = time.Now()
	var err error
	c.response, err = c.httpClient.Do(c.signRequest(request, rootCredentials)) //nolint:bodyclose // The cleanup closes it.
	require.NoError(t, err)
	t.Cleanup(func() { c.response.Body.Close() })
	require.Equal(t, http.StatusOK, c.response.StatusCode)
	return c
}

func (c *slowCopy) countParts() int {
	listed, err := c.ListParts(c.ctx, &sdk.ListPartsInput{Bucket: bucket, Key: new("copy"), UploadId: c.uploadID})
	require.NoError(c.t, err)
	return len(listed.Parts)
}

// A client whose read timeout is shorter than the copy would give up, and its retry would start at the first byte.
func TestSlowCopyStartsItsResponseBeforeItEnds(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		c := startSlowCopy(t, protocol)
		start := make([]byte, len(xml.Header)+1)
		_, err := io.ReadFull(c.response.Body, start)
		require.NoError(t, err)
		require.Equal(t, xml.Header+" ", string(start))
		require.Less(t, time.Since(c.startTime), 15*time.Second, "the status is due after 3 s, and the first space after 6 s")

		c.releaseContent()
		result := readResponse(t, c.response)
		require.Equal(t, "application/xml", result.header.Get("Content-Type"))
		require.Regexp(t, `^ *<CopyPartResult .*</CopyPartResult>$`, result.body)
		require.Contains(t, result.body, fmt.Sprintf("%x", md5.Sum(copiedContent)))
		require.Equal(t, 1, c.countParts())
	})
}

func TestSlowCopyThatFailsAbortsItsResponse(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		c := startSlowCopy(t, protocol)
		_, err := c.AbortMultipartUpload(c.ctx, &sdk.AbortMultipartUploadInput{Bucket: bucket, Key: new("copy"), UploadId: c.uploadID})
		require.NoError(t, err)
		c.releaseContent()
		body, err := io.ReadAll(c.response.Body)
		require.Error(t, err)
		require.Regexp(t, `\?>\n *<Error>$`, string(body), "mc takes a whole error document for a success")
		require.NotContains(t, string(body), "CopyPartResult")
		require.Equal(t, http.StatusNotFound, <-c.status)
	})
}

func TestSlowCopyOfADisconnectedClientStoresNothing(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		c := startSlowCopy(t, protocol)
		c.response.Body.Close()
		c.releaseContent()
		require.Equal(t, http.StatusServiceUnavailable, <-c.status)
		require.Zero(t, c.countParts())
	})
}

func TestSlowCopyOfABrowserGetsNoEarlyResponse(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("source", copiedContent)
	target := "/tiles/copy?partNumber=1&uploadId=" + *e.createUpload("copy", "", "")
	time.AfterFunc(4*time.Second, e.cluster.Hold(testcluster.Requests("WriteBlob")).Release)
	result := e.sendSigned("PUT", target, "", "x-amz-copy-source", "tiles/source", "Origin", "https://viewer.example")
	require.Equal(t, http.StatusOK, result.status)
	require.NotEmpty(t, result.header.Get("Content-Length"))
}
