package quorum_test

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/readplan"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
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
				getDisk := func(key string) uint32 {
					return bodies.FileID(lookUpTile(t, node, key).Location.File).GetDiskNumber()
				}
				expected := bytes.Repeat([]byte("tile"), test.tileBytes/4)
				require.NoError(t, putTile(t, node, "other", expected))
				require.Equal(t, test.diskCount == 1, getDisk("other") == getDisk("hung"))

				release := hangBodyReads(node, readerCount)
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

func TestDiskThatWasSlowGetsOneReadUntilThatEnds(t *testing.T) {
	const readerCount = 20
	for idleTime, expectedCount := range map[time.Duration]int{0: 0, 1100 * time.Millisecond: 1, 7 * time.Second: 1} {
		runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
			node, values := cluster.Nodes[0], make([]quorum.Value, 1)
			_, err := node.GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{lookUpTile(t, node, "197").Key}, values)
			require.NoError(t, err)
			timeRead := func() time.Duration {
				started := time.Now()
				if body, err := node.GetCoordinator().OpenBody(t.Context(), &values[0], 0, values[0].Size); assert.NoError(t, err) {
					assert.NoError(t, body.Close())
				}
				return time.Since(started)
			}
			release := hangBodyReads(node, 1)
			timeRead()
			time.Sleep(time.Second)
			release()
			synctest.Wait()
			time.Sleep(idleTime)

			defer hangBodyReads(node, readerCount)()
			var readers sync.WaitGroup
			var delayedCount atomic.Int32
			for range readerCount {
				readers.Go(func() {
					if timeRead() > readplan.MinGain {
						delayedCount.Add(1)
					}
				})
				time.Sleep(time.Microsecond)
			}
			readers.Wait()
			require.EqualValues(t, expectedCount, delayedCount.Load(), "reads that waited, %v after the disk was slow", idleTime)
		})
	}
}

func TestReadsInPlaceOfAHungDiskAreSpreadOverTheNearPeers(t *testing.T) {
	runTileCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		const readCount, distantMember = 200, 1
		cluster.SetLink(0, distantMember, testcluster.Link{Delay: 10 * roundTrip})
		cluster.Nodes[0].HangDisk()
		readTiles(t, cluster.Nodes[0], readCount)
		var rules []*testcluster.Rule
		for member := range cluster.Nodes {
			rules = append(rules, cluster.Observe(testcluster.Requests("ReadBody").From(0).To(member)))
		}
		readTiles(t, cluster.Nodes[0], readCount)
		require.Empty(t, rules[distantMember].GetMessages())
		var counts []int
		for _, rule := range rules {
			counts = append(counts, len(rule.GetMessages()))
		}
		require.Positive(t, slices.Max(counts))
		require.LessOrEqual(t, slices.Max(counts), readCount*2/5, "reads from each member: %v", counts)
	})
}

func TestReadWithoutCandidatesAsksNoMember(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		var absent quorum.Value
		absent.Key, absent.Size = "oabsent", 1
		requests := cluster.Observe(testcluster.Requests("ReadBody"))
		_, err := cluster.Nodes[0].GetCoordinator().OpenBody(t.Context(), &absent, 0, absent.Size)
		require.ErrorIs(t, err, quorum.ErrBodyGone)
		require.Empty(t, requests.GetMessages())
	})
}
