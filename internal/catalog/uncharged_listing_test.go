package catalog_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

func TestConcurrentListingsPayOnceForAnAbandonedOne(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.plantObjects("bulk/", 500)
		defer f.startOverload(0)()
		listObjects := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(f.ctx, timeout)
			defer cancel()
			_, err := f.getCatalog(0).ListObjects(ctx, newRoot(), bucket, catalog.ListOptions{Limit: 1000})
			return err
		}
		require.Error(t, listObjects(time.Millisecond))
		var listers sync.WaitGroup
		for range 8 {
			listers.Go(func() { assert.NoError(t, listObjects(time.Minute)) })
		}
		listers.Wait()

		require.Error(t, listObjects(time.Millisecond))
		steps := f.Observe(testcluster.Requests("List").From(0))
		require.Error(t, listObjects(time.Millisecond))
		require.Empty(t, steps.GetMessages(), "a step ran before the abandoned one was paid for")
	})
}
