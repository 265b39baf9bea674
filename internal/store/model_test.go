package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

const maxModelTime = 300

// model is the store as a map. Its exported methods are rapid's actions.
type model struct {
	h     *harness
	items map[string]replica.Item
}

func drawKey(t *rapid.T) string { return "o" + rapid.StringMatching(`[ab/]{1,3}`).Draw(t, "key") }

// drawItem lets different keys share a version, which the store tolerates.
func drawItem(t *rapid.T) replica.Item {
	key, time := drawKey(t), rapid.Uint64Range(1, maxModelTime).Draw(t, "time")
	if time%4 == 0 {
		return makeTombstone(key, time)
	}
	return makeObject(key, time, []int{0, 9, 256, 257, 3000, schema.BlockSize, 2*schema.BlockSize + 1}[time%7])
}

func drawRange(t *rapid.T) record.VersionRange {
	start := rapid.Uint64Range(0, maxModelTime).Draw(t, "start")
	if rapid.Bool().Draw(t, "all") {
		return record.AllVersions
	}
	return record.VersionRange{Start: makeVersion(start), End: makeVersion(rapid.Uint64Range(start, maxModelTime+1).Draw(t, "end"))}
}

// selectRange returns the keys in versions, in version order, and their digest.
func (m *model) selectRange(versions record.VersionRange) (keys []record.KeyVersion, digest record.Digest) {
	for key, item := range m.items {
		if !item.Version.Less(versions.Start) && item.Version.Less(versions.End) {
			keys, digest = append(keys, item.KeyVersion()), digest.Add(record.HashRecord(key, item.Version))
		}
	}
	slices.SortFunc(keys, func(a, b record.KeyVersion) int {
		return cmp.Or(a.Version.Compare(b.Version), strings.Compare(a.Key, b.Key))
	})
	return keys, digest
}

func (m *model) Apply(t *rapid.T) {
	items := rapid.SliceOfN(rapid.Custom(drawItem), 1, 20).Draw(t, "items")
	reply, err := m.h.tryApply(items...)
	require.NoError(t, err)
	for index, item := range items {
		newer := m.items[item.Key].Version.Less(item.Version)
		require.Equal(t, replica.ApplyResult{Outcome: replica.Stored, Changed: newer}, reply.Results[index])
		if newer {
			m.items[item.Key] = item
		}
	}
}

func (m *model) Purge(t *rapid.T) {
	var expected []record.KeyVersion
	versions := record.VersionRange{Start: drawRange(t).Start, End: record.MaxVersion}
	keys, _ := m.selectRange(versions)
	for _, key := range keys {
		if m.items[key.Key].Tombstone {
			expected = append(expected, key)
		}
	}
	var tombstones []record.KeyVersion
	err := m.h.ScanTombstones(versions.Start, 100, func(version record.Version, key []byte) {
		tombstones = append(tombstones, record.KeyVersion{Key: string(key), Version: version})
	})
	require.NoError(t, err)
	require.Len(t, tombstones, len(expected))
	for index, key := range expected {
		require.Equal(t, key, tombstones[index])
		delete(m.items, key.Key)
	}
	_, err = m.h.Purge(background, &replica.PurgeRequest{Tombstones: keys}) // Live records must stay.
	require.NoError(t, err)
}

func (m *model) Drop(t *rapid.T) {
	keys, _ := m.selectRange(drawRange(t))
	require.NoError(t, m.h.StopVoting("test"))
	require.NoError(t, m.h.Drop(keys))
	m.h.vote()
	for _, key := range keys {
		delete(m.items, key.Key)
	}
}

func (m *model) Compact(*rapid.T) { m.h.requireNoDeadBodies() }

func (m *model) Crash(t *rapid.T) {
	m.h.crash()
	require.True(t, m.h.GetHeader().Voting)
}

func (m *model) Rebuild(t *rapid.T) {
	m.h.requireCompleteRebuild()
	m.h.vote()
}

func (m *model) Verify(t *rapid.T) {
	m.h.scrub()
	require.Zero(t, m.h.GetMetrics().CorrectedDigests)
	require.Empty(t, m.h.verify().Problems)
}

func (m *model) Read(t *rapid.T) {
	key := drawKey(t)
	item, found := m.items[key]
	if !found {
		require.True(t, m.h.lookup(key).Version.IsZero())
		return
	}
	m.h.requireStored(item)
	offset := rapid.Int64Range(0, item.Size).Draw(t, "offset")
	length := rapid.Int64Range(0, item.Size-offset).Draw(t, "length")
	reply, err := m.h.ReadBody(background, &replica.ReadBodyRequest{KeyVersion: item.KeyVersion(), Offset: offset, Length: length})
	require.NoError(t, err)
	require.True(t, bytes.Equal(item.Body[offset:offset+length], reply.Data))
}

