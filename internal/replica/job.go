package replica

import "time"

// The names of the jobs for which client requests wait. A body directory's path follows JobBodyWritesPrefix.
const (
	JobLogCommit        = "log commit"
	JobBodyWritesPrefix = "body writes in "
	JobIndexLookups     = "index lookups"
	JobBodyReads        = "body reads"
)

// JobState is one sample of a background job. A watchdog compares samples, so
// the job itself need not notice that it is stuck.
type JobState struct {
	// Name identifies the job in the status, and is the same in all its samples.
	Name    string
	HasWork bool
	// Progress advances when it exceeds all its values since HasWork became true.
	Progress uint64
	// Timeout is how long the job may have work without progress. Zero selects the
	// watchdog's default.
	Timeout time.Duration
	// Cause is a sentence that says what the job waits for, or why it last failed.
	Cause string
}

// JobReporter is a component with background jobs.
type JobReporter interface {
	// GetJobStates reads only memory, and takes no lock that is held during I/O.
	GetJobStates() []JobState
}

// JobReporters combines several components.
type JobReporters []JobReporter

// GetJobStates implements JobReporter.
func (r JobReporters) GetJobStates() (states []JobState) {
	for _, reporter := range r {
		states = append(states, reporter.GetJobStates()...)
	}
	return states
}
