package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// In these scripts B makes a promise, and loses it with its disk.

func (s *script) wipeAndRecover(member int) {
	s.t.Helper()
	s.Nodes[member].WipeDisk()
	s.Nodes[member].Start()
	s.recoverNode(member)
}

// newLaterItem returns a record of key that no node has seen.
func (s *script) newLaterItem(value string) replica.Item {
	item := newItem(key, value)
	item.Version = s.getNextVersion()
	return item
}

// requireReadDefeatsConditional reads "first" through A and B. The conditional write on
// the initial value, which held delays, must then fail.
func (s *script) requireReadDefeatsConditional(held *testcluster.Rule, result <-chan error) {
	s.t.Helper()
	s.requireRead(nodeA, key, "first")
	s.Heal()
	release(held)
	require.ErrorIs(s.t, <-result, errConditionFailed)
	s.requireOutcome("first")
}

func TestPromiseSurvivesDiskLoss(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.separateFromC(nodeA)
		heldFirst, first := s.holdConditional(nodeA, "first", "initial", nodeB)
		heldSecond, second := s.holdConditional(nodeC, "second", "initial", nodeB)
		s.wipeAndRecover(nodeB)
		release(heldFirst)
		release(heldSecond)
		s.requireOneWinner(first, second)
	})
}

// The copy of B's disk lacks only the mark of the promise, so no peer finds it old.
func TestRecordCopiedDuringRecoveryIsNoVote(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		first := s.newLaterItem("first")
		first.Version.Time += uint64(time.Minute.Microseconds())
		disk := s.Nodes[nodeB].CopyDisk()
		s.applyDirectly(nodeA, first)
		s.Nodes[nodeC].SetClockOffset(time.Hour)
		s.separateFromC(nodeA)
		held, second := s.holdConditional(nodeC, "second", "initial", nodeB, nodeC)
		s.rebootFrom(nodeB, disk)
		s.recoverNode(nodeB)
		require.Equal(s.t, first.Version, s.getLocalEntry(nodeB, key).Version)
		s.requireReadDefeatsConditional(held, second)
	})
}

// B votes for a record and is copied. It loses that record, promises a write that does
// not see it, and returns as the copy.
func TestVoteOnOldCopyOfDiskIsVoid(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*script){
		"wiped": func(s *script) {
			// Anti-entropy would tell the peers about the new disk too, but too late.
			isVoting := func(*testcluster.Message) bool { return s.Nodes[nodeB].IsVoting() }
			defer s.Drop(testcluster.Requests("MergeGossip").From(nodeB).And(isVoting)).Release()
			s.wipeAndRecover(nodeB)
		},
		"reverted": func(s *script) {
			s.corruptValue(nodeB, "first")
			s.Nodes[nodeB].StartRepair()
			s.WaitUntil("B reverts the write", func() bool { return !s.getLocalEntry(nodeB, key).Damaged })
			s.Nodes[nodeB].StopRepair()
		},
	}
	for name, loseRecord := range losses {
		t.Run(name, func(t *testing.T) {
			runProtocolScript(t, func(s *script) {
				first := s.newLaterItem("first")
				s.applyDirectly(nodeB, first)
				disk := s.Nodes[nodeB].CopyDisk()
				loseRecord(s)
				queries := s.Drop(testcluster.Requests("Query", "Propose").From(nodeC).To(nodeA))
				held, second := s.holdConditional(nodeC, "second", "initial", nodeA, nodeB, nodeC)
				queries.Release()
				s.rebootFrom(nodeB, disk)
				s.recoverNode(nodeB)
				s.applyDirectly(nodeA, first)
				s.requireReadDefeatsConditional(held, second)
			})
		})
	}
}

// E has the promises of itself and B, for a version above the marks of the others. The
// third one, from D, comes after B has recovered and voted for another write.
func TestPromiseFromBeforeWipeIsNotCounted(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.write(nodeA, key, "initial")
		s.heartbeats = s.Drop(testcluster.Requests("Query").And(isHeartbeat))
		// A node answers a prepare at once only if its mark is above the version.
		advanceProposalBound := func(member int) {
			s.Nodes[member].GetStore().ObserveClock(uint64(time.Now().Add(time.Hour).UnixMicro()))
			time.Sleep(startDelay)
		}
		advanceProposalBound(nodeB)
		advanceProposalBound(nodeE)
		prepares := testcluster.Requests("Query", "Propose").From(nodeE)
		dropped, delayed := s.Drop(prepares.To(nodeA, nodeC)), s.Hold(prepares.To(nodeD))
		second := s.startConditional(nodeE, "second", "initial")
		unreachable := s.Drop(testcluster.Requests().From(nodeA, nodeB).To(nodeE))
		s.wipeAndRecover(nodeB)

		applies := s.Drop(testcluster.Requests("Apply").From(nodeA).To(nodeD))
		first := s.startConditional(nodeA, "first", "initial")
		require.Len(s.t, first, 1, "the first write has not ended")
		require.Empty(s.t, second, "the second write ended before its third promise")
		advanceProposalBound(nodeD)
		release(delayed)
		for _, rule := range []*testcluster.Rule{applies, unreachable, dropped} {
			rule.Release()
		}
		s.requireOneWinner(first, second)
	})
}
