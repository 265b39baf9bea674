package catalog_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

// runNewSweepers runs a new sweeper on each of members for duration, which stands for a restart.
func (f *fixture) runNewSweepers(duration time.Duration, members ...int) {
	ctx, cancel := context.WithTimeout(f.ctx, duration)
	defer cancel()
	var sweepers sync.WaitGroup
	for _, member := range members {
		sweepers.Go(func() { f.getCatalog(member).RunSweeper(ctx) })
	}
	sweepers.Wait()
}

func (f *fixture) createOverdueUpload() {
	f.createUpload("scan", catalog.Checksum{})
	for _, node := range f.Nodes {
		node.SetClockOffset(8 * 24 * time.Hour)
	}
}

func TestOldUploadExpiresAlthoughNodesRestartEveryHalfHour(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.createOverdueUpload()
		for range 2 {
			f.runNewSweepers(30*time.Minute, 1)
		}
		require.Empty(t, f.listLocalRecords(1, "u"))
		require.Empty(t, f.listLocalRecords(1, "a"))
	})
}

func TestConcurrentSweepersDoNotAddUpTheAgeOfAnUpload(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.createOverdueUpload()
		f.runNewSweepers(16*time.Minute, 0, 1, 2)
		require.Len(t, f.listLocalRecords(1, "a"), 1)
		f.runNewSweepers(13*time.Minute, 0, 1, 2)
		require.Len(t, f.listLocalRecords(1, "u"), 1)
	})
}
