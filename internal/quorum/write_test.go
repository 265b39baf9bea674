package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestLaterWriteWinsWhateverTheClocks(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].SetClockOffset(1000 * time.Hour)
		cluster.Nodes[1].SetClockOffset(-100 * 365 * 24 * time.Hour)
		cluster.Drop(testcluster.Requests("Apply").From(0).To(1))
		require.NoError(t, writeItems(t, cluster.Nodes[0], newItem("okey", "first")))
		require.NoError(t, writeItems(t, cluster.Nodes[1], newTombstone("okey")))
		requireBody(t, cluster.Nodes[0], "absent")
		require.NoError(t, writeItems(t, cluster.Nodes[2], newItem("okey", "third")))
		requireBody(t, cluster.Nodes[1], "third")
	})
}

func TestCommitReportsAnOutdatedGuard(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		applyItemsDirectly(t, cluster, []int{1, 2}, 20, newItem("bguard", ""))
		for body, expected := range map[string]error{"outdated": quorum.ErrGuardOutdated, "current": nil} {
			write, err := cluster.Nodes[0].GetCoordinator().BeginWrite(t.Context(), []string{"okey"}, []string{"bguard"})
			require.NoError(t, err)
			guard := write.Values[0].KeyVersion()
			if expected != nil {
				guard.Version.Time--
			}
			require.ErrorIs(t, write.Commit(t.Context(), &guard, []replica.Item{newItem("okey", body)}), expected)
			requireBody(t, cluster.Nodes[2], body)
			require.ErrorContains(t, write.Commit(t.Context(), nil, []replica.Item{newItem("okey", "again")}), "has been committed")
		}
	})
}

func generateContent(size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return string(content)
}

func TestBlobsAreCopiedWhenTheMajorityChanges(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[2].Pause()
		item, content := newItem("okey", ""), ""
		for _, size := range []int{6<<20 + 17, 0, 1 << 20, 5} {
			part := generateContent(size)
			blob, err := cluster.Nodes[0].GetCoordinator().UploadBlob(t.Context(), strings.NewReader(part))
			require.NoError(t, err)
			item.Blobs, item.Size, content = append(item.Blobs, blob), item.Size+blob.Size, content+part
		}
		cluster.Nodes[2].Restart()
		cluster.Nodes[0].Kill()
		require.NoError(t, writeItems(t, cluster.Nodes[2], item))
		cluster.Nodes[0].Start()
		cluster.Nodes[1].Kill()
		requireBody(t, cluster.Nodes[0], content)

		coordinator, values := cluster.Nodes[2].GetCoordinator(), make([]quorum.Value, 1)
		_, err := coordinator.Read(t.Context(), quorum.ConsistencyQuorum, []string{"okey"}, values)
		require.NoError(t, err)
		body, err := coordinator.OpenBody(t.Context(), &values[0], 6<<20, 1<<20+20)
		require.NoError(t, err)
		defer body.Close()
		require.NoError(t, iotest.TestReader(body, []byte(content[6<<20:7<<20+20])))
	})
}

func TestTruncatedBlobUploadFails(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		content := io.MultiReader(strings.NewReader(generateContent(2<<20+5)), iotest.ErrReader(io.ErrUnexpectedEOF))
		_, err := cluster.Nodes[0].GetCoordinator().UploadBlob(t.Context(), content)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}

func TestConcurrentWritesShareRequestsAndFailSeparately(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		writes := make([]*quorum.Write, 20)
		for index := range writes {
			var err error
			writes[index], err = cluster.Nodes[0].GetCoordinator().BeginWrite(t.Context(), []string{fmt.Sprint("o", index)}, nil)
			require.NoError(t, err)
		}
		for _, node := range cluster.Nodes[1:] {
			require.NoError(t, node.GetStore().MarkSuspect([]record.KeyVersion{{Key: "o7", Version: record.Version{Time: 1 << 60}}}))
		}
		held := cluster.Hold(testcluster.Requests("Apply").To(1, 2))
		failures := make([]error, len(writes))
		var writers sync.WaitGroup
		for index, write := range writes {
			writers.Go(func() {
				failures[index] = write.Commit(t.Context(), nil, []replica.Item{newItem(fmt.Sprint("o", index), "value")})
			})
			synctest.Wait()
		}
		cluster.WaitForMessages(held, 4)
		require.Len(t, held.GetMessages(), 4, "the first write and one combined request, to two peers")
		held.Release()
		writers.Wait()
		for index, err := range failures {
			if index == 7 {
				require.ErrorIs(t, err, quorum.ErrNoQuorum)
			} else {
				require.NoError(t, err)
				body, _, err := readBody(t, cluster.Nodes[1], quorum.ConsistencyQuorum, fmt.Sprint("o", index))
				require.NoError(t, err)
				require.Equal(t, "value", body)
			}
		}
	})
}

func TestCancelledWriteStopsWaiting(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Hold(testcluster.Requests("Apply"))
		for _, size := range []int{10, 1 << 20} {
			write, err := cluster.Nodes[0].GetCoordinator().BeginWrite(t.Context(), []string{"okey"}, nil)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			started := time.Now()
			require.ErrorIs(t, write.Commit(ctx, nil, []replica.Item{newItem("okey", generateContent(size))}), quorum.ErrNoQuorum)
			require.Equal(t, time.Second, time.Since(started), "virtual time")
			cancel()
		}
	})
}

// The record is on nodes 0 and 1, but node 0 has not voted for it.
func TestWaitingRoundDoesNotCountATentativeLocalRecordAsAVote(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		items := []replica.Item{newItem("okey", "value")}
		applyItemsDirectly(t, cluster, []int{0, 1}, 10, items...)
		require.NoError(t, cluster.Nodes[0].GetStore().SetTentative(t.Context(), []record.KeyVersion{items[0].KeyVersion()}, true))
		cluster.Nodes[2].Kill()
		cluster.Observe(testcluster.Replies("Query").And(func(message *testcluster.Message) bool {
			if reply, _ := message.Reply.(*replica.QueryReply); reply != nil && len(reply.Outcomes) > 0 {
				reply.Outcomes[0] = replica.ProposalDeferred
			}
			return false
		}))
		coordinator := cluster.Nodes[0].GetCoordinator()
		refuse := quorum.Condition{Check: func(*record.Record) error { return errors.ErrUnsupported }}
		write, err := coordinator.BeginConditionalWrite(t.Context(), "okey", nil, refuse)
		require.NoError(t, err)
		require.EqualValues(t, 1, coordinator.GetMetrics().WaitingRounds)
		require.NoError(t, write.GetRefusal(), "only a committed record can refuse a write")
	})
}
