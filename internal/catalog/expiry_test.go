package catalog_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

// testDay is the length of a day in these tests. Virtual time starts at the start of one.
const testDay = 2 * time.Minute

var pastDate = time.Unix(0, 0).UTC()

// runExpiryFixture is runFixture with short days, and without sweepers.
func runExpiryFixture(t *testing.T, size int, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newExpiryFixture(t, size)) })
}

func newExpiryFixture(t testing.TB, size int) *fixture {
	f := &fixture{t: t, ctx: t.Context(), Cluster: testcluster.New(t, testcluster.Options{
		Size: size, ManualRepair: true,
		ConfigureCatalog: func(options *catalog.Options) { options.LifecycleDay = testDay },
		ConfigureStore:   configureLargeStore,
	})}
	require.NoError(t, f.getCatalog(0).CreateBucket(f.ctx, newRoot(), bucket))
	return f
}

func configureLargeStore(options *store.Options) {
	options.SlotCount, options.RunLength, options.MemTableBytes, options.SegmentBytes = 1<<17, 1000, 32<<20, 32<<20
	options.CacheBytes = 256 << 20
}

func (f *fixture) startSweepers() {
	for member := range f.Nodes {
		f.startSweeper(member)
	}
}

// setRules enables and sets rules through node 0.
func (f *fixture) setRules(rules ...catalog.LifecycleRule) {
	for index := range rules {
		rules[index].IsEnabled = true
	}
	require.NoError(f.t, f.getCatalog(0).SetLifecycle(f.ctx, newRoot(), bucket, rules))
}

func (f *fixture) putObjects(keys ...string) {
	for _, key := range keys {
		require.NoError(f.t, f.putObject(0, key, nil))
	}
}

// plantObjects writes count empty objects under prefix, in batches.
func (f *fixture) plantObjects(prefix string, count int) { f.plantBucketObjects(bucket, prefix, count) }

func (f *fixture) plantBucketObjects(bucket, prefix string, count int) {
	for first := 0; first < count; first += 1000 {
		var items []replica.Item
		var keys []string
		for index := first; index < min(first+1000, count); index++ {
			item := catalog.NewObjectItem(bucket, &catalog.Object{Key: fmt.Sprintf("%s%07d", prefix, index), Modified: time.Now()}, nil)
			items, keys = append(items, item), append(keys, item.Key)
		}
		write, err := f.Nodes[0].GetCoordinator().BeginWrite(f.ctx, keys, nil)
		require.NoError(f.t, err)
		require.NoError(f.t, write.Commit(f.ctx, nil, items))
	}
}

func (f *fixture) requireKeys(expected ...string) {
	f.t.Helper()
	page, err := f.getCatalog(0).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 10})
	require.NoError(f.t, err)
	var keys []string
	for _, object := range page.Items {
		keys = append(keys, object.Key)
	}
	require.Equal(f.t, expected, keys)
}

func selectObjectListings() testcluster.Filter {
	return testcluster.Requests("List").And(func(message *testcluster.Message) bool {
		return strings.HasPrefix(message.Request.(*replica.ListRequest).Prefix, "o")
	})
}

func selectPrepares() testcluster.Filter {
	return testcluster.Requests("Query", "Propose").And(func(message *testcluster.Message) bool {
		return slices.ContainsFunc(message.Request.(*replica.QueryRequest).Proposals, func(proposal replica.KeyProposal) bool {
			return proposal.Mode == replica.ModePrepare
		})
	})
}

