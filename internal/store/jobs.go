package store

import (
	"cmp"
	"strings"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/blobs"
	"plenum/internal/store/lifecycle"
)

// commitStallTimeout is short because clients wait for commits.
const commitStallTimeout = 10 * time.Second

// These are the causes of waits that are not for the disk.
const (
	pacingCause          = "It is pausing in favor of client requests, because the node is busy."
	maintenanceSlotCause = "It waits for another compaction or file check to finish."
	commitCause          = "It waits for a commit of the log, in which client writes go first."
)

// jobMeters has the meter of each job in GetJobStates.
type jobMeters struct {
	commit, segmentCompaction, decisionCompaction, fileCheck lifecycle.JobMeter
	blobCheck, scopeCount, indexAudit, findingsCheck         lifecycle.JobMeter
}

// GetJobStates implements replica.JobReporter. A stopped store has no jobs.
func (s *Store) GetJobStates() []replica.JobState {
	if s.Err() != nil {
		return nil
	}
	jobs := &s.counters.jobs
	diskCause := "A read or write in " + s.options.Directory + " has not returned."
	if s.directory.HasWriteLackedSpace() {
		diskCause = "The file system of " + s.options.Directory + " has no free space."
	}
	indexFlush, indexCompaction, flushCause := s.index.GetJobStates(diskCause)
	commit := jobs.commit.GetState(replica.JobLogCommit, flushCause)
	commit.Timeout = commitStallTimeout
	segmentCompaction := jobs.segmentCompaction.GetState("segment compaction", diskCause)
	segmentCompaction.Progress += s.counters.relocatedBytes.Load() + s.counters.deletedSegments.Load()
	blobPaths := cmp.Or(strings.Join(s.options.BodyDirectories, " or "), s.directory.GetPath(blobs.DirectoryName))
	blobCause := "A read or write in " + blobPaths + " has not returned."
	states := []replica.JobState{
		commit,
		indexFlush,
		indexCompaction,
		segmentCompaction,
		jobs.decisionCompaction.GetState("decision compaction", diskCause),
		jobs.fileCheck.GetState("file check", diskCause),
		jobs.scopeCount.GetState("bucket usage count", diskCause),
		jobs.indexAudit.GetState("index audit", diskCause),
		jobs.blobCheck.GetState("blob check", blobCause),
		jobs.findingsCheck.GetState("check of the findings of plenum verify", blobCause),
	}
	for _, d := range s.bodyDirectories {
		cause := "A read or write in " + d.path + " has not returned."
		states = append(states,
			d.reclaimJob.GetState("body reclaim in "+d.path, cause),
			d.collectionJob.GetState("blob collection in "+d.path, blobCause),
			d.checkJob.GetState("body disk check in "+d.path, cause))
	}
	for _, disk := range s.bodies.ListActivity() {
		states = append(states, replica.JobState{
			Name: replica.JobBodyWritesPrefix + disk.Path, HasWork: disk.IsWriting, Progress: disk.SyncCount,
			Cause: "A write or sync in " + disk.Path + " has not returned.", Timeout: commitStallTimeout,
		})
	}
	return states
}
