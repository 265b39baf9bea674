package filesystem

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictRange removes the clean pages from start to end of file from the page cache. Written content would otherwise
// replace the index and the popular bodies there (journal/real-disks.md).
func EvictRange(file vfs.File, start, end int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && start < end {
		_ = unix.Fadvise(int(descriptor), start, end-start, unix.FADV_DONTNEED) // It is only advice.
	}
}

// StartWriteback waits for the pages of file before end that are on their way to the device, and sends the dirty ones. A later
// sync through file does not repeat an error. Pebble's SyncTo would run a whole sync on any file system but ext4.
func StartWriteback(file vfs.File, end int64) error {
	if file.Fd() == vfs.InvalidFd {
		_, err := file.SyncTo(end)
		return err
	}
	return syncRange(file, 0, end, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
}

// WaitForWriteback returns when the device has received the pages from start to end of file. They are not durable
// then. A later sync through file does not repeat an error.
func WaitForWriteback(file vfs.File, start, end int64) error {
	return syncRange(file, start, end, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

func syncRange(file vfs.File, start, end int64, flags int) error {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		err := unix.SyncFileRange(int(descriptor), start, end-start, flags)
		if !errors.Is(err, unix.ENOSYS) {
			return err
		}
	}
	return nil
}

// SyncFileSystem makes durable what other programs, such as the cp of a restore, have written to the file system of path.
// Its error may concern any file there.
func SyncFileSystem(files vfs.FS, path string) error {
	if vfs.Root(files) != vfs.Default {
		return nil
	}
	directory, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.Syncfs(int(directory.Fd()))
}
