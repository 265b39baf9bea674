package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
)

func TestOpenRefusesForeignOrLockedDirectory(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		requireRefused := func(text string, change func(*Options)) {
			options := h.options
			change(&options)
			_, err := Open(options)
			require.ErrorContains(t, err, text)
		}
		requireRefused("another process", func(*Options) {})
		require.NoError(t, h.Close())
		requireRefused(`cluster "other"`, func(o *Options) { o.ClusterID = "other" })
		requireRefused("this is member 1 of 3", func(o *Options) { o.Member = 1 })
		requireRefused("this is member 0 of 5", func(o *Options) { o.MemberCount = 5 })
		requireRefused("member 3 of 3 is invalid", func(o *Options) { o.Member = 3 })
		path := h.directory.GetPath(identityName)
		original := h.readFile(path)
		h.replaceFile(path, bytes.Replace(original, fmt.Appendf(nil, `"format":%d`, FormatVersion), []byte(`"format":99`), 1))
		requireRefused("format version 99", func(*Options) {})
		h.replaceFile(path, bytes.Replace(original, []byte(`"member":0`), []byte(`"member":1`), 1))
		requireRefused("checksum; restore that file", func(*Options) {})
		h.replaceFile(path, original[:10])
		requireRefused("restore that file", func(*Options) {})
		require.NoError(t, h.disk.Remove(path))
		requireRefused("no IDENTITY", func(*Options) {})
		h.replaceFile(path, original)
		h.open(h.disk)
		require.True(t, h.GetHeader().Voting)
	})
}

func TestFileWitnessSurvivesRestartButNotReboot(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	load := func() Witness {
		witness, err := NewFileWitness(directory, "node")
		require.NoError(t, err)
		return witness
	}
	require.Zero(t, load().Load())
	load().Store(42)
	require.EqualValues(t, 42, load().Load())
	data, err := os.ReadFile(filepath.Join(directory, "node"))
	require.NoError(t, err)
	data[8+len(witnessMagic)] ^= 1
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node"), data, 0o600))
	require.Zero(t, load().Load())
}

func TestIncarnationsAndEpochs(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		require.Error(t, h.BeginIncarnation(1))
		require.Error(t, h.Drop(nil))
		h.ObserveIncarnations(&record.Incarnations{1, 4})
		require.True(t, h.GetHeader().Voting)
		_, err := h.MergeGossip(background, &replica.Gossip{Incarnations: record.Incarnations{0, 4}})
		require.NoError(t, err)
		h.crash()
		require.Equal(t, record.Incarnations{1, 4}, h.GetHeader().Incarnations)

		h.ObserveIncarnations(&record.Incarnations{2})
		require.False(t, h.GetHeader().Voting)
		require.ErrorContains(t, h.StartVoting(1), "superseded")
		h.restart()
		require.False(t, h.GetHeader().Voting)
		_, err = h.Confirm(background, &replica.ConfirmRequest{})
		require.ErrorIs(t, err, replica.ErrNotVoting)

		minimum := record.Epoch{Incarnation: 1, Counter: 9}
		require.NoError(t, h.BeginIncarnation(3))
		require.NoError(t, h.MergeFences(&record.Epochs{minimum}, 77))
		h.crash()
		require.Equal(t, record.Epoch{Incarnation: 3}, h.GetOperationEpoch())
		require.Equal(t, replica.Header{
			Stale: true, Incarnation: 3, DiskEpoch: record.Epoch{Incarnation: 1}, Incarnations: record.Incarnations{3, 4}, ClockFloor: 77,
			Clock: 78,
		}, h.GetHeader())
		require.ErrorContains(t, h.StartVoting(3), "below the minimum")
		require.NoError(t, h.ClearStale(minimum))
		require.ErrorContains(t, h.StartVoting(2), "not 2")
		require.NoError(t, h.StartVoting(3))
		require.Equal(t, record.Epoch{Incarnation: 3}, h.GetHeader().DiskEpoch)
	})
}

