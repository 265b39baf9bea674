package interleaving

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// These tests measure virtual time, which passes only in timers and network
// delays. They show what an operation waits for, not how fast a machine is.

const operationInterval = 40 * time.Millisecond

var loadLink = testcluster.Link{Delay: 200 * time.Microsecond}

// measureOperations writes and reads count keys via A, with a pause after each, and
// returns the longest time that a write or read took.
func (s *script) measureOperations(count int) (longest time.Duration) {
	for index := range count {
		key, started := fmt.Sprint("o/live/", index%50), time.Now()
		require.NoError(s.t, s.tryWriteItems(nodeA, newItem(key, "value")))
		written := time.Now()
		s.requireRead(nodeA, key, "value")
		longest = max(longest, written.Sub(started), time.Since(written))
		time.Sleep(operationInterval)
	}
	return longest
}

// One node stops answering without closing its connections. No operation may wait
// for it, the first included, and the calls to it must not pile up.
func TestUnresponsiveNodeDelaysNoOperation(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(s *script, node *testcluster.Node){
		"packet loss": func(s *script, node *testcluster.Node) {
			for other := range s.Nodes {
				s.SetLink(other, node.Member, testcluster.Link{Loss: 1})
			}
		},
		"pause": func(_ *script, node *testcluster.Node) { node.Pause() },
		"disk stall": func(s *script, node *testcluster.Node) {
			node.SetDiskHook(func(operation errorfs.Op) error {
				if testcluster.IsLogSync(operation) {
					<-s.t.Context().Done()
				}
				return nil
			})
		},
	} {
		for member := nodeB; member <= nodeC; member++ {
			t.Run(fmt.Sprint(name, " ", member), func(t *testing.T) {
				runScriptWithStore(t, 3, useLargeStore, func(s *script) {
					s.SetAllLinks(loadLink)
					s.measureOperations(100)
					fail(s, s.Nodes[member])
					require.Less(s.t, s.measureOperations(300), 20*time.Millisecond)
					pending := s.Nodes[nodeA].GetPendingCalls()
					require.Less(s.t, s.measureOperations(300), 20*time.Millisecond)
					require.Less(s.t, s.Nodes[nodeA].GetPendingCalls(), pending*3/2+10)
				})
			})
		}
	}
}

// C returns from an outage while clients keep writing. Its backlog must reach
// zero under that load, and no operation may wait for the catch-up.
func TestCatchUpEndsUnderLoad(t *testing.T) {
	t.Parallel()
	runScriptWithStore(t, 3, useLargeStore, func(s *script) {
		const missedCount = 20000
		s.SetAllLinks(loadLink)
		s.Nodes[nodeC].Kill()
		s.writeKeys(nodeA, "o/missed", missedCount, 1, "missed")
		s.Nodes[nodeC].Start()
		s.StartRepair()
		for round := 0; s.Nodes[nodeC].GetStatus().ObjectCount < missedCount+50; round++ {
			require.Less(s.t, round, 100, "the catch-up does not end")
			require.Less(s.t, s.measureOperations(50), 20*time.Millisecond)
		}
		s.WaitUntilConverged()
	})
}

// C misses deletes that are scattered over the whole history, so nearly all of
// its old version ranges differ. While it catches up slowly, its peers must not
// read its whole index on each of their passes.
func TestPeersDoNotScanLaggingIndexRepeatedly(t *testing.T) {
	t.Parallel()
	runScriptWithStore(t, 3, useLargeStore, func(s *script) {
		const keyCount = 40000
		s.writeKeys(nodeA, "o/old", keyCount, 1, "old")
		s.Nodes[nodeC].Kill()
		s.writeKeys(nodeA, "o/old", keyCount, 3, absent)
		s.Nodes[nodeC].Start()

		scans, fetches := s.Observe(testcluster.Replies("Scan").To(nodeC)), s.Observe(testcluster.Replies("Fetch").To(nodeC))
		slowed := s.Hold(testcluster.Requests("Fetch").From(nodeC))
		// Tombstone collection would otherwise push the deletes to C at once.
		pushes := s.Drop(testcluster.Requests("Apply").To(nodeC))
		s.StartRepair()
		time.Sleep(settleTime)
		slowed.Release()
		pushes.Release()
		s.WaitUntilConverged()

		readCount := len(getFetchedItems(fetches))
		for _, message := range scans.GetMessages() {
			if message.Err == nil {
				readCount += len(message.Reply.(*replica.ScanReply).Keys)
			}
		}
		require.Less(s.t, readCount, keyCount)
	})
}
