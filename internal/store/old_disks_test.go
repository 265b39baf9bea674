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

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/filesystem"
)

const bodySequencePath = "/data/BODY-SEQUENCE"

// bodyDiskLayouts have one directory of body files and one of blobs.
var bodyDiskLayouts = map[string]struct {
	options            Options
	bodyPath, blobPath string
}{
	"default directory": {oneDisk, "/data/bodies", "/data/blobs"},
	"body disk":         {Options{MaxLogBodyBytes: 1 << 10, BodyDirectories: []string{"/disk0"}}, "/disk0", "/disk0"},
}

func TestOldCopyOfADeletedBodyFileDoesNotPassForANewOne(t *testing.T) {
	for layoutName, layout := range bodyDiskLayouts {
		for name, changeLimit := range map[string]func(*harness){
			"intact limit":  func(*harness) {},
			"missing limit": func(h *harness) { _ = h.disk.Remove(bodySequencePath) }, // As after an upgrade.
			"corrupt limit": func(h *harness) { h.replaceFile(bodySequencePath, makeBytes(1, 16)) },
		} {
			t.Run(layoutName+", "+name, func(t *testing.T) {
				runStoreTest(t, layout.options, func(t *testing.T, h *harness) {
					h.apply(makeObject("odeleted", 1, tileSize))
					oldCopy := h.cloneDisk()
					h.apply(makeTombstone("odeleted", 2))
					h.restart()
					time.Sleep(time.Minute)
					require.Empty(t, h.listBodyFiles(layout.bodyPath))
					require.NoError(t, h.Flush(background))
					require.NoError(t, filesystem.SyncDirectory(h.disk, layout.bodyPath)) // The deletion survives the crash.
					changeLimit(h)
					require.NoError(t, filesystem.SyncDirectory(h.disk, "/data"))
					h.crash()
					item := makeObject("oacknowledged", 3, tileSize)
					h.apply(item)

					h.kill()
					h.restoreDirectory(oldCopy, layout.bodyPath)
					h.open(h.disk)
					require.False(t, h.lookup(item.Key).IsVote())
					h.requireDamaged([]replica.Item{item}, nil)
					h.repairAll([]replica.Item{item})
					h.requireNoDeadBodies()
				})
			})
		}
	}
}

func TestBodyGoesToTheLogWhileNoFileNumberCanBeReserved(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		h.failDirectory(bodySequencePath, isSync)
		h.requireStored(h.applyObjects(2, tileSize)...)
		require.Empty(t, h.listBodyFiles(threeDisks.BodyDirectories...))
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		h.inject(nil)
		h.apply(makeObject("olater", 100, tileSize))
		require.Len(t, h.listBodyFiles(threeDisks.BodyDirectories...), 1)
	})
}

func TestBlobThatAnOldCopyLacksIsNoVoteAtStart(t *testing.T) {
	for name, layout := range bodyDiskLayouts {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, layout.options, func(t *testing.T, h *harness) {
				h.apply(makeBlobObject("oearly", 1, h.writeBlob(1, 3000)))
				oldCopy := h.cloneDisk()
				h.apply(makeBlobObject("olate", 2, h.writeBlob(2, 3000)))
				h.kill()
				h.restoreDirectory(oldCopy, layout.blobPath)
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

func TestBlobThatAnOldCopyLacksIsNoVoteAfterALaterMount(t *testing.T) {
	for _, listError := range []error{nil, syscall.ENOMEM} {
		t.Run(fmt.Sprint("listing error ", listError), func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				early := h.applyScans(15)["disk0"]
				oldCopy := h.cloneDisk()
				late := h.applyScans(45)["disk0"][len(early):]
				require.NotEmpty(t, early)
				require.NotEmpty(t, late)
				directory := h.bodyDirectories[1]
				h.restoreDirectory(nil, "/disk0")
				require.NoError(t, h.checkBodyDisk(directory))
				synctest.Wait()

				h.inject(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpList && operation.Path == "/disk0/disk-blobs" {
						return listError
					}
					return nil
				})
				h.restoreDirectory(oldCopy, "/disk0")
				require.NoError(t, h.checkBodyDisk(directory))
				for second := range 300 {
					if second == 150 {
						h.inject(nil)
					}
					for _, item := range late {
						require.False(t, h.lookup(item.Key).IsVote(), "%d s after the mount", second)
					}
					time.Sleep(time.Second)
				}
				for _, item := range early {
					require.True(t, h.lookup(item.Key).IsVote())
				}
				require.Len(t, h.listDamage(), len(late))
			})
		})
	}
}

func TestOpenTakesOneListingOfEachBlobDirectory(t *testing.T) {
	const listDuration = 5 * time.Second
	for name, layout := range bodyDiskLayouts {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, layout.options, func(t *testing.T, h *harness) {
				h.applyScans(5)
				var directories sync.Map
				var directoryCount atomic.Int64
				h.inject(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpList && strings.HasSuffix(operation.Path, "blobs") {
						if _, isRepeated := directories.LoadOrStore(operation.Path, nil); !isRepeated {
							directoryCount.Add(1)
						}
						time.Sleep(listDuration)
					}
					return nil
				})
				started := time.Now()
				h.crash()
				require.True(t, h.lookup("oscan4").IsVote())
				require.Less(t, time.Since(started), time.Duration(directoryCount.Load())*listDuration+time.Second)
			})
		})
	}
}

func (h *harness) delayBodyFileStats(delay time.Duration) {
	h.inject(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpStat && strings.HasSuffix(operation.Path, ".body") {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestOpenChecksBodyFilesConcurrently(t *testing.T) {
	runStoreTest(t, Options{MaxLogBodyBytes: 1 << 10, BodyFileBytes: 1}, func(t *testing.T, h *harness) {
		items := h.applyObjects(200, tileSize)
		h.replaceFile(h.getBodyPath(h.lookup(items[0].Key).Location), nil)
		h.delayBodyFileStats(time.Millisecond)
		started := time.Now()
		h.restart()
		require.Less(t, time.Since(started), 100*time.Millisecond)
		h.requireDamaged(items[:1], items[1:])
	})
}

func TestOldCopyWithAllFileNamesIsNoVoteAtStart(t *testing.T) {
	runStoreTest(t, bodyDiskLayouts["body disk"].options, func(t *testing.T, h *harness) {
		intact, late := h.applyObjects(401, tileSize), makeObject("olate", 500, tileSize)
		oldCopy, paths := h.cloneDisk(), h.listBodyFiles("/disk0")
		h.apply(late)
		require.ElementsMatch(t, paths, h.listBodyFiles("/disk0"))
		h.kill()
		h.restoreDirectory(oldCopy, "/disk0")
		h.delayBodyFileStats(time.Millisecond)
		h.open(h.disk)
		h.requireDamaged([]replica.Item{late}, intact)
	})
}
