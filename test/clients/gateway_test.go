package clients_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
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
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/test/harness"
)

// newHTTP2Client returns a client that speaks only HTTP/2, on a connection of its own.
func (d *deployment) newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{TLSClientConfig: d.HTTPClient.Transport.(*http.Transport).TLSClientConfig.Clone(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func TestGateway(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			checkGateway(t, newDeploymentOfSize(t, scheme, 1))
		})
	}
}

func checkGateway(t *testing.T, d *deployment) {
	gateway := d.startGateway(nil)
	bucket := gateway.OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))

	t.Run("passes objects of each size", func(t *testing.T) {
		for _, size := range []int{0, 1000, 4 << 20, 4<<20 + 1, 20 << 20} {
			require.NoError(t, bucket.Put(t.Context(), "sized", generateContent(1, size)))
			requireObject(t, bucket, "sized", generateContent(1, size))
		}
	})

	if d.authority != nil {
		t.Run("passes objects over HTTP/2", func(t *testing.T) {
			viewer := harness.Bucket{Name: bucket.Name, Client: s3.New(bucket.Options(), func(options *s3.Options) {
				options.HTTPClient = d.newHTTP2Client(t)
			})}
			for _, size := range []int{0, 1000, 5 << 20} {
				require.NoError(t, viewer.Put(t.Context(), "viewed", generateContent(2, size)))
				requireObject(t, viewer, "viewed", generateContent(2, size))
			}
		})

		t.Run("resets the HTTP/2 stream of an aborted body", func(t *testing.T) {
			aborting := d.startMockedGateway(t, 1, func(writer http.ResponseWriter, request *http.Request) {
				writeInterruptedBody(writer, request, 1<<20, func() { panic(http.ErrAbortHandler) })
			})
			response, err := d.newHTTP2Client(t).Get(aborting.GetEndpoint() + "/tiles/key")
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.Copy(io.Discard, response.Body)
			// A browser would take END_STREAM for the end of a whole body, whatever its length.
			require.ErrorContains(t, err, "stream error")
		})
	}

	t.Run("closes the connection after a refusal that precedes 100 Continue", func(t *testing.T) {
		socket := d.dialAddress(t, gateway.Address)
		c := &connection{socket, t, bufio.NewReader(socket)}
		c.send(c.formatRequest("PUT", "/tiles/unsigned", formatContentLength(1000), "Expect: 100-continue"))
		response, err := http.ReadResponse(c.reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusForbidden, response.StatusCode)
		require.True(t, response.Close, "the gateway would take the next request for the body")
	})

	t.Run("passes the large response of a request that probes its client often", func(t *testing.T) {
		var objects []types.ObjectIdentifier
		for index := range 400 {
			key := fmt.Sprintf("%0500d", index)
			stored, err := bucket.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket.Name, Key: &key})
			require.NoError(t, err)
			objects = append(objects, types.ObjectIdentifier{Key: &key, ETag: stored.ETag})
		}
		result, err := bucket.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: &bucket.Name, Delete: &types.Delete{Objects: objects}})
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

	t.Run("gives the audit log its client's address", func(t *testing.T) {
		socket := d.dialAddress(t, gateway.Address)
		c := &connection{socket, t, bufio.NewReader(socket)}
		c.send(c.formatRequest("DELETE", presignTarget(t, bucket, "DELETE", "sized")))
		c.requireResponse("DELETE", http.StatusNoContent)
		d.WaitUntil("the audit log has the address", func() bool {
			log, _ := os.ReadFile(filepath.Join(d.Nodes[0].GetDataDirectory(), "audit", "objects.log"))
			return strings.Contains(string(log), fmt.Sprintf(`"forwarded_for":"%s"`, socket.LocalAddr()))
		})
	})

	t.Run("adds no length to a PUT", func(t *testing.T) {
		require.NoError(t, bucket.Put(t.Context(), "key", []byte("content")))
		socket := d.dialAddress(t, gateway.Address)
		c := &connection{socket, t, bufio.NewReader(socket)}
		c.send(c.formatRequest("PUT", presignTarget(t, bucket, "PUT", "key")))
		c.requireResponse("PUT", 411)
		requireObject(t, bucket, "key", []byte("content"))
	})
}

