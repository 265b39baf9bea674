package store

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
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
	h.vote()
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

// getSlotDigests returns those of the slots of items, once the table is built.
func (h *harness) getSlotDigests(items []replica.Item) (digests []uint64) {
	synctest.Wait()
	for _, query := range h.makeMatchingQueries(items) {
		digests = append(digests, query.SlotDigests[0])
	}
	return digests
}

func TestStartFillsTheSlotTableWithoutAScan(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(200, 1000)
		for round := range uint64(12) {
			for index := range 20 * (round % 4) {
				h.apply(makeObject(items[index].Key, 1000+100*round+index, 1000))
			}
			tombstone := makeTombstone(items[199-round].Key, 1099+100*round)
			h.apply(tombstone)
			h.purge(tombstone)
			time.Sleep(time.Minute)
			if round%3 == 2 { // Compaction deletes the newest segments.
				for index := range uint64(60) {
					h.apply(makeObject("ooverwritten", 1000+100*round+index, 1000))
				}
				require.NoError(t, h.Compact(background))
			}
			// The file lacks these changes.
			h.apply(makeObject(items[100].Key, 1098+100*round, 10))
			require.NoError(t, h.MarkSuspect([]record.KeyVersion{{Key: items[101+round].Key, Version: makeVersion(1 << 20)}}))
			require.NoError(t, h.SetTentative(background, []record.KeyVersion{items[150+round].KeyVersion()}, true))
			if round > 0 {
				require.Zero(t, h.index.GetMetrics().SlotScans, "round %d", round)
			}
			expected := h.getSlotDigests(items)
			h.crash()
			require.Equal(t, expected, h.getSlotDigests(items))
			require.Zero(t, h.index.GetMetrics().SlotScans, "round %d", round)
		}
	})
}

func TestUnusableSlotFileIsReplacedByAScan(t *testing.T) {
	const path = "/data/" + keyindex.SlotFileName
	saveSlots := func(h *harness) {
		require.NoError(h.t, h.sealSegment(background))
		require.NoError(h.t, h.index.AdvanceSlotFile(background, h.index.GetOverview().Position.Segment-1, func() {}))
	}
	for name, damage := range map[string]func(*harness){
		"missing":     func(h *harness) { require.NoError(h.t, h.disk.Remove(path)) },
		"flipped bit": func(h *harness) { h.flipBit(path, 3) },
		"truncated":   func(h *harness) { h.replaceFile(path, h.readFile(path)[:64]) },
		"older than the segments": func(h *harness) {
			old := h.readFile(path)
			for index := range uint64(100) {
				h.apply(makeObject("ooverwritten", 100+index, 1000))
			}
			require.NoError(h.t, h.Compact(background))
			h.replaceFile(path, old)
		},
		// Both histories have the same records and commit numbers.
		"of another history": func(h *harness) {
			common, witnessed := h.cloneDisk(), h.options.Witness.Load()
			require.NoError(h.t, h.MarkSuspect([]record.KeyVersion{{Key: "oa", Version: makeVersion(100)}}))
			saveSlots(h)
			other := h.readFile(path)
			h.kill()
			h.options.Witness.Store(witnessed)
			h.open(common)
			require.NoError(h.t, h.MarkSuspect([]record.KeyVersion{{Key: "ob", Version: makeVersion(100)}}))
			saveSlots(h)
			h.replaceFile(path, other)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				items := h.applyObjects(60, 1000)
				saveSlots(h)
				damage(h)
				expected := h.getSlotDigests(items)
				h.restart()
				require.Equal(t, expected, h.getSlotDigests(items))
				require.EqualValues(t, 1, h.index.GetMetrics().SlotScans)
			})
		})
	}
}

func TestSlotBuildOutlastsALackOfDescriptorsThatFailsLookups(t *testing.T) {
	runStoreTest(t, Options{SlotCount: 1 << 20}, func(t *testing.T, h *harness) {
		items := h.applyObjects(10, 10)
		expected := h.getSlotDigests(items)
		require.NoError(t, h.Close())
		h.inject(func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, keyindex.SlotFileName) {
				time.Sleep(time.Second) // The scan begins after the next injection.
			}
			return nil
		})
		h.open(h.disk)
		synctest.Wait()
		h.apply(makeObject("onew", 100, 10))
		var failureCount atomic.Int64
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && keyindex.IsTable(operation.Path) {
				failureCount.Add(1)
				return syscall.EMFILE
			}
			return nil
		})
		require.NoError(t, h.Flush(background)) // The scan has to open the new table.
		time.Sleep(5 * time.Second)
		require.NotZero(t, failureCount.Load())
		h.inject(nil)
		time.Sleep(time.Second)
		require.Equal(t, expected, h.getSlotDigests(items))
	})
}

func TestSlotFileFollowsASegmentWithManyChanges(t *testing.T) {
	runStoreTest(t, Options{SlotCount: 1024, SegmentBytes: 1 << 20}, func(t *testing.T, h *harness) {
		h.applyObjects(2*1024/slotsPerTailChange, 10)
		require.NoError(t, h.sealSegment(background))
		time.Sleep(time.Minute)
		saved := h.readFile(h.directory.GetPath(keyindex.SlotFileName))
		h.apply(makeObject("olater", 1000, 10_000))
		require.NoError(t, h.sealSegment(background))
		time.Sleep(time.Minute)
		require.Equal(t, saved, h.readFile(h.directory.GetPath(keyindex.SlotFileName)), "a few changes must not replace the file")
	})
}
