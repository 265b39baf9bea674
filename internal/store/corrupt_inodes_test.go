package store

import (
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func (h *harness) listRegularFiles(directory string) (paths []string) {
	names, err := h.disk.List(directory)
	require.NoError(h.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		child := path.Join(directory, name)
		info, err := h.disk.Stat(child)
		require.NoError(h.t, err)
		if info.IsDir() {
			paths = append(paths, h.listRegularFiles(child)...)
		} else {
			paths = append(paths, child)
		}
	}
	return paths
}

func (h *harness) failFile(filePath string, errno syscall.Errno) {
	var renameCount atomic.Int64
	h.inject(func(operation errorfs.Op) error {
		// errorfs omits the target of a rename, which is filePath at the first attempt.
		isRenamedOnto := operation.Kind == errorfs.OpRename &&
			(operation.Path == filePath+".partial" || operation.Path == filePath+".tmp")
		// It omits the target of a link too, so the links of all ingested tables fail.
		isLinkedOnto := operation.Kind == errorfs.OpLink && strings.HasSuffix(filePath, ".sst")
		if operation.Path == filePath || isLinkedOnto || isRenamedOnto && renameCount.Add(1)%2 == 1 {
			return &fs.PathError{Op: "access", Path: filePath, Err: errno}
		}
		return nil
	})
}

func TestStoreOpensAndIsRepairedWithAnyOneCorruptInode(t *testing.T) {
	for name, layout := range bodyDiskLayouts {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, layout.options, func(t *testing.T, h *harness) {
				items := append(h.applyObjects(12, tileSize), makeObject("osmall", 50, 1000))
				scan := makeBlobObject("oscan", 51, h.writeBlob(1, 3000))
				h.apply(items[12], scan)
				require.NoError(t, h.Close())
				intact := h.cloneDisk()
				for _, corruptPath := range h.listRegularFiles("/") {
					if strings.HasSuffix(corruptPath, "IDENTITY") {
						continue // Without it, the directory could belong to any member.
					}
					t.Log(corruptPath)
					h.failFile(corruptPath, syscall.EUCLEAN)
					h.disk, h.options.Witness = intact, NewMemoryWitness()
					h.open(h.cloneDisk())
					h.vote()
					h.scrub()
					h.writeBlob(1, scan.Size)
					h.apply(scan, makeBlobObject("olater", 52, h.writeBlob(2, 3000)), makeObject("otile", 53, tileSize))
					h.apply(items...)
					h.restart()
					time.Sleep(2 * time.Minute)
					h.scrub()
					h.requireDamaged(nil, items)
					h.requireContent(scan, getBlobContent(scan.Blobs[0]))
					h.requireStates(replica.DiskOK)
					require.NoError(t, h.Close())
				}
			})
		})
	}
}

func TestScrubReportsAnUnreadableFileAndContinues(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		items := h.applyObjects(20, tileSize)
		h.corruptBody(items[19].Key, 0)
		h.failFile(h.getBodyPath(h.lookup(items[0].Key).Location), syscall.EACCES)
		_, err := h.ScrubNext(background, 1<<30)
		require.ErrorIs(t, err, syscall.EACCES)
		require.True(t, h.lookup(items[19].Key).Damaged)
	})
}
