package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/xfail"
)

// A copy that is made file by file during writes can have a short file that is not among the newest.
func TestShortOlderBodyFileIsNoVoteAtStart(t *testing.T) {
	runStoreTest(t, Options{MaxLogBodyBytes: 1 << 10, BodyFileBytes: 1}, func(t *testing.T, h *harness) {
		key := h.applyObjects(200, tileSize)[0].Key
		h.replaceFile(h.getBodyPath(h.lookup(key).Location), nil)
		h.delayBodyFileStats(time.Millisecond)
		h.restart()
		isVote := h.GetHeader().Voting && !h.lookup(key).Damaged
		xfail.ExpectFailure(t, func(t require.TestingT) { require.False(t, isVote) })
	})
}
