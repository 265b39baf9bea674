package clients_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/test/harness"
)

// writeTimeout is below the silence after which peers end their sessions with a node.
const writeTimeout = 250 * time.Millisecond

// abandonedWrite is a request whose client or proxy times out while the node is paused.
type abandonedWrite struct {
	method, key string
	// abandon sends the rest of the request, and reports whether it timed out.
	abandon func() bool
	close   func()
}

// rawWrite is an abandonedWrite over HTTP/1.1.
type rawWrite struct {
	connection *connection
	// remainder is what the client sends once the node is paused.
	remainder []byte
}

// beginWrites opens one connection per write to the endpoint of bucket.
func (d *deployment) beginWrites(t *testing.T, address string, bucket harness.Bucket, abandon func(rawWrite) bool) (writes []abandonedWrite) {
	content := generateContent(8, 8_000_000)
	for _, kind := range []struct {
		method                        string
		count, size, bytesBeforePause int
	}{
		{"DELETE", 64, 0, 0},
		{"PUT", 64, 16 << 10, 0},
		// These two fit in the socket buffers, so the client's FIN waits behind the whole body.
		{"PUT", 16, 1 << 20, 0},
		{"PUT", 2, 8_000_000, 7_000_000},
		{"PUT", 2, 8_000_000, 0},
	} {
		for range kind.count {
			socket := d.dialAddress(t, address)
			c := &connection{socket, t, bufio.NewReader(socket)}
			key := fmt.Sprintf("%s-%d-%d", kind.method, kind.size, len(writes))
			target := presignTarget(t, bucket, kind.method, key)
			head := c.formatRequest(kind.method, target, formatContentLength(kind.size))
			request := append([]byte(head), content[:kind.size]...)
			c.send(string(request[:kind.bytesBeforePause]))
			writes = append(writes, abandonedWrite{
				kind.method, key, func() bool { return abandon(rawWrite{c, request[kind.bytesBeforePause:]}) }, func() { c.Close() },
			})
		}
	}
	return writes
}

// starvedConnection resumes a blocked write 400 ms late, as a client without CPU time does.
type starvedConnection struct{ net.Conn }

func (c starvedConnection) Write(data []byte) (int, error) {
	start := time.Now()
	count, err := c.Conn.Write(data)
	if time.Since(start) > 100*time.Millisecond {
		time.Sleep(400 * time.Millisecond)
	}
	return count, err
}

// dialStarvedConnection uses a small send buffer, so that resets wait in the client's process.
func dialStarvedConnection(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return starvedConnection{socket}, socket.(*net.TCPConn).SetWriteBuffer(256 << 10)
}

// beginStreams prepares writes that share a few HTTP/2 connections. Each client resets its streams at the timeout, and
// keeps its connection open. On most connections the resets follow megabytes of other streams' data.
func (d *deployment) beginStreams(t *testing.T, bucket harness.Bucket, isStarved bool) (writes []abandonedWrite) {
	content, endpoint := generateContent(8, 1<<20), *bucket.Options().BaseEndpoint
	for largeCount := range 4 {
		client := d.newHTTP2Client(t)
		if isStarved {
			client.Transport.(*http.Transport).DialContext = dialStarvedConnection
		}
		response, err := client.Get(endpoint + "/-/live")
		require.NoError(t, err)
		response.Body.Close()
		for index := range 40 + 2*largeCount {
			method, size, delay := "DELETE", 0, time.Duration(0)
			if index >= 40 {
				method, size, delay = "PUT", len(content), writeTimeout/5
			} else if index%2 == 1 {
				method, size = "PUT", 1<<10
			}
			key := fmt.Sprintf("%s-%d-%d", method, size, len(writes))
			target := endpoint + presignTarget(t, bucket, method, key)
			writes = append(writes, abandonedWrite{method, key, func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), writeTimeout)
				defer cancel()
				time.Sleep(delay)
				request, _ := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(content[:size])) // The URL is valid.
				response, err := client.Do(request)
				if err == nil {
					response.Body.Close()
				}
				return errors.Is(err, context.DeadlineExceeded)
			}, client.CloseIdleConnections})
		}
	}
	return writes
}

