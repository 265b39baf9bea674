package interleaving

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/cluster"
	"plenum/internal/membership"
	"plenum/internal/repair"
	"plenum/internal/testcluster"
)

// runMembershipScript runs steps on size members that hold the value "initial", and on spare nodes up to seven. Repair runs,
// but anti-entropy only with passInterval, so that it need not do the work of a transfer.
func runMembershipScript(t *testing.T, size int, passInterval time.Duration, steps func(s *script)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &script{t: t, Cluster: testcluster.New(t, testcluster.Options{
			Size: size, SpareCount: 7 - size,
			ConfigureRepair: func(options *repair.Options) {
				options.TombstoneGrace, options.PassInterval = 100*time.Millisecond, passInterval
			},
		})}
		s.write(nodeA, key, "initial")
		time.Sleep(collectionTime)
		steps(s)
	})
}

func (s *script) removeMembers(via int, members ...int) {
	s.t.Helper()
	for _, member := range members {
		s.RemoveMember(s.Nodes[via], s.Nodes[member])
	}
	s.WaitUntilChanged()
}

func (s *script) addMembers(via, count int) {
	s.t.Helper()
	for range count {
		s.AddMember(s.Nodes[via]).Start()
	}
	s.WaitUntilChanged()
}

// requireMembers waits until exactly those members vote and are equal, and requires that each reads expected.
func (s *script) requireMembers(expected string, members ...int) {
	s.t.Helper()
	s.WaitUntilChanged()
	s.WaitUntilCollected()
	time.Sleep(collectionTime)
	require.Equal(s.t, members, slices.Collect(s.GetMembership().OldVoters.All()))
	for _, member := range members {
		s.requireRead(member, key, expected)
	}
}

func TestRemovalOfDeadMemberResumesCollection(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		s.Nodes[nodeC].Kill()
		s.write(nodeA, key, absent)
		time.Sleep(settleTime)
		require.EqualValues(s.t, 1, s.Nodes[nodeA].GetStatus().TombstoneCount)
		s.removeMembers(nodeA, nodeC)
		s.requireMembers(absent, nodeA, nodeB)

		// Its index goes to another member, whose node is not needed here.
		removedDisk, removedIdentity := s.Nodes[nodeC].CopyDisk(), s.Nodes[nodeC].Identity
		for _, isIndexReused := range []bool{false, true} {
			if isIndexReused {
				s.addMembers(nodeA, 1)
				s.Nodes[nodeC].Reinstall(removedIdentity)
				s.Nodes[nodeC].RestoreDisk(removedDisk)
			}
			before := s.Nodes[nodeA].GetStatus().Digest
			s.Nodes[nodeC].Start()
			require.Error(s.t, <-s.startWrite(nodeC, key, "removed"))
			time.Sleep(settleTime)
			require.True(s.t, s.Nodes[nodeC].GetView().IsRemoved())
			require.False(s.t, s.Nodes[nodeC].IsVoting())
			require.Equal(s.t, before, s.Nodes[nodeA].GetStatus().Digest)
			s.requireRead(nodeA, key, absent)
			s.requireReadOrRefusal(key, absent, nodeC)
		}
	})
}

func TestRemovalThatLeavesNoWorkingMajorityIsRefused(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		changer := s.Nodes[nodeA].GetChanger()
		s.Nodes[nodeC].Kill()
		time.Sleep(collectionTime)
		err := changer.Remove(s.t.Context(), "node01")
		require.ErrorIs(s.t, err, membership.ErrRefused)
		require.ErrorContains(s.t, err, "1 of the 2 remaining members vote, and a majority is 2 (not voting: node02)")
		require.ErrorContains(s.t, changer.Remove(s.t.Context(), "node09"), "the members are node00, node01, node02")
		require.Zero(s.t, s.GetMembership().Number)

		s.removeMembers(nodeA, nodeC, nodeB)
		require.ErrorContains(s.t, changer.Remove(s.t.Context(), "node00"), "the last voting member")
		s.requireMembers("initial", nodeA)
	})
}

func TestEveryFirstMemberCanBeReplaced(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		s.addMembers(nodeA, 3)
		s.removeMembers(nodeD, nodeB, nodeC)
		// The file of A names only members that are gone.
		s.Nodes[nodeB].Kill()
		s.Nodes[nodeC].Kill()
		s.Nodes[nodeA].WipeDisk()
		s.Nodes[nodeA].LosePower()
		s.Nodes[nodeA].Start()
		s.requireMembers("initial", nodeA, nodeD, nodeE, 5)
		s.removeMembers(nodeA, nodeA)
		s.addMembers(nodeD, 2)
		s.requireMembers("initial", nodeA, nodeB, nodeD, nodeE, 5)
	})
}

