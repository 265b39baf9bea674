package keyindex

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/replica"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
)

const (
	retryInterval = 100 * time.Millisecond
	// compactionWriteCategory is how Pebble labels the files of a compaction.
	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// guardedFS is the file system as Pebble sees it. Pebble retries a failed flush or compaction in
// a busy loop, and cannot survive a failed change to its manifest. So a write that
// lacks space waits for it, and any failure of one that is not transient stops the store.
//
// A stopped store discards every change, which leaves the files as a crash would.
// Only writes to tables report that. All else reports success, so callers must
// check the lifecycle's Err after waiting for Pebble.
type guardedFS struct {
	vfs.FS
	index *Index
}

// IsTable reports whether the file with name is a Pebble table.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// retryWrite returns nil, or the lifecycle's Err if write has not succeeded. A write of a
// compaction can also fail for lack of space.
func (f *guardedFS) retryWrite(category vfs.DiskWriteCategory, write func() error) error {
	x := f.index
	for x.lifecycle.Err() == nil {
		var err error
		mayRetry := true
		if category == compactionWriteCategory {
			mayRetry, err = x.tryCompactionWrite(write)
		} else {
			err = x.directory.HandleWriteError(x.directory.WriteWithSpare(write))
		}
		if !errors.Is(err, replica.ErrDiskFull) || !mayRetry {
			return err
		}
		if !x.lifecycle.AbortOpenOrClose(err) {
			_ = x.lifecycle.Sleep(x.lifecycle.Context(), retryInterval)
		}
	}
	return x.lifecycle.Err()
}

// tryOnce runs a change that must not be repeated.
func (f *guardedFS) tryOnce(change func() error) {
	if x := f.index; x.lifecycle.Err() == nil {
		if err := change(); err != nil {
			_ = x.lifecycle.Fail(err)
		}
	}
}

func (f *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// A marker names a manifest, and Pebble does not make that name durable first.
	if strings.HasPrefix(f.PathBase(name), "marker.") {
		f.tryOnce(func() error { return filesystem.SyncDirectory(f.index.directory.FS, f.PathDir(name)) })
	}
	var file vfs.File
	err := f.retryWrite(category, func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	switch {
	case err == nil && IsTable(name):
		return newBufferedTable(&queuedTable{guardedFile: &guardedFile{File: file, fs: f, category: category, table: true}}), nil
	case err == nil:
		return &guardedFile{File: file, fs: f, category: category}, nil
	case !IsTable(name):
		return vfs.NewMem().Create("discarded", category)
	}
	f.index.pauseRetry()
	return nil, err
}

// Open waits only briefly for a descriptor for a table, so that a client's lookup fails
// and peers answer it.
func (f *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !IsTable(name) {
		return f.FS.Open(name, options...)
	}
	table := &readableTable{index: f.index, path: name}
	file, err := f.index.directory.OpenWithOneRetry(name, options...)
	if err != nil {
		return nil, table.handleError(err)
	}
	table.File = file
	return table, nil
}

func (f *guardedFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &guardedFile{File: file, fs: f}, nil
}

// List stops the store instead of returning an error, because pebble.Open leaks a goroutine if its
// last step fails.
func (f *guardedFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if filesystem.IsDamage(err) {
		_ = f.index.FailCorrupt(err)
	} else if err != nil {
		_ = f.index.lifecycle.Fail(err)
	}
	return names, nil
}

func (f *guardedFS) Rename(oldName, newName string) error {
	_ = f.retryWrite(vfs.WriteCategoryUnspecified, func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

func (f *guardedFS) Link(oldName, newName string) error {
	if err := f.index.lifecycle.Err(); err != nil {
		return err
	}
	return f.FS.Link(oldName, newName) // Pebble copies the file if this fails.
}

func (f *guardedFS) Remove(name string) error {
	f.tryOnce(func() error { return filesystem.RemoveFile(f.index.directory.FS, name) })
	return nil
}

// readableTable is a table that a lookup or a compaction reads.
type readableTable struct {
	vfs.File
	index *Index
	path  string
}

func (t *readableTable) ReadAt(data []byte, offset int64) (int, error) {
	count, err := t.File.ReadAt(data, offset)
	return count, t.handleError(err)
}

func (t *readableTable) Stat() (vfs.FileInfo, error) {
	info, err := t.File.Stat()
	return info, t.handleError(err)
}

// handleError requests a rebuild for damage, and returns err after a pause. A running store has paused
// already for a transient error.
func (t *readableTable) handleError(err error) error {
	if err == nil || filesystem.IsTransient(err) && t.index.lifecycle.Err() == nil {
		return err
	}
	if filesystem.IsDamage(err) {
		_ = t.index.FailCorrupt(fmt.Errorf("table %s: %w", t.path, err))
	}
	t.index.pauseRetry()
	return err
}

type guardedFile struct {
	vfs.File
	fs       *guardedFS
	category vfs.DiskWriteCategory
	table    bool
	// unsynced has the bytes from syncedSize on, unless the file is a table.
	unsynced   []byte
	syncedSize int64
}

func (f *guardedFile) Write(data []byte) (int, error) {
	if !f.table {
		f.unsynced = append(f.unsynced, data...)
	}
	var written int
	err := f.fs.retryWrite(f.category, func() error {
		count, err := f.File.Write(data[written:])
		written += count
		return err
	})
	if f.table {
		return written, err
	}
	return len(data), nil
}

// runSync handles a transient failure of sync, or a lack of space, by having the data written again: Pebble
// replaces a table whose sync fails, and any other file is rewritten from unsynced.
func (f *guardedFile) runSync(sync func() error) (tableError error) {
	x := f.fs.index
	f.fs.tryOnce(func() error {
		err := sync()
		if !datadir.IsRewritable(err) || filesystem.IsNoSpace(err) && !f.table && len(f.unsynced) == 0 {
			return err
		}
		if f.table {
			tableError = err
			return x.directory.WaitToRewrite(err)
		}
		for datadir.IsRewritable(err) && x.directory.WaitToRewrite(err) == nil {
			if _, err = f.WriteAt(bytes.Clone(f.unsynced), f.syncedSize); err == nil {
				err = sync()
			}
		}
		return err
	})
	return tableError
}

func (f *guardedFile) runFullSync(sync func() error) error {
	err := f.runSync(sync)
	if len(f.unsynced) > 0 { // Concurrent compactions sync one handle of the directory.
		f.unsynced, f.syncedSize = nil, f.syncedSize+int64(len(f.unsynced))
	}
	return err
}

func (f *guardedFile) Sync() error { return f.runFullSync(f.File.Sync) }

func (f *guardedFile) SyncData() error { return f.runFullSync(f.File.SyncData) }

func (f *guardedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.runSync(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}
