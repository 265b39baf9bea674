package store

import (
	"context"
	"fmt"
	"time"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
)

const (
	// maxPromiseSlots makes the promise table 8 MiB.
	maxPromiseSlots = 1 << 17
	// The mark is kept between markLead and twice that many microseconds ahead of
	// the clock, so that no proposal waits for its sync.
	markLead = 5_000_000
)

// commitGroupState identifies the group that the committer is deciding or syncing.
type commitGroupState struct {
	number uint64
	// finished is closed once the group's changes are visible or abandoned.
	finished chan struct{}
}

// restorePromises replaces the promises of earlier processes with the mark.
func (s *Store) restorePromises() error {
	m := s.votingState.Load()
	mark := m.Mark
	if mark == 0 {
		// Format 1 has no mark, and any stored version may be that of a failed write.
		highest, err := s.index.FindHighestVersion()
		if err != nil {
			return err
		}
		mark = max(highest.Time, m.ClockFloor)
		if mark > 0 {
			mark++
		}
	}
	s.promises = register.NewPromises(min(s.options.SlotCount, maxPromiseSlots))
	s.raisePromises(mark)
	return nil
}

// raisePromises treats every version below mark as promised.
func (s *Store) raisePromises(mark uint64) {
	s.clock.Observe(mark)
	s.promises.RaiseAll(mark)
}

// ObserveClock implements replica.LocalProposer.
func (s *Store) ObserveClock(time uint64) {
	s.clock.Observe(time)
	if s.needsHigherMark(s.votingState.Load().Mark) {
		lifecycle.Notify(s.markDue)
	}
}

// ReserveTimes implements replica.LocalProposer.
func (s *Store) ReserveTimes(count int) uint64 { return s.clock.Reserve(count) }

func (s *Store) needsHigherMark(mark uint64) bool { return mark <= s.clock.Get()+markLead }

// runMarkUpdates keeps the mark ahead of the clock until the store stops. After a
// failure, the next observation of the clock starts another attempt. Without free space the mark
// advances only for a proposal, so that an idle member uses no spare file.
func (s *Store) runMarkUpdates() {
	for lifecycle.WaitFor(s.running, s.lifecycle, s.markDue) == nil {
		if s.needsHigherMark(s.votingState.Load().Mark) && !s.directory.MeasureSpace().NeedsSpare && s.advanceMark(s.running) != nil {
			_ = s.lifecycle.Sleep(s.running, time.Second)
		}
	}
}

func (s *Store) advanceMark(ctx context.Context) error {
	return s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
		if s.needsHigherMark(t.state.Mark) {
			t.state.Mark = s.clock.Get() + 2*markLead
		}
		return nil
	}})
}

// MergeMark implements replica.LocalRecovery.
func (s *Store) MergeMark(mark uint64) error {
	if mark > s.votingState.Load().Mark {
		err := s.update(func(t *transaction) error {
			t.state.Mark = max(t.state.Mark, mark)
			return nil
		})
		if err != nil {
			return err
		}
	}
	s.raisePromises(mark)
	return nil
}

// recordProposal runs before the lookup of key. If it would have to wait for a
// commit and mayWait is false, it returns ProposalDeferred.
func (s *Store) recordProposal(ctx context.Context, key string, proposal replica.Proposal, mayWait bool) (replica.ProposalOutcome, error) {
	if proposal.Mode == replica.ModeRead {
		return replica.ProposalAccepted, nil
	}
	s.ObserveClock(proposal.Version.Time)
	if proposal.Version.Time >= s.votingState.Load().Mark {
		if !mayWait {
			return replica.ProposalDeferred, nil
		}
		if err := s.advanceMark(ctx); err != nil {
			return replica.ProposalDeferred, err
		}
	}
	isBelowFloor, lastGroup := s.promises.Propose(key, proposal.Mode, proposal.Version)
	group := s.activeGroup.Load()
	if proposal.Mode == replica.ModePrepare && group != nil && group.number == lastGroup {
		if !mayWait {
			return replica.ProposalDeferred, nil
		}
		if err := lifecycle.WaitFor(ctx, s.lifecycle, group.finished); err != nil {
			return replica.ProposalDeferred, err
		}
	}
	if isBelowFloor {
		return replica.ProposalBelowFloor, nil
	}
	return replica.ProposalAccepted, nil
}

// checkOrigin returns ErrFenced if origin is below the minimum epoch in state.
func (s *Store) checkOrigin(origin replica.Origin, state *schema.MemberState) error {
	if origin.Member < 0 || origin.Member >= s.options.MemberCount {
		return fmt.Errorf("origin member %d is not in a cluster of %d", origin.Member, s.options.MemberCount)
	}
	if minimum := state.MinEpochs[origin.Member]; origin.Epoch.Less(minimum) {
		return fmt.Errorf("member %d sent epoch %s, and the minimum is %s: %w",
			origin.Member, origin.Epoch, minimum, replica.ErrFenced)
	}
	return nil
}

// RecordProposal implements replica.LocalProposer.
func (s *Store) RecordProposal(key string, proposal replica.Proposal) replica.ProposalOutcome {
	outcome, _ := s.recordProposal(s.running, key, proposal, false) // Only a wait can fail.
	return outcome
}

// IsFenced implements replica.LocalProposer.
func (s *Store) IsFenced(origin replica.Origin) bool {
	return s.checkOrigin(origin, &s.votingState.Load().MemberState) != nil
}

// NeedsProof implements replica.LocalMaintenance.
func (s *Store) NeedsProof(write record.KeyVersion) bool {
	return record.HasPromises(write.Key) && (!s.votingState.Load().voting || !s.promises.Allows(write, 0))
}

// isVoteAllowed reports whether the promises let this group vote for item. A
// recovering member does not know its promises yet.
func (t *transaction) isVoteAllowed(item *replica.Item) bool {
	// A prepare need not wait for the vote for a committed version, which it finds on another member.
	if !record.HasPromises(item.Key) || item.Committed {
		return true
	}
	isAllowed := t.store.promises.Allows(item.KeyVersion(), t.group.number) && t.voting
	return isAllowed || item.Tombstone && item.Confirmed
}

// SetTentative implements replica.LocalProposer.
func (s *Store) SetTentative(ctx context.Context, writes []record.KeyVersion, isTentative bool) error {
	if err := s.acquireReference(); err != nil {
		return err
	}
	defer s.releaseReference()
	p, err := s.index.PrefetchEntries(record.GetKeys(writes))
	if err != nil {
		return err
	}
	return s.commit(ctx, &commitRequest{cost: recordCost * int64(len(writes)), background: true, decide: func(t *transaction) error {
		for index, write := range writes {
			current := t.get(p, index)
			if current.Version == write.Version && record.HasPromises(write.Key) && !current.Confirmed {
				t.setTentative(current, isTentative)
			}
		}
		return nil
	}})
}

func (t *transaction) setTentative(current *schema.Entry, isTentative bool) {
	if current.Tentative != isTentative {
		next := *current
		next.Tentative = isTentative
		t.put(current, next)
	}
}
