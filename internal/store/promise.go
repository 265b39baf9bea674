package store

import (
	"context"
	"errors"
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
	// The proposal bound is kept between proposalBoundLead and twice that many microseconds ahead of
	// the clock, so that no proposal waits for its sync.
	proposalBoundLead = 5_000_000
)

// commitGroupState identifies the group that the committer is deciding or syncing.
type commitGroupState struct {
	number uint64
	// finished is closed once the group's changes are visible or abandoned.
	finished chan struct{}
}

// restorePromises replaces the promises of earlier processes with the proposal bound.
func (s *Store) restorePromises() error {
	m := s.votingState.Load()
	bound := m.ProposalBound
	if bound == 0 {
		// Format 1 has no proposal bound, and any stored version may be that of a failed write.
		highest, err := s.index.FindHighestVersion()
		if err != nil {
			return err
		}
		bound = max(highest.Time, m.ClockFloor)
		if bound > 0 {
			bound++
		}
	}
	s.promises = register.NewPromises(min(s.options.SlotCount, maxPromiseSlots))
	s.raisePromises(bound)
	return nil
}

// raisePromises treats every version below bound as promised.
func (s *Store) raisePromises(bound uint64) {
	s.clock.Observe(bound)
	s.promises.RaiseAll(bound)
}

// ObserveClock implements replica.LocalProposer.
func (s *Store) ObserveClock(time uint64) {
	s.clock.Observe(time)
	if s.needsHigherProposalBound(s.votingState.Load().ProposalBound) {
		lifecycle.Notify(s.proposalBoundDue)
	}
}

// ReserveTimes implements replica.LocalProposer.
func (s *Store) ReserveTimes(count int) uint64 { return s.clock.Reserve(count) }

func (s *Store) needsHigherProposalBound(bound uint64) bool {
	return bound <= s.clock.Get()+proposalBoundLead
}

// runProposalBoundUpdates keeps the proposal bound ahead of the clock until the store stops. After a
// failure, the next observation of the clock starts another attempt. Without free space the proposal bound
// advances only for a proposal, so that an idle member uses no spare file.
func (s *Store) runProposalBoundUpdates() {
	for lifecycle.WaitFor(s.running, s.lifecycle, s.proposalBoundDue) == nil {
		if s.needsHigherProposalBound(s.votingState.Load().ProposalBound) && !s.directory.MeasureSpace().NeedsSpare && s.advanceProposalBound(s.running) != nil {
			_ = s.lifecycle.Sleep(s.running, time.Second)
		}
	}
}

func (s *Store) advanceProposalBound(ctx context.Context) error {
	return s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
		if s.needsHigherProposalBound(t.state.ProposalBound) {
			t.state.ProposalBound = s.clock.Get() + 2*proposalBoundLead
		}
		return nil
	}})
}

// MergeProposalBound implements replica.LocalRecovery.
func (s *Store) MergeProposalBound(bound uint64) error {
	if bound > s.votingState.Load().ProposalBound {
		err := s.update(func(t *transaction) error {
			t.state.ProposalBound = max(t.state.ProposalBound, bound)
			return nil
		})
		if err != nil {
			return err
		}
	}
	s.raisePromises(bound)
	return nil
}

// recordProposal runs before the lookup of key. If it would have to wait for a
// commit and mayWait is false, it returns ProposalDeferred.
func (s *Store) recordProposal(ctx context.Context, key string, proposal replica.Proposal, mayWait bool) (replica.ProposalOutcome, error) {
	if proposal.Mode == replica.ModeRead {
		return replica.ProposalAccepted, nil
	}
	s.ObserveClock(proposal.Version.Time)
	if proposal.Version.Time >= s.votingState.Load().ProposalBound {
		if !mayWait {
			return replica.ProposalDeferred, nil
		}
		if err := s.advanceProposalBound(ctx); err != nil {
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
	memberCount := s.options.MemberCount
	if state.Gossip.Membership != nil || memberCount == 0 {
		memberCount = record.MaxMembers // The minimum epochs fence the removed members.
	}
	if origin.Member < 0 || origin.Member >= memberCount {
		return fmt.Errorf("origin member %d is not in a cluster of %d", origin.Member, memberCount)
	}
	// A write could replace a record that has yet to be quarantined.
	if state.Joining {
		return fmt.Errorf("the disk is joining a history: %w", replica.ErrNotVoting)
	}
	// Nothing would show which history the record is from, so it could reach the peers of any other.
	if memberCount > 1 && state.Gossip.IsEmpty() {
		return fmt.Errorf("the disk is empty, and has no history yet: %w", replica.ErrNotVoting)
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
	return errors.Is(s.checkOrigin(origin, &s.votingState.Load().MemberState), replica.ErrFenced)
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
