package store

import (
	"cmp"
	"context"
	"errors"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

// votingState is an immutable snapshot of everything that a header reports.
type votingState struct {
	schema.MemberState
	// observed includes the incarnations that are not yet durable.
	observed record.Incarnations
	// vouched is from the last replica.VouchRequest.
	vouched       replica.Assertion
	voting, stale bool
	// isAdmitted means that the process has voted or merged gossip, so that its peers share its history.
	isAdmitted bool
	// contradictsWitness means that the disk is from another history than the witness, and isOutvoted is set by SetOutvoted.
	contradictsWitness, isOutvoted bool
	reason                         string
}

func (m *votingState) stopVoting(reason string) { m.voting, m.reason = false, reason }

// findVotingBlocker returns why the member must not vote, or "".
func (m *votingState) findVotingBlocker(self int) string {
	return m.FindVotingBlocker(self, m.MinEpochs[self], m.observed[self])
}

// getHeaderSince returns the header for an operation that ran from before until now.
func (s *Store) getHeaderSince(before *votingState) replica.Header {
	m := s.votingState.Load()
	hasFailed := s.lifecycle.GetFailure() != nil || s.running.Err() != nil && errors.Is(s.Err(), ErrReopen)
	standing := m.GetStanding()
	standing.Transferred = min(standing.Transferred, before.Transferred)
	return replica.Header{
		Voting: before.voting && m.voting && !hasFailed, Stale: before.stale || m.stale,
		Incarnation: before.Incarnation, DiskEpoch: before.DiskEpoch,
		Incarnations: m.observed, ClockFloor: m.ClockFloor, Clock: s.clock.Get(), Standing: standing,
	}
}

// updateVotingState publishes a changed snapshot, and keeps the witness present
// exactly while the member votes.
func (s *Store) updateVotingState(update func(*votingState)) {
	s.votingMutex.Lock()
	defer s.votingMutex.Unlock()
	previous := s.votingState.Load()
	next := *previous
	update(&next)
	next.observed.Merge(&next.Gossip.Incarnations)
	next.stale = next.IsStale(next.MinEpochs[s.options.Member]) || next.isOutvoted || next.contradictsWitness
	if blocker := next.findVotingBlocker(s.options.Member); next.voting && blocker != "" {
		next.stopVoting(blocker)
	}
	if next.voting {
		next.isAdmitted = true
		s.lifecycle.SetWitness(s.history)
	} else if previous.voting {
		s.lifecycle.SetWitness(0)
	}
	if next.isAdmitted && (!previous.isAdmitted || next.Gossip != previous.Gossip) {
		s.options.Witness.StoreGossip(encodeWitnessedGossip(&next.Gossip))
	}
	s.votingState.Store(&next)
}

// advanceWitness records that the log is durable up to history.
func (s *Store) advanceWitness(history uint64) {
	s.votingMutex.Lock()
	defer s.votingMutex.Unlock()
	s.history = history
	if s.votingState.Load().voting {
		s.lifecycle.SetWitness(history)
	}
}

// restoreVotingState decides after the replay whether the member votes.
func (s *Store) restoreVotingState() error {
	position := s.index.GetOverview().Position
	start := recovery.Start{
		Commit: position.Commit, History: position.History, PreviousHistory: position.PreviousHistory,
		Witnessed: s.options.Witness.Load(), HasGaps: position.HasGaps,
	}
	var err error
	if start.Witnessed != start.History && !start.HasGaps {
		start.EndProblem, err = s.log.FindCorruptEnd(position)
	}
	// A single node has no peer to supply the commit, so it must not answer until an operator has accepted the loss.
	isStale := start.HasGaps || start.EndProblem != "" && s.isOnlyVoter()
	if err == nil && start.EndProblem == "" && start.Witnessed == 0 && !start.HasGaps {
		start.EndProblem, err = s.log.FindEndProblem(position)
	}
	if err != nil {
		return err
	}
	if start.EndProblem != "" {
		s.options.Logger.Error("the data directory is incomplete", "problem", start.EndProblem)
	}
	reason, isRolledBack := start.Decide()
	s.advanceWitness(position.History)
	s.updateVotingState(func(m *votingState) {
		m.voting, m.reason = reason == "", reason
	})
	isVoting := s.votingState.Load().voting
	if err := s.commitStart(isVoting, isRolledBack, isStale); err != nil || isVoting {
		return err
	}
	s.lifecycle.SetWitness(0)
	// After a failed sync the replayed frames may exist only in the page cache.
	return s.Flush(s.running)
}

// commitStart stores what a start has found out about the disk, in one commit at most.
func (s *Store) commitStart(isVoting, isRolledBack, isStale bool) error {
	self, witnessed := s.options.Member, decodeWitnessedGossip(s.options.Witness.LoadGossip())
	return s.update(func(t *transaction) error {
		if s.options.SkipsMigration {
			t.state.NeedsMigration = t.state.Gossip.History.ID.IsZero()
		} else if t.state.NeedsMigration {
			if legacy := t.state.Gossip.Legacy; legacy != nil && legacy.DataLoss.IsPending() {
				s.options.Logger.Error("the earlier release reported a possible data loss, which no operator has acknowledged")
			}
			t.state.Migrate(self)
		}
		if isVoting {
			return nil
		}
		// If all disks were restored, only a witness knows that those of the rebooted members are old too.
		if t.state.MergeGossip(self, witnessed, false) != nil {
			s.updateVotingState(func(m *votingState) { m.contradictsWitness = true })
		}
		if isRolledBack {
			t.state.IndexRebuilt = t.state.IndexRebuilt || isStale
			t.state.RolledBack, t.mustLog = true, true
			t.uncoverPeers()
		}
		return nil
	})
}

// GetHeader implements replica.LocalReader.
func (s *Store) GetHeader() replica.Header { return s.getHeaderSince(s.votingState.Load()) }

// GetClusterVersion implements replica.LocalReader.
func (s *Store) GetClusterVersion() int { return s.votingState.Load().Gossip.ClusterVersion }

// GetMembership implements replica.LocalReader.
func (s *Store) GetMembership() *replica.Membership { return s.votingState.Load().Gossip.Membership }

// isOnlyVoter reports whether no other member's vote was needed for the writes that this one has acknowledged.
func (s *Store) isOnlyVoter() bool {
	if membership := s.GetMembership(); membership != nil {
		return membership.GetVoters() == cluster.NewSet(s.options.Member)
	}
	return s.options.MemberCount == 1
}

// MarkTransferred implements replica.LocalRecovery.
func (s *Store) MarkTransferred(ctx context.Context, number uint32) error {
	return s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
		t.state.Transferred = max(t.state.Transferred, number)
		return nil
	}})
}

