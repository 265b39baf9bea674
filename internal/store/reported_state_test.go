package store

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestDirectoryOfAnotherUserIsNamedAsTheCause(t *testing.T) {
	denyLocks := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLock {
			return syscall.EACCES
		}
		return nil
	})
	_, err := Open(Options{FS: errorfs.Wrap(vfs.NewMem(), denyLocks), Directory: "/data", MemberCount: 1})
	require.ErrorContains(t, err, fmt.Sprint("must belong to user ", os.Getuid()))
}

func TestMetricsHaveTheTimeOfARebuild(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.applyObjects(1, 100)
		require.Zero(t, h.GetMetrics().RebuildUnixTime)
		h.rebuildIndex()
		require.InDelta(t, time.Now().Unix(), h.GetMetrics().RebuildUnixTime, 60)
	})
}
