package quarantine

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"plenum/internal/store/filesystem"
)

const (
	directoryMode = 0o700
	// syncConcurrency lets the file system commit the files of a batch together. It also bounds the open files.
	syncConcurrency = 16
)

// destination is an export.Destination on the node's file system. It syncs each file instead of the file system,
// which may also hold the store's unsynced bodies.
type destination struct {
	files vfs.FS
	root  string
	// directories has the relative path of each one that exists.
	directories map[string]bool
	syncs       errgroup.Group
}

func createDestination(files vfs.FS, root string) (*destination, error) {
	d := &destination{files: files, root: root, directories: map[string]bool{".": true}}
	d.syncs.SetLimit(syncConcurrency)
	return d, files.MkdirAll(root, directoryMode)
}

func (d *destination) getPath(relativePath string) string {
	return d.files.PathJoin(d.root, relativePath)
}

func (d *destination) MkdirAll(relativePath string) error {
	if d.directories[relativePath] {
		return nil
	}
	if err := d.MkdirAll(path.Dir(relativePath)); err != nil {
		return err
	}
	if d.IsFile(relativePath) {
		return &fs.PathError{Op: "mkdir", Path: d.getPath(relativePath), Err: syscall.ENOTDIR}
	}
	if err := d.files.MkdirAll(d.getPath(relativePath), directoryMode); err != nil {
		return err
	}
	d.directories[relativePath] = true
	return nil
}

func (d *destination) Create(relativePath string) (io.WriteCloser, error) {
	filePath := d.getPath(relativePath)
	if _, err := d.files.Stat(filePath); err == nil {
		return nil, &fs.PathError{Op: "create", Path: filePath, Err: fs.ErrExist}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	file, err := d.files.Create(filePath, vfs.WriteCategoryUnspecified)
	return syncingFile{file, &d.syncs}, err
}

func (d *destination) IsFile(relativePath string) bool {
	info, err := d.files.Stat(d.getPath(relativePath))
	return err == nil && !info.IsDir()
}

func (d *destination) Remove(relativePath string) error {
	return d.files.Remove(d.getPath(relativePath))
}

// SetModificationTime does nothing, because a vfs.FS cannot set it. The manifest has the object's time.
func (d *destination) SetModificationTime(string, time.Time) error { return nil }

func (d *destination) Close() error {
	for directory := range d.directories {
		d.syncs.Go(func() error { return filesystem.SyncDirectory(d.files, d.getPath(directory)) })
	}
	return d.syncs.Wait()
}

// syncingFile is synced and closed in the background.
type syncingFile struct {
	file  vfs.File
	syncs *errgroup.Group
}

// Write passes a copy of data, because that of a vfs.File may modify its argument.
func (f syncingFile) Write(data []byte) (int, error) { return f.file.Write(bytes.Clone(data)) }

func (f syncingFile) Close() error {
	f.syncs.Go(func() error { return errors.Join(f.file.Sync(), f.file.Close()) })
	return nil
}
