package store

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

const buildDirectoryName = "index.build"

// overwriteTinyObjects writes keyCount keys roundCount times.
func (h *harness) overwriteTinyObjects(keyCount, roundCount uint64) {
	for round := range roundCount {
		var items []replica.Item
		for index := range keyCount {
			items = append(items, makeObject(fmt.Sprint("otiny/", index), 1000+round*keyCount+index, 100))
		}
		h.apply(items...)
	}
}

// A stopped store writes nothing more, so each fault also leaves the files of a kill at that operation.
func TestRebuildSurvivesAFaultAtEachOperation(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
		for _, hasListing := range []bool{false, true} {
			t.Run(fmt.Sprint(errno, ", listing ", hasListing), func(t *testing.T) {
				runStoreTest(t, Options{MaxLogBodyBytes: 2000}, func(t *testing.T, h *harness) {
					h.applyObjects(10, 3000)
					h.applyEveryKind()
					if h.overwriteTinyObjects(400, 2); hasListing {
						require.NoError(t, h.Compact(background))
					}
					expected := h.listEntries()
					require.NoError(t, h.Close())
					h.replaceFile(h.directory.GetPath(keyindex.RebuildName), nil)
					original, failureCount := h.cloneDisk(), 0
					for limit, isReached := int64(0), true; isReached; limit++ {
						var writeCount atomic.Int64
						h.inject(func(operation errorfs.Op) error {
							needsSpace := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite &&
								operation.Kind != errorfs.OpRemove && operation.Kind != errorfs.OpRemoveAll
							if needsSpace && strings.Contains(operation.Path, keyindex.DirectoryName) && writeCount.Add(1) > limit {
								return errno
							}
							return nil
						})
						h.disk = original.CrashClone(vfs.CrashCloneCfg{})
						h.options.FS = errorfs.Wrap(h.disk, h.faults)
						if s, err := Open(h.options); err != nil {
							failureCount++
						} else {
							h.Store = s
							h.kill()
						}
						isReached = writeCount.Load() > limit
						h.inject(nil)
						h.open(h.disk)
						require.Equal(t, expected, h.listEntries(), "limit %d", limit)
						require.False(t, h.GetHeader().Stale, "limit %d", limit)
						require.NotContains(t, h.listFiles("", ""), h.directory.GetPath(buildDirectoryName))
						require.NoError(t, h.Close())
					}
					require.Greater(t, failureCount, 30)
					require.Empty(t, h.verify().Problems)
				})
			})
		}
	}
}

// measureDirectory returns the size of the files in a directory of the store, which may be changing.
func (h *harness) measureDirectory(name string) (size int64) {
	path := h.disk.PathJoin(h.options.Directory, name)
	names, _ := h.disk.List(path)
	for _, name := range names {
		if info, err := h.disk.Stat(h.disk.PathJoin(path, name)); err == nil {
			size += info.Size()
		}
	}
	return size
}

func TestRebuildOnAFullDiskNeedsNoSpaceForDeadChanges(t *testing.T) {
	runStoreTest(t, Options{SegmentBytes: 64 << 20}, func(t *testing.T, h *harness) {
		h.overwriteTinyObjects(8000, 4)
		expected := h.listEntries()
		h.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 2 << 20, TotalBytes: 1 << 30})
		var mutex sync.Mutex
		var peakBytes int64
		h.inject(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if strings.Contains(operation.Path, buildDirectoryName) {
				peakBytes = max(peakBytes, h.measureDirectory(buildDirectoryName))
			}
			return nil
		})
		h.rebuildIndex()
		h.inject(nil)
		require.Equal(t, expected, h.listEntries())
		require.Positive(t, peakBytes)
		require.Less(t, peakBytes, h.measureDirectory(keyindex.DirectoryName)*5/4)
	})
}

func TestStartWithoutIndexReadsACompactedLogOnce(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.applyObjects(40, 3000)
		h.applyEveryKind()
		require.NoError(t, h.Compact(background))
		expected := h.listEntries()
		h.kill()
		require.NoError(t, h.disk.RemoveAll(h.directory.GetPath(keyindex.DirectoryName)))
		buildCount := 0
		h.options.OnRebuild = func(*Store) { buildCount++ }
		h.open(h.disk)
		require.Equal(t, 1, buildCount)
		require.Equal(t, expected, h.listEntries())
		require.False(t, h.GetHeader().Stale)
	})
}
