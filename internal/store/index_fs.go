package store

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/replica"
	"plenum/internal/store/filesystem"
)

const (
	indexRetryInterval = 100 * time.Millisecond
	// compactionWriteCategory is how Pebble labels the files of a compaction.
	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// indexFS is the file system as Pebble sees it. Pebble retries a failed flush in
// a busy loop, and cannot survive a failed change to its manifest. So a write that
// lacks space waits for it, and any failure that is not transient stops the store.
//
// A stopped store discards every change, which leaves the files as a crash would.
// Only writes to tables report that. All else reports success, so callers must
// check Store.Err after waiting for Pebble.
type indexFS struct {
	vfs.FS
	store *Store
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// retryWrite returns nil, or Store.Err if write has not succeeded. No request waits
// for a compaction, so one uses neither the spare space nor what was released of it.
// pebble.Open does wait for it, so it then fails with ErrDiskFull.
func (f *indexFS) retryWrite(category vfs.DiskWriteCategory, write func() error) error {
	s := f.store
	for s.Err() == nil {
		err := replica.ErrDiskFull
		if category != compactionWriteCategory {
			err = s.directory.HandleWriteError(s.directory.WriteWithSpare(write))
		} else if !s.directory.HasWriteLackedSpace() {
			err = s.directory.HandleWriteError(write())
		}
		if !errors.Is(err, replica.ErrDiskFull) || category == compactionWriteCategory && !s.lifecycle.IsServing() {
			return err
		}
		if !s.lifecycle.AbortOpenOrClose(err) {
			_ = s.lifecycle.Sleep(s.running, indexRetryInterval)
		}
	}
	return s.Err()
}

// tryOnce runs a change that must not be repeated.
func (f *indexFS) tryOnce(change func() error) {
	if s := f.store; s.Err() == nil {
		if err := change(); err != nil {
			_ = s.lifecycle.Fail(err)
		}
	}
}

func (f *indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// A marker names a manifest, and Pebble does not make that name durable first.
	if strings.HasPrefix(f.PathBase(name), "marker.") {
		f.tryOnce(func() error { return filesystem.SyncDirectory(f.store.fs, f.PathDir(name)) })
	}
	var file vfs.File
	err := f.retryWrite(category, func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	switch {
	case err == nil:
		return &indexFile{File: file, fs: f, category: category, table: isTable(name)}, nil
	case !isTable(name):
		return vfs.NewMem().Create("discarded", category)
	}
	f.store.pauseIndexRetry()
	return nil, err
}

// Open waits only briefly for a descriptor for a table, so that a client's lookup fails
// and peers answer it.
func (f *indexFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if isTable(name) {
		return f.store.directory.OpenWithOneRetry(name, options...)
	}
	return f.FS.Open(name, options...)
}

func (f *indexFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &indexFile{File: file, fs: f}, nil
}

// List hides the error of a stopped store, because pebble.Open leaks a goroutine if its
// last step fails.
func (f *indexFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil && f.store.Err() != nil {
		err = nil
	}
	return names, err
}

func (f *indexFS) Rename(oldName, newName string) error {
	_ = f.retryWrite(vfs.WriteCategoryUnspecified, func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

func (f *indexFS) Remove(name string) error {
	f.tryOnce(func() error { return filesystem.RemoveFile(f.store.fs, name) })
	return nil
}

type indexFile struct {
	vfs.File
	fs       *indexFS
	category vfs.DiskWriteCategory
	table    bool
	// unsynced has the bytes from syncedSize on, unless the file is a table.
	unsynced   []byte
	syncedSize int64
}

func (f *indexFile) Write(data []byte) (int, error) {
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

// runSync handles a transient failure of sync by having the data written again: Pebble
// replaces a table whose sync fails, and any other file is rewritten from unsynced.
func (f *indexFile) runSync(sync func() error) (tableError error) {
	s := f.fs.store
	f.fs.tryOnce(func() error {
		err := sync()
		if !filesystem.IsTransient(err) {
			return err
		}
		if f.table {
			tableError = err
			return s.directory.WaitForResources(err)
		}
		return s.directory.RetryTransient(func() error {
			if _, err := f.WriteAt(bytes.Clone(f.unsynced), f.syncedSize); err != nil {
				return err
			}
			return sync()
		})
	})
	return tableError
}

func (f *indexFile) runFullSync(sync func() error) error {
	err := f.runSync(sync)
	f.unsynced, f.syncedSize = nil, f.syncedSize+int64(len(f.unsynced))
	return err
}

func (f *indexFile) Sync() error { return f.runFullSync(f.File.Sync) }

func (f *indexFile) SyncData() error { return f.runFullSync(f.File.SyncData) }

func (f *indexFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.runSync(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}
