package follower_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/backuptest"
	"plenum/internal/backup/feed"
	"plenum/internal/backup/follower"
	"plenum/internal/catalog"
	"plenum/internal/export"
	"plenum/internal/testcluster"
)

// harness is a cluster in virtual time with a follower's credential, index and target. Objects are named BUCKET/KEY.
type harness struct {
	*testcluster.Cluster
	t       *testing.T
	target  *backuptest.MemoryTarget
	options follower.Options
	// credentialID is that of the next connection.
	credentialID string
	// exchangedBytes is the traffic of the last tryBackUp.
	exchangedBytes int64
	// beforeRequest, unless nil, runs before each request of the follower.
	beforeRequest func()
	// expected has the objects that put and remove have left.
	expected map[string]string
}

func runWithCluster(t *testing.T, options testcluster.Options, test func(t *testing.T, h *harness)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := &harness{t: t, target: backuptest.NewMemoryTarget()}
		h.options = follower.Options{
			Target: h.target, Retention: 30 * 24 * time.Hour, Interval: time.Second, Concurrency: 2, PackBytes: 10_000,
			IndexDirectory: "/index", FS: vfs.NewCrashableMem(), Logger: slog.New(slog.DiscardHandler),
		}
		h.replaceCluster(options)
		test(t, h)
	})
}

// replaceCluster points the follower to a new cluster with the bucket tiles.
func (h *harness) replaceCluster(options testcluster.Options) {
	h.Cluster, h.expected, h.options.Nodes = testcluster.New(h.t, options), map[string]string{}, nil
	credential, err := h.getCatalog().CreateFollower(h.t.Context(), "backup")
	require.NoError(h.t, err)
	h.credentialID = credential.ID
	for _, node := range h.Nodes {
		h.options.Nodes = append(h.options.Nodes, follower.Node{Name: strconv.Itoa(node.Member), Dial: func(context.Context) (feed.Transport, error) {
			transport, err := node.DialFollower(h.credentialID)
			return observedTransport{transport, h}, err
		}})
	}
	h.createBucket("tiles")
}

type observedTransport struct {
	feed.Transport
	harness *harness
}

func (t observedTransport) RoundTrip(ctx context.Context, request [][]byte) ([]byte, error) {
	if t.harness.beforeRequest != nil {
		t.harness.beforeRequest()
	}
	return t.Transport.RoundTrip(ctx, request)
}

// getCatalog returns that of the first running node.
func (h *harness) getCatalog() *catalog.Catalog {
	for _, node := range h.Nodes {
		if node.IsRunning() {
			return node.GetCatalog()
		}
	}
	panic("no node runs")
}

func (h *harness) createBucket(name string) {
	require.NoError(h.t, h.getCatalog().CreateBucket(h.t.Context(), testcluster.NewRootCaller(), name))
}

// generateContent returns incompressible bytes that seed determines.
func generateContent(seed string, size int) string {
	content := make([]byte, size)
	var key [32]byte
	copy(key[:], strconv.FormatUint(xxh3.HashString(seed), 16))
	_, _ = rand.NewChaCha8(key).Read(content)
	return string(content)
}

func (h *harness) put(name, content string) {
	h.t.Helper()
	bucket, key, _ := strings.Cut(name, "/")
	_, err := h.getCatalog().PutObject(h.t.Context(), testcluster.NewRootCaller(), bucket, key, catalog.Attributes{},
		testcluster.NewContent([]byte(content)), catalog.Condition{})
	require.NoError(h.t, err)
	h.expected[name] = content
}

// putMany writes count objects of size bytes, whose names are prefix and a number.
func (h *harness) putMany(prefix string, count, size int) (names []string) {
	for index := range count {
		names = append(names, prefix+strconv.Itoa(index))
		h.put(names[index], generateContent(names[index]+time.Now().String(), size))
	}
	return names
}

