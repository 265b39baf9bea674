package interleaving

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// These scripts change the members while a write or a purge is in flight. Anti-entropy does not run.
const noPasses = 24 * time.Hour

// hasKey selects the Apply calls with a record of key.
func hasKey(m *testcluster.Message) bool {
	request, isApply := m.Request.(*replica.ApplyRequest)
	return isApply && slices.ContainsFunc(request.Items, func(item replica.Item) bool { return item.Key == key })
}

// dropWriteBacks keeps the background task from committing a tentative record of key.
func (s *script) dropWriteBacks() *testcluster.Rule {
	return s.Drop(testcluster.Requests("Apply").And(hasKey).And(func(m *testcluster.Message) bool {
		return m.Request.(*replica.ApplyRequest).WriteBack
	}))
}

// A has missed two additions, and reaches only B, which lacks the last write.
func TestRoundOfEarlierMembersDoesNotCount(t *testing.T) {
	runMembershipScript(t, 3, noPasses, func(s *script) {
		s.Nodes[nodeA].StopRepair()
		s.Partition(nodeA)
		s.addMembers(nodeB, 2)
		s.Partition(nodeB)
		s.write(nodeC, key, "later")
		s.Heal()
		s.Partition(nodeA, nodeB)
		s.requireReadOrRefusal(key, "later", nodeA)
		require.Error(s.t, <-s.startWrite(nodeA, "o/other", "minority"))
	})
}

func TestTransferCopiesWritesOfRemovedMembers(t *testing.T) {
	runMembershipScript(t, 5, noPasses, func(s *script) {
		missed := s.Drop(testcluster.Requests("Apply").To(nodeA, nodeB).And(hasKey))
		s.write(nodeC, key, "later")
		time.Sleep(settleTime)
		missed.Release()
		writeBacks := s.dropWriteBacks()
		s.removeMembers(nodeA, nodeE, nodeD)
		s.Partition(nodeC)
		writeBacks.Release()
		s.requireRead(nodeA, key, "later")
	})
}

// rivals are two conditional writes on the initial value. C, D and E have promised the second, and neither is stored anywhere.
type rivals struct {
	first, second, writeBacks *testcluster.Rule
}

func (s *script) prepareRivals() (r rivals) {
	r.writeBacks = s.dropWriteBacks()
	r.first, _ = s.holdConditional(nodeA, "first", "initial", nodeA, nodeB, nodeC, nodeD, nodeE)
	s.Partition(nodeA, nodeB)
	r.second, _ = s.holdConditional(nodeC, "second", "initial", nodeC)
	s.Heal()
	return r
}

// requireOneRivalWins reads through A and B, which are now a majority. The second write then arrives, and must not replace the first.
func (s *script) requireOneRivalWins(r rivals) {
	s.t.Helper()
	s.Partition(nodeC)
	r.writeBacks.Release()
	s.requireRead(nodeA, key, "first")
	s.Heal()
	release(r.second)
	s.Partition(nodeB)
	s.requireRead(nodeA, key, "first")
}

// dropSecondRival keeps the second write from all members but C, which holds it back.
func (s *script) dropSecondRival() {
	s.Drop(testcluster.Requests("Apply").To(nodeD, nodeE).And(carriesValue("second")))
}

func TestTransferVoidsUncommittedVotes(t *testing.T) {
	runMembershipScript(t, 5, noPasses, func(s *script) {
		s.dropSecondRival()
		r := s.prepareRivals()
		time.Sleep(settleTime) // Both operations time out.
		release(r.first)
		s.removeMembers(nodeA, nodeE, nodeD)
		s.requireOneRivalWins(r)
	})
}

func TestTransferCopiesPromises(t *testing.T) {
	runMembershipScript(t, 5, noPasses, func(s *script) {
		s.dropSecondRival()
		r := s.prepareRivals()
		time.Sleep(settleTime)
		s.removeMembers(nodeA, nodeE, nodeD)
		release(r.first)
		s.requireOneRivalWins(r)
	})
}

