package interleaving

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/recovery"
	"plenum/internal/repair"
	"plenum/internal/testcluster"
)

// runScriptWithRollbackLimit is runScript with that value of cluster.max_unseen_rollbacks.
func runScriptWithRollbackLimit(t *testing.T, size, maxUnseenRollbacks int, steps func(s *script)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		steps(&script{t: t, Cluster: testcluster.New(t, testcluster.Options{
			Size: size, ManualRepair: true, ConfigureRepair: func(options *repair.Options) {
				options.TombstoneGrace, options.MaxUnseenRollbacks = 100*time.Millisecond, &maxUnseenRollbacks
			},
		})})
	})
}

// listMembers returns the indexes from start to before end.
func listMembers(start, end int) (members []int) {
	for member := start; member < end; member++ {
		members = append(members, member)
	}
	return members
}

func (s *script) requireNoVoters(members ...int) {
	s.t.Helper()
	for _, member := range members {
		require.False(s.t, s.Nodes[member].IsVoting(), "node %d votes", member)
		_, err := s.tryRead(member, key)
		require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
	}
}

// The last majority acknowledges a write. After a power cut only the first nodes return, and
// as many holders among them as the limit allows have old disks that no one recognizes.
func TestSmallestResumeQuorumServesAndOneFewerRefuses(t *testing.T) {
	t.Parallel()
	// The rows are the cluster sizes 1 to 7, and the columns the limits 0 to 3.
	for index, quorumSizes := range [][]int{{1, 1, 1, 1}, {2, 2, 2, 2}, {2, 3, 3, 3}, {3, 3, 4, 4}, {3, 4, 5, 5}, {4, 4, 5, 6}, {4, 5, 6, 7}} {
		for limit, quorumSize := range quorumSizes {
			t.Run(fmt.Sprintf("N=%d,limit=%d", index+1, limit), func(t *testing.T) {
				t.Parallel()
				runScriptWithRollbackLimit(t, index+1, limit, func(s *script) { s.checkResumeQuorum(quorumSize, limit) })
			})
		}
	}
}

func (s *script) checkResumeQuorum(quorumSize, limit int) {
	size := len(s.Nodes)
	holders, oldDisks := listMembers(size-size/2-1, size), map[int]testcluster.Disk{}
	for _, member := range holders[:min(limit, size/2)] {
		oldDisks[member] = s.Nodes[member].CopyDisk()
	}
	s.writeOnly(size-1, key, "value", holders...)
	for member, node := range s.Nodes {
		if disk, isOld := oldDisks[member]; isOld {
			node.RestoreDisk(disk)
		}
		node.LosePower()
	}
	for _, node := range s.Nodes[:quorumSize-1] {
		node.Start()
		node.StartRepair()
	}
	time.Sleep(settleTime)
	s.requireNoVoters(listMembers(0, quorumSize-1)...)

	s.Nodes[quorumSize-1].Start()
	s.Nodes[quorumSize-1].StartRepair()
	if quorumSize < size {
		time.Sleep(recovery.AbsentMemberTimeout - time.Second)
		require.False(s.t, slices.ContainsFunc(s.Nodes, (*testcluster.Node).IsVoting), "a node votes without waiting for the absent ones")
		report := s.Nodes[0].GetRepairer().GetReport()
		require.Contains(s.t, report.NextAction, "resumes by itself")
		require.Empty(s.t, report.NextCommand)
	}
	time.Sleep(3 * time.Second)
	for member := range quorumSize {
		require.True(s.t, s.Nodes[member].IsVoting(), "node %d", member)
		s.requireRead(member, key, "value")
	}
	s.write(0, key, "later")
	for _, node := range s.Nodes[quorumSize:] {
		node.Start()
	}
	s.requireFinalValue(key, "later")
}

// holdCertification makes member seem to lag: neither a pass over it nor a listing of its last changes ends.
func (s *script) holdCertification(member int) *testcluster.Rule {
	return s.Hold(testcluster.Requests("Summarize", "Scan").To(member))
}

