package cluster_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/s3/admission"
	"plenum/test/harness"
)

// The bodies fit in the node's admission budget, and exceed what it queues for one peer.
func TestAdmittedBurstOfLargeTilesIsStored(t *testing.T) {
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	buckets, body := createBucket(t, cluster), bytes.Repeat([]byte("tile"), record.MaxBodySize/4)
	for burst := range 2 { // The second burst finds the window of writes open.
		var writers errgroup.Group
		prefix, storedKeys := fmt.Sprint(burst, "/"), make([]string, 64)
		for index := range storedKeys {
			writers.Go(func() error {
				key, startTime := fmt.Sprint(prefix, index), time.Now()
				err := buckets[0].Put(t.Context(), key, body)
				if err == nil {
					storedKeys[index] = key
				} else if time.Since(startTime) >= time.Second && strings.Contains(err.Error(), admission.ErrQueueDelay.Error()) {
					return nil // On a slow machine the node must refuse the end of the burst. Only that refusal precedes admission.
				}
				return err
			})
		}
		require.NoError(t, writers.Wait())
		listedKeys, err := buckets[1].ListKeys(t.Context(), prefix)
		require.NoError(t, err)
		require.Greater(t, len(listedKeys), replica.MaxUnacknowledgedBytes/len(body), "the stored PUTs must exceed the queue for one peer")
		require.ElementsMatch(t, slices.DeleteFunc(storedKeys, func(key string) bool { return key == "" }), listedKeys)
		requireBody(t, buckets[1], listedKeys[0], string(body))
		for index := range storedKeys {
			if key := fmt.Sprint(prefix, index); !slices.Contains(listedKeys, key) {
				require.NoError(t, buckets[0].Put(t.Context(), key, body), "a refused PUT after the burst")
			}
		}
	}
}
