package filecache

import (
	"errors"
	"io"
	"runtime"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// directAlignment is a multiple of the block size of the usual devices.
	directAlignment = 4 << 10
)

// hugePage is contiguous memory, if the kernel grants it. A virtual disk fills that twice as fast as
// separate pages, which more than pays for a copy (journal/real-disks.md).
type hugePage struct{ data []byte }

var hugePages sync.Pool

func getHugePage() (*hugePage, error) {
	if page, isPooled := hugePages.Get().(*hugePage); isPooled {
		return page, nil
	}
	mapping, err := unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	page := &hugePage{mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageSize:][:hugePageSize]}
	_ = unix.Madvise(page.data, unix.MADV_HUGEPAGE) // It is only advice.
	runtime.AddCleanup(page, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	return page, nil
}

// ReadDirectly fills data with O_DIRECT, which displaces nothing from the page cache. It fails unless
// the file system supports that, and offset is a multiple of 4 KiB.
func (f *File) ReadDirectly(data []byte, offset int64) (int, error) {
	if f.isMemoryBacked || f.Fd() == vfs.InvalidFd {
		return 0, errors.ErrUnsupported
	}
	// The flag belongs to the open file, whose other readers need the page cache.
	descriptor, err := unix.Open(f.path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	page, err := getHugePage()
	if err != nil {
		return 0, err
	}
	defer hugePages.Put(page)
	for start := 0; start < len(data); start += hugePageSize {
		size := min(len(data)-start, hugePageSize)
		blocks := page.data[:(size+directAlignment-1)&^(directAlignment-1)]
		if count, err := unix.Pread(descriptor, blocks, offset+int64(start)); count < size {
			return start, errors.Join(io.ErrUnexpectedEOF, err)
		}
		copy(data[start:], blocks)
	}
	return len(data), nil
}
