package scheduler

import (
	"context"
	"time"

	"plenum/internal/ctxtime"
)

// Pacer limits the rate of one goroutine's work while the node has tile reads. It is for work that all members repeat,
// whose harm there the coordinator's idle CPU time does not show. The zero value is ready for use.
type Pacer struct{ nextStep time.Time }

// Wait returns when a step of recordCount records may start, or when ctx ends.
func (p *Pacer) Wait(ctx context.Context, s *Scheduler, recordCount, recordsPerSecond int) {
	if delay := time.Until(p.nextStep); delay > 0 && s.HasReads() {
		_ = ctxtime.Sleep(ctx, delay) // The step fails with ctx.
	} else {
		p.nextStep = time.Now()
	}
	p.nextStep = p.nextStep.Add(time.Duration(recordCount) * time.Second / time.Duration(recordsPerSecond))
}
