// Package cluster_test checks the basic promises on real processes.
package cluster_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func createBucket(t *testing.T, cluster *harness.Cluster) []harness.Bucket {
	var buckets []harness.Bucket
	for _, node := range cluster.Nodes {
		buckets = append(buckets, node.OpenBucket("tiles"))
	}
	require.NoError(t, buckets[0].Create(t.Context()))
	return buckets
}

func requireBody(t *testing.T, bucket harness.Bucket, key, expected string) {
	t.Helper()
	response := bucket.Get(t.Context(), key)
	require.NoError(t, response.Err, key)
	require.Equal(t, expected, string(response.Body), key)
	require.Equal(t, "quorum", response.Header.Get(harness.ConsistencyHeader))
}

// checkEveryOperation writes through each node, and reads, lists and deletes through the others.
func checkEveryOperation(t *testing.T, buckets []harness.Bucket, prefix string) {
	ctx := t.Context()
	for index, writer := range buckets {
		key, body := fmt.Sprint(prefix, index), strings.Repeat(fmt.Sprint(index), 20_000)
		require.NoError(t, writer.Put(ctx, key, []byte(body)))
		for _, reader := range buckets {
			requireBody(t, reader, key, body)
			keys, err := reader.ListKeys(ctx, prefix)
			require.NoError(t, err)
			require.Equal(t, []string{key}, keys)
		}
		require.NoError(t, buckets[(index+1)%len(buckets)].Delete(ctx, key))
		for _, reader := range buckets {
			require.Equal(t, http.StatusNotFound, reader.Get(ctx, key).Status)
		}
	}
}

func TestMajorityServesAndMinorityRefuses(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), harness.NewCluster(t, harness.Options{})
	buckets := createBucket(t, cluster)
	checkEveryOperation(t, buckets, "healthy/")

	for _, node := range cluster.Nodes[4:] {
		node.Kill()
	}
	checkEveryOperation(t, buckets[:4], "degraded/")
	require.NoError(t, buckets[0].Put(ctx, "kept", []byte("written by four")))

	cluster.Nodes[3].Kill()
	for index, bucket := range buckets[:3] {
		require.Equal(t, http.StatusServiceUnavailable, bucket.Get(ctx, "kept").Status)
		require.Equal(t, http.StatusServiceUnavailable, bucket.Get(ctx, "absent").Status)
		require.ErrorContains(t, bucket.Put(ctx, "kept", []byte("refused")), "ServiceUnavailable")
		require.ErrorContains(t, bucket.Delete(ctx, "kept"), "ServiceUnavailable")
		_, err := bucket.ListKeys(ctx, "")
		require.ErrorContains(t, err, "ServiceUnavailable")

		response := bucket.Get(ctx, "kept", harness.WithAvailable)
		require.Equal(t, "written by four", string(response.Body))
		missing := bucket.Get(ctx, "absent", harness.WithAvailable)
		require.Equal(t, http.StatusNotFound, missing.Status)
		for _, header := range []http.Header{response.Header, missing.Header} {
			require.Equal(t, "possibly-stale", header.Get(harness.ConsistencyHeader))
			require.Equal(t, "no-store", header.Get("Cache-Control"))
		}
		keys, err := bucket.ListKeys(ctx, "", harness.WithAvailable)
		require.NoError(t, err)
		require.Equal(t, []string{"kept"}, keys)
		harness.WaitUntil(t, "the node is not ready", func() bool { return !cluster.Nodes[index].Probe("/-/ready") })
	}

	for _, node := range cluster.Nodes[3:] {
		node.Start()
	}
	require.EqualValues(t, 1, cluster.WaitUntilConverged()[6].ObjectCount)
	requireBody(t, buckets[6], "kept", "written by four")
}

func TestAcknowledgedWritesSurviveKillingAllNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{})
	buckets := createBucket(t, cluster)
	// Sizes cover bodies in the index and in segments.
	getBody := func(key string) string { return strings.Repeat(key, 1<<(key[len(key)-1]%10)) }
	var acknowledged sync.Map
	for round := range 3 {
		ctx, cancel := context.WithCancel(t.Context())
		var writeCount atomic.Int64
		var writers sync.WaitGroup
		for writer := range 28 {
			writers.Go(func() {
				for sequence := 0; ctx.Err() == nil; sequence++ {
					key := fmt.Sprintf("%d/%d/%d", round, writer, sequence)
					if buckets[writer%7].Put(ctx, key, []byte(getBody(key))) == nil {
						acknowledged.Store(key, true)
						writeCount.Add(1)
					}
				}
			})
		}
		harness.WaitUntil(t, "1,000 writes are acknowledged", func() bool { return writeCount.Load() >= 1000 })
		for _, node := range cluster.Nodes {
			node.Signal(syscall.SIGKILL)
		}
		cancel()
		writers.Wait()
		for _, node := range cluster.Nodes {
			if node.Kill(); round == 1 {
				node.RemoveWitness()
			}
			node.Start()
		}
		cluster.WaitUntilVoting()
	}
	readCount := 0
	for key := range acknowledged.Range {
		requireBody(t, buckets[readCount%7], key.(string), getBody(key.(string)))
		readCount++
	}
	require.GreaterOrEqual(t, cluster.WaitUntilConverged()[0].ObjectCount, uint64(readCount))
}

func TestLaterWriteWinsWithSkewedClocks(t *testing.T) {
	t.Parallel()
	offsets := []time.Duration{9 * time.Hour, 5 * time.Second, 0, -2 * time.Second, -6 * time.Hour, time.Hour, -30 * time.Second}
	ctx, cluster := t.Context(), harness.NewCluster(t, harness.Options{
		Configure: func(node *harness.Node) { node.ClockOffset = offsets[node.Index] },
	})
	buckets := createBucket(t, cluster)
	for second := range buckets {
		for first := range buckets {
			// A restart resets the logical clock, which has followed faster ones.
			if first == 0 {
				cluster.Nodes[second].Kill()
				cluster.Nodes[second].Start()
				cluster.WaitUntilVoting()
			}
			key, reader := fmt.Sprintf("%d-%d", first, second), buckets[(first+second)%7]
			require.NoError(t, buckets[first].Put(ctx, key, []byte("first")))
			require.NoError(t, buckets[second].Put(ctx, key, []byte("second")))
			requireBody(t, reader, key, "second")
			require.NoError(t, buckets[first].Put(ctx, key, []byte("third")))
			require.NoError(t, buckets[second].Delete(ctx, key))
			require.Equal(t, http.StatusNotFound, reader.Get(ctx, key).Status)
			require.NoError(t, buckets[first].Delete(ctx, key))
			require.NoError(t, buckets[second].Put(ctx, key, []byte("fourth")))
			requireBody(t, reader, key, "fourth")
		}
	}
}
