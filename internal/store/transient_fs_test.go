package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
	"plenum/internal/store/keyindex"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// lossySyncFS drops a file's unsynced writes when its sync fails, as Linux may.
type lossySyncFS struct {
	vfs.FS
	// disk is FS without the injected errors.
	disk vfs.FS
}

func (f lossySyncFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &lossySyncFile{File: file, disk: f.disk, name: name}, nil
}

type lossySyncFile struct {
	vfs.File
	disk       vfs.FS
	name       string
	syncedSize int64
}

func (f *lossySyncFile) Sync() error { return f.SyncData() }

func (f *lossySyncFile) SyncData() error {
	syncError := f.File.SyncData()
	info, err := f.disk.Stat(f.name)
	if err != nil {
		return err
	}
	if syncError == nil {
		f.syncedSize = info.Size()
		return nil
	}
	file, err := f.disk.OpenReadWrite(f.name, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(make([]byte, info.Size()-f.syncedSize), f.syncedSize)
	}
	return errors.Join(syncError, err, file.Close())
}

// Each run fails one more operation of a restart, a workload and reads, and those
// that follow it for a while.
func TestTransientErrorAtEveryOperationLosesNothing(t *testing.T) {
	t.Parallel()
	for errno, duration := range map[syscall.Errno]time.Duration{
		syscall.ENOMEM: 0, syscall.EMFILE: time.Second, syscall.ENFILE: datadir.RetryInterval,
	} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			runCount := int64(0)
			for isInjected := true; isInjected; runCount++ {
				synctest.Test(t, func(t *testing.T) {
					isInjected = runWithTransientError(t, errno, runCount+1, duration)
				})
			}
			require.Greater(t, runCount, int64(200))
		})
	}
}

// runWithTransientError reports whether the run had as many operations as faultIndex.
func runWithTransientError(t *testing.T, errno syscall.Errno, faultIndex int64, duration time.Duration) bool {
	h := newHarness(t, vfs.NewCrashableMem(), Options{})
	defer func() { require.NoError(t, h.Close()) }()
	h.vote()
	first := makeObject("ofirst", 1, 1000)
	h.apply(first)
	require.NoError(t, h.Close())

	var count atomic.Int64
	var deadline atomic.Pointer[time.Time]
	var isOpen atomic.Bool
	h.inject(func(operation errorfs.Op) error {
		// What a killed process wrote cannot be written again, so Open fails on its sync.
		isReplaySync := !isOpen.Load() && isSync(operation) && strings.HasSuffix(operation.Path, commitlog.SegmentSuffix)
		if isReplaySync || strings.Contains(operation.Path, datadir.SparesName+"/") && !strings.HasSuffix(operation.Path, "/0") {
			return nil
		}
		if count.Add(1) == faultIndex {
			deadline.Store(new(time.Now().Add(duration)))
		} else if end := deadline.Load(); end == nil || !time.Now().Before(*end) {
			return nil
		}
		return &fs.PathError{Op: fmt.Sprint(operation.Kind), Path: operation.Path, Err: errno}
	})
	h.options.FS = lossySyncFS{h.options.FS, h.disk}
	reopened, err := Open(h.options)
	require.NoError(t, err, "operation %d", faultIndex)
	h.Store = reopened
	isOpen.Store(true)

	acknowledged := &acknowledgments{items: map[string]replica.Item{first.Key: first}}
	runWorkload(h, acknowledged)
	for complete, attempt := false, 0; !complete && attempt < 3; attempt++ {
		progress, _ := reopened.ScrubNext(background, 1<<20) // It reads all content.
		complete = progress.PassComplete
	}
	require.NoError(t, reopened.Err(), "operation %d", faultIndex)
	time.Sleep(duration)
	h.inject(nil)
	require.NoError(t, reopened.Err(), "operation %d", faultIndex)
	require.Empty(t, h.listDamage(), "operation %d", faultIndex)
	require.GreaterOrEqual(t, len(acknowledged.items), 7, "operation %d", faultIndex)

	h.crash()
	require.True(t, h.GetHeader().Voting, "operation %d", faultIndex)
	h.requireAcknowledged(acknowledged.items)
	return deadline.Load() != nil
}

func TestBlobWriteDoesNotWaitForDescriptors(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		for index, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpOpenDir} {
			h.inject(func(operation errorfs.Op) error {
				if operation.Kind == kind {
					return syscall.EMFILE
				}
				return nil
			})
			blob := record.Blob{ID: record.BlobID{byte(index)}, Size: 100}
			_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Last: true, Data: getBlobContent(blob)})
			require.ErrorIs(t, err, replica.ErrOverloaded)
			item := makeBlobObject(fmt.Sprint("o", index), 1, blob)
			require.Equal(t, replica.BlobsMissing, h.apply(item).Outcome)

			h.inject(nil)
			h.writeBlob(blob.ID[0], blob.Size)
			require.Equal(t, replica.Stored, h.apply(item).Outcome)
		}
	})
}

func TestLookupDoesNotWaitForDescriptors(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		item := makeObject("okey", 1, 100)
		h.apply(item)
		h.restart()
		synctest.Wait() // The slot table is built.
		// The flush creates a table, which its first reader has to open.
		h.apply(makeObject("okey", 2, 100))
		h.inject(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && keyindex.IsTable(operation.Path) {
				return syscall.EMFILE
			}
			return nil
		})
		require.NoError(t, h.Flush(background))

		start := time.Now()
		require.ErrorIs(t, h.Lookup(item.Key, &replica.LocalEntry{}), syscall.EMFILE)
		require.LessOrEqual(t, time.Since(start), 10*datadir.RetryInterval)

		h.inject(nil)
		require.NoError(t, h.Err())
		h.requireStored(makeObject("okey", 2, 100))
	})
}
