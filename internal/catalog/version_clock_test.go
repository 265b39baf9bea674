package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
)

const clockError = 240 * time.Hour

// setClockOffsets gives the first nodes these offsets, and kills the others.
func (f *fixture) setClockOffsets(offsets ...time.Duration) {
	for member, node := range f.Nodes {
		if member < len(offsets) {
			node.SetClockOffset(offsets[member])
		} else {
			node.Kill()
		}
	}
	time.Sleep(10 * time.Second)
}

func TestSlowClocksOfABareMajorityExpireNoPredecessorEarly(t *testing.T) {
	runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		f.startSweepers()
		keys := []string{"overwritten", "deleted", "batch/1", "batch/2"}
		f.setClockOffsets(-clockError, -clockError, -clockError, 0)
		f.putObjects(keys...)
		f.putVersion(0, keys[0], nil)
		require.NoError(t, f.deleteObjects(0, keys[1]))
		require.NoError(t, f.deleteObjects(0, keys[2:]...))
		f.setClockOffsets(0, 0, 0, 0)
		f.setRules(catalog.LifecycleRule{ID: "1", NoncurrentDays: 3})
		time.Sleep(2 * testDay)
		require.Len(t, f.listVersionIDs(""), 2*len(keys))
		time.Sleep(3 * testDay)
		require.Len(t, f.listVersionIDs(""), len(keys))
	})
}

func TestFastClocksDelayNoExpiryOfAPredecessorWhileAllNodesAreUp(t *testing.T) {
	runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		f.startSweepers()
		f.setClockOffsets(0, 0, 0, 0, 0, 0, clockError)
		f.putVersion(6, "key", nil)
		f.putVersion(6, "key", nil)
		f.setRules(catalog.LifecycleRule{ID: "1", NoncurrentDays: 1})
		time.Sleep(3 * testDay)
		require.Len(t, f.listVersionIDs(""), 1)
	})
}

func TestNoMinorityOfClocksShortensTheDefaultRetention(t *testing.T) {
	const slow, fast, isRefused = -clockError, clockError, -1
	// Node 0 serves the write.
	for name, test := range map[string]struct {
		offsets        []time.Duration
		expectedExcess time.Duration
	}{
		"slow node, all are up":                   {[]time.Duration{slow, slow, slow, 0, 0, 0, 0}, 0},
		"fast node, all are up":                   {[]time.Duration{fast, fast, fast, 0, 0, 0, 0}, 0},
		"fast peer, five are up":                  {[]time.Duration{0, fast, 0, 0, 0}, 0},
		"slightly slow node in a bare majority":   {[]time.Duration{-time.Hour, -time.Hour, -time.Hour, 0}, 0},
		"slightly fast peer in a bare majority":   {[]time.Duration{0, 0, 0, time.Hour}, time.Hour},
		"slow node in a bare majority":            {[]time.Duration{slow, slow, slow, 0}, isRefused},
		"fast peers in a bare majority":           {[]time.Duration{0, fast, fast, fast}, isRefused},
		"fast node, which its client agrees with": {[]time.Duration{fast, 0, 0, 0}, fast}, // It equals a right clock beside three slow ones.
	} {
		t.Run(name, func(t *testing.T) {
			runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
				f.enableLocking(catalog.LockConfiguration{DefaultMode: catalog.RetentionCompliance, Days: 1})
				f.setClockOffsets(test.offsets...)
				err := f.putObject(0, "key", nil)
				if test.expectedExcess == isRefused {
					require.ErrorIs(t, err, quorum.ErrNoQuorum)
					require.ErrorContains(t, err, "clocks")
					require.Empty(t, f.listVersionIDs(""))
					return
				}
				require.NoError(t, err)
				locked, err := f.getCatalog(0).GetLockedVersion(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "key"})
				require.NoError(t, err)
				require.WithinDuration(t, time.Now().Add(24*time.Hour+test.expectedExcess), locked.Lock.Until, 2*time.Second)
			})
		})
	}
}
