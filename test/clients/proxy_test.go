package clients_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/config"
	"plenum/test/harness"
)

// startProxy uses TLS on both sides of the proxy if the nodes do.
func (d *deployment) startProxy(t *testing.T, nodes []*harness.Node, replacements ...string) *harness.Proxy {
	var files harness.ProxyTLS
	if ca := d.authority; ca != nil {
		files = harness.ProxyTLS{CertificateAndKeyFile: filepath.Join(t.TempDir(), "proxy.pem"), NodeCAFile: ca.certificatePath}
		var combined []byte
		for _, path := range []string{ca.serverCertificatePath, ca.serverKeyPath} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			combined = append(combined, content...)
		}
		require.NoError(t, os.WriteFile(files.CertificateAndKeyFile, combined, 0o600))
	}
	return d.StartTLSProxy(files, nodes, replacements...)
}

// newHTTP2Client returns a client that speaks only HTTP/2, on a connection of its own.
func (d *deployment) newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{TLSClientConfig: d.HTTPClient.Transport.(*http.Transport).TLSClientConfig.Clone(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func TestProxy(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			checkProxy(t, newDeploymentOfSize(t, scheme, 1))
		})
	}
}

func checkProxy(t *testing.T, d *deployment) {
	proxy := d.startProxy(t, d.Nodes)
	bucket := proxy.OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))

	t.Run("passes objects of each size", func(t *testing.T) {
		for _, size := range []int{0, 1000, 4 << 20, 4<<20 + 1, 20 << 20} {
			require.NoError(t, bucket.Put(t.Context(), "sized", generateContent(1, size)))
			requireObject(t, bucket, "sized", generateContent(1, size))
		}
	})

	if d.authority != nil {
		t.Run("serves its second port", func(t *testing.T) {
			viewer := harness.Bucket{Name: bucket.Name, Client: s3.New(bucket.Options(), func(options *s3.Options) {
				options.BaseEndpoint = new("https://" + proxy.HTTP2Address)
			})}
			require.NoError(t, viewer.Put(t.Context(), "viewed", generateContent(2, 5<<20)))
			requireObject(t, viewer, "viewed", generateContent(2, 5<<20))
		})

		// Over HTTP/2, HAProxy 2.6 ends an aborted body like a complete one.
		t.Run("does not negotiate HTTP/2", func(t *testing.T) {
			settings := d.HTTPClient.Transport.(*http.Transport).TLSClientConfig.Clone()
			settings.NextProtos = []string{"h2", "http/1.1"}
			for _, address := range []string{proxy.Address, proxy.HTTP2Address} {
				socket, err := tls.Dial("tcp", address, settings)
				require.NoError(t, err)
				socket.Close()
				require.Equal(t, "http/1.1", socket.ConnectionState().NegotiatedProtocol)
			}
		})
	}

	t.Run("closes the connection after a refusal that precedes 100 Continue", func(t *testing.T) {
		socket := d.dialAddress(t, proxy.Address)
		c := &connection{socket, t, bufio.NewReader(socket)}
		c.send(c.formatRequest("PUT", "/tiles/unsigned", formatContentLength(1000), "Expect: 100-continue"))
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusForbidden, response.StatusCode)
		require.True(t, response.Close, "the proxy would take the next request for the body")
	})

	t.Run("passes the large response of a request that probes its client often", func(t *testing.T) {
		var objects []types.ObjectIdentifier
		for index := range 400 {
			key := fmt.Sprintf("%0500d", index)
			stored, err := bucket.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket.Name, Key: &key})
			require.NoError(t, err)
			objects = append(objects, types.ObjectIdentifier{Key: &key, ETag: stored.ETag})
		}
		trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
			return fmt.Errorf("the interim response %d can make the proxy stall", status)
		}}
		result, err := bucket.DeleteObjects(httptrace.WithClientTrace(t.Context(), trace),
			&s3.DeleteObjectsInput{Bucket: &bucket.Name, Delete: &types.Delete{Objects: objects}})
		require.NoError(t, err)
		require.Equal(t, len(objects), len(result.Deleted))
	})

	t.Run("passes many metadata headers", func(t *testing.T) {
		metadata := map[string]string{}
		for index := range 230 {
			metadata[fmt.Sprint("m", index)] = "v"
		}
		_, err := bucket.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket.Name, Key: new("described"), Metadata: metadata})
		require.NoError(t, err)
		head, err := bucket.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket.Name, Key: new("described")})
		require.NoError(t, err)
		require.Equal(t, metadata, head.Metadata)
	})

	t.Run("does not serve as root", func(t *testing.T) {
		processes, err := procfs.AllProcs()
		require.NoError(t, err)
		workerCount := 0
		for _, process := range processes {
			if stat, err := process.Stat(); err != nil || stat.PPID != proxy.PID {
				continue
			}
			status, err := process.NewStatus()
			require.NoError(t, err)
			require.NotContains(t, status.UIDs, uint64(0))
			require.NotContains(t, status.GIDs, uint64(0))
			workerCount++
		}
		require.Equal(t, 1, workerCount)
	})

	t.Run("adds no length to a PUT", func(t *testing.T) {
		require.NoError(t, bucket.Put(t.Context(), "key", []byte("content")))
		socket := d.dialAddress(t, proxy.Address)
		c := &connection{socket, t, bufio.NewReader(socket)}
		c.send(c.formatRequest("PUT", presignTarget(t, bucket, "PUT", "key")))
		c.requireResponse("PUT", 411)
		requireObject(t, bucket, "key", []byte("content"))
	})
}