// GetOperationEpoch implements replica.LocalReader.
func (s *Store) GetOperationEpoch() record.Epoch {
	m := s.votingState.Load()
	return m.DiskEpoch.Max(record.Epoch{Incarnation: m.Incarnation})
}

// ObserveIncarnations implements replica.LocalReader.
func (s *Store) ObserveIncarnations(incarnations *record.Incarnations) {
	if s.votingState.Load().voting {
		s.SupersedeIncarnations(incarnations)
	}
}

// SupersedeIncarnations implements replica.LocalRecovery.
func (s *Store) SupersedeIncarnations(incarnations *record.Incarnations) {
	m := s.votingState.Load()
	merged := m.observed
	merged.Merge(incarnations)
	if merged != m.observed {
		s.updateVotingState(func(m *votingState) { m.observed.Merge(incarnations) })
	}
}

// StopVoting implements replica.LocalRecovery.
func (s *Store) StopVoting(reason string) error {
	if err := s.Err(); err != nil {
		return err
	}
	s.updateVotingState(func(m *votingState) { m.stopVoting(reason) })
	return nil
}

// MarkRolledBack implements replica.LocalRecovery.
func (s *Store) MarkRolledBack(ctx context.Context) error {
	return s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
		t.state.RolledBack = t.state.RolledBack || !t.voting
		return nil
	}})
}

// BeginIncarnation implements replica.LocalRecovery.
func (s *Store) BeginIncarnation(incarnation uint64) error {
	return s.update(func(t *transaction) error {
		return t.state.BeginIncarnation(s.options.Member, incarnation, t.voting)
	})
}

// MergeFences implements replica.LocalRecovery.
func (s *Store) MergeFences(minEpochs *record.Epochs, clockFloor uint64) error {
	return s.update(func(t *transaction) error {
		t.state.NoteEarlierPurge(s.options.Member, minEpochs)
		t.state.MergeFences(minEpochs, clockFloor)
		return nil
	})
}

// ClearStale implements replica.LocalRecovery.
func (s *Store) ClearStale(epoch record.Epoch) error {
	return s.update(func(t *transaction) error {
		t.state.ClearStale(epoch)
		return nil
	})
}

