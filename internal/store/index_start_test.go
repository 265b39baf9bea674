package store

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStartDoesNotWaitForIndexCompactions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const batchSize, batchCount, compactionDelay = 100, 6, 5 * time.Second
		files := vfs.NewMem()
		openStore := func(beforeCompaction func() error) *Store {
			s, err := Open(Options{FS: compactionFaultFS{files, beforeCompaction}, Directory: "/data", MemberCount: 1}.WithSmallSizes())
			require.NoError(t, err)
			return s
		}
		// Compactions that lack space leave their work to the next start.
		s := openStore(func() error { return syscall.ENOSPC })
		deletes := keyOrder{makeKey: func(index, _ int) (string, bool) { return formatSequentialKey(index, 3), true }}
		for batch := range batchCount {
			require.NoError(t, deletes.applyBatch(t.Context(), s, batch*batchSize, batchSize, batchCount*batchSize, false))
			require.NoError(t, s.Flush(t.Context()))
		}
		require.NoError(t, s.Close())

		var compactionCount atomic.Int64
		started := time.Now()
		s = openStore(func() error {
			compactionCount.Add(1)
			time.Sleep(compactionDelay)
			return nil
		})
		elapsed := time.Since(started)
		time.Sleep(time.Minute)
		require.NoError(t, s.Close())
		require.Positive(t, compactionCount.Load())
		require.Less(t, elapsed, compactionDelay)
	})
}
