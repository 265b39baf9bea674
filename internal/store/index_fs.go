package store

import (
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/replica"
)

const indexRetryInterval = 100 * time.Millisecond

// indexFS is the file system as Pebble sees it. Pebble retries a failed flush in
// a busy loop, and cannot survive a failed change to its manifest. So a write that
// lacks space waits for it, and any other failure stops the store.
//
// A stopped store discards every change, which leaves the files as a crash would.
// Only writes to tables report that. All else reports success, so callers must
// check Store.Err after waiting for Pebble.
type indexFS struct {
	vfs.FS
	store *Store
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// retryWrite returns nil, or Store.Err if write has not succeeded.
func (f *indexFS) retryWrite(write func() error) error {
	s := f.store
	for attempt := 0; s.Err() == nil; attempt++ {
		err := s.handleWriteError(write())
		if !errors.Is(err, replica.ErrDiskFull) {
			return err
		}
		if attempt > 0 && !s.serving.Load() {
			s.stop(errors.Join(replica.ErrFailed, err)) // Open and Close must return.
		}
		_ = s.sleep(s.running, indexRetryInterval)
	}
	return s.Err()
}

// tryOnce runs a change that must not be repeated.
func (f *indexFS) tryOnce(change func() error) {
	if s := f.store; s.Err() == nil {
		if err := change(); err != nil {
			_ = s.fail(err)
		}
	}
}

func (f *indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := f.retryWrite(func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	switch {
	case err == nil:
		return &indexFile{File: file, fs: f, table: isTable(name)}, nil
	case !isTable(name):
		return vfs.NewMem().Create("discarded", category)
	}
	// Pebble calls again at once, until it is closed.
	select {
	case <-f.store.closing:
	case <-time.After(indexRetryInterval):
	}
	return nil, err
}

func (f *indexFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &indexFile{File: file, fs: f}, nil
}

func (f *indexFS) Rename(oldName, newName string) error {
	_ = f.retryWrite(func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

func (f *indexFS) Remove(name string) error {
	f.tryOnce(func() error { return f.store.removeFile(name) })
	return nil
}

type indexFile struct {
	vfs.File
	fs    *indexFS
	table bool
}

func (f *indexFile) Write(data []byte) (int, error) {
	var written int
	err := f.fs.retryWrite(func() error {
		count, err := f.File.Write(data[written:])
		written += count
		return err
	})
	if f.table {
		return written, err
	}
	return len(data), nil
}

func (f *indexFile) Sync() error {
	f.fs.tryOnce(f.File.Sync)
	return nil
}

func (f *indexFile) SyncData() error {
	f.fs.tryOnce(f.File.SyncData)
	return nil
}

func (f *indexFile) SyncTo(length int64) (fullSync bool, _ error) {
	f.fs.tryOnce(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, nil
}
