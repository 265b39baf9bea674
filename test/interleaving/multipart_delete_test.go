package interleaving

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// writeMultipartObjects stores objects with keys of the maximum size, and returns the keys.
// Their records refer partCount times to one blob, which is much cheaper than uploading the parts.
func (s catalogScript) writeMultipartObjects(objectCount, partCount int) (keys []string) {
	ctx, coordinator := s.t.Context(), s.Nodes[nodeA].GetCoordinator()
	for index := range objectCount {
		keys = append(keys, fmt.Sprintf("%0*d", catalog.MaxObjectKeySize, index))
		_, err := s.getCatalog(nodeA).PutObject(ctx, newRoot(), bucketName, keys[index], catalog.Attributes{}, testcluster.NewContent(nil), catalog.Condition{})
		require.NoError(s.t, err)
	}
	blob, err := coordinator.UploadBlob(ctx, strings.NewReader("part"))
	require.NoError(s.t, err)
	page, err := coordinator.List(ctx, quorum.ConsistencyQuorum, quorum.ListOptions{Prefix: string(record.ObjectKeySpace), Limit: objectCount})
	require.NoError(s.t, err)
	require.Len(s.t, page.Records, objectCount)
	for _, listed := range page.Records {
		object := record.Record{
			Key: listed.Key, Metadata: listed.Metadata, Size: int64(partCount) * blob.Size, Blobs: slices.Repeat([]record.Blob{blob}, partCount),
		}
		require.NoError(s.t, s.tryWriteItems(nodeA, replica.Item{Entry: replica.Entry{Record: object}}))
	}
	return keys
}

// The commits of one DeleteObjects together exceed the timeout of a write. Virtual time omits CPU time, so commitDuration emulates busy CPUs.
// The long keys make 32 objects take 8 commits; 1,000 objects with keys of 80 bytes take about 40.
func TestDeleteObjectsWithManyPartsSucceedsWithSlowCommits(t *testing.T) {
	const objectCount, partCount, commitDuration = 32, 1000, 1500 * time.Millisecond
	t.Parallel()
	runScriptWithStore(t, 1, useLargeStore, func(base *script) {
		s, node := catalogScript{base}, base.Nodes[nodeA]
		s.createBucket(nodeA)
		deleteObjects := func(keys []string) error {
			node.SetDiskHook(func(operation errorfs.Op) error {
				if testcluster.IsLogSync(operation) {
					time.Sleep(commitDuration)
				}
				return nil
			})
			err := s.getCatalog(nodeA).DeleteObjects(s.t.Context(), newRoot(), bucketName, keys)
			node.SetDiskHook(nil)
			s.WaitUntil("all objects are deleted", func() bool { return node.GetStatus().ObjectCount == 0 })
			return err
		}
		require.NoError(s.t, deleteObjects(s.writeMultipartObjects(objectCount, 1)))
		require.NoError(s.t, deleteObjects(s.writeMultipartObjects(objectCount, partCount)))
	})
}
