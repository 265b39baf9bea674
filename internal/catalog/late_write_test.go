package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

const clientTimeout = 500 * time.Millisecond

// newProxiedRoot returns the caller of a request that begins to wait now, and whose close never reaches the node.
func newProxiedRoot() *catalog.Caller {
	caller := newRoot()
	caller.StartTime = time.Now()
	caller.MayHaveTimedOutBefore = func(moment time.Time) bool { return moment.Sub(caller.StartTime) >= clientTimeout }
	return caller
}

// runLateWriteFixture runs test with background work, once the logical clock is no longer ahead of the wall clocks.
func runLateWriteFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.StartRepair()
		time.Sleep(time.Minute)
		test(t, f)
	})
}

func (f *fixture) putObjectAs(caller *catalog.Caller, key string) error {
	return getError(f.getCatalog(0).PutObject(f.ctx, caller, bucket, key, testAttributes, newContent(tile), catalog.Condition{}))
}

func TestLateWriteThroughANodeWithAFastClockRevivesNoObject(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		f.Nodes[0].SetClockOffset(5 * time.Second)
		time.Sleep(time.Minute)
		require.NoError(t, f.putObject(0, "key", tile))
		require.NoError(t, f.putObjectAs(newProxiedRoot(), "key"), "an overwrite that has not waited")
		caller := newProxiedRoot()
		isolation := f.Hold(func(message *testcluster.Message) bool { return message.From == 0 || message.To == 0 })
		time.Sleep(2 * clientTimeout)
		require.NoError(t, f.deleteObjects(1, "key"))
		isolation.Release()
		require.ErrorIs(t, f.putObjectAs(caller, "key"), quorum.ErrAbandoned)
		f.requireAbsent("key")
	})
}

func TestLateWriteRevivesNoKeyThatWasPurgedDuringItsRequest(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		caller := newProxiedRoot()
		time.Sleep(2 * clientTimeout)
		require.NoError(t, f.deleteObjects(1, "key"))
		f.WaitUntilCollected()
		require.ErrorIs(t, f.putObjectAs(caller, "key"), quorum.ErrAbandoned)
		require.NoError(t, f.putObjectAs(caller, "other"), "a key that was never deleted")
		require.NoError(t, f.putObjectAs(newProxiedRoot(), "key"), "a retry")
	})
}

func TestLateRequestUndoesNoChangeOfItsBucket(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		c, caller := f.getCatalog(0), newProxiedRoot()
		time.Sleep(2 * clientTimeout)
		require.NoError(t, f.deleteBucket(1))
		require.ErrorIs(t, c.CreateBucket(f.ctx, caller, bucket), quorum.ErrAbandoned)
		require.NoError(t, c.CreateBucket(f.ctx, newProxiedRoot(), bucket))
		require.ErrorIs(t, c.DeleteBucket(f.ctx, caller, bucket), quorum.ErrAbandoned)
		require.ErrorIs(t, f.putObjectAs(caller, "key"), quorum.ErrAbandoned)
		f.requireAbsent("key")
	})
}

func TestSlowRequestsSucceedInAnUnchangedBucket(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		f.recreateBucket()
		caller := newProxiedRoot()
		time.Sleep(2 * clientTimeout)
		require.NoError(t, f.putObjectAs(caller, "key"))
		require.NoError(t, f.deleteObjects(1, "key"))
		require.NoError(t, f.deleteBucketWithDelayedListings(clientTimeout/2))
	})
}

func TestSlowWriteThroughANodeWithAFastClockReplacesAnEarlierWrite(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		f.Nodes[0].SetClockOffset(30 * time.Second)
		time.Sleep(time.Minute)
		require.NoError(t, f.putObject(0, "key", tile))
		time.Sleep(3 * time.Second)
		caller := newProxiedRoot()
		time.Sleep(2 * clientTimeout)
		require.NoError(t, f.putObjectAs(caller, "key"))
	})
}

func TestDeleteBucketThatWaitedBeforeItsStartUndoesNoCreateBucket(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		c, caller, waitStart := f.getCatalog(0), newRoot(), time.Now()
		time.Sleep(2 * clientTimeout)
		require.NoError(t, c.CreateBucket(f.ctx, newRoot(), bucket))
		caller.StartTime = time.Now()
		caller.MayHaveTimedOutBefore = func(moment time.Time) bool { return moment.Sub(waitStart) >= clientTimeout }
		require.ErrorIs(t, c.DeleteBucket(f.ctx, caller, bucket), quorum.ErrAbandoned)
		require.NoError(t, c.HeadBucket(f.ctx, newRoot(), bucket))
		require.NoError(t, c.DeleteBucket(f.ctx, newProxiedRoot(), bucket), "a retry")
	})
}

