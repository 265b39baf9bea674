package quorum_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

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

// A dropped member pulls the whole blob later, which costs its disk and a donor's more than the wait would have.
func TestUploadKeepsAMemberUnlessItDelaysTheMajorityByAQuarter(t *testing.T) {
	const chunkCount, chunkTime = 32, 100 * time.Millisecond
	for slowChunkTime, expectsCopy := range map[time.Duration]bool{chunkTime * 6 / 5: true, 2 * chunkTime: false} {
		runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
			chunkTimes := []time.Duration{0, chunkTime, slowChunkTime}
			lastChunks := cluster.Observe(testcluster.Requests("WriteBlob").And(func(message *testcluster.Message) bool {
				time.Sleep(chunkTimes[message.To])
				return message.To == 2 && message.Request.(*replica.WriteBlobRequest).Last
			}))
			content, started := bytes.NewReader(make([]byte, chunkCount*replica.BlobChunkSize-1)), time.Now()
			_, err := cluster.Nodes[0].GetCoordinator().UploadBlob(t.Context(), content)
			require.NoError(t, err)
			require.Less(t, time.Since(started), chunkCount*chunkTime*4/3)
			time.Sleep(chunkCount * slowChunkTime)
			require.Equal(t, expectsCopy, len(lastChunks.GetMessages()) == 1, "slowChunkTime %v", slowChunkTime)
		})
	}
}
