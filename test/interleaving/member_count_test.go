package interleaving

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
)

// raceConditionalWrites starts two writes on expected through each node at once. It
// requires that exactly one is acknowledged, and returns its value.
func (s *script) raceConditionalWrites(expected string) string {
	s.t.Helper()
	results := make([]error, 2*len(s.Nodes))
	var clients sync.WaitGroup
	for client := range results {
		clients.Go(func() {
			results[client] = <-s.startConditional(client/2, fmt.Sprint(expected, "/", client), expected)
		})
	}
	clients.Wait()
	var winners []string
	for client, err := range results {
		if err == nil {
			winners = append(winners, fmt.Sprint(expected, "/", client))
		} else {
			require.ErrorIs(s.t, err, errConditionFailed)
		}
	}
	require.Len(s.t, winners, 1)
	return winners[0]
}

// One member has no peer to ask, and with two or four a cover is less than a majority.
// Slow syncs make prepares meet commits in progress, and restarts raise the promises.
func TestConditionalWritesHaveOneWinnerWithAnyMemberCount(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 2, 4} {
		runScript(t, memberCount, func(s *script) {
			s.SetAllLinks(testcluster.Link{Delay: 100 * time.Microsecond, Jitter: 300 * time.Microsecond})
			for member, node := range s.Nodes {
				node.SetDiskHook(func(operation errorfs.Op) error {
					if testcluster.IsLogSync(operation) {
						time.Sleep(time.Duration(10+member) * time.Millisecond)
					}
					return nil
				})
			}
			value := absent
			for round := range 8 {
				value = s.raceConditionalWrites(value)
				s.requireRead(round%memberCount, key, value)
				time.Sleep(startDelay)
				s.Nodes[round%memberCount].Restart()
			}
			s.requireFinalValue(key, value)
		})
	}
}
