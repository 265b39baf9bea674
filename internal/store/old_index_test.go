package store

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// moveBody stores the body of item again under the same version, as a repair does, and frees its old range.
func (h *harness) moveBody(item replica.Item) {
	require.NoError(h.t, h.markDamaged(background, []schema.Entry{schema.Entry(*h.lookup(item.Key))}))
	h.apply(item)
	require.NoError(h.t, h.reclaimBodies(background))
}

func TestRestoredDataDirectoryDoesNotVoteForFreedBodies(t *testing.T) {
	for name, isMountedLater := range map[string]bool{"at start": false, "after a later mount": true} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				items := h.applyObjects(30, tileSize)
				backup, diskPath := h.cloneDisk(), h.disk.PathDir(h.getBodyPath(h.lookup(items[29].Key).Location))
				h.restart() // Only the holes of a closed file are synced.
				h.moveBody(items[29])
				h.kill()
				current := h.cloneDisk()
				h.restoreDirectory(backup, "/data")
				if isMountedLater {
					h.restoreDirectory(nil, diskPath)
				}
				h.open(h.disk)
				if isMountedLater {
					time.Sleep(time.Second)
					h.restoreDirectory(current, diskPath)
					time.Sleep(2 * time.Minute)
				}
				require.True(t, h.lookup(items[29].Key).Damaged)
				h.requireStored(items[:29]...)
			})
		})
	}
}

func TestRestoredDataDirectoryDoesNotVoteForABodyFileOfAnotherHistory(t *testing.T) {
	runStoreTest(t, bodyDiskLayouts["body disk"].options, func(t *testing.T, h *harness) {
		h.apply(makeObject("ocommon", 1, tileSize))
		writeAfterRestart := func(item replica.Item) replica.Location {
			h.restart()
			time.Sleep(time.Second)
			h.apply(item)
			return h.lookup(item.Key).Location
		}
		fullBackup, abandoned := h.cloneDisk(), makeObject("oabandoned", 2, tileSize)
		location := writeAfterRestart(abandoned)
		dataBackup := h.cloneDisk()
		h.disk = fullBackup
		require.Equal(t, location, writeAfterRestart(makeObject("oother", 3, tileSize)))
		h.kill()
		h.restoreDirectory(dataBackup, "/data")
		h.open(h.disk)
		require.True(t, h.lookup(abandoned.Key).Damaged)
		require.False(t, h.lookup("ocommon").Damaged)
	})
}

func TestRestoredDataDirectoryFindsTheHolesOfARealFileSystem(t *testing.T) {
	t.Parallel()
	options, _ := makeLinkedOptions(t)
	options.BodyDirectories, options.BodyFileBytes = []string{t.TempDir()}, 1<<20
	h, backupPath := openRealDirectory(t, options), t.TempDir()
	items := h.applyObjects(9, tileSize)
	location := h.lookup(items[0].Key).Location
	require.NoError(t, h.Close())
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(options.Directory)))
	h = openRealDirectory(t, options)
	for index := 1; index < len(items); index += 3 {
		h.moveBody(items[index])
	}
	require.NoError(t, h.Close())
	options.Directory = backupPath
	h = openRealDirectory(t, options)
	for index, item := range items {
		require.Equal(t, index%3 == 1, h.lookup(item.Key).Damaged, item.Key)
	}

	// A file of the same name with other content has no holes.
	require.NoError(t, h.Close())
	path := fmt.Sprintf("%s/%010d.body", options.BodyDirectories[0], uint32(location.File))
	require.NoError(t, os.WriteFile(path, makeBytes(1, 1<<20), 0o600))
	require.NoError(t, os.Remove(options.BodyDirectories[0]+"/BODY-GENERATION"))
	require.Len(t, openRealDirectory(t, options).listDamage(), len(items))
}

func TestStartAfterAPowerLossReadsNoBodyFile(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		h.moveBody(h.applyObjects(30, tileSize)[5])
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".body") {
				t.Error("the start has read", operation.Path)
			}
			return nil
		})
		h.crash()
		time.Sleep(2 * time.Minute)
	})
}

func TestRestoredDataDirectoryChecksAKeptDefaultDirectory(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		items := h.applyObjects(3, tileSize)
		backup := h.cloneDisk()
		h.restart()
		h.moveBody(items[1])
		h.kill()
		current := h.cloneDisk()
		h.restoreDirectory(backup, "/data")
		h.restoreDirectory(current, "/data/bodies")
		h.open(h.disk)
		require.True(t, h.lookup(items[1].Key).Damaged)
		h.requireStored(items[0], items[2])
	})
}

func TestRestoredDataDirectoryChecksACopyOfADiskThatHasLostItsHoles(t *testing.T) {
	t.Parallel()
	options, _ := makeLinkedOptions(t)
	options.BodyDirectories = []string{t.TempDir()}
	h, backupPath, copyPath := openRealDirectory(t, options), t.TempDir(), t.TempDir()
	items := h.applyObjects(3, tileSize)
	require.NoError(t, h.Close())
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(options.Directory)))
	h = openRealDirectory(t, options)
	h.moveBody(items[1])
	require.NoError(t, h.Close())
	runProgram(t, "cp", "-r", "--sparse=never", options.BodyDirectories[0]+"/.", copyPath)
	options.Directory, options.BodyDirectories = backupPath, []string{copyPath}
	require.Len(t, openRealDirectory(t, options).listDamage(), 1)
}
