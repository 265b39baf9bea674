package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type bodyHandler struct {
	blockingHandler
	body []byte
}

func (h bodyHandler) HandleRequest(*Request) Response {
	return Response{Status: http.StatusOK, ContentLength: int64(len(h.body)), Chunk: h.body}
}

func (bodyHandler) ReleaseBuffer([]byte) bool { return false }

func TestBodyRespectsTheClientsFrameSizeAndWindow(t *testing.T) {
	t.Parallel()
	const windowBytes = 1<<16 - 1
	body := make([]byte, 4*windowBytes)
	rand.Read(body)
	for _, usedPieceCount := range []int64{0, maxLargePieceCount} {
		s := startTLSServerWithHandler(t, bodyHandler{body: body})
		s.largePieceCount.Add(usedPieceCount)
		c := s.connect(t)
		c.sendRequest()
		for expected := range slices.Chunk(body, windowBytes) {
			var received []byte
			for len(received) < windowBytes {
				payload := c.receiveFrame(frameData)
				require.LessOrEqual(t, len(payload), maxFrameBytes)
				received = append(received, payload...)
			}
			require.True(t, bytes.Equal(expected, received))
			for _, streamID := range []uint32{0, c.streamID} {
				c.send(formatFrame(frameWindowUpdate, 0, streamID, binary.BigEndian.AppendUint32(nil, windowBytes)...))
			}
		}
		require.Eventually(t, func() bool { return s.largePieceCount.Load() == usedPieceCount }, time.Minute, time.Millisecond)
		c.Close()
	}
}
