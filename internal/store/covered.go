package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
)

// A member covers a position of a peer's log if it holds each record that the peer had there, or a newer one. After a power
// cut it then needs only that peer's later changes (journal/resume-quorum.md).

// maxScannedFrames bounds the reads for one page of changes.
const maxScannedFrames = 2048

var errLogDiffers = errors.New("the log does not continue from that position")

func toLogPosition(p commitlog.Position) replica.LogPosition {
	return replica.LogPosition{Commit: p.Commit, Segment: p.Segment, Offset: p.Offset, History: p.History}
}

// GetCoveredPosition implements replica.LocalRecovery.
func (s *Store) GetCoveredPosition(member int) replica.LogPosition {
	return s.votingState.Load().Covered[member]
}

// SaveCoveredPosition implements replica.LocalRecovery.
func (s *Store) SaveCoveredPosition(ctx context.Context, member int, position replica.LogPosition, before *replica.StatusReply) error {
	return s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
		// A store that has lost commits since before votes only under a new incarnation.
		if t.voting && before.Voting && t.state.Incarnation == before.Incarnation && s.committer.lastUncoveringCommit <= before.LogEnd.Commit {
			t.state.Covered[member] = position
		}
		return nil
	}})
}

// uncoverPeers must accompany each loss of a record, other than a purge.
func (t *transaction) uncoverPeers() {
	t.state.Covered, t.store.committer.lastUncoveringCommit = [record.MaxMembers]replica.LogPosition{}, t.Commit
}

// scanChanges answers a ScanRequest with ChangedSince. Only the last page shows that the position and the earlier pages belong to this log.
func (s *Store) scanChanges(since replica.LogPosition, limit int, reply *replica.ScanReply) error {
	end, frameCount := s.index.GetOverview().Position, 0
	position := commitlog.Position{Commit: since.Commit, Segment: since.Segment, Offset: since.Offset, History: since.History}
	isPageFull := func() bool {
		return position.Commit >= end.Commit || len(reply.Keys) >= limit || frameCount >= maxScannedFrames
	}
	visit := func(f *commitlog.Frame) error {
		if position, frameCount = position.Advance(f), frameCount+1; position.HasGaps {
			return errLogDiffers
		}
		for index := range f.Changes {
			if e := &f.Changes[index].Next; !e.Version.IsZero() {
				reply.Keys = append(reply.Keys, e.KeyVersion())
			}
		}
		if isPageFull() {
			return commitlog.ErrStopScan
		}
		return nil
	}
	for _, g := range s.log.Segments.List() {
		if g.Number < since.Segment || isPageFull() {
			continue
		}
		// If a deleted segment had frames after since, the next frame shows the gap.
		err := s.log.ScanFrames(g.Number, max(position.GetOffsetIn(g.Number), 0), visit)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("list the changes after commit %d: %w", since.Commit, err)
		}
	}
	reply.LogEnd, reply.IsAtLogEnd = toLogPosition(position), position.Commit >= end.Commit
	if !isPageFull() || reply.IsAtLogEnd && position.History != end.History {
		return fmt.Errorf("list the changes after commit %d: %w", since.Commit, errLogDiffers)
	}
	return nil
}
