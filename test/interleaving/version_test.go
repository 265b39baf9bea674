package interleaving

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// getVersion returns the version of the first item of an Apply call.
func getWriteVersion(message testcluster.Message) record.Version {
	return message.Request.(*replica.ApplyRequest).Items[0].GetWriteVersion()
}

// A writes with a clock that is ahead. B, whose clock is behind, then overwrites
// or deletes the key without holding A's record itself.
func TestLaterWriteWinsWhateverTheClocks(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{3 * time.Second, 6 * time.Hour} {
		for _, later := range []string{"second", absent} {
			runScript(t, 3, func(s *script) {
				s.Nodes[nodeA].SetClockOffset(skew)
				s.Nodes[nodeB].SetClockOffset(-skew)
				s.writeOnly(nodeA, key, "first", nodeA, nodeC)
				s.write(nodeB, key, later)
				s.requireRead(nodeC, key, later)
				s.requireFinalValue(key, later)
			})
		}
	}
}

// A and B stamp different bodies in the same microsecond, and the members
// receive them in different orders.
func TestWritesWithEqualTimestampsHaveOneWinner(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		sharedTime := s.Nodes[nodeA].GetStore().GetHeader().Clock + 1
		for member, value := range []string{"from A", "from B"} {
			item, node := newItem(key, value), s.Nodes[member]
			item.Version = record.Version{Time: sharedTime, Writer: record.NewWriter(1, member)}
			_, err := node.GetStore().Apply(s.t.Context(), &replica.ApplyRequest{Origin: node.GetView().CaptureOrigin(), Items: []replica.Item{item}})
			require.NoError(s.t, err)
		}
		s.requireFinalValue(key, "from B")
	})
}

// A's PUT reaches only B, where it is read and then deleted. When the PUT's other
// messages arrive, they meet the newer tombstone. Stamping the PUT again at that
// point would make it take effect twice.
func TestPutThatMeetsItsOwnDeleteIsNotStampedAgain(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.Nodes[nodeA].SetClockOffset(-time.Hour)
		sent := s.Observe(testcluster.Requests("Apply").And(carriesValue("value")))
		held := s.Hold(testcluster.Requests("Apply").From(nodeA).To(nodeA, nodeC))
		result := s.startWrite(nodeA, key, "value")
		queries := s.Drop(testcluster.Requests("Query").To(nodeA))
		s.requireRead(nodeB, key, "value")
		queries.Release()
		s.write(nodeB, key, absent)
		held.Release()
		require.NoError(s.t, <-result)

		for _, message := range sent.GetMessages() {
			require.Equal(s.t, getWriteVersion(sent.GetMessages()[0]), getWriteVersion(message))
		}
		s.requireFinalValue(key, absent)
	})
}

// A failed PUT is only on A. A read of {A, B} returns it, so a later read of
// {B, C} must not return the older value.
func TestFailedWriteStaysVisibleOnceRead(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "old")
		s.writeOnly(nodeA, key, "new", nodeA)
		s.Partition(nodeC)
		s.requireRead(nodeA, key, "new")
		s.Heal()
		s.Partition(nodeA)
		s.requireRead(nodeC, key, "new")
	})
}

// Each member misses a different third of the deletes, so their pages end at
// different keys and each has keys that are deleted elsewhere.
func TestSmallPagesShowExactlyTheLiveKeys(t *testing.T) {
	t.Parallel()
	for pageSize := 1; pageSize <= 4; pageSize++ {
		runScript(t, 3, func(s *script) {
			var expected []string
			for index := range 40 {
				key := fmt.Sprintf("o/%02d", index)
				holders := []int{index % 3, (index + 1) % 3}
				if index%7 < 2 {
					s.writeOnly(nodeA, key, "live", holders...)
					expected = append(expected, key)
				} else {
					s.write(nodeA, key, "deleted")
					s.writeOnly(nodeA, key, absent, holders...)
				}
			}
			s.Partition(pageSize % 3)
			require.Equal(s.t, expected, s.listKeys((pageSize+1)%3, pageSize))
		})
	}
}

// A is restored from a copy and writes with the same clock reading as it did
// after the copy was made. The two writes must differ in more than their times, and
// the key that was deleted in between must stay deleted.
func TestRestoredNodeReusesNoVersion(t *testing.T) {
	t.Parallel()
	runScript(t, 3, func(s *script) {
		s.write(nodeA, key, "deleted")
		disk, copied := s.Nodes[nodeA].CopyDisk(), time.Now()
		s.write(nodeA, "o/first", "first")
		first := s.getLocalEntry(nodeB, "o/first").Version
		s.write(nodeA, key, absent)

		s.rebootFrom(nodeA, disk)
		s.Nodes[nodeA].SetClockOffset(time.Until(copied))
		s.write(nodeA, "o/second", "second")
		second := s.getLocalEntry(nodeB, "o/second").Version
		require.NotEqual(s.t, first.Writer, second.Writer)
		s.requireRead(nodeA, key, absent)
		s.requireFinalValue(key, absent)
	})
}
