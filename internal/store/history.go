package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// MergeGossip implements replica.Replica.
func (s *Store) MergeGossip(ctx context.Context, request *replica.Gossip) (*replica.StatusReply, error) {
	before := s.votingState.Load()
	if before.contradictsWitness {
		return nil, fmt.Errorf("the gossip conflicts: %s", recovery.ConflictWitness)
	}
	if err := before.CheckGossip(request); err != nil {
		return nil, err
	}
	if !before.Gossip.Includes(request) {
		gossip := *request // The commit may outlast the call.
		s.SupersedeIncarnations(&gossip.Incarnations)
		err := s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
			return t.state.MergeGossip(s.options.Member, &gossip, t.voting)
		}})
		if err != nil {
			return nil, err
		}
	}
	if !before.isAdmitted {
		s.updateVotingState(func(m *votingState) { m.isAdmitted = true })
	}
	return s.getStatusSince(before), nil
}

// SetOutvoted implements replica.LocalRecovery.
func (s *Store) SetOutvoted(isOutvoted bool) {
	if s.votingState.Load().isOutvoted != isOutvoted {
		s.updateVotingState(func(m *votingState) { m.isOutvoted = isOutvoted })
	}
}

// ActivateHistory implements replica.LocalRecovery.
func (s *Store) ActivateHistory(ctx context.Context, id replica.HistoryID, isLossless bool) error {
	return s.commit(ctx, &commitRequest{decide: func(t *transaction) error { return t.state.ActivateHistory(s.options.Member, id, isLossless) }})
}

// ResetHistory begins a new history whose only content is that of this disk, and returns its ID. All other members
// must join it, except those with absentNames, which it removes. firstNames are those with which the cluster was created. A change
// of the members that was in progress is undone. The store must serve no one, and be closed afterwards.
func (s *Store) ResetHistory(firstNames, absentNames []string) (replica.HistoryID, error) {
	id, membership := replica.NewHistoryID(), s.GetMembership()
	if membership == nil && s.options.MemberID != "" {
		return id, errors.New("this disk is from before its member first reached the cluster")
	}
	if membership != nil || len(absentNames) > 0 || s.options.MemberCount == 0 {
		membership = cmp.Or(membership, replica.NewFirstMembership(firstNames))
		members := membership.OldVoters
		for _, name := range absentNames {
			member, found := membership.FindMember(name)
			if !found || member == s.options.Member {
				return id, fmt.Errorf("%q is no other member; this disk knows %s", name, recovery.JoinNames(membership.GetNames(), membership.Members))
			}
			members.Remove(member)
		}
		if !membership.Members.Contains(s.options.Member) {
			return id, errors.New("this disk is from after the removal of its member")
		}
		membership = recovery.ResetMembership(membership, members|cluster.NewSet(s.options.Member))
	}
	return id, s.replaceHistory(func(state *recovery.State) error {
		state.ResetHistory(s.options.Member, id, membership)
		return nil
	})
}

// JoinHistory makes the disk part of the history id. Its next recovery keeps the records that the current disks hold
// too, and quarantines the others. The store must serve no one, and be closed afterwards.
func (s *Store) JoinHistory(id replica.HistoryID) error {
	return s.replaceHistory(func(state *recovery.State) error { return state.JoinHistory(s.options.Member, id) })
}

// replaceHistory clears the witness and the minimum epochs, and applies replace. It changes nothing if replace fails.
func (s *Store) replaceHistory(replace func(*recovery.State) error) error {
	if err := replace(new(s.votingState.Load().State)); err != nil {
		return err
	}
	s.updateVotingState(func(m *votingState) {
		m.stopVoting("the history was replaced")
		m.isAdmitted = false
	})
	s.options.Witness.StoreGossip(nil)
	return s.update(func(t *transaction) error {
		t.state.MinEpochs = record.Epochs{}
		return replace(&t.state.State)
	})
}
