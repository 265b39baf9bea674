package cluster_test

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// Each serial order of the copy and the other write ends with that write's content.
func TestSelfCopyNeverRestoresReplacedContent(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), harness.NewCluster(t, harness.Options{})
	buckets, copier := createBucket(t, cluster), cluster.Nodes[1].NewClient()
	for attempt := range 200 {
		require.NoError(t, buckets[0].Put(ctx, "tile", []byte("old")))
		copied := make(chan error, 1)
		go func() {
			_, err := copier.CopyObject(ctx, &s3.CopyObjectInput{
				Bucket: new("tiles"), Key: new("tile"), CopySource: new("tiles/tile"),
				MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"stain": "DAPI"},
			})
			copied <- err
		}()
		isDelete := attempt%2 == 0
		if isDelete {
			require.NoError(t, buckets[2].Delete(ctx, "tile"))
		} else {
			require.NoError(t, buckets[2].Put(ctx, "tile", []byte("new")))
		}
		if err := <-copied; err != nil {
			// 503 means that the other write has hidden whether the copy preceded it.
			status := harness.DescribeError(err).Status
			require.Contains(t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, status, err)
		}
		if isDelete {
			require.Equal(t, http.StatusNotFound, buckets[3].Get(ctx, "tile").Status, "attempt %d", attempt)
		} else {
			requireBody(t, buckets[3], "tile", "new")
		}
	}
}
