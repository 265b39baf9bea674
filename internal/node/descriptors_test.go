package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/peer"
	"plenum/internal/record"
	"plenum/internal/s3"
)

func TestDescriptorSharesAreUsableAndFitTheLimit(t *testing.T) {
	for memberCount := 1; memberCount <= record.MaxMembers; memberCount++ {
		for limit := 1023; limit < 1<<21; limit += 1 + limit/50 {
			b, err := divideDescriptors(limit, memberCount)
			require.NoError(t, err)
			require.GreaterOrEqual(t, min(b.adminConnections, b.peerHandshakes), 32)
			require.GreaterOrEqual(t, min(b.s3Connections, b.storeFiles, b.storeReserve), 64)
			total := processDescriptorCount + (memberCount-1)*peer.DescriptorsPerPeer + b.peerHandshakes +
				b.s3Connections + s3.ConnectionMargin + b.adminConnections + b.storeFiles + b.storeReserve
			require.LessOrEqual(t, total, limit)
		}
	}
}
