package store

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

func TestDiskThatHangsInStatfsStopsNoWriteToOtherDisks(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		resume := h.blockOperations(func(operation errorfs.Op) bool { return strings.HasPrefix(operation.Path, "/disk0") })
		defer resume()
		time.AfterFunc(time.Hour, resume)
		time.Sleep(time.Second)
		started := time.Now()
		h.requireStored(h.applyObjects(20, tileSize)...)
		for _, scans := range h.applyScans(20) {
			for _, scan := range scans {
				h.requireContent(scan, getBlobContent(scan.Blobs[0]))
			}
		}
		require.Zero(t, h.getStatus().DamagedCount)
		require.Less(t, time.Since(started), time.Second)

		time.Sleep(time.Hour)
		for index := range uint64(3) {
			h.apply(makeObject(fmt.Sprint("olater", index), 100+index, tileSize))
		}
		require.NotEmpty(t, h.listBodyFiles("/disk0"))
	})
}

func TestOnlyDiskTakesWritesWhileItsStatfsHangs(t *testing.T) {
	runStoreTest(t, bodyDiskLayouts["body disk"].options, func(t *testing.T, h *harness) {
		defer h.blockOperations(func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpGetDiskUsage && operation.Path == "/disk0"
		})()
		h.requireStored(h.applyObjects(2, tileSize)...)
		require.NotEmpty(t, h.listBodyFiles("/disk0"))
		require.Len(t, h.applyScans(2)["disk0"], 2)
	})
}

func TestManyReadersOfOneBadSectorDoNotFailItsDisk(t *testing.T) {
	const readerCount = 32
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		intact, large := h.applyObjects(30, tileSize), makeObject("olarge", 100, readerCount*schema.BlockSize)
		h.apply(large)
		found := h.lookup(large.Key)
		path := h.getBodyPath(found.Location)
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && operation.Offset >= found.Location.Offset {
				return syscall.EIO
			}
			return nil
		})
		var readers sync.WaitGroup
		for index := range int64(readerCount) {
			readers.Go(func() {
				offset := index * schema.BlockSize // Each range includes the last block.
				_, err := h.readRange(found, offset, large.Size-offset)
				assert.ErrorIs(t, err, replica.ErrDamaged)
			})
		}
		readers.Wait()
		h.requireStates(replica.DiskOK, replica.DiskOK, replica.DiskOK)
		h.requireDamaged([]replica.Item{large}, intact)
	})
}

// The race detector checks that a status, which holds no reference to the store, starts nothing that Close awaits.
func TestStatusIsAvailableDuringClose(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for range 500 {
					status, err := h.GetStatus(t.Context(), &replica.StatusRequest{})
					assert.NoError(t, err)
					assert.Len(t, status.Disks, 3)
				}
			})
		}
		require.NoError(t, h.Close())
		readers.Wait()
	})
}
