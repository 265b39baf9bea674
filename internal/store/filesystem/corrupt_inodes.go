package filesystem

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	replacementSuffix = ".replacement"
	undeletableSuffix = ".undeletable-"
)

// HideCorruptInodes returns a file system in which a file with an unreadable inode is missing, although List
// still has its name. The kernel can neither remove nor replace that file, so a new one with its name is
// stored with replacementSuffix. An operation that succeeds costs nothing more.
func HideCorruptInodes(files vfs.FS, logger *slog.Logger) vfs.FS {
	return &corruptInodeFS{FS: files, logger: logger}
}

type corruptInodeFS struct {
	vfs.FS
	logger      *slog.Logger
	loggedPaths sync.Map
}

func isUnreadable(err error) bool { return IsDamage(err) && !errors.Is(err, fs.ErrNotExist) }

// resolvePath returns the path of the replacement if isHidden holds for the error of the inode at path.
func (f *corruptInodeFS) resolvePath(path string, isHidden func(error) bool) string {
	_, err := f.FS.Stat(path)
	if !isHidden(err) {
		return path
	}
	if _, isLogged := f.loggedPaths.LoadOrStore(path, true); !isLogged {
		f.logger.Error("a file has an unreadable inode and counts as missing; run fsck on its file system", "error", err)
	}
	return path + replacementSuffix
}

// retryOnReplacement repeats an operation that has failed because of the inode at path. For an operation that
// creates a file, isHidden must be isCorruptMetadata: after an I/O error the old file may return and hide the new one.
func retryOnReplacement[R any](
	f *corruptInodeFS, path string, isHidden func(error) bool, operation func(path string) (R, error),
) (R, error) {
	result, err := operation(path)
	if err == nil || !isHidden(err) {
		return result, err
	}
	resolved := f.resolvePath(path, isHidden)
	if resolved == path {
		return result, err
	}
	return operation(resolved)
}

func (f *corruptInodeFS) Unwrap() vfs.FS { return f.FS }

func (f *corruptInodeFS) Stat(path string) (vfs.FileInfo, error) {
	return retryOnReplacement(f, path, isUnreadable, f.FS.Stat)
}

func (f *corruptInodeFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return retryOnReplacement(f, path, isUnreadable, func(path string) (vfs.File, error) {
		return f.FS.Open(path, options...)
	})
}

func (f *corruptInodeFS) Remove(path string) error {
	_, err := retryOnReplacement(f, path, isUnreadable, func(path string) (struct{}, error) {
		return struct{}{}, f.FS.Remove(path)
	})
	return err
}

func (f *corruptInodeFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return retryOnReplacement(f, path, isCorruptMetadata, func(path string) (vfs.File, error) {
		return f.FS.Create(path, category)
	})
}

func (f *corruptInodeFS) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return retryOnReplacement(f, path, isCorruptMetadata, func(path string) (vfs.File, error) {
		return f.FS.OpenReadWrite(path, category, options...)
	})
}

func (f *corruptInodeFS) Lock(path string) (io.Closer, error) {
	return retryOnReplacement(f, path, isCorruptMetadata, f.FS.Lock)
}

func (f *corruptInodeFS) Rename(oldPath, newPath string) error {
	err := f.FS.Rename(oldPath, newPath)
	if !isCorruptMetadata(err) {
		return err
	}
	return f.FS.Rename(f.resolvePath(oldPath, isCorruptMetadata), f.resolvePath(newPath, isCorruptMetadata))
}

// RemoveAll renames a directory that it cannot empty.
func (f *corruptInodeFS) RemoveAll(path string) error {
	err := f.FS.RemoveAll(path)
	if !isCorruptMetadata(err) {
		return err
	}
	newPath := path + undeletableSuffix + rand.Text()
	f.logger.Error("a directory has a corrupt inode; run fsck and then delete it", "path", newPath, "error", err)
	if renameErr := f.FS.Rename(path, newPath); renameErr != nil {
		return errors.Join(err, renameErr)
	}
	return nil
}

func (f *corruptInodeFS) List(path string) ([]string, error) {
	names, err := f.FS.List(path)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, replacementSuffix) }), err
}
