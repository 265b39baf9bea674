package cluster_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/s3/admission"
	"plenum/test/harness"
)

// The bodies fit in the node's admission budget, and exceed what it queues for one peer.
func TestAdmittedBurstOfLargeTilesIsStored(t *testing.T) {
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	buckets, body := createBucket(t, cluster), bytes.Repeat([]byte("tile"), record.MaxBodySize/4)
	putTile := func(index int) (err error) {
		// On a slow machine the burst waits for over a second. Only that refusal precedes admission.
		for range 10 {
			err = buckets[0].Put(t.Context(), fmt.Sprint("tile-", index), body)
			if err == nil || !strings.Contains(err.Error(), admission.ErrQueueDelay.Error()) {
				break
			}
		}
		return err
	}
	for range 2 { // The second burst finds the window of writes open.
		var writers errgroup.Group
		for index := range 64 {
			writers.Go(func() error { return putTile(index) })
		}
		require.NoError(t, writers.Wait())
	}
	requireBody(t, buckets[1], "tile-63", string(body))
}
