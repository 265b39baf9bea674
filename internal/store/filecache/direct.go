package filecache

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"plenum/internal/recycle"
)

const (
	hugePageSize = 2 << 20
	// directAlignment is a multiple of the block size of the usual devices.
	directAlignment = 4 << 10
	// maxIdlePages suffices for the reads of one saturated disk.
	maxIdlePages = 32
	// HugePageBytes is the memory that direct reads take outside the Go heap.
	HugePageBytes = maxIdlePages * hugePageSize
)

// hugePage is contiguous memory, if the kernel grants it. A virtual disk fills that twice as fast as
// separate pages, which more than pays for a copy (journal/real-disks.md).
type hugePage struct{ data, mapping []byte }

// idlePages is not a sync.Pool, since the kernel would clear new pages after each garbage collection.
var idlePages struct {
	sync.Mutex
	stack []*hugePage
}

// busyPageCount counts the results of getHugePage that have not been released.
var busyPageCount atomic.Int32

// getAlignedBuffer returns memory for a direct read of up to size bytes. Huge pages are outside the limit of the Go heap,
// so about maxIdlePages are in use at most, and further reads use the heap.
func getAlignedBuffer(size int) (data []byte, release func(), err error) {
	if busyPageCount.Load() >= maxIdlePages {
		buffer := recycle.GetBuffer(size + 3*directAlignment)
		return (*buffer)[-uintptr(unsafe.Pointer(&(*buffer)[0]))%directAlignment:], func() { recycle.PutBuffer(buffer) }, nil
	}
	page, err := getHugePage()
	if err != nil {
		return nil, nil, err
	}
	return page.data, page.release, nil
}

func getHugePage() (*hugePage, error) {
	busyPageCount.Add(1)
	idlePages.Lock()
	defer idlePages.Unlock()
	if last := len(idlePages.stack) - 1; last >= 0 {
		page := idlePages.stack[last]
		idlePages.stack = idlePages.stack[:last]
		return page, nil
	}
	mapping, err := unix.Mmap(-1, 0, 2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		busyPageCount.Add(-1)
		return nil, err
	}
	page := &hugePage{mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageSize:][:hugePageSize], mapping}
	_ = unix.Madvise(page.data, unix.MADV_HUGEPAGE) // It is only advice.
	return page, nil
}

func (p *hugePage) release() {
	defer busyPageCount.Add(-1)
	idlePages.Lock()
	defer idlePages.Unlock()
	if len(idlePages.stack) < maxIdlePages {
		idlePages.stack = append(idlePages.stack, p)
	} else {
		_ = unix.Munmap(p.mapping) // It fails only for an invalid range.
	}
}

// DirectReader reads with O_DIRECT, so it sees what the device holds and displaces nothing from the page cache.
// It reads File instead if the file system has no direct reads.
type DirectReader struct{ File vfs.File }

// ReadAt implements io.ReaderAt.
func (r DirectReader) ReadAt(data []byte, offset int64) (int, error) {
	if descriptor := r.File.Fd(); descriptor != vfs.InvalidFd {
		switch err := readDirectly(fmt.Sprint("/proc/self/fd/", descriptor), data, offset); {
		case err == nil:
			return len(data), nil
		case !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOENT): // ENOENT means that /proc is not mounted.
			return 0, fmt.Errorf("direct read at offset %d: %w", offset, err)
		}
	}
	return r.File.ReadAt(data, offset)
}

func readDirectly(path string, data []byte, offset int64) error {
	// The flag belongs to the open file, whose other readers need the page cache.
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	buffer, release, err := getAlignedBuffer(min(len(data), hugePageSize))
	if err != nil {
		return err
	}
	defer release()
	for len(data) > 0 {
		start := int(offset % directAlignment)
		end := min(start+len(data), hugePageSize)
		blocks := buffer[:(end+directAlignment-1)&^(directAlignment-1)]
		switch count, err := getAIOQueue().readBlocks(descriptor, blocks, offset-int64(start)); {
		case err != nil:
			return err
		case count < end:
			return io.EOF
		}
		count := copy(data, blocks[start:end])
		data, offset = data[count:], offset+int64(count)
	}
	return nil
}

// ReadMode says whether a read uses the page cache.
type ReadMode int

// A direct read returns what the device holds.
const (
	BufferedRead ReadMode = iota
	DirectRead
)

// GetReader returns a reader of file in mode m.
func (m ReadMode) GetReader(file vfs.File) io.ReaderAt {
	if m == DirectRead {
		return DirectReader{File: file}
	}
	return file
}