func TestMemberThatIsNeverStartedCostsNoTolerance(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		added := s.AddMember(s.Nodes[nodeA])
		s.Nodes[nodeC].Kill()
		time.Sleep(settleTime)
		s.write(nodeA, key, "later")
		changes := s.Nodes[nodeB].GetChanger().ListChanges(s.t.Context())
		require.Len(s.t, changes, 1)
		require.Contains(s.t, changes[0].Step, "It does not run")
		require.Equal(s.t, "plenum member remove "+added.Name, changes[0].AbortCommand)
		s.removeMembers(nodeB, nodeD)
		s.Nodes[nodeC].Start()
		s.requireMembers("later", nodeA, nodeB, nodeC)
	})
}

// forEachMembership runs interrupt once at each membership of the change that begin starts, and then finish.
func forEachMembership(t *testing.T, size, stepCount int, begin, interrupt, finish func(s *script)) {
	for number := range uint32(stepCount) {
		t.Run("", func(t *testing.T) {
			runMembershipScript(t, size, time.Second, func(s *script) {
				begin(s)
				s.WaitUntil("the change reaches the step", func() bool { return s.GetMembership().Number > number })
				require.Equal(s.t, number+1, s.GetMembership().Number)
				interrupt(s)
				finish(s)
			})
		})
	}
}

func (s *script) rebootRunningNodes() {
	running := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *testcluster.Node) bool { return !node.IsRunning() })
	for _, node := range running {
		node.LosePower()
	}
	for _, node := range running {
		node.Start()
	}
}

func (s *script) beginRemovalOfD()     { s.RemoveMember(s.Nodes[nodeA], s.Nodes[nodeD]) }
func (s *script) beginAdditionOfD()    { s.AddMember(s.Nodes[nodeA]).Start() }
func (s *script) requireThreeMembers() { s.requireMembers("initial", nodeA, nodeB, nodeC) }
func (s *script) requireFourMembers()  { s.requireMembers("initial", nodeA, nodeB, nodeC, nodeD) }

func TestRemovalContinuesAfterPowerLoss(t *testing.T) {
	forEachMembership(t, 4, 5, (*script).beginRemovalOfD, (*script).rebootRunningNodes, (*script).requireThreeMembers)
}

func TestAdditionContinuesAfterPowerLoss(t *testing.T) {
	forEachMembership(t, 3, 4, (*script).beginAdditionOfD, (*script).rebootRunningNodes, (*script).requireFourMembers)
}

func TestRemovalCanBeAborted(t *testing.T) {
	keep := func(s *script) { require.NoError(s.t, s.Nodes[nodeB].GetChanger().Keep(s.t.Context(), "node03")) }
	forEachMembership(t, 4, 4, (*script).beginRemovalOfD, keep, (*script).requireFourMembers)
}

func TestAdditionOfMemberThatDiesCanBeAborted(t *testing.T) {
	forEachMembership(t, 3, 4, (*script).beginAdditionOfD, func(s *script) {
		s.Nodes[nodeD].Kill()
		s.removeMembers(nodeB, nodeD)
	}, (*script).requireThreeMembers)
}

func TestConcurrentOperatorsAgree(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		s.SetAllLinks(testcluster.Link{Delay: 10 * time.Millisecond})
		var operators sync.WaitGroup
		var indexes [3]int
		for via, name := range []string{"x", "y", "z"} {
			operators.Go(func() {
				index, id, err := s.Nodes[via].GetChanger().Add(s.t.Context(), name, name+":9100")
				if indexes[via] = index; assert.NoError(s.t, err) {
					time.Sleep(time.Duration(via) * time.Second)
					s.Nodes[index].Reinstall(testcluster.Identity{Name: name, ID: id})
					s.Nodes[index].Start()
				}
			})
		}
		operators.Wait()
		require.Equal(s.t, cluster.NewSet(nodeD, nodeE, 5), cluster.NewSet(indexes[:]...))
		s.requireMembers("initial", nodeA, nodeB, nodeC, nodeD, nodeE, 5)
	})
}

