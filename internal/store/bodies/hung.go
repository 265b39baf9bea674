package bodies

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/replica"
	"plenum/internal/store/filesystem"
)

const (
	// A disk on which no pending write has ended for writeStallTimeout gets blobs last.
	writeStallTimeout = 2 * time.Second
	// A disk counts as missing once an operation at the start, or a measurement, has hung for hangTimeout. After another call it has stalled.
	hangTimeout = 20 * time.Second
)

var errHung = fmt.Errorf("%w: it has not responded for %s", errAbsent, hangTimeout)

// writeSample says since when a disk has had pending writes, and the same syncCount. Measurements take it.
type writeSample struct {
	since     time.Time
	syncCount uint64
}

// sampleWrites requires the mutex. Most file systems answer statfs from memory, so only their writes show a hang.
func (d *disk) sampleWrites() {
	if d.pendingBytes == 0 {
		d.writes = writeSample{}
	} else if d.writes.since.IsZero() || d.writes.syncCount != d.syncCount {
		d.writes = writeSample{time.Now(), d.syncCount}
	}
}

// hasStalledWrites requires the mutex.
func (d *disk) hasStalledWrites() bool {
	return !d.writes.since.IsZero() && time.Since(d.writes.since) >= writeStallTimeout
}

// BeginWrite counts a write of the caller to d as one pending byte, until end.
func (s *Set) BeginWrite(d Disk) (end func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d.disk.pendingBytes++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		d.disk.pendingBytes--
		d.disk.syncCount++
	}
}

// unmountHungDisk spares the last usable disk.
func (s *Set) unmountHungDisk(d *disk) {
	s.mutex.Lock()
	hasOther := slices.ContainsFunc(s.directories, func(r *directory) bool {
		return r.isUsable() && r.disk != d && !r.disk.isUnresponsive() && !r.disk.isHung
	})
	d.isHung = d.isHung || hasOther
	s.mutex.Unlock()
	if hasOther {
		s.unmount(d, replica.DiskMissing, errHung)
	}
}

// RunUnlessHung returns the results of operation, which accesses d. If that neither returns nor records progress within hangTimeout,
// it unmounts d until it does return, and returns an error at once. It waits for the last usable disk, and skips an unmounted one.
func RunUnlessHung[T any](s *Set, d Disk, operation func(recordProgress func()) (T, error)) (T, error) {
	var value, zero T
	if !s.IsMounted(d.GetNumber()) {
		return zero, errAbsent
	}
	timer, result := time.NewTimer(hangTimeout), make(chan error, 1)
	defer timer.Stop()
	resetTimer := func() { timer.Reset(hangTimeout) }
	s.goroutines.Go(func() {
		var err error
		value, err = operation(resetTimer)
		result <- err
	})
	for s.IsMounted(d.GetNumber()) {
		select {
		case err := <-result:
			return value, err
		case <-timer.C:
			s.unmountHungDisk(d.disk)
			resetTimer()
		}
	}
	addHungCalls := func(count int) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		d.disk.hungCallCount += count
	}
	addHungCalls(1)
	s.goroutines.Go(func() {
		<-result
		addHungCalls(-1)
	})
	return zero, errHung
}

// waitForMeasurement gives a measurement that has hung the time to end, after another call to its disk has.
func (s *Set) waitForMeasurement(diskNumber uint32) {
	s.mutex.Lock()
	m := s.getDiskLocked(diskNumber).measurement
	s.mutex.Unlock()
	if m != nil {
		select {
		case <-m.done:
		case <-time.After(writeStallTimeout):
		}
	}
}

// WaitUntilResponsive returns once no mounted disk hangs. Work that searches all disks calls it first, because it could
// not leave a system call when the disk is unmounted.
func (s *Set) WaitUntilResponsive(ctx context.Context) error {
	for {
		s.measureSpace(func(d *disk) bool { return time.Since(d.space.measured) > maxSpaceAge })
		if !slices.ContainsFunc(s.ListDisks(nil), func(d Disk) bool { return !s.IsResponsive(d) }) {
			return nil
		}
		select {
		case <-time.After(measurementTimeout):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// resolveAliases replaces each other name of the default directory among paths, and each path whose lookup hangs with "".
func (s *Set) resolveAliases(paths []string) []string {
	return filesystem.InspectPaths(paths, hangTimeout, s.goroutines.Go, func(path string) string {
		if filesystem.IsSameFile(s.options.FS, path, s.options.DefaultDirectory) {
			return s.options.DefaultDirectory
		}
		return path
	})
}

// mountExistingDisks runs mountAtStart for all directories concurrently. They claim their disks in
// order, so of two copies of a disk the first is used.
func (s *Set) mountExistingDisks() error {
	var group errgroup.Group
	for _, r := range s.directories {
		claimed := make(chan struct{})
		onClaim := sync.OnceFunc(func() { close(claimed) })
		group.Go(func() error {
			defer onClaim()
			if r == s.directories[0] || s.options.IsReadOnly {
				return s.mountAtStart(r, mountOptions{})
			}
			return s.mountAtStart(r, mountOptions{onClaim: onClaim})
		})
		<-claimed
	}
	return group.Wait()
}

// mountAtStart is tryMount, except that it leaves a directory which hangs to a goroutine.
func (s *Set) mountAtStart(r *directory, options mountOptions) error {
	if r.isMounting.Swap(true) {
		return nil
	}
	timer, result := time.NewTimer(hangTimeout), make(chan error, 1)
	defer timer.Stop()
	options.recordProgress = func() { timer.Reset(hangTimeout) }
	s.goroutines.Go(func() {
		err := s.tryMount(r, options)
		r.isMounting.Store(false)
		result <- err
	})
	if r == s.directories[0] || s.options.IsReadOnly {
		return <-result
	}
	if !r.hasHung {
		select {
		case err := <-result:
			return err
		case <-timer.C:
		}
	}
	s.options.Logger.Error("a body directory is not usable", "path", r.path, "error", errHung)
	if s.options.OnLateMount != nil {
		s.goroutines.Go(func() {
			<-result
			s.options.OnLateMount()
		})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.disk == nil {
		r.state, r.problem = replica.DiskMissing, errHung
	}
	return nil
}

// waitForUsableDisk is checkUsable, once no pending mount can change its result.
func (s *Set) waitForUsableDisk() error {
	for s.checkUsable() != nil && slices.ContainsFunc(s.directories, func(r *directory) bool { return r.isMounting.Load() }) {
		time.Sleep(measurementTimeout)
	}
	return s.checkUsable()
}
