package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/keyindex"
)

// blockRebuild makes the next start of a stopped node hang after it has found its index lost, until resume. The open of a FIFO blocks.
func blockRebuild(t *testing.T, node *testNode) (resume func()) {
	path := filepath.Join(node.settings.Storage.DataDirectory, commitlog.ManifestName)
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	resume = sync.OnceFunc(func() {
		writer, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		require.NoError(t, writer.Close())
	})
	t.Cleanup(resume)
	return resume
}

// startRebuild returns the first of three nodes while it rebuilds its index. The peers fence its earliest epochs.
func startRebuild(t *testing.T, loseIndex func(dataDirectory string) error) (nodes []*testNode, resume func()) {
	nodes = newCluster(t, 3)
	for _, node := range nodes {
		node.settings.Repair.TombstoneGrace.Duration = pollInterval
	}
	startNodes(nodes)
	node := nodes[0]
	node.putTile()
	_, err := node.newRootClient().DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("tiles"), Key: new("other")})
	require.NoError(t, err)
	node.waitForStatus(func(status *admin.Status) bool {
		return status.Nodes[0].TombstoneCount+status.Nodes[1].TombstoneCount+status.Nodes[2].TombstoneCount == 0
	})
	require.NoError(t, node.stop())
	require.NoError(t, loseIndex(node.settings.Storage.DataDirectory))
	resume = blockRebuild(t, node)
	node.start()
	node.waitForStatus(func(status *admin.Status) bool { return status.Ready && hasCondition(status, "rebuilding_index") })
	return nodes, resume
}

func requestRebuild(dataDirectory string) error {
	return os.WriteFile(filepath.Join(dataDirectory, keyindex.RebuildName), nil, 0o600)
}

func TestNodeServesThroughPeersWhileItRebuildsItsIndex(t *testing.T) {
	for name, loseIndex := range map[string]func(string) error{
		"corrupt": requestRebuild,
		"removed": func(dataDirectory string) error {
			return os.RemoveAll(filepath.Join(dataDirectory, keyindex.DirectoryName))
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, resume := startRebuild(t, loseIndex)
			client := nodes[0].newRootClient()
			require.NoError(t, checkTile(client))
			require.NoError(t, putTile(client))
			nodes[1].waitForStatus(func(status *admin.Status) bool {
				return hasCondition(status, "rebuilding_index") && !hasCondition(status, "disk_failed") && status.VotingCount == 2
			})
			resume()
			waitUntilVoting(nodes)
			require.NoError(t, nodes[1].stop())
			require.NoError(t, checkTile(client))
		})
	}
}

func TestStopDoesNotWaitForARebuild(t *testing.T) {
	nodes, resume := startRebuild(t, requestRebuild)
	require.NoError(t, nodes[0].stop())
	resume()
	require.Eventually(t, func() bool {
		reopened, err := OpenStore(nodes[0].settings, slog.New(slog.DiscardHandler))
		return err == nil && reopened.Close() == nil
	}, waitTimeout, pollInterval)
}
