package interleaving

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// In these scripts B is often the only node that both A and C reach.

func TestPromiseSurvivesRestart(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.separateFromC(nodeA)
		heldFirst, first := s.holdConditional(nodeA, "first", "initial", nodeB)
		heldSecond, second := s.holdConditional(nodeC, "second", "initial", nodeB)
		s.Nodes[nodeB].Restart()
		release(heldFirst)
		release(heldSecond)
		s.requireOneWinner(first, second)
	})
}

func TestPrepareWaitsForTheVoteThatIsBeingSynced(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.separateFromC(nodeA)
		synced := make(chan struct{})
		s.Nodes[nodeB].SetDiskHook(func(operation errorfs.Op) error {
			if testcluster.IsLogSync(operation) {
				<-synced
			}
			return nil
		})
		first := s.startConditional(nodeA, "first", "initial")
		second := s.startConditional(nodeC, "second", "initial")
		s.requireRead(nodeC, "o/other", absent)
		close(synced)
		s.requireOneWinner(first, second)
	})
}

// B has a record whose proposal it never saw, and which is above the prepare of C.
func TestConditionalWriteIsSentAboveItsBase(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		base := newItem(key, "base")
		base.Version = s.getNextVersion()
		base.Version.Time += uint64(time.Second.Microseconds())
		s.applyDirectly(nodeA, base)
		s.applyDirectly(nodeB, base)
		require.NoError(s.t, <-s.startConditional(nodeC, "conditional", "initial", "base"))
		s.requireOutcome("conditional")
	})
}

// A conditional write on the initial value is acknowledged, so the plain write with
// the lower version can only have followed it, whichever record arrives first.
func TestPlainWriteIsNotLostUnderAConditionalOne(t *testing.T) {
	for name, isPlainFirst := range map[string]bool{"plain first": true, "conditional first": false} {
		t.Run(name, func(t *testing.T) {
			runProtocolScript(t, func(s *script) {
				heldPlain, plain := s.holdPlain(nodeA, "plain", nodeA, nodeB, nodeC)
				heldConditional, conditional := s.holdConditional(nodeC, "conditional", "initial", nodeA, nodeB, nodeC)
				rules := []*testcluster.Rule{heldConditional, heldPlain}
				if isPlainFirst {
					slices.Reverse(rules)
				}
				release(rules[0])
				release(rules[1])
				require.NoError(s.t, <-plain)
				require.Equal(s.t, isPlainFirst, <-conditional != nil)
				s.requireOutcome("plain")
			})
		})
	}
}

func TestRecordPulledAfterAPromiseIsNoVote(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.separateFromC(nodeA)
		heldFirst, first := s.holdConditional(nodeA, "first", "initial", nodeB)
		heldSecond, second := s.holdConditional(nodeC, "second", "initial", nodeB, nodeC)
		s.applyDirectly(nodeB, heldFirst.GetMessages()[0].Request.(*replica.ApplyRequest).Items[0])
		s.requireRead(nodeA, key, "first")
		require.Equal(s.t, []string{key}, s.listKeys(nodeA, 10))
		release(heldSecond)
		release(heldFirst)
		require.ErrorIs(s.t, <-second, errConditionFailed)
		require.NoError(s.t, <-first)
		s.requireOutcome("first")
	})
}

func TestRefusalCommitsTheRecordThatCausedIt(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.writeOnly(nodeA, key, "failed", nodeA)
		s.Partition(nodeC)
		require.ErrorIs(s.t, <-s.startConditional(nodeB, "conditional", "initial"), errConditionFailed)
		s.Heal()
		s.Partition(nodeA)
		s.requireRead(nodeC, key, "failed")
	})
}

// The conditional write has skipped the plain one, and a read then gives it a new version.
func TestReproposalIsNoOverwriteOfASkippedWrite(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.separateFromC(nodeA)
		heldPlain, plain := s.holdPlain(nodeA, "plain", nodeA, nodeB)
		heldConditional, conditional := s.holdConditional(nodeC, "conditional", "initial", nodeB)
		s.promise(nodeB, nodeC)
		s.requireRead(nodeC, key, "conditional")
		require.Positive(s.t, s.Nodes[nodeC].GetCoordinator().GetMetrics().Reproposals)
		release(heldConditional)
		require.NoError(s.t, <-conditional)
		release(heldPlain)
		require.NoError(s.t, <-plain)
		s.requireOutcome("plain")
	})
}

func TestOverlappingConditionalWritesOfOneNodeHaveOneWinner(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, first := s.holdConditional(nodeA, "first", "initial", nodeA, nodeB, nodeC)
		second := s.startConditional(nodeA, "second", "initial")
		release(held)
		s.requireOneWinner(first, second)
	})
}

