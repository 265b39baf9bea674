package catalog_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/scheduler"
	"plenum/internal/testcluster"
)

// startRepeating calls step 50 times a second, and returns after the first second.
func (f *fixture) startRepeating(step func()) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			step()
		}
	})
	time.Sleep(time.Second)
	return func() {
		cancel()
		group.Wait()
	}
}

func (f *fixture) startViewer(member int) (stop func()) {
	return f.startRepeating(func() {
		_, _, err := f.readObject(member, newRoot(), "tile")
		assert.NoError(f.t, err)
	})
}

func (f *fixture) startOverload(member int) (stop func()) {
	return f.startRepeating(f.Nodes[member].GetView().Scheduler.ObserveOverload)
}

func makeKeys(count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprint("key-", index)
	}
	return keys
}

func TestHeavyRequestsYieldToOverloadAndNotToAnUnharmedViewer(t *testing.T) {
	scan := generateBody(record.MaxBodySize + 1)
	keys := makeKeys(1000)
	cases := map[string]struct {
		class scheduler.Class
		run   func(f *fixture) error
	}{
		"upload": {scheduler.ClassScan, func(f *fixture) error { return f.putObject(0, "scan", scan) }},
		"download": {scheduler.ClassScan, func(f *fixture) error {
			_, _, err := f.readObject(0, newRoot(), "scan")
			return err
		}},
		"delete": {scheduler.ClassMassDelete, func(f *fixture) error { return f.deleteObjects(0, keys...) }},
		"listing": {scheduler.ClassListing, func(f *fixture) (err error) {
			f.plantObjects("listed/", 200)
			_, err = f.getCatalog(0).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 1000})
			return err
		}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.putObject(0, "tile", []byte("tile")))
				require.NoError(t, f.putObject(0, "scan", scan))
				getDelay := func(member int) time.Duration { return f.Nodes[member].GetView().Scheduler.GetTotalDelay(c.class) }
				defer f.startViewer(0)()
				require.NoError(t, c.run(f))
				require.Zero(t, getDelay(0)+getDelay(1)+getDelay(2))

				stop := f.startOverload(1)
				require.NoError(t, c.run(f))
				stop()
				require.Zero(t, getDelay(0)+getDelay(1), "the request has waited for an overloaded peer")

				defer f.startOverload(0)()
				require.NoError(t, c.run(f))
				require.Positive(t, getDelay(0))
			})
		})
	}
}

func TestAbandonedListingsStayWithinTheRateOfListings(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const keyCount, duration = 200, time.Second
		for _, key := range append(makeKeys(keyCount), "tile") {
			require.NoError(t, f.putObject(0, key, nil))
		}
		require.NoError(t, f.putObject(0, "tile", []byte("tile")))
		defer f.startOverload(0)()
		steps := f.Observe(testcluster.Requests("List").From(0))
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Millisecond) {
			ctx, cancel := context.WithTimeout(f.ctx, time.Millisecond)
			_, _ = f.getCatalog(0).ListObjects(ctx, newRoot(), bucket, catalog.ListOptions{Limit: 1000}) // Most time out.
			cancel()
		}
		rate := f.Nodes[0].GetView().Scheduler.GetRate(scheduler.ClassListing).Records
		require.LessOrEqual(t, int64(len(steps.GetMessages())*keyCount), 2*rate)

		page, err := f.getCatalog(0).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 1000})
		require.NoError(t, err)
		require.Len(t, page.Items, keyCount+1)
	})
}

func TestSmallListingDoesNotWaitBehindBulkListers(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.plantObjects("bulk/", 500)
		f.putObjects("small/key")
		measureListing := func(prefix string, limit int) time.Duration {
			started := time.Now()
			_, err := f.getCatalog(0).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Prefix: prefix, Limit: limit})
			assert.NoError(t, err)
			return time.Since(started)
		}
		for member := range f.Nodes {
			defer f.startOverload(member)()
		}
		var listers sync.WaitGroup
		defer listers.Wait()
		for range 32 {
			listers.Go(func() { assert.Greater(t, measureListing("bulk/", 1000), 100*time.Millisecond) })
		}
		time.Sleep(10 * time.Millisecond)
		require.Less(t, measureListing("bulk/", 1), 10*time.Millisecond)
		require.Less(t, measureListing("small/", 1000), 10*time.Millisecond)
	})
}

func TestTileFromMultipartUploadIsNotReadAsAScan(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload, body := f.createUpload("tile", catalog.Checksum{}), generateBody(6_000_000)
		_, err := f.completeUpload(0, upload, f.uploadParts(upload, body))
		require.NoError(t, err)
		defer f.startOverload(0)()
		f.requireBody("tile", body)
		require.Zero(t, f.Nodes[0].GetView().Scheduler.GetTotalDelay(scheduler.ClassScan))
	})
}
