package repair_test

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// scrubAll runs a pass of the scrub on each member, and requires that it marks keys.
func (h *harness) scrubAll(keys ...string) {
	for member, node := range h.Nodes {
		_, err := node.GetStore().ScrubNext(h.t.Context(), 1<<40)
		require.NoError(h.t, err)
		for _, key := range keys {
			require.True(h.t, h.getEntry(member, key).Damaged, key)
		}
	}
}

func (h *harness) requireBlobContent(member int, blob record.Blob, expected []byte) {
	for offset := int64(0); offset < blob.Size; offset += replica.BlobChunkSize {
		request := &replica.ReadBlobRequest{ID: blob.ID, Offset: offset, Length: replica.BlobChunkSize}
		reply, err := h.Nodes[member].GetStore().ReadBlob(h.t.Context(), request)
		require.NoError(h.t, err)
		require.True(h.t, bytes.Equal(expected[offset:][:replica.BlobChunkSize], reply.Data))
	}
}

func TestMarksOfATransientReadErrorOnAllMembersAreCleared(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: size, ManualRepair: true}, func(t *testing.T, h *harness) {
				tile, scan := h.newItem("otile", bytes.Repeat([]byte("tile"), 10_000)), h.writeScan(h.getMembers(), "oscan", 1)
				h.write(h.getMembers(), tile)
				outageEnd := time.Now().Add(time.Minute)
				for _, node := range h.Nodes {
					node.SetDiskHook(func(operation errorfs.Op) error {
						isContent := strings.HasSuffix(operation.Path, ".body") || strings.Contains(operation.Path, "blobs/")
						if isContent && operation.Kind == errorfs.OpFileReadAt && time.Now().Before(outageEnd) {
							return syscall.EIO
						}
						return nil
					})
				}
				h.scrubAll(tile.Key, scan.Key)
				h.StartRepair()
				time.Sleep(time.Until(outageEnd) - time.Second)
				require.EqualValues(t, 2, h.Nodes[0].GetStatus().DamagedCount)
				time.Sleep(time.Minute)
				for member, node := range h.Nodes {
					require.Zero(t, node.GetStatus().DamagedCount)
					h.requireHeld(member, tile)
					h.requireBlobContent(member, scan.Blobs[0], scanChunk)
				}
			})
		})
	}
}

func TestScanIsRepairedExactlyIfEachChunkIsIntactOnSomeMember(t *testing.T) {
	// The scan has two parts of two chunks. Each member has one corrupt chunk.
	for name, corruptChunks := range map[string][2]int{"different parts": {0, 2}, "one part": {0, 1}, "one chunk": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{Size: 2, ManualRepair: true}, func(t *testing.T, h *harness) {
				const partSize = 2 * replica.BlobChunkSize
				getMarker := func(chunk int) []byte { return fmt.Appendf(nil, "<<chunk %d>>", chunk) }
				scan, content := h.newItem("oscan", nil), make([]byte, 2*partSize)
				scan.Size = 2 * partSize
				scan.Blobs = []record.Blob{{ID: record.BlobID{1}, Size: partSize}, {ID: record.BlobID{2}, Size: partSize}}
				for chunk := range 4 {
					data := content[chunk*replica.BlobChunkSize:][:replica.BlobChunkSize]
					copy(data, getMarker(chunk))
					for _, node := range h.Nodes {
						require.NoError(t, replica.WriteChunk(t.Context(), node.GetStore(), &replica.WriteBlobRequest{
							ID: scan.Blobs[chunk/2].ID, Offset: int64(chunk%2) * replica.BlobChunkSize, Last: chunk%2 == 1, Data: data,
						}))
					}
				}
				h.write(h.getMembers(), scan)
				for member, chunk := range corruptChunks {
					require.Equal(t, 1, h.Nodes[member].CorruptContent(getMarker(chunk)))
				}
				h.scrubAll(scan.Key)
				h.StartRepair()
				time.Sleep(time.Minute)
				for member := range h.Nodes {
					isLost := corruptChunks[0] == corruptChunks[1]
					require.Equal(t, isLost, h.getEntry(member, scan.Key).Damaged)
					h.requireBlobContent(member, scan.Blobs[1], content[partSize:])
					if !isLost {
						h.requireBlobContent(member, scan.Blobs[0], content)
					}
				}
			})
		})
	}
}