// The first write prepares, and is still reading its body while the second one runs.
func TestConditionalWriteDoesNotMistakeALaterOneOfItsNodeForItself(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		first, err := s.beginConditional(nodeA, "initial")
		require.NoError(s.t, err)
		require.NoError(s.t, <-s.startConditional(nodeA, "second", "initial"))
		require.ErrorIs(s.t, first.Commit(s.t.Context(), nil, []replica.Item{newItem(key, "first")}), errConditionFailed)
		s.requireOutcome("second")
	})
}

// readAndOverwrite lets a read commit value, which only A holds. It then overwrites
// that, and makes B and C deny the votes that are still on their way.
func (s *script) readAndOverwrite(value string) {
	s.t.Helper()
	s.separateFromC(nodeB)
	s.requireRead(nodeB, key, value)
	s.Heal()
	s.write(nodeB, key, "overwrite")
	s.promise(nodeB, nodeC)
}

func TestDeniedPlainWriteTakesEffectOnce(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, plain := s.holdPlain(nodeA, "plain", nodeB, nodeC)
		s.readAndOverwrite("plain")
		release(held)
		require.NoError(s.t, <-plain)
		s.requireOutcome("overwrite")
	})
}

func TestConditionalWriteThatWasReadIsNeverRefused(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, conditional := s.holdConditional(nodeA, "conditional", "initial", nodeB, nodeC)
		s.readAndOverwrite("conditional")
		release(held)
		require.ErrorIs(s.t, <-conditional, register.ErrOutcomeUnknown)
		s.requireOutcome("overwrite")
	})
}

func TestConditionalWriteRecognizesItsReproposal(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		held, conditional := s.holdConditional(nodeA, "conditional", "initial", nodeB, nodeC)
		s.promise(nodeB, nodeC)
		s.separateFromC(nodeB)
		s.requireRead(nodeB, key, "conditional")
		s.Heal()
		require.NoError(s.t, <-s.startConditional(nodeB, "next", "conditional"))
		release(held)
		require.NoError(s.t, <-conditional)
		s.requireOutcome("next")
	})
}

// The write's base is only on A, and the write reaches only A and B. Its retry finds the
// initial value on the three other nodes, against which its condition fails.
func TestRefusedConditionalWriteNeverSpreads(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.write(nodeA, key, "initial")
		time.Sleep(time.Second) // All members have then synced a mark above the clock, and defer no prepare.
		s.heartbeats = s.Drop(testcluster.Requests("Query").And(isHeartbeat))
		s.writeOnly(nodeA, key, "failed", nodeA)
		s.Partition(nodeD, nodeE)
		firstSend := testcluster.Requests("Apply").And(carriesValue("conditional"))
		heldForever := s.Hold(firstSend.To(nodeC))
		held, conditional := s.holdConditional(nodeA, "conditional", "failed", nodeA, nodeB)
		heldForever.Disable()
		// The promises deny the votes of A and B, which C alone could not make up for.
		s.promise(nodeA, nodeB)
		s.Heal()
		release(held)
		require.ErrorIs(s.t, <-conditional, errConditionFailed)
		s.requireOutcome("initial")
	})
}

// Each Apply meets a newer promise, and each query is answered without the write.
func TestTimeoutIsAConflictOnlyIfNothingWasSent(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		denials := s.Observe(testcluster.Requests("Apply").And(func(m *testcluster.Message) bool {
			s.promise(m.To)
			return false
		}))
		sent := s.startConditional(nodeA, "sent", "initial")
		blocked := s.Hold(testcluster.Requests("Apply").From(nodeB))
		holder := s.startConditional(nodeB, "holder", "initial", "sent")
		unsent := s.startConditional(nodeB, "unsent", "initial", "sent")
		sentError := <-sent
		require.ErrorIs(s.t, sentError, quorum.ErrNoQuorum)
		require.NotErrorIs(s.t, sentError, quorum.ErrConflict)
		require.ErrorIs(s.t, <-unsent, quorum.ErrConflict)
		denials.Release()
		blocked.Release()
		<-holder
		require.NotEqual(s.t, "unsent", s.getOutcome())
	})
}

// startCollection runs the repair of member, which pulls nothing.
func (s *script) startCollection(member int) *testcluster.Rule {
	pulls := s.Drop(testcluster.Requests("Summarize").From(member))
	s.Nodes[member].StartRepair()
	return pulls
}

// The tombstone has one vote, and C holds a conditional write on the value before it.
func TestUncommittedTombstoneIsNotPurged(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		s.separateFromC(nodeA)
		heldDelete, deleted := s.holdPlain(nodeA, absent, nodeB)
		heldConditional, conditional := s.holdConditional(nodeC, "conditional", "initial", nodeB)
		s.Heal()
		pulls := s.startCollection(nodeA)
		time.Sleep(collectionTime)
		s.Nodes[nodeA].StopRepair()
		pulls.Release()
		s.Partition(nodeC)
		s.requireRead(nodeA, key, absent)
		release(heldDelete)
		release(heldConditional)
		require.Error(s.t, <-conditional)
		<-deleted
		s.requireOutcome(absent)
	})
}