// putMultipart stores content as the only part of an upload, and so as a blob.
func (h *harness) putMultipart(name, content string) {
	bucket, key, _ := strings.Cut(name, "/")
	ctx, c := h.t.Context(), h.getCatalog()
	upload, err := c.CreateUpload(ctx, testcluster.NewRootCaller(), bucket, key, catalog.Attributes{}, catalog.Checksum{})
	require.NoError(h.t, err)
	_, err = c.UploadPart(ctx, testcluster.NewRootCaller(), bucket, key, upload.ID, 1, func(*catalog.Upload) (catalog.Content, error) {
		return testcluster.NewContent([]byte(content)), nil
	})
	require.NoError(h.t, err)
	completion := catalog.Completion{Size: -1, Parts: []catalog.CompletedPart{{Number: 1, MD5: md5.Sum([]byte(content))}}}
	_, err = c.CompleteUpload(ctx, testcluster.NewRootCaller(), bucket, key, upload.ID, completion)
	require.NoError(h.t, err)
	h.expected[name] = content
}

func (h *harness) remove(names ...string) {
	for _, name := range names {
		bucket, key, _ := strings.Cut(name, "/")
		require.NoError(h.t, h.getCatalog().DeleteObjects(h.t.Context(), testcluster.NewRootCaller(), bucket, []string{key}))
		delete(h.expected, name)
	}
}

func (h *harness) openFollower() *follower.Follower {
	h.t.Helper()
	running, err := follower.Open(h.t.Context(), h.options)
	require.NoError(h.t, err)
	return running
}

// tryBackUp is `plenum backup run --once`, a millisecond after the last checkpoint at the earliest.
func (h *harness) tryBackUp() (checkpoint archive.Header, copiedBytes int64, err error) {
	time.Sleep(time.Millisecond)
	running, err := follower.Open(h.t.Context(), h.options)
	if err != nil {
		return checkpoint, 0, err
	}
	checkpoint, err = running.RunOnce(h.t.Context())
	h.exchangedBytes = running.GetExchangedBytes()
	return checkpoint, running.GetCopiedBytes(), errors.Join(err, running.Close())
}

// backUp requires a checkpoint with the expected objects.
func (h *harness) backUp() (checkpoint archive.Header, copiedBytes int64) {
	h.t.Helper()
	checkpoint, copiedBytes, err := h.tryBackUp()
	require.NoError(h.t, err)
	h.requireCheckpoint(checkpoint.Time, h.expected)
	require.EqualValues(h.t, len(h.expected), checkpoint.ObjectCount)
	return checkpoint, copiedBytes
}

func (h *harness) tryRestore(store *backuptest.MemoryTarget, moment time.Time, include ...string) (*backuptest.Restored, error) {
	files, err := backuptest.OpenCatalog(h.t.Context(), store)
	if err != nil {
		return nil, err
	}
	checkpoint, err := files.FindCheckpoint(h.t.Context(), moment)
	if err != nil {
		return nil, err
	}
	return backuptest.RestoreToMemory(h.t.Context(), files, checkpoint, archive.Filter{Include: parseSelections(include...)})
}

func parseSelections(texts ...string) (selections []export.Selection) {
	for _, text := range texts {
		selections = append(selections, export.ParseSelection(text))
	}
	return selections
}

func (h *harness) requireCheckpoint(moment time.Time, expected map[string]string, include ...string) {
	h.t.Helper()
	restored, err := h.tryRestore(h.target, moment, include...)
	require.NoError(h.t, err)
	require.Empty(h.t, restored.Losses)
	for name, object := range restored.Objects {
		require.NoError(h.t, object.Err, name)
		content, isExpected := expected[name]
		require.True(h.t, isExpected, "the checkpoint has %q", name)
		require.True(h.t, bytes.Equal([]byte(content), object.Content), "the content of %q", name)
	}
	require.Len(h.t, restored.Objects, len(expected))
}
