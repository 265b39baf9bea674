package bodies

import "time"

// measurementTimeout is how long a measurement of free space is awaited. It normally takes microseconds.
const measurementTimeout = 250 * time.Millisecond

// space is a measurement of a file system. A failed one has no totalBytes, and
// ENOSPC then still reveals a full disk.
type space struct {
	freeBytes, totalBytes int64
	measured              time.Time
}

// measurement is one statfs call, which all callers share. It has its own goroutine, because it may hang.
type measurement struct {
	deadline time.Time
	done     chan struct{}
}

// isUnresponsive reports whether a measurement of d is past its deadline. The caller holds the mutex.
func (d *disk) isUnresponsive() bool {
	return d.measurement != nil && !time.Now().Before(d.measurement.deadline)
}

// measureSpace measures each mounted disk for which isDue holds. An unresponsive one keeps its last result.
func (s *Set) measureSpace(isDue func(*disk) bool) {
	var awaited []*measurement
	s.mutex.Lock()
	for _, r := range s.directories {
		if d := r.disk; d != nil && !s.isClosed && isDue(d) && !d.isUnresponsive() {
			if d.measurement == nil {
				d.measurement = &measurement{time.Now().Add(measurementTimeout), make(chan struct{})}
				s.goroutines.Go(func() { s.runMeasurement(d, r.path) })
			}
			awaited = append(awaited, d.measurement)
		}
	}
	s.mutex.Unlock()
	for _, m := range awaited {
		select {
		case <-m.done:
		case <-time.After(time.Until(m.deadline)):
		}
	}
}

func (s *Set) runMeasurement(d *disk, path string) {
	defer time.AfterFunc(hangTimeout, func() { s.unmountHungDisk(d) }).Stop()
	found := space{measured: time.Now()}
	if usage, err := s.options.FS.GetDiskUsage(path); err == nil {
		found.freeBytes, found.totalBytes = int64(usage.AvailBytes), int64(usage.TotalBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d.sampleWrites()
	close(d.measurement.done)
	d.space, d.measurement = found, nil
}

// MeasureAllSpace updates the free space of all disks, and so the results of IsResponsive.
func (s *Set) MeasureAllSpace() { s.measureSpace(func(*disk) bool { return true }) }
