package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/replica"
)

// This file lets a node serve through its peers while Open rebuilds its index (journal/serving-during-a-rebuild.md).

// rebuildingError matches ErrReopen.
type rebuildingError struct{}

func (rebuildingError) Error() string { return replica.RebuildingReason }

func (rebuildingError) Is(target error) bool { return target == ErrReopen }

// offerSubstitute calls Options.OnRebuild of s, which has an empty index, unless its log has no member state.
func offerSubstitute(s *Store) {
	if s.options.OnRebuild == nil {
		return
	}
	substitute, err := newSubstitute(s)
	if s.lifecycle.LogFailure("preparing to serve during the rebuild of the index", err); substitute != nil {
		s.options.OnRebuild(substitute)
	}
}

// newSubstitute returns a stopped store without records, or nil. It has the last member state in the log of s,
// whose history and epoch the peers require of a coordinator.
func newSubstitute(s *Store) (*Store, error) {
	state, err := s.log.FindLastMemberState()
	if state == nil {
		return nil, err
	}
	o := &s.options
	substitute, err := Open(Options{
		FS: vfs.NewMem(), Directory: o.Directory, ClusterID: o.ClusterID, Member: o.Member, MemberCount: o.MemberCount, Now: o.Now,
	}.WithSmallSizes())
	if err != nil {
		return nil, fmt.Errorf("create a store in memory: %w", err)
	}
	substitute.lifecycle.Stop(rebuildingError{})
	if err := errors.Join(substitute.Close(), s.Err()); err != nil {
		return nil, err
	}
	substitute.updateVotingState(func(m *votingState) { m.MemberState, m.reason = *state, replica.RebuildingReason })
	substitute.raisePromises(max(state.ProposalBound, state.ClockFloor))
	return substitute, nil
}
