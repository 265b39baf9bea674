package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// Small memtables make keys pass between the memtable and the tables, and compactions delete tables during lookups.
// The files are real, so that LookupCached reads them.
func TestLookupsBesideFlushesReturnNoOlderVersionThanTheLastAcknowledged(t *testing.T) {
	const keyCount, batchCount, batchLength = 2000, 150, 50
	s, err := Open(Options{Directory: t.TempDir(), MemberCount: 1, MemTableBytes: 32 << 10, SlotCount: 16})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	require.NoError(t, s.StartVoting(0))
	formatKey := func(index int) string { return fmt.Sprint("o", index) }
	var acknowledgedTimes [keyCount]atomic.Uint64
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isFinished.Store(true)
	for _, lookUp := range []func(string, *replica.LocalEntry) bool{
		s.LookupCached, func(key string, found *replica.LocalEntry) bool { return s.Lookup(key, found) == nil },
	} {
		readers.Go(func() {
			for found := new(replica.LocalEntry); !isFinished.Load(); {
				index := rand.IntN(keyCount)
				if expected := acknowledgedTimes[index].Load(); lookUp(formatKey(index), found) && found.Version.Time < expected {
					t.Errorf("key %q has the time %d; expected at least %d", found.Key, found.Version.Time, expected)
					return
				}
			}
		})
	}
	for batch := range uint64(batchCount) {
		indexes, request := rand.Perm(keyCount)[:batchLength], new(replica.ApplyRequest)
		for _, index := range indexes {
			request.Items = append(request.Items, makeObject(formatKey(index), 1+batch, 8))
		}
		_, err := s.Apply(t.Context(), request)
		require.NoError(t, err)
		for _, index := range indexes {
			acknowledgedTimes[index].Store(1 + batch)
		}
	}
}

func TestLookupOfAFlushedKeyLeavesTheBlockCacheAlone(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		item := makeObject("oa", 1, 8)
		h.apply(item)
		require.NoError(t, h.Flush(t.Context()))
		synctest.Wait()
		before := h.index.GetMetrics()
		require.Equal(t, item.Version, h.lookup(item.Key).Version)
		after := h.index.GetMetrics()
		require.Equal(t, before.CacheHits+before.CacheMisses, after.CacheHits+after.CacheMisses)
	})
}
