package quorum_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestDownloadOfOverwrittenTileContinuesOnSlowDisk(t *testing.T) {
	runTileCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		node, expected := cluster.Nodes[0], bytes.Repeat([]byte("old"), 2*replica.BlobChunkSize)
		require.NoError(t, putTile(t, node, "tile", expected))
		cluster.WaitUntilConverged()
		_, body, err := node.GetCatalog().GetObject(t.Context(), testcluster.NewRootCaller(), tileBucket, "tile",
			func(object *catalog.Object, _ bool) (catalog.Range, error) {
				return catalog.Range{Length: object.Size}, nil
			})
		require.NoError(t, err)
		defer body.Close()

		// A member remembers the location of one replaced version.
		for _, replacement := range []string{"new", "newer", "newest"} {
			require.NoError(t, putTile(t, node, "tile", []byte(replacement)))
			cluster.WaitUntilConverged()
		}
		node.SlowDisk(50 * time.Millisecond)
		actual, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "received %d other bytes, expected %d", len(actual), len(expected))
	})
}
