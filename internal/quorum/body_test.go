package quorum_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestLimitedChunksContinueAtTheFirstUnreadByte(t *testing.T) {
	const limit, rangeOffset, unreadBytes = 64 << 10, 1000, 100_001
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		content := generateContent(3<<20 + 5)
		applyItemsDirectly(t, cluster, []int{0, 1}, 10, newItem("otile", content))
		scan := newItem("oscan", "")
		for _, part := range []string{content[:1<<20+7], content[1<<20+7:]} {
			blob, err := cluster.Nodes[0].GetCoordinator().UploadBlob(t.Context(), strings.NewReader(part))
			require.NoError(t, err)
			scan.Blobs, scan.Size = append(scan.Blobs, blob), scan.Size+blob.Size
		}
		require.NoError(t, writeItems(t, cluster.Nodes[0], scan))

		for _, key := range []string{"otile", "oscan"} {
			for _, node := range cluster.Nodes {
				values := make([]quorum.Value, 1)
				_, err := node.GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, []string{key}, values)
				require.NoError(t, err)
				body, err := node.GetCoordinator().OpenBody(t.Context(), &values[0], rangeOffset, values[0].Size-rangeOffset)
				require.NoError(t, err)
				chunk, err := body.Next()
				require.NoError(t, err)
				actual := string(chunk[:len(chunk)-unreadBytes])
				body.LimitChunks(limit, unreadBytes)
				for chunk, err = body.Next(); !errors.Is(err, io.EOF); chunk, err = body.Next() {
					require.NoError(t, err)
					require.LessOrEqual(t, len(chunk), limit)
					actual += string(chunk)
				}
				require.True(t, content[rangeOffset:] == actual, "content of %q differs", key)
				require.NoError(t, body.Close())
			}
		}
	})
}

// pinRecorder records the blobs that a coordinator pins.
type pinRecorder struct {
	replica.Local
	pinned []record.Blob
}

func (r *pinRecorder) PinBlobs(blobs []record.Blob) func() {
	r.pinned = append(r.pinned, blobs...)
	return r.Local.PinBlobs(blobs)
}

func TestRangeReadPinsOnlyItsOwnBlobs(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		view := *cluster.Nodes[0].GetView()
		recorder := &pinRecorder{Local: view.Local}
		view.Local = recorder
		coordinator := quorum.New(&view, quorum.Options{})
		defer coordinator.Close()
		var scan quorum.Value
		for range 20 {
			blob, err := coordinator.UploadBlob(t.Context(), strings.NewReader("part"))
			require.NoError(t, err)
			scan.Blobs, scan.Size = append(scan.Blobs, blob), scan.Size+blob.Size
		}
		recorder.pinned = nil
		body, err := coordinator.OpenBody(t.Context(), &scan, 40, 8)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.Equal(t, scan.Blobs[10:12], recorder.pinned)
	})
}
