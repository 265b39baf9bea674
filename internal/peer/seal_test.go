package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"plenum/internal/replica"
	"plenum/internal/wire"
)

// encodedFrame has the bytes of a frame that are inside TLS, and its segments.
type encodedFrame struct {
	inside   []byte
	segments [][]byte
}

func encodeSealedFrame(s *sealer, payload ...[]byte) (encoded encodedFrame) {
	f := newFrame(1, payload)
	s.forget(s.seal(&f))
	defer f.releaseCiphertext()
	var inside bytes.Buffer
	writer := bufio.NewWriter(&inside)
	f.writeTo(writer)
	_ = writer.Flush()
	for _, buffer := range f.sealed {
		for _, next := range buffer.segments {
			encoded.segments = append(encoded.segments, bytes.Clone(*next.ciphertext))
		}
	}
	encoded.inside = inside.Bytes()
	return encoded
}

func (e encodedFrame) decodePayload() ([]byte, error) {
	outside := bytes.NewReader(slices.Concat(e.segments...))
	reader := frameReader{source: bytes.NewReader(e.inside), readCiphertext: func(ciphertext []byte) error {
		_, err := io.ReadFull(outside, ciphertext)
		return err
	}}
	_, size, err := reader.readHeader(replica.MaxMessageSize)
	if err != nil {
		return nil, err
	}
	payload, err := reader.readPayload(make([]byte, size, size+tagSize))
	if err != nil {
		return nil, err
	}
	return payload.data, payload.open()
}

func TestAnyMixOfSealedAndPlainBuffersIsDecoded(t *testing.T) {
	sizes := []int{0, 1, tagSize, minSealedSize - 1, minSealedSize, maxSegmentSize, maxSegmentSize + 1}
	rapid.Check(t, func(t *rapid.T) {
		var payload [][]byte
		for _, size := range rapid.SliceOfN(rapid.SampledFrom(sizes), 0, 5).Draw(t, "sizes") {
			payload = append(payload, testContent[rapid.IntRange(0, 2).Draw(t, "offset"):][:size])
		}
		s := &sealer{}
		decoded, err := encodeSealedFrame(s, payload...).decodePayload()
		require.NoError(t, err)
		require.True(t, bytes.Equal(slices.Concat(payload...), decoded))
		require.Empty(t, s.buffers)
	})
}

func TestSegmentsAreConfidentialAndAuthenticated(t *testing.T) {
	s, body := &sealer{}, bytes.Repeat([]byte("tile"), maxSegmentSize/2)
	earlier := encodeSealedFrame(s, body)
	require.NotContains(t, string(slices.Concat(earlier.segments...)), "tiletile")
	require.False(t, bytes.Equal(earlier.segments[0], earlier.segments[1]), "equal segments have equal ciphertext")
	for name, change := range map[string]func(segments [][]byte){
		"changed content": func(segments [][]byte) { segments[1][5] ^= 1 },
		"changed tag":     func(segments [][]byte) { segments[0][maxSegmentSize] ^= 1 },
		"reordered":       slices.Reverse[[][]byte],
		"replayed":        func(segments [][]byte) { copy(segments, earlier.segments) },
	} {
		encoded := encodeSealedFrame(s, body)
		change(encoded.segments)
		_, err := encoded.decodePayload()
		require.ErrorContains(t, err, "message authentication failed", name)
	}
}

func TestChangedSegmentFailsItsCallAndItsConnection(t *testing.T) {
	const size = maxSegmentSize + minSealedSize
	for _, isReply := range []bool{false, true} {
		pair := startPair(t, &stubReplica{})
		// Calls with the same memory share this ciphertext.
		changed, sender := newFrame(0, [][]byte{testContent[:size]}), pair.client
		if isReply {
			sender = pair.server
		}
		(*sender.sealer.seal(&changed)[0].segments[1].ciphertext)[0] ^= 1
		var err error
		if isReply {
			_, err = pair.ReadBody(t.Context(), &replica.ReadBodyRequest{Length: size})
		} else {
			_, err = pair.Apply(t.Context(), newApply(0, size))
		}
		require.ErrorIs(t, err, replica.ErrUnreachable, "isReply is %v", isReply)
		waitUntil(t, func() bool { return pair.client.log.countMatches("peer unreachable") > 0 })
	}
}

func TestInvalidDescriptorsAreRefused(t *testing.T) {
	const firstDescriptor = frameHeaderSize + 4
	for name, offset := range map[string]int{
		"count": frameHeaderSize, "offset": firstDescriptor, "size": firstDescriptor + 4,
		"overlap": firstDescriptor + descriptorSize,
	} {
		encoded, value := encodeSealedFrame(&sealer{}, testContent[:2*maxSegmentSize]), uint32(1<<31)
		if name == "overlap" {
			value = maxSegmentSize - 1
		}
		binary.BigEndian.PutUint32(encoded.inside[offset:], value)
		_, err := encoded.decodePayload()
		require.ErrorIs(t, err, wire.ErrMalformed, name)
	}
}

func TestOnlyOverlappingCallsShareACiphertext(t *testing.T) {
	s, body := &sealer{}, make([]byte, minSealedSize)
	first, second := newFrame(1, [][]byte{body}), newFrame(2, [][]byte{body})
	firstBuffers, secondBuffers := s.seal(&first), s.seal(&second)
	require.Same(t, firstBuffers[0], secondBuffers[0])
	s.forget(firstBuffers)
	s.forget(secondBuffers)

	// Both frames are still queued when the memory is reused.
	body[0] = 1
	decoded, err := encodeSealedFrame(s, body).decodePayload()
	require.NoError(t, err)
	require.EqualValues(t, 1, decoded[0])
	first.releaseCiphertext()
	second.releaseCiphertext()
	require.Zero(t, firstBuffers[0].referenceCount.Load())
}

func TestLargeBufferMayBeReusedAfterAnAbandonedCall(t *testing.T) {
	received := make(chan []byte, 1)
	pair := startPair(t, &blobReceiver{received: received})
	// The request does not fit in the socket buffers, so its end is still queued when the call returns.
	pair.proxy.ToServer.IsSlow.Store(true)
	expected := testContent[:replica.MaxMessageSize-100]
	request := &replica.WriteBlobRequest{Data: bytes.Clone(expected)}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := pair.WriteBlob(ctx, request)
		result <- err
	}()
	waitUntil(t, func() bool { return pair.client.members[1].counters[replica.LaneBlob].sentBytes.Load() > 0 })
	cancel()
	require.ErrorIs(t, receiveValue(t, result), context.Canceled)
	clear(request.Data)
	pair.proxy.ToServer.IsSlow.Store(false)
	require.True(t, bytes.Equal(expected, receiveValue(t, received)))
}

type blobReceiver struct {
	replica.Replica
	received chan []byte
}

func (r *blobReceiver) WriteBlob(_ context.Context, request *replica.WriteBlobRequest) (*replica.Header, error) {
	r.received <- bytes.Clone(request.Data)
	return &replica.Header{}, nil
}