// The first members return to images from before the change, and resume while the added one is off.
func TestMembersOfDiscardedHistoryAreNotAdopted(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		images := []testcluster.Disk{s.Nodes[nodeA].CopyDisk(), s.Nodes[nodeB].CopyDisk(), s.Nodes[nodeC].CopyDisk()}
		s.addMembers(nodeA, 1)
		s.write(nodeA, key, "discarded")
		time.Sleep(collectionTime)
		for _, node := range s.Nodes[:4] {
			node.Kill()
		}
		for member, image := range images {
			s.rebootFrom(member, image)
		}
		s.WaitUntil("the restored members vote", func() bool {
			return s.Nodes[nodeA].IsVoting() && s.Nodes[nodeB].IsVoting() && s.Nodes[nodeC].IsVoting()
		})
		s.Nodes[nodeD].Start()
		s.Nodes[nodeC].WipeDisk()
		s.Nodes[nodeC].LosePower()
		s.Nodes[nodeC].Start()
		time.Sleep(settleTime)
		for _, node := range s.Nodes[:3] {
			require.Nil(s.t, node.GetStore().GetMembership())
			require.True(s.t, node.IsVoting(), s.DescribeNodes())
			s.requireRead(node.Member, key, "initial")
		}
		_, err := s.tryRead(nodeD, key)
		require.Error(s.t, err)
	})
}

func TestHistoryResetLeavesOutMembersThatAreGone(t *testing.T) {
	runMembershipScript(t, 3, time.Second, func(s *script) {
		s.addMembers(nodeA, 1)
		backup := s.Nodes[nodeD].CopyDisk()
		s.write(nodeA, key, "discarded")
		s.removeMembers(nodeA, nodeC)
		for _, node := range s.Nodes[:4] {
			node.Kill()
		}
		s.Nodes[nodeD].RestoreDisk(backup)
		s.Nodes[nodeD].LosePower() // The witness has the later members.
		id := s.Nodes[nodeD].ResetHistory("node02")
		s.Nodes[nodeB].WipeDisk()
		for _, member := range []int{nodeA, nodeB} {
			s.Nodes[member].JoinHistory(id)
			s.Nodes[member].Start()
		}
		s.Nodes[nodeD].Start()
		s.requireMembers("initial", nodeA, nodeB, nodeD)
		s.addMembers(nodeA, 1)
		s.requireFourMembers()
	})
}

// The file of A names only itself, so with an empty disk it forms a cluster while it is cut off.
func TestClusterOfTheFirstMemberYieldsToThePresentMembers(t *testing.T) {
	runMembershipScript(t, 1, time.Second, func(s *script) {
		s.addMembers(nodeA, 2)
		s.Partition(nodeA)
		s.Nodes[nodeA].WipeDisk()
		s.Nodes[nodeA].LosePower()
		s.Nodes[nodeA].Start()
		s.WaitUntil("A votes", s.Nodes[nodeA].IsVoting)
		s.Heal()
		time.Sleep(collectionTime)
		for range 100 {
			s.requireReadOrRefusal(key, "initial", nodeA)
			s.requireRead(nodeB, key, "initial")
			time.Sleep(time.Second / 2)
		}
		id := s.Nodes[nodeB].GetHistoryID()
		require.Equal(s.t, "plenum history join "+id.String(), s.Nodes[nodeA].GetRepairer().GetReport().NextCommand)
		s.Nodes[nodeA].JoinHistory(id)
		s.Nodes[nodeA].Start()
		s.requireThreeMembers()
	})
}

func TestLossIsAcceptedAtEachStepOfAnAddition(t *testing.T) {
	forEachMembership(t, 3, 4, (*script).beginAdditionOfD, func(s *script) {
		s.WaitUntil("the peers have the checkpoints", func() bool { return s.Nodes[nodeC].GetStore().GetMembership() != nil })
		for _, member := range []int{nodeA, nodeB, nodeD} {
			s.Nodes[member].WipeDisk()
			s.Nodes[member].Start()
		}
		s.WaitUntil("C asks to accept the loss", func() bool {
			return s.Nodes[nodeA].GetRepairer().GetReport().NextCommand == "plenum vouch --accept-loss"
		})
		require.NoError(s.t, s.Nodes[nodeC].GetRepairer().AcceptLoss(s.t.Context()))
		s.WaitUntil("all members vote", func() bool {
			if added := s.Nodes[nodeD]; strings.HasPrefix(added.GetRepairer().GetReport().NextCommand, "plenum history join") {
				added.JoinHistory(s.Nodes[nodeC].GetHistoryID())
				added.Start()
			}
			return s.IsConverged()
		})
	}, (*script).requireFourMembers)
}
