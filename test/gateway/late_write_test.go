package gateway_test

import (
	"bufio"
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
			connection, request := preparePut(t, gateway, "tile")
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
			sendText(t, connection, request)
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

func TestOverwriteSucceedsAfterAPauseOfABusyGateway(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, harness.Options{Size: 3})
	reused, request := preparePut(t, d.gateway, "tile")
	sendText(t, reused, request)
	require.Equal(t, http.StatusOK, readStatus(t, reused))
	clients := d.startLoad(t, 2)
	clients.waitForRounds()

	d.gateway.Pause()
	waiting, _ := preparePut(t, d.gateway, "tile")
	sendText(t, waiting, request)
	time.Sleep(time.Second)
	require.NoError(t, d.Nodes[0].OpenBucket("tiles").Put(t.Context(), "tile", nil))
	d.gateway.Signal(syscall.SIGCONT)
	fresh, _ := preparePut(t, d.gateway, "tile")
	sendText(t, fresh, request)
	sendText(t, reused, request)
	for name, connection := range map[string]net.Conn{"waiting": waiting, "new": fresh, "reused": reused} {
		require.Equal(t, http.StatusOK, readStatus(t, connection), "the %s connection", name)
	}
	clients.waitForRounds()
	clients.stop()
}

const putContent = "abandoned"

func sendText(t *testing.T, connection net.Conn, text []byte) {
	_, err := connection.Write(text)
	require.NoError(t, err)
}

func readStatus(t *testing.T, connection net.Conn) int {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

// preparePut returns a new connection to gateway, and the text of a presigned PUT of putContent.
func preparePut(t *testing.T, gateway *harness.Gateway, key string) (net.Conn, []byte) {
	presigned, err := s3.NewPresignClient(gateway.NewClient()).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: &key})
	require.NoError(t, err)
	request, err := http.NewRequest(http.MethodPut, presigned.URL, bytes.NewReader([]byte(putContent)))
	require.NoError(t, err)
	var text bytes.Buffer
	require.NoError(t, request.Write(&text))
	connection, err := net.Dial("tcp", gateway.Address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection, text.Bytes()
}
