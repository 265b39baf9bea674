package keyindex

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// busyDB has one table in level 0. grant stands for a running compaction, which reaches the concurrency limit.
type busyDB struct {
	*pebble.DB
	grant           pebble.CompactionGrantHandle
	extraGrantCount atomic.Int64
}

func openBusyDB(t *testing.T) *busyDB {
	db, scheduler := new(busyDB), newCompactionScheduler()
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, DisableAutomaticCompactions: true}
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 + int(db.extraGrantCount.Load()) }
	options.Experimental.CompactionScheduler = scheduler
	var err error
	db.DB, err = pebble.Open("index", options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	require.NoError(t, db.Set([]byte("key"), nil, pebble.NoSync))
	require.NoError(t, db.Flush())
	synctest.Wait()
	_, db.grant = scheduler.TrySchedule()
	require.NotNil(t, db.grant)
	return db
}

func (db *busyDB) compactAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return db.Compact(ctx, []byte("a"), []byte("z"), false)
}

func TestCancellationOfAWaitingCompactionCausesNoPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openBusyDB(t)
		require.ErrorIs(t, db.compactAll(t.Context()), context.DeadlineExceeded)
		db.grant.Done()
		require.EqualValues(t, 1, db.Metrics().Levels[0].TablesCount)
		require.NoError(t, db.compactAll(t.Context()))
		require.Zero(t, db.Metrics().Levels[0].TablesCount)
	})
}

func TestWaitingCompactionStartsWhenTheConcurrencyLimitRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openBusyDB(t)
		time.AfterFunc(grantInterval, func() { db.extraGrantCount.Store(1) })
		require.NoError(t, db.compactAll(t.Context()))
		require.Zero(t, db.Metrics().Levels[0].TablesCount)
	})
}
