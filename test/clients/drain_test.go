package clients_test

import (
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

func TestDrainWaitsForADownloadThatAdvances(t *testing.T) {
	t.Parallel()
	const stepBytes, stepCount = 512 << 10, 128
	d := newDeploymentWithOptions(t, "http", harness.Options{Size: 1, Configure: func(node *harness.Node) {
		node.Config.S3.DrainTimeout.Duration = 3 * time.Second
	}})
	bucket := d.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	require.NoError(t, bucket.Put(t.Context(), "scan", make([]byte, stepBytes*stepCount)))
	response, err := d.HTTPClient.Get(d.Nodes[0].GetEndpoint() + presignTarget(t, bucket, "GET", "scan"))
	require.NoError(t, err)
	defer response.Body.Close()
	d.Nodes[0].Signal(syscall.SIGTERM)
	for range stepCount {
		time.Sleep(60 * time.Millisecond)
		_, err := io.CopyN(io.Discard, response.Body, stepBytes)
		require.NoError(t, err)
	}
}

// The buffers of the gateway make the node see the progress of a download only at intervals.
func TestDrainWaitsForASlowScanBehindTheGateway(t *testing.T) {
	t.Parallel()
	const scanBytes, stepBytes, bytesPerSecond = 128 << 20, 64 << 10, 2_000_000
	d := newDeploymentOfSize(t, "https", 1)
	gateway := d.startGateway(nil)
	bucket := gateway.OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	require.NoError(t, bucket.Put(t.Context(), "scan", make([]byte, scanBytes)))
	client := http.Client{Transport: d.HTTPClient.Transport, Timeout: scriptTimeout}
	response, err := client.Get(gateway.GetEndpoint() + presignTarget(t, bucket, "GET", "scan"))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	d.Nodes[0].Signal(syscall.SIGTERM)
	ticks := time.Tick(time.Second * stepBytes / bytesPerSecond)
	for receivedBytes := 0; receivedBytes < scanBytes; receivedBytes += stepBytes {
		<-ticks
		_, err := io.CopyN(io.Discard, response.Body, stepBytes)
		require.NoError(t, err, "after %d of %d bytes", receivedBytes, scanBytes)
	}
}
