package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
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
		"mark": selectPhase(phaseMarked), "deletion": selectPhase(phaseDeleted),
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

func TestDeleteBucketWithASlowListingKeepsAnObject(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		listings := f.Hold(testcluster.Requests("List").From(0))
		result := startCall(func() error { return f.getCatalog(0).DeleteBucket(f.ctx, newProxiedRoot(), bucket) })
		time.Sleep(2 * clientTimeout)
		listings.Release()
		require.ErrorIs(t, <-result, catalog.ErrBucketNotEmpty)
		require.NoError(t, f.putObjectAs(newProxiedRoot(), "other"))
	})
}

func TestDeleteBucketWithASlowListingRepeatsNoCancelledMark(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		listings, markReplies := f.Hold(testcluster.Requests("List").From(0)), f.Hold(testcluster.Replies("Apply").From(0))
		result := startCall(func() error { return f.getCatalog(0).DeleteBucket(f.ctx, newProxiedRoot(), bucket) })
		f.WaitForMessages(markReplies, len(f.Nodes))
		require.NoError(t, f.putObject(1, "key", tile))
		marks := f.Observe(selectPhase(phaseMarked).From(0))
		markReplies.Release()
		time.Sleep(2 * clientTimeout)
		listings.Release()
		require.ErrorIs(t, <-result, catalog.ErrBucketNotEmpty)
		require.Empty(t, marks.GetMessages())
	})
}
