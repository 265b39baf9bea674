package interleaving

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// startRead is startWrite for a read through A. An error takes the place of the value.
func (s *script) startRead() <-chan string {
	result := make(chan string, 1)
	go func() {
		value, err := s.tryRead(nodeA, key)
		if err != nil {
			value = err.Error()
		}
		result <- value
	}()
	time.Sleep(startDelay)
	return result
}

// The first read's write-back is denied, and its retry finds the older record committed.
// The second read starts after the write is acknowledged, while that retry is in flight.
func TestSharedWriteBackReturnsNoOlderRecordToALaterRead(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.write(nodeA, key, absent)
		heldWrite, written := s.holdPlain(nodeB, "plain", nodeA, nodeB, nodeC)
		s.promise(nodeC)
		s.applyDirectly(nodeC, heldWrite.GetMessages()[0].Request.(*replica.ApplyRequest).Items[0])

		writeBacks := testcluster.Requests("Apply").From(nodeA).And(func(m *testcluster.Message) bool {
			return m.Request.(*replica.ApplyRequest).WriteBack
		})
		started := s.Observe(writeBacks)
		s.Drop(writeBacks.To(nodeB))
		heldWriteBack := s.Hold(writeBacks.To(nodeA))
		// The first round reaches only C, and the retry only B.
		queries := s.Drop(testcluster.Requests("Query").From(nodeA).And(func(m *testcluster.Message) bool {
			return (m.To == nodeC) == (len(started.GetMessages()) > 0)
		}))
		heldRetry := s.Hold(testcluster.Replies("Query").From(nodeA).To(nodeB))
		first := s.startRead()
		require.Len(s.t, heldRetry.GetMessages(), 1)
		queries.Release()

		heldWrite.Release()
		require.NoError(s.t, <-written)
		second := s.startRead()
		heldRetry.Release()
		heldWriteBack.Release()
		require.Contains(s.t, []string{absent, "plain"}, <-first)
		require.Equal(s.t, "plain", <-second)
	})
}

// The write's second proposal is delayed while a higher tombstone is purged on A and B.
func TestFencedWriteIsRestampedAboveThePurgedTombstone(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.Nodes[nodeB].GetStore().ObserveClock(s.getNextVersion().Time + uint64(time.Second.Microseconds()))
		s.promise(nodeB, nodeC)
		var firstTime atomic.Uint64
		isSecondProposal := func(m *testcluster.Message) bool {
			proposals := m.Request.(*replica.QueryRequest).Proposals
			if len(proposals) == 0 {
				return false
			}
			firstTime.CompareAndSwap(0, proposals[0].Version.Time)
			return proposals[0].Version.Time != firstTime.Load()
		}
		pulls := s.startCollection(nodeB)
		purges := s.Drop(testcluster.Requests("Purge").To(nodeC))
		unreachable := s.Drop(testcluster.Requests("Query").From(nodeA).To(nodeC).And(isSecondProposal))
		held := s.Hold(testcluster.Requests("Query").From(nodeA).And(isSecondProposal))
		written := s.startWrite(nodeA, key, "plain")
		require.NotEmpty(s.t, held.GetMessages())
		s.write(nodeB, "o/other", "advances the clock")
		s.write(nodeB, key, absent)
		s.waitUntilPurged(nodeA, nodeB)
		s.Nodes[nodeB].StopRepair()
		release(held)
		require.NoError(s.t, <-written)
		unreachable.Release()

		s.Partition(nodeC)
		s.requireRead(nodeA, key, "plain")
		s.Heal()
		s.Partition(nodeB)
		s.requireRead(nodeA, key, "plain")
		purges.Release()
		pulls.Release()
		s.requireOutcome("plain")
	})
}

// With two members, the vote of A alone is a cover. B pulls a failed write with that
// proof, and stores it only after A has reverted it and both have promised.
func TestProofDoesNotOutliveARevert(t *testing.T) {
	t.Parallel()
	runScript(t, 2, func(s *script) {
		s.write(nodeA, key, "initial")
		s.writeOnly(nodeA, key, "failed", nodeA)
		version := record.Version{Time: s.Nodes[nodeA].GetStore().GetHeader().Clock + 1, Writer: record.NewWriter(1, nodeB)}
		_, err := s.Nodes[nodeB].GetStore().Propose(s.t.Context(), &replica.QueryRequest{
			Keys: []record.KeyVersion{{Key: key}}, Origin: s.Nodes[nodeB].GetView().CaptureOrigin(),
			Proposals: []replica.KeyProposal{{Proposal: replica.Proposal{Mode: replica.ModePrepare, Version: version}}},
		})
		require.NoError(s.t, err)
		heldPull := s.Hold(testcluster.Requests("Apply").From(nodeB).To(nodeB).And(carriesValue("failed")))
		s.Nodes[nodeB].StartRepair()
		s.WaitForMessages(heldPull, 1)
		s.corruptValue(nodeA, "failed")
		s.Nodes[nodeA].StartRepair()
		s.WaitUntil("A reverts", func() bool { return string(s.getLocalEntry(nodeA, key).Metadata) == "initial" })

		held, conditional := s.holdConditional(nodeA, "conditional", "initial", nodeA, nodeB)
		heldPull.Release()
		time.Sleep(collectionTime)
		value, err := s.tryRead(nodeA, key)
		require.NoError(s.t, err)
		release(held)
		if err := <-conditional; value == "failed" {
			require.Error(s.t, err, "the write required the initial value, which a read had seen replaced")
		}
	})
}