// A prepares locally and finds the initial value. Before its prepare reaches B, a lower
// tombstone is committed without A, and is purged on B alone.
func TestPrepareThatSpansAPurgeIsFenced(t *testing.T) {
	runProtocolScript(t, func(s *script) {
		heldDelete, deleted := s.holdPlain(nodeB, absent, nodeA, nodeB, nodeC)
		s.promise(nodeA)
		s.Drop(testcluster.Requests("Query", "Propose").From(nodeA).To(nodeC).And(func(m *testcluster.Message) bool {
			return len(m.Request.(*replica.QueryRequest).Proposals) > 0
		}))
		prepares := s.Hold(testcluster.Requests("Query").From(nodeA).To(nodeB))
		conditional := s.startConditional(nodeA, "conditional", "initial")
		purges := s.Drop(testcluster.Requests("Purge").To(nodeA, nodeC))
		heldDelete.Release()
		require.NoError(s.t, <-deleted)
		pulls := s.startCollection(nodeB)
		s.waitUntilPurged(nodeB)
		release(prepares)
		require.ErrorIs(s.t, <-conditional, errConditionFailed)
		purges.Release()
		pulls.Release()
		s.requireOutcome(absent)
	})
}

// Clients on all nodes increment one counter. Without backoff they deny each other forever.
func TestContendedIncrementsAreNeitherLostNorDoubled(t *testing.T) {
	t.Parallel()
	runScript(t, 7, func(s *script) {
		const clientCount, incrementCount = 28, 3
		s.write(nodeA, key, "0")
		s.SetAllLinks(testcluster.Link{Delay: 100 * time.Microsecond, Jitter: 300 * time.Microsecond})
		for _, node := range s.Nodes {
			node.SetDiskHook(func(operation errorfs.Op) error {
				if testcluster.IsLogSync(operation) {
					time.Sleep(time.Millisecond)
				}
				return nil
			})
		}
		var clients sync.WaitGroup
		for client := range clientCount {
			clients.Go(func() {
				for via, count := client%len(s.Nodes), 0; count < incrementCount; {
					value, err := s.tryRead(via, key)
					if errors.Is(err, quorum.ErrBodyGone) {
						continue
					}
					number, _ := strconv.Atoi(value)
					write, beginError := s.beginConditional(via, value)
					if !assert.NoError(s.t, errors.Join(err, beginError)) {
						return
					}
					if err := write.Commit(s.t.Context(), nil, []replica.Item{newItem(key, fmt.Sprint(number+1))}); err == nil {
						count++
					} else if !assert.ErrorIs(s.t, err, errConditionFailed) {
						return
					}
				}
			})
		}
		clients.Wait()
		s.requireFinalValue(key, fmt.Sprint(clientCount*incrementCount))
	})
}

// A has missed writes below its promises. Proofs let it store them as votes, with one
// digest for each large batch, and nothing is reproposed.
func TestRebootedNodeStoresMissedRecordsAsVotes(t *testing.T) {
	t.Parallel()
	runScriptWithStore(t, 5, useLargeStore, func(s *script) {
		const recordCount = 10_000
		s.Nodes[nodeA].LosePower()
		s.writeKeys(nodeB, "o/missed", recordCount, 1, "missed")
		s.Nodes[nodeA].Start()
		queries := s.Observe(testcluster.Requests("Query").From(nodeA))
		s.recoverNode(nodeA)
		queriedCount := 0
		for _, query := range queries.GetMessages() {
			queriedCount += len(query.Request.(*replica.QueryRequest).Keys)
		}
		require.Less(s.t, queriedCount, recordCount/10)
		require.Zero(s.t, s.Nodes[nodeA].GetStatus().TentativeCount)
		require.Equal(s.t, s.Nodes[nodeB].GetStatus().Digest, s.Nodes[nodeA].GetStatus().Digest)
	})
}

// While C is down, A cannot tell whether C holds the missing vote.
func TestTentativeRecordIsReproposedOnlyWhenAllNodesVote(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeC].Kill()
		held, result := s.holdPlain(nodeB, "failed", nodeA)
		s.Nodes[nodeB].Restart()
		s.promise(nodeA)
		release(held)
		require.Error(s.t, <-result)
		time.Sleep(settleTime)
		written := s.getLocalEntry(nodeA, key)
		require.True(s.t, written.Tentative)

		s.Nodes[nodeC].Start()
		s.promise(nodeC)
		s.requireFinalValue(key, "failed")
		reproposed := s.getLocalEntry(nodeA, key)
		require.True(s.t, written.Version.Less(reproposed.Version))
		require.Equal(s.t, written.Version, reproposed.GetWriteVersion())
	})
}
