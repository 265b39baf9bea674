package filesystem

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SharedLockFS takes locks without write access. They still exclude a running node.
type SharedLockFS struct{ vfs.FS }

// Lock implements vfs.FS.
func (f SharedLockFS) Lock(name string) (io.Closer, error) {
	file, err := f.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil // A running node would have created the file.
	} else if err != nil {
		return nil, err
	}
	return lockOpenFile(f.FS, name, file, unix.F_RDLCK)
}

// LockExclusively is files.Lock without Pebble's mutex of the whole process, under which one hung disk would block all locks.
func LockExclusively(files vfs.FS, name string) (io.Closer, error) {
	file, err := files.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return lockOpenFile(files, name, file, unix.F_WRLCK)
}

func lockOpenFile(files vfs.FS, name string, file vfs.File, lockType int16) (io.Closer, error) {
	if file.Fd() == vfs.InvalidFd {
		_ = file.Close() // It was only opened.
		return files.Lock(name)
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return lockedFile{file}, nil
}

type lockedFile struct{ file vfs.File }

// Close unlocks first, because a child process shares the descriptor until its exec.
func (l lockedFile) Close() error {
	return errors.Join(unix.FcntlFlock(l.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}), l.file.Close())
}