// pausedNodeTimeout is the shortest client timeout that a paused node assumes. shortPauseDuration usually leaves no gap in the heartbeats.
const pausedNodeTimeout, shortPauseDuration = 200 * time.Millisecond, 220 * time.Millisecond

// newPausedRoot is newProxiedRoot for a node that has detected its own pause.
func newPausedRoot() *catalog.Caller {
	caller := newProxiedRoot()
	caller.MayHaveTimedOutBefore = func(moment time.Time) bool { return moment.Sub(caller.StartTime) >= pausedNodeTimeout }
	return caller
}

func TestLateWriteIsRefusedAfterAShortPauseOfANodeWithAFastClock(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		f.Nodes[0].SetClockOffset(5 * time.Second)
		time.Sleep(time.Minute)
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
			require.NoError(t, f.putObject(0, "key", tile))
			time.Sleep(time.Second + delay) // The pause begins in varying phases of the heartbeats.
			caller := newPausedRoot()
			isolation := f.Hold(func(message *testcluster.Message) bool { return message.From == 0 || message.To == 0 })
			time.Sleep(shortPauseDuration)
			require.NoError(t, f.deleteObjects(1, "key"))
			isolation.Release()
			require.ErrorIs(t, f.putObjectAs(caller, "key"), quorum.ErrAbandoned, "the deleted object is back, with delay %v", delay)
		}
	})
}

func TestDelayedOverwriteSucceedsThroughANodeWithAFastClock(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		f.Nodes[0].SetClockOffset(5 * time.Second)
		time.Sleep(time.Minute)
		require.NoError(t, f.putObject(0, "key", tile))
		caller := newProxiedRoot()
		time.Sleep(2 * clientTimeout)
		require.NoError(t, f.putObjectAs(caller, "key"), "a slow write that directly follows another")

		time.Sleep(shortPauseDuration)
		caller = newPausedRoot()
		time.Sleep(shortPauseDuration)
		require.NoError(t, f.putObjectAs(caller, "key"), "a paused write that began %v after another", shortPauseDuration)
	})
}

func TestLateWriteIsRefusedAfterADeleteThroughANodeWithASlowClock(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		f.Nodes[1].SetClockOffset(-5 * time.Second)
		f.requireRefusalsAfterShortPauses()
	})
}

func TestLateWriteIsRefusedAfterADeleteThroughASlowNodeThatStartedBesideStoppedNodes(t *testing.T) {
	runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
		f.Nodes[1].SetClockOffset(-5 * time.Second)
		f.Nodes[4].SetClockOffset(-5 * time.Second)
		f.Nodes[5].Kill()
		f.Nodes[6].Kill()
		f.Nodes[1].Restart()
		f.requireRefusalsAfterShortPauses()
	})
}

// requireRefusalsAfterShortPauses deletes a key through node 1 during pauses of node 0, which must refuse its late writes.
func (f *fixture) requireRefusalsAfterShortPauses() {
	time.Sleep(time.Minute)
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
		require.NoError(f.t, f.putObject(0, "key", tile))
		time.Sleep(time.Second + delay) // The pause begins in varying phases of the heartbeats.
		caller := newPausedRoot()
		isolation := f.Hold(func(message *testcluster.Message) bool { return message.From == 0 || message.To == 0 })
		time.Sleep(shortPauseDuration)
		require.NoError(f.t, f.deleteObjects(1, "key"))
		isolation.Release()
		require.ErrorIs(f.t, f.putObjectAs(caller, "key"), quorum.ErrAbandoned, "the deleted object is back, with delay %v", delay)
	}
}

func TestDelayedOverwriteSucceedsBesideASlowClockAndAfterItsCorrection(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		for member := range 2 {
			for _, offset := range []time.Duration{-time.Minute, 0} {
				f.Nodes[member].SetClockOffset(offset)
				for range 3 {
					require.NoError(t, f.putObject(member, "key", tile))
					caller := newProxiedRoot()
					time.Sleep(2 * clientTimeout)
					require.NoError(t, f.putObjectAs(caller, "key"), "member %d has the clock offset %v", member, offset)
				}
			}
		}
	})
}
