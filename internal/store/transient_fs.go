package store

import (
	"io"
	"os"
	"time"

	"plenum/internal/store/bodies"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	transientRetryInterval = 50 * time.Millisecond
	// openRetryTimeout is how long Open starts again after transient errors.
	openRetryTimeout     = 10 * time.Second
	transientLogInterval = time.Minute
)

// retryTransient repeats operation while its error is transient. If the store
// stops meanwhile, it returns Err.
func (s *Store) retryTransient(operation func() error) error {
	for {
		err := operation()
		if err == nil || !bodies.IsTransient(err) {
			return err
		}
		if err := s.waitForResources(err); err != nil {
			return err
		}
	}
}

// waitForResources closes the cached segments and pauses after a transient error.
func (s *Store) waitForResources(cause error) error {
	if s.abortOpenOrClose(cause) {
		return s.Err()
	}
	if last := s.lastTransientLog.Load(); last == nil || time.Since(*last) >= transientLogInterval {
		s.lastTransientLog.Store(new(time.Now()))
		s.options.Logger.Warn("file operations are waiting for descriptors or memory", "error", cause)
	}
	s.files.EvictAll()
	return s.sleep(s.running, transientRetryInterval)
}

// retryCall is retryTransient for an operation with a result.
func retryCall[R any](s *Store, operation func() (R, error)) (result R, err error) {
	err = s.retryTransient(func() (err error) {
		result, err = operation()
		return err
	})
	return result, err
}

// transientFS retries every operation that the store and Pebble use until its error
// is not transient. The exception is the sync of a regular file: the kernel may have
// dropped the pages that it could not write, so the caller must write them again.
type transientFS struct {
	vfs.FS
	store *Store
}

func (f transientFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := retryCall(f.store, open)
	if err != nil {
		return nil, err
	}
	return transientFile{file, f.store}, nil
}

func (f transientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f transientFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f transientFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f transientFS) OpenDir(name string) (vfs.File, error) {
	file, err := retryCall(f.store, func() (vfs.File, error) { return f.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return transientDirectory{file, f.store}, nil
}

func (f transientFS) Remove(name string) error {
	return f.store.retryTransient(func() error { return f.FS.Remove(name) })
}

func (f transientFS) RemoveAll(name string) error {
	return f.store.retryTransient(func() error { return f.FS.RemoveAll(name) })
}

func (f transientFS) Rename(oldName, newName string) error {
	return f.store.retryTransient(func() error { return f.FS.Rename(oldName, newName) })
}

func (f transientFS) MkdirAll(name string, mode os.FileMode) error {
	return f.store.retryTransient(func() error { return f.FS.MkdirAll(name, mode) })
}

func (f transientFS) Lock(name string) (io.Closer, error) {
	return retryCall(f.store, func() (io.Closer, error) { return f.FS.Lock(name) })
}

func (f transientFS) List(name string) ([]string, error) {
	return retryCall(f.store, func() ([]string, error) { return f.FS.List(name) })
}

func (f transientFS) Stat(name string) (vfs.FileInfo, error) {
	return retryCall(f.store, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

type transientDirectory struct {
	vfs.File
	store *Store
}

func (d transientDirectory) Sync() error { return d.store.retryTransient(d.File.Sync) }

type transientFile struct {
	vfs.File
	store *Store
}

// retryTransfer continues a sequential read or write where it failed.
func (f transientFile) retryTransfer(data []byte, transfer func([]byte) (int, error)) (total int, err error) {
	err = f.store.retryTransient(func() error {
		count, err := transfer(data[total:])
		total += count
		return err
	})
	return total, err
}

func (f transientFile) Read(data []byte) (int, error) { return f.retryTransfer(data, f.File.Read) }

func (f transientFile) Write(data []byte) (int, error) { return f.retryTransfer(data, f.File.Write) }

func (f transientFile) ReadAt(data []byte, offset int64) (int, error) {
	return retryCall(f.store, func() (int, error) { return f.File.ReadAt(data, offset) })
}

func (f transientFile) WriteAt(data []byte, offset int64) (int, error) {
	return retryCall(f.store, func() (int, error) { return f.File.WriteAt(data, offset) })
}

func (f transientFile) Stat() (vfs.FileInfo, error) { return retryCall(f.store, f.File.Stat) }
