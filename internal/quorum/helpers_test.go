package quorum_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// runCluster runs test in virtual time, on a cluster without background repair.
func runCluster(t *testing.T, size int, test func(t *testing.T, cluster *testcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, testcluster.New(t, testcluster.Options{Size: size, ManualRepair: true}))
	})
}

func newItem(key, body string) replica.Item {
	return replica.Item{Entry: replica.Entry{Record: record.Record{Key: key, Size: int64(len(body))}}, Body: []byte(body)}
}

func newTombstone(key string) replica.Item {
	return replica.Item{Entry: replica.Entry{Record: record.Record{Key: key, Tombstone: true}}}
}

func writeItems(t *testing.T, node *testcluster.Node, items ...replica.Item) error {
	keys := make([]string, len(items))
	for index := range items {
		keys[index] = items[index].Key
	}
	write, err := node.GetCoordinator().BeginWrite(t.Context(), keys, nil)
	if err != nil {
		return err
	}
	return write.Commit(t.Context(), nil, items)
}

// plantedTime is above the clock of every test cluster, and so above its promises.
const plantedTime = 1 << 53

// applyItemsDirectly stores items, with versions from plantedTime + time on, directly on each of members.
func applyItemsDirectly(t require.TestingT, cluster *testcluster.Cluster, members []int, time uint64, items ...replica.Item) {
	for index := range items {
		items[index].Version = record.Version{Time: plantedTime + time + uint64(index), Writer: 1 << 8}
	}
	for _, member := range members {
		node := cluster.Nodes[member]
		_, err := node.GetStore().Apply(context.Background(), &replica.ApplyRequest{Origin: node.GetView().CaptureOrigin(), Items: items})
		require.NoError(t, err)
	}
}

// readBody returns the content of key, or "absent".
func readBody(t *testing.T, node *testcluster.Node, consistency quorum.Consistency, key string) (body string, possiblyStale bool, err error) {
	values := make([]quorum.Value, 1)
	possiblyStale, err = node.GetCoordinator().Read(t.Context(), consistency, []string{key}, values)
	if err != nil || !values[0].IsLive() {
		return "absent", possiblyStale, err
	}
	reader, err := node.GetCoordinator().OpenBody(t.Context(), &values[0], 0, values[0].Size)
	if err != nil {
		return "", false, err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	return string(content), possiblyStale, err
}

// requireBody reads the key "okey" at quorum.
func requireBody(t *testing.T, node *testcluster.Node, expected string) {
	t.Helper()
	body, possiblyStale, err := readBody(t, node, quorum.ConsistencyQuorum, "okey")
	require.NoError(t, err)
	require.False(t, possiblyStale)
	require.True(t, expected == body, "expected %.40q (%d bytes), got %.40q (%d bytes)", expected, len(expected), body, len(body))
}

func countHolders(t *testing.T, cluster *testcluster.Cluster, key string, time uint64) (count int) {
	for _, node := range cluster.Nodes {
		var entry replica.LocalEntry
		if node.IsRunning() {
			require.NoError(t, node.GetStore().Lookup(key, &entry))
		}
		if entry.Version.Time == plantedTime+time && !entry.Damaged {
			count++
		}
	}
	return count
}
