package quorum_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// newRecycledItem returns an item of "okey" with one reference to its buffer.
func newRecycledItem(body string) replica.Item {
	item := newItem("okey", body)
	item.Buffer = recycle.NewShared(len(body))
	item.Body = item.Buffer.GetBytes()
	copy(item.Body, body)
	return item
}

func requireLocalBody(t *testing.T, node *testcluster.Node, expected string) {
	t.Helper()
	var entry replica.LocalEntry
	require.NoError(t, node.GetStore().Lookup("okey", &entry))
	body, err := node.GetStore().ReadEntryBody(t.Context(), &entry, 0, int64(len(expected)))
	require.NoError(t, err)
	require.True(t, expected == string(body.Data), "member %d has the body %.40q", node.Member, body.Data)
}

func TestBufferOutlivesTheAcknowledgmentUntilTheLastMemberHasIt(t *testing.T) {
	body := strings.Repeat("tile", replica.MinRecycledSize)
	for _, slowMember := range []int{0, 2} {
		runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
			held, item := cluster.Hold(testcluster.Requests("Apply").To(slowMember)), newRecycledItem(body)
			require.NoError(t, writeItems(t, cluster.Nodes[0], item))
			item.Buffer.Release()
			synctest.Wait()
			require.NotPanics(t, item.Buffer.Retain, "the buffer was recycled during a call")
			item.Buffer.Release()
			held.Release()
			synctest.Wait()
			requireLocalBody(t, cluster.Nodes[slowMember], body)
			require.Panics(t, item.Buffer.Retain, "the buffer was not recycled")
		})
	}
}

func TestBufferOfAnAbandonedLocalCommitIsNeverRecycled(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		body := strings.Repeat("tile", replica.MinRecycledSize)
		held, item := cluster.Hold(testcluster.Requests("Apply").To(0)), newRecycledItem(body)
		require.NoError(t, writeItems(t, cluster.Nodes[0], item))
		item.Buffer.Release()
		time.Sleep(time.Minute) // The call times out.
		held.Release()
		synctest.Wait()
		requireLocalBody(t, cluster.Nodes[0], body)
		require.NotPanics(t, item.Buffer.Retain)
	})
}

func TestBufferIsRecycledWhileAMemberIsUnreachable(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Partition(2)
		item := newRecycledItem(strings.Repeat("tile", replica.MinRecycledSize))
		require.NoError(t, writeItems(t, cluster.Nodes[0], item))
		item.Buffer.Release()
		synctest.Wait()
		require.Panics(t, item.Buffer.Retain, "the buffer was not recycled")
	})
}

func TestBurstOfLargeWritesWaitsForTheSendWindow(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		const writeCount = replica.MaxUnacknowledgedBytes/record.MaxBodySize + 2
		held, body := cluster.Hold(testcluster.Requests("Apply").To(1, 2)), strings.Repeat("t", record.MaxBodySize)
		var writers errgroup.Group
		for index := range writeCount {
			item := newItem(fmt.Sprint("okey", index), body)
			writers.Go(func() error { return writeItems(t, cluster.Nodes[0], item) })
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, len(held.GetMessages())/2*record.MaxBodySize, replica.MaxUnacknowledgedBytes)
		held.Release()
		require.NoError(t, writers.Wait())
	})
}
