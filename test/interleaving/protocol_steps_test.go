package interleaving

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

var errConditionFailed = errors.New("the condition does not hold")

// runProtocolScript runs steps on three nodes that hold the value "initial". They
// exchange no heartbeats, so a node learns another's clock only from the messages of
// the script, and no background task commits a tentative record.
func runProtocolScript(t *testing.T, steps func(s *script)) {
	t.Helper()
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "initial")
		s.heartbeats = s.Drop(testcluster.Requests("Query").And(isHeartbeat))
		time.Sleep(time.Second)
		steps(s)
	})
}

// requireOutcome ends a protocol script: all nodes converge to expected.
func (s *script) requireOutcome(expected string) {
	s.t.Helper()
	require.Equal(s.t, expected, s.getOutcome())
}

// getOutcome ends a protocol script, and returns the value to which all nodes converge.
func (s *script) getOutcome() string {
	s.t.Helper()
	s.heartbeats.Release()
	s.Heal()
	s.StartRepair()
	s.WaitUntilCollected()
	value, err := s.tryRead(nodeA, key)
	require.NoError(s.t, err)
	s.requireFinalValue(key, value)
	return value
}

// separateFromC cuts the link between member and C, and restores all others.
func (s *script) separateFromC(member int) {
	s.Heal()
	s.SetLink(member, nodeC, testcluster.Link{Cut: true})
	s.SetLink(nodeC, member, testcluster.Link{Cut: true})
}

// beginConditional prepares a write that may replace any of expected.
func (s *script) beginConditional(via int, expected ...string) (*quorum.ConditionalWrite, error) {
	return s.Nodes[via].GetCoordinator().BeginConditionalWrite(s.t.Context(), key, nil, quorum.Condition{
		Check: func(current *record.Record) error {
			if !slices.Contains(expected, cmp.Or(string(current.Metadata), absent)) {
				return errConditionFailed
			}
			return nil
		},
	})
}

// startConditional is startWrite for a write that may replace any of expected.
func (s *script) startConditional(via int, value string, expected ...string) <-chan error {
	result := make(chan error, 1)
	go func() {
		write, err := s.beginConditional(via, expected...)
		if err == nil {
			err = write.Commit(s.t.Context(), nil, []replica.Item{newItem(key, value)})
		}
		result <- err
	}()
	time.Sleep(startDelay)
	return result
}

// holdValue holds the first send of value by via to members. It does not affect
// write-backs, nor what is sent after the next step of the script.
func (s *script) holdValue(via int, value string, start func() <-chan error, members ...int) (*testcluster.Rule, <-chan error) {
	s.t.Helper()
	rule := s.Hold(testcluster.Requests("Apply").From(via).To(members...).And(func(m *testcluster.Message) bool {
		request := m.Request.(*replica.ApplyRequest)
		return !request.WriteBack && cmp.Or(string(request.Items[0].Metadata), absent) == value
	}))
	result := start()
	rule.Disable()
	require.NotEmpty(s.t, rule.GetMessages(), "%q was not sent", value)
	return rule, result
}

// holdPlain starts a plain write whose record does not yet reach members.
func (s *script) holdPlain(via int, value string, members ...int) (*testcluster.Rule, <-chan error) {
	s.t.Helper()
	return s.holdValue(via, value, func() <-chan error { return s.startWrite(via, key, value) }, members...)
}

// holdConditional is holdPlain for a write that may replace only expected.
func (s *script) holdConditional(via int, value, expected string, members ...int) (*testcluster.Rule, <-chan error) {
	s.t.Helper()
	return s.holdValue(via, value, func() <-chan error { return s.startConditional(via, value, expected) }, members...)
}

// release delivers what rule holds, and lets its sender finish or block.
func release(rule *testcluster.Rule) {
	rule.Release()
	time.Sleep(5 * startDelay)
}

// getNextVersion returns a version above all that any node has seen.
func (s *script) getNextVersion() record.Version {
	var highest uint64
	for _, node := range s.Nodes {
		highest = max(highest, node.GetStore().GetHeader().Clock)
	}
	return record.Version{Time: highest + 1, Writer: record.NewWriter(1, nodeC)}
}

// promise makes members promise a new version, as to a write that then fails.
func (s *script) promise(members ...int) {
	request := &replica.QueryRequest{
		Keys: []record.KeyVersion{{Key: key}}, Origin: s.Nodes[nodeC].GetView().CaptureOrigin(),
		Proposals: []replica.KeyProposal{{Proposal: replica.Proposal{Mode: replica.ModePrepare, Version: s.getNextVersion()}}},
	}
	for _, member := range members {
		_, err := s.Nodes[member].GetStore().Propose(s.t.Context(), request)
		assert.NoError(s.t, err)
	}
}

// applyDirectly stores item on member, as anti-entropy does.
func (s *script) applyDirectly(member int, item replica.Item) {
	node := s.Nodes[member]
	request := &replica.ApplyRequest{Origin: node.GetView().CaptureOrigin(), Items: []replica.Item{item}}
	_, err := node.GetStore().Apply(s.t.Context(), request)
	require.NoError(s.t, err)
}

// requireOneWinner requires that exactly one of two conditional writes on the initial
// value, "first" and "second", is acknowledged, and that it is the outcome.
func (s *script) requireOneWinner(first, second <-chan error) {
	s.t.Helper()
	winner, winnerError, loserError := "first", <-first, <-second
	if winnerError != nil {
		winner, winnerError, loserError = "second", loserError, winnerError
	}
	require.NoError(s.t, winnerError)
	require.ErrorIs(s.t, loserError, errConditionFailed)
	s.requireOutcome(winner)
}
