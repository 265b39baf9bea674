package store

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

// Pebble panics if a read fails while a compaction elides a single delete.
func TestCompactionOfOverwrittenVersionsSurvivesAFailedRead(t *testing.T) {
	const keyCount, roundCount = 1000, 6
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ESTALE} {
		for failedRead := int64(1); failedRead < 200; failedRead += 7 {
			t.Run(fmt.Sprint(errno, ",", failedRead), func(t *testing.T) {
				runStoreTest(t, Options{MemTableBytes: 8 << 20, CacheBytes: 64 << 20}, func(t *testing.T, h *harness) {
					var readCount atomic.Int64
					var isFlushing atomic.Bool
					h.inject(func(op errorfs.Op) error {
						isTableRead := op.Kind == errorfs.OpFileReadAt && keyindex.IsTable(op.Path)
						if isTableRead && isFlushing.Load() && readCount.Add(1) == failedRead {
							return errno
						}
						return nil
					})
					for round := uint64(0); round < roundCount && h.Err() == nil; round++ {
						var items []replica.Item
						for index := range uint64(keyCount) {
							items = append(items, makeObject(fmt.Sprint("o", index), round*keyCount+index+1, 16))
						}
						_, _ = h.tryApply(items...) // It may share a failed open of a table.
						isFlushing.Store(true)
						_ = h.Flush(t.Context()) // Some flushes start a compaction.
						time.Sleep(time.Second)
						synctest.Wait()
						isFlushing.Store(false)
					}
					h.restart()
					require.EqualValues(t, keyCount, h.getStatus().ObjectCount)
				})
			})
		}
	}
}