// abandonAtClient reports whether the write timed out, and closes its connection.
func (w rawWrite) abandonAtClient() bool {
	socket := w.connection.Conn
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(writeTimeout))
	_, err := socket.Write(w.remainder)
	if err == nil {
		_, err = w.connection.reader.ReadByte()
	}
	// Closing a TLS connection writes an alert, which could wait for the node.
	if encrypted, isTLS := socket.(*tls.Conn); isTLS && len(w.remainder) > 64<<10 {
		encrypted.NetConn().Close()
	}
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// abandonAtProxy reports whether the proxy timed out. The client does not close.
func (w rawWrite) abandonAtProxy() bool {
	go w.connection.send(string(w.remainder))
	statusLine, err := w.connection.reader.ReadString('\n')
	// If the node has not taken the whole body, the proxy closes without a response.
	isClosed := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
	return isClosed || strings.HasPrefix(statusLine, "HTTP/1.1 504")
}

// abandonWrites reports whether all writes timed out.
func abandonWrites(writes []abandonedWrite) bool {
	var clients sync.WaitGroup
	var wasAnswered atomic.Bool
	for _, write := range writes {
		clients.Go(func() {
			if !write.abandon() {
				wasAnswered.Store(true)
			}
		})
	}
	clients.Wait()
	// A child that another test has forked keeps the closed sockets open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return !wasAnswered.Load()
}

func TestAbandonedWritesDoNotReplaceLaterWrites(t *testing.T) {
	t.Parallel()
	for _, path := range []string{
		"http", "https", "http-pipelined", "https-pipelined", "h2", "h2-starved", "proxy", "proxy-timeout", "gateway", "h2-gateway",
	} {
		// Peers end their sessions with a node that is silent for 1 s, and its connections after 10 s.
		for _, pause := range []time.Duration{0, 11 * time.Second} {
			t.Run(fmt.Sprint(path, "/", pause), func(t *testing.T) {
				t.Parallel()
				checkAbandonedWrites(t, path, pause)
			})
		}
	}
}

// checkAbandonedWrites keeps node 0 paused for pause after the later writes.
func checkAbandonedWrites(t *testing.T, path string, pause time.Duration) {
	scheme := "http"
	if strings.HasPrefix(path, "https") || strings.HasPrefix(path, "h2") {
		scheme = "https"
	}
	d := newDeploymentOfSize(t, scheme, 3)
	paused, healthy := d.Nodes[0], d.createBucket(t, "tiles")
	address, bucket := paused.Config.S3.Listen, paused.OpenBucket(healthy.Name)
	abandon := rawWrite.abandonAtClient
	if strings.HasSuffix(path, "-pipelined") {
		// The client's FIN waits behind these requests, which exceed the node's receive window.
		pipelined := bytes.Repeat([]byte("GET /-/live HTTP/1.1\r\nHost: h\r\n\r\n"), 30_000)
		abandon = func(w rawWrite) bool {
			return rawWrite{w.connection, slices.Concat(w.remainder, pipelined)}.abandonAtClient()
		}
	}
	if strings.HasPrefix(path, "proxy") {
		var replacements []string
		if path == "proxy-timeout" {
			replacements = []string{"timeout server 5m", fmt.Sprint("timeout server ", writeTimeout)}
			abandon = rawWrite.abandonAtProxy
		}
		proxy := d.StartProxy(d.Nodes[:1], replacements...)
		address, bucket = proxy.Address, proxy.OpenBucket(healthy.Name)
	}
	if strings.HasSuffix(path, "gateway") {
		gateway := d.startGateway([]string{paused.GetEndpoint()})
		address, bucket = gateway.Address, gateway.OpenBucket(healthy.Name)
	}

	var writes []abandonedWrite
	// On a loaded machine the proxy may notice the pause first, and answer by itself.
	harness.WaitUntil(t, "all writes time out at the paused node", func() bool {
		paused.Signal(syscall.SIGCONT)
		if bucket.Put(t.Context(), "probe", nil) != nil {
			return false
		}
		for _, write := range writes {
			write.close()
		}
		if strings.HasPrefix(path, "h2") {
			writes = d.beginStreams(t, bucket, path == "h2-starved")
		} else {
			writes = d.beginWrites(t, address, bucket, abandon)
		}
		paused.Pause()
		return abandonWrites(writes)
	})
	acknowledged := []byte("acknowledged")
	var group errgroup.Group
	for _, write := range writes {
		group.Go(func() error {
			if write.method == "PUT" {
				return healthy.Delete(t.Context(), write.key)
			}
			return healthy.Put(t.Context(), write.key, acknowledged)
		})
	}
	require.NoError(t, group.Wait())
	time.Sleep(pause)

	paused.Signal(syscall.SIGCONT)
	// A new connection is accepted after the abandoned ones, and a drain waits for their requests.
	d.HTTPClient.CloseIdleConnections()
	d.WaitUntilVoting()
	require.NoError(t, paused.Stop(syscall.SIGTERM))
	paused.Start()
	d.WaitUntilConverged()
	var replacedKeys []string
	for _, write := range writes {
		actual := healthy.Get(t.Context(), write.key)
		require.Contains(t, []int{http.StatusOK, http.StatusNotFound}, actual.Status, actual.Err)
		if write.method == "PUT" && actual.Status == http.StatusOK ||
			write.method == "DELETE" && !bytes.Equal(actual.Body, acknowledged) {
			replacedKeys = append(replacedKeys, write.key)
		}
	}
	assert.Empty(t, replacedKeys, "%d of %d abandoned writes took effect late", len(replacedKeys), len(writes))
}

