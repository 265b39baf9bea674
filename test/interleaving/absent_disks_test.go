package interleaving

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestWriteWithoutBodyDisksIsNotRefusedAsFull(t *testing.T) {
	runWithBodyDisks(t, 3, func(s *script) {
		for _, node := range s.Nodes[:nodeC] {
			for _, disk := range node.BodyDisks {
				disk.Lose()
			}
		}
		time.Sleep(2 * time.Minute)
		require.True(s.t, s.Nodes[nodeA].GetStatus().LacksBodyDisks())
		var tile replica.Item
		tile.Key, tile.Body, tile.Size = key, make([]byte, 100<<10), 100<<10
		// The first write is refused by the members, and the second before it is sent.
		firstError, secondError := s.tryWriteItems(nodeA, tile), s.tryWriteItems(nodeA, tile)
		_, blobError := s.Nodes[nodeB].GetCoordinator().UploadBlob(s.t.Context(), bytes.NewReader(tile.Body))
		for _, err := range []error{firstError, secondError, blobError} {
			require.ErrorIs(s.t, err, quorum.ErrNoQuorum)
			require.NotErrorIs(s.t, err, quorum.ErrDiskFull)
		}
	})
}

// The member without body disks replies first, so the later replies decide whether its disks would help.
func TestFullClusterIsReportedAsFullAlthoughOneNodeLacksItsBodyDisks(t *testing.T) {
	runWithBodyDisks(t, 3, func(s *script) {
		for _, disk := range s.Nodes[nodeA].BodyDisks {
			disk.Lose()
		}
		s.limitBodyDisks(-1, nodeB, nodeC)
		time.Sleep(2 * time.Minute)
		require.True(s.t, s.Nodes[nodeA].GetStatus().LacksBodyDisks())
		s.SetLink(nodeA, nodeB, testcluster.Link{Delay: 10 * time.Millisecond})
		s.SetLink(nodeA, nodeC, testcluster.Link{Delay: 50 * time.Millisecond})
		var tile replica.Item
		tile.Key, tile.Body, tile.Size = key, make([]byte, 100<<10), 100<<10
		for range 2 {
			require.ErrorIs(s.t, s.tryWriteItems(nodeA, tile), quorum.ErrDiskFull)
		}
	})
}
