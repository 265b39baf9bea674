package cluster_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// cutPower kills all nodes and removes their witnesses.
func cutPower(cluster *harness.Cluster) {
	for _, node := range cluster.Nodes {
		node.Kill()
		node.RemoveWitness()
	}
}

func TestSixOfSevenNodesResumeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{})
	buckets := createBucket(t, cluster)
	require.NoError(t, buckets[6].Put(t.Context(), "tile", []byte("content")))
	cutPower(cluster)
	for _, node := range cluster.Nodes[:5] {
		node.Start()
	}
	cluster.WaitUntil("five nodes ask for an operator", func() bool {
		status, err := cluster.Nodes[0].TryGetStatus()
		return err == nil && status.Nodes[0].Repair.NextCommand == "plenum vouch"
	})
	require.Equal(t, http.StatusServiceUnavailable, buckets[0].Get(t.Context(), "tile").Status)

	cluster.Nodes[5].Start()
	cluster.WaitUntilVoting()
	for _, bucket := range buckets[:6] {
		requireBody(t, bucket, "tile", "content")
	}
}

func TestNodesThatTrustTheirDisksResumeAsAMajority(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3, Configure: func(node *harness.Node) {
		node.Config.Cluster.MaxUnseenRollbacks = new(0)
	}})
	buckets := createBucket(t, cluster)
	require.NoError(t, buckets[2].Put(t.Context(), "tile", []byte("content")))
	cutPower(cluster)
	cluster.Nodes[0].Start()
	cluster.Nodes[1].Start()
	cluster.WaitUntilVoting()
	requireBody(t, buckets[0], "tile", "content")
}
