package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"plenum/internal/sigv4"
)

// responseContent is the source of all bodies of scriptedHandler.
var responseContent = func() []byte {
	content := make([]byte, 1<<19)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}()

// scriptedHandler answers /LENGTH/AVAILABLE with a body of LENGTH bytes that fails after AVAILABLE of them.
type scriptedHandler struct {
	chunk                  []byte
	offset, availableBytes int
}

func (h *scriptedHandler) HandleRequest(request *Request) Response {
	var length int64
	_, _ = fmt.Sscanf(request.Target, "/%d/%d", &length, &h.availableBytes)
	h.offset = 0
	chunk, _ := h.GetNextChunk()
	return Response{Status: http.StatusOK, Headers: sigv4.Fields{{Name: "Target", Value: request.Target}}, ContentLength: length, Chunk: chunk}
}

func (h *scriptedHandler) GetNextChunk() ([]byte, error) {
	h.Release()
	if h.offset == h.availableBytes {
		return nil, errors.New("the scripted body has failed")
	}
	h.chunk = bytes.Clone(responseContent[h.offset:min(h.offset+100_000, h.availableBytes)])
	h.offset += len(h.chunk)
	return h.chunk, nil
}

func (h *scriptedHandler) ReleaseBuffer(unsent []byte) bool {
	h.offset -= len(unsent)
	h.Release()
	return true
}

func (h *scriptedHandler) Release() { clear(h.chunk) }

type modelStream struct {
	target                                        string
	length, availableBytes, receivedBytes, window int
	// isCanceled means that the client has reset the stream, and isClosed that the server has ended or reset it.
	hasHeaders, isCanceled, isClosed bool
}

// modelClient checks each frame of the server against the stream states and the flow control of RFC 9113.
type modelClient struct {
	*frameClient
	framer                *http2.Framer
	streams               map[uint32]*modelStream
	window, initialWindow int
	// pendingWindows has the initial window of each SETTINGS frame that the server has yet to acknowledge.
	pendingWindows []int
}

func newModelClient(c *frameClient) *modelClient {
	framer := http2.NewFramer(nil, c)
	framer.ReadMetaHeaders = hpack.NewDecoder(initialHeaderTableBytes, nil)
	framer.SetMaxReadFrameSize(maxFrameBytes)
	return &modelClient{
		frameClient: c, framer: framer, streams: map[uint32]*modelStream{},
		window: initialWindowBytes, initialWindow: initialWindowBytes, pendingWindows: []int{initialWindowBytes},
	}
}

func (c *modelClient) openStream(length, availableBytes int) {
	c.streamID += 2
	stream := &modelStream{target: fmt.Sprintf("/%d/%d", length, availableBytes), length: length, availableBytes: availableBytes, window: c.initialWindow}
	c.streams[c.streamID] = stream
	c.send(formatRequest(flagEndStream, c.streamID, ":path", stream.target))
}

func (c *modelClient) updateWindow(id uint32, increment int) {
	if id == 0 {
		c.window += increment
	} else {
		c.streams[id].window += increment
	}
	c.send(formatNumberFrame(frameWindowUpdate, id, uint32(increment)))
}

func (c *modelClient) setInitialWindow(window int) {
	c.pendingWindows = append(c.pendingWindows, window)
	c.send(formatSetting(http2.SettingInitialWindowSize, uint32(window)))
}

func (c *modelClient) checkNextFrame() http2.Frame {
	t := c.t
	frame, err := c.framer.ReadFrame()
	require.NoError(t, err)
	stream := c.streams[frame.Header().StreamID]
	if stream != nil {
		require.False(t, stream.isClosed, "%v follows the end of its stream", frame)
	}
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if frame.IsAck() {
			for _, stream := range c.streams {
				stream.window += c.pendingWindows[0] - c.initialWindow
			}
			c.initialWindow, c.pendingWindows = c.pendingWindows[0], c.pendingWindows[1:]
		}
	case *http2.MetaHeadersFrame:
		require.False(t, stream.hasHeaders)
		require.Contains(t, frame.Fields, hpack.HeaderField{Name: "target", Value: stream.target})
		require.Contains(t, frame.Fields, hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(stream.length)})
		stream.hasHeaders, stream.isClosed = true, frame.StreamEnded()
		require.Equal(t, stream.length == 0, stream.isClosed)
	case *http2.DataFrame:
		data := frame.Data()
		require.True(t, stream.hasHeaders && bytes.HasPrefix(responseContent[stream.receivedBytes:], data), "content of %v", frame)
		require.LessOrEqual(t, len(data), min(c.window, stream.window), "window of %v", frame)
		c.window, stream.window, stream.receivedBytes = c.window-len(data), stream.window-len(data), stream.receivedBytes+len(data)
		stream.isClosed = frame.StreamEnded()
		require.Equal(t, stream.receivedBytes == stream.length, stream.isClosed, "END_STREAM of %v", frame)
	case *http2.RSTStreamFrame:
		require.Less(t, stream.availableBytes, stream.length, "%v resets a body that has not failed", frame)
		stream.isClosed = true
	case *http2.GoAwayFrame:
		require.Equal(t, http2.ErrCodeNo, frame.ErrCode)
	}
	return frame
}