func TestPipelinedWritesOfConnectedClientSucceedAfterPause(t *testing.T) {
	t.Parallel()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			// With one node, no peer can time out during the pause.
			d := newDeploymentOfSize(t, scheme, 1)
			bucket := rawBucket{d.Nodes[0].OpenBucket("tiles"), d}
			require.NoError(t, bucket.Create(t.Context()))
			d.Nodes[0].Pause()
			time.Sleep(300 * time.Millisecond)
			d.Nodes[0].Signal(syscall.SIGCONT)
			checkPipelining(t, bucket)
		})
	}
}

func TestHTTP2WriteOfConnectedClientSucceedsAfterPause(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "https", 1)
	node, bucket := d.Nodes[0], d.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	// The first body causes no backlog, and the last two need window updates after the pause.
	for _, size := range []int{1 << 10, 128 << 10, 512 << 10, 8_000_000} {
		client, content := d.newHTTP2Client(t), generateContent(size, size)
		target := node.GetEndpoint() + presignTarget(t, bucket, "PUT", "key")
		putObject := func(body []byte) error {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, target, bytes.NewReader(body)) // The URL is valid.
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				return fmt.Errorf("a PUT of %d bytes got %s", len(body), response.Status)
			}
			return nil
		}
		require.NoError(t, putObject(nil))
		node.Pause()
		result := make(chan error)
		go func() { result <- putObject(content) }()
		time.Sleep(500 * time.Millisecond)
		node.Signal(syscall.SIGCONT)
		require.NoError(t, <-result)
		requireContent(t, "key", content, bucket.Get(t.Context(), "key").Body)
	}
}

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

func TestWritesAbandonedAtAPausedProxyAreDropped(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "https", 1)
	proxy := d.startProxy(t, d.Nodes, "timeout http-request 10s", "timeout http-request 5m")
	d.checkWritesAbandonedInAPause(t, proxy.Address, proxy.OpenBucket("tiles"), proxy.PID)
}

func TestWritesAbandonedAtAPausedGatewayAreDropped(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "https", 1)
	gateway := d.startGateway(nil)
	d.checkWritesAbandonedInAPause(t, gateway.Address, gateway.OpenBucket("tiles"), gateway.GetPID())
}

// checkWritesAbandonedInAPause pauses the process group of the proxy or gateway at address, through which proxied goes.
func (d *deployment) checkWritesAbandonedInAPause(t *testing.T, address string, proxied harness.Bucket, groupID int) {
	bucket, content := d.Nodes[0].OpenBucket(proxied.Name), []byte("acknowledged")
	require.NoError(t, bucket.Create(t.Context()))
	writes := d.beginWrites(t, address, proxied, rawWrite.abandonAtClient)
	// Concurrent writes fill the proxy's pool. It would see the close during a new handshake.
	var group errgroup.Group
	for _, write := range writes {
		group.Go(func() error {
			harness.WaitUntil(t, "the proxy passes a write", func() bool { return proxied.Put(t.Context(), write.key, nil) == nil })
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, syscall.Kill(-groupID, syscall.SIGSTOP))
	time.Sleep(time.Second)
	require.True(t, abandonWrites(writes))
	for _, write := range writes {
		group.Go(func() error { return bucket.Put(t.Context(), write.key, content) })
	}
	require.NoError(t, group.Wait())

	require.NoError(t, syscall.Kill(-groupID, syscall.SIGCONT))
	time.Sleep(2 * time.Second)
	require.NoError(t, proxied.Put(t.Context(), "connected", content))
	for _, write := range writes {
		requireObject(t, bucket, write.key, content)
	}
}
