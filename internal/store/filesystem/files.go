package filesystem

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(files vfs.FS, path string) error {
	directory, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// WriteFile atomically and durably creates or replaces the file at path.
func WriteFile(files vfs.FS, path string, data []byte) error {
	file, err := files.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0) // Write may modify its argument.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		_ = files.Remove(path + ".tmp") // That only returns its space.
		return err
	}
	if err := files.Rename(path+".tmp", path); err != nil {
		return err
	}
	return SyncDirectory(files, files.PathDir(path))
}

// ReadFile returns the content of the file at path.
func ReadFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	count, err := io.ReadFull(file, data)
	return data[:count], err
}

// RemoveFile removes path if it exists.
func RemoveFile(files vfs.FS, path string) error {
	if err := files.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// GetFileSize returns the size of the file at path, or -1 if it does not exist.
func GetFileSize(files vfs.FS, path string) (int64, error) {
	info, err := files.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return -1, nil
	} else if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// IsSameFile reports whether two paths are known to name one file or directory.
func IsSameFile(files vfs.FS, firstPath, secondPath string) bool {
	first := GetInode(files, firstPath)
	return first != Inode{} && first == GetInode(files, secondPath)
}

// Inode identifies a file or directory on this machine.
type Inode struct{ device, number uint64 }

// SharesDevice reports whether both inodes are on one file system.
func (i Inode) SharesDevice(other Inode) bool { return i.device == other.device }

// GetInode returns the zero value if the inode of path is unknown.
func GetInode(files vfs.FS, path string) Inode {
	return extractInode(files.Stat(path))
}

// GetOpenInode returns the zero value if the inode of file is unknown.
func GetOpenInode(file vfs.File) Inode { return extractInode(file.Stat()) }

// GetDirectoryInode is GetInode if files is the operating system's, which alone has mounts. Otherwise it returns the zero value.
func GetDirectoryInode(files vfs.FS, path string) Inode {
	if vfs.Root(files) != vfs.Default {
		return Inode{}
	}
	return GetInode(vfs.Default, path)
}

// IsReplaced reports whether path is known to lead to another inode than expected. It needs the operating system's file system.
func IsReplaced(files vfs.FS, path string, expected Inode) bool {
	actual := GetDirectoryInode(files, path)
	return actual != expected && actual != Inode{} && expected != Inode{}
}

// IsRemovedOrReplaced is IsReplaced, except that it also returns true if path no longer exists.
func IsRemovedOrReplaced(files vfs.FS, path string, expected Inode) bool {
	if expected == (Inode{}) || vfs.Root(files) != vfs.Default {
		return false
	}
	info, err := vfs.Default.Stat(path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && extractInode(info, nil) != expected
}

func extractInode(info fs.FileInfo, err error) Inode {
	if err != nil {
		return Inode{}
	}
	// os.SameFile does not accept the FileInfo of package vfs.
	status, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return Inode{}
	}
	return Inode{status.Dev, status.Ino}
}

// EncodeJSON returns the content of a file for value, whose type must be encodable.
func EncodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}
