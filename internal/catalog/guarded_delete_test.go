package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
)

const oldWriteAge = quorum.RecentWriteAge + 2*time.Second

func (f *fixture) deleteShard(member int) error {
	return f.getCatalog(member).DeleteUnlessRecent(f.ctx, newRoot(), bucket, "shard", time.Now())
}

func TestGuardedDeleteRefusesOnlyRecentWrites(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.Nodes[1].SetClockOffset(offset)
				time.Sleep(oldWriteAge)
				for writer := range f.Nodes {
					for deleter := range f.Nodes {
						require.NoError(t, f.deleteShard(deleter))
						require.NoError(t, f.putObject(writer, "shard", tile))
						time.Sleep(quorum.RecentWriteAge - 2*time.Second)
						require.ErrorIs(t, f.deleteShard(deleter), quorum.ErrNoQuorum)
						f.requireBody("shard", tile)
						time.Sleep(4 * time.Second)
						require.NoError(t, f.deleteShard(deleter))
						f.requireAbsent("shard")
					}
				}
			})
		})
	}
}

// The write has a lower version than the delete, and is still in flight during the delete's query.
func TestGuardedDeleteRemovesNoConcurrentWrite(t *testing.T) {
	delayEachStep(t, func(t *testing.T, f *fixture, startDelayed func(func() error) func() error) {
		time.Sleep(oldWriteAge)
		resume := startDelayed(func() error { return f.putObjectIf(0, "shard", tile, ifAbsent) })
		if err := f.deleteShard(1); err != nil {
			require.ErrorIs(t, err, quorum.ErrNoQuorum)
		}
		require.NoError(t, resume())
		f.requireBody("shard", tile)
	})
}

func TestGuardedDeleteNeedsTheRightToDelete(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "shard", tile))
		time.Sleep(oldWriteAge)
		require.ErrorIs(t, f.getCatalog(1).DeleteUnlessRecent(f.ctx, new(catalog.Caller), bucket, "shard", time.Now()), catalog.ErrAccessDenied)
		f.requireBody("shard", tile)
	})
}

func TestGuardedDeleteRemovesAnObjectWhoseCopiesAreAllDamaged(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.putDamagedObject("shard")
		require.NoError(t, f.deleteShard(1))
		f.requireAbsent("shard")
	})
}

func TestGuardedDeleteThatWasDelayedAfterItsSignatureRemovesNoLaterWrite(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, delay := range []time.Duration{oldWriteAge, 14 * time.Minute} {
			signedAt := time.Now()
			require.NoError(t, f.putObject(0, "shard", tile))
			time.Sleep(delay)
			require.ErrorIs(t, f.getCatalog(1).DeleteUnlessRecent(f.ctx, newRoot(), bucket, "shard", signedAt), quorum.ErrNoQuorum)
			f.requireBody("shard", tile)
			require.NoError(t, f.deleteShard(1))
		}
	})
}

// A client that pauses between its check and its signature sends the same request as one that means to delete the new object.
func TestGuardedDeleteThatIsSignedAfterAnOldWriteSucceedsWhateverItsDate(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour} {
		runFixture(t, func(t *testing.T, f *fixture) {
			for _, node := range f.Nodes {
				node.SetClockOffset(offset)
			}
			require.NoError(t, f.putObject(0, "shard", tile))
			time.Sleep(oldWriteAge)
			require.NoError(t, f.deleteShard(1))
			f.requireAbsent("shard")
		})
	}
}
