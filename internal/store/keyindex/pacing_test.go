package keyindex

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/scheduler"
)

// measureWorkShare returns the share of the time in which a table is built, at 0.1 ms a block.
func measureWorkShare(t *testing.T, hasReads, isUrgent bool) (share float64) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount, blockDuration = 5000, 100 * time.Microsecond
		file, err := vfs.NewMem().Create("table", flushWriteCategory)
		require.NoError(t, err)
		s, started := scheduler.New(scheduler.Options{}), time.Now()
		table := &pacedTable{File: file, ctx: t.Context(), scheduler: s, isUrgent: func() bool { return isUrgent }, stepStart: started}
		for range blockCount {
			time.Sleep(blockDuration)
			_, err := table.Write([]byte{0})
			require.NoError(t, err)
			if hasReads {
				s.ObserveOverload()
			}
		}
		share = float64(blockCount*blockDuration) / float64(time.Since(started))
	})
	return share
}

func TestTableIsPacedOnlyBesideReadsAndWithoutUrgency(t *testing.T) {
	require.Less(t, measureWorkShare(t, true, false), 0.5)
	require.InDelta(t, 1, measureWorkShare(t, true, true), 1e-9)
	require.InDelta(t, 1, measureWorkShare(t, false, false), 1e-9)
}

func TestMembersWithEqualWritesFlushAtDifferentTimes(t *testing.T) {
	getProgress := func(member int) float64 {
		x := &Index{options: Options{Member: member, MemTableBytes: 1000, MaxUnflushedLogBytes: 1000}, unflushedIndexBytes: 990}
		return x.getFlushProgress()
	}
	require.Less(t, getProgress(0), 1.0)
	require.Greater(t, getProgress(1), 1.0)
}
