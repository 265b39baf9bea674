package keyindex

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/scheduler"
	"plenum/internal/timeslice"
)

const (
	// pacedStepDuration is how long a flush or compaction works before it asks the scheduler.
	pacedStepDuration = time.Millisecond
	// maxPacingDelay bounds how late a paced step notices urgency, and what it is charged for a slow disk.
	maxPacingDelay = 20 * time.Millisecond
	// Members receive the same writes, and with equal limits would flush and compact together. So each lowers its
	// limits by flushShareStep times its index.
	flushShareStep = 1.0 / 64
)

// pacedTable is a table that a flush or compaction writes. Pebble builds at most one block ahead of a Write,
// so the time between two of them is its work, and a wait in Write pauses that.
type pacedTable struct {
	vfs.File
	ctx       context.Context
	scheduler *scheduler.Scheduler
	// isUrgent reports whether writes wait for this work, or soon will.
	isUrgent  func() bool
	stepStart time.Time
}

func (x *Index) newPacedTable(file vfs.File) *pacedTable {
	// Metrics and IsFull cost too much for each step.
	wasUrgent := !x.lifecycle.IsServing() || isLevel0Full(x.db.Metrics()) || x.directory.IsFull()
	return &pacedTable{
		File: file, ctx: x.lifecycle.Context(), scheduler: x.options.Scheduler, stepStart: time.Now(),
		isUrgent: func() bool { return wasUrgent || x.isNextFlushNear.Load() || x.jobs.level0WaiterCount.Load() > 0 },
	}
}

func (t *pacedTable) Write(data []byte) (int, error) {
	if elapsed := time.Since(t.stepStart); elapsed >= pacedStepDuration {
		if !t.isUrgent() {
			_ = t.scheduler.Delay(t.ctx, scheduler.ClassIndex, scheduler.Cost{Duration: elapsed}, maxPacingDelay)
		}
		t.stepStart = time.Now()
	}
	timeslice.Yield()
	return t.File.Write(data)
}

// getFlushProgress returns the unflushed bytes as a fraction of those at which a flush is due.
func (x *Index) getFlushProgress() float64 {
	progress := max(float64(x.unflushedIndexBytes)/float64(x.options.MemTableBytes),
		float64(x.unflushedLogBytes)/float64(x.options.MaxUnflushedLogBytes))
	return progress / (1 - flushShareStep*float64(x.options.Member))
}
