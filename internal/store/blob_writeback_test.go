package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// writebackFS models the inode of one partial blob file under memory pressure. The inode holds the
// error of a failed writeback, and is evicted whenever no descriptor is open.
type writebackFS struct {
	vfs.FS
	descriptorCount   atomic.Int64
	isDirty, hasError atomic.Bool
}

func (f *writebackFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category)
	if err != nil || !strings.HasSuffix(path, ".partial") {
		return file, err
	}
	f.descriptorCount.Add(1)
	return writebackFile{file, f}, nil
}

// failWriteback reports whether the file had unsynced data to lose.
func (f *writebackFS) failWriteback() bool {
	f.hasError.Store(f.isDirty.Load() && f.descriptorCount.Load() > 0)
	return f.isDirty.Swap(false)
}

type writebackFile struct {
	vfs.File
	fs *writebackFS
}

func (f writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.isDirty.Store(true)
	return f.File.WriteAt(data, offset)
}

func (f writebackFile) SyncData() error {
	f.fs.isDirty.Store(false)
	if f.fs.hasError.Swap(false) {
		return syscall.EIO
	}
	return f.File.SyncData()
}

func (f writebackFile) Close() error {
	if f.fs.descriptorCount.Add(-1) == 0 {
		f.fs.hasError.Store(false)
	}
	return f.File.Close()
}

func TestBlobIsAcknowledgedOnlyIfNoWritebackFailed(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, time.Minute} {
		t.Run(fmt.Sprint("pause of ", pause), func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				h.kill()
				files := &writebackFS{FS: h.options.FS}
				h.options.FS = files
				var err error
				h.Store, err = Open(h.options)
				require.NoError(t, err)
				request := &replica.WriteBlobRequest{ID: record.BlobID{1}, Data: makeBytes(1, replica.BlobChunkSize)}
				_, err = h.WriteBlob(background, request)
				require.NoError(t, err)
				time.Sleep(pause)
				if pause == time.Minute {
					require.Zero(t, files.descriptorCount.Load(), "descriptors of an idle upload")
				}
				isChunkLost := files.failWriteback()

				request.Offset, request.Last = replica.BlobChunkSize, true
				_, err = h.WriteBlob(background, request)
				require.Equal(t, isChunkLost, err != nil, "error of the last chunk: %v", err)
				require.Zero(t, files.descriptorCount.Load())
			})
		})
	}
}