func TestObjectsExpireAtTheAnnouncedTime(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		start := time.Now().Truncate(testDay).UTC()
		rules := []catalog.LifecycleRule{
			{ID: "age", Prefix: "raw/", Days: 2, IsEnabled: true, HasFilter: true},
			{ID: "date", Prefix: "raw/failed/", Date: start.Add(testDay), IsEnabled: true},
			{ID: "disabled", Date: pastDate},
		}
		require.NoError(t, f.getCatalog(1).SetLifecycle(f.ctx, newRoot(), bucket, rules))
		stored, err := f.getCatalog(2).GetLifecycle(f.ctx, newRoot(), bucket)
		require.NoError(t, err)
		require.Equal(t, rules, stored)
		f.putObjects("kept", "raw/failed/tile", "raw/new", "raw/old")
		f.startSweepers()
		time.Sleep(2 * time.Second)
		require.Zero(t, f.requireBody("kept", nil).Expiration)
		require.Equal(t, catalog.Expiration{Date: start.Add(testDay), RuleID: "date"}, f.requireBody("raw/failed/tile", nil).Expiration)
		require.Equal(t, catalog.Expiration{Date: start.Add(3 * testDay), RuleID: "age"}, f.requireBody("raw/old", nil).Expiration)

		requireChange := func(day time.Duration, before, after []string) {
			time.Sleep(time.Until(start.Add(day*testDay - time.Millisecond)))
			f.requireKeys(before...)
			time.Sleep(2 * time.Second)
			f.requireKeys(after...)
		}
		requireChange(1, []string{"kept", "raw/failed/tile", "raw/new", "raw/old"}, []string{"kept", "raw/new", "raw/old"})
		f.putObjects("raw/new")
		requireChange(3, []string{"kept", "raw/new", "raw/old"}, []string{"kept", "raw/new"})
		requireChange(4, []string{"kept", "raw/new"}, []string{"kept"})
	})
}

func TestOneWrongClockNeitherAdvancesNorStopsExpiry(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, offset := range []time.Duration{-year, year} {
			for member := range 2 { // Node 0 writes, and node 1 has the first turn.
				runExpiryFixture(t, size, func(t *testing.T, f *fixture) {
					f.Nodes[member].SetClockOffset(offset)
					time.Sleep(time.Second)
					start := time.Now().Truncate(testDay)
					f.setRules(catalog.LifecycleRule{Days: 1, UploadDays: 1})
					f.putObjects("tile")
					f.createUpload("scan", catalog.Checksum{})
					f.startSweepers()
					time.Sleep(time.Until(start.Add(2*testDay - time.Second)))
					f.requireKeys("tile")
					require.Len(t, f.listLocalRecords(0, "u"), 1)
					time.Sleep(testDay)
					f.requireKeys()
					require.Empty(t, f.listLocalRecords(0, "u"))
				})
			}
		}
	}
}

func TestExpirySparesAnObjectThatIsReplacedAfterItsListing(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putObjects("replaced", "unchanged")
		f.setRules(catalog.LifecycleRule{Days: 1})
		prepares := f.Hold(selectPrepares())
		f.startSweeper(1)
		f.WaitForMessages(prepares, 1)
		f.Partition(1)
		require.NoError(t, f.putObject(0, "replaced", []byte("new")))
		f.Heal()
		prepares.Release()
		time.Sleep(time.Minute)
		f.requireBody("replaced", []byte("new"))
		f.requireAbsent("unchanged")
	})
}

// The overwrite has a lower version than the tombstone, which must deny it its votes.
func TestOverwriteThatBeganBeforeTheExpirySurvivesIt(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		resume := f.holdCall(selectWrites("o"), func() error { return f.putObject(0, "key", []byte("new")) })
		f.startSweeper(1)
		time.Sleep(3 * time.Second)
		f.requireAbsent("key")
		require.NoError(t, resume())
		f.requireBody("key", []byte("new"))
	})
}

func TestExpiryStopsWhenItsRuleIsRemoved(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		listings := f.Hold(selectObjectListings())
		f.startSweeper(1)
		f.WaitForMessages(listings, 1)
		f.setRules()
		listings.Release()
		time.Sleep(2 * testDay)
		f.requireKeys("key")
	})
}

func TestExpiryThatIsPausedAfterItsPrepareSendsNothing(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		// A prepare that waits for a commit has a longer timeout than any other.
		f.Observe(testcluster.Replies("Query").From(1).And(func(message *testcluster.Message) bool {
			if reply, _ := message.Reply.(*replica.QueryReply); reply != nil && len(reply.Outcomes) > 0 {
				reply.Outcomes[0] = replica.ProposalDeferred
			}
			return false
		}))
		replies := f.Hold(testcluster.Replies("Propose").From(1))
		f.startSweeper(1)
		f.WaitForMessages(replies, 2)
		f.setRules()
		time.Sleep(6 * time.Second)
		replies.Release()
		time.Sleep(testDay)
		f.requireKeys("key")
	})
}

