package s3_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/s3"
	"plenum/internal/testcluster"
)

// beginDownload returns the unread body of a GET on a connection of its own.
func (e *endpoint) beginDownload(target string) io.Reader {
	client := e.newHTTPClient()
	raw, err := client.Do(e.signRequest(e.newRequest("GET", target, ""), rootCredentials))
	require.NoError(e.t, err)
	e.t.Cleanup(func() {
		raw.Body.Close()
		client.CloseIdleConnections()
	})
	require.Equal(e.t, http.StatusOK, raw.StatusCode, target)
	return raw.Body
}

// slowUpload is a request on a connection of its own, whose body the test writes.
type slowUpload struct {
	*io.PipeWriter
	// status receives 0 if the request gets no response.
	status chan int
}

func (e *endpoint) beginUpload(target string, size int, headers ...string) slowUpload {
	reader, writer := io.Pipe()
	request := e.newRequest("PUT", target, "", headers...)
	request.Body, request.ContentLength = reader, int64(size)
	e.signRequest(request, rootCredentials)
	upload, client := slowUpload{writer, make(chan int, 1)}, e.newHTTPClient()
	go func() {
		defer close(upload.status)
		defer client.CloseIdleConnections()
		if raw, err := client.Do(request); err == nil {
			raw.Body.Close()
			upload.status <- raw.StatusCode
		}
	}()
	e.t.Cleanup(func() { writer.Close() })
	return upload
}

func (u slowUpload) send(t *testing.T, data []byte) {
	t.Helper()
	_, err := u.Write(data)
	require.NoError(t, err)
}

func (u slowUpload) finish(t *testing.T, data []byte) (status int) {
	t.Helper()
	u.send(t, data)
	u.Close()
	return <-u.status
}

func requireRemainder(t *testing.T, expected []byte, body io.Reader) {
	t.Helper()
	actual, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the body differs: %d bytes, expected %d", len(actual), len(expected))
}

// putRemoteTile stores a tile that node 0 can read only from its peers, and leaves the disk of node 0 full.
func (e *endpoint) putRemoteTile(key string, content []byte) {
	e.cluster.WaitUntilConverged()
	e.cluster.StopRepair()
	e.cluster.Nodes[0].GetFS().TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40})
	e.cluster.WaitUntil("the disk of node 0 is full", func() bool { return e.cluster.Nodes[0].GetStatus().DiskFull })
	e.putBytes(key, content)
}

func TestSlowDownloadsRefuseNobodyAndArriveWhole(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		// The downloads would hold over 60 MiB.
		e := startProtocolEndpoint(t, protocol, s3.Options{Limits: s3.Limits{BufferBytes: 24 << 20, TransferTimeout: time.Hour}})
		tile, scan := makeBody(4<<20+1), makeBody(9<<20)
		e.putBytes("tile", tile)
		e.putBytes("scan", scan)
		e.putLongKeys()
		e.putRemoteTile("remote", tile)
		expected := map[string][]byte{
			"/tiles/tile": tile, "/tiles/scan": scan, "/tiles/remote": tile, "/tiles": []byte(e.sendSigned("GET", "/tiles", "").body),
		}
		bodies := map[string][]io.Reader{}
		for range 10 {
			for target := range expected {
				bodies[target] = append(bodies[target], e.beginDownload(target))
			}
		}
		for target, content := range expected {
			require.True(t, string(content) == e.sendSigned("GET", target, "").body, target)
		}
		for target, content := range expected {
			for _, body := range bodies[target] {
				requireRemainder(t, content, body)
			}
		}
	})
}

func TestSlowUploadsRefuseNobodyAndAreStoredWhole(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		// The uploads declare 56 MiB.
		e := startProtocolEndpoint(t, protocol, s3.Options{
			SpoolDirectory: t.TempDir(), Limits: s3.Limits{BufferBytes: 16 << 20, TransferTimeout: time.Hour},
		})
		const sentBytes = 100_000
		contents, uploads := map[string][]byte{"scan-1": makeBody(9 << 20), "scan-2": makeBody(8<<20 + 1)}, map[string]slowUpload{}
		for index := range 39 {
			contents["tile-"+strconv.Itoa(index)] = makeBody(1<<20 - index)
		}
		for key, content := range contents {
			uploads[key] = e.beginUpload("/tiles/"+key, len(content), "Expect", "100-continue")
			uploads[key].send(t, content[:sentBytes])
		}
		damaged := e.beginUpload("/tiles/damaged", 2*sentBytes, "x-amz-checksum-crc32", "AAAAAA==")
		damaged.send(t, makeBody(sentBytes))

		for _, size := range []int{0, 1000, 2 << 20, 9 << 20} {
			e.putBytes("fast", makeBody(size))
			e.requireContent("fast", makeBody(size))
		}
		require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/copy", "", "x-amz-copy-source", "tiles/fast").status)
		require.Equal(t, http.StatusNoContent, e.sendSigned("DELETE", "/tiles/fast", "").status)

		require.Equal(t, http.StatusBadRequest, damaged.finish(t, makeBody(sentBytes)))
		e.requireAbsent("damaged")
		for key, content := range contents {
			require.Equal(t, http.StatusOK, uploads[key].finish(t, content[sentBytes:]), key)
			e.requireContent(key, content)
		}
	})
}

