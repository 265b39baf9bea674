package transport

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recordingConnection keeps each write.
type recordingConnection struct {
	net.Conn
	input  io.Reader
	writes [][]byte
}

func newRecordedConnection(recorder *recordingConnection) *frameConnection {
	records := &recordWriter{tcp: recorder}
	return newFrameConnection(recordSplitter{recorder, records}, records)
}

func (c *recordingConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.writes = append(c.writes, bytes.Clone(data))
	return len(data), nil
}

func writeAll(t *testing.T, c *frameConnection, writes ...[]byte) {
	for _, data := range writes {
		_, err := c.Write(data)
		require.NoError(t, err)
	}
}

func TestAcknowledgementsAreCountedAtAnySplit(t *testing.T) {
	pong := formatFrame(framePing, flagAcknowledgement, 0, make([]byte, 8)...)
	frames := slices.Concat(pong, formatFrame(frameData, flagEndStream, 1, pong...), pingFrame[:], formatFrame(frameData, 0, 3), pong)
	for size := 1; size <= len(frames); size++ {
		var scanner frameScanner
		count := 0
		for data := range slices.Chunk(frames, size) {
			count += scanner.scanFrames(data)
		}
		require.Equal(t, 2, count)
		require.True(t, scanner.isBetweenFrames())
	}
}

func TestResponseIsOneWriteUnlessItsRemainderIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder recordingConnection
		c := newRecordedConnection(&recorder)
		headers, data := formatFrame(frameHeaders, flagEndHeaders, 1, 0x88), formatFrame(frameData, 0, 1, 'a')
		end := formatFrame(frameData, flagEndStream, 1)
		writeAll(t, c, headers, data, end, headers)
		c.mutex.Lock() // The race detector does not see that the timer fires later.
		require.Equal(t, [][]byte{slices.Concat(headers, data, end)}, recorder.writes)
		c.mutex.Unlock()
		time.Sleep(maxHoldDuration)
		synctest.Wait()
		require.Equal(t, [][]byte{headers}, recorder.writes[1:])
	})
}

func TestPingIsNotSentWithinAFrameOrHeaderBlock(t *testing.T) {
	settings, data := formatFrame(frameSettings, 0, 0), formatFrame(frameData, 0, 1, 'a', 'b')
	for name, writes := range map[string][2][]byte{
		"before the settings": {nil, settings},
		"frame header":        {data[:4], data[4:]},
		"payload":             {data[:10], data[10:]},
		"header block":        {formatFrame(frameHeaders, 0, 1, 0x88), formatFrame(frameContinuation, flagEndHeaders, 1)},
	} {
		synctest.Test(t, func(t *testing.T) {
			var recorder recordingConnection
			c := newRecordedConnection(&recorder)
			writeAll(t, c, writes[0])
			go c.pingClient()
			synctest.Wait()
			writeAll(t, c, writes[1])
			require.Equal(t, slices.Concat(writes[0], writes[1], pingFrame[:]), slices.Concat(recorder.writes...), name)
			c.pongs.end()
		})
	}
}