func TestSlowMemberDelaysTheResumptionOnlyBriefly(t *testing.T) {
	t.Parallel()
	runScript(t, 7, func(s *script) {
		s.write(nodeA, key, "value")
		s.rebootAll()
		held := s.holdCertification(nodeD)
		s.StartRepair()
		time.Sleep(recovery.SlowMemberTimeout - time.Second)
		require.False(s.t, s.Nodes[nodeA].IsVoting(), "it has not waited for the slow member")
		time.Sleep(2 * time.Second)
		for member := range s.Nodes {
			s.requireRead(member, key, "value")
		}
		held.Release()
		s.requireFinalValue(key, "value")
	})
}

// The two slow members are the only ones left that hold the write.
func TestResumptionWaitsForOneOfTwoSlowMembers(t *testing.T) {
	t.Parallel()
	runScript(t, 7, func(s *script) {
		diskA, diskB := s.Nodes[nodeA].CopyDisk(), s.Nodes[nodeB].CopyDisk()
		s.writeOnly(nodeC, key, "value", nodeA, nodeB, nodeC, nodeD)
		s.Nodes[nodeA].RestoreDisk(diskA)
		s.Nodes[nodeB].RestoreDisk(diskB)
		s.rebootAll()
		first, second := s.holdCertification(nodeC), s.holdCertification(nodeD)
		s.StartRepair()
		time.Sleep(2 * recovery.SlowMemberTimeout)
		s.requireNoVoters(nodeA, nodeB, nodeE, 5, 6)
		second.Release()
		time.Sleep(2 * time.Second)
		s.requireRead(nodeE, key, "value")
		first.Release()
		s.requireFinalValue(key, "value")
	})
}

func TestMemberOfAnotherHistoryBlocksTheResumption(t *testing.T) {
	t.Parallel()
	runScript(t, 7, func(s *script) {
		s.write(nodeA, key, "discarded")
		for _, node := range s.Nodes {
			node.LosePower()
		}
		s.Nodes[6].ResetHistory()
		for _, node := range s.Nodes {
			node.Start()
		}
		s.StartRepair()
		time.Sleep(time.Second)
		s.Nodes[6].Kill()
		time.Sleep(settleTime)
		s.requireNoVoters(listMembers(0, 6)...)
	})
}

// Three of seven nodes stop, and D reboots. In the second run, D and those three have just acknowledged a write, and D returns
// with the disk from before it. A, B and C receive no message about that write, and D has the same disk in both
// runs. So whatever lets the four resume in the first run makes them return the overwritten value in the second.
func TestRebootBesideThreeDeadNodesCannotBeToldFromARollback(t *testing.T) {
	t.Parallel()
	runFaults := func(s *script, isRolledBack bool) {
		s.write(nodeA, key, "old")
		s.Partition(nodeA, nodeB, nodeC)
		disk := s.Nodes[nodeD].CopyDisk()
		if isRolledBack {
			s.write(nodeE, key, "new")
		}
		for _, node := range s.Nodes[nodeE:] {
			node.Kill()
		}
		s.Heal()
		s.rebootFrom(nodeD, disk)
		s.StartRepair()
		time.Sleep(settleTime)
	}
	for isRolledBack, acknowledged := range map[bool]string{false: "old", true: "new"} {
		runScript(t, 7, func(s *script) {
			runFaults(s, isRolledBack)
			s.requireNoVoters(nodeD)
			require.Equal(s.t, "plenum vouch", s.Nodes[nodeD].GetRepairer().GetReport().NextCommand)
			for _, node := range s.Nodes[nodeE:] {
				node.Start()
			}
			s.requireFinalValue(key, acknowledged)
		})
		// An operator who trusts the disks gets the same answer in both runs.
		runScriptWithRollbackLimit(t, 7, 0, func(s *script) {
			runFaults(s, isRolledBack)
			s.requireRead(nodeA, key, "old")
		})
	}
}
