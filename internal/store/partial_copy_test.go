package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

// A copy that is made file by file during writes can have a short file that is not among the newest.
func TestShortOlderBodyFileIsNoVoteAtStart(t *testing.T) {
	runStoreTest(t, Options{MaxLogBodyBytes: 1 << 10, BodyFileBytes: 1}, func(t *testing.T, h *harness) {
		key := h.applyObjects(200, tileSize)[0].Key
		h.replaceFile(h.getBodyPath(h.lookup(key).Location), nil)
		h.delayBodyFileStats(time.Millisecond)
		h.restart()
		require.True(t, h.GetHeader().Voting)
		require.False(t, h.lookup(key).IsVote())
	})
}

// Such a copy can also have the last generation of a blob directory, without a blob that was completed after the listing.
func TestBlobThatACopyWithTheLastGenerationLacksIsNoVoteAtStart(t *testing.T) {
	for name, layout := range bodyDiskLayouts {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, layout.options, func(t *testing.T, h *harness) {
				blob := h.writeBlob(2, 3000)
				h.apply(makeBlobObject("oearly", 1, h.writeBlob(1, 3000)), makeBlobObject("olate", 2, blob))
				path := h.findBlobPath(blob.ID)
				h.kill()
				require.NoError(t, h.disk.Remove(path))
				h.inject(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpList && strings.HasSuffix(operation.Path, "blobs") {
						time.Sleep(time.Second) // A check in the background must not finish first by chance.
					}
					return nil
				})
				h.open(h.disk)
				require.False(t, h.lookup("olate").IsVote())
				require.True(t, h.lookup("oearly").IsVote())
			})
		})
	}
}

// The lookup reads the entry before its damage mark, and the state of its file after the marks have been accepted.
func TestLookupThatOverlapsTheCheckOfAnOldCopyIsNoVote(t *testing.T) {
	for name, keyCount := range map[string]int{"one key": 1, "batch": keyindex.MinBatchLookups} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, Options{MaxLogBodyBytes: 1 << 10, CacheBytes: 1}, func(t *testing.T, h *harness) {
				var keys []string
				for _, item := range h.applyObjects(keyCount, tileSize) {
					keys = append(keys, item.Key)
				}
				path := h.getBodyPath(h.lookup(keys[0]).Location)
				require.NoError(t, h.Close())
				require.NoError(t, h.disk.Remove(path))
				h.open(h.disk)
				synctest.Wait()

				var blocksNextRead atomic.Bool
				syncResumed, readResumed, checked := make(chan struct{}), make(chan struct{}), make(chan error)
				h.replaceFile(path, nil)
				h.inject(func(operation errorfs.Op) error {
					if isLogSync(operation) {
						<-syncResumed
					} else if operation.Kind == errorfs.OpFileReadAt && keyindex.IsTable(operation.Path) && blocksNextRead.Swap(false) {
						<-readResumed
					}
					return nil
				})
				go func() { checked <- h.checkBodyDisk(h.bodyDirectories[0]) }()
				synctest.Wait()
				blocksNextRead.Store(true)
				isVote := make(chan bool, keyCount)
				go func() {
					assert.NoError(t, h.LookupAll(keys, func(index int, e *replica.LocalEntry) {
						if index == 0 {
							isVote <- e.IsVote()
						}
					}))
				}()
				synctest.Wait()
				assert.False(t, blocksNextRead.Swap(false), "the lookup has read no table")
				close(syncResumed)
				assert.NoError(t, <-checked)
				close(readResumed)
				require.False(t, <-isVote)
			})
		})
	}
}
