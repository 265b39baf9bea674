package gateway_test

import (
	"bytes"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// In each case a client gives up its PUT, its FIN is lost, and it deletes the key. Only then does the PUT proceed.
func TestLateWriteWhoseCloseIsLostRevivesNoObject(t *testing.T) {
	t.Parallel()
	for _, location := range []string{"network", "gateway", "node"} {
		t.Run("held in the "+location, func(t *testing.T) {
			t.Parallel()
			cluster := harness.NewCluster(t, harness.Options{Size: 3})
			node, bucket := cluster.Nodes[0], cluster.Nodes[1].OpenBucket("tiles")
			require.NoError(t, bucket.Create(t.Context()))
			gateway := cluster.StartGateway(harness.GatewayOptions{Endpoints: []string{node.GetEndpoint()}})
			request := formatPut(t, gateway)
			connection, err := net.Dial("tcp", gateway.Address)
			require.NoError(t, err)
			deleteTile := func() {
				cluster.WaitUntil("a DELETE is acknowledged", func() bool { return bucket.Delete(t.Context(), "tile") == nil })
			}

			switch location {
			case "network":
				// The request arrives after the DELETE. The pause only lets the socket close before the node answers.
				deleteTile()
				node.Pause()
			case "gateway":
				gateway.Pause()
			case "node":
				node.Pause()
			}
			_, err = connection.Write(request)
			require.NoError(t, err)
			harness.CloseWithoutFIN(t, connection)
			if location != "network" {
				time.Sleep(100 * time.Millisecond) // A client timeout below the pauses that a process can detect.
				deleteTile()
			}
			gateway.Signal(syscall.SIGCONT)
			node.Signal(syscall.SIGCONT)

			cluster.WaitUntil("the gateway has finished the PUT", func() bool { return gateway.SumMetric("responses_total", http.MethodPut) == 1 })
			time.Sleep(time.Second) // The node may still have the request.
			require.Equal(t, http.StatusNotFound, bucket.Get(t.Context(), "tile").Status, "the deleted object is back")
			require.NoError(t, gateway.OpenBucket("tiles").Put(t.Context(), "tile", nil), "a write of a connected client")
		})
	}
}

// formatPut returns the text of a presigned PUT.
func formatPut(t *testing.T, gateway *harness.Gateway) []byte {
	presigned, err := s3.NewPresignClient(gateway.NewClient()).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: new("tile")})
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodPut, presigned.URL, bytes.NewReader([]byte("abandoned")))
	require.NoError(t, err)
	var text bytes.Buffer
	require.NoError(t, request.Write(&text))
	return text.Bytes()
}
