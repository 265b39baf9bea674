package clients_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/test/packetloss"
)

// readThroughGateway returns the body of a 200 from a gateway whose nodeCount nodes all run handler, within 30 s.
func readThroughGateway(t *testing.T, nodeCount int, method, target string, handler http.HandlerFunc) ([]byte, error) {
	gateway := newDeploymentOfSize(t, "http", 1).startMockedGateway(t, nodeCount, handler)
	request, err := http.NewRequest(method, gateway.GetEndpoint()+target, nil)
	require.NoError(t, err)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 30 * time.Second}
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	return io.ReadAll(response.Body)
}

func TestGatewayMovesEveryKindOfReadOffAFrozenNode(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		method, target string
		size           int
	}{
		"tile": {"GET", "/tiles/key", 1000}, "preflight": {"OPTIONS", "/tiles/key", 1},
		"listing": {"GET", "/tiles?list-type=2", 1000}, "scan": {"GET", "/tiles/key", 9_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var attemptCount atomic.Int64
			body, err := readThroughGateway(t, 7, test.method, test.target, func(writer http.ResponseWriter, request *http.Request) {
				if attemptCount.Add(1) == 1 {
					<-t.Context().Done()
				}
				writeInterruptedBody(writer, request, test.size, func() {})
			})
			require.NoError(t, err)
			require.Equal(t, test.size, len(body))
		})
	}
}

func TestGatewayOutlastsAPauseWithinATile(t *testing.T) {
	t.Parallel()
	_, err := readThroughGateway(t, 7, "GET", "/tiles/key", func(writer http.ResponseWriter, request *http.Request) {
		writeInterruptedBody(writer, request, 1_000_000, func() { time.Sleep(1500 * time.Millisecond) })
	})
	require.NoError(t, err)
}

func TestGatewayResumesATileWhoseNodeStaysFrozen(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int64
	body, err := readThroughGateway(t, 7, "GET", "/tiles/key", func(writer http.ResponseWriter, request *http.Request) {
		writeInterruptedBody(writer, request, 1_000_000, func() {
			if attemptCount.Add(1) == 1 {
				<-t.Context().Done()
			}
		})
	})
	require.NoError(t, err)
	require.Equal(t, 1_000_000, len(body))
}

// The node still answers its probes, so only TCP can tell.
func TestGatewayResumesAScanWhosePacketsAreLost(t *testing.T) {
	t.Parallel()
	const scanBytes = 20_000_000
	var attemptCount atomic.Int64
	body, err := readThroughGateway(t, 1, "GET", "/tiles/key", func(writer http.ResponseWriter, request *http.Request) {
		writeInterruptedBody(writer, request, scanBytes, func() {
			if attemptCount.Add(1) > 1 {
				return
			}
			socket, _, err := http.NewResponseController(writer).Hijack()
			if assert.NoError(t, err) {
				defer socket.Close()
				// A retransmission would show the gateway that the host is alive.
				time.Sleep(time.Second)
				assert.NoError(t, packetloss.DropIncomingPackets(socket.(*net.TCPConn)))
				<-t.Context().Done()
			}
		})
	})
	require.NoError(t, err)
	require.Equal(t, scanBytes, len(body))
}

func TestGatewayRefusesACertificateForAnotherHost(t *testing.T) {
	t.Parallel()
	d, key := newDeploymentOfSize(t, "https", 1), generateKey(t)
	certificate := d.authority.writeCertificate(t, filepath.Join(t.TempDir(), "other.pem"), &x509.Certificate{DNSNames: []string{"other.example"}}, key)
	settings := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate.Raw}, PrivateKey: key}}}
	other := startMockNode(t, settings, func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the gateway sent %s %s to other.example", request.Method, request.URL)
	})
	bucket := d.startGateway([]string{d.Nodes[0].GetEndpoint(), other.URL}).OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	for index := range 30 {
		key := strconv.Itoa(index)
		require.NoError(t, bucket.Put(t.Context(), key, []byte(key)))
		requireObject(t, bucket, key, []byte(key))
		require.Contains(t, listKeys(t, bucket, key), key)
	}
}

func TestGatewayDoesNotCallAForwardedWriteInvalid(t *testing.T) {
	t.Parallel()
	d, isForwarded := newDeploymentOfSize(t, "http", 1), make(chan struct{})
	gateway := d.startMockedGateway(t, 1, func(http.ResponseWriter, *http.Request) {
		close(isForwarded)
		<-t.Context().Done()
	})
	socket := d.dialAddress(t, gateway.Address)
	c := &connection{socket, t, bufio.NewReader(socket)}
	c.send(c.formatRequest("DELETE", "/tiles/key"))
	<-isForwarded
	require.NoError(t, socket.(*net.TCPConn).CloseWrite())
	c.requireResponse("DELETE", http.StatusServiceUnavailable)
}

func TestGatewayResendsAWriteWhosePacketsAreNotAcknowledged(t *testing.T) {
	t.Parallel()
	d, isDead := newDeploymentOfSize(t, "http", 1), make(chan struct{})
	var attemptCount atomic.Int64
	gateway := d.startMockedGateway(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		if attemptCount.Add(1) > 1 {
			body, _ := io.ReadAll(request.Body)
			assert.Equal(t, "xy", string(body))
			return
		}
		_, _ = request.Body.Read(make([]byte, 1))
		socket, _, err := http.NewResponseController(writer).Hijack()
		if assert.NoError(t, err) {
			defer socket.Close()
			assert.NoError(t, packetloss.DropIncomingPackets(socket.(*net.TCPConn)))
			close(isDead)
			<-t.Context().Done()
		}
	})
	socket := d.dialAddress(t, gateway.Address)
	c := &connection{socket, t, bufio.NewReader(socket)}
	c.send(c.formatRequest("PUT", "/tiles/key", formatContentLength(2), "Expect: 100-continue"))
	c.requireResponse("PUT", http.StatusContinue)
	c.send("x")
	<-isDead
	c.send("y")
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(2*time.Minute)))
	c.requireResponse("PUT", http.StatusOK)
}