func TestTombstoneCollectionFencesDelayedWrites(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		tombstone := makeTombstone("o", 9)
		h.apply(tombstone, makeObject("oolder", 1, 10), makeObject("onewer", 20, 10))
		batch := []record.KeyVersion{tombstone.KeyVersion(), {Key: "oolder", Version: makeVersion(5)}, {Key: "onewer", Version: makeVersion(6)}, {Key: "oabsent", Version: makeVersion(7)}}
		confirm, err := h.Confirm(background, &replica.ConfirmRequest{Tombstones: batch})
		require.NoError(t, err)
		require.Equal(t, []int{1}, confirm.Refused)
		require.Equal(t, record.Epoch{Incarnation: 1, Counter: 1}, confirm.Epoch)
		require.EqualValues(t, 9, confirm.ClockFloor)
		require.True(t, h.lookup("o").Confirmed)

		_, err = h.Purge(background, &replica.PurgeRequest{MinEpochs: record.Epochs{confirm.Epoch}, Tombstones: batch[:1]})
		require.NoError(t, err)
		h.crash()
		_, err = h.Apply(background, &replica.ApplyRequest{
			Origin: replica.Origin{Epoch: record.Epoch{Incarnation: 1}}, Items: []replica.Item{makeObject("o", 8, 10)},
		})
		require.ErrorIs(t, err, replica.ErrFenced)
		tombstone.Confirmed = true
		require.Equal(t, replica.ApplyResult{}, h.apply(tombstone))
		require.True(t, h.lookup("o").Version.IsZero())
		require.NoError(t, h.StopVoting("test"))
		require.True(t, h.apply(tombstone).Changed)
	})
}

func TestGuardsAndQueries(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		bucket := makeObject("b", 5, 10)
		h.apply(bucket)
		for guardTime := uint64(4); guardTime <= 6; guardTime++ {
			guard := &record.KeyVersion{Key: "b", Version: makeVersion(guardTime)}
			applied, err := h.Apply(background, &replica.ApplyRequest{Guard: guard, Items: []replica.Item{makeObject("o", 10+guardTime, 10)}})
			require.NoError(t, err)
			require.Equal(t, guardTime < 5, applied.IsGuardOutdated)
			require.Equal(t, makeVersion(10+guardTime), h.lookup("o").Version)
			_, err = h.List(background, &replica.ListRequest{Prefix: "o", Limit: 1, Guard: guard})
			require.Equal(t, guardTime > 5, errors.Is(err, replica.ErrGuardFailed))
		}
		reply, err := h.Query(background, &replica.QueryRequest{Keys: []record.KeyVersion{
			bucket.KeyVersion(), {Key: "absent"}, {Key: "b"}, {Key: "b", Version: record.MaxVersion}, {Key: "absent", Version: bucket.Version},
		}})
		require.NoError(t, err)
		bucket.Key = ""
		require.Equal(t, []replica.Difference{
			{Index: 2, Entry: bucket.Entry}, {Index: 3, Entry: replica.Entry{Record: record.Record{Version: bucket.Version}}}, {Index: 4},
		}, reply.Differences)
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		for text, change := range map[string]func(*replica.Item){
			"key has 0 bytes":    func(item *replica.Item) { item.Key = "" },
			"key has 2305 bytes": func(item *replica.Item) { item.Key = strings.Repeat("o", 2305) },
			"reserved version":   func(item *replica.Item) { item.Version = record.Version{} },
			"expected 11":        func(item *replica.Item) { item.Size++ },
			"blobs have 3 bytes": func(item *replica.Item) { item.Body, item.Blobs = nil, []record.Blob{{Size: 3}} },
		} {
			item := makeObject("o", 1, 10)
			change(&item)
			_, err := h.tryApply(item)
			require.ErrorContains(t, err, text)
		}
		_, err := h.Apply(background, &replica.ApplyRequest{Origin: replica.Origin{Member: 99}})
		require.ErrorContains(t, err, "origin member 99")
		h.apply(makeObject("o", 1, 10))
		_, err = h.readRange(h.lookup("o"), 5, 6)
		require.ErrorContains(t, err, "outside")
		_, err = h.Summarize(background, &replica.SummarizeRequest{Ranges: []record.VersionRange{record.AllVersions, record.AllVersions}})
		require.ErrorContains(t, err, "not ascending")
		require.NoError(t, h.Err())
	})
}

func TestReaderFollowsRelocation(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		kept, overwritten := makeObject("okept", 1, 1000), makeObject("o", 2, 20_000)
		h.apply(kept, overwritten)
		keptEntry, overwrittenEntry := h.lookup("okept"), h.lookup("o")
		h.apply(makeTombstone("o", 3))
		data, err := h.readRange(overwrittenEntry, 0, 10)
		require.NoError(t, err)
		require.Equal(t, overwritten.Body[:10], data)
		require.NoError(t, h.Compact(background))
		_, err = h.readRange(overwrittenEntry, 0, 10)
		require.ErrorIs(t, err, replica.ErrGone)
		data, err = h.readRange(keptEntry, 0, 1000)
		require.NoError(t, err)
		require.Equal(t, kept.Body, data)
	})
}

