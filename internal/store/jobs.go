package store

import (
	"cmp"
	"strings"
	"sync/atomic"
	"time"

	"plenum/internal/replica"
)

// commitStallTimeout is short because clients wait for commits.
const commitStallTimeout = 10 * time.Second

// jobMeter counts the steps of one background job.
type jobMeter struct {
	activeCount atomic.Int64
	progress    atomic.Uint64
	// failure is the error of the last step. A job that failed still has work.
	failure atomic.Pointer[error]
}

func (m *jobMeter) beginStep() { m.activeCount.Add(1) }

// recordProgress shows that a long step advances.
func (m *jobMeter) recordProgress() { m.progress.Add(1) }

func (m *jobMeter) endStep(err error) {
	if err == nil {
		m.failure.Store(nil)
		m.recordProgress()
	} else {
		m.failure.Store(&err)
	}
	m.activeCount.Add(-1)
}

// runStep runs step between beginStep and endStep, and returns its error.
func (m *jobMeter) runStep(step func() error) error {
	m.beginStep()
	err := step()
	m.endStep(err)
	return err
}

// getState uses waitCause unless the last step failed.
func (m *jobMeter) getState(name, waitCause string) replica.JobState {
	state := replica.JobState{
		Name: name, HasWork: m.activeCount.Load() > 0, Progress: m.progress.Load(), Cause: waitCause,
	}
	if failure := m.failure.Load(); failure != nil {
		state.HasWork, state.Cause = true, "The last attempt failed: "+(*failure).Error()
	}
	return state
}

// jobMeters has the meter of each job in GetJobStates.
type jobMeters struct {
	commit, indexFlush, indexCompaction, segmentCompaction, decisionCompaction, fileCheck jobMeter
	bodyReclaim, bodyDiskCheck                                                            jobMeter
	// level0WaiterCount counts the flushes and applies in waitForIndexCompactions.
	level0WaiterCount atomic.Int64
}

// GetJobStates implements replica.JobReporter. A stopped store has no jobs.
func (s *Store) GetJobStates() []replica.JobState {
	if s.Err() != nil {
		return nil
	}
	jobs := &s.counters.jobs
	diskCause := "A read or write in " + s.options.Directory + " has not returned."
	if s.hasWriteLackedSpace() {
		diskCause = "The file system of " + s.options.Directory + " has no free space."
	}
	indexCompaction, flushCause := jobs.indexCompaction.getState("index compaction", diskCause), diskCause
	if jobs.level0WaiterCount.Load() > 0 {
		indexCompaction.HasWork, flushCause = true, "Level 0 of the index is full until a compaction ends."
	}
	commit := jobs.commit.getState("log commit", flushCause)
	commit.Timeout = commitStallTimeout
	segmentCompaction := jobs.segmentCompaction.getState("segment compaction", diskCause)
	segmentCompaction.Progress += s.counters.relocatedBytes.Load() + s.counters.deletedSegments.Load()
	bodyDiskCause := "A read or write in " +
		cmp.Or(strings.Join(s.options.BodyDirectories, " or "), s.getPath(bodiesName)) + " has not returned."
	states := []replica.JobState{
		commit,
		jobs.indexFlush.getState("index flush", flushCause),
		indexCompaction,
		segmentCompaction,
		jobs.decisionCompaction.getState("decision compaction", diskCause),
		jobs.fileCheck.getState("file check", diskCause),
		jobs.bodyReclaim.getState("body reclaim", bodyDiskCause),
		jobs.bodyDiskCheck.getState("body disk check", bodyDiskCause),
	}
	for _, disk := range s.bodies.ListActivity() {
		states = append(states, replica.JobState{
			Name: "body writes in " + disk.Path, HasWork: disk.IsWriting, Progress: disk.SyncCount,
			Cause: "A write or sync in " + disk.Path + " has not returned.", Timeout: commitStallTimeout,
		})
	}
	return states
}
