package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// writeCopyAndDelete deletes key, and returns a disk of member from just before.
func (s *script) writeCopyAndDelete(member int) testcluster.Disk {
	s.t.Helper()
	s.write(nodeA, key, "deleted")
	disk := s.Nodes[member].CopyDisk()
	s.write(nodeA, key, absent)
	return disk
}

// holdPurges runs A's collection until all members have confirmed.
func (s *script) holdPurges() *testcluster.Rule {
	s.t.Helper()
	purges := s.Hold(testcluster.Requests("Purge"))
	s.Nodes[nodeA].StartRepair()
	s.WaitForMessages(purges, len(s.Nodes))
	return purges
}

// C misses a delete and stays down for much longer than the grace period.
func TestTombstoneOutlivesOutage(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "deleted")
		s.Nodes[nodeC].Kill()
		s.write(nodeA, key, absent)
		s.StartRepair()
		for _, node := range s.Nodes {
			node.SetClockOffset(365 * 24 * time.Hour)
		}
		time.Sleep(10 * settleTime)
		require.True(s.t, s.getLocalEntry(nodeA, key).Tombstone)

		s.Nodes[nodeC].Start()
		s.requireRead(nodeC, key, absent)
		require.Empty(s.t, s.listKeys(nodeC, 1))
		s.requireFinalValue(key, absent)
	})
}

// A write's message to C is delayed until the key has been deleted and the
// tombstone purged.
func TestWriteDelayedPastPurgeIsRefused(t *testing.T) {
	t.Parallel()
	for name, receiver := range map[string]int{"to a peer": nodeC, "to the writer's own store": nodeA} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				delayed := s.Hold(testcluster.Requests("Apply").To(receiver).And(carriesValue("deleted")))
				s.write(nodeA, key, "deleted")
				s.write(nodeB, key, absent)
				s.requireFinalValue(key, absent)
				s.requireFenced(delayed, "deleted")
				s.requireFinalValue(key, absent)
			})
		})
	}
}

// A delete's message to C is delayed until the tombstone has been purged and the
// key written again, through a node whose clock is behind the tombstone. The
// tombstone's Confirm and Purge messages then arrive a second time too.
func TestOldTombstoneDoesNotDeleteNewObject(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeB].SetClockOffset(-time.Hour)
		s.write(nodeA, key, "deleted")
		delayed := s.Hold(testcluster.Requests("Apply").To(nodeC))
		s.write(nodeA, key, absent)
		delayed.Disable()
		s.SetAllLinks(testcluster.Link{Duplication: 1, DuplicateDelay: settleTime})
		s.StartRepair()
		s.WaitUntilCollected()

		s.write(nodeB, key, "new")
		delayed.Release()
		time.Sleep(settleTime)
		s.requireFinalValue(key, "new")
	})
}

// B acknowledges a tombstone's Apply step, rolls back to the deleted value, and
// then receives the Confirm step.
func TestRolledBackNodeDoesNotConfirm(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		disk := s.writeCopyAndDelete(nodeB)
		confirms := s.Hold(testcluster.Requests("Confirm").To(nodeB))
		s.Nodes[nodeA].StartRepair()
		s.WaitForMessages(confirms, 1)
		s.rebootFrom(nodeB, disk)
		replies := s.Observe(testcluster.Replies("Confirm").To(nodeB))
		confirms.Release()
		s.WaitForMessages(replies, 1)
		require.ErrorIs(s.t, replies.GetMessages()[0].Err, replica.ErrNotVoting)

		time.Sleep(settleTime)
		require.True(s.t, s.getLocalEntry(nodeA, key).Tombstone, "the tombstone was purged without B's confirmation")
		s.requireFinalValue(key, absent)
	})
}

// B confirms a tombstone and rolls back to the deleted value. Its peers purge the
// tombstone before each message of B's recovery in turn, so also after B has
// read their minimum epochs and found itself not stale.
func TestPurgeDuringRecoveryDoesNotRestoreValue(t *testing.T) {
	t.Parallel()
	forEachStep(t, func(s *script, step int) bool { return s.purgeDuringRecovery(step, false) })
}

// The same, but B then crashes, possibly with a new incarnation on its disk
// already, and starts its recovery again.
func TestCrashDuringRecoveryKeepsDiskStale(t *testing.T) {
	t.Parallel()
	forEachStep(t, func(s *script, step int) bool { return s.purgeDuringRecovery(step, true) })
}

func (s *script) purgeDuringRecovery(step int, crash bool) bool {
	disk := s.writeCopyAndDelete(nodeB)
	purges := s.holdPurges()
	s.rebootFrom(nodeB, disk)
	held, reached := s.holdFromStep(nodeB, step, s.Nodes[nodeB].IsVoting)
	purges.Release()
	s.waitUntilPurged(nodeA, nodeC)
	if crash {
		s.Nodes[nodeB].Restart()
	}
	held.Release()
	s.requireFinalValue(key, absent)
	return reached
}

