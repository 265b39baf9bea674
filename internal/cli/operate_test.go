package cli

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStatusReportsEmptiedMajorityUntilLossIsAccepted(t *testing.T) {
	cluster := createDevCluster(t, 3)
	cluster.start()
	putTile(t, cluster.newClient(), "tile")
	cluster.stop()
	for index := range 2 {
		require.NoError(t, os.RemoveAll(cluster.loadConfig(index).Storage.DataDirectory))
	}
	cluster.startProcess()
	waitForStatus := func(isExpected func(output string) bool) (output string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			output, _ = runCommand("status", "--config", cluster.getConfigPath(2))
			assert.True(t, isExpected(output), output)
		}, waitTimeout, pollInterval)
		return output
	}
	require.NotContains(t, waitForStatus(func(output string) bool {
		return strings.HasPrefix(output, "Possible data loss: ") && strings.Contains(output, "Next command:          plenum vouch --accept-loss")
	}), "Safe")
	_, err := runCommand("acknowledge-loss", "--config", cluster.getConfigPath(0))
	require.ErrorContains(t, err, "Did you mean this?\n\tvouch")
	_, err = runCommand("vouch", "--accept-loss", "--config", cluster.getConfigPath(0))
	require.NoError(t, err)
	cluster.waitForOutput("Plenum is ready")
	require.Contains(t, waitForStatus(func(output string) bool {
		// The disk of the machine that runs this test may be nearly full.
		var disk syscall.Statfs_t
		isDiskLow := syscall.Statfs(cluster.directory, &disk) == nil && disk.Bavail <= disk.Blocks/10
		lowDiskCount := strings.Count(output, "Next: Delete objects or other files")
		return strings.HasPrefix(output, "Healthy") ||
			isDiskLow && strings.HasPrefix(output, "Degraded: 3 of 3") && lowDiskCount == strings.Count(output, "Next:")
	}), "Safe")
}
