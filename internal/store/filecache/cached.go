package filecache

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ErrNotCached means that a read would have to wait for a disk.
var ErrNotCached = errors.New("the range is not in the page cache")

func isMemoryBacked(file vfs.File) bool {
	var status unix.Statfs_t
	return file.Fd() != vfs.InvalidFd && unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.TMPFS_MAGIC
}

// CachedReader is an io.ReaderAt that never waits for a disk. It fails with ErrNotCached
// instead, and also in place of any other error.
type CachedReader struct{ *File }

// ReadAt implements io.ReaderAt.
func (r CachedReader) ReadAt(data []byte, offset int64) (count int, err error) {
	switch {
	case r.isMemoryBacked: // tmpfs does not support RWF_NOWAIT.
		count, _ = r.File.ReadAt(data, offset)
	case !r.hasMissingPages(offset, int64(len(data))):
		count, _ = unix.Preadv2(int(r.Fd()), [][]byte{data}, offset, unix.RWF_NOWAIT)
	}
	if count != len(data) {
		return 0, ErrNotCached
	}
	return count, nil
}

// FindCachedPieces reports whether a CachedReader is expected to have a range, which is not empty. Otherwise it
// returns a bit for each piece of pieceBytes that is in the page cache, the lowest for the first.
func (f *File) FindCachedPieces(offset, length, pieceBytes int64) (isCached bool, pieces uint64) {
	cachedCount, isComplete := f.countCachedPages(offset, length)
	if isComplete {
		_, err := CachedReader{f}.ReadAt(make([]byte, 1), offset+length-1)
		return err == nil, 0
	}
	for start := int64(0); start < length && cachedCount > 0; start += pieceBytes {
		if !f.hasMissingPages(offset+start, min(pieceBytes, length-start)) {
			pieces |= 1 << (start / pieceBytes)
		}
	}
	return false, pieces
}

// hasMissingPages reports whether a part of the range is known to be absent from the page cache, which a file
// without a descriptor does not have.
//
// It precedes RWF_NOWAIT, which on recent kernels submits reads of missing pages, and
// then blocks on file system metadata or a full device queue. It does not replace that flag,
// because a page that is still being read counts as present. Kernels without cachestat submit nothing.
func (f *File) hasMissingPages(offset, length int64) bool {
	_, isComplete := f.countCachedPages(offset, length)
	return !isComplete
}

func (f *File) countCachedPages(offset, length int64) (count int64, isComplete bool) {
	if f.isMemoryBacked || f.Fd() == vfs.InvalidFd {
		return 0, f.isMemoryBacked
	}
	var status unix.Cachestat_t
	err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &status, 0)
	pageSize := int64(os.Getpagesize())
	return int64(status.Cache), err != nil || int64(status.Cache) >= (offset%pageSize+length+pageSize-1)/pageSize
}
