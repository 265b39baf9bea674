package store

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// getSlotDigest returns the digest of the slot of the key "oa".
func (h *harness) getSlotDigest() uint64 {
	var found replica.LocalEntry
	require.NoError(h.t, h.Lookup("oa", &found))
	return found.SlotDigest
}

func TestSlotDigestDependsOnlyOnTheRecords(t *testing.T) {
	runStoreTest(t, Options{SlotCount: 1}, func(t *testing.T, h *harness) {
		synctest.Wait()
		h.apply(makeObject("oa", 10, 500), makeTombstone("ob", 11))
		before := h.getSlotDigest()
		require.NotZero(t, before)
		require.True(t, h.index.MatchesSlot("oabsent", before))

		h.apply(makeObject("oc", 12, 5))
		require.False(t, h.index.MatchesSlot("oa", before))
		h.apply(makeTombstone("oc", 13))
		_, err := h.Purge(background, &replica.PurgeRequest{Tombstones: []record.KeyVersion{{Key: "oc", Version: makeVersion(13)}}})
		require.NoError(t, err)
		require.Equal(t, before, h.getSlotDigest())

		require.NoError(t, h.MarkSuspect([]record.KeyVersion{{Key: "oa", Version: makeVersion(20)}}))
		suspect := h.getSlotDigest()
		require.NotEqual(t, before, suspect)
		h.crash()
		synctest.Wait()
		require.Equal(t, suspect, h.getSlotDigest(), "the table that is built at Open")
	})
}

func TestQuerySkipsTheIndexOnlyForAnEqualSlot(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		synctest.Wait()
		h.apply(makeObject("oa", 10, 5))
		// The version is deliberately wrong, which only a lookup would notice.
		request := &replica.QueryRequest{Keys: []record.KeyVersion{{Key: "oa"}}, SlotDigests: []uint64{h.getSlotDigest()}}
		reply, err := h.Query(background, request)
		require.NoError(t, err)
		require.Empty(t, reply.Differences)
		h.apply(makeObject("oa", 11, 5))
		reply, err = h.Query(background, request)
		require.NoError(t, err)
		require.Equal(t, makeVersion(11), reply.Differences[0].Entry.Version)
	})
}

// This runs in real time, so that lookups overlap commits.
func TestLookupsPairEachVersionWithItsSlotDigestAndNeverGoBack(t *testing.T) {
	h := newHarness(t, vfs.NewCrashableMem(), Options{SlotCount: 1})
	defer h.Close()
	const lastTime = 3000
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 3 {
		readers.Go(func() {
			var found, previous replica.LocalEntry
			for ; found.Version.Time < lastTime && assert.NoError(t, h.Lookup("oa", &found)); previous = found {
				expected := uint64(1)
				if !found.Version.IsZero() {
					expected |= record.HashRecord("oa", found.Version).Low
				}
				if found.Version.Less(previous.Version) || found.SlotDigest != 0 && found.SlotDigest != expected ||
					previous.Version != found.Version && h.index.MatchesSlot("oa", previous.SlotDigest) {
					assert.Fail(t, fmt.Sprintf("lookup returned %v after %v", found, previous))
					return
				}
			}
		})
	}
	for time := range uint64(lastTime) {
		h.apply(makeObject("oa", time+1, 5))
	}
}

// makeMatchingQueries returns for each item the query of a peer with the same records.
func (h *harness) makeMatchingQueries(items []replica.Item) (queries []*replica.QueryRequest) {
	for _, item := range items {
		slotDigest := h.lookup(item.Key).SlotDigest
		require.NotZero(h.t, slotDigest)
		queries = append(queries, &replica.QueryRequest{Keys: []record.KeyVersion{item.KeyVersion()}, SlotDigests: []uint64{slotDigest}})
	}
	return queries
}

func (h *harness) requireNoVotes(queries []*replica.QueryRequest) {
	for _, query := range queries {
		key := query.Keys[0].Key
		require.False(h.t, h.lookup(key).IsVote(), key)
		reply, err := h.Query(background, query)
		require.NoError(h.t, err)
		require.Len(h.t, reply.Differences, 1, key)
	}
}

func TestSlotDigestsAnswerForIntactKeysWhileOthersAreLost(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		intact := h.applyObjects(600, tileSize)
		synctest.Wait()
		for _, directory := range []string{"/disk0", "/disk1"} {
			var lost []replica.Item
			lost, intact = h.splitByDirectory(intact, directory)
			lostQueries, intactQueries := h.makeMatchingQueries(lost), h.makeMatchingQueries(intact)
			h.lookup(lost[0].Key) // It is now cached.
			h.restoreDirectory(nil, directory)
			time.Sleep(2 * time.Minute)
			h.requireNoVotes(lostQueries) // Before the lost keys are listed.
			time.Sleep(time.Minute)
			h.requireNoVotes(lostQueries)
			matchCount := 0
			for _, query := range intactQueries {
				require.Equal(t, query.SlotDigests[0], h.lookup(query.Keys[0].Key).SlotDigest)
				if h.index.MatchesSlot(query.Keys[0].Key, query.SlotDigests[0]) {
					matchCount++
				}
			}
			require.Greater(t, matchCount, len(intact)*8/10)
		}
	})
}

func TestRecordThatIsCommittedToALostDiskMatchesNoSlotDigest(t *testing.T) {
	options := threeDisks
	options.SlotCount = 1
	runStoreTest(t, options, func(t *testing.T, h *harness) {
		items := h.applyObjects(3, tileSize)
		late := makeObject("olate", 100, tileSize)
		resume := h.blockOperations(isLogSync)
		go h.apply(late) // Its body is on /disk0.
		synctest.Wait()
		h.restoreDirectory(nil, "/disk0")
		time.Sleep(2 * time.Minute)
		h.index.MatchesSlot(items[1].Key, h.lookup(items[1].Key).SlotDigest) // It lists the lost keys.
		synctest.Wait()
		resume()
		synctest.Wait()
		slotDigest := h.lookup(items[1].Key).SlotDigest
		require.True(t, h.index.MatchesSlot(items[1].Key, slotDigest))
		h.requireNoVotes([]*replica.QueryRequest{{Keys: []record.KeyVersion{late.KeyVersion()}, SlotDigests: []uint64{slotDigest}}})
	})
}
