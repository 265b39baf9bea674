package scheduler

import (
	"context"
	"sync"
	"time"

	"plenum/internal/ctxtime"
)

const (
	// maxDeleteRateBesideReads, in keys per second in the whole cluster, deletes the lab's day in half an hour.
	maxDeleteRateBesideReads = 70_000
	maxPacerDelay            = time.Second
)

// Pacer limits the rate of work while the node has tile reads. It is for work that all members repeat, whose
// harm there the coordinator's idle CPU time does not show. The zero value is ready for use.
type Pacer struct {
	mutex    sync.Mutex
	nextStep time.Time
}

// reserve returns the delay of a step of recordCount records.
func (p *Pacer) reserve(s *Scheduler, recordCount, recordsPerSecond int) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if s.HasReads() {
		delay = min(max(p.nextStep.Sub(now), 0), maxPacerDelay)
	}
	p.nextStep = now.Add(delay + time.Duration(recordCount)*time.Second/time.Duration(recordsPerSecond))
	return delay
}

// Wait returns when a step of recordCount records may start, or when ctx ends.
func (p *Pacer) Wait(ctx context.Context, s *Scheduler, recordCount, recordsPerSecond int) {
	if delay := p.reserve(s, recordCount, recordsPerSecond); delay > 0 {
		_ = ctxtime.Sleep(ctx, delay) // The step fails with ctx.
	}
}

// PaceDeletes precedes a step of a mass delete or of expiry that this node coordinates.
func (s *Scheduler) PaceDeletes(ctx context.Context, keyCount int) {
	if s != nil {
		s.deletes.Wait(ctx, s, keyCount, maxDeleteRateBesideReads)
	}
}

// ObservePeerDeletes records a step that a peer coordinates, so that all members share one limit.
func (s *Scheduler) ObservePeerDeletes(keyCount int) {
	if s != nil {
		s.deletes.reserve(s, keyCount, maxDeleteRateBesideReads)
	}
}
