package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/store/filesystem"
)

const (
	// SparesName is the subdirectory with the spare files, and format1SpareName the one file of format 1.
	SparesName       = "spares"
	format1SpareName = "SPARE"
	// spareFilesPerHeadroom sets the size of a spare file.
	spareFilesPerHeadroom = 16
)

// spareSpace is allocated space that no other program can take. It has the headroom,
// and room to flush and to compact. A write that lacks space releases one file
// at a time, so a program that keeps filling the file system gets little of it.
type spareSpace struct {
	// mutex guards the files, which are numbered from 0, and checkedCount. Its holder
	// uses Options.FS, so that a release never waits for descriptors.
	mutex     sync.Mutex
	fileCount atomic.Int64
	// checkedCount files have been allocated by this process. A crash or a copy of
	// the directory can leave a file without its space.
	checkedCount int64
	// isDepleted means that files are missing for lack of space.
	isDepleted atomic.Bool
	// compactionBytes is the most that compactions write before they free anything, plus startBytes.
	compactionBytes, startBytes atomic.Int64
	// unflushedBytes bounds what the pending flushes of the index write.
	unflushedBytes atomic.Int64
}

// GetSpareFileBytes returns the space that one release frees.
func (d *Directory) GetSpareFileBytes() int64 { return d.headroomBytes / spareFilesPerHeadroom }

// GetSpareFileCount returns how many spare files exist.
func (d *Directory) GetSpareFileCount() int64 { return d.spare.fileCount.Load() }

func (d *Directory) getSparePath(index int64) string {
	return d.GetPath(SparesName, strconv.FormatInt(index, 10))
}

// countSpareFiles finds the files of an earlier process.
func (d *Directory) countSpareFiles() error {
	names, err := d.FS.List(d.GetPath(SparesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	d.spare.fileCount.Store(int64(len(names)))
	return err
}

// ReleaseSpareFile frees some space, and reports whether there was any left.
func (d *Directory) ReleaseSpareFile() bool {
	p := &d.spare
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDepleted.Store(true)
	if d.removeFormat1Spare() {
		return true
	}
	index := p.fileCount.Load() - 1
	if index < 0 || !d.removeSpareFile(d.getSparePath(index)) {
		return false
	}
	p.fileCount.Store(index)
	p.checkedCount = min(p.checkedCount, index)
	return true
}

// removeFormat1Spare removes the one spare file of format 1, and reports whether it did.
func (d *Directory) removeFormat1Spare() bool {
	_, err := d.options.FS.Stat(d.GetPath(format1SpareName))
	return err == nil && d.removeSpareFile(d.GetPath(format1SpareName))
}

// removeSpareFile reports whether path is gone.
func (d *Directory) removeSpareFile(path string) bool {
	err := d.options.FS.Remove(path)
	if errors.Is(err, fs.ErrNotExist) {
		return true
	}
	d.lifecycle.LogFailure("releasing spare space", err)
	return err == nil
}

// RunSpareUpdates takes back released space as soon as it is free, on a full disk too.
func (d *Directory) RunSpareUpdates() {
	for d.lifecycle.Sleep(d.lifecycle.Context(), NoSpaceBackoff) == nil {
		if d.spare.isDepleted.Load() {
			d.RestoreSpareSpace()
		}
	}
}

// SetWorkingBytes sets the most that compactions, and a start, write before they free anything.
func (d *Directory) SetWorkingBytes(compactionBytes, startBytes int64) {
	d.spare.compactionBytes.Store(compactionBytes + startBytes)
	d.spare.startBytes.Store(startBytes)
}

// RestoreSpareSpace allocates as many of the missing spare files as fit.
func (d *Directory) RestoreSpareSpace() {
	size := d.spare.compactionBytes.Load() + d.spare.unflushedBytes.Load()
	targetCount := spareFilesPerHeadroom + (size+d.GetSpareFileBytes()/2)/d.GetSpareFileBytes()
	previousCount := d.spare.fileCount.Load()
	for isDone := false; !isDone && d.lifecycle.Err() == nil; {
		isDone = d.addSpareFile(targetCount)
	}
	if d.spare.fileCount.Load() > previousCount {
		d.lifecycle.LogFailure("syncing the spare files", filesystem.SyncDirectory(d.FS, d.GetPath(SparesName)))
	}
}

// addSpareFile allocates or checks the next file, unless there is none to add or
// that fails. It then reports that it is done.
func (d *Directory) addSpareFile(targetCount int64) (isDone bool) {
	p := &d.spare
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.checkedCount >= max(targetCount, p.fileCount.Load()) {
		p.isDepleted.Store(false)
		return true
	}
	err := d.allocateSpareFile(p.checkedCount)
	switch {
	case err == nil:
		p.checkedCount++
		p.fileCount.Store(max(p.fileCount.Load(), p.checkedCount))
		return false
	case filesystem.IsTransient(err):
		return true
	case errors.Is(err, errors.ErrUnsupported): // The file system cannot preallocate.
	case !filesystem.IsNoSpace(err):
		d.lifecycle.LogFailure("allocating spare space", err)
	}
	p.isDepleted.Store(filesystem.IsNoSpace(err))
	for index := max(p.fileCount.Swap(p.checkedCount)-1, p.checkedCount); index >= p.checkedCount; index-- {
		d.removeSpareFile(d.getSparePath(index))
	}
	return true
}

func (d *Directory) allocateSpareFile(index int64) error {
	if index == 0 {
		d.removeFormat1Spare()
	}
	// A failing allocation would briefly take the last free bytes from other writes.
	usage, err := d.FS.GetDiskUsage(d.options.Path)
	isNew := index >= d.spare.fileCount.Load()
	if err == nil && isNew && int64(usage.AvailBytes) < d.GetSpareFileBytes() {
		return fmt.Errorf("%d bytes are free: %w", usage.AvailBytes, syscall.ENOSPC)
	}
	file, err := d.options.FS.OpenReadWrite(d.getSparePath(index), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = file.Preallocate(0, d.GetSpareFileBytes())
	if err == nil && isNew {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
