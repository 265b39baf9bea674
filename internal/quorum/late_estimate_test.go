package quorum_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// measureDownloadBesideASlowLink returns how long node 2 takes to serve 12 MiB that only its peers hold.
// Each chunk from node 0 takes 1 s, and each estimate from node 1 takes estimateDelay.
func measureDownloadBesideASlowLink(t *testing.T, estimateDelay time.Duration) (duration time.Duration) {
	runCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		content := generateContent(12 << 20)
		cluster.Partition(2)
		writeScan(t, cluster.Nodes[0], "oscan", content)
		cluster.Heal()
		time.Sleep(time.Second)
		defer time.Sleep(time.Second) // The delayed calls must end before the test.
		delayMessages(cluster, testcluster.Replies("ReadBlob").To(0), time.Second)
		delayMessages(cluster, testcluster.Replies("EstimateReads").To(1), estimateDelay)
		startTime := time.Now()
		assertContent(t, cluster.Nodes[2], "oscan", content)
		duration = time.Since(startTime)
	})
	return duration
}

func TestDownloadAvoidsASlowLinkAlthoughTheOtherPeerEstimatesLate(t *testing.T) {
	const maxDuration = 5 * time.Second
	require.Less(t, measureDownloadBesideASlowLink(t, 0), maxDuration, "without the delay")
	require.Less(t, measureDownloadBesideASlowLink(t, 60*time.Millisecond), maxDuration)
}
