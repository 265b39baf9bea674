package bodies

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"plenum/internal/store/filesystem"
)

// maxConcurrentStats fills the queue of a disk whose inodes are not cached.
const maxConcurrentStats = 16

// listDisksWithMissingBodies returns the mounted disks that have a missing file with current bodies.
func (s *Set) listDisksWithMissingBodies() (disks []Disk) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, r := range s.directories {
		if r.disk != nil && r.disk.missing.LiveBytes > 0 {
			disks = append(disks, r.getDisk())
		}
	}
	return disks
}

// expectation is a copy of a file's ID and Usage.End.
type expectation struct {
	file *file
	id   FileID
	end  int64
}

// Truncation is a file that is shorter than its Usage.End, or that may lack other ranges.
type Truncation struct {
	Disk Disk
	File FileID
	Size int64
	// UnverifiedPath is the path of a file that may have holes or other content where the index expects bodies.
	UnverifiedPath string
}

// AcceptTruncation reports that the records whose bodies a file lacks have damage marks,
// so that its other records are not lost.
func (s *Set) AcceptTruncation(truncation Truncation) {
	s.setMissingByID(truncation.File, false)
}

func (s *Set) setMissingByID(id FileID, isMissing bool) {
	s.mutex.RLock()
	f := s.files[id]
	s.mutex.RUnlock()
	if f != nil {
		s.setMissing(f, isMissing)
	}
}

// checkFilesBeforeMount keeps lost what an old copy of d lacks. A truncated file counts
// as missing until AcceptTruncation.
func (s *Set) checkFilesBeforeMount(d *disk, path string, recordProgress func()) error {
	s.options.Watcher.Invalidate(path)
	truncations, err := s.checkFiles(d, path, recordProgress)
	for _, truncation := range truncations {
		s.setMissingByID(truncation.File, true)
	}
	return err
}

// checkFiles compares the files on a disk, which is at path, with their usage, unless they
// are known to be unchanged since the last check.
func (s *Set) checkFiles(d *disk, path string, recordProgress func()) (truncations []Truncation, err error) {
	var expectations []expectation
	expect := func(f *file) {
		if f.disk == d && f.usage.LiveBytes > 0 {
			expectations = append(expectations, expectation{f, f.id, f.usage.End})
		}
	}
	changes := s.options.Watcher.TakeChanges(path)
	s.mutex.RLock()
	// A read may have missed a file while its disk was briefly away, which leaves no change.
	if changes.IsUnknown || d.missing.RecordCount > 0 {
		for _, f := range s.files {
			if f.isMissing || changes.IsUnknown {
				expect(f)
			}
		}
	}
	for _, sequence := range parseSequences(changes.Names) {
		if f := s.files[makeFileID(d.number, sequence)]; f != nil && !f.isMissing {
			expect(f)
		}
	}
	s.mutex.RUnlock()
	slices.SortFunc(expectations, func(a, b expectation) int { return cmp.Compare(a.id, b.id) })
	sizes, err := s.getFileSizes(path, expectations, recordProgress)
	if err != nil {
		s.options.Watcher.Invalidate(path)
		return nil, err
	}
	for _, index := range s.selectChangedFiles(expectations, sizes) {
		expected, size := expectations[index], sizes[index]
		truncation := Truncation{Disk: Disk{path, d, s.findDirectory(path)}, File: expected.file.id}
		s.mutex.Lock()
		if expected.file.isUnverified = expected.file.isUnverified && size >= 0; expected.file.isUnverified {
			truncation.UnverifiedPath = s.getPath(path, truncation.File)
		}
		s.mutex.Unlock()
		if size < 0 || size >= expected.end && truncation.UnverifiedPath == "" {
			s.setMissing(expected.file, size < 0)
		} else {
			s.options.Readers.Forget(uint64(expected.file.id))
			s.sealFile(expected.file)
			s.options.Watcher.Retain(path, expected.file.id.getName()) // The caller may fail to mark its records.
			truncation.Size = size
			truncations = append(truncations, truncation)
		}
	}
	return truncations, nil
}

// selectChangedFiles returns the indexes of expectations, except for the files that were intact and still have their size.
func (s *Set) selectChangedFiles(expectations []expectation, sizes []int64) (indexes []int) {
	for index, expected := range expectations {
		s.mutex.RLock()
		if sizes[index] < expected.end || expected.file.isMissing || expected.file.isUnverified {
			indexes = append(indexes, index)
		}
		s.mutex.RUnlock()
	}
	return indexes
}

// getFileSizes returns the size of each expected file in the directory at path, or -1 if it does not exist.
func (s *Set) getFileSizes(path string, expectations []expectation, recordProgress func()) ([]int64, error) {
	var group errgroup.Group
	sizes := make([]int64, len(expectations))
	for first := range min(maxConcurrentStats, len(sizes)) {
		group.Go(func() (err error) {
			for index := first; index < len(sizes) && err == nil; index += maxConcurrentStats {
				sizes[index], err = filesystem.GetFileSize(s.options.FS, s.getPath(path, expectations[index].id))
				recordProgress()
			}
			return err
		})
	}
	return sizes, group.Wait()
}
