package blobs

import (
	"fmt"
	"slices"
	"sync/atomic"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filesystem"
)

// The generation of a blob directory rises after each blob that is completed in it. The directory has the
// actual value and the data directory the expected one, so Open detects an old copy without the size of each file.
const (
	actualGenerationName   = "GENERATION"
	expectedGenerationName = "BLOB-GENERATION"
)

// generationWriter lets the concurrent blobs of one directory share an update of its generation.
type generationWriter struct {
	// lock is held during an update, and guards finishedCount.
	lock          chan struct{}
	startedCount  atomic.Uint64
	finishedCount uint64
}

func (s *Set) getGenerationFiles(d blobDirectory) (actual, expected filesystem.CounterFile) {
	name := expectedGenerationName
	if d.isOnBodyDisk() {
		name = fmt.Sprint(name, "-", d.disk.GetNumber())
	}
	actual = filesystem.CounterFile{FS: s.options.FS, Salt: s.options.Salt}
	expected = actual
	actual.Path, expected.Path = s.fs.PathJoin(d.path, actualGenerationName), s.directory.GetPath(name)
	return actual, expected
}

// advanceGeneration makes all earlier copies of d outdated.
func (s *Set) advanceGeneration(d blobDirectory) error {
	stored, _ := s.generationWriters.LoadOrStore(d.path, &generationWriter{lock: make(chan struct{}, 1)})
	w := stored.(*generationWriter)
	earlierCount := w.startedCount.Load()
	if err := s.lifecycle.Acquire(s.lifecycle.Context(), w.lock); err != nil {
		return err
	}
	defer func() { <-w.lock }()
	if w.finishedCount > earlierCount {
		return nil
	}
	count := w.startedCount.Add(1)
	err := s.writeNextGeneration(d)
	if err == nil {
		w.finishedCount = count
	}
	return err
}

func (s *Set) writeNextGeneration(d blobDirectory) error {
	actual, expected := s.getGenerationFiles(d)
	previous, err := expected.Read()
	if filesystem.IsTransient(err) {
		return s.directory.HandleWriteError(err)
	}
	next, err := runInDirectory(s, d, bodies.Call[uint64]{Kind: bodies.CallWrite, Run: func() (uint64, error) {
		stored, err := actual.Read()
		if filesystem.IsTransient(err) {
			return 0, s.directory.HandleWriteError(err)
		}
		next := max(previous, stored) + 1
		return next, s.writeInBlobDirectory(d, func() error { return actual.Write(next) })
	}})
	if err != nil {
		return err
	}
	return s.writeInDataDirectory(func() error { return expected.Write(next) })
}

// hasExpectedGeneration allows for a crash between the two writes of an update.
func (s *Set) hasExpectedGeneration(d blobDirectory) bool {
	actualFile, expectedFile := s.getGenerationFiles(d)
	actual, actualError := actualFile.Read()
	expected, expectedError := expectedFile.Read()
	return actualError == nil && expectedError == nil && (actual == expected || actual == expected+1)
}

// CheckAtOpen is the first CheckFiles. It postpones no size if a directory may be an old copy. A copy that was
// made file by file can have the expected generation and still lack blobs, so it always lists the directories.
func (s *Set) CheckAtOpen() (mountCount int, err error) {
	s.isOpening.Store(true)
	defer s.isOpening.Store(false)
	outdated := slices.DeleteFunc(s.listBlobDirectories(record.BlobID{}), func(d blobDirectory) bool {
		isExpected, err := lookUp(s, d, func() (bool, error) { return s.hasExpectedGeneration(d), nil })
		return isExpected || err != nil // The disk is unmounted then.
	})
	s.checkedMountCount = s.bodies.GetMountCount()
	if len(outdated) > 0 {
		s.checkedMountCount = -1 // As after a mount, no check may be postponed.
		s.options.Logger.Warn("checking all blobs, because a directory may be an old copy", "path", outdated[0].path)
	}
	if mountCount, err = s.CheckFiles(s.lifecycle.Context()); err != nil {
		return 0, err
	}
	for _, d := range outdated {
		// The next Open need not repeat the check. An absent directory gets its generation from the repair.
		if size, err := s.getFileSize(d, d.path); err == nil && size >= 0 {
			s.lifecycle.LogFailure("advancing a blob generation", s.advanceGeneration(d))
		}
	}
	return mountCount, nil
}
