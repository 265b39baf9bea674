package store

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/datadir"
)

// applyScans writes records of one blob each, and returns them by the top directory of that blob.
func (h *harness) applyScans(count byte) map[string][]replica.Item {
	scans := map[string][]replica.Item{}
	for id := range count {
		item := makeBlobObject(fmt.Sprint("oscan", id), uint64(1+id), h.writeBlob(id, 3000))
		require.Equal(h.t, replica.Stored, h.apply(item).Outcome)
		directory := strings.Split(h.findBlobPath(item.Blobs[0].ID), "/")[1]
		scans[directory] = append(scans[directory], item)
	}
	return scans
}

func (h *harness) requireScans(scans map[string][]replica.Item) {
	for _, items := range scans {
		for _, item := range items {
			require.False(h.t, h.lookup(item.Key).Damaged)
			content, err := h.readBlobRange(item.Blobs[0].ID, 0, item.Size, new([]byte))
			require.NoError(h.t, err)
			require.Equal(h.t, getBlobContent(item.Blobs[0]), content)
		}
	}
	require.Empty(h.t, h.verify().Problems)
}

func TestBlobsAreSpreadOverBodyDisksAndCollectedThere(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scans := h.applyScans(30)
		require.Len(t, scans, 3)
		require.Empty(t, scans["data"])
		h.writeBlob(100, 3000) // No record refers to it.
		h.crash()
		h.requireScans(scans)
		for id := range 30 {
			h.apply(makeTombstone(fmt.Sprint("oscan", id), uint64(100+id)))
		}
		time.Sleep(2 * time.Hour)
		for _, directory := range threeDisks.BodyDirectories {
			names := h.listBlobNames(directory + "/" + bodies.BlobsName)
			require.Empty(t, names)
		}
	})
}

func TestBlobsInTheDataDirectoryStayWhenDisksAreAdded(t *testing.T) {
	runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
		scans := h.applyScans(3)
		h.kill()
		h.restoreDirectory(nil, "/disk0")
		h.options.BodyDirectories = []string{"/disk0"}
		h.open(h.disk)
		time.Sleep(2 * time.Hour)
		h.requireScans(scans)
		require.Equal(t, 3, h.countBlobFiles())
	})
}

func TestBlobsOfAnAbsentDiskAreDamagedUntilItReturns(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scans := h.applyScans(30)
		corrupt := scans["disk0"][0].Blobs[0]
		h.flipBit(h.findBlobPath(corrupt.ID), 0)
		h.scrub()
		mounted := h.cloneDisk()
		h.restoreDirectory(nil, "/disk1")
		h.restart()
		time.Sleep(time.Second)
		require.EqualValues(t, 1+len(scans["disk1"]), h.getStatus().DamagedCount)
		h.restoreDirectory(mounted, "/disk1")
		time.Sleep(3 * time.Minute)
		require.Equal(t, []record.KeyVersion{scans["disk0"][0].KeyVersion()}, h.listDamage())
		h.writeBlob(corrupt.ID[0], corrupt.Size)
		h.apply(scans["disk0"][0])
		h.requireScans(scans)
	})
}

func TestBlobErrorFailsOnlyItsDisk(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{
		"write": errorfs.OpFileWriteAt, "sync": errorfs.OpFileSyncData, "rename": errorfs.OpRename,
	} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				scans, blob := h.applyScans(30), record.Blob{ID: record.BlobID{100}, Size: 3000}
				failing := h.getPreferredDisk(blob.ID)
				h.failDirectory(failing, func(operation errorfs.Op) bool { return operation.Kind == kind })
				_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Last: true, Data: getBlobContent(blob)})
				require.ErrorIs(t, err, replica.ErrGone)
				require.Equal(t, replica.Stored, h.apply(makeBlobObject("onew", 100, h.writeBlob(100, blob.Size))).Outcome)
				time.Sleep(2 * time.Minute)
				require.Len(t, h.listDamage(), len(scans[failing[1:]]))
				for _, item := range scans[failing[1:]] {
					h.writeBlob(item.Blobs[0].ID[0], item.Size)
					require.Equal(t, replica.Stored, h.apply(item).Outcome)
				}
				h.requireScans(scans)
			})
		})
	}
}

// nearlyFullFS gives one body directory availableBytes above its reserve, less its blob files.
type nearlyFullFS struct {
	vfs.FS
	path           string
	availableBytes uint64
}

func (f nearlyFullFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}
	if path != f.path {
		return usage, nil
	}
	usage.AvailBytes = datadir.MaxDefaultReserve + f.availableBytes
	names, _ := f.List(f.PathJoin(path, bodies.BlobsName))
	for _, name := range names {
		if info, err := f.Stat(f.PathJoin(path, bodies.BlobsName, name)); err == nil {
			usage.AvailBytes -= uint64(info.Size())
		}
	}
	return usage, nil
}

// Each attempt removes the partial file of the one before, so it would select the same disk again.
func TestBlobSkipsANearlyFullDisk(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		first := h.getPreferredDisk(record.BlobID{1})
		h.kill()
		h.options.FS = nearlyFullFS{h.options.FS, first, replica.BlobChunkSize / 2}
		var err error
		h.Store, err = Open(h.options)
		require.NoError(t, err)
		item := makeBlobObject("oscan", 1, h.writeBlob(1, 2*replica.BlobChunkSize))
		require.Equal(t, replica.Stored, h.apply(item).Outcome)
	})
}

func TestBlobsOfAFailedDiskAreLostAtOnceAndNeedNoMarks(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		scans := h.applyScans(30)
		lost := scans["disk1"]
		multipart := makeBlobObject("omultipart", 50, scans["disk0"][0].Blobs[0], lost[0].Blobs[0])
		h.apply(multipart)
		lost = append(lost, multipart)
		synctest.Wait()
		queries := h.makeMatchingQueries(lost)
		h.failDirectory("/disk1", isSync)
		for index := range uint64(3) {
			h.apply(makeObject(fmt.Sprint("otile", index), 100+index, tileSize))
		}
		commitCount := h.GetMetrics().Commits
		for range 2 {
			h.requireStates(replica.DiskOK, replica.DiskFailed, replica.DiskOK)
			require.EqualValues(t, len(lost), h.getStatus().Disks[1].LostRecordCount)
			require.EqualValues(t, len(lost), h.getStatus().DamagedCount)
			require.Len(t, h.listDamage(), len(lost))
			h.requireNoVotes(queries)
			time.Sleep(time.Hour)
		}
		require.Equal(t, commitCount, h.GetMetrics().Commits)

		for _, item := range scans["disk1"] {
			h.writeBlob(item.Blobs[0].ID[0], item.Size)
		}
		h.apply(lost...)
		require.Zero(t, h.getStatus().DamagedCount)
		h.inject(nil)
		h.requireScans(scans)
		h.requireCompleteRebuild()
	})
}

func TestDiskWithHungWritesDelaysNoDeletionOfBlobsElsewhere(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		h.applyScans(30)
		defer h.blockOperations(func(operation errorfs.Op) bool {
			return isOnDisk0(operation) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
		})()
		for id := range 30 {
			h.apply(makeTombstone(fmt.Sprint("oscan", id), uint64(100+id)))
		}
		time.Sleep(time.Minute)
		for _, directory := range threeDisks.BodyDirectories {
			names := h.listBlobNames(directory + "/" + bodies.BlobsName)
			require.Equal(t, directory != "/disk0", len(names) == 0, directory)
		}
	})
}
