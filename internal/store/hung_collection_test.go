package store

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The collector of /disk1 looks for a blob on every disk, and is the first to meet the hang of /disk0.
func TestBlobCollectionThatMeetsAHungDiskContinuesOnItsOwnDisk(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scans := h.applyScans(20)["disk1"]
		firstName, secondPath := filepath.Base(h.findBlobPath(scans[0].Blobs[0].ID)), h.findBlobPath(scans[1].Blobs[0].ID)
		time.Sleep(time.Minute)
		var isHung atomic.Bool
		defer h.blockOperations(func(operation errorfs.Op) bool {
			isFirstDisk := strings.HasPrefix(operation.Path, "/disk0")
			if isFirstDisk && strings.Contains(operation.Path, firstName) {
				isHung.Store(true)
			}
			return isFirstDisk && isHung.Load()
		})()
		h.apply(makeTombstone(scans[0].Key, 100))
		time.Sleep(2 * time.Minute)
		require.True(t, isHung.Load())
		h.apply(makeTombstone(scans[1].Key, 101))
		time.Sleep(5 * time.Minute)
		_, err := h.disk.Stat(secondPath)
		require.Error(t, err)
	})
}
