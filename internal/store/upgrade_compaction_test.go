package store

import (
	"bytes"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// A bit flips in a block of single deletes just before a read, by a compaction or by any reader. Pebble would panic in the first case.
func TestTableCorruptedDuringTheUpgradeCompactionCausesNoPanic(t *testing.T) {
	for name, reader := range map[string]string{"compaction": "(*DB).runCompaction", "any reader": ""} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				items := h.applyObjects(20, 100)
				require.NoError(t, h.Close())
				path := h.writeSingleDeletes(singleDeletePrefixes["tombstones"])
				table := h.readFile(path)
				var isCorrupt atomic.Bool
				h.inject(func(operation errorfs.Op) error {
					isMiddleBlock := operation.Path == path && operation.Offset > 30_000 && operation.Offset < 60_000
					if isMiddleBlock && bytes.Contains(debug.Stack(), []byte(reader)) && !isCorrupt.Swap(true) {
						h.flipBit(path, operation.Offset)
					}
					return nil
				})
				h.options.CacheBytes = 1 // Each reader must get the block from the disk.
				h.open(h.disk)
				time.Sleep(time.Minute)
				require.Equal(t, reader == "", isCorrupt.Load(), "no compaction may read a single delete")
				h.requireTableRemoved(table)
				h.restart()
				h.requireStored(items...)
			})
		})
	}
}

// smallDiskFS reports a size that limits the tables of the index to 16 KiB.
type smallDiskFS struct{ vfs.FS }

func (smallDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 15 << 20, TotalBytes: 16 << 20}, nil
}

// openOnSmallDisk is open with a file system that reports its size.
func (h *harness) openOnSmallDisk() {
	h.options.FS = smallDiskFS{errorfs.Wrap(h.disk, h.faults)}
	var err error
	h.Store, err = Open(h.options)
	require.NoError(h.t, err)
}

func TestPowerLossDuringTheCopyOfTheVersionIndexLosesNothing(t *testing.T) {
	runStoreTest(t, Options{MemTableBytes: 4 << 20, CacheBytes: 16 << 20, SegmentBytes: 4 << 20, RunLength: 1000}, func(t *testing.T, h *harness) {
		var items []replica.Item
		for index := range uint64(1000) {
			key := "o" + string(makeBytes(index, 40))
			items = append(items, makeObject(key, 1+2*index, 10), makeTombstone(key+"deleted", 2+2*index))
		}
		h.apply(items...)
		expected := h.verify()
		require.NoError(t, h.Close())
		h.writeSingleDeletes(singleDeletePrefixes["versions"])
		var images []*vfs.MemFS
		copyCount := 0
		h.inject(func(operation errorfs.Op) error {
			if stack := debug.Stack(); isSync(operation) && bytes.Contains(stack, []byte("removeSingleDeletes")) {
				images = append(images, h.cloneDisk())
				if strings.Contains(operation.Path, "COPIED-TABLE.tmp") {
					copyCount++
				}
			}
			return nil
		})
		h.openOnSmallDisk()
		h.inject(nil)
		require.Greater(t, copyCount, 3)
		for index, image := range append(images, h.cloneDisk()) {
			h.kill()
			h.open(image)
			require.Zero(t, h.counters.rebuildUnixTime.Load(), "image %d", index)
			require.NoError(t, h.Flush(background))
			report := h.verify()
			require.Empty(t, report.Problems, fmt.Sprint("image ", index))
			require.Equal(t, expected.Digest, report.Digest)
		}
	})
}
