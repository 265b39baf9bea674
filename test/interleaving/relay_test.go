package interleaving

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// disconnect fails the selected calls as a broken connection does, so that the next call begins with a handshake.
func (s *script) disconnect(filter testcluster.Filter) *testcluster.Rule {
	return s.RefuseWithError(filter, replica.ErrUnreachable)
}

// The emptied C gets a write before any gossip. The cluster then returns to a backup, and the operator
// skips `history join` on C, whose status shows an empty disk.
func TestDiskWithoutAHistoryRelaysNoDiscardedWrite(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "kept")
		backup := s.Nodes[nodeA].CopyDisk()
		s.Nodes[nodeC].WipeDisk()
		s.Nodes[nodeC].LosePower()
		s.Nodes[nodeC].Start()
		s.write(nodeA, "o/discarded", "discarded")

		s.Nodes[nodeA].RestoreDisk(backup)
		s.joinHistory(s.Nodes[nodeA].ResetHistory(), s.Nodes[nodeB])
		s.Nodes[nodeA].Start()
		s.StartRepair()
		s.WaitUntilVoting()
		s.requireFinalValue("o/discarded", absent)
		s.requireFinalValue(key, "kept")
	})
}

// Node 6 was cut off before a fork, and still votes. It reaches both sides before it has polled either.
func TestVoterFromBeforeAForkCountsOnlyOneSide(t *testing.T) {
	t.Parallel()
	const holder, relay = 5, 6
	for _, first := range []int{nodeA, holder} {
		t.Run(fmt.Sprint("first to node ", first), func(t *testing.T) {
			t.Parallel()
			runScript(t, 7, func(s *script) {
				s.write(nodeA, key, "old")
				s.StartRepair()
				time.Sleep(checkpointTime)
				isolate := func(member int) *testcluster.Rule {
					return s.disconnect(func(m *testcluster.Message) bool { return (m.From == member) != (m.To == member) })
				}
				relayLinks := isolate(relay)
				disks := s.copyDisks([]int{nodeA, nodeB, nodeC, nodeD, nodeE})
				s.write(nodeA, "o/hidden", "hidden")
				time.Sleep(checkpointTime)
				holderLinks := isolate(holder)
				for _, node := range s.Nodes[:holder] {
					node.LosePower()
				}
				s.rebootFromCopies(disks)
				time.Sleep(settleTime)
				require.NoError(s.t, s.Nodes[nodeA].GetRepairer().Vouch(s.t.Context()))
				s.WaitUntilVoting()

				// The relay reaches too few of the vouched members for a majority without the holder.
				s.disconnect(func(m *testcluster.Message) bool {
					low, high := min(m.From, m.To), max(m.From, m.To)
					return high == holder && low != holder || high == relay && low > nodeB && low < holder
				})
				polls := s.Hold(testcluster.Requests("GetStatus", "MergeGossip").And(func(m *testcluster.Message) bool {
					return m.From == relay || m.To == relay
				}))
				others := s.disconnect(func(m *testcluster.Message) bool { return max(m.From, m.To) == relay && min(m.From, m.To) != first })
				holderLinks.Disable()
				relayLinks.Disable()
				_, err := s.tryRead(relay, key)
				require.Error(s.t, err)
				others.Disable()
				time.Sleep(500 * time.Millisecond)
				value, err := s.tryRead(relay, "o/hidden")
				require.Error(s.t, err, "both sides have answered the read with %q", value)

				polls.Release()
				time.Sleep(settleTime)
				require.False(s.t, new(s.getLocalEntry(nodeA, "o/hidden")).IsLive())
				s.requireExcluded(relay, holder)
			})
		})
	}
}