// The node is a mock, because a real one cannot be slow and still pass its health checks.
func TestProxyWaitsForSlowResponses(t *testing.T) {
	t.Parallel()
	const delay, scanBytes = 1500 * time.Millisecond, 8 << 20
	var deliveryCount atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/-/") {
			return
		}
		deliveryCount.Add(1)
		if request.URL.Path == "/tiles/scan" {
			writer.Header().Set("Content-Length", strconv.Itoa(scanBytes))
			_, _ = writer.Write(make([]byte, scanBytes-1))
			_ = http.NewResponseController(writer).Flush()
		}
		time.Sleep(delay)
		_, _ = io.WriteString(writer, "x")
	}))
	defer node.Close()
	d := newDeploymentOfSize(t, "http", 1)
	proxy := d.StartProxy([]*harness.Node{{Config: &config.Config{S3: config.S3{Listen: node.Listener.Addr().String()}}}})
	for _, test := range []struct {
		target                 string
		size, maxDeliveryCount int
	}{{"/tiles?list-type=2", 1, 1}, {"/tiles", 1, 3}, {"/tiles/tile", 1, 3}, {"/tiles/scan", scanBytes, 3}} {
		deliveryCount.Store(0)
		response, err := d.HTTPClient.Get(proxy.GetEndpoint() + test.target)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err, test.target)
		require.Equal(t, http.StatusOK, response.StatusCode, test.target)
		require.Equal(t, test.size, len(body), test.target)
		require.LessOrEqual(t, int(deliveryCount.Load()), test.maxDeliveryCount, test.target)
	}
}

func TestNoReadFailsBehindTheProxyDuringRestartsAndAPause(t *testing.T) {
	harness.RequireTool(t, "curl")
	runForEachScheme(t, func(t *testing.T, d *deployment) {
		content := generateContent(1, 100_000)
		require.NoError(t, d.createBucket(t, "tiles").Put(t.Context(), "tile", content))
		bucket := d.startProxy(t, d.Nodes).OpenBucket("tiles")
		ctx, stopReaders := context.WithCancel(t.Context())
		defer stopReaders()
		var readers errgroup.Group
		var hasPauseBegun, isPaused atomic.Bool
		for range 8 {
			readers.Go(func() error {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					wasPaused := isPaused.Load()
					response := bucket.Get(t.Context(), "tile")
					// The proxy cannot retry a response that it has begun to forward when the node stops.
					isInterrupted := !wasPaused && hasPauseBegun.Load() && errors.Is(response.Err, io.ErrUnexpectedEOF)
					if !isInterrupted && (response.Err != nil || len(response.Body) != len(content)) {
						return fmt.Errorf("status %d with %d bytes: %w", response.Status, len(response.Body), response.Err)
					}
				}
				return nil
			})
		}
		_, loop, found := strings.Cut(readSnippets(t, "operations.md", "Rolling restart and upgrade")[0].code, "systemctl restart plenum\n")
		require.True(t, found)
		for _, node := range d.Nodes[:3] {
			require.NoError(t, node.Stop(syscall.SIGTERM))
			node.Start()
			d.runProcedure(t, node, t.TempDir(), snippet{code: loop})
			require.True(t, node.Probe("/-/voting"))
		}
		for _, node := range d.Nodes {
			node.Pause()
			time.Sleep(700 * time.Millisecond)
			node.Signal(syscall.SIGCONT)
		}
		d.WaitUntilVoting()
		// The node never resumes, so a read that waits for it does not end.
		hasPauseBegun.Store(true)
		d.Nodes[3].Pause()
		isPaused.Store(true)
		time.Sleep(2 * time.Second)
		stopReaders()
		require.NoError(t, readers.Wait())
	})
}
