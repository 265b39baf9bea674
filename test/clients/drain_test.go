package clients_test

import (
	"io"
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
