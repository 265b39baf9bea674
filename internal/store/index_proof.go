package store

import (
	"fmt"
	"time"

	"plenum/internal/scheduler"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/lifecycle"
)

// This file ties the index to the log (journal/index-proof.md).

// proveIndex requests a rebuild unless the index, whose files ended at indexed before the replay,
// is the result of this log. It keeps an unproven index only if the log has lost frames, so that a
// rebuild would lose records. restoreVotingState judges that loss.
func (s *Store) proveIndex(indexed commitlog.Position) error {
	end, witnessed := s.index.GetOverview().Position, s.options.Witness.Load()
	problem := fmt.Sprintf("the log lacks commits after commit %d, where the index ends", indexed.Commit)
	if !end.HasGaps {
		if witnessed == end.History {
			return nil // The hash chain leads from the index to the last acknowledged commit.
		}
		var err error
		if problem, err = s.log.FindPositionProblem(indexed); problem == "" || err != nil {
			return err
		}
	}
	rebuilt, err := s.log.FindRebuildEnd()
	if err != nil || rebuilt.HasGaps || rebuilt.Commit < indexed.Commit && rebuilt.History != witnessed {
		return err
	}
	return s.index.FailCorrupt(fmt.Errorf("the index does not match the log: %s", problem))
}

// runIndexAudit audits the index of an earlier release, and then ends.
func (s *Store) runIndexAudit() {
	for s.Err() == nil && s.index.NeedsAudit() {
		if err := s.counters.jobs.indexAudit.RunStep(s.auditIndex); err != nil {
			s.lifecycle.LogFailure("auditing the index", err)
			_ = s.lifecycle.Sleep(s.running, s.options.CheckInterval)
		}
	}
}

func (s *Store) auditIndex() error {
	entryCount, started := 0, time.Now()
	err := s.index.Audit(s.running, func() error {
		if entryCount++; entryCount%maxDecisionBatch != 0 {
			return nil
		}
		defer func() { started = time.Now() }()
		s.counters.jobs.indexAudit.RecordProgress()
		return s.pace(lifecycle.WithJob(s.running, &s.counters.jobs.indexAudit), started, scheduler.Cost{Records: maxDecisionBatch})
	})
	if err != nil {
		return err
	}
	s.options.Logger.Info("the index has passed its audit", "entry_count", entryCount)
	return s.runInCommitter(s.running, s.index.SaveOrigin)
}
