package catalog_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// holdExpiry lets node 1 expire all objects, and holds the tombstones of batchCount batches.
func (f *fixture) holdExpiry(batchCount int) *testcluster.Rule {
	f.waitForReplicas()
	f.setRules(catalog.LifecycleRule{Date: pastDate})
	tombstones := f.Hold(selectWrites("o").And(func(message *testcluster.Message) bool {
		item := getFirstItem(message)
		return item.Tombstone && !message.Request.(*replica.ApplyRequest).WriteBack
	}))
	f.startSweeper(1)
	f.WaitForMessages(tombstones, batchCount*len(f.Nodes))
	return tombstones
}

func TestRemovedRuleDeletesNothingAfterTheAcknowledgment(t *testing.T) {
	for name, change := range map[string]func(f *fixture){
		"removed":           func(f *fixture) { f.setRules() },
		"replaced":          func(f *fixture) { f.setRules(catalog.LifecycleRule{Prefix: "other/", Date: pastDate}) },
		"with a node down":  func(f *fixture) { f.Nodes[2].Kill(); f.setRules() },
		"with a paused one": func(f *fixture) { f.Nodes[1].Pause(); f.setRules(); f.Nodes[1].Resume() },
		"after a failed attempt": func(f *fixture) {
			dropped := f.Drop(selectWrites("o").From(0))
			require.ErrorIs(f.t, f.getCatalog(0).SetLifecycle(f.ctx, newRoot(), bucket, nil), quorum.ErrNoQuorum)
			dropped.Disable()
			f.setRules()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
				require.NoError(t, f.putObject(0, "key", tile))
				tombstones := f.holdExpiry(1)
				change(f)
				f.requireKeys("key")
				tombstones.Release()
				time.Sleep(2 * testDay)
				f.requireBody("key", tile)
				require.Empty(t, f.listLocalRecords(0, "i"))
			})
		})
	}
}

func TestRemovedRuleCancelsAllBatchesInFlight(t *testing.T) {
	const objectCount = 4100
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.plantObjects("acquisition/", objectCount)
		tombstones := f.holdExpiry(3)
		f.setRules()
		tombstones.Release()
		time.Sleep(10 * time.Second)
		f.WaitUntilConverged()
		require.EqualValues(t, objectCount, f.Nodes[0].GetStatus().ObjectCount)
	})
}

// The tombstone has reached only the disk of node 1, which returns after the change.
func TestRemovedRuleDeletesNothingThroughANodeThatReturns(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		f.waitForReplicas()
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		dropped := f.Drop(selectWrites("o").From(1).To(0, 2))
		f.Nodes[1].StartRepair()
		f.WaitUntil("node 1 has the tombstone", func() bool { return f.Nodes[1].GetStatus().ObjectCount == 0 })
		f.Nodes[1].Kill()
		f.setRules()
		dropped.Disable()
		f.Nodes[1].Start()
		f.StartRepair()
		f.WaitUntilConverged()
		f.requireBody("key", tile)
	})
}

func TestIntentOfAKilledProcessIsRemoved(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.setRules(catalog.LifecycleRule{Date: pastDate})
		dropped := f.Drop(selectWrites("o"))
		f.Nodes[1].StartRepair()
		f.WaitForMessages(dropped, 1)
		f.Nodes[1].Restart()
		dropped.Disable()
		f.StartRepair()
		time.Sleep(2 * testDay)
		f.requireKeys()
		f.WaitUntilConverged()
		require.Empty(t, f.listLocalRecords(0, "i"))
	})
}

func TestExpiryFreesSpaceOnFullDisks(t *testing.T) {
	for _, freeBytes := range []int64{0, 1 << 20} {
		t.Run(fmt.Sprint(freeBytes), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.putObject(0, "scan", generateBody(4<<20)))
				f.setRules(catalog.LifecycleRule{Date: time.Now().Add(time.Minute).Truncate(time.Minute)})
				f.waitForReplicas()
				for _, node := range f.Nodes {
					node.FillDisk(freeBytes)
				}
				time.Sleep(10 * time.Second)
				require.ErrorIs(t, f.putObject(0, "other", tile), quorum.ErrDiskFull)
				f.startSweeper(1)
				time.Sleep(2 * time.Minute)
				f.requireKeys()
			}, func(options *catalog.Options) { options.LifecycleDay = time.Minute })
		})
	}
}

func TestChangeOfTheRulesSendsNoBodies(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		tombstones := f.holdExpiry(1)
		bodies := f.Drop(selectWrites("o").From(0).And(func(message *testcluster.Message) bool { return len(getFirstItem(message).Body) > 0 }))
		f.setRules()
		bodies.Disable()
		tombstones.Release()
		time.Sleep(10 * time.Second)
		f.requireBody("key", tile)
	})
}

// Nodes 4 to 6 refuse as an earlier release does, and the disk of node 3 hangs.
func TestChangeOfTheRulesWaitsForNoHungDiskDuringAnUpgrade(t *testing.T) {
	runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		tombstones := f.holdExpiry(1)
		refusals := f.RefuseWithError(selectWrites("o").To(4, 5, 6).And(testcluster.HasOmittedBody), replica.ErrUnclassified)
		hungWrites := f.Hold(testcluster.Requests("Apply").To(3))
		started := time.Now()
		f.setRules()
		require.Less(t, time.Since(started), time.Second)
		require.NotEmpty(t, refusals.GetMessages())
		hungWrites.Release()
		tombstones.Release()
		time.Sleep(10 * time.Second)
		f.requireBody("key", tile)
	})
}

func TestRemovalOfARuleSucceedsForAClientWhoseTimeoutIsShorterThanOneBatch(t *testing.T) {
	const objectCount, maxAttempts = 2100, 20
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		f.plantObjects("acquisition/", objectCount)
		tombstones := f.holdExpiry(2)
		f.SetAllLinks(testcluster.Link{Delay: 10 * time.Millisecond})
		removeRule := func(member int) error {
			ctx, cancel := context.WithTimeout(f.ctx, 500*time.Millisecond)
			defer cancel()
			return f.getCatalog(member).SetLifecycle(ctx, newRoot(), bucket, nil)
		}
		f.Nodes[1].Pause() // Its sweeper would cancel the batches too.
		err := removeRule(0)
		require.Error(t, err)
		for attempt := 1; err != nil && attempt < maxAttempts; attempt++ {
			err = removeRule(attempt % 2 * 2)
		}
		f.Nodes[1].Resume()
		require.NoError(t, err)
		tombstones.Release()
		time.Sleep(10 * time.Second)
		f.WaitUntilConverged()
		require.EqualValues(t, objectCount, f.Nodes[0].GetStatus().ObjectCount)
	})
}