func TestGatewayServiceHasAnAccountOfItsOwn(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/plenum-gateway.service")
	require.NoError(t, err)
	require.Contains(t, string(unit), "\nUser=plenum-gateway\nGroup=plenum-gateway\n")
}

// The nodes are mocks, because a real one cannot be slow and still pass its health checks.
func TestGatewayWaitsForSlowResponses(t *testing.T) {
	t.Parallel()
	const delay, scanBytes, maxDeliveryCount = 1500 * time.Millisecond, 8 << 20, 2
	var deliveryCount atomic.Int64
	d := newDeploymentOfSize(t, "http", 1)
	gateway := d.startMockedGateway(t, 7, func(writer http.ResponseWriter, request *http.Request) {
		deliveryCount.Add(1)
		if request.URL.Path == "/tiles/scan" {
			writeInterruptedBody(writer, request, scanBytes, func() { time.Sleep(delay) })
			return
		}
		time.Sleep(delay)
		_, _ = io.WriteString(writer, "x")
	})
	for target, size := range map[string]int{"/tiles?list-type=2": 1, "/tiles": 1, "/tiles/tile": 1, "/tiles/scan": scanBytes} {
		// A node that a busy machine has kept from answering its probe is left for that.
		deliveryCount.Store(int64(gateway.SumMetric("failovers_total", "silent")))
		response, err := d.HTTPClient.Get(gateway.GetEndpoint() + target)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		require.NoError(t, err, target)
		require.Equal(t, http.StatusOK, response.StatusCode, target)
		require.Equal(t, size, len(body), target)
		require.LessOrEqual(t, int(deliveryCount.Load())-int(gateway.SumMetric("failovers_total", "silent")), maxDeliveryCount, target)
	}
}

func TestNoReadFailsBehindTheGatewayDuringRestartsAndAPause(t *testing.T) {
	harness.RequireTool(t, "curl")
	runForEachScheme(t, func(t *testing.T, d *deployment) {
		content := generateContent(1, 100_000)
		require.NoError(t, d.createBucket(t, "tiles").Put(t.Context(), "tile", content))
		bucket := d.startGateway(nil).OpenBucket("tiles")
		ctx, stopReaders := context.WithCancel(t.Context())
		defer stopReaders()
		var readers errgroup.Group
		for range 8 {
			readers.Go(func() error {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					if response := bucket.Get(t.Context(), "tile"); response.Err != nil || len(response.Body) != len(content) {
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
		d.Nodes[3].Pause()
		time.Sleep(2 * time.Second)
		stopReaders()
		require.NoError(t, readers.Wait())
	})
}

func TestGatewayRestartsFailNoHTTP2RequestAndLoadANewCertificate(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "https", 1)
	gateway := d.startGateway(nil)
	bucket := harness.Bucket{Name: "tiles", Client: s3.New(gateway.NewClient().Options(), func(options *s3.Options) { options.HTTPClient = d.newHTTP2Client(t) })}
	require.NoError(t, bucket.Create(t.Context()))
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	var clients errgroup.Group
	for index := range 8 {
		clients.Go(func() (err error) {
			key, content := strconv.Itoa(index), generateContent(index, index*50_000)
			for err == nil && !isStopped.Load() {
				err = errors.Join(bucket.Put(t.Context(), key, content), bucket.Get(t.Context(), key).Err)
			}
			return err
		})
	}
	for range 2 {
		previousPID := gateway.Restart()
		d.WaitUntil("the previous process has exited", func() bool { return harness.HasExited(previousPID) })
	}
	d.authority.writeServerCertificate(t, d.authority.writeServerKey(t))
	d.WaitUntil("the gateway has the new certificate", func() bool {
		return d.dialAddress(t, gateway.Address).(*tls.Conn).ConnectionState().PeerCertificates[0].Equal(d.authority.serverCertificate)
	})
	isStopped.Store(true)
	require.NoError(t, clients.Wait())
}
