package quorum_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/members"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// uncachedObjects is a member that has every key but those of objects in its cache.
type uncachedObjects struct {
	replica.Local
	beforeDiskLookup func()
}

func (l uncachedObjects) LookupCached(key string, entry *replica.LocalEntry) bool {
	return key[0] != record.ObjectKeySpace && l.Local.LookupAll([]string{key}, func(_ int, found *replica.LocalEntry) { *entry = *found }) == nil
}

func (l uncachedObjects) LookupAll(keys []string, visit func(int, *replica.LocalEntry)) error {
	l.beforeDiskLookup()
	return l.Local.LookupAll(keys, visit)
}

func TestReadLooksUpACachedBucketAfterAnUncachedObject(t *testing.T) {
	const bucketKey, objectKey = string(record.BucketKeySpace) + "tiles", "otile"
	runCluster(t, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		require.NoError(t, writeItems(t, node, newItem(bucketKey, "")))
		view := node.GetView()
		local := uncachedObjects{view.Local, sync.OnceFunc(func() {
			assert.NoError(t, writeItems(t, node, newTombstone(bucketKey)))
			assert.NoError(t, writeItems(t, node, newItem(objectKey, "late")))
		})}
		coordinator := quorum.New(&members.Cluster{Names: view.Names, Replicas: view.Replicas, Local: local, Scheduler: view.Scheduler}, quorum.Options{})
		defer coordinator.Close()

		values := make([]quorum.Value, 2)
		_, err := coordinator.Read(t.Context(), quorum.ConsistencyQuorum, []string{objectKey, bucketKey}, values)
		require.NoError(t, err)
		require.True(t, values[0].IsLive())
		require.True(t, values[1].Tombstone, "the bucket was deleted before the object was stored")
	})
}
