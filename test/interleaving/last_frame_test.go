package interleaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/store"
)

func storeBodiesInLog(options *store.Options) { options.MaxLogBodyBytes = bodySize }

// readAfterKeyCorruption writes key and then laterCount other keys on two of three nodes. It flips a bit
// of key in the segments of both during a power loss, and reads key after the recovery.
func (s *script) readAfterKeyCorruption(laterCount int) (string, error) {
	s.Nodes[nodeC].LosePower()
	require.NoError(s.t, s.tryWriteItems(nodeA, newItem(key, "new")))
	for range laterCount {
		require.NoError(s.t, s.tryWriteItems(nodeA, newItem("o/later", "other")))
	}
	for _, node := range s.Nodes[:nodeC] {
		node.LosePower()
		require.Equal(s.t, 1, node.CorruptContentExceptMirrors([]byte(key)))
	}
	s.rebootAll()
	s.StartRepair()
	time.Sleep(settleTime)
	return s.tryRead(nodeC, key)
}

func TestCorruptKeyInTheLastFrameOfAllHoldersHidesNoWrite(t *testing.T) {
	t.Parallel()
	runScriptWithStore(t, 3, storeBodiesInLog, func(s *script) {
		value, err := s.readAfterKeyCorruption(0)
		require.NoError(s.t, err)
		require.Equal(s.t, "new", value)
	})
}

// Neither the index nor a mirror file has the key, so no node knows which record it has lost.
func TestCorruptKeyInAnUnflushedFrameOfAllHoldersHidesNoWrite(t *testing.T) {
	t.Parallel()
	runScriptWithStore(t, 3, storeBodiesInLog, func(s *script) {
		value, err := s.readAfterKeyCorruption(2)
		require.True(s.t, err != nil || value == "new", "read %q", value)
		s.requireDataLossReport(true)
	})
}
