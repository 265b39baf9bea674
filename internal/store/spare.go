package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"plenum/internal/store/bodies"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spareFilesPerHeadroom sets the size of a spare file.
const spareFilesPerHeadroom = 16

// spareSpace is allocated space that no other program can take. It has the headroom,
// and room to compact the fullest segment. A write that lacks space releases one file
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
	// compactionBytes is the most that the compaction of one segment writes.
	compactionBytes atomic.Int64
}

func (s *Store) getSpareFileBytes() int64 { return s.headroomBytes / spareFilesPerHeadroom }

func (s *Store) getSparePath(index int64) string {
	return s.getPath(sparesName, strconv.FormatInt(index, 10))
}

// countSpareFiles must precede the first write to the data directory.
func (s *Store) countSpareFiles() error {
	names, err := s.fs.List(s.getPath(sparesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.spare.fileCount.Store(int64(len(names)))
	return err
}

// releaseSpareFile frees some space, and reports whether there was any left.
func (s *Store) releaseSpareFile() bool {
	p := &s.spare
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDepleted.Store(true)
	if s.removeFormat1Spare() {
		return true
	}
	index := p.fileCount.Load() - 1
	if index < 0 || !s.removeSpareFile(s.getSparePath(index)) {
		return false
	}
	p.fileCount.Store(index)
	p.checkedCount = min(p.checkedCount, index)
	return true
}

// removeFormat1Spare removes the one spare file of format 1, and reports whether it did.
func (s *Store) removeFormat1Spare() bool {
	_, err := s.options.FS.Stat(s.getPath(format1SpareName))
	return err == nil && s.removeSpareFile(s.getPath(format1SpareName))
}

// removeSpareFile reports whether path is gone.
func (s *Store) removeSpareFile(path string) bool {
	err := s.options.FS.Remove(path)
	if errors.Is(err, fs.ErrNotExist) {
		return true
	}
	s.logFailure("releasing spare space", err)
	return err == nil
}

// runSpareUpdates takes back released space as soon as it is free, on a full disk too.
func (s *Store) runSpareUpdates() {
	for s.sleep(s.running, noSpaceBackoff) == nil {
		if s.spare.isDepleted.Load() {
			s.restoreSpareSpace()
		}
	}
}

// restoreSpareSpace allocates as many of the missing spare files as fit.
func (s *Store) restoreSpareSpace() {
	var compactionBytes int64
	for _, g := range s.segments.list() {
		compactionBytes = max(compactionBytes, g.getRetainedBytes())
	}
	s.spare.compactionBytes.Store(compactionBytes)
	targetCount := spareFilesPerHeadroom + (compactionBytes+s.getSpareFileBytes()/2)/s.getSpareFileBytes()
	previousCount := s.spare.fileCount.Load()
	for isDone := false; !isDone && s.Err() == nil; {
		isDone = s.addSpareFile(targetCount)
	}
	if s.spare.fileCount.Load() > previousCount {
		s.logFailure("syncing the spare files", s.syncDirectory(s.getPath(sparesName)))
	}
}

// addSpareFile allocates or checks the next file, unless there is none to add or
// that fails. It then reports that it is done.
func (s *Store) addSpareFile(targetCount int64) (isDone bool) {
	p := &s.spare
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.checkedCount >= max(targetCount, p.fileCount.Load()) {
		p.isDepleted.Store(false)
		return true
	}
	err := s.allocateSpareFile(p.checkedCount)
	switch {
	case err == nil:
		p.checkedCount++
		p.fileCount.Store(max(p.fileCount.Load(), p.checkedCount))
		return false
	case bodies.IsTransient(err):
		return true
	case errors.Is(err, errors.ErrUnsupported): // The file system cannot preallocate.
	case !bodies.IsNoSpace(err):
		s.logFailure("allocating spare space", err)
	}
	p.isDepleted.Store(bodies.IsNoSpace(err))
	for index := max(p.fileCount.Swap(p.checkedCount)-1, p.checkedCount); index >= p.checkedCount; index-- {
		s.removeSpareFile(s.getSparePath(index))
	}
	return true
}

func (s *Store) allocateSpareFile(index int64) error {
	if index == 0 {
		s.removeFormat1Spare()
	}
	// A failing allocation would briefly take the last free bytes from other writes.
	usage, err := s.fs.GetDiskUsage(s.options.Directory)
	isNew := index >= s.spare.fileCount.Load()
	if err == nil && isNew && int64(usage.AvailBytes) < s.getSpareFileBytes() {
		return fmt.Errorf("%d bytes are free: %w", usage.AvailBytes, syscall.ENOSPC)
	}
	file, err := s.options.FS.OpenReadWrite(s.getSparePath(index), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = file.Preallocate(0, s.getSpareFileBytes())
	if err == nil && isNew {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
