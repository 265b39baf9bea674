package scheduler

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Go has no priorities. It preempts a goroutine after 10 ms, and polls the network only on a processor without work. Linux often queues
// a woken thread behind a running one although another CPU is idle. Tasks therefore leave half of the processors to
// requests, and yield to both schedulers. No thread has a lowered priority, so none can starve while it holds a lock (journal/scheduler.md).
const (
	// A Task reads the clock once in recordsPerClockReading calls of CountRecord, and yields once in yieldInterval.
	recordsPerClockReading, yieldInterval = 32, 200 * time.Microsecond
	// Yields take at most as long as the work between them, plus yieldAllowance, so a Task advances on saturated CPUs.
	yieldAllowance = 10 * time.Millisecond
	// A Task passes its permit on after permitTime. It loses it after permitTimeout, as when it waits for a disk.
	permitTime, permitTimeout = 2 * time.Millisecond, 5 * time.Millisecond
)

// Task is a long computation of one goroutine. While the node has tile reads, it runs only with one of the
// scheduler's permits, and yields its processor. A nil Task does neither.
type Task struct {
	scheduler   *Scheduler
	recordCount int
	// permit, unless nil, releases the permit that the task has had since permittedAt.
	permit                 *time.Timer
	permittedAt, resumedAt time.Time
	// yieldExcess is the time in yields minus the time of the work.
	yieldExcess time.Duration
}

// NewTask returns a Task, which is nil without Options.ProcessorCount.
func (s *Scheduler) NewTask() *Task {
	if s == nil || s.permits == nil {
		return nil
	}
	return &Task{scheduler: s}
}

// CountRecord must precede each microsecond or so of work. It can wait for some milliseconds, so the caller
// must hold nothing that a tile read or a commit needs.
func (t *Task) CountRecord() {
	if t == nil {
		return
	}
	if t.recordCount++; t.recordCount%recordsPerClockReading == 1 {
		t.Yield()
	}
}

// Yield is CountRecord for longer pieces of work.
func (t *Task) Yield() {
	if t == nil {
		return
	}
	now := time.Now()
	if now.Sub(t.resumedAt) < yieldInterval {
		return
	} else if !t.scheduler.HasReads() {
		t.End()
		return
	}
	if t.permit != nil {
		t.yieldExcess = max(t.yieldExcess-now.Sub(t.resumedAt), 0)
		if t.yieldExcess < yieldAllowance {
			runtime.Gosched()
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail. RawSyscall would keep the processor meanwhile.
			t.yieldExcess += time.Since(now)
		}
	}
	if t.permit == nil || now.Sub(t.permittedAt) >= permitTime {
		t.End()
		t.scheduler.permits <- struct{}{}
		t.permit, t.permittedAt = time.AfterFunc(permitTimeout, t.scheduler.releasePermit), time.Now()
	}
	t.resumedAt = time.Now()
}

// End releases the task's permit, which would otherwise time out. The task may continue later.
func (t *Task) End() {
	if t == nil {
		return
	}
	if t.permit != nil && t.permit.Stop() {
		t.scheduler.releasePermit()
	}
	t.permit = nil
}

func (s *Scheduler) releasePermit() { <-s.permits }
