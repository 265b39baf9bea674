package bodies

import (
	"errors"
	"io/fs"
	"slices"
)

// newestFileCount is several times Options.WritersPerDisk. The oldest open file is filled first, so the files
// that were open when a disk was copied are among that many newest of the copy.
const newestFileCount = 64

// mayBeOldCopy reports whether the directory at path, which has the files with sequences, lacks a file
// of d or the end of one of its newest files.
func (s *Set) mayBeOldCopy(d *disk, path string, sequences []uint32) bool {
	sequences = slices.Compact(slices.Sorted(slices.Values(sequences)))
	var listedBytes int64
	var newest []expectation
	s.mutex.RLock()
	for index, sequence := range sequences {
		if f := s.files[makeFileID(d.number, sequence)]; f != nil && f.usage.LiveBytes > 0 {
			listedBytes += f.usage.LiveBytes
			if index >= len(sequences)-newestFileCount {
				newest = append(newest, expectation{f, f.usage.End})
			}
		}
	}
	lacksFile := listedBytes < d.usage.LiveBytes
	s.mutex.RUnlock()
	return lacksFile || slices.ContainsFunc(newest, func(expected expectation) bool {
		info, err := s.options.FS.Stat(s.getPath(path, expected.file.id))
		return err != nil || info.Size() < expected.end
	})
}

func (s *Set) hasMissingBodies(r *directory) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return r.disk != nil && r.disk.missing.LiveBytes > 0
}

// expectation is a copy of a file's Usage.End.
type expectation struct {
	file *file
	end  int64
}

// Truncation is a file that is shorter than its Usage.End, or that may lack other ranges.
type Truncation struct {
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
			expectations = append(expectations, expectation{f, f.usage.End})
		}
	}
	changes := s.options.Watcher.TakeChanges(path)
	s.mutex.RLock()
	// A read may have missed a file while its disk was briefly away, which leaves no change.
	if changes.IsUnknown || d.missing.RecordCount > 0 {
		for _, f := range s.files {
			if f.isMissing || changes.IsUnknown && f.disk == d && !changes.IsPostponed(f.id.getName()) {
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
	slices.SortFunc(expectations, func(a, b expectation) int { return compareFiles(a.file, b.file) })
	for _, expected := range expectations {
		info, err := s.options.FS.Stat(s.getPath(path, expected.file.id))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.options.Watcher.Invalidate(path)
			return nil, err
		}
		truncation := Truncation{File: expected.file.id}
		s.mutex.Lock()
		if expected.file.isUnverified = expected.file.isUnverified && err == nil; expected.file.isUnverified {
			truncation.UnverifiedPath = s.getPath(path, truncation.File)
		}
		s.mutex.Unlock()
		if err != nil || info.Size() >= expected.end && truncation.UnverifiedPath == "" {
			s.setMissing(expected.file, err != nil)
		} else {
			s.options.Readers.Forget(uint64(expected.file.id))
			s.sealFile(expected.file)
			s.options.Watcher.Retain(path, expected.file.id.getName()) // The caller may fail to mark its records.
			truncation.Size = info.Size()
			truncations = append(truncations, truncation)
		}
		recordProgress()
	}
	return truncations, nil
}
