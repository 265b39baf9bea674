package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusReportsEmptiedMajorityUntilLossIsAcknowledged(t *testing.T) {
	cluster := createDevCluster(t, 3)
	cluster.start()
	putTile(t, cluster.newClient(), "tile")
	cluster.stop()
	for index := range 2 {
		require.NoError(t, os.RemoveAll(cluster.loadConfig(index).Storage.DataDirectory))
	}
	cluster.start()
	waitForHeadline := func(headline string) (output string) {
		require.Eventually(t, func() bool {
			output, _ = runCommand("status", "--config", cluster.getConfigPath(2))
			return strings.HasPrefix(output, headline)
		}, waitTimeout, pollInterval)
		return output
	}
	require.NotContains(t, waitForHeadline("Possible data loss: 3 of 3 nodes vote"), "Safe")
	_, err := runCommand("acknowledge-loss", "--config", cluster.getConfigPath(0))
	require.NoError(t, err)
	require.Contains(t, waitForHeadline("Healthy"), "Safe")
}
