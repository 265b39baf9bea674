package lifecycle

import (
	"context"
	"sync/atomic"

	"plenum/internal/replica"
)

// JobMeter counts the steps of one background job.
type JobMeter struct {
	activeCount atomic.Int64
	progress    atomic.Uint64
	// failure is the error of the last step. A job that failed still has work.
	failure atomic.Pointer[error]
	// waitCause is nil outside BeginWait.
	waitCause atomic.Pointer[string]
}

type jobKey struct{}

// WithJob returns a context for the steps of m, in which BeginWait finds it.
func WithJob(ctx context.Context, m *JobMeter) context.Context {
	return context.WithValue(ctx, jobKey{}, m)
}

// BeginWait makes cause, a sentence, what the job of ctx waits for until end. A context may have no job.
func BeginWait(ctx context.Context, cause string) (end func()) {
	m, hasJob := ctx.Value(jobKey{}).(*JobMeter)
	if !hasJob {
		return func() {}
	}
	m.waitCause.Store(&cause)
	return func() { m.waitCause.Store(nil) }
}

// BeginStep shows that the job has work until EndStep.
func (m *JobMeter) BeginStep() { m.activeCount.Add(1) }

// RecordProgress shows that a long step advances.
func (m *JobMeter) RecordProgress() { m.progress.Add(1) }

// EndStep records the outcome of a step.
func (m *JobMeter) EndStep(err error) {
	if err == nil {
		m.failure.Store(nil)
		m.RecordProgress()
	} else {
		m.failure.Store(&err)
	}
	m.activeCount.Add(-1)
}

// RunStep runs step between BeginStep and EndStep, and returns its error.
func (m *JobMeter) RunStep(step func() error) error {
	m.BeginStep()
	err := step()
	m.EndStep(err)
	return err
}

// GetState uses waitCause, unless BeginWait has named another or the last step failed.
func (m *JobMeter) GetState(name, waitCause string) replica.JobState {
	state := replica.JobState{
		Name: name, HasWork: m.activeCount.Load() > 0, Progress: m.progress.Load(), Cause: waitCause,
	}
	if cause := m.waitCause.Load(); cause != nil {
		state.Cause = *cause
	}
	if failure := m.failure.Load(); failure != nil {
		state.HasWork, state.Cause = true, "The last attempt failed: "+(*failure).Error()
	}
	return state
}

// HasFailed reports whether the last step failed.
func (m *JobMeter) HasFailed() bool { return m.failure.Load() != nil }
