package cluster_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/test/harness"
)

// A status has the time of the poll of the members that produced it.
func TestStatusClientsShareTheirPollsOfTheMembers(t *testing.T) {
	t.Parallel()
	const clientCount, requestCount, maxPollsPerSecond = 100, 4, 4
	node := harness.NewCluster(t, harness.Options{Size: 3}).Nodes[0]
	var mutex sync.Mutex
	var clients errgroup.Group
	pollTimes, started := map[time.Time]bool{}, time.Now()
	for range clientCount {
		clients.Go(func() error {
			for range requestCount {
				status, err := node.TryGetStatus()
				if err != nil {
					return err
				}
				mutex.Lock()
				pollTimes[status.Time] = true
				mutex.Unlock()
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	require.LessOrEqual(t, len(pollTimes), 1+int(time.Since(started).Seconds()*maxPollsPerSecond))
}
