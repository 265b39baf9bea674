package repair

import (
	"cmp"
	"context"
	"time"

	"plenum/internal/ctxtime"
	"plenum/internal/meter"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	scrubStepBytes = 1 << 20
	// The scrub works at most one part in scrubDutyDivisor of the time. A byte of
	// index costs far more CPU than a byte of a body (journal/anti-entropy.md).
	scrubDutyDivisor = 10
	// scrubRetryDelay follows a failed step, and is the period at which the scrub
	// checks whether a catch-up has ended.
	scrubRetryDelay = 5 * time.Second
)

// runScrub drives the store's scrub. It pauses during a catch-up.
func (r *Repairer) runScrub(ctx context.Context) {
	defer r.watchJob(r.getScrubJobState)()
	passStart := time.Now()
	for delay := time.Duration(0); ctxtime.Sleep(ctx, delay) == nil; {
		delay = scrubRetryDelay
		if r.isCatchingUp() {
			continue
		}
		stepStart := time.Now()
		r.tracker.update(func(state *trackedState) { state.isScrubStepDue = true })
		progress, err := r.local.ScrubNext(ctx, scrubStepBytes)
		r.tracker.update(func(state *trackedState) { state.isScrubStepDue, state.scrubFailure = err != nil, err })
		if err != nil {
			r.logFailure(ctx, "scrub step failed", err)
			continue
		}
		r.tracker.update(func(state *trackedState) {
			state.counters.BytesScrubbed += progress.StepBytes
			state.scrub.Set(r.options.Now(), progress.PassBytes, progress.TotalBytes)
			if progress.PassComplete {
				state.counters.ScrubPasses++
				state.scrub = meter.Meter{}
			}
		})
		earliestNextStep := stepStart.Add(scrubDutyDivisor * time.Since(stepStart))
		// A step that reads little still costs a share of a full one.
		if r.cluster.Scheduler.Wait(ctx, scheduler.ClassScrub, scheduler.Cost{Bytes: max(progress.StepBytes, scrubStepBytes/16)}) != nil {
			return
		}
		delay = time.Until(earliestNextStep)
		if progress.PassComplete {
			delay = max(delay, r.options.ScrubInterval-time.Since(passStart))
			passStart = time.Now().Add(delay)
		}
	}
}

func (r *Repairer) getScrubJobState() replica.JobState {
	state := r.tracker.getState()
	return replica.JobState{
		Name: "scrub", HasWork: state.isScrubStepDue,
		Progress: uint64(state.counters.BytesScrubbed + state.counters.ScrubPasses),
		Cause:    cmp.Or(describeFailure(state.scrubFailure), "A read of stored content has not returned."),
	}
}
