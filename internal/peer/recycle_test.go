package peer

import (
	"bytes"
	"context"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

// recyclingReplica reads bodies into the buffers of its replies, as a store does.
type recyclingReplica struct{ stubReplica }

func (*recyclingReplica) ReadBody(_ context.Context, request *replica.ReadBodyRequest) (*replica.DataReply, error) {
	reply := &replica.DataReply{}
	reply.Data = *reply.NewBuffer(request.Length, request.Length)
	copy(reply.Data, testContent[request.Offset:])
	return reply, nil
}

func TestContentOfRepliesIsRecycledOnBothSides(t *testing.T) {
	const callCount, bodySize = 100, 1 << 20
	// A garbage collection frees the idle buffers.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	pair := startPair(t, &recyclingReplica{})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for offset := range int64(callCount) {
		reply, err := pair.ReadBody(t.Context(), &replica.ReadBodyRequest{Offset: offset, Length: bodySize})
		require.NoError(t, err)
		require.True(t, bytes.Equal(testContent[offset:][:bodySize], reply.Data), "offset %d", offset)
		reply.Release()
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(callCount*bodySize/2))
}