// B misses the transfers, and A returns to a state from before them that no checkpoint exposes.
func TestVotesFromBeforeMissedTransferNeedProof(t *testing.T) {
	runMembershipScript(t, 5, noPasses, func(s *script) {
		s.dropSecondRival()
		r := s.prepareRivals()
		time.Sleep(settleTime)
		release(r.first)
		snapshot := s.Nodes[nodeA].TakeSnapshot()
		s.Nodes[nodeA].Start()
		time.Sleep(collectionTime)
		s.Partition(nodeB)
		s.removeMembers(nodeA, nodeE, nodeD)
		time.Sleep(collectionTime)

		s.Partition(nodeA)
		known := s.Nodes[nodeA].GetStatus().Checkpoint
		s.Nodes[nodeA].RestoreSnapshot(snapshot)
		s.Nodes[nodeA].Start()
		for s.Nodes[nodeA].GetStatus().Checkpoint.Less(known) {
			require.NoError(s.t, s.Nodes[nodeA].GetStore().AdvanceCheckpoint(s.t.Context()))
		}
		s.Heal()
		s.WaitUntil("A and B adopt the members", func() bool {
			return s.Nodes[nodeA].GetStore().GetMembership() != nil && s.Nodes[nodeB].GetStore().GetMembership() != nil
		})
		s.WaitUntilVoting()
		time.Sleep(collectionTime)
		s.requireOneRivalWins(r)
	})
}

func TestDelayedWriteOfRemovedMemberIsFenced(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		held, _ := s.holdPlain(nodeC, "delayed", nodeA, nodeB)
		s.Nodes[nodeC].Kill()
		s.removeMembers(nodeA, nodeC)
		s.write(nodeA, key, absent)
		s.waitUntilPurged(nodeA, nodeB)
		s.addMembers(nodeA, 1) // The transport now accepts the index again.
		s.requireFenced(held, "delayed")
		s.requireMembers(absent, nodeA, nodeB, nodeC)
	})
}

// A collects a tombstone that only it holds. Before the others vote for that, D copies the value from them.
func TestCollectionDoesNotSpanAnAddition(t *testing.T) {
	runMembershipScript(t, 3, noPasses, func(s *script) {
		others := testcluster.Requests("Apply").From(nodeA).To(nodeB, nodeC).And(hasKey)
		lost := s.Refuse(others)
		require.Error(s.t, <-s.startWrite(nodeA, key, absent))
		held := s.Hold(others)
		lost.Release()
		s.WaitForMessages(held, 2)
		s.SetLink(nodeD, nodeA, testcluster.Link{Cut: true})
		transfers := s.Drop(testcluster.Requests("Summarize").To(nodeA))
		s.AddMember(s.Nodes[nodeB]).Start()
		s.WaitUntil("D votes", s.Nodes[nodeD].IsVoting)
		require.True(s.t, new(s.getLocalEntry(nodeD, key)).IsLive())
		held.Release()
		s.Heal()
		s.waitUntilPurged(nodeA, nodeB, nodeC)
		transfers.Release()
		require.False(s.t, new(s.getLocalEntry(nodeD, key)).IsLive(), "the value of D outlives the purge")
	})
}

// The purge was confirmed before D was added. It fences a delayed write, which only D stores.
func TestAddedMemberDropsWriteThatEarlierPurgeFences(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		delayed, err := s.Nodes[nodeB].GetCoordinator().BeginWrite(s.t.Context(), []string{key}, nil)
		require.NoError(s.t, err)
		purges := s.Hold(testcluster.Requests("Purge"))
		s.write(nodeA, key, absent)
		s.WaitForMessages(purges, 3)
		passes := s.Hold(testcluster.Requests("Summarize").From(nodeD))
		s.AddMember(s.Nodes[nodeA]).Start()
		s.WaitForMessages(passes, 1)
		release(purges)
		require.Error(s.t, delayed.Commit(s.t.Context(), nil, []replica.Item{newItem(key, "delayed")}))
		time.Sleep(startDelay)
		require.True(s.t, new(s.getLocalEntry(nodeD, key)).IsLive())
		passes.Release()
		s.requireMembers(absent, nodeA, nodeB, nodeC, nodeD)
	})
}
