package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/store/schema"
)

func TestBlobsCountTowardTheUsageOfTheirDisk(t *testing.T) {
	runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
		blob := h.writeBlob(1, 3<<20)
		h.apply(makeBlobObject("oscan", 100, blob))
		requireUsage := func(size int64) {
			t.Helper()
			status, err := h.GetStatus(background, nil)
			require.NoError(t, err)
			require.Len(t, status.Disks, 3)
			expectedBytes := map[string]int64{h.getPreferredDisk(blob.ID): size}
			for _, disk := range status.Disks {
				require.Equal(t, expectedBytes[disk.Path], disk.UsedBytes, disk.Path)
			}
		}
		requireUsage(schema.GetStoredSize(blob.Size))
		h.restart()
		time.Sleep(time.Minute)
		requireUsage(schema.GetStoredSize(blob.Size))
		h.apply(makeTombstone("oscan", 101))
		time.Sleep(time.Minute)
		requireUsage(0)
	})
}
