package bodies

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// HolePuncher is implemented by an in-memory file system that accounts for space. It
// may be behind wrappers that implement Unwrap.
type HolePuncher interface {
	// PunchHole frees a range of a file, which then reads as zeros. The file keeps its
	// size. offset and length are multiples of Alignment; the range may be a hole
	// already, and may end beyond the file.
	PunchHole(path string, offset, length int64) error
}

// punchHole frees a range of file, which is open at path in files. A file that has
// neither a descriptor nor a HolePuncher gets zeros instead.
func punchHole(files vfs.FS, path string, file vfs.File, hole Range) error {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		return punchDescriptor(int(descriptor), path, hole)
	}
	for ; files != nil; files = files.Unwrap() {
		if puncher, ok := files.(HolePuncher); ok {
			return puncher.PunchHole(path, hole.Start, hole.End-hole.Start)
		}
	}
	info, err := file.Stat()
	if err == nil && hole.Start < info.Size() {
		_, err = file.WriteAt(make([]byte, min(hole.End, info.Size())-hole.Start), hole.Start)
	}
	return err
}

func punchDescriptor(descriptor int, path string, hole Range) error {
	const mode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	for {
		switch err := unix.Fallocate(descriptor, mode, hole.Start, hole.End-hole.Start); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return &fs.PathError{Op: "punch a hole in", Path: path, Err: err}
		}
	}
}

// IsPunchedSize reports whether a closed file of that size may have had holes. Unlike those, a size survives any copy.
func IsPunchedSize(size int64) bool { return size%Alignment == 1 }

// markPunched extends a closed file of size bytes with a hole, so that IsPunchedSize holds.
func markPunched(file vfs.File, size int64) error {
	if file.Fd() == vfs.InvalidFd || IsPunchedSize(size) {
		return nil
	}
	return unix.Ftruncate(int(file.Fd()), AlignUp(size)+1)
}
