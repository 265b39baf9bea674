package quorum_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// A download pins only content on its own node.
func TestOverwriteDoesNotEndASlowDownloadFromAPeer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, content := cluster.Nodes[0], generateContent(2<<20)
		cluster.Refuse(testcluster.Requests("Apply").To(0))
		require.NoError(t, writeItems(t, cluster.Nodes[1], newItem("otile", content)))
		body, err := openContent(t, node, "otile", 0, int64(len(content)))
		require.NoError(t, err)
		defer body.Close()
		body.LimitChunks(64<<10, 0)
		require.NoError(t, writeItems(t, cluster.Nodes[1], newItem("otile", "new")))
		time.Sleep(time.Minute)
		actual, err := io.ReadAll(body)
		require.True(t, content[:len(actual)] == string(actual))
		xfail.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	})
}
