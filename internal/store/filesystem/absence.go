package filesystem

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WithUnmountRetries returns a file system in which an operation on one of directories, or below it, does not fail because its
// disk is briefly unmounted. After fs.ErrNotExist it calls waitForMount, which reports whether it has waited for the disk to return.
func WithUnmountRetries(files vfs.FS, directories []string, waitForMount func() bool) vfs.FS {
	return &unmountRetryFS{files, directories, waitForMount}
}

type unmountRetryFS struct {
	vfs.FS
	directories  []string
	waitForMount func() bool
}

func retryAfterUnmount[R any](f *unmountRetryFS, path string, operation func() (R, error)) (R, error) {
	result, err := operation()
	if !errors.Is(err, fs.ErrNotExist) || !slices.ContainsFunc(f.directories, func(directory string) bool {
		return path == directory || strings.HasPrefix(path, directory+"/")
	}) {
		return result, err
	}
	// The disk may have returned before waitForMount looked, so one more attempt follows in any case.
	for hasWaited := true; hasWaited && errors.Is(err, fs.ErrNotExist); {
		hasWaited = f.waitForMount()
		result, err = operation()
	}
	return result, err
}

func (f *unmountRetryFS) retryChange(path string, change func() error) error {
	_, err := retryAfterUnmount(f, path, func() (any, error) { return nil, change() })
	return err
}

func (f *unmountRetryFS) Unwrap() vfs.FS { return f.FS }

func (f *unmountRetryFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return retryAfterUnmount(f, path, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f *unmountRetryFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryAfterUnmount(f, path, func() (vfs.File, error) { return f.FS.Open(path, options...) })
}

func (f *unmountRetryFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return retryAfterUnmount(f, path, func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f *unmountRetryFS) OpenDir(path string) (vfs.File, error) {
	return retryAfterUnmount(f, path, func() (vfs.File, error) { return f.FS.OpenDir(path) })
}

func (f *unmountRetryFS) Stat(path string) (vfs.FileInfo, error) {
	return retryAfterUnmount(f, path, func() (vfs.FileInfo, error) { return f.FS.Stat(path) })
}

func (f *unmountRetryFS) List(path string) ([]string, error) {
	return retryAfterUnmount(f, path, func() ([]string, error) { return f.FS.List(path) })
}

func (f *unmountRetryFS) Remove(path string) error {
	return f.retryChange(path, func() error { return f.FS.Remove(path) })
}

func (f *unmountRetryFS) Rename(oldPath, newPath string) error {
	return f.retryChange(oldPath, func() error { return f.FS.Rename(oldPath, newPath) })
}
