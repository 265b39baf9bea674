package clients_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// failTwoNodes kills one node and pauses another, and returns once both vote again.
func (d *deployment) failTwoNodes() {
	d.Nodes[3].Kill()
	d.Nodes[5].Pause()
	time.Sleep(2 * time.Second)
	d.Nodes[5].Signal(syscall.SIGCONT)
	d.Nodes[3].Start()
	d.WaitUntilVoting()
}

// contendedKey is a reverse proxy that makes writers of one key collide, and counts their conditions.
type contendedKey struct {
	next http.Handler
	path string
	// The PUTs of path after the first setupCount wait until writerCount have arrived.
	setupCount, writerCount int64
	allArrived              chan struct{}
	isVersioned             bool

	putCount, unconditionalCount atomic.Int64
}

func (k *contendedKey) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPut && request.URL.Path == k.path {
		if request.Header.Get("If-Match") == "" && request.Header.Get("If-None-Match") == "" {
			k.unconditionalCount.Add(1)
		}
		switch count := k.putCount.Add(1) - k.setupCount; {
		case count == k.writerCount:
			close(k.allArrived)
		case count > 0:
			select {
			case <-k.allArrived:
			case <-request.Context().Done():
			}
		}
	}
	k.next.ServeHTTP(writer, request)
}

// checkConcurrentWriters runs script through a gateway, with $1 as the bucket.
// Two nodes fail just as the writers collide.
func checkConcurrentWriters(t *testing.T, key *contendedKey, script string, arguments ...string) {
	d := newDeployment(t, "http")
	bucket := d.createBucket(t, "arrays")
	if key.isVersioned {
		configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
		_, err := d.Nodes[0].NewClient().PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: &bucket.Name, VersioningConfiguration: configuration})
		require.NoError(t, err)
	}
	target := &url.URL{Scheme: "http", Host: d.startGateway(nil).Address}
	key.next, key.allArrived = httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	server := httptest.NewServer(key)
	defer server.Close()

	s := d.newShell(t)
	s.prelude = "AWS_ENDPOINT_URL=" + server.URL
	finished := make(chan error, 1)
	go func() {
		_, err := s.tryScript(script, append([]string{bucket.Name}, arguments...)...)
		finished <- err
	}()
	select {
	case <-key.allArrived:
		d.failTwoNodes()
		assert.NoError(t, <-finished)
	case err := <-finished:
		require.Fail(t, "the client ended before its writers collided", "%v", err)
	}
	require.Zero(t, key.unconditionalCount.Load(), "PUTs of %s without a condition", key.path)
	t.Logf("%d conditional PUTs of %s", key.putCount.Load(), key.path)
}

func TestTensorStoreWritersOfOneShardKeepAllChunks(t *testing.T) {
	t.Parallel()
	python := cmp.Or(os.Getenv("PLENUM_TENSORSTORE_PYTHON"), "python")
	requireOutput(t, "", python, "-c", "import tensorstore")
	for name, isVersioned := range map[string]bool{"unversioned": false, "versioned": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key := &contendedKey{path: "/arrays/array/c/0/0", writerCount: 16, isVersioned: isVersioned}
			checkConcurrentWriters(t, key, `"$2" "$TESTDATA/tensorstore_client.py" "$1"`, python)
		})
	}
}

func TestExactlyTheAcknowledgedIcechunkCommitsExist(t *testing.T) {
	t.Parallel()
	node := strings.Fields(cmp.Or(os.Getenv("PLENUM_ICECHUNK_NODE"), "node"))
	requireOutput(t, "", node[0], slices.Concat(node[1:], []string{"-e", `require("@earthmover/icechunk")`})...)
	// The second uses the Rust crate object_store, as Zarr's object store does.
	for _, name := range []string{"newS3", "newS3ObjectStore", "newS3-versioned"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			constructor, isVersioned := strings.CutSuffix(name, "-versioned")
			key := &contendedKey{path: "/arrays/array/repo", setupCount: 1, writerCount: 4, isVersioned: isVersioned}
			const script = `"${@:3}" "$TESTDATA/icechunk_client.js" "$1" "$2"`
			checkConcurrentWriters(t, key, script, append([]string{constructor}, node...)...)
		})
	}
}

// counterClient increments a counter by appending an ID, so that the final object
// shows which attempts took effect.
type counterClient struct {
	bucket harness.Bucket
	index  int
	// statuses has the status of each attempt's PUT, or 0 if no response arrived.
	statuses          []int
	acknowledgedCount atomic.Int64
}

func (c *counterClient) formatID(attempt int) string { return fmt.Sprintf("%d.%d", c.index, attempt) }

func (c *counterClient) incrementCounter(ctx context.Context) {
	current := c.bucket.Get(ctx, "counter")
	if current.Err != nil {
		time.Sleep(20 * time.Millisecond)
		return
	}
	_, err := c.bucket.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &c.bucket.Name, Key: new("counter"), IfMatch: new(current.Header.Get("ETag")),
		Body: bytes.NewReader(fmt.Appendln(current.Body, c.formatID(len(c.statuses)))),
	})
	status := harness.DescribeError(err).Status
	if err == nil {
		status = http.StatusOK
		c.acknowledgedCount.Add(1)
	}
	c.statuses = append(c.statuses, status)
}

func TestCounterLosesAndDoublesNoIncrement(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "http")
	bucket := d.createBucket(t, "counters")
	require.NoError(t, bucket.Put(t.Context(), "counter", nil))
	clients := make([]*counterClient, 64)
	var running sync.WaitGroup
	var isDone atomic.Bool
	defer isDone.Store(true)
	for index := range clients {
		c := &counterClient{bucket: d.Nodes[index%len(d.Nodes)].OpenBucket(bucket.Name), index: index}
		clients[index] = c
		running.Go(func() {
			for !isDone.Load() {
				c.incrementCounter(t.Context())
			}
		})
	}
	harness.WaitUntil(t, "a client increments the counter", func() bool {
		return slices.ContainsFunc(clients, func(c *counterClient) bool { return c.acknowledgedCount.Load() > 0 })
	})
	d.failTwoNodes()
	for _, c := range clients {
		c.acknowledgedCount.Store(0)
	}
	harness.WaitUntil(t, "every client increments the counter while all others try to", func() bool {
		return !slices.ContainsFunc(clients, func(c *counterClient) bool { return c.acknowledgedCount.Load() == 0 })
	})
	isDone.Store(true)
	running.Wait()

	final := bucket.Get(t.Context(), "counter")
	require.NoError(t, final.Err)
	occurrences, statusCounts := map[string]int{}, map[int]int{}
	for id := range strings.FieldsSeq(string(final.Body)) {
		occurrences[id]++
	}
	allowedOccurrences := map[int][]int{200: {1}, 409: {0}, 412: {0}, 503: {0, 1}, 0: {0, 1}}
	for _, c := range clients {
		for attempt, status := range c.statuses {
			id := c.formatID(attempt)
			assert.Contains(t, allowedOccurrences[status], occurrences[id], "attempt %s with status %d", id, status)
			statusCounts[status]++
		}
	}
	t.Logf("the counter is %d; attempts by status: %v", len(occurrences), statusCounts)
}
