package interleaving

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// handedOffWrite is a plain write whose attempts a gateway sends to one node after another.
type handedOffWrite struct {
	*script
	value        string
	released     atomic.Pointer[quorum.SentWrite]
	attemptCount atomic.Int64
}

func (s *script) newHandedOffWrite(value string) *handedOffWrite {
	w := &handedOffWrite{script: s, value: value}
	w.released.Store(new(quorum.SentWrite))
	return w
}

// startAttempt is startWrite. Earlier attempts get no further release.
func (w *handedOffWrite) startAttempt(via int) <-chan error {
	result, number, previous := make(chan error, 1), w.attemptCount.Add(1), *w.released.Load()
	releaseVersion := func(sent quorum.SentWrite) error {
		if w.attemptCount.Load() != number {
			return quorum.ErrAbandoned
		}
		w.released.Store(&sent)
		return nil
	}
	go func() {
		write, err := w.Nodes[via].GetCoordinator().BeginWrite(w.t.Context(), []string{key}, nil)
		if err == nil {
			handoff := quorum.HandoffWrite{Write: write, Previous: previous, Release: releaseVersion}
			err = handoff.Commit(w.t.Context(), nil, []replica.Item{newItem(key, w.value)})
		}
		result <- err
	}()
	time.Sleep(startDelay)
	return result
}

// holdAttempt starts an attempt whose record does not yet reach members.
func (w *handedOffWrite) holdAttempt(via int, members ...int) (*testcluster.Rule, <-chan error) {
	return w.holdValue(via, w.value, func() <-chan error { return w.startAttempt(via) }, members...)
}

func TestHandoffDoesNotRepeatAnOverwrittenWrite(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		write := s.newHandedOffWrite("first")
		require.NoError(s.t, <-write.startAttempt(nodeA)) // The gateway does not get this response.
		s.requireRead(nodeC, key, "first")
		s.write(nodeC, key, "second")
		require.NoError(s.t, <-write.startAttempt(nodeB))
		s.requireOutcome("second")
	})
}

func TestHandoffDoesNotRepeatAWriteThatAConditionalOneReplaced(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		write := s.newHandedOffWrite("first")
		require.NoError(s.t, <-write.startAttempt(nodeA))
		require.NoError(s.t, <-s.startConditional(nodeC, "second", "first"))
		require.NoError(s.t, <-write.startAttempt(nodeB))
		s.requireOutcome("second")
	})
}

func TestHandoffStoresAWriteThatReachedNoMajority(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		write := s.newHandedOffWrite("first")
		held, firstResult := write.holdAttempt(nodeA, nodeA, nodeB, nodeC)
		require.NoError(s.t, <-s.startConditional(nodeC, "skips the first attempt", "initial"))
		require.NoError(s.t, <-write.startAttempt(nodeB))
		s.requireRead(nodeC, key, "first")
		s.write(nodeC, key, "second")
		release(held)
		<-firstResult
		s.requireOutcome("second")
	})
}

func TestAttemptWithoutAReleaseSendsNothing(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		write := s.newHandedOffWrite("abandoned")
		held := s.Hold(testcluster.Replies("Query").And(func(m *testcluster.Message) bool { return !isHeartbeat(m) }))
		result := write.startAttempt(nodeA)
		write.attemptCount.Add(1) // The gateway leaves A, and its client gives up.
		release(held)
		require.ErrorIs(s.t, <-result, quorum.ErrAbandoned)
		s.requireOutcome("initial")
	})
}

// The first attempt takes effect after the second has been released, so the third must recognize the first's version.
func TestSecondHandoffRecognizesTheFirstAttempt(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		write := s.newHandedOffWrite("first")
		firstHeld, firstResult := write.holdAttempt(nodeA, nodeB, nodeC)
		s.Partition(nodeA)
		secondHeld, secondResult := write.holdAttempt(nodeB, nodeB, nodeC)
		s.separateFromC(nodeB)
		require.NoError(s.t, <-s.startConditional(nodeC, "second", "first"))
		s.Heal()
		require.NoError(s.t, <-write.startAttempt(nodeC))
		release(firstHeld)
		release(secondHeld)
		<-firstResult
		<-secondResult
		s.requireOutcome("second")
	})
}

// Each check of the client is a gateway's release. A conditional write that has none may still be resent.
func TestConditionalWriteThatIsNeverSentNeedsNoRelease(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.writeOnly(nodeA, key, "other", nodeA)
		s.separateFromC(nodeA)
		s.promise(nodeB)
		write, err := s.beginConditional(nodeA, "initial")
		require.NoError(s.t, err)
		checkCount, retryCount := 0, s.Nodes[nodeA].GetCoordinator().GetMetrics().Retries
		write.IsDisconnected = func() bool { checkCount++; return false }
		require.ErrorIs(s.t, write.Commit(s.t.Context(), nil, []replica.Item{newItem(key, "refused")}), errConditionFailed)
		require.Greater(s.t, s.Nodes[nodeA].GetCoordinator().GetMetrics().Retries, retryCount)
		require.Zero(s.t, checkCount)
		s.requireOutcome("other")
	})
}

func TestHandoffDoesNotReviveAPurgedObject(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		write := s.newHandedOffWrite("first")
		require.NoError(s.t, <-write.startAttempt(nodeA))
		s.write(nodeC, key, absent)
		s.StartRepair()
		s.waitUntilPurged(nodeA, nodeB, nodeC)
		require.ErrorIs(s.t, <-write.startAttempt(nodeB), quorum.ErrNoQuorum)
		s.requireFinalValue(key, absent)
	})
}
