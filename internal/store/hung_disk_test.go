package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
)

// hangFirstDisk blocks the operations on /disk0 for an hour. A frozen file system blocks only those that write.
func (h *harness) hangFirstDisk(isFrozen bool) (resume func()) {
	resume = h.blockOperations(func(operation errorfs.Op) bool {
		return strings.HasPrefix(operation.Path, "/disk0") && (!isFrozen || operation.Kind.ReadOrWrite() == errorfs.OpIsWrite)
	})
	time.AfterFunc(time.Hour, resume)
	return resume
}

func TestBlobsAvoidADiskThatHangsOnWrites(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		defer h.hangFirstDisk(true)()
		id := record.BlobID{100}
		for h.getPreferredDisk(id) != "/disk0" {
			id[0]++
		}
		go func() { _, _ = h.WriteBlob(background, &replica.WriteBlobRequest{ID: id, Last: true}) }()
		for range 5 {
			time.Sleep(time.Second)
			h.getStatus()
		}
		require.Empty(t, h.applyScans(20)["disk0"])
	})
}

func TestDiskThatHangsOnLookupsStopsNoBlobWorkOfOtherDisks(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scans := h.applyScans(20)
		deleted, lost := scans["disk1"][0], scans["disk2"][0]
		deletedPath, lostPath := h.findBlobPath(deleted.Blobs[0].ID), h.findBlobPath(lost.Blobs[0].ID)
		resume := h.hangFirstDisk(false)
		defer resume()
		h.apply(makeTombstone(deleted.Key, 100))
		require.NoError(t, h.disk.Remove(lostPath))
		time.Sleep(2 * time.Minute)
		_, err := h.disk.Stat(deletedPath)
		require.Error(t, err)
		require.True(t, h.lookup(lost.Key).Damaged)
		require.False(t, h.lookup(scans["disk0"][0].Key).IsVote())
		h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)

		resume()
		time.Sleep(3 * time.Minute)
		h.requireContent(scans["disk0"][0], getBlobContent(scans["disk0"][0].Blobs[0]))
	})
}

func TestStartDoesNotWaitForOneHungDisk(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, tileSize)
		h.kill()
		resume, started := h.hangFirstDisk(true), time.Now()
		defer resume()
		h.open(h.disk)
		require.Less(t, time.Since(started), time.Minute)
		time.Sleep(5 * time.Minute)
		h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)
		resume()
		time.Sleep(2 * time.Minute)
		h.requireStored(items...)
	})
}

func TestStartDoesNotWaitForADiskThatHangsOnLookups(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, tileSize)
		h.kill()
		resume, started := h.hangFirstDisk(false), time.Now()
		defer resume()
		h.open(h.disk)
		require.Less(t, time.Since(started), 30*time.Second)
		h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)
		resume()
		time.Sleep(2 * time.Minute)
		h.requireStored(items...)
	})
}

func TestStartDoesNotWaitForADiskThatHangsInItsBlobDirectory(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"list": errorfs.OpList, "stat": errorfs.OpStat, "open": errorfs.OpOpen} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				scans := h.applyScans(20)
				h.kill()
				resume, started := h.blockOperations(func(operation errorfs.Op) bool {
					return operation.Kind == kind && strings.HasPrefix(operation.Path, "/disk0/"+bodies.BlobsName)
				}), time.Now()
				defer resume()
				time.AfterFunc(time.Hour, resume)
				h.open(h.disk)
				require.Less(t, time.Since(started), 30*time.Second)
				time.Sleep(5 * time.Minute)
				h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)
				require.False(t, h.lookup(scans["disk0"][0].Key).IsVote())
				require.True(t, h.lookup(scans["disk1"][0].Key).IsVote())
				resume()
				time.Sleep(2 * time.Minute)
				require.True(t, h.lookup(scans["disk0"][0].Key).IsVote())
			})
		})
	}
}

func TestStartDoesNotWaitForADiskThatHangsInTheCheckOfAnOldCopy(t *testing.T) {
	// The mount has made the first stat of each file.
	for name, hang := range map[string]struct {
		kind        errorfs.OpKind
		passedCount int64
	}{"stat": {errorfs.OpStat, 1}, "open": {errorfs.OpOpen, 0}, "read": {errorfs.OpFileReadAt, 0}} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				items := h.applyObjects(30, tileSize)
				path := h.listBodyFiles("/disk0")[0]
				time.Sleep(time.Second) // The first check of the disk writes its generation.
				h.kill()
				require.NoError(t, h.disk.Remove("/disk0/BODY-GENERATION"))
				var operationCount atomic.Int64
				resume, started := h.blockOperations(func(operation errorfs.Op) bool {
					return operation.Kind == hang.kind && operation.Path == path && operationCount.Add(1) > hang.passedCount
				}), time.Now()
				defer resume()
				time.AfterFunc(time.Hour, resume)
				h.open(h.disk)
				require.Less(t, time.Since(started), 30*time.Second)
				time.Sleep(5 * time.Minute)
				h.requireStates(replica.DiskMissing, replica.DiskOK, replica.DiskOK)
				resume()
				time.Sleep(2 * time.Minute)
				h.requireStored(items...)
			})
		})
	}
}

func TestStartWaitsForSlowDisksConcurrently(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		items := h.applyObjects(30, tileSize)
		h.applyScans(20)
		h.kill()
		const syncDuration = 15 * time.Second
		h.inject(func(operation errorfs.Op) error {
			if isSync(operation) && strings.HasSuffix(operation.Path, bodies.BlobsName) {
				time.Sleep(syncDuration)
			}
			return nil
		})
		started := time.Now()
		h.open(h.disk)
		h.inject(nil)
		require.GreaterOrEqual(t, time.Since(started), syncDuration)
		require.Less(t, time.Since(started), 2*syncDuration)
		h.requireStored(items...)
	})
}

func TestCloseDoesNotWaitForAHungDisk(t *testing.T) {
	for _, path := range []string{"/disk0", "/data"} {
		t.Run(path, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				h.applyObjects(30, tileSize)
				resume := h.blockOperations(func(operation errorfs.Op) bool { return strings.HasPrefix(operation.Path, path) })
				defer time.AfterFunc(time.Hour, resume).Stop()
				time.Sleep(2 * time.Minute)
				started := time.Now()
				assert.ErrorContains(t, h.Close(), "has not returned")
				assert.Less(t, time.Since(started), time.Minute)
				resume()
				time.Sleep(time.Minute) // The goroutines of the store end.
			})
		})
	}
}