func TestDiskUseLevelsOffUnderOverwrites(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		const keyCount, size = 40, 2000
		for step := range uint64(2000) {
			h.apply(makeObject(fmt.Sprint("o", step*step*step%997%keyCount), step+1, size))
			time.Sleep(time.Second)
		}
		synctest.Wait()
		var fileBytes int
		for _, path := range h.listFiles(commitlog.DirectoryName, commitlog.SegmentSuffix) {
			fileBytes += len(h.readFile(path))
		}
		require.Less(t, fileBytes, 4*keyCount*size)
		require.Empty(t, h.verify().Problems)
	})
}

func TestFullDiskRefusesContentButFreesSpace(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(20, 3000)
		h.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 1 << 30})
		require.True(t, h.getStatus().DiskFull)
		_, err := h.WriteBlob(background, &replica.WriteBlobRequest{Last: true})
		require.ErrorIs(t, err, replica.ErrDiskFull)
		require.Equal(t, replica.Stored, h.apply(items[0]).Outcome)
		usedBytes := h.log.Segments.GetTotalBytes()
		for index := 0; index < len(items); index += 3 {
			reply, err := h.tryApply(makeObject("onew", 100, 10), makeTombstone(items[index].Key, uint64(200+index)))
			require.NoError(t, err)
			require.Equal(t, []replica.ApplyResult{{Outcome: replica.NoSpace}, {Changed: true}}, reply.Results)
		}
		time.Sleep(time.Minute)
		require.Less(t, h.log.Segments.GetTotalBytes(), usedBytes*3/4)
		require.False(t, h.lookup("onew").IsLive())
		h.requireStored(items[1], items[19])
	})
}

func TestListingSkipsNoDeletionMarkersSoonAfterMassPurge(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 16 << 20, SegmentBytes: 64 << 20, RunLength: 1000}, func(t *testing.T, h *harness) {
		var tombstones []replica.Item
		for index := range uint64(keyindex.MaxPageEntries + 1) {
			tombstones = append(tombstones, makeTombstone(fmt.Sprintf("o%06d", index), index+1))
		}
		h.apply(append(tombstones, makeObject("oz", 1<<20, 10))...)
		request := &replica.ListRequest{Prefix: "o", Limit: 1}
		page, err := h.List(background, request)
		require.NoError(t, err)
		require.True(t, page.Truncated)
		require.Len(t, page.Entries, keyindex.MaxPageEntries)
		h.purge(tombstones...)
		page, err = h.List(background, request)
		require.NoError(t, err)
		require.Equal(t, "oz", page.Entries[0].Key)
		time.Sleep(5 * time.Second)
		h.requireNoSkippedMarkers()
	})
}

// requireNoSkippedMarkers checks that no deletion marker precedes the first record.
func (h *harness) requireNoSkippedMarkers() {
	skippedCount := h.index.GetMetrics().SkippedKeys
	page, err := h.List(background, &replica.ListRequest{Prefix: "o", Limit: 1})
	require.NoError(h.t, err)
	require.Len(h.t, page.Entries, 1)
	require.Equal(h.t, skippedCount, h.index.GetMetrics().SkippedKeys)
}

func TestListingDoesNotWaitForThePauseAfterASlowCompaction(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 16 << 20, SegmentBytes: 64 << 20, RunLength: 1000, CompactionInterval: time.Hour}, func(t *testing.T, h *harness) {
		tombstones := []replica.Item{makeObject("oz", 1<<20, 10)}
		for index := range uint64(4 * keyindex.MinSkippedKeys) {
			tombstones = append(tombstones, makeTombstone(fmt.Sprintf("o%06d", index), index+1))
		}
		h.apply(tombstones...)
		h.purge(tombstones[:len(tombstones)/2]...)
		var delayed atomic.Bool
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && keyindex.IsTable(operation.Path) && !delayed.Swap(true) {
				time.Sleep(20 * time.Second)
			}
			return nil
		})
		scanTombstones := func() {
			err := h.ScanTombstones(record.Version{}, 1, func(record.Version, []byte) {})
			require.NoError(t, err)
		}
		scanTombstones()
		time.Sleep(time.Minute)
		require.Zero(t, h.index.GetMetrics().ScanCompactions, "one scan costs less than a flush")
		for h.index.GetMetrics().SkippedKeys < uint64(h.options.MemTableBytes/keyindex.MemTableBytesPerSkippedKey) {
			scanTombstones()
		}
		time.Sleep(21 * time.Second)
		require.True(t, delayed.Load())

		h.purge(tombstones[len(tombstones)/2:]...)
		_, err := h.List(background, &replica.ListRequest{Prefix: "o", Limit: 1})
		require.NoError(t, err)
		time.Sleep(6 * time.Second)
		h.requireNoSkippedMarkers()
	})
}

