package fault

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/history"
)

func TestRestoredCopyDropsPurgedKeysAndDownloadsOnlyTheDifference(t *testing.T) {
	t.Parallel()
	const (
		restored, keyCount, objectBytes = 6, 300, 64 << 10
		newKeyCount, scanBytes          = 10, 11 << 20
		keptBytes, newBytes             = keyCount*2/3*objectBytes + scanBytes, newKeyCount * objectBytes
	)
	c := newCluster(t, nodeCount, nil)
	deleted := []string{"scan/deleted"}
	for index := range keyCount {
		key := fmt.Sprintf("tile/%d", index)
		c.putObject(key, objectBytes)
		if index%3 == 0 {
			deleted = append(deleted, key)
		}
	}
	for _, key := range []string{"scan/kept", "scan/deleted"} {
		c.retryUntilSuccess(func() *history.Operation {
			return c.recorder.PutMultipart(t.Context(), history.Target{Key: key}, scanBytes)
		})
	}
	c.WaitUntilConverged()
	copyDirectory := c.copyDisk(restored)

	c.deleteKeys(deleted)
	for index := range newKeyCount {
		c.putObject(fmt.Sprintf("new/%d", index), objectBytes)
	}
	c.WaitUntilConverged()
	expected := c.WaitForStatus("all tombstones are purged", func(node, _ *admin.NodeStatus) bool { return node.TombstoneCount == 0 })[0]

	// measureCatchUp returns the bytes that the proxies deliver to the node until it has converged.
	measureCatchUp := func(copyDirectory string) int64 {
		c.killNodes(restored)
		c.replaceDisk(restored, copyDirectory)
		initialBytes := c.network.getReceivedBytes(restored)
		c.Nodes[restored].Start()
		require.Equal(t, expected.Digest, c.WaitUntilConverged()[restored].Digest)
		return c.network.getReceivedBytes(restored) - initialBytes
	}
	restoredBytes := measureCatchUp(copyDirectory)
	require.NoError(t, c.recorder.ReadAll(t.Context(), false))
	wipedBytes := measureCatchUp("")
	t.Logf("%d bytes kept and %d new; the restored node received %d, and the wiped node %d", keptBytes, newBytes, restoredBytes, wipedBytes)
	require.Less(t, restoredBytes, int64(newBytes+keptBytes/5))
	require.Greater(t, wipedBytes, int64(newBytes+keptBytes))
	c.checkHistory()
}
