package interleaving

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// B stores a conditional write and is cut off. The write then loses against another one.
func TestAvailableReadOmitsARefusedWrite(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, refused := s.holdConditional(nodeA, "refused", "initial", nodeA, nodeC)
		s.Partition(nodeB)
		require.NoError(s.t, <-s.startConditional(nodeC, "winner", "initial"))
		release(held)
		require.ErrorIs(s.t, <-refused, errConditionFailed)

		values := make([]quorum.Value, 1)
		possiblyStale, err := s.Nodes[nodeB].GetCoordinator().Read(s.t.Context(), quorum.ConsistencyAvailable, []string{key}, values)
		require.NoError(s.t, err)
		require.True(s.t, possiblyStale)
		require.NotEqual(s.t, "refused", string(values[0].Metadata))
		s.requireOutcome("winner")
	})
}

// B receives the same messages as in TestAvailableReadOmitsARefusedWrite, but the write is acknowledged.
func TestAvailableReadServesAConditionalWriteWhoseOutcomeItMissed(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, acknowledged := s.holdConditional(nodeA, "acknowledged", "initial", nodeA, nodeC)
		s.Partition(nodeB)
		release(held)
		require.NoError(s.t, <-acknowledged)

		values := make([]quorum.Value, 1)
		_, err := s.Nodes[nodeB].GetCoordinator().Read(s.t.Context(), quorum.ConsistencyAvailable, []string{key}, values)
		require.NoError(s.t, err)
		require.Contains(s.t, []string{"initial", "acknowledged"}, string(values[0].Metadata))
		s.requireOutcome("acknowledged")
	})
}

// tryAvailableRead requires that the result is possibly stale, and that its body belongs to its record.
func (s *script) tryAvailableRead(via int) (string, error) {
	s.t.Helper()
	coordinator, values := s.Nodes[via].GetCoordinator(), make([]quorum.Value, 1)
	possiblyStale, err := coordinator.Read(s.t.Context(), quorum.ConsistencyAvailable, []string{key}, values)
	if err != nil || !values[0].IsLive() {
		return absent, err
	}
	require.True(s.t, possiblyStale)
	body, err := coordinator.OpenBody(s.t.Context(), &values[0], 0, values[0].Size)
	if err != nil {
		return "", err
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	require.Equal(s.t, encodeValue(string(values[0].Metadata)), content)
	return string(values[0].Metadata), err
}

// requireAvailableValue checks a read and a listing.
func (s *script) requireAvailableValue(via int, expected string) {
	s.t.Helper()
	actual, err := s.tryAvailableRead(via)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, actual)
	page, err := s.Nodes[via].GetCoordinator().List(s.t.Context(), quorum.ConsistencyAvailable, quorum.ListOptions{Prefix: "o/", Limit: 10})
	require.NoError(s.t, err)
	if expected == absent {
		require.Empty(s.t, page.Records)
	} else {
		require.Len(s.t, page.Records, 1)
		require.Equal(s.t, expected, string(page.Records[0].Metadata))
	}
}

// refuseAfterStoringOnB leaves B cut off with a conditional write of value that was refused.
func (s *script) refuseAfterStoringOnB(value, expected string) {
	held, refused := s.holdConditional(nodeA, value, expected, nodeA, nodeC)
	s.Partition(nodeB)
	require.NoError(s.t, <-s.startConditional(nodeC, "winner", expected))
	release(held)
	require.ErrorIs(s.t, <-refused, errConditionFailed)
}

func TestAvailableModeServesThePredecessorOfARefusedWrite(t *testing.T) {
	for name, values := range map[string][2]string{"overwrite": {"initial", "refused"}, "delete": {"initial", absent}, "create": {absent, "refused"}} {
		t.Run(name, func(t *testing.T) {
			runProtocolScript(t, func(s *script) {
				s.write(nodeA, key, values[0])
				s.refuseAfterStoringOnB(values[1], values[0])
				s.requireAvailableValue(nodeB, values[0])
				s.requireOutcome("winner")
			})
		})
	}
}

func TestAvailableModeOmitsARefusedWriteAfterARestart(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.refuseAfterStoringOnB("refused", "initial")
		s.Nodes[nodeB].Restart()
		s.Partition(nodeB)
		require.True(s.t, s.Nodes[nodeB].IsVoting())
		_, err := s.tryAvailableRead(nodeB)
		require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
		s.requireOutcome("winner")
	})
}

// A and B of five nodes are cut off. A learns of the refused write from B's reply, and then from a copy of B's record.
func TestRefusedWriteStaysProvisionalOnItsWayToAnotherNode(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.write(nodeC, key, "initial")
		held, refused := s.holdConditional(nodeC, "refused", "initial", nodeA, nodeC, nodeD, nodeE)
		s.Partition(nodeA, nodeB)
		require.NoError(s.t, <-s.startConditional(nodeD, "winner", "initial"))
		dropped := s.Drop(testcluster.Requests("Apply").To(nodeA))
		release(held)
		dropped.Release()
		require.ErrorIs(s.t, <-refused, errConditionFailed)
		require.Equal(s.t, "initial", string(s.getLocalEntry(nodeA, key).Metadata))
		s.requireAvailableValue(nodeA, "initial")

		fetched, err := s.Nodes[nodeA].GetView().Replicas[nodeB].Fetch(s.t.Context(), &replica.FetchRequest{Keys: []string{key}})
		require.NoError(s.t, err)
		request := &replica.ApplyRequest{Origin: s.Nodes[nodeA].GetView().CaptureOrigin(), Background: true, Items: fetched.Items}
		_, err = s.Nodes[nodeA].GetStore().Apply(s.t.Context(), request)
		require.NoError(s.t, err)
		require.Equal(s.t, "refused", string(s.getLocalEntry(nodeA, key).Metadata))
		s.requireAvailableValue(nodeA, "initial")
		s.requireFinalValue(key, "winner")
	})
}

