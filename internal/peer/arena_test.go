package peer

import (
	"bytes"
	"context"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"plenum/internal/recycle"
	"plenum/internal/replica"
)

func getArenaUsage() [2]int {
	return [2]int{recycle.RequestArena.GetUsedBytes(), recycle.CiphertextArena.GetUsedBytes()}
}

// The socket has taken the whole request when its caller leaves, and refers to its ciphertext while other calls need memory.
func TestCiphertextIsNotReusedBeforeThePeerHasReadIt(t *testing.T) {
	const callCount = 24
	received := make(chan []byte, callCount)
	pair := startPair(t, &blobReceiver{received: received})
	pair.proxy.ToServer.IsSlow.Store(true)
	counters := &pair.client.members[1].counters[replica.LaneBlob]
	for index := range callCount {
		ctx, cancel := context.WithCancel(t.Context())
		sentBytes, result := counters.sentBytes.Load(), make(chan error)
		go func() {
			_, err := pair.WriteBlob(ctx, &replica.WriteBlobRequest{Data: testContent[index:][:minSealedSize+index]})
			result <- err
		}()
		waitUntil(t, func() bool { return counters.sentBytes.Load() > sentBytes })
		cancel()
		_ = receiveValue(t, result) // The call may have succeeded before.
	}
	pair.proxy.ToServer.IsSlow.Store(false)
	for range callCount {
		data := receiveValue(t, received)
		require.True(t, bytes.Equal(testContent[len(data)-minSealedSize:][:len(data)], data))
	}
}

type bodyObserver struct {
	stubReplica
	bodies chan []byte
}

func (o *bodyObserver) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	o.bodies <- request.Items[0].Body
	return o.stubReplica.Apply(ctx, request)
}

func TestLargeWriteArrivesAlignedInTheArena(t *testing.T) {
	observer := &bodyObserver{bodies: make(chan []byte, 1)}
	pair := startPair(t, observer)
	for _, size := range []int{minArenaRequestSize, 3*maxSegmentSize + 1} {
		_, err := pair.Apply(t.Context(), newApply(size%1000, size))
		require.NoError(t, err)
		body := receiveValue(t, observer.bodies)
		require.True(t, recycle.RequestArena.Contains(body))
		require.Zero(t, uintptr(unsafe.Pointer(&body[0]))%recycle.HugeBufferAlignment)
	}
}

// The calls are in their handlers, or partly sent, or queued. Together they exceed both arenas.
func TestLostConnectionLeaksNoArenaMemory(t *testing.T) {
	const handlerCount, callCount, size = 3, 12, 8 << 20
	initialUsage, gate := getArenaUsage(), newGate()
	pair, results := startPair(t, &stubReplica{onRequest: gate.block}), make(chan error)
	for index := range callCount {
		if index == handlerCount {
			gate.waitUntilBlocked(t, handlerCount)
			pair.proxy.ToServer.IsSlow.Store(true)
		}
		go func() {
			_, err := pair.Apply(t.Context(), newApply(index, size))
			results <- err
		}()
	}
	waitUntil(t, func() bool { return getArenaUsage()[0] > initialUsage[0]+(handlerCount+1)*size })
	faults["drop both ways"](pair.proxy, true)
	for range callCount {
		require.ErrorIs(t, receiveValue(t, results), replica.ErrUnreachable)
	}
	pair.proxy.ToServer.IsSlow.Store(false)
	faults["drop both ways"](pair.proxy, false)
	pair.client.waitUntilConnected(t, true)
	require.GreaterOrEqual(t, getArenaUsage()[0], initialUsage[0]+handlerCount*size, "a running handler has lost its request")
	close(gate.opened)
	waitUntil(t, func() bool { return getArenaUsage() == initialUsage })
}
