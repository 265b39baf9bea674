package bodies

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/replica"
	"plenum/internal/store/filesystem"
)

const (
	// A disk on which no pending write has ended for writeStallTimeout gets blobs last.
	writeStallTimeout = 2 * time.Second
	// A disk counts as missing once an operation has hung for hangTimeout.
	hangTimeout = 20 * time.Second
	// hangTickInterval is the resolution of a hangTimer.
	hangTickInterval = time.Second
)

// ErrHung means that a disk was unmounted before an operation on it had returned.
var ErrHung = fmt.Errorf("%w: it has not responded for %s", errAbsent, hangTimeout)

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
		s.unmount(d, replica.DiskMissing, ErrHung)
	}
}

// hangTimer unmounts its disk after hangTimeout without progress. It counts ticks, so a pause of the process is not a hang.
type hangTimer struct {
	timer     *time.Timer
	tickCount atomic.Int64
	isStopped atomic.Bool
}

func (s *Set) startHangTimer(d *disk) *hangTimer {
	t := &hangTimer{}
	t.timer = time.AfterFunc(math.MaxInt64, func() {
		if t.isStopped.Load() {
			return
		}
		t.timer.Reset(hangTickInterval)
		if t.tickCount.Add(1)%int64(hangTimeout/hangTickInterval) == 0 {
			s.unmountHungDisk(d)
		}
	})
	t.timer.Reset(hangTickInterval) // The function may run only after the assignment of t.timer.
	return t
}

func (t *hangTimer) recordProgress() { t.tickCount.Store(0) }

func (t *hangTimer) stop() {
	t.isStopped.Store(true)
	t.timer.Stop()
}

// RunUnlessHung is RunOrAbandon for an operation that has a result and needs no cleanup.
func RunUnlessHung[T any](s *Set, d Disk, operation func(recordProgress func()) (T, error)) (T, error) {
	var value, zero T
	err := s.RunOrAbandon(d, func(recordProgress func()) (err error) {
		value, err = operation(recordProgress)
		return err
	}, func() {})
	if errors.Is(err, ErrHung) {
		return zero, err
	}
	return value, err
}

// RunOrAbandon returns the error of operation, which accesses only d. If that neither returns nor records progress within
// hangTimeout, it unmounts d, unless d is the last usable disk. It returns ErrHung as soon as d is unmounted for any reason.
// operation is then skipped or still running, d is not mounted again before it returns, and another goroutine calls cleanUp after it.
func (s *Set) RunOrAbandon(d Disk, operation func(recordProgress func()) error, cleanUp func()) error {
	s.mutex.Lock()
	r, unmounted := d.disk.directory, d.disk.unmounted
	if r != nil {
		d.disk.callCount++
	}
	s.mutex.Unlock()
	if r == nil {
		s.goroutines.Go(cleanUp)
		return ErrHung
	}
	run := func(recordProgress func()) error {
		err := operation(recordProgress)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		d.disk.callCount--
		return err
	}
	if !slices.ContainsFunc(s.directories, func(other *directory) bool { return other != r && other.isWritable }) {
		return run(func() {})
	}
	timer, result := s.startHangTimer(d.disk), make(chan error)
	defer timer.stop()
	abandoned := make(chan struct{})
	s.goroutines.Go(func() {
		select {
		case result <- run(timer.recordProgress):
		case <-abandoned:
			cleanUp()
		}
	})
	select {
	case err := <-result:
		return err
	case <-unmounted:
		close(abandoned)
		return ErrHung
	}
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
	s.options.Logger.Error("a body directory is not usable", "path", r.path, "error", ErrHung)
	if s.options.OnLateMount != nil {
		s.goroutines.Go(func() {
			<-result
			s.options.OnLateMount()
		})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.disk == nil {
		r.state, r.problem = replica.DiskMissing, ErrHung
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
