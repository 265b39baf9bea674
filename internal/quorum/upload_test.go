package quorum_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// callbackReader is an empty reader that runs when it is read.
type callbackReader func()

func (callback callbackReader) Read([]byte) (int, error) {
	callback()
	return 0, io.EOF
}

// uploadWithStragglers uploads content through node 0 of seven. Nodes 4 to 6 are stalled during its first half,
// after which killedMembers are killed.
func uploadWithStragglers(
	t *testing.T, cluster *testcluster.Cluster, content string, killedMembers ...int,
) (record.Blob, error) {
	held := cluster.Hold(testcluster.Requests("WriteBlob").To(4, 5, 6))
	injectFault := callbackReader(func() {
		held.Release()
		for _, member := range killedMembers {
			cluster.Nodes[member].Kill()
		}
	})
	middle := len(content) / 2
	reader := io.MultiReader(strings.NewReader(content[:middle]), injectFault, strings.NewReader(content[middle:]))
	return cluster.Nodes[0].GetCoordinator().UploadBlob(t.Context(), reader)
}

func TestUploadSurvivesAFailureAfterItsStragglersWereDropped(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		content := generateContent(12*replica.BlobChunkSize + 17)
		blob, err := uploadWithStragglers(t, cluster, content, 3)
		require.NoError(t, err)

		holderCount := 0
		for _, node := range cluster.Nodes {
			if !node.IsRunning() {
				continue
			}
			request := &replica.ReadBlobRequest{ID: blob.ID, Offset: blob.Size - 17, Length: 17}
			if _, err := node.GetStore().ReadBlob(t.Context(), request); err == nil {
				holderCount++
			}
		}
		require.GreaterOrEqual(t, holderCount, 4)

		item := newItem("okey", "")
		item.Blobs, item.Size = []record.Blob{blob}, blob.Size
		require.NoError(t, writeItems(t, cluster.Nodes[0], item))
		cluster.Nodes[3].Start()
		cluster.WaitUntilVoting()
		for _, node := range cluster.Nodes[:3] {
			node.Kill()
		}
		requireBody(t, cluster.Nodes[3], content)
	})
}

func TestUploadFailsIfNoMajorityCanHoldItsBlob(t *testing.T) {
	runCluster(t, 7, func(t *testing.T, cluster *testcluster.Cluster) {
		_, err := uploadWithStragglers(t, cluster, generateContent(12*replica.BlobChunkSize), 3, 4, 5, 6)
		require.ErrorIs(t, err, quorum.ErrNoQuorum)
	})
}
