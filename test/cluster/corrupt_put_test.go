package cluster_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

func TestCorruptPutGets503WithoutAMajority(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 2})
	bucket := cluster.Nodes[0].OpenBucket("tiles")
	require.NoError(t, bucket.Create(t.Context()))
	putCorruptTile := func() int {
		_, err := bucket.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &bucket.Name, Key: new("tile"), Body: strings.NewReader("tile"), ContentMD5: new("AAAAAAAAAAAAAAAAAAAAAA=="),
		})
		require.Error(t, err)
		return harness.DescribeError(err).Status
	}
	require.Equal(t, http.StatusBadRequest, putCorruptTile())
	cluster.Nodes[1].Kill()
	require.Equal(t, http.StatusServiceUnavailable, putCorruptTile())
}
