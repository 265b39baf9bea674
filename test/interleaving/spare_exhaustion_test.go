package interleaving

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// Each start releases a spare file, and the other program takes the part of it that the node has not used.
func TestNodeKeepsStartingBesideAProgramThatFillsTheDisk(t *testing.T) {
	runOnSmallDisk(t, func(s *script, node *testcluster.Node) {
		s.write(nodeA, key, "value")
		time.Sleep(settleTime)
		node.SetDiskHook(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync { // The other program runs while the node waits for a sync.
				node.FillDisk(0)
			}
			return nil
		})
		var err error
		startCount := 0
		for maxStartCount := 3 * s.countSpareFiles(); err == nil && startCount < maxStartCount; startCount++ {
			time.Sleep(startDelay)
			node.Kill()
			node.FillDisk(0)
			err = node.TryStart()
		}
		node.SetDiskHook(nil)
		xfail.ExpectFailure(s.t, "disk is full", func(t require.TestingT) { require.NoError(t, err, "start %d", startCount) })
		if err != nil {
			require.ErrorContains(s.t, err, "free 1 GiB on that file system")
			require.Zero(s.t, s.countSpareFiles())
			node.FreeDisk()
			node.Start()
		}
		s.WaitUntilVoting()
		s.requireRead(nodeA, key, "value")
	})
}
