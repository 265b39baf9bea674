package filecache

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ReadDirectly fills data with O_DIRECT, which costs no copy and displaces nothing from the page cache. It overwrites the
// capacity of data up to a multiple of alignment. It fails unless the file system supports that, and offset and
// the address of data are aligned.
func (f *File) ReadDirectly(data []byte, offset int64, alignment int) (int, error) {
	size := (len(data) + alignment - 1) / alignment * alignment
	if f.isMemoryBacked || f.Fd() == vfs.InvalidFd || size > cap(data) {
		return 0, errors.ErrUnsupported
	}
	// The flag belongs to the open file, whose other readers need the page cache.
	descriptor, err := unix.Open(f.path, unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	if count, err := unix.Pread(descriptor, data[:size], offset); count < len(data) {
		return 0, errors.Join(io.ErrUnexpectedEOF, err)
	}
	return len(data), nil
}
