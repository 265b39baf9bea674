package peer

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// stubCheck accepts every handshake.
type stubCheck struct{ isExcluded atomic.Bool }

func (*stubCheck) GetStatus() *replica.StatusReply                    { return &replica.StatusReply{} }
func (*stubCheck) CheckStatus(_ int, _, _ *replica.StatusReply) error { return nil }
func (c *stubCheck) IsExcluded(int) bool                              { return c.isExcluded.Load() }

func TestExcludedMemberGetsOnlyStatusRequests(t *testing.T) {
	t.Parallel()
	var clientCheck, serverCheck stubCheck
	var requestCount atomic.Int64
	options := newOptions(1, "")
	options.StatusCheck = &serverCheck
	_, address := startServer(t, options, &stubReplica{onRequest: func(context.Context) { requestCount.Add(1) }})
	options = newOptions(0, address)
	options.StatusCheck = &clientCheck
	node := startNode(t, options)
	node.waitUntilConnected(t, true)
	client := replica.NewClient(node.GetTransport(1))
	for _, check := range []*stubCheck{&clientCheck, &serverCheck} {
		check.isExcluded.Store(true)
		for lane := range replica.LaneCount {
			require.ErrorIs(t, callLane(t.Context(), client, lane), replica.ErrUnreachable, "lane %d", lane)
		}
		_, err := client.GetStatus(t.Context(), &replica.StatusRequest{})
		require.NoError(t, err)
		check.isExcluded.Store(false)
	}
	require.Zero(t, requestCount.Load())
	require.NoError(t, callLane(t.Context(), client, replica.LaneWrite))
}

func (*stubCheck) ObserveStatus(int, *replica.StatusReply) {}