func TestNodesTakeTurnsAtExpiryAndReplaceOneThatFails(t *testing.T) {
	const objectCount = 40_000
	runExpiryFixture(t, 5, func(t *testing.T, f *fixture) {
		f.plantObjects("acquisition/", objectCount)
		f.putObjects("kept")
		// The first batch can be below the mark of a node that has just started, and tentative there. If the kill
		// left it without a majority of votes, the first listing would repropose each of its keys.
		f.WaitUntilConverged()
		f.Nodes[2].Kill()
		// Each page takes 2 s, so the pass needs several turns.
		f.Observe(selectObjectListings().And(func(*testcluster.Message) bool { time.Sleep(2 * time.Second); return false }))
		applies := f.Observe(selectWrites("o").To(0))
		f.setRules(catalog.LifecycleRule{Prefix: "acquisition/", Date: pastDate})
		for _, member := range []int{0, 1, 3, 4} {
			f.startSweeper(member)
		}
		f.WaitUntil("node 3 has its turn", func() bool { return f.getCatalog(3).GetExpiredCount() > 0 })
		f.Partition(3)
		f.WaitUntil("all are deleted", func() bool { return f.Nodes[0].GetStatus().ObjectCount == 1 })
		f.requireKeys("kept")
		for _, member := range []int{0, 1, 4} {
			require.Positive(t, f.getCatalog(member).GetExpiredCount(), "node %d", member)
		}
		require.Less(t, len(applies.GetMessages()), objectCount/400)
	})
}

func TestExpiryScansOnceADayAlsoAcrossRestarts(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.plantObjects("tile/", 5000)
		f.setRules(catalog.LifecycleRule{Days: 30}, catalog.LifecycleRule{Prefix: "tile/", Days: 20})
		pages := f.Observe(selectObjectListings())
		f.StartRepair()
		time.Sleep(testDay / 4)
		passSize := len(pages.GetMessages())
		require.InDelta(t, 3, passSize, 1)
		for _, node := range f.Nodes {
			node.Restart()
		}
		f.StartRepair()
		time.Sleep(testDay / 2)
		require.Len(t, pages.GetMessages(), passSize)
		time.Sleep(testDay)
		require.InDelta(t, 6, len(pages.GetMessages()), 2)
	})
}

func TestUploadRuleReplacesTheDefaultExpiry(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setRules(catalog.LifecycleRule{Prefix: "slow/", UploadDays: 2})
		slow := f.createUpload("slow/scan", catalog.Checksum{})
		f.uploadParts(slow, tile)
		f.createUpload("other", catalog.Checksum{})
		f.startSweeper(1)
		time.Sleep(2 * testDay)
		require.Len(t, f.listLocalRecords(1, "u"), 1)
		require.Len(t, f.listLocalRecords(1, "m"), 1)
		time.Sleep(2 * testDay)
		require.Empty(t, f.listLocalRecords(1, "u"))
		require.Empty(t, f.listLocalRecords(1, "m"))
	}, func(options *catalog.Options) { options.LifecycleDay, options.UploadExpiry = testDay, testDay })
}

func TestRulesDoNotOutliveTheirBucket(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		f.startSweepers()
		time.Sleep(5 * time.Second)
		require.Len(t, f.listLocalRecords(0, "e"), 1)
		f.recreateBucket()
		f.putObjects("key")
		require.Zero(t, f.requireBody("key", nil).Expiration)
		time.Sleep(3 * testDay)
		f.requireKeys("key")
		require.Empty(t, append(f.listLocalRecords(0, "l"), f.listLocalRecords(0, "e")...))
	})
}

func TestRulesAddNoMessageToAPutOrGet(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		countRounds := func() uint64 {
			// A node that has yet to store its own write needs a further query.
			f.waitForReplicas()
			before := f.Nodes[0].GetCoordinator().GetMetrics().Queries
			f.putObjects("key")
			f.waitForReplicas()
			_, _, err := f.readObject(0, newRoot(), "key")
			require.NoError(t, err)
			return f.Nodes[0].GetCoordinator().GetMetrics().Queries - before
		}
		f.setRules(catalog.LifecycleRule{Days: 1})
		require.EqualValues(t, 3, countRounds())
	})
}

func TestExpiryOfLargeScansUsesSmallBatches(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.plantMultipartObjects("scan", 5, 10_000, generateBody(minPartSize))
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		// Each batch has its own Apply, whereas the prepares of concurrent batches may share a query.
		applies := f.Observe(selectWrites("o"))
		f.startSweeper(1)
		time.Sleep(10 * time.Second)
		f.requireKeys()
		maxItemCount := 0
		for _, message := range applies.GetMessages() {
			maxItemCount = max(maxItemCount, len(message.Request.(*replica.ApplyRequest).Items))
		}
		require.Equal(t, 2, maxItemCount)
	})
}

