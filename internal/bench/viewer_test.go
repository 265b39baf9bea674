package bench

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/bench/report"
)

// startHTTPSServer returns the flags of a run against a server that offers HTTP/1.1 and HTTP/2.
func startHTTPSServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return getRunFlags(server.URL) + " --ca-file " + writeCertificate(t, server)
}

func writeCertificate(t *testing.T, server *httptest.Server) string {
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return caFile
}

func TestBurstUsesSixConnectionsOrOneWithHTTP2(t *testing.T) {
	const burstSize = 30
	for _, testCase := range []struct {
		flag, protocol               string
		connectionCount, concurrency int
	}{{"", "HTTP/1.1", 6, 6}, {"--http2", "HTTP/2.0", 1, burstSize}} {
		t.Run(testCase.protocol, func(t *testing.T) {
			server := newTestServer()
			var readCount atomic.Int64
			allArrived := make(chan struct{})
			flags := startHTTPSServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodGet && request.Proto == testCase.protocol {
					if readCount.Add(1) == int64(testCase.concurrency) {
						server.mutex.Lock()
						clear(server.remoteAddresses)
						server.mutex.Unlock()
						close(allArrived)
					}
					select {
					case <-allArrived:
					case <-request.Context().Done():
					}
				}
				server.ServeHTTP(writer, request)
			}))
			output, err := executeCommand("%s --mix get --connections 1 --burst %d --round-trip 5ms --json %s", flags, burstSize, testCase.flag)
			require.NoError(t, err, output)
			figures := parseReport(t, output)
			burst, total := figures.Summary[0], figures.GetTotal()
			require.Equal(t, report.BurstOperation, burst.Operation)
			require.Empty(t, total.Errors)
			require.Equal(t, []int64{total.Count, total.Count}, []int64{burstSize * burst.Count, readCount.Load()})
			require.Equal(t, total.Max, burst.Max)
			require.GreaterOrEqual(t, burst.P50, float64(5*burstSize/testCase.concurrency))
			server.mutex.Lock()
			defer server.mutex.Unlock()
			require.Len(t, server.remoteAddresses, testCase.connectionCount)
		})
	}
}

func TestWrongAnswerFailsItsBurstAndCountsOnce(t *testing.T) {
	server := newTestServer()
	server.plantBug("flipped byte")
	output, err := executeCommand("%s --mix get --burst 2-9 --http2 --json", startHTTPSServer(t, server))
	figures := parseReport(t, output)
	require.EqualError(t, err, fmt.Sprintf("%d wrong answers", figures.GetTotal().Count))
	require.Equal(t, map[string]int64{report.KindWrongAnswer: figures.Summary[0].Count}, figures.Summary[0].Errors)
}

func TestEveryOperationVerifiesOverHTTP2(t *testing.T) {
	output, err := executeCommand("%s --http2 --signed-payload --burst 8 --sizes 1-300KB --mix %s --duration 1s --json",
		startHTTPSServer(t, newTestServer()), strings.Join(getOperationNames(), ","))
	require.NoError(t, err, output)
	require.Empty(t, parseReport(t, output).GetTotal().Errors)
}

func TestHTTP2ReconnectsAndNeverFallsBack(t *testing.T) {
	server := httptest.NewUnstartedServer(newTestServer())
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	run := createRun(t, "16", server.URL)
	run.target.options.UseHTTP2 = true
	worker := createWorker(t, run)
	require.NoError(t, performOperations(worker, "get put"))
	server.CloseClientConnections()
	_ = performOperations(worker, "get") // It may be the request that notices the close.
	require.NoError(t, performOperations(worker, "get put"))

	plain := httptest.NewTLSServer(newTestServer())
	defer plain.Close()
	_, err := executeCommand("%s --ca-file %s --http2", getRunFlags(plain.URL), writeCertificate(t, plain))
	require.ErrorContains(t, err, "HTTP/2")
}

func TestLinkRateLimitsBothDirections(t *testing.T) {
	run := createRun(t, "232KB", startServer(t, newTestServer()))
	run.target.options.LinkRate = 1_000_000
	for _, name := range []string{"get", "put"} {
		start := time.Now()
		require.NoError(t, performOperations(createWorker(t, run), name))
		// The first 32 KiB are not delayed.
		require.Greater(t, time.Since(start), 195*time.Millisecond, name)
	}
}

func TestScanIsVerifiedInBothDirections(t *testing.T) {
	server := newTestServer()
	flags := fmt.Sprintf("--endpoints %s --access-key %s --secret-key %s --multipart-size 1MB --part-size 30KB", startServer(t, server), testAccessKey, testSecretKey)
	for _, step := range []struct{ bug, direction, message string }{
		{"", "download", "status 404"},
		{"", "upload", ""},
		{"", "download", ""},
		{"flipped byte", "download", "body differs"},
		{"wrong ETag", "download", "ETag"},
		{"wrong ETag", "upload", "ETag"},
		{"reordered parts", "upload", ""},
		{"", "download", "body differs"},
	} {
		server.plantBug(step.bug)
		output, err := executeCommand("scan %s %s", step.direction, flags)
		if step.message == "" {
			require.NoError(t, err, step)
			require.Contains(t, output, "MB/s")
		} else {
			require.ErrorContains(t, err, step.message, step)
		}
	}
}