func TestConcurrentUseOnRealDisk(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir(), MemberCount: 1, CompactionInterval: time.Millisecond, CheckInterval: 5 * time.Millisecond}.WithSmallSizes()
	s, err := Open(options)
	require.NoError(t, err)
	const workerCount, stepCount, keyCount = 8, 100, 10
	getSize := func(version record.Version) int { return int(version.Time % 5 * 200) }
	group, ctx := errgroup.WithContext(background)
	for worker := range uint64(workerCount) {
		group.Go(func() error {
			for step := range uint64(stepCount) {
				version := makeVersion(1 + step*workerCount + worker)
				if err := writeAndCheck(ctx, s, makeObject(fmt.Sprint("o", step%keyCount), version.Time, getSize(version))); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, s.Close())
	report, err := Verify(background, options)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	var expected record.Digest
	for step := uint64(stepCount - keyCount); step < stepCount; step++ {
		expected = expected.Add(record.HashRecord(fmt.Sprint("o", step%keyCount), makeVersion((step+1)*workerCount)))
	}
	require.Equal(t, expected, report.Digest)
}

// writeAndCheck applies item and requires that version or a newer one, intact.
func writeAndCheck(ctx context.Context, s *Store, item replica.Item) error {
	if _, err := s.Apply(ctx, &replica.ApplyRequest{Items: []replica.Item{item}, Background: item.Version.Time%2 == 0}); err != nil {
		return err
	}
	reply, err := s.Fetch(ctx, &replica.FetchRequest{Keys: []string{item.Key}})
	if err != nil {
		return err
	}
	if read := reply.Items[0]; read.Version.Less(item.Version) || !bytes.Equal(read.Body, makeBytes(read.Version.Time, int(read.Size))) {
		return fmt.Errorf("after writing %s, read %s with %d bytes", item.Version, read.Version, len(read.Body))
	}
	return nil
}

func TestTombstoneBatchesSeeOverwritesAndMarks(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		var tombstones []replica.Item
		var writes []record.KeyVersion
		for index := range uint64(4 * keyindex.MinBatchLookups) {
			tombstones = append(tombstones, makeTombstone(fmt.Sprintf("o%02d", index), 100-index))
			writes = append(writes, tombstones[index].KeyVersion())
		}
		older, newer := makeObject("o00", 1, 10), makeObject("o05", 200, 10)
		h.apply(append([]replica.Item{older, newer}, tombstones[1:]...)...)
		requireRefused := func(expected ...int) {
			reply, err := h.Confirm(background, &replica.ConfirmRequest{Tombstones: writes})
			require.NoError(t, err)
			require.Equal(t, expected, reply.Refused)
		}
		requireRefused(0)
		require.True(t, h.lookup("o09").Confirmed)
		reply, err := h.Apply(background, &replica.ApplyRequest{Background: true, Items: tombstones[1:]})
		require.NoError(t, err)
		require.Equal(t, make([]replica.ApplyResult, len(tombstones)-1), reply.Results)
		require.True(t, h.lookup("o01").Confirmed)

		lost := record.KeyVersion{Key: "o09", Version: makeVersion(300)}
		require.NoError(t, h.MarkSuspect([]record.KeyVersion{lost}))
		requireRefused(0, 9)
		_, err = h.Revert(replica.Origin{}, lost, nil)
		require.NoError(t, err)
		h.purge(tombstones...)
		h.requireStored(older, newer)
		require.EqualValues(t, 2, h.getStatus().Digest.Count)
		require.Empty(t, h.verify().Problems)

		tombstones[0].Metadata = []byte{1}
		_, err = h.tryApply(tombstones[0])
		require.ErrorContains(t, err, "has content or metadata")
	})
}
