package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/store"
	"plenum/test/xfail"
)

// The key is in the decisions of the last frame, so no node knows which record it has lost.
func TestCorruptKeyInTheLastFrameOfAllHoldersHidesNoWrite(t *testing.T) {
	t.Parallel()
	keepBodiesInLog := func(options *store.Options) { options.MaxLogBodyBytes = bodySize }
	runScriptWithStore(t, 3, keepBodiesInLog, func(s *script) {
		s.Nodes[nodeC].LosePower()
		require.NoError(s.t, s.tryWriteItems(nodeA, newItem(key, "new")))
		for _, node := range s.Nodes[:nodeC] {
			node.LosePower()
			require.Equal(s.t, 1, node.CorruptContent([]byte(key)))
		}
		s.rebootAll()
		s.StartRepair()
		time.Sleep(settleTime)
		value, err := s.tryRead(nodeC, key)
		xfail.ExpectFailure(s.t, func(t require.TestingT) { require.True(t, err != nil || value == "new", "read %q", value) })
	})
}
