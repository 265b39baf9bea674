package store

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/keyindex"
)

// The bucket is cached, and is deleted while the lookup of the object waits for the disk.
func TestQueryLooksUpACachedBucketAfterAnUncachedObject(t *testing.T) {
	const bucketKey, objectKey = string(record.BucketKeySpace) + "tiles", "otile"
	for name, keys := range map[string][]string{"object first": {objectKey, bucketKey}, "bucket first": {bucketKey, objectKey}} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, Options{CacheBytes: 1}, func(t *testing.T, h *harness) {
				h.apply(makeObject(bucketKey, 1, 10))
				require.NoError(t, h.Close())
				h.open(h.disk)
				time.Sleep(time.Second)
				// The entry of the object goes to a table that nothing has read.
				h.apply(makeObject(objectKey, 2, 10))
				require.NoError(t, h.Flush(background))
				h.lookup(bucketKey)
				synctest.Wait()
				require.True(t, h.LookupCached(bucketKey, new(replica.LocalEntry)))
				require.False(t, h.LookupCached(objectKey, new(replica.LocalEntry)))

				var blocksNextRead atomic.Bool
				blocksNextRead.Store(true)
				readResumed, replies := make(chan struct{}), make(chan *replica.QueryReply, 1)
				h.inject(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && keyindex.IsTable(operation.Path) && blocksNextRead.Swap(false) {
						<-readResumed
					}
					return nil
				})
				go func() {
					reply, err := h.Query(background, &replica.QueryRequest{Keys: []record.KeyVersion{{Key: keys[0]}, {Key: keys[1]}}})
					assert.NoError(t, err)
					replies <- reply
				}()
				synctest.Wait()
				assert.False(t, blocksNextRead.Swap(false), "the query has read no table")
				h.apply(makeTombstone(bucketKey, 3))
				close(readResumed)

				differences := (<-replies).Differences
				require.Len(t, differences, 2)
				require.Equal(t, makeVersion(2), differences[slices.Index(keys, objectKey)].Entry.Version)
				require.Equal(t, makeVersion(3), differences[slices.Index(keys, bucketKey)].Entry.Version)
			})
		})
	}
}