func (m *model) Summarize(t *rapid.T) {
	versions, split := drawRange(t), rapid.IntRange(0, 6).Draw(t, "split")
	reply, err := m.h.Summarize(background, &replica.SummarizeRequest{Ranges: []record.VersionRange{versions}, Split: split})
	require.NoError(t, err)
	next := versions.Start
	for _, summary := range reply.Summaries {
		_, expected := m.selectRange(summary.Range)
		require.Equal(t, expected, summary.Digest)
		require.Equal(t, next, summary.Range.Start)
		require.True(t, expected.Count > 0 || len(reply.Summaries) == 1)
		next = summary.Range.End
	}
	require.Equal(t, versions.End, next)
	require.LessOrEqual(t, len(reply.Summaries), max(split, 1))
	if keys, _ := m.selectRange(versions); split > 1 && len(keys) > 0 && keys[0].Version != keys[len(keys)-1].Version {
		require.Greater(t, len(reply.Summaries), 1)
	}
}

func (m *model) ScanAndFetch(t *rapid.T) {
	versions, limit := drawRange(t), rapid.IntRange(1, 30).Draw(t, "limit")
	all, _ := m.selectRange(versions)
	scan, err := m.h.Scan(background, &replica.ScanRequest{Range: versions, Limit: limit})
	require.NoError(t, err)
	expected, _ := m.selectRange(record.VersionRange{Start: versions.Start, End: scan.End})
	require.Equal(t, expected, scan.Keys)
	require.GreaterOrEqual(t, len(scan.Keys), min(limit, len(all)))

	fetch, err := m.h.Fetch(background, &replica.FetchRequest{Range: &versions, Limit: limit, MaxBytes: 50_000})
	require.NoError(t, err)
	expected, _ = m.selectRange(record.VersionRange{Start: versions.Start, End: fetch.End})
	require.Len(t, fetch.Items, len(expected))
	require.Equal(t, len(all) > 0, len(expected) > 0)
	for index, item := range fetch.Items {
		require.Equal(t, m.items[expected[index].Key].Record, item.Record)
		require.True(t, bytes.Equal(m.items[item.Key].Body, item.Body))
	}
}

func (m *model) List(t *rapid.T) {
	request := &replica.ListRequest{
		Prefix: "o" + rapid.StringMatching(`[a/]?`).Draw(t, "prefix"), Start: drawKey(t),
		Delimiter: rapid.SampledFrom([]string{"", "/"}).Draw(t, "delimiter"), Limit: rapid.IntRange(1, 10).Draw(t, "limit"),
	}
	var expected replica.ListReply
	var liveCount int
	var group string
	for _, key := range slices.Sorted(maps.Keys(m.items)) {
		if expected.Truncated || key < request.Start || !strings.HasPrefix(key, request.Prefix) || group != "" && strings.HasPrefix(key, group) {
			continue
		}
		item := m.items[key]
		expected.Entries, expected.Digest = append(expected.Entries, item.Entry), expected.Digest.Add(record.HashRecord(key, item.Version))
		if item.IsLive() {
			liveCount, group = liveCount+1, request.GetCommonPrefix(key)
		}
		expected.Truncated = liveCount == request.Limit
	}
	expected.Header, request.Known = m.h.GetHeader(), &record.Digest{Count: 1}
	reply, err := m.h.List(background, request)
	require.NoError(t, err)
	require.Equal(t, expected, *reply)
	if request.Known = &reply.Digest; len(expected.Entries) > 0 {
		reply, err = m.h.List(background, request)
		require.NoError(t, err)
		expected.Entries, expected.Omitted = nil, true
		require.Equal(t, expected, *reply)
	}
}

func (m *model) Check(t *rapid.T) {
	var expected replica.StatusReply
	for _, item := range m.items {
		if expected.LiveBytes += item.Size; item.Tombstone {
			expected.TombstoneCount++
		} else {
			expected.ObjectCount++
		}
	}
	_, expected.Digest = m.selectRange(record.AllVersions)
	describe := func(s *replica.StatusReply) string {
		return fmt.Sprint(s.Digest, s.ObjectCount, s.TombstoneCount, s.DamagedCount, s.LiveBytes)
	}
	require.Equal(t, describe(&expected), describe(m.h.getStatus()))
}

func TestStoreMatchesMap(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			options := layouts[rapid.SampledFrom(slices.Sorted(maps.Keys(layouts))).Draw(t, "layout")]
			options.RunLength = rapid.IntRange(1, 8).Draw(t, "run length")
			m := &model{h: newHarness(t, vfs.NewCrashableMem(), options), items: map[string]replica.Item{}}
			defer func() { require.NoError(t, m.h.Close()) }()
			m.h.vote()
			actions := rapid.StateMachineActions(m)
			actions["ApplyAgain"], actions["ApplyOnceMore"] = m.Apply, m.Apply
			t.Repeat(actions)
		})
	})
}
