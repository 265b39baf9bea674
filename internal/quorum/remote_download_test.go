package quorum_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

// openRemoteContent writes content to nodes 1 and 2, and opens it through node 0.
func openRemoteContent(t *testing.T, cluster *testcluster.Cluster, content string, hasBlobs bool) *quorum.Body {
	cluster.Refuse(testcluster.Requests("Apply", "WriteBlob").To(0))
	if hasBlobs {
		writeScan(t, cluster.Nodes[1], "otile", content)
	} else {
		require.NoError(t, writeItems(t, cluster.Nodes[1], newItem("otile", content)))
	}
	body, err := openContent(t, cluster.Nodes[0], "otile", 0, int64(len(content)))
	require.NoError(t, err)
	return body
}

// replaceContent overwrites the key twice, since a store remembers the last version that it has replaced.
func replaceContent(t *testing.T, cluster *testcluster.Cluster) {
	synctest.Wait() // A download waits only for the first lease.
	require.NoError(t, writeItems(t, cluster.Nodes[1], newItem("otile", "new")))
	require.NoError(t, writeItems(t, cluster.Nodes[1], newTombstone("otile")))
	time.Sleep(5 * time.Minute)
}

func TestOverwriteDoesNotEndASlowDownloadFromAPeer(t *testing.T) {
	for size, hasBlobs := range map[int]bool{2 << 20: false, 9 << 20: true} {
		runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
			content := generateContent(size)
			body := openRemoteContent(t, cluster, content, hasBlobs)
			if !hasBlobs {
				require.True(t, body.LimitChunks(64<<10, 0))
			}
			replaceContent(t, cluster)
			actual, err := io.ReadAll(body)
			require.NoError(t, err)
			require.True(t, content == string(actual))

			usedBytes := cluster.Nodes[1].GetUsedBytes()
			require.NoError(t, body.Close())
			time.Sleep(2 * time.Minute)
			require.Less(t, cluster.Nodes[1].GetUsedBytes(), usedBytes-1<<20)
		})
	}
}

func TestSlowDownloadKeepsItsBufferIfThePeersHaveReplacedTheVersion(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		content := generateContent(2 << 20)
		body := openRemoteContent(t, cluster, content, false)
		defer body.Close()
		replaceContent(t, cluster)
		require.False(t, body.LimitChunks(64<<10, 0))
		actual, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, content == string(actual))
	})
}

func TestPeersFreeTheContentOfADownloadWhoseNodeHasDied(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		body := openRemoteContent(t, cluster, generateContent(2<<20), false)
		defer body.Close()
		require.True(t, body.LimitChunks(64<<10, 0))
		replaceContent(t, cluster)
		usedBytes := cluster.Nodes[1].GetUsedBytes()
		cluster.Nodes[0].Kill()
		time.Sleep(2 * time.Minute)
		require.Less(t, cluster.Nodes[1].GetUsedBytes(), usedBytes-1<<20)
	})
}
