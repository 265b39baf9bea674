package bodies

import (
	"fmt"
	"math/rand/v2"

	"plenum/internal/store/filesystem"
)

// generationName is a counter file on each disk. The caller's directory has the expected value. Both change
// after each mount and before each reclaim, so a restored index, which may refer to freed ranges, no longer matches.
const generationName = "BODY-GENERATION"

type diskGeneration struct {
	// lock is held during an update, and guards the rest.
	lock  chan struct{}
	value uint64
	// mountNumber is one above that of the mount during which both files last got value, or 0.
	mountNumber int
}

func (s *Set) getGenerationFiles(d *disk, path string) (actual, expected filesystem.CounterFile) {
	files := s.options.FS
	actual = filesystem.CounterFile{FS: files, Salt: s.owner.StoreID, Path: files.PathJoin(path, generationName)}
	expected = actual
	expected.Path = files.PathJoin(s.options.GenerationDirectory, fmt.Sprint(generationName, "-", d.number))
	return actual, expected
}

// checkGeneration precedes the mount of d. After a mismatch, its files are lost until AcceptTruncation. The error is transient.
func (s *Set) checkGeneration(d *disk, path string) (err error) {
	var values [2]uint64
	actual, expected := s.getGenerationFiles(d, path)
	for index, file := range []filesystem.CounterFile{actual, expected} {
		if values[index], err = file.Read(); filesystem.IsTransient(err) {
			return err
		}
	}
	if values[1]-values[0] <= 1 { // A crash may have come between the two writes of an update.
		return nil
	}
	s.options.Logger.Warn("checking all body files of a disk, because it and the data directory are from different times", "path", path)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, f := range s.files {
		if f.disk == d && f.usage.LiveBytes > 0 {
			s.updateFileLocked(f, func() { f.isMissing, f.isUnverified = true, true })
		}
	}
	return nil
}

// advanceGeneration makes all earlier copies of the index mismatch d. Without isReclaim, it does so once for each mount.
func (s *Set) advanceGeneration(d *disk, r *directory, isReclaim bool) error {
	g, path := &d.generation, r.path
	g.lock <- struct{}{}
	defer func() { <-g.lock }()
	s.mutex.RLock()
	mountNumber := d.mountNumber + 1
	s.mutex.RUnlock()
	next, isVerified := g.value+1, true
	if g.mountNumber != mountNumber {
		// Two histories that begin at the same backup must not reach the same value.
		next, isVerified = rand.Uint64(), !s.hasUnverifiedFiles(d)
	} else if !isReclaim {
		return nil
	}
	if err := s.confirmDisk(d, path); err != nil {
		return err
	}
	// Without the expected value, the next mount only repeats the check.
	actual, expected := s.getGenerationFiles(d, path)
	isExpected := isVerified && s.writeInDataDirectory(func() error { return expected.Write(next) }) == nil
	g.value, g.mountNumber = next, 0
	defer r.calls.begin(CallWrite)()
	if err := actual.Write(next); err != nil {
		return err
	}
	if isExpected {
		g.mountNumber = mountNumber
	}
	return nil
}

func (s *Set) hasUnverifiedFiles(d *disk) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, f := range s.files {
		if f.disk == d && f.isUnverified {
			return true
		}
	}
	return false
}

// BeginReclaims must succeed before the calls of Reclaim for the candidates of path that exist by then.
func (s *Set) BeginReclaims(path string) error {
	return s.runReclaimCall(s.findDirectory(path), s.beginReclaims)
}

// runReclaimCall runs operation on r.
func (s *Set) runReclaimCall(r *directory, operation func(*directory) error) error {
	_, err := runCall(s, r, Call[any]{Kind: callReclaim, Run: func() (any, error) { return nil, operation(r) }})
	return err
}

func (s *Set) beginReclaims(r *directory) error {
	d := s.getMountedDisk(r)
	if d == nil {
		return nil
	}
	err := s.advanceGeneration(d, r, true)
	if filesystem.IsNoSpace(err) {
		// A full disk must be able to free space, and an absent counter is a mismatch too.
		err = filesystem.RemoveFile(s.options.FS, s.options.FS.PathJoin(r.path, generationName))
	}
	if err != nil {
		s.handleWriteError(d, err)
	}
	return err
}