func TestFailingExpiryIsReportedAndResumes(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		dropped := f.Drop(selectWrites("o"))
		f.startSweepers()
		time.Sleep(10 * time.Second)
		state := f.getCatalog(1).GetJobStates()[0]
		require.True(t, state.HasWork)
		require.Contains(t, state.Cause, "bucket tiles fails: no majority")
		dropped.Disable()
		time.Sleep(3 * time.Second)
		f.requireKeys()
		require.False(t, f.getCatalog(1).GetJobStates()[0].HasWork)
	})
}

func TestSweeperLogsNoWarningWhileItWaitsForAMajority(t *testing.T) {
	var log bytes.Buffer
	runFixture(t, func(t *testing.T, f *fixture) {
		f.Partition(0)
		f.startSweeper(0)
		time.Sleep(time.Minute)
	}, func(options *catalog.Options) { options.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	require.Empty(t, log.String())
}

// Node 2 reads the time before midnight, and then takes its turns at two other buckets. Node 1 has meanwhile begun
// the new day's pass over the last bucket, at which node 2 is next.
func TestExpiryPassIsNotContinuedWithTheTimeOfThePreviousDay(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		midnight := time.Now().Truncate(testDay).Add(testDay).UTC()
		f.plantObjects("raw/", 16_000)
		f.setRules(catalog.LifecycleRule{Prefix: "raw/", Date: midnight})
		otherBuckets := []string{"archive-1", "archive-2"}
		for _, other := range otherBuckets {
			require.NoError(t, f.getCatalog(0).CreateBucket(f.ctx, newRoot(), other))
			f.plantBucketObjects(other, "", 10_000)
		}
		// Each page takes 2 s, so a turn covers only a part of a bucket.
		f.Observe(selectObjectListings().And(func(*testcluster.Message) bool {
			time.Sleep(2 * time.Second)
			return false
		}))
		f.startSweepers()
		time.Sleep(time.Until(midnight) - 3*time.Second)
		// Node 2 has the first turn at rules that node 1 has set, and reads both in one listing.
		listings := f.Hold(testcluster.Requests("List").From(2))
		for _, other := range otherBuckets {
			rules := []catalog.LifecycleRule{{Days: 30, IsEnabled: true}}
			require.NoError(t, f.getCatalog(1).SetLifecycle(f.ctx, newRoot(), other, rules))
		}
		listings.Release()

		time.Sleep(testDay * 3 / 4)
		f.requireKeys()
		f.requireNoExpiryFailure()
	})
}

func TestFinishedExpiryPassesCostNoReadForEachBucket(t *testing.T) {
	const bucketCount = 100
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		for index := range bucketCount {
			name, rules := fmt.Sprint("bucket-", index), []catalog.LifecycleRule{{Days: 30, IsEnabled: index%2 == 0}}
			require.NoError(t, f.getCatalog(0).CreateBucket(f.ctx, newRoot(), name))
			require.NoError(t, f.getCatalog(0).SetLifecycle(f.ctx, newRoot(), name, rules))
		}
		f.startSweepers()
		time.Sleep(10 * time.Second)
		for range 2 {
			before := f.Nodes[0].GetCoordinator().GetMetrics().Queries
			time.Sleep(20 * time.Second)
			require.Less(t, f.Nodes[0].GetCoordinator().GetMetrics().Queries-before, uint64(bucketCount))
			time.Sleep(testDay)
		}
	})
}

func TestExpiryReaches50000ObjectsASecondWithRoundTripsOf30Milliseconds(t *testing.T) {
	const objectCount = 20_000
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.plantObjects("acquisition/", objectCount)
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		time.Sleep(30 * time.Second) // The clocks pass the marks of the start.
		f.SetAllLinks(testcluster.Link{Delay: 15 * time.Millisecond})
		f.startSweeper(1)
		var duration time.Duration
		for count := uint64(objectCount); count > 0 && duration < time.Minute; count = f.Nodes[1].GetStatus().ObjectCount {
			if time.Sleep(time.Millisecond); count < objectCount {
				duration += time.Millisecond
			}
		}
		require.Less(t, duration, objectCount*time.Second/50_000)
	})
}
