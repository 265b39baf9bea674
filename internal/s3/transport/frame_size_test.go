package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func formatSetting(id byte, value uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{0, id}, value)
}

func TestOnlyAValidFrameSizeIsRaised(t *testing.T) {
	window, raised := formatSetting(settingInitialWindow, 1), formatSetting(settingMaxFrameSize, largeFrameBytes)
	tooSmall, tooLarge := formatSetting(settingMaxFrameSize, 1), formatSetting(settingMaxFrameSize, 1<<24)
	for name, test := range map[string]struct{ settings, expected []byte }{
		"empty":     {nil, raised},
		"absent":    {window, slices.Concat(window, raised)},
		"minimum":   {append(formatSetting(settingMaxFrameSize, maxFrameBytes), window...), slices.Concat(raised, window)},
		"too small": {tooSmall, tooSmall},
		"too large": {tooLarge, tooLarge},
		"truncated": {window[:5], window[:5]},
	} {
		formatInput := func(settings []byte) []byte {
			return slices.Concat([]byte(clientPreface), formatFrame(frameSettings, 0, 0, settings...), pingFrame[:])
		}
		input := iotest.OneByteReader(bytes.NewReader(formatInput(test.settings)))
		actual, err := io.ReadAll(iotest.HalfReader(newRecordedConnection(&recordingConnection{input: input})))
		require.NoError(t, err, name)
		require.Equal(t, formatInput(test.expected), actual, name)
	}
}

func TestDataFramesAreSplitAtAnyWriteBoundary(t *testing.T) {
	body := make([]byte, 2*maxFrameBytes+1)
	rand.Read(body)
	others := slices.Concat(formatFrame(frameHeaders, flagEndHeaders, 1, 0x88), formatFrame(frameData, flagEndStream, 3),
		formatFrame(frameData, flagEndStream, 5, body[:maxFrameBytes]...))
	input := slices.Concat(others, formatFrame(frameData, flagEndStream, 1, body...), others)
	expected := slices.Concat(others, formatFrame(frameData, 0, 1, body[:maxFrameBytes]...),
		formatFrame(frameData, 0, 1, body[maxFrameBytes:2*maxFrameBytes]...),
		formatFrame(frameData, flagEndStream, 1, body[2*maxFrameBytes:]...), others)
	for _, size := range []int{1, 2, 7, frameHeaderBytes, 4096, maxFrameBytes, len(input)} {
		var splitter frameSplitter
		var output []byte
		for data := range slices.Chunk(input, size) {
			output = splitter.appendFrames(output, data)
		}
		require.True(t, bytes.Equal(expected, output), "writes of %d bytes", size)
	}
}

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
		require.True(t, s.http2.largePieces.TryAcquire(usedPieceCount))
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
		require.Empty(t, c.receiveFrame(frameData), "the end of the stream")
		require.True(t, s.http2.largePieces.TryAcquire(maxLargePieceCount-usedPieceCount))
		c.Close()
	}
}

// recordSplitter divides writes as TLS does.
type recordSplitter struct {
	net.Conn
	records *recordWriter
}

func (s recordSplitter) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, 16<<10) {
		if _, err := s.records.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (recordSplitter) Close() error { return nil }

func TestLargeFrameIsOneSocketWriteThatCloseAborts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		records := &recordWriter{tcp: server}
		c := newFrameConnection(recordSplitter{records: records}, records)
		results := make(chan error, 2)
		go func() {
			for range cap(results) {
				_, err := c.Write(formatFrame(frameData, 0, 1, make([]byte, largeFrameBytes)...))
				results <- err
			}
		}()
		count, err := client.Read(make([]byte, 2*largeFrameBytes))
		require.NoError(t, err)
		require.Equal(t, largeFrameBytes+4*frameHeaderBytes, count)
		require.NoError(t, <-results)
		synctest.Wait()
		require.Nil(t, c.held, "a blocked write keeps only the ciphertext")
		require.NoError(t, c.Close())
		require.ErrorIs(t, <-results, io.ErrClosedPipe)
	})
}
