package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// memberState is the durable state that belongs to no key.
type memberState struct {
	incarnation  uint64
	diskEpoch    record.Epoch
	incarnations record.Incarnations
	minEpochs    record.Epochs
	clockFloor   uint64
	// mark is above the Time of every proposal that the member has answered.
	mark         uint64
	indexRebuilt bool
	// rolledBack means that the disk was found old since the member last voted.
	rolledBack bool
	scrub      scrubPosition
}

func (m *memberState) Code(c *wire.Codec) {
	wire.Int(c, &m.incarnation)
	m.diskEpoch.Code(c)
	m.incarnations.Code(c)
	m.minEpochs.Code(c)
	wire.Int(c, &m.clockFloor)
	hasMark := m.mark != 0
	c.Flags(&m.indexRebuilt, &m.rolledBack, &hasMark)
	if hasMark {
		wire.Int(c, &m.mark)
	}
	m.scrub.Code(c)
}

func (m *memberState) mergeFences(minEpochs *record.Epochs, clockFloor uint64) {
	m.minEpochs.Merge(minEpochs)
	m.clockFloor = max(m.clockFloor, clockFloor)
}

func (m *memberState) isStale(self int) bool {
	return m.indexRebuilt || m.diskEpoch.Less(m.minEpochs[self])
}

// hasLostData is replica.StatusReply.DataLost. A disk without an epoch has never voted.
func (m *memberState) hasLostData(self int) bool {
	return m.rolledBack || m.diskEpoch == record.Epoch{} || m.isStale(self)
}

// membership is an immutable snapshot of everything that a header reports.
type membership struct {
	memberState
	// observed includes the incarnations that are not yet durable.
	observed      record.Incarnations
	voting, stale bool
	reason        string
}

func (m *membership) stopVoting(reason string) { m.voting, m.reason = false, reason }

// findVotingBlocker returns why the member must not vote, or "".
func (m *membership) findVotingBlocker(self int) string {
	switch {
	case m.indexRebuilt:
		return "the index was rebuilt"
	case m.isStale(self):
		return fmt.Sprintf("disk epoch %s is below the minimum %s", m.diskEpoch, m.minEpochs[self])
	case m.observed[self] > m.incarnation:
		return fmt.Sprintf("incarnation %d is superseded by %d", m.incarnation, m.observed[self])
	}
	return ""
}

// getHeaderSince returns the header for an operation that ran from before until now.
func (s *Store) getHeaderSince(before *membership) replica.Header {
	m := s.membership.Load()
	return replica.Header{
		Voting: before.voting && m.voting, Stale: before.stale || m.stale,
		Incarnation: before.incarnation, DiskEpoch: before.diskEpoch,
		Incarnations: m.observed, ClockFloor: m.clockFloor, Clock: s.clock.Get(),
	}
}

// updateMembership publishes a changed snapshot, and keeps the witness present
// exactly while the member votes.
func (s *Store) updateMembership(update func(*membership)) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	previous := s.membership.Load()
	next := *previous
	update(&next)
	next.observed.Merge(&next.incarnations)
	next.stale = next.isStale(s.options.Member)
	if blocker := next.findVotingBlocker(s.options.Member); next.voting && blocker != "" {
		next.stopVoting(blocker)
	}
	if next.voting {
		s.options.Witness.Store(s.history)
	} else if previous.voting {
		s.options.Witness.Store(0)
	}
	s.membership.Store(&next)
}

// advanceWitness records that the log is durable up to history.
func (s *Store) advanceWitness(history uint64) {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	s.history = history
	if s.membership.Load().voting {
		s.options.Witness.Store(history)
	}
}

// restoreMembership decides after the replay whether the member votes. The log
// can be one commit ahead of the witness, which is updated after the sync.
func (s *Store) restoreMembership() error {
	position, witnessed := s.contents.Load().position, s.options.Witness.Load()
	disagrees := witnessed != 0 && witnessed != position.history && witnessed != position.previousHistory
	var reason, logProblem string
	if witnessed == 0 && !position.diverged {
		var err error
		if logProblem, err = s.findLogEndProblem(); err != nil {
			return err
		}
	}
	switch {
	case position.diverged:
		reason = "the index was rebuilt, or part of the log is damaged"
	case logProblem != "":
		reason = logProblem
		s.options.Logger.Error("the data directory is incomplete", "problem", logProblem)
	case position.commit == 0:
		reason = "the data directory is empty"
	case witnessed == 0:
		reason = "there is no witness: the machine restarted, or the member was not voting"
	case disagrees:
		reason = fmt.Sprintf("the log, which ends at commit %d, disagrees with the witness: the disk is old or damaged", position.commit)
	}
	s.advanceWitness(position.history)
	s.updateMembership(func(m *membership) {
		m.voting, m.reason = reason == "", reason
	})
	if s.membership.Load().voting {
		return nil
	}
	if position.diverged || disagrees || logProblem != "" {
		err := s.update(func(t *transaction) error {
			t.state.indexRebuilt = t.state.indexRebuilt || position.diverged
			t.state.rolledBack, t.mustLog = true, true
			return nil
		})
		if err != nil {
			return err
		}
	}
	s.options.Witness.Store(0)
	// After a failed sync the replayed frames may exist only in the page cache.
	return s.Flush(s.running)
}

