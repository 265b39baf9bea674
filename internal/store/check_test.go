package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
	"plenum/internal/store/schema"
)

// This test runs in real time on the real file system, where the kernel reports changes.
func TestChecksFindLostFilesAndSkipUnchangedOnes(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{
		"removed":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 100) },
		"renamed":   func(path string) error { return os.Rename(path, filepath.Join(t.TempDir(), "moved")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var statCount, identityReadCount atomic.Int64
			countOperations := errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpStat && !strings.Contains(operation.Path, "/"+keyindex.DirectoryName+"/") {
					statCount.Add(1)
				} else if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, "DISK-IDENTITY") {
					identityReadCount.Add(1)
				}
				return nil
			})
			s, err := Open(Options{
				FS: errorfs.Wrap(vfs.Default, countOperations), Directory: t.TempDir(), BodyDirectories: []string{t.TempDir()},
				MemberCount: 1, CheckInterval: 10 * time.Millisecond, CompactionInterval: time.Hour,
			}.WithSmallSizes())
			require.NoError(t, err)
			defer func() { require.NoError(t, s.Close()) }()
			h := &harness{Store: s, t: t}
			h.vote()
			small, tile := makeObject("osmall", 101, 1000), makeObject("otile", 102, tileSize)
			scan := makeBlobObject("oscan", 103, h.writeBlob(1, 3000))
			h.apply(small, tile, scan)
			h.applyObjects(40, tileSize)
			require.NoError(t, h.sealSegment(background))

			require.Eventually(t, func() bool {
				previousStatCount, end := statCount.Load(), identityReadCount.Load()+10
				for identityReadCount.Load() < end {
					time.Sleep(time.Millisecond)
				}
				return statCount.Load() == previousStatCount
			}, 20*time.Second, time.Millisecond, "ten checks in a row look at no file")

			paths := map[string]string{
				small.Key: h.getBodyPath(h.lookup(small.Key).Location),
				tile.Key:  h.getBodyPath(h.lookup(tile.Key).Location),
				scan.Key:  h.findBlobPath(scan.Blobs[0].ID),
			}
			for key, path := range paths {
				require.False(t, h.lookup(key).Damaged)
				require.NoError(t, damage(path))
				require.Eventually(t, func() bool { return h.lookup(key).Damaged }, 20*time.Second, time.Millisecond, key)
			}
		})
	}
}

func TestFileThatOneReadMissedCountsAgainWithoutAChange(t *testing.T) {
	t.Parallel()
	var isAway atomic.Bool
	hideBodies := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isAway.Load() && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".body") {
			return syscall.ENOENT
		}
		return nil
	})
	s, err := Open(Options{
		FS: errorfs.Wrap(vfs.Default, hideBodies), Directory: t.TempDir(), MemberCount: 1, CheckInterval: time.Hour,
	}.WithSmallSizes())
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	h := &harness{Store: s, t: t}
	h.vote()
	items := h.applyObjects(1, tileSize)
	for range 2 { // These consume the events of the write.
		require.NoError(t, h.checkBodyDisk(h.bodyDirectories[0]))
	}
	isAway.Store(true)
	_, err = h.read(items[0].Key)
	require.ErrorIs(t, err, replica.ErrDamaged)
	isAway.Store(false)
	require.NoError(t, h.checkBodyDisk(h.bodyDirectories[0]))
	h.requireDamaged(nil, items)
}

func TestStartFindsMissingFilesAtOnceAndSpreadsTheChecksOfSizes(t *testing.T) {
	t.Parallel()
	const checkCount = 3
	const fileCount = checkCount*filesystem.MaxStartChecks - 10
	for kind, makeItem := range map[string]func(h *harness, key string, time uint64) replica.Item{
		"/segments/": func(_ *harness, key string, time uint64) replica.Item { return makeObject(key, time, 1000) },
		"/bodies/":   func(_ *harness, key string, time uint64) replica.Item { return makeObject(key, time, 2000) },
		"/blobs/": func(h *harness, key string, time uint64) replica.Item {
			blob := record.Blob{ID: record.BlobID{byte(time >> 8), byte(time)}, Size: 1000}
			_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Last: true, Data: make([]byte, blob.Size)})
			require.NoError(h.t, err)
			return makeBlobObject(key, time, blob)
		},
	} {
		t.Run(strings.Trim(kind, "/"), func(t *testing.T) {
			t.Parallel()
			var statCount atomic.Int64
			countStats := errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpStat && strings.Contains(operation.Path, kind) {
					statCount.Add(1)
				}
				return nil
			})
			options := Options{
				FS: errorfs.Wrap(vfs.Default, countStats), Directory: t.TempDir(), MemberCount: 1, Witness: NewMemoryWitness(),
				CheckInterval: time.Hour, CompactionInterval: time.Hour, SegmentBytes: 1000, BodyFileBytes: 1,
			}.WithSmallSizes()
			if kind != "/segments/" {
				options.SegmentBytes = 1 << 20
			}
			s, err := Open(options)
			require.NoError(t, err)
			h := &harness{Store: s, t: t}
			defer func() { require.NoError(t, h.Close()) }()
			h.vote()
			var keys, paths []string
			var blobBytes int64
			for time := range uint64(fileCount) {
				item := makeItem(h, fmt.Sprint("o", time), time+1)
				h.apply(item)
				if keys = append(keys, item.Key); len(item.Blobs) > 0 {
					paths = append(paths, h.findBlobPath(item.Blobs[0].ID))
					blobBytes += schema.GetStoredSize(item.Size)
				} else {
					paths = append(paths, h.getBodyPath(h.lookup(item.Key).Location))
				}
			}
			restartAfter := func(damage func() error) {
				require.NoError(t, h.Close())
				require.NoError(t, damage())
				statCount.Store(0)
				h.Store, err = Open(options)
				require.NoError(t, err)
				require.Eventually(t, func() bool {
					hasBegun := statCount.Load() > filesystem.MaxStartChecks/2 // Other work also counts as progress of the file check.
					return hasBegun && !slices.ContainsFunc(h.GetJobStates(), func(job replica.JobState) bool {
						return strings.Contains(job.Name, " check") && (job.HasWork || job.Progress == 0)
					})
				}, time.Minute, time.Millisecond, "the first checks end")
			}

			restartAfter(func() error { return os.Truncate(paths[1], 100) })
			if kind == "/bodies/" {
				require.True(t, h.lookup(keys[1]).Damaged, "a start checks the size of every body file")
			} else {
				require.Less(t, statCount.Load(), int64(fileCount/2))
			}
			require.Equal(t, blobBytes, h.blobs.GetUsage().StoredBytes)
			for range checkCount - 1 {
				_, err := h.blobs.CheckFiles(background)
				require.NoError(t, errors.Join(err, h.checkSegments(background), h.checkBodyDisk(h.bodyDirectories[0])))
			}
			require.True(t, h.lookup(keys[1]).Damaged)

			restartAfter(func() error { return os.Remove(paths[5]) })
			require.True(t, h.lookup(keys[5]).Damaged)
		})
	}
}