func TestAvailableModeServesAConditionalWriteOnceItIsKnownToBeCommitted(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "initial")
		require.NoError(s.t, <-s.startConditional(nodeA, "acknowledged", "initial"))
		s.Nodes[nodeC].Restart()
		time.Sleep(2 * time.Second)
		for member, node := range s.Nodes {
			remaining, _, err := node.GetStore().ListProvisional(record.AllVersions, 1)
			require.NoError(s.t, err)
			require.Empty(s.t, remaining, "node %d", member)
			node.Restart()
			s.Partition(member)
			s.requireAvailableValue(member, "acknowledged")
			s.Heal()
		}
	})
}

// A CompleteMultipartUpload is such a write. It has the lineage of a plain one.
func TestAvailableModeOmitsARefusedCheckedWrite(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		condition := quorum.Condition{Check: func(current *record.Record) error {
			if string(current.Metadata) != "initial" {
				return errConditionFailed
			}
			return nil
		}}
		held, refused := s.holdValue(nodeA, "refused", func() <-chan error {
			result := make(chan error, 1)
			write, err := s.Nodes[nodeA].GetCoordinator().BeginWrite(s.t.Context(), []string{key}, nil)
			require.NoError(s.t, err)
			checked := quorum.CheckedWrite{Write: write, Condition: condition}
			go func() { result <- checked.Commit(s.t.Context(), nil, []replica.Item{newItem(key, "refused")}) }()
			time.Sleep(startDelay)
			return result
		}, nodeA, nodeC)
		s.Partition(nodeB)
		require.NoError(s.t, <-s.startConditional(nodeC, "winner", "initial"))
		release(held)
		require.ErrorIs(s.t, <-refused, errConditionFailed)
		s.requireAvailableValue(nodeB, "initial")
		s.requireOutcome("winner")
	})
}

// A read through C finds the write on B, and reproposes it after its write-back is denied.
func TestWriteBackOfARefusedWriteIsProvisional(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, refused := s.holdConditional(nodeA, "refused", "initial", nodeA, nodeC)
		s.promise(nodeA, nodeC)
		s.separateFromC(nodeA)
		// Only C stores the reproposal.
		delayed := s.Hold(testcluster.Requests("Apply").From(nodeC).To(nodeB))
		readResult := make(chan error, 1)
		go func() {
			_, err := s.tryRead(nodeC, key)
			readResult <- err
		}()
		time.Sleep(startDelay)
		require.Equal(s.t, "refused", string(s.getLocalEntry(nodeC, key).Metadata))
		s.Partition(nodeC)
		s.requireAvailableValue(nodeC, "initial")
		s.Heal()
		release(delayed)
		release(held)
		<-refused
		<-readResult
	})
}

func TestReclaimedPredecessorGivesAnErrorAndNoDamage(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.refuseAfterStoringOnB("refused", "initial")
		for round := 0; ; round++ {
			require.Less(s.t, round, 1000, "the body is never reclaimed")
			value, err := s.tryAvailableRead(nodeB)
			if err != nil {
				require.ErrorIs(s.t, err, quorum.ErrBodyGone)
				break
			}
			require.Equal(s.t, "initial", value)
			filler := newItem("o/other", "filler")
			filler.Version = s.getNextVersion()
			s.applyDirectly(nodeB, filler)
			time.Sleep(time.Second)
		}
		require.Zero(s.t, s.Nodes[nodeB].GetStatus().DamagedCount)
		s.requireOutcome("winner")
	})
}

// A peer's request is decoded in place, and its buffer is reused after the call.
func TestPredecessorSharesNoMemoryWithItsRequest(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		plain, conditional := newItem(key, "plain"), newItem(key, "conditional")
		plain.Version = s.getNextVersion()
		conditional.Version, conditional.Provisional = record.Version{Time: plain.Version.Time + 1, Writer: plain.Version.Writer}, true
		node := s.Nodes[nodeB]
		_, err := node.GetStore().Apply(s.t.Context(), &replica.ApplyRequest{Origin: node.GetView().CaptureOrigin(), Items: []replica.Item{plain, conditional}})
		require.NoError(s.t, err)
		clear(plain.Metadata)
		s.Partition(nodeB)
		s.requireAvailableValue(nodeB, "plain")
	})
}

// The collector on A sends the tombstone of an undecided conditional delete to B. B is then cut off, and the delete loses.
func TestRefusedDeleteStaysProvisionalWhenTheCollectorSendsIt(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.write(nodeC, key, "initial")
		s.Nodes[nodeA].StartRepair()
		time.Sleep(10 * time.Second)
		held, refused := s.holdConditional(nodeA, absent, "initial", nodeB, nodeC, nodeD, nodeE)
		dropped := s.Drop(testcluster.Requests("Apply").From(nodeA).To(nodeC, nodeD, nodeE))
		s.WaitUntil("B has the tombstone", func() bool { return s.getLocalEntry(nodeB, key).Tombstone })
		s.Partition(nodeB)
		separated := s.Drop(testcluster.Requests().From(nodeD).To(nodeA))
		require.NoError(s.t, <-s.startConditional(nodeD, "winner", "initial"))
		separated.Release()
		dropped.Release()
		release(held)
		require.ErrorIs(s.t, <-refused, errConditionFailed)
		s.requireAvailableValue(nodeB, "initial")
		s.requireFinalValue(key, "winner")
	})
}