func (c *modelClient) checkFramesUntilPing() {
	c.send(formatFrame(framePing, 0, 0, make([]byte, 8)...))
	for isPing := false; !isPing; {
		_, isPing = c.checkNextFrame().(*http2.PingFrame)
	}
}

// runOperation takes any three bytes.
func (c *modelClient) runOperation(kind, first, second byte) {
	size := int(first) << (second % 12)
	id := c.streamID - 2*uint32(int(second)%max(len(c.streams), 1))
	switch kind %= 8; {
	case kind <= 1 || len(c.streams) == 0:
		c.openStream(size, size)
	case kind == 2:
		c.openStream(size+2, size/2+1)
	case kind == 3:
		c.updateWindow(0, size+1)
	case kind == 4:
		c.updateWindow(id, size+1)
	case kind == 5:
		c.setInitialWindow(size)
	case kind == 6:
		c.streams[id].isCanceled = true
		c.send(formatNumberFrame(frameReset, id, uint32(http2.ErrCodeCancel)))
	default:
		c.checkFramesUntilPing()
	}
}

// FuzzHTTP2Responses requires that valid frames in any order get whole responses within the windows, and failed ones a reset.
func FuzzHTTP2Responses(f *testing.F) {
	const operationBytes, maxOperationCount = 3, maxStreamsPerConnection
	for seed := range 20 {
		operations := make([]byte, operationBytes*maxOperationCount)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(operations)
		f.Add(operations)
	}
	f.Fuzz(func(t *testing.T, operations []byte) {
		s := startTLSServerWithOptions(t, Options{NewHandler: func() Handler { return new(scriptedHandler) }, TransferTimeout: time.Minute, MaxConnections: 1})
		c := newModelClient(s.connect(t))
		require.NoError(t, c.SetDeadline(time.Now().Add(30*time.Second)))
		for index := range min(len(operations)/operationBytes, maxOperationCount) {
			operation := operations[index*operationBytes:]
			c.runOperation(operation[0], operation[1], operation[2])
		}
		c.setInitialWindow(len(responseContent))
		c.updateWindow(0, len(responseContent)*maxOperationCount)
		for _, stream := range c.streams {
			for !stream.isClosed && !stream.isCanceled {
				c.checkNextFrame()
			}
		}
		c.checkFramesUntilPing()
		c.Close()
		s.waitForClosedConnections(t)
		require.Zero(t, s.largePieceCount.Load()+s.http2.streamCount.Load()+s.http2.endingStreamCount.Load())
	})
}

// The kernel answers a WINDOW_UPDATE for a closed socket with a reset, and discards its unsent output.
func TestShutdownWaitsUntilASlowClientHasReceivedItsResponse(t *testing.T) {
	t.Parallel()
	const length = 400_000
	s := startTLSServerWithOptions(t, Options{NewHandler: func() Handler { return new(scriptedHandler) }, TransferTimeout: time.Minute, MaxConnections: 1})
	c := newModelClient(s.connect(t))
	c.setInitialWindow(length)
	c.updateWindow(0, length)
	c.openStream(length, length)
	stream := c.streams[c.streamID]
	for !stream.hasHeaders {
		c.checkNextFrame()
	}
	go func() { _ = s.Shutdown(context.Background()) }() // The cleanup waits for it.
	time.Sleep(goAwayInterval + 2*goAwayLingerDuration)
	for !stream.isClosed {
		c.updateWindow(0, 1)
		c.checkNextFrame()
	}
}

func TestOuterWhitespaceOfAResponseHeaderIsRemoved(t *testing.T) {
	t.Parallel()
	c := startTLSServerWithHandler(t, handlerFunc(func(*Request) Response {
		return Response{Status: http.StatusOK, Headers: sigv4.Fields{{Name: "a", Value: " b c\t"}}}
	})).connect(t)
	c.sendRequest()
	fields, err := hpack.NewDecoder(initialHeaderTableBytes, nil).DecodeFull(c.receiveFrame(frameHeaders))
	require.NoError(t, err)
	require.Contains(t, fields, hpack.HeaderField{Name: "a", Value: "b c"})
}
