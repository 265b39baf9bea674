// Package gateway_test runs plenum gateway in front of real nodes.
package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/test/harness"
)

const scanBytes = 48 << 20

var tileSizes = []int{0, 16 << 10, 100 << 10, 333 << 10, 1 << 20, 8 << 20}

func TestMain(m *testing.M) { harness.Main(m) }

// generateContent returns incompressible bytes that depend only on seed.
func generateContent(seed, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content)
	return content
}

// deployment is a cluster behind a gateway. Its bucket has the key "tile-I" for each of tileSizes, and "scan".
type deployment struct {
	*harness.Cluster
	gateway *harness.Gateway
	bucket  harness.Bucket
	tiles   [][]byte
}

func newDeployment(t *testing.T, options harness.Options) *deployment {
	d := &deployment{Cluster: harness.NewCluster(t, options)}
	d.gateway = d.StartGateway(harness.GatewayOptions{})
	d.bucket = d.gateway.OpenBucket("tiles")
	require.NoError(t, d.bucket.Create(t.Context()))
	for index, size := range tileSizes {
		d.tiles = append(d.tiles, generateContent(index, size))
		require.NoError(t, d.bucket.Put(t.Context(), fmt.Sprint("tile-", index), d.tiles[index]))
	}
	require.NoError(t, d.bucket.Put(t.Context(), "scan", generateContent(0, scanBytes)))
	return d
}

// load has clients that never retry, and check every answer.
type load struct {
	t       *testing.T
	clients *errgroup.Group
	// failed ends at the first error.
	failed    context.Context
	isStopped atomic.Bool
	// roundCounts has the completed rounds of each client.
	roundCounts []*atomic.Int64
}

func (d *deployment) startLoad(t *testing.T, writerCount int) *load {
	l := &load{t: t}
	l.clients, l.failed = errgroup.WithContext(t.Context())
	t.Cleanup(func() {
		l.isStopped.Store(true)
		_ = l.clients.Wait()
	})
	for range 4 {
		l.startClient(func(ctx context.Context, _ int) error { return d.readTile(ctx, rand.IntN(len(d.tiles))) })
	}
	for index := range writerCount {
		l.startClient(func(ctx context.Context, round int) error {
			return d.writeTile(ctx, fmt.Sprint("written-", index), round)
		})
	}
	return l
}

func (l *load) startClient(runRound func(ctx context.Context, round int) error) {
	count := new(atomic.Int64)
	l.roundCounts = append(l.roundCounts, count)
	l.clients.Go(func() error {
		for ; !l.isStopped.Load(); count.Add(1) {
			if err := runRound(l.t.Context(), int(count.Load())); err != nil {
				return err
			}
		}
		return nil
	})
}

// waitForRounds returns once each client has completed several more rounds.
func (l *load) waitForRounds() {
	l.t.Helper()
	var targets []int64
	for _, count := range l.roundCounts {
		targets = append(targets, count.Load()+5)
	}
	for index, count := range l.roundCounts {
		harness.WaitUntil(l.t, "a client advances", func() bool {
			require.NoError(l.t, context.Cause(l.failed))
			return count.Load() >= targets[index]
		})
	}
}

func (l *load) stop() {
	l.t.Helper()
	l.isStopped.Store(true)
	require.NoError(l.t, l.clients.Wait())
}

func (d *deployment) checkObject(ctx context.Context, key string, expected []byte) error {
	if response := d.bucket.Get(ctx, key); response.Err != nil || !bytes.Equal(response.Body, expected) {
		return errors.Join(fmt.Errorf("GET %s returned %d bytes, expected %d particular ones", key, len(response.Body), len(expected)), response.Err)
	}
	return nil
}

func (d *deployment) readTile(ctx context.Context, index int) error {
	key := fmt.Sprint("tile-", index)
	if _, err := d.bucket.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &d.bucket.Name, Key: &key}); err != nil {
		return err
	}
	if keys, err := d.bucket.ListKeys(ctx, "tile-"); err != nil || len(keys) != len(d.tiles) {
		return errors.Join(fmt.Errorf("the listing has %d keys, expected %d", len(keys), len(d.tiles)), err)
	}
	return d.checkObject(ctx, key, d.tiles[index])
}

func (d *deployment) writeTile(ctx context.Context, key string, round int) error {
	content := generateContent(round, tileSizes[round%4])
	if err := errors.Join(d.bucket.Put(ctx, key, content), d.checkObject(ctx, key, content), d.bucket.Delete(ctx, key)); err != nil {
		return err
	}
	if response := d.bucket.Get(ctx, key); response.Status != http.StatusNotFound {
		return errors.Join(fmt.Errorf("GET %s after its DELETE got %d", key, response.Status), response.Err)
	}
	return nil
}

// download is a response whose client has paused.
type download struct {
	body     io.ReadCloser
	expected []byte
}

// startDownload requests the scan from firstByte on, and reads only its headers.
func (d *deployment) startDownload(t *testing.T, firstByte int) *download {
	input := &s3.GetObjectInput{Bucket: &d.bucket.Name, Key: new("scan")}
	if firstByte > 0 {
		input.Range = new(fmt.Sprintf("bytes=%d-", firstByte))
	}
	output, err := d.bucket.GetObject(t.Context(), input)
	require.NoError(t, err)
	t.Cleanup(func() { output.Body.Close() })
	return &download{output.Body, generateContent(0, scanBytes)[firstByte:]}
}

func (d *download) requireRemainder(t *testing.T) {
	t.Helper()
	actual, err := io.ReadAll(d.body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(d.expected, actual), "the download has %d bytes, expected %d particular ones", len(actual), len(d.expected))
}
