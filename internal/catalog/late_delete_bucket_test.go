package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

func TestDeleteBucketThatPausedAfterItsStartUndoesNoCreateBucket(t *testing.T) {
	runLateWriteFixture(t, func(t *testing.T, f *fixture) {
		caller := newProxiedRoot()
		time.Sleep(2 * clientTimeout) // The node has begun the request, and its client times out.
		require.NoError(t, f.getCatalog(1).CreateBucket(f.ctx, newRoot(), bucket))
		_ = f.getCatalog(0).DeleteBucket(f.ctx, caller, bucket) // No client receives the result.
		xfail.ExpectFailure(t, func(t require.TestingT) {
			require.NoError(t, f.getCatalog(1).HeadBucket(f.ctx, newRoot(), bucket))
		})
	})
}
