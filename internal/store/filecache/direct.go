package filecache

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"strconv"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"plenum/internal/recycle"
)

const (
	// directAlignment is a multiple of the block size of the usual devices.
	directAlignment = recycle.HugeBufferAlignment
	// maxCopiedBytes is the most that a direct read copies at once.
	maxCopiedBytes = 2 << 20
)

func alignLength(length int) int { return (length + directAlignment - 1) &^ (directAlignment - 1) }

// getPadding returns the distance from the start of data to the next aligned address.
func getPadding(data []byte) uintptr {
	return -uintptr(unsafe.Pointer(unsafe.SliceData(data))) % directAlignment
}

// DirectReader reads with O_DIRECT, so it sees what the device holds and displaces nothing from the page cache.
// It reads File instead if the file system has no direct reads.
type DirectReader struct {
	File interface {
		io.ReaderAt
		Fd() uintptr
	}
	// IsInPlace saves a copy if the offset and the buffer are aligned to recycle.HugeBufferAlignment. ReadAt then
	// also overwrites the buffer's capacity up to the next such boundary.
	IsInPlace bool
}

// ReadAt implements io.ReaderAt.
func (r DirectReader) ReadAt(data []byte, offset int64) (int, error) {
	if r.File.Fd() != vfs.InvalidFd && len(data) > 0 {
		switch err := r.readDirectly(data, offset); {
		case err == nil:
			return len(data), nil
		case !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOENT): // ENOENT means that /proc is not mounted.
			return 0, fmt.Errorf("direct read at offset %d: %w", offset, err)
		}
	}
	return r.File.ReadAt(data, offset)
}

func (r DirectReader) readDirectly(data []byte, offset int64) error {
	// The flag belongs to the open file, whose other readers need the page cache.
	descriptor, err := unix.Open("/proc/self/fd/"+strconv.Itoa(int(r.File.Fd())), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if r.IsInPlace && offset%directAlignment == 0 && getPadding(data) == 0 && cap(data) >= alignLength(len(data)) {
		return readAligned(descriptor, data, offset)
	}
	blocks, buffer := recycle.GetAlignedBuffer(min(alignLength(int(offset%directAlignment)+len(data)), maxCopiedBytes))
	defer recycle.PutBuffer(buffer)
	for len(data) > 0 {
		start := int(offset % directAlignment)
		end := min(start+len(data), len(blocks))
		if err := readAligned(descriptor, blocks[:end], offset-int64(start)); err != nil {
			return err
		}
		count := copy(data, blocks[start:end])
		data, offset = data[count:], offset+int64(count)
	}
	return nil
}

// readAligned fills data, and overwrites its capacity up to the next aligned address.
func readAligned(descriptor int, data []byte, offset int64) error {
	count, err := getAIOQueue().readBlocks(descriptor, data[:alignLength(len(data))], offset)
	runtime.KeepAlive(data) // The request has only its address.
	if err == nil && count < len(data) {
		return io.EOF
	}
	return err
}

// ReadMode says whether a read uses the page cache.
type ReadMode int

// A direct read returns what the device holds. InPlaceRead is one with DirectReader.IsInPlace.
const (
	BufferedRead ReadMode = iota
	DirectRead
	InPlaceRead
)

// GetReader returns a reader of file in mode m.
func (m ReadMode) GetReader(file vfs.File) io.ReaderAt {
	if m == BufferedRead {
		return file
	}
	return DirectReader{File: file, IsInPlace: m == InPlaceRead}
}
