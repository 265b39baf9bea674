// Package datadir is the data directory of a store: its lock, its spare space, and what
// follows from an error of its file system.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/lifecycle"
)

const (
	lockName = "LOCK"
	// RetryInterval is the pause after a transient error.
	RetryInterval        = 50 * time.Millisecond
	transientLogInterval = time.Minute
)

// Options configure a Directory.
type Options struct {
	FS     vfs.FS
	Path   string
	Logger *slog.Logger
	// Readers are closed when descriptors run out.
	Readers *filecache.Cache
	// ReserveBytes is the free space that new objects must leave.
	ReserveBytes int64
	// IsReadOnly means that no file may be modified.
	IsReadOnly bool
}

// Directory is the file system of a data directory, which the log and the index share.
type Directory struct {
	// FS waits for descriptors and memory. Reads of content and writes of blobs use
	// Options.FS, and fail instead, because a peer can serve them.
	FS        vfs.FS
	options   Options
	lifecycle *lifecycle.State
	lock      io.Closer

	// headroomBytes is the part of the spare space that is not for compaction.
	headroomBytes                 int64
	spare                         spareSpace
	lastNoSpace, lastTransientLog atomic.Pointer[time.Time]
	// surplusBytes is the free space above the reserve at the last measurement.
	surplusBytes atomic.Int64
}

// New returns a directory without accessing it.
func New(options Options, state *lifecycle.State) *Directory {
	d := &Directory{options: options, lifecycle: state, headroomBytes: maxHeadroomBytes}
	d.FS = filesystem.WithRetries(options.FS, d.WaitForResources)
	if options.IsReadOnly {
		d.FS = filesystem.SharedLockFS{FS: d.FS}
	}
	return d
}

// Open locks the directory, which it creates unless that is read-only. It must precede the first write.
func (d *Directory) Open() (err error) {
	if !d.options.IsReadOnly {
		if err := d.CreateDirectory(d.options.Path); err != nil {
			return err
		}
	}
	if d.lock, err = d.FS.Lock(d.GetPath(lockName)); errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("lock the data directory, which must belong to user %d: %w", os.Getuid(), err)
	} else if err != nil {
		return fmt.Errorf("lock the data directory, which another process may be using (a stopped node keeps the lock while this disk hangs, and a killed one while any disk does): %w", err)
	}
	if d.options.IsReadOnly {
		return nil
	}
	if totalBytes := d.MeasureSpace().TotalBytes; totalBytes > 0 {
		d.headroomBytes = min(d.headroomBytes, totalBytes/minHeadroomsPerDisk)
	}
	return d.countSpareFiles()
}

// Close releases the lock, if Open has taken it.
func (d *Directory) Close() error {
	if d.lock == nil {
		return nil
	}
	return d.lock.Close()
}

// IsReadOnly returns Options.IsReadOnly.
func (d *Directory) IsReadOnly() bool { return d.options.IsReadOnly }

// GetPath returns the path of an entry of the directory.
func (d *Directory) GetPath(names ...string) string {
	return d.FS.PathJoin(append([]string{d.options.Path}, names...)...)
}

// RetryTransient repeats operation while its error is transient, or until the store stops.
func (d *Directory) RetryTransient(operation func() error) error {
	return filesystem.Retry(d.WaitForResources, operation)
}

// WaitForResources closes the cached files and pauses after a transient error.
func (d *Directory) WaitForResources(cause error) error {
	if d.lifecycle.AbortOpenOrClose(cause) {
		return d.lifecycle.Err()
	}
	if last := d.lastTransientLog.Load(); last == nil || time.Since(*last) >= transientLogInterval {
		d.lastTransientLog.Store(new(time.Now()))
		d.options.Logger.Warn("file operations are waiting for descriptors or memory", "error", cause)
	}
	d.options.Readers.EvictAll()
	return d.lifecycle.Sleep(d.lifecycle.Context(), RetryInterval)
}

// IsRewritable reports whether data can be made durable after err, the error of its sync, by writing it again.
// A copy-on-write file system may report a lack of space only in the sync.
func IsRewritable(err error) bool { return filesystem.IsTransient(err) || filesystem.IsNoSpace(err) }

// WaitToRewrite pauses after an IsRewritable error. For a lack of space it releases a spare file.
func (d *Directory) WaitToRewrite(cause error) error {
	if filesystem.IsTransient(cause) {
		return d.WaitForResources(cause)
	}
	if err := d.HandleWriteError(cause); !d.ReleaseSpareFile() && d.lifecycle.AbortOpenOrClose(err) {
		return d.lifecycle.Err()
	}
	return d.lifecycle.Sleep(d.lifecycle.Context(), NoSpaceBackoff)
}

// OpenWithOneRetry opens path for reading, and waits only briefly for a descriptor.
func (d *Directory) OpenWithOneRetry(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.options.FS.Open(path, options...)
	if filesystem.IsTransient(err) && d.WaitForResources(err) == nil {
		file, err = d.options.FS.Open(path, options...)
	}
	if err != nil {
		return nil, err
	}
	return filesystem.WithFileRetries(file, d.WaitForResources), nil
}

// WriteFile atomically and durably creates or replaces a file in the directory.
func (d *Directory) WriteFile(name string, data []byte) error {
	return d.WriteWithSpare(func() error {
		return d.RetryTransient(func() error { return filesystem.WriteFile(d.FS, d.GetPath(name), data) })
	})
}

// RewriteRange makes the bytes from start to end of the file at path durable as they read now. A sync alone
// does not: after a failed one the kernel keeps the pages in its cache, but marks them as clean.
// It returns the error of a read, and stops the store after a failed write or sync.
func (d *Directory) RewriteRange(path string, start, end int64) error {
	if d.options.IsReadOnly || start >= end {
		return nil
	}
	file, err := d.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	data := make([]byte, end-start)
	if _, err := file.ReadAt(data, start); err != nil {
		return err
	}
	err = d.WriteWithSpare(func() error {
		return d.RetryTransient(func() error {
			if _, err := file.WriteAt(data, start); err != nil {
				return err
			}
			return file.SyncData()
		})
	})
	if err != nil {
		return d.lifecycle.Fail(fmt.Errorf("rewrite %s: %w", path, err))
	}
	return nil
}

// ReadFile returns the content of a file in the directory.
func (d *Directory) ReadFile(name string) ([]byte, error) {
	return filesystem.ReadFile(d.FS, d.GetPath(name))
}

// CreateDirectory durably creates path and its missing ancestors.
func (d *Directory) CreateDirectory(path string) error {
	parent := d.FS.PathDir(path)
	if _, err := d.FS.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := d.CreateDirectory(parent); err != nil {
		return err
	}
	if err := d.MakeDirectory(path); err != nil {
		return err
	}
	err := filesystem.SyncDirectory(d.FS, parent)
	if err != nil {
		_ = d.FS.Remove(path) // The next start would take its entry for durable.
	}
	return err
}

// MakeDirectory creates path without syncing its parent.
func (d *Directory) MakeDirectory(path string) error {
	return d.WriteWithSpare(func() error { return d.FS.MkdirAll(path, 0o700) })
}
