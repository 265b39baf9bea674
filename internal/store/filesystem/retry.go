package filesystem

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Wait pauses after the transient error cause. Its own error ends the retries.
type Wait func(cause error) error

// Retry repeats operation while its error is transient.
func Retry(wait Wait, operation func() error) error {
	for {
		err := operation()
		if err == nil || !IsTransient(err) {
			return err
		}
		if err := wait(err); err != nil {
			return err
		}
	}
}

// retryCall is Retry for an operation with a result.
func retryCall[R any](wait Wait, operation func() (R, error)) (result R, err error) {
	err = Retry(wait, func() (err error) {
		result, err = operation()
		return err
	})
	return result, err
}

// WithRetries returns a file system that retries every operation that the store and Pebble
// use until its error is not transient. The exception is the sync of a regular file: the kernel
// may have dropped the pages that it could not write, so the caller must write them again.
func WithRetries(files vfs.FS, wait Wait) vfs.FS { return retryFS{files, wait} }

// WithFileRetries is WithRetries for a file that is open already.
func WithFileRetries(file vfs.File, wait Wait) vfs.File { return retryFile{file, wait} }

type retryFS struct {
	vfs.FS
	wait Wait
}

func (f retryFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := retryCall(f.wait, open)
	if err != nil {
		return nil, err
	}
	return retryFile{file, f.wait}, nil
}

func (f retryFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f retryFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f retryFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f retryFS) OpenDir(name string) (vfs.File, error) {
	file, err := retryCall(f.wait, func() (vfs.File, error) { return f.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return retryDirectory{file, f.wait}, nil
}

func (f retryFS) Remove(name string) error {
	return Retry(f.wait, func() error { return f.FS.Remove(name) })
}

func (f retryFS) RemoveAll(name string) error {
	return Retry(f.wait, func() error { return f.FS.RemoveAll(name) })
}

func (f retryFS) Rename(oldName, newName string) error {
	return Retry(f.wait, func() error { return f.FS.Rename(oldName, newName) })
}

func (f retryFS) MkdirAll(name string, mode os.FileMode) error {
	return Retry(f.wait, func() error { return f.FS.MkdirAll(name, mode) })
}

func (f retryFS) Lock(name string) (io.Closer, error) {
	return retryCall(f.wait, func() (io.Closer, error) { return f.FS.Lock(name) })
}

func (f retryFS) List(name string) ([]string, error) {
	return retryCall(f.wait, func() ([]string, error) { return f.FS.List(name) })
}

func (f retryFS) Stat(name string) (vfs.FileInfo, error) {
	return retryCall(f.wait, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

type retryDirectory struct {
	vfs.File
	wait Wait
}

func (d retryDirectory) Sync() error { return Retry(d.wait, d.File.Sync) }

type retryFile struct {
	vfs.File
	wait Wait
}

// retryTransfer continues a sequential read or write where it failed.
func (f retryFile) retryTransfer(data []byte, transfer func([]byte) (int, error)) (total int, err error) {
	err = Retry(f.wait, func() error {
		count, err := transfer(data[total:])
		total += count
		return err
	})
	return total, err
}

func (f retryFile) Read(data []byte) (int, error) { return f.retryTransfer(data, f.File.Read) }

func (f retryFile) Write(data []byte) (int, error) { return f.retryTransfer(data, f.File.Write) }

func (f retryFile) ReadAt(data []byte, offset int64) (int, error) {
	return retryCall(f.wait, func() (int, error) { return f.File.ReadAt(data, offset) })
}

func (f retryFile) WriteAt(data []byte, offset int64) (int, error) {
	return retryCall(f.wait, func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f retryFile) Stat() (vfs.FileInfo, error) { return retryCall(f.wait, f.File.Stat) }
