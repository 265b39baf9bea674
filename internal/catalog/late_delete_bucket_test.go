package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestDeleteBucketThatPausedAfterItsStartUndoesNoCreateBucket(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		caller := newProxiedRoot()
		time.Sleep(2 * clientTimeout) // The node has begun the request, and its client times out.
		require.NoError(t, f.getCatalog(1).CreateBucket(f.ctx, newRoot(), bucket))
		require.ErrorIs(t, f.getCatalog(0).DeleteBucket(f.ctx, caller, bucket), quorum.ErrAbandoned)
		require.NoError(t, f.getCatalog(1).HeadBucket(f.ctx, newRoot(), bucket))
		require.NoError(t, f.getCatalog(0).DeleteBucket(f.ctx, newProxiedRoot(), bucket), "a retry")
	})
}

func TestDeleteBucketThatIsDelayedInAnyStepUndoesNoLaterRequest(t *testing.T) {
	steps := map[string]testcluster.Filter{
		"read": testcluster.Requests("Query"), "listing": testcluster.Requests("List"),
		"mark": selectPhase(phaseDeleting), "deletion": selectPhase(phaseDeleted),
	}
	laterRequests := map[string]func(f *fixture) error{
		"CreateBucket": func(f *fixture) error { return f.getCatalog(1).CreateBucket(f.ctx, newRoot(), bucket) },
		"SetPolicy":    func(f *fixture) error { return f.getCatalog(1).SetPolicy(f.ctx, newRoot(), bucket, publicPolicy) },
	}
	for stepName, step := range steps {
		for requestName, sendRequest := range laterRequests {
			t.Run(stepName+"/"+requestName, func(t *testing.T) {
				runLateWriteFixture(t, func(t *testing.T, f *fixture) {
					held := f.Hold(step.From(0))
					result := startCall(func() error { return f.getCatalog(0).DeleteBucket(f.ctx, newProxiedRoot(), bucket) })
					time.Sleep(clientTimeout + 100*time.Millisecond)
					require.NoError(t, sendRequest(f))
					held.Release()
					require.Error(t, <-result)
					require.NoError(t, f.getCatalog(1).HeadBucket(f.ctx, newRoot(), bucket))
				})
			})
		}
	}
}

// deleteBucketWithDelayedListings sends a proxied DeleteBucket to node 0, and holds its listings for the first delay of the request.
func (f *fixture) deleteBucketWithDelayedListings(delay time.Duration) error {
	listings := f.Hold(testcluster.Requests("List").From(0))
	result := startCall(func() error { return f.getCatalog(0).DeleteBucket(f.ctx, newProxiedRoot(), bucket) })
	time.Sleep(delay)
	listings.Release()
	return <-result
}

func TestDeleteBucketWithASlowListingKeepsAnObject(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		marks := f.Observe(selectPhase(phaseDeleting).From(0))
		require.ErrorIs(t, f.deleteBucketWithDelayedListings(2*clientTimeout), catalog.ErrBucketNotEmpty)
		require.Zero(t, len(marks.GetMessages()), "a mark makes each concurrent GET and PUT write the bucket's record")
		require.NoError(t, f.putObjectAs(newProxiedRoot(), "other"))
	})
}

// deleteBucketWithALateMark sends a proxied DeleteBucket to node 0, whose mark arrives after the timeout of its client.
func (f *fixture) deleteBucketWithALateMark() error {
	resume := f.holdCall(selectPhase(phaseDeleting).From(0), func() error { return f.getCatalog(0).DeleteBucket(f.ctx, newProxiedRoot(), bucket) })
	time.Sleep(2 * clientTimeout)
	return resume()
}

func TestDeleteBucketWithALateMarkSucceedsInItsFirstRetry(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		require.ErrorIs(t, f.deleteBucketWithALateMark(), quorum.ErrAbandoned)
		require.NoError(t, f.deleteBucketWithDelayedListings(2*clientTimeout))
		require.ErrorIs(t, f.getCatalog(1).HeadBucket(f.ctx, newRoot(), bucket), catalog.ErrNoSuchBucket)
	})
}

func TestDeleteBucketWithSlowListingsSucceedsAtOnce(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.deleteBucketWithDelayedListings(2*clientTimeout))
		require.ErrorIs(t, f.getCatalog(1).HeadBucket(f.ctx, newRoot(), bucket), catalog.ErrNoSuchBucket)
	})
}

func TestDeleteBucketThroughANodeWithAFastClockIsNotOvertakenByItsOwnMark(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		f.Nodes[0].SetClockOffset(5 * time.Second)
		time.Sleep(time.Minute)
		secondListing := f.Hold(testcluster.Requests("List").From(0).And(func(message *testcluster.Message) bool {
			return message.Request.(*replica.ListRequest).Guard != nil
		}))
		result := startCall(func() error { return f.deleteBucketWithDelayedListings(clientTimeout / 2) })
		time.Sleep(2 * clientTimeout)
		require.Empty(t, result, "the second listing has not delayed the request")
		secondListing.Release()
		require.NoError(t, <-result)
	})
}

func TestSlowWriteCancelsALaterMark(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		caller := newProxiedRoot()
		require.ErrorIs(t, f.deleteBucketWithALateMark(), quorum.ErrAbandoned)
		require.NoError(t, f.putObjectAs(caller, "key"), "a mark is no later write")
	})
}
