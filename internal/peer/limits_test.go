package peer

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

func TestEveryLaneAcceptsLargestMessage(t *testing.T) {
	for _, limit := range laneLimits {
		require.GreaterOrEqual(t, min(limit.callBytes, limit.handlerBytes), replica.MaxMessageSize)
	}
}

func TestWriteLaneAbsorbsBurstAndRefusesExcess(t *testing.T) {
	limit := laneLimits[replica.LaneWrite]
	for name, test := range map[string]struct{ bodySize, acceptedCount, handlerCount int }{
		"small writes": {100, limit.callCount, limit.handlerCount},
		"large tiles":  {record.MaxBodySize, limit.callBytes/record.MaxBodySize - 1, limit.handlerBytes/record.MaxBodySize - 1},
	} {
		t.Run(name, func(t *testing.T) {
			gate := newGate()
			pair := startPair(t, &stubReplica{onRequest: gate.block})
			results := make(chan error)
			for range test.acceptedCount + 1 {
				go func() {
					_, err := pair.Apply(t.Context(), newApply(0, test.bodySize))
					results <- err
				}()
			}
			require.ErrorIs(t, receiveValue(t, results), replica.ErrOverloaded)
			gate.waitUntilBlocked(t, test.handlerCount)
			close(gate.opened)
			for range test.acceptedCount {
				require.NoError(t, receiveValue(t, results))
			}
			_, err := pair.Apply(t.Context(), newApply(0, test.bodySize))
			require.NoError(t, err)
			require.EqualValues(t, 1, pair.client.GetStats()[1].Lanes[replica.LaneWrite].DroppedCalls)
		})
	}
}

func getHeapBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The chunks are small enough for the direct write, and fill the socket.
func TestAbandonedCallsReturnAndPinBoundedMemory(t *testing.T) {
	const chunkSize = maxDirectSize - 1024
	limit := laneLimits[replica.LaneBlob]
	pair := startPair(t, &stubReplica{onRequest: newGate().block})
	initialBytes, overloadedCount := getHeapBytes(), 0
	for range 3 * limit.callCount {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Microsecond)
		_, err := pair.WriteBlob(ctx, &replica.WriteBlobRequest{Data: make([]byte, chunkSize)})
		cancel()
		if errors.Is(err, replica.ErrOverloaded) {
			overloadedCount++
		} else {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
	}
	require.Positive(t, overloadedCount)
	require.Less(t, getHeapBytes()-initialBytes, limit.callCount*chunkSize*5/4)

	faults["kill"](pair.proxy, true)
	waitUntil(t, func() bool { return getHeapBytes()-initialBytes < 4<<20 })
}

// The write that fills the socket is partial, and writeQueue must finish it.
func TestDirectWritesSurviveFullSocket(t *testing.T) {
	const callCount, size = 1000, maxDirectSize - 1024
	gate := newGate()
	pair := startPair(t, &stubReplica{onRequest: gate.block})
	lane := pair.client.members[1].session.Load().lanes[replica.LaneBlob]
	var replies []<-chan receivedReply
	client := replica.NewClient(transportFunc(func(request [][]byte) {
		reply, err := lane.startCall(newFrame(0, request))
		require.NoError(t, err)
		replies = append(replies, reply)
	}))
	for range callCount {
		_, _ = client.WriteBlob(t.Context(), &replica.WriteBlobRequest{Data: testContent[:size]})
	}
	close(gate.opened)
	for _, reply := range replies {
		require.NotEmpty(t, receiveValue(t, reply).data)
	}
}

// transportFunc passes encoded requests to a function and returns no reply.
type transportFunc func(request [][]byte)

func (f transportFunc) RoundTrip(_ context.Context, _ replica.Lane, request [][]byte) ([]byte, error) {
	f(request)
	return nil, replica.ErrUnreachable
}

func (transportFunc) GetProtocolVersion() int { return replica.ProtocolVersion }
