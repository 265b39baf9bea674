package store

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/replica"
)

const indexRetryInterval = 100 * time.Millisecond

// indexFS is the file system as Pebble sees it. Pebble retries a failed flush in
// a busy loop and treats a failed manifest write as fatal. So a write that lacks
// space waits for it, any other failure stops the store, and a stopped store
// refuses every change, which leaves the files as a crash would.
type indexFS struct {
	vfs.FS
	store *Store
}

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

func (f *indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := f.retryWrite(func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	if err != nil {
		// Pebble calls again at once, until it is closed.
		select {
		case <-f.store.closing:
		case <-time.After(indexRetryInterval):
		}
		return nil, err
	}
	return &indexFile{File: file, fs: f}, nil
}

func (f *indexFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &indexFile{File: file, fs: f}, nil
}

func (f *indexFS) Rename(oldName, newName string) error {
	return f.retryWrite(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *indexFS) Remove(name string) error {
	if err := f.store.Err(); err != nil {
		return err
	}
	return f.FS.Remove(name)
}

type indexFile struct {
	vfs.File
	fs *indexFS
}

func (f *indexFile) Write(data []byte) (written int, err error) {
	err = f.fs.retryWrite(func() error {
		count, err := f.File.Write(data[written:])
		written += count
		return err
	})
	return written, err
}

// syncOnce reports success even on a stopped store, because Pebble panics when
// some syncs fail. The refusal of all later changes keeps Pebble from acting on
// that success, and the store checks Err after each flush.
func (f *indexFile) syncOnce(sync func() error) error {
	if s := f.fs.store; s.Err() == nil {
		if err := sync(); err != nil {
			_ = s.fail(err)
		}
	}
	return nil
}

func (f *indexFile) Sync() error { return f.syncOnce(f.File.Sync) }

func (f *indexFile) SyncData() error { return f.syncOnce(f.File.SyncData) }

func (f *indexFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.syncOnce(func() (err error) {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}