// B returns with a disk from before a purge. It must drop the deleted object, and
// must not download the one that it still holds.
func TestStaleDiskDropsOnlyDeletedRecords(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, "o/kept", "kept")
		disk := s.writeCopyAndDelete(nodeB)
		s.requireFinalValue(key, absent)

		fetches := s.Observe(testcluster.Replies("Fetch").From(nodeB))
		s.rebootFrom(nodeB, disk)
		s.requireRead(nodeB, key, absent)
		s.requireFinalValue(key, absent)
		s.requireFinalValue("o/kept", "kept")
		for _, item := range getFetchedItems(fetches) {
			require.Zero(s.t, len(item.Body), "key %s was downloaded", item.Key)
		}
	})
}

func getFetchedItems(replies *testcluster.Rule) (items []replica.Item) {
	for _, message := range replies.GetMessages() {
		if message.Err == nil {
			items = append(items, message.Reply.(*replica.FetchReply).Items...)
		}
	}
	return items
}

// B confirms a tombstone, rolls back to before that, recovers and purges it.
// Then a message with the deleted value arrives. The rollback must not have cost
// B the minimum epoch that refuses it.
func TestRolledBackNodeStillRefusesDelayedWrite(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		delayed := s.Hold(testcluster.Requests("Apply").To(nodeB))
		s.write(nodeC, key, "deleted")
		delayed.Disable()
		disk := s.Nodes[nodeB].CopyDisk()
		s.write(nodeA, key, absent)
		purges := s.holdPurges()
		s.rebootFrom(nodeB, disk)
		s.recoverNode(nodeB)
		purges.Release()
		s.requireFinalValue(key, absent)
		s.requireFenced(delayed, "deleted")
		s.requireFinalValue(key, absent)
	})
}

// B confirms several tombstones, and then reads a value and writes it back. It
// rolls back to a lower epoch counter and confirms that value's tombstone. The
// delayed write-back has the higher counter, but the older incarnation.
func TestWriteBackFromBeforeRollbackIsRefused(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		disk := s.Nodes[nodeB].CopyDisk()
		for range 5 {
			s.write(nodeA, "o/other", absent)
			s.requireFinalValue("o/other", absent)
		}
		s.StopRepair()
		s.writeOnly(nodeB, key, "deleted", nodeB)
		delayed := s.Hold(testcluster.Requests("Apply").From(nodeB).To(nodeC))
		queries := s.Drop(testcluster.Requests("Query").To(nodeC))
		s.requireRead(nodeB, key, "deleted")
		s.WaitForMessages(delayed, 1)
		queries.Release()
		delayed.Disable()

		s.rebootFrom(nodeB, disk)
		s.write(nodeA, key, absent)
		s.requireFinalValue(key, absent)
		s.requireFenced(delayed, "deleted")
		s.requireFinalValue(key, absent)
	})
}

// B, whose clock is behind, confirms a tombstone and rolls back, which loses its
// clock floor. It writes the key after reading "absent" from members that have
// purged the tombstone, while C still holds it.
func TestWriteAfterPartialPurgeExceedsTombstone(t *testing.T) {
	t.Parallel()
	runScript(t, 5, func(s *script) {
		s.Nodes[nodeB].SetClockOffset(-time.Hour)
		disk := s.Nodes[nodeB].CopyDisk()
		s.write(nodeA, key, "deleted")
		s.write(nodeA, key, absent)
		purges := s.holdPurges()
		s.Partition(nodeC)
		toC := s.Drop(testcluster.Requests("Purge").To(nodeC))
		s.rebootFrom(nodeB, disk)
		purges.Release()
		s.waitUntilPurged(nodeA, nodeD, nodeE)

		// This is the step of recovery that client writes need. B has not yet
		// learned its peers' clock floors.
		require.NoError(s.t, s.Nodes[nodeB].GetStore().BeginIncarnation(s.Nodes[nodeB].GetStatus().Incarnation+100))
		s.write(nodeB, key, "new")
		tombstone := s.getLocalEntry(nodeC, key)
		require.True(s.t, tombstone.Tombstone)
		require.True(s.t, tombstone.Version.Less(s.getLocalEntry(nodeA, key).Version))
		toC.Release()
		s.requireFinalValue(key, "new")
	})
}

