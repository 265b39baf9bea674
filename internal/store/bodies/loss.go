package bodies

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"plenum/internal/replica"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
)

// maxUnreadableRanges fail a disk. Fewer are bad sectors, which cost only their own bodies.
const maxUnreadableRanges = 16

// unreadableRange is the range of a failed read. All reads that one bad sector fails overlap.
type unreadableRange struct {
	file FileID
	Range
}

func (r unreadableRange) overlaps(other unreadableRange) bool {
	return r.file == other.file && r.Start < other.End && other.Start < r.End
}

// HasLoss reports whether a current body is in a lost file.
func (s *Set) HasLoss() bool { return s.hasLoss.Load() }

// GetLostCount returns the sum of Usage.CountableCount over the lost files.
func (s *Set) GetLostCount() int64 { return s.lostCount.Load() }

// GetLossGeneration returns a number that rises whenever a file becomes lost.
func (s *Set) GetLossGeneration() uint64 { return s.lossGeneration.Load() }

// GetAcceptCount returns a number that rises whenever damage marks may have replaced the loss of a file. A lookup
// during which it rises may have seen neither.
func (s *Set) GetAcceptCount() uint64 { return s.acceptCount.Load() }

// IsLost reports whether a file with current bodies is missing, or on a disk that is
// missing or has failed.
func (s *Set) IsLost(id FileID) bool {
	if !s.HasLoss() {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	f := s.files[id]
	return f != nil && f.isLost()
}

// ListLostFiles returns the files for which IsLost holds, ascending.
func (s *Set) ListLostFiles() (lost []FileID) {
	s.mutex.RLock()
	for id, f := range s.files {
		if f.isLost() {
			lost = append(lost, id)
		}
	}
	s.mutex.RUnlock()
	slices.Sort(lost)
	return lost
}

// ReadAt fills data from a file. A range that has been reclaimed reads as zeros, or
// fails with ErrLost.
func (s *Set) ReadAt(id FileID, data []byte, offset int64) (int, error) {
	reader, d, err := s.openReader(id)
	if err != nil {
		return 0, err
	}
	defer reader.Release()
	count, err := reader.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		s.countReadError(d, unreadableRange{id, Range{offset, offset + int64(len(data))}}, err)
	}
	return count, err
}

// Preload starts to load a range into the page cache. It leaves the diagnosis of any error to ReadAt.
func (s *Set) Preload(id FileID, offset, length int64) {
	if reader, _, err := s.openReader(id); err == nil {
		_ = reader.Prefetch(offset, length)
		reader.Release()
	}
}

// ReadDirectly is ReadAt past the page cache. It leaves the diagnosis of any error to ReadAt.
func (s *Set) ReadDirectly(id FileID, mode filecache.ReadMode, data []byte, offset int64) (int, error) {
	reader, _, err := s.openReader(id)
	if err != nil {
		return 0, err
	}
	defer reader.Release()
	return mode.GetReader(reader).ReadAt(data, offset)
}

func (s *Set) openReader(id FileID) (*filecache.File, *disk, error) {
	s.mutex.RLock()
	f := s.files[id]
	if f == nil || f.isLost() {
		s.mutex.RUnlock()
		return nil, nil, ErrLost
	}
	path := f.disk.directory.path
	s.mutex.RUnlock()
	reader, err := s.options.Readers.Open(uint64(id), func(uint64) string { return s.getPath(path, id) })
	if errors.Is(err, fs.ErrNotExist) {
		s.setMissing(f, true)
	} else if err != nil {
		s.countReadError(f.disk, unreadableRange{id, wholeFile}, err)
	}
	return reader, f.disk, err
}

// countReadError spares the last usable disk, whose other bodies could go nowhere else.
func (s *Set) countReadError(d *disk, failed unreadableRange, err error) {
	if filesystem.IsTransient(err) {
		return
	}
	s.mutex.Lock()
	if len(d.unreadableRanges) < maxUnreadableRanges && !slices.ContainsFunc(d.unreadableRanges, failed.overlaps) {
		d.unreadableRanges = append(d.unreadableRanges, failed)
	}
	hasFailed := len(d.unreadableRanges) == maxUnreadableRanges &&
		slices.ContainsFunc(s.directories, func(other *directory) bool { return other.isUsable() && other.disk != d })
	s.mutex.Unlock()
	if hasFailed {
		s.failDisk(d, fmt.Errorf("reads of %d separate ranges have failed, the last with: %w", maxUnreadableRanges, err))
	}
}

// failDisk takes a disk out of use until the next start.
func (s *Set) failDisk(d *disk, cause error) { s.unmount(d, replica.DiskFailed, cause) }

func (s *Set) setMissing(f *file, isMissing bool) {
	s.mutex.Lock()
	isChanged := s.files[f.id] == f && f.isMissing != isMissing
	isFirstLoss := isChanged && isMissing && f.usage.LiveBytes > 0 && f.disk.missing.LiveBytes == 0
	if isChanged {
		if isMissing {
			s.lossGeneration.Add(1)
		}
		s.updateFileLocked(f, func() { f.isMissing, f.isUnverified = isMissing, f.isUnverified && isMissing })
		s.sumLossLocked()
	}
	s.mutex.Unlock()
	if isFirstLoss {
		s.options.Logger.Error("body files are missing, and their records count as damaged", "first_file", f.id.String())
	}
	if isChanged && isMissing {
		s.options.Readers.Forget(uint64(f.id))
		s.sealFile(f)
	}
}

// sealFile ends the appends to a file, which would hide its loss or truncation.
func (s *Set) sealFile(f *file) {
	s.mutex.RLock()
	w := f.writer
	s.mutex.RUnlock()
	if w != nil {
		s.updateWriter(w, func() { w.isSealed = true })
	}
}

// IsDamage tells lost content from other read errors, such as a lack of file
// descriptors.
func IsDamage(err error) bool { return filesystem.IsDamage(err) || errors.Is(err, ErrLost) }
