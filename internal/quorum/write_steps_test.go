package quorum_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// Node 0 lacks the records, and so cannot know how many blobs they have.
func TestDeleteInStepsStopsWhenItsClientDisconnects(t *testing.T) {
	const keyCount, keysPerStep = 300, 128
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		var keys []string
		var objects, tombstones []replica.Item
		for index := range keyCount {
			key := fmt.Sprintf("o%03d", index)
			keys, objects, tombstones = append(keys, key), append(objects, newItem(key, "body")), append(tombstones, newTombstone(key))
		}
		applyItemsDirectly(t, cluster, []int{1, 2}, 1, objects...)
		write, err := cluster.Nodes[0].GetCoordinator().BeginWrite(t.Context(), keys, nil)
		require.NoError(t, err)
		held, disconnectTime := cluster.Hold(testcluster.Requests("Apply")), time.Now().Add(time.Second)
		write.IsDisconnected = func() bool { return time.Now().After(disconnectTime) }
		time.AfterFunc(2*time.Second, held.Release)
		require.ErrorIs(t, write.Commit(t.Context(), nil, tombstones), quorum.ErrAbandoned)

		for index, expected := range map[int]string{0: "absent", keysPerStep - 1: "absent", keysPerStep: "body", keyCount - 1: "body"} {
			body, _, err := readBody(t, cluster.Nodes[1], quorum.ConsistencyQuorum, keys[index])
			require.NoError(t, err)
			require.Equal(t, expected, body, "key %d", index)
		}
	})
}