// CommitRecovery implements replica.LocalRecovery.
func (s *Store) CommitRecovery(incarnation uint64) error {
	return s.update(func(t *transaction) error {
		self := s.options.Member
		t.mustLog = true
		return t.state.CommitRecovery(self, incarnation, t.state.MinEpochs[self], s.votingState.Load().observed[self])
	})
}

// StartVoting implements replica.LocalRecovery.
func (s *Store) StartVoting(incarnation uint64) error {
	err := s.CommitRecovery(incarnation)
	if err != nil {
		return err
	}
	s.updateVotingState(func(m *votingState) {
		// The copy only repeats the checks, for what has been observed since the commit.
		self, state := s.options.Member, m.State
		err = cmp.Or(state.CommitRecovery(self, incarnation, m.MinEpochs[self], m.observed[self]), s.Err())
		if err == nil {
			m.voting, m.reason, m.vouched = true, "", replica.Assertion{}
		}
	})
	return err
}

// AdvanceCheckpoint implements replica.LocalRecovery.
func (s *Store) AdvanceCheckpoint(ctx context.Context) error {
	return s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
		// A request of the same group may have shown that the disk is old.
		if self := s.options.Member; !t.voting || t.state.HasLostData(self) {
			return replica.ErrNotVoting
		}
		t.state.AdvanceCheckpoint(s.options.Member, t.Commit)
		return nil
	}})
}

// Vouch implements replica.Replica.
func (s *Store) Vouch(_ context.Context, request *replica.VouchRequest) (*replica.Header, error) {
	return serve(s, &replica.Header{}, func(*replica.Header) error {
		s.updateVotingState(func(m *votingState) {
			if request.Incarnations[s.options.Member] == m.Incarnation {
				m.vouched = request.Assertion
			} else if m.vouched.Members == 0 {
				m.vouched.Members = request.Members
			}
		})
		return nil
	})
}

// GetAssertion implements replica.LocalRecovery.
func (s *Store) GetAssertion() replica.Assertion { return s.votingState.Load().vouched }

// GetStatus implements replica.Replica. It also works on a stopped store.
func (s *Store) GetStatus(context.Context, *replica.StatusRequest) (*replica.StatusReply, error) {
	return s.getStatusSince(s.votingState.Load()), nil
}

func (s *Store) getStatusSince(before *votingState) *replica.StatusReply {
	contents, m, self := s.index.GetOverview(), s.votingState.Load(), s.options.Member
	blobUsage := s.blobs.GetUsage()
	reply := &replica.StatusReply{
		Header: s.getHeaderSince(before), MinEpochs: m.MinEpochs, ProposalBound: m.ProposalBound,
		Checkpoint: m.Checkpoint, Ancestry: m.Gossip.Ancestry, IndexRebuilt: m.IndexRebuilt, Cleared: m.Cleared,
		Joining: m.Joining, HasNewForks: m.HasNewForks, ContradictsWitness: m.contradictsWitness,
		RolledBack: m.IsRolledBack(self, m.MinEpochs[self]), DataLost: m.HasLostData(self),
		Failed: s.Err() != nil, Reason: m.reason, Digest: contents.GetDigest(), LogEnd: toLogPosition(contents.Position),
		ObjectCount: uint64(contents.Totals.Objects), TombstoneCount: uint64(contents.Totals.Tombstones),
		DamagedCount:   uint64(contents.Totals.Damaged + s.bodies.GetLostCount()),
		TentativeCount: uint64(contents.Totals.Tentative), LiveBytes: contents.Totals.LiveBytes,
		UsedBytes: s.log.Segments.GetTotalBytes() + blobUsage.StoredBytes + s.indexBytes.Load(),
	}
	if !m.NeedsMigration {
		reply.ProtocolVersion = replica.ProtocolVersion
	}
	if failure := s.lifecycle.GetFailure(); failure != nil {
		reply.Reason = "the store has stopped: " + failure.Error()
	}
	if reply.Failed {
		reply.Voting, reply.Reason = false, cmp.Or(reply.Reason, s.Err().Error())
	}
	s.describeSpace(reply)
	s.describeAbsentDirectory(reply)
	for index := range reply.Disks {
		reply.Disks[index].UsedBytes += blobUsage.BytesByDirectory[reply.Disks[index].Path]
	}
	return reply
}