func TestOverloadedClassIsRefusedAndLeavesTileReads(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{BufferBytes: 3 << 20}})
	tile := makeBody(1 << 20)
	e.putBytes("tile", tile)
	e.allowViewer()
	e.cluster.WaitUntilConverged()

	held := e.cluster.Hold(testcluster.Requests("Apply").From(0))
	blocked := e.beginUpload("/tiles/blocked", len(tile))
	blocked.send(t, tile)
	blocked.Close()
	e.cluster.WaitForMessages(held, 1)
	refused := e.sendSigned("PUT", "/tiles/other", string(tile), "Expect", "100-continue")
	require.Equal(t, "SlowDown", refused.code)
	require.Equal(t, "SlowDown", e.sendSigned("PUT", "/tiles/other", "", "x-amz-copy-source", "tiles/tile").code)
	e.requireContent("tile", tile)
	held.Release()
	require.Equal(t, http.StatusOK, <-blocked.status)
	require.Equal(t, http.StatusOK, e.sendSigned("PUT", "/tiles/other", "", "x-amz-copy-source", "tiles/tile").status)
}

func TestSteadyDownloadOutlastsTransferTimeout(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		const timeout, stepBytes, stepCount = 3 * time.Second, 16 << 10, 70
		e := startProtocolEndpoint(t, protocol, s3.Options{Limits: s3.Limits{TransferTimeout: timeout}})
		tile := makeBody(3 << 20)
		e.putBytes("tile", tile)
		e.putRemoteTile("remote", tile)
		for _, key := range []string{"tile", "remote"} {
			body := e.beginDownload("/tiles/" + key)
			// One chunk takes twice the timeout.
			for range stepCount {
				time.Sleep(100 * time.Millisecond)
				_, err := io.CopyN(io.Discard, body, stepBytes)
				require.NoError(t, err)
			}
			requireRemainder(t, tile[stepBytes*stepCount:], body)
		}
	})
}

func TestStalledTransfersAreAborted(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		e := startProtocolEndpoint(t, protocol, s3.Options{Limits: s3.Limits{TransferTimeout: 2 * time.Second}})
		e.putBytes("scan", makeBody(unbufferedBytes))
		download, upload := e.beginDownload("/tiles/scan"), e.beginUpload("/tiles/key", 100_000)
		upload.send(t, makeBody(10_000))
		require.Equal(t, http.StatusBadRequest, <-upload.status)
		// Shutdown waits for the download.
		ctx, cancel := context.WithTimeout(e.ctx, waitTimeout)
		defer cancel()
		require.NoError(t, e.server.Shutdown(ctx))
		_, err := io.Copy(io.Discard, download)
		require.Error(t, err)
	})
}

func TestPauseBeforeBodyMayExceedHeaderTimeout(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		const headerTimeout = 2 * time.Second
		e := startProtocolEndpoint(t, protocol, s3.Options{Limits: s3.Limits{HeaderTimeout: headerTimeout}})
		upload := e.beginUpload("/tiles/key", 7)
		time.Sleep(headerTimeout + time.Second)
		require.Equal(t, http.StatusOK, upload.finish(t, []byte("content")))
	})
}

// holdObjectListings holds those of node 0. The sweeper's periodic listings are in other key spaces.
func (e *endpoint) holdObjectListings() *testcluster.Rule {
	return e.cluster.Hold(testcluster.Requests("List").From(0).And(func(m *testcluster.Message) bool {
		return m.Request.(*replica.ListRequest).Prefix[0] == record.ObjectKeySpace
	}))
}

func TestDisconnectEndsListing(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol string) {
		var listingStatus atomic.Int64
		e := startProtocolEndpoint(t, protocol, s3.Options{Observe: func(operation s3.Operation, status int, _ time.Duration) {
			if operation.String() == "ListObjects" {
				listingStatus.Store(int64(status))
			}
		}})
		held := e.holdObjectListings()
		ctx, disconnect := context.WithCancel(e.ctx)
		go func() {
			if raw, err := e.httpClient.Do(e.signRequest(e.newRequest("GET", "/tiles", ""), rootCredentials).WithContext(ctx)); err == nil {
				raw.Body.Close()
			}
		}()
		e.cluster.WaitForMessages(held, 1)
		disconnect()
		// This is less than the timeout of the listing, which would now succeed.
		time.Sleep(1200 * time.Millisecond)
		held.Release()
		e.cluster.WaitUntil("the listing ends", func() bool { return listingStatus.Load() != 0 })
		require.EqualValues(t, http.StatusServiceUnavailable, listingStatus.Load())
	})
}