// GetHeader implements replica.LocalReader.
func (s *Store) GetHeader() replica.Header { return s.getHeaderSince(s.membership.Load()) }

// GetOperationEpoch implements replica.LocalReader.
func (s *Store) GetOperationEpoch() record.Epoch {
	m := s.membership.Load()
	return m.diskEpoch.Max(record.Epoch{Incarnation: m.incarnation})
}

func coversIncarnations(known record.Incarnations, other *record.Incarnations) bool {
	merged := known
	merged.Merge(other)
	return merged == known
}

// ObserveIncarnations implements replica.LocalReader.
func (s *Store) ObserveIncarnations(incarnations *record.Incarnations) {
	if !coversIncarnations(s.membership.Load().observed, incarnations) {
		s.updateMembership(func(m *membership) { m.observed.Merge(incarnations) })
	}
}

// StopVoting implements replica.LocalRecovery.
func (s *Store) StopVoting(reason string) error {
	if err := s.Err(); err != nil {
		return err
	}
	s.updateMembership(func(m *membership) { m.stopVoting(reason) })
	return nil
}

// BeginIncarnation implements replica.LocalRecovery.
func (s *Store) BeginIncarnation(incarnation uint64) error {
	return s.update(func(t *transaction) error {
		if incarnation <= t.state.incarnation {
			return fmt.Errorf("incarnation %d is not above the current one, %d", incarnation, t.state.incarnation)
		}
		t.state.incarnation = incarnation
		t.state.incarnations[s.options.Member] = max(t.state.incarnations[s.options.Member], incarnation)
		if t.voting {
			t.state.diskEpoch = record.Epoch{Incarnation: incarnation}
		}
		return nil
	})
}

// MergeFences implements replica.LocalRecovery.
func (s *Store) MergeFences(minEpochs *record.Epochs, clockFloor uint64) error {
	return s.update(func(t *transaction) error {
		t.state.mergeFences(minEpochs, clockFloor)
		return nil
	})
}

// ClearStale implements replica.LocalRecovery.
func (s *Store) ClearStale(epoch record.Epoch) error {
	return s.update(func(t *transaction) error {
		t.state.diskEpoch = t.state.diskEpoch.Max(epoch)
		t.state.indexRebuilt, t.state.rolledBack = false, true
		return nil
	})
}

// StartVoting implements replica.LocalRecovery.
func (s *Store) StartVoting(incarnation uint64) error {
	check := func(m *membership) error {
		if m.incarnation != incarnation {
			return fmt.Errorf("start voting: the incarnation is %d, not %d", m.incarnation, incarnation)
		} else if blocker := m.findVotingBlocker(s.options.Member); blocker != "" {
			return errors.New("start voting: " + blocker)
		}
		return s.Err()
	}
	err := s.update(func(t *transaction) error {
		if err := check(&membership{memberState: t.state, observed: s.membership.Load().observed}); err != nil {
			return err
		}
		t.state.diskEpoch = t.state.diskEpoch.Max(record.Epoch{Incarnation: incarnation})
		t.state.rolledBack, t.mustLog = false, true
		return nil
	})
	if err != nil {
		return err
	}
	s.updateMembership(func(m *membership) {
		if err = check(m); err == nil {
			m.voting, m.reason = true, ""
		}
	})
	return err
}

// GetStatus implements replica.Replica. Without request.Record it also works on
// a stopped store.
func (s *Store) GetStatus(ctx context.Context, request *replica.StatusRequest) (*replica.StatusReply, error) {
	before := s.membership.Load()
	if request.Record != nil && !coversIncarnations(before.incarnations, request.Record) {
		s.ObserveIncarnations(request.Record)
		err := s.commit(ctx, &commitRequest{decide: func(t *transaction) error {
			t.state.incarnations.Merge(request.Record)
			return nil
		}})
		if err != nil {
			return nil, err
		}
	}
	contents, m := s.contents.Load(), s.membership.Load()
	reply := &replica.StatusReply{
		Header: s.getHeaderSince(before), MinEpochs: m.minEpochs, Mark: m.mark,
		IndexRebuilt: m.indexRebuilt, DataLost: m.hasLostData(s.options.Member),
		Failed: s.Err() != nil, Reason: m.reason, Digest: contents.runs.getSum(),
		ObjectCount: uint64(contents.totals.objects), TombstoneCount: uint64(contents.totals.tombstones),
		DamagedCount: uint64(contents.totals.damaged), TentativeCount: uint64(contents.totals.tentative),
		LiveBytes: contents.totals.liveBytes,
		UsedBytes: s.segments.totalBytes.Load() + s.blobs.totalBytes.Load() + s.indexBytes.Load(),
	}
	if reply.Failed {
		reply.Voting, reply.Reason = false, cmp.Or(reply.Reason, s.Err().Error())
	}
	s.describeSpace(reply)
	return reply, nil
}