// Only A receives the Purge step for a while, and keeps pulling from peers that
// hold the tombstone. If it took the tombstone back, its peers would do the same
// after their purge, and collection would never end.
func TestPurgedTombstoneIsNotPulledBack(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "deleted")
		s.write(nodeA, key, absent)
		purges := s.Drop(testcluster.Requests("Purge").To(nodeB, nodeC))
		s.StartRepair()
		s.waitUntilPurged(nodeA)
		for range settleTime / startDelay {
			time.Sleep(startDelay)
			require.True(s.t, s.getLocalEntry(nodeA, key).Version.IsZero())
		}
		require.True(s.t, s.getLocalEntry(nodeB, key).Tombstone)
		purges.Release()
		s.requireFinalValue(key, absent)

		time.Sleep(settleTime)
		traffic := s.Observe(testcluster.Requests("Apply", "Scan", "Fetch", "Confirm", "Purge"))
		time.Sleep(settleTime)
		require.Empty(s.t, traffic.GetMessages())
	})
}

// C missed a delete and reads the key. Its own vote is the deleted value. Its
// query reaches the peers only after the tombstone has been purged, so they vote
// "absent", and by the time of the write-back C holds a newer object.
func TestReadThatSpansPurgeDoesNotReturnDeletedValue(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "deleted")
		s.writeOnly(nodeA, key, absent, nodeA, nodeB)
		tombstone := s.getLocalEntry(nodeA, key)
		queries := s.Hold(testcluster.Requests("Query").From(nodeC))
		values, result := make([]quorum.Value, 1), make(chan error, 1)
		go func() {
			_, err := s.Nodes[nodeC].GetCoordinator().Read(s.t.Context(), quorum.ConsistencyQuorum, []string{key}, values)
			result <- err
		}()
		time.Sleep(startDelay)
		queries.Disable()

		s.Nodes[nodeA].StartRepair()
		s.waitUntilPurged(nodeA, nodeB, nodeC)
		s.writeOnly(nodeA, key, "new", nodeC)
		require.Empty(s.t, result)
		queries.Release()
		require.NoError(s.t, <-result)
		require.False(s.t, values[0].IsLive() && values[0].Version.Less(tombstone.Version), "the read returned the deleted value")
	})
}

// C holds a failed write with a high version, and so accepts a tombstone as superseded.
// It misses the purge, and then reverts the corrupt write to the absent key that its
// peers report. Only their fences can refuse the deleted value now.
func TestRevertAfterMissedPurgeRefusesDelayedWrite(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		delayed := s.Hold(testcluster.Requests("Apply").To(nodeC).And(carriesValue("deleted")))
		s.write(nodeA, key, "deleted")
		failed := newItem(key, "failed")
		failed.Version = s.getLocalEntry(nodeA, key).Version
		failed.Version.Time += uint64(time.Hour.Microseconds())
		request := &replica.ApplyRequest{Origin: s.Nodes[nodeC].GetView().CaptureOrigin(), Items: []replica.Item{failed}}
		reads := s.Drop(testcluster.Requests("Query", "Fetch").And(func(m *testcluster.Message) bool {
			return m.From == nodeC || m.To == nodeC
		}))
		_, err := s.Nodes[nodeC].GetStore().Apply(s.t.Context(), request)
		require.NoError(s.t, err)
		s.write(nodeA, key, absent)

		purges := s.Drop(testcluster.Requests("Purge").To(nodeC))
		s.Nodes[nodeA].StartRepair()
		s.waitUntilPurged(nodeA, nodeB)
		s.Nodes[nodeA].StopRepair()
		s.corruptValue(nodeC, "failed")
		reads.Release()
		purges.Release()
		s.requireFinalValue(key, absent)
		s.requireFenced(delayed, "deleted")
		s.requireFinalValue(key, absent)
	})
}

// A recovers while no peer can record its incarnations, writes, and is wiped. The
// incarnation of its next recovery must still exceed that of the delayed write.
func TestWriteFromUnrecordedIncarnationIsFenced(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		inbound := s.Drop(testcluster.Requests().From(nodeB, nodeC).To(nodeA))
		// With a slow clock, A derives its incarnations only from the recorded ones.
		s.Nodes[nodeA].SetClockOffset(-time.Hour)
		// A chooses one incarnation for each peer that it reaches.
		for _, member := range []int{nodeB, nodeC} {
			s.SetLink(nodeA, member, testcluster.Link{Delay: time.Duration(member) * 30 * time.Millisecond})
		}
		gossip := s.Drop(testcluster.Requests("MergeGossip").From(nodeA))
		s.Nodes[nodeA].LosePower()
		s.Nodes[nodeA].Start()
		s.Nodes[nodeA].StartRepair()
		time.Sleep(time.Second)
		s.Heal()
		delayed := s.Hold(testcluster.Requests("Apply").To(nodeC).And(carriesValue("delayed")))
		s.startWrite(nodeA, key, "delayed")
		delayed.Disable()
		s.requireRead(nodeB, key, "delayed")

		s.Nodes[nodeA].WipeDisk()
		inbound.Release()
		gossip.Release()
		s.Nodes[nodeA].Start()
		s.write(nodeB, key, absent)
		s.requireFinalValue(key, absent)
		s.requireFenced(delayed, "delayed")
		s.requireFinalValue(key, absent)
	})
}
