package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/blobs"
	"plenum/internal/store/filecache"
	"plenum/internal/store/schema"
)

const chunkSize = replica.BlobChunkSize

func (h *harness) listBlobNames(path string) []string {
	names, err := h.disk.List(path)
	require.NoError(h.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return name == "GENERATION" })
}

func (h *harness) countBlobFiles() int {
	return len(h.listBlobNames(h.directory.GetPath(blobs.DirectoryName)))
}

func (h *harness) readBlobRange(id record.BlobID, offset, length int64, buffer *[]byte) ([]byte, error) {
	request := &replica.ReadBlobRequest{ID: id, Offset: offset, Length: length}
	return h.blobs.Read(h.running, request, filecache.BufferedRead, buffer)
}

func TestBlobRangesMatchContent(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		var buffer []byte
		for index, size := range []int64{0, 1, schema.BlockSize, schema.BlockSize + 1, chunkSize, 2*chunkSize + 5} {
			blob := h.writeBlob(byte(index), size)
			content := getBlobContent(blob)
			for _, offset := range []int64{0, 1, schema.BlockSize - 1, chunkSize - 1, chunkSize, chunkSize + 77, size} {
				for _, length := range []int64{0, 1, 2, schema.BlockSize, chunkSize} {
					data, err := h.readBlobRange(blob.ID, offset, length, &buffer)
					if offset+length > size {
						require.ErrorContains(t, err, "outside")
						require.NotErrorIs(t, err, replica.ErrDamaged)
					} else {
						require.NoError(t, err)
						require.True(t, bytes.Equal(content[offset:offset+length], data), "size %d, offset %d, length %d", size, offset, length)
					}
				}
			}
		}
	})
}

func TestBlobChunksMayRepeatButLeaveNoGap(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		blob := record.Blob{ID: record.BlobID{1}, Size: 2 * chunkSize}
		content := getBlobContent(blob)
		write := func(start, end int64, last bool) error {
			_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Offset: start, Last: last, Data: content[start:end]})
			return err
		}
		require.ErrorContains(t, write(0, 5, false), "not a chunk")
		require.ErrorIs(t, write(chunkSize, 2*chunkSize, false), replica.ErrGone)
		for _, start := range []int64{0, chunkSize, 0} {
			require.NoError(t, write(start, start+chunkSize, false))
		}
		_, err := h.ReadBlob(background, &replica.ReadBlobRequest{ID: blob.ID, Length: 1})
		require.ErrorIs(t, err, replica.ErrGone)
		item := makeBlobObject("o", 1, blob)
		require.Equal(t, replica.ApplyResult{Outcome: replica.BlobsMissing, MissingBlobs: item.Blobs}, h.apply(item))
		require.NoError(t, write(chunkSize, 2*chunkSize, true))
		require.NoError(t, write(2*chunkSize, 2*chunkSize, true))
		h.crash()
		require.Equal(t, replica.Stored, h.apply(item).Outcome)
		require.Empty(t, h.verify().Problems)
	})
}

func TestBlobLivesWhileReferencedOrPinned(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		blob := h.writeBlob(1, 100)
		time.Sleep(50 * time.Minute)
		require.Equal(t, replica.Stored, h.apply(makeBlobObject("part", 1, blob), makeBlobObject("o", 2, blob, blob)).Outcome)
		h.apply(makeTombstone("part", 3))
		time.Sleep(2 * time.Hour)
		require.Zero(t, h.blobs.GetUsage().TrackedCount, "a referenced blob takes no memory")
		release := h.PinBlobs([]record.Blob{blob})
		h.apply(makeTombstone("o", 4))
		time.Sleep(time.Minute)
		require.Equal(t, 1, h.countBlobFiles())
		release()
		time.Sleep(30 * time.Second)
		require.Zero(t, h.countBlobFiles())
		require.Equal(t, replica.BlobsMissing, h.apply(makeBlobObject("o", 5, blob)).Outcome)
	})
}

func TestUnreferencedBlobsExpire(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.writeBlob(3, 100)
		h.crash()
		time.Sleep(59 * time.Minute)
		require.Equal(t, 1, h.countBlobFiles())
		time.Sleep(2 * time.Minute)
		require.Zero(t, h.countBlobFiles())

		h.writeBlob(1, 100)
		_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: record.BlobID{2}, Data: make([]byte, chunkSize)})
		require.NoError(t, err)
		time.Sleep(10 * time.Minute)
		require.Equal(t, 2, h.countBlobFiles())
		h.disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
		time.Sleep(time.Minute)
		require.Equal(t, 1, h.countBlobFiles(), "a full disk drops the incomplete blob")
		time.Sleep(time.Hour)
		require.Zero(t, h.countBlobFiles())
	})
}

func TestDamagedBlobMarksItsRecordsAndIsReplaced(t *testing.T) {
	storedChunkSize := schema.GetStoredSize(chunkSize)
	for name, damage := range map[string]func(h *harness, path string){
		"flipped bit": func(h *harness, path string) { h.flipBit(path, storedChunkSize) },
		"truncated":   func(h *harness, path string) { h.replaceFile(path, h.readFile(path)[:storedChunkSize]) },
		"missing":     func(h *harness, path string) { require.NoError(h.t, h.disk.Remove(path)) },
	} {
		for _, detection := range []string{"read", "check"} {
			t.Run(name+" found by "+detection, func(t *testing.T) {
				runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
					blob := h.writeBlob(1, chunkSize+100)
					items := []replica.Item{makeBlobObject("oa", 1, blob), makeBlobObject("ob", 2, blob)}
					h.apply(items...)
					damage(h, h.findBlobPath(blob.ID))
					switch {
					case detection == "read":
						_, err := h.readBlobRange(blob.ID, chunkSize, 100, new([]byte))
						require.ErrorIs(t, err, replica.ErrDamaged)
					case name == "flipped bit":
						h.scrub()
					default:
						time.Sleep(time.Minute + time.Second)
					}
					require.Len(t, h.listDamage(), 2)
					if name != "missing" {
						_, err := h.readBlobRange(blob.ID, 0, 100, new([]byte))
						require.NoError(t, err, "intact chunks stay readable")
					}
					require.Equal(t, []record.Blob{blob}, h.apply(items...).MissingBlobs)
					h.writeBlob(1, blob.Size)
					h.apply(items...)
					require.Empty(t, h.verify().Problems)
					require.Equal(t, 1, h.countBlobFiles())
				})
			})
		}
	}
}
