package members

import (
	"sync/atomic"
	"time"

	"plenum/internal/replica"
)

// A stallMeter is sampled every diskSampleInterval. Its score rises by 1 if the disk was slow, and otherwise falls by
// stallScoreDecrement. The status reports a score that stays at or above minStallScore for diskStallTimeout.
const (
	diskSampleInterval           = 250 * time.Millisecond
	stallScoreDecrement          = 3
	minStallScore, maxStallScore = 4, 12
	diskStallTimeout             = 2 * time.Second
)

// stallMeter tells a disk that stays slow from one that was briefly late.
type stallMeter struct {
	score atomic.Int32
	// hungSampleCount counts the samples in a row in which the disk was hung.
	hungSampleCount atomic.Int32
}

func (m *stallMeter) recordSample(isSlow, isHung bool) {
	if isSlow {
		m.score.Store(min(m.score.Load()+1, maxStallScore))
	} else {
		m.score.Store(max(m.score.Load()-stallScoreDecrement, 0))
	}
	if isHung {
		m.hungSampleCount.Add(1)
	} else {
		m.hungSampleCount.Store(0)
	}
}

// isHung reports whether the disk has been hung for as long as a query may take.
func (m *stallMeter) isHung() bool {
	return time.Duration(m.hungSampleCount.Load())*diskSampleInterval >= QueryTimeout
}

func (m *stallMeter) getJobState(name string) replica.JobState {
	return replica.JobState{
		Name: name, HasWork: m.score.Load() >= minStallScore, Timeout: diskStallTimeout,
		Cause: "This node's disk is slow or does not respond. Its clients are served through the other nodes.",
	}
}

// MarkBodyDiskSlow counts the current sample of body reads as slow.
func (c *Client) MarkBodyDiskSlow() { c.wasBodyDiskSlow.Store(true) }

func (c *Client) sampleDisks() {
	c.IndexGuard.takeSample()
	c.ListGuard.takeSample()
	hasStalled := c.Local.HasStalledDisk()
	c.bodyStalls.recordSample(c.wasBodyDiskSlow.Swap(false) || hasStalled, hasStalled)
}

// GetJobStates implements replica.JobReporter.
func (c *Client) GetJobStates() []replica.JobState {
	return []replica.JobState{c.IndexGuard.getJobState(replica.JobIndexLookups), c.bodyStalls.getJobState(replica.JobBodyReads)}
}
