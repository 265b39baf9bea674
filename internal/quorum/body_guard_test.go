package quorum_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// hangBodyReads blocks the next count reads of body files until release. Other reads are unaffected.
func hangBodyReads(node *testcluster.Node, count int32) (release func()) {
	var hungCount atomic.Int32
	released := make(chan struct{})
	node.SetDiskHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".body") && hungCount.Add(1) <= count {
			<-released
		}
		return nil
	})
	return func() { close(released) }
}

func lookUpTile(t *testing.T, node *testcluster.Node, key string) *replica.LocalEntry {
	page, err := node.GetStore().List(t.Context(), &replica.ListRequest{Prefix: "o", Limit: 1000})
	require.NoError(t, err)
	entry := new(replica.LocalEntry)
	for _, listed := range page.Entries {
		if strings.HasSuffix(listed.Key, key) {
			require.NoError(t, node.GetStore().Lookup(listed.Key, entry))
		}
	}
	require.True(t, entry.IsLive())
	return entry
}

// A single node reads its disk through the same budgets as a hedge that returns from slow peers.
func TestHungBodyReadsBlockNoReadOfAnotherDiskOrOfASmallTile(t *testing.T) {
	for name, test := range map[string]struct{ diskCount, tileBytes int }{
		"large tile on another disk": {2, record.MaxBodySize}, "small tile on the same disk": {1, 300_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const readerCount = 4
				node := testcluster.New(t, testcluster.Options{Size: 1, BodyDiskCount: test.diskCount, ManualRepair: true}).Nodes[0]
				require.NoError(t, node.GetCatalog().CreateBucket(t.Context(), testcluster.NewRootCaller(), tileBucket))
				require.NoError(t, putTile(t, node, "hung", make([]byte, record.MaxBodySize)))
				getDisk := func(key string) replica.DiskNumber { return node.GetStore().GetBodyDisk(lookUpTile(t, node, key)) }
				expected := bytes.Repeat([]byte("tile"), test.tileBytes/4)
				require.NoError(t, putTile(t, node, "other", expected))
				require.Equal(t, test.diskCount == 1, getDisk("other") == getDisk("hung"))

				// The first reads stall the guard. One of their repetitions then fills the budget, and the others wait for it.
				release := hangBodyReads(node, readerCount+1)
				var readers sync.WaitGroup
				for range readerCount {
					readers.Go(func() { _, _ = getTile(t, node, "hung") })
				}
				time.Sleep(11 * time.Second)
				started := time.Now()
				body, err := getTile(t, node, "other")
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(expected, body))
				assert.Zero(t, time.Since(started))
				release()
				readers.Wait()
			})
		})
	}
}

func TestBodyIsPrefetchedDuringTheQuery(t *testing.T) {
	for _, test := range []struct {
		needsWholeBody, isAnonymous bool
		expectedCount               uint64
	}{{true, false, 1}, {false, false, 0}, {true, true, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
				node, caller := cluster.Nodes[0], testcluster.NewRootCaller()
				if caller.NeedsWholeBody = test.needsWholeBody; test.isAnonymous {
					caller.AccessKeyID = ""
				}
				var reader sync.WaitGroup
				reader.Go(func() {
					_, _, err := node.GetCatalog().GetObject(t.Context(), caller, tileBucket, "2", nil)
					if test.isAnonymous {
						assert.ErrorIs(t, err, catalog.ErrAccessDenied)
					} else {
						assert.NoError(t, err)
					}
				})
				time.Sleep(roundTrip / 4)
				assert.Equal(t, test.expectedCount, node.GetCoordinator().GetMetrics().PrefetchedBodies, "before a peer has the query")
				reader.Wait()
			})
		})
	}
}

// The disk finishes all waiting reads together once a second, as it does for lookups that need the same block.
func TestFewRequestsWaitForADiskThatIsKnownToBeSlow(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		const longRoundTrip, readCount = 20 * time.Millisecond, 1500
		node := cluster.Nodes[0]
		cluster.SetAllLinks(testcluster.Link{Delay: longRoundTrip / 2})
		node.SetDiskHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			}
			return nil
		})
		defer node.SetDiskHook(nil)
		readTiles(t, node, 500)
		latencies := readTiles(t, node, readCount)
		require.LessOrEqual(t, latencies[readCount*99/100], 4*longRoundTrip, "a wait for a round, the round, and the read from a peer")
	})
}

func TestReadsBeyondTheLimitOfAProbationGoToPeersFirst(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		const readerCount, admittedCount = 20, 4
		node := cluster.Nodes[0]
		readTile := func() {
			_, err := getTile(t, node, "2")
			assert.NoError(t, err)
		}
		release := hangBodyReads(node, 1)
		readTile()
		time.Sleep(time.Second)
		release()
		synctest.Wait()

		defer hangBodyReads(node, readerCount)()
		var readers sync.WaitGroup
		var promptCount atomic.Int32
		for range readerCount {
			readers.Go(func() {
				started := time.Now()
				if readTile(); time.Since(started) <= 3*roundTrip {
					promptCount.Add(1)
				}
			})
			time.Sleep(time.Microsecond)
		}
		readers.Wait()
		require.EqualValues(t, readerCount-admittedCount, promptCount.Load(), "reads that have not waited for the disk")
	})
}
