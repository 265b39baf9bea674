package clients_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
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
	connection  *connection
	// remainder is what the client sends once the node is paused.
	remainder []byte
}

// beginWrites opens one connection per write to the endpoint of bucket.
func (d *deployment) beginWrites(t *testing.T, address string, bucket harness.Bucket) (writes []abandonedWrite) {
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
			writes = append(writes, abandonedWrite{kind.method, key, c, request[kind.bytesBeforePause:]})
		}
	}
	return writes
}

// abandonAtClient reports whether the write timed out, and closes its connection.
func (w abandonedWrite) abandonAtClient() bool {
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
func (w abandonedWrite) abandonAtProxy() bool {
	go w.connection.send(string(w.remainder))
	statusLine, err := w.connection.reader.ReadString('\n')
	// If the node has not taken the whole body, the proxy closes without a response.
	isClosed := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
	return isClosed || strings.HasPrefix(statusLine, "HTTP/1.1 504")
}

// abandonWrites reports whether abandon returned true for all writes.
func abandonWrites(writes []abandonedWrite, abandon func(abandonedWrite) bool) bool {
	var clients sync.WaitGroup
	var wasAnswered atomic.Bool
	for _, write := range writes {
		clients.Go(func() {
			if !abandon(write) {
				wasAnswered.Store(true)
			}
		})
	}
	clients.Wait()
	return !wasAnswered.Load()
}

func TestAbandonedWritesDoNotReplaceLaterWrites(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"http", "https", "proxy", "proxy-timeout"} {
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
	if path == "https" {
		scheme = path
	}
	d := newDeploymentOfSize(t, scheme, 3)
	paused, healthy := d.Nodes[0], d.createBucket(t, "tiles")
	address, bucket := paused.Config.S3.Listen, paused.OpenBucket(healthy.Name)
	abandon := abandonedWrite.abandonAtClient
	if strings.HasPrefix(path, "proxy") {
		var replacements []string
		if path == "proxy-timeout" {
			replacements = []string{"timeout server 5m", fmt.Sprint("timeout server ", writeTimeout)}
			abandon = abandonedWrite.abandonAtProxy
		}
		proxy := d.StartProxy(d.Nodes[:1], replacements...)
		address, bucket = proxy.Address, proxy.OpenBucket(healthy.Name)
	}

	var writes []abandonedWrite
	// On a loaded machine the proxy may notice the pause first, and answer by itself.
	harness.WaitUntil(t, "all writes time out at the paused node", func() bool {
		paused.Signal(syscall.SIGCONT)
		if bucket.Put(t.Context(), "probe", nil) != nil {
			return false
		}
		for _, write := range writes {
			write.connection.Close()
		}
		writes = d.beginWrites(t, address, bucket)
		paused.Pause()
		return abandonWrites(writes, abandon)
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
