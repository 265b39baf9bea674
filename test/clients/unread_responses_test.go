package clients_test

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const frameHeaders, frameReset, frameSettings, frameWindowUpdate = 1, 3, 4, 8

func appendFrame(frames []byte, kind, flags byte, streamID uint32, payload ...byte) []byte {
	frames = append(binary.BigEndian.AppendUint32(frames, uint32(len(payload))<<8|uint32(kind)), flags)
	return append(binary.BigEndian.AppendUint32(frames, streamID), payload...)
}

// appendHeader appends an HPACK literal without indexing or Huffman coding.
func appendHeader(block []byte, name, value string) []byte {
	block = append(block, 0)
	for _, text := range []string{name, value} {
		if block = append(block, byte(min(len(text), 127))); len(text) >= 127 {
			block = binary.AppendUvarint(block, uint64(len(text)-127))
		}
		block = append(block, text...)
	}
	return block
}

// appendRequests appends count requests without credentials, each with 240 headers, from the stream firstID on.
func appendRequests(frames []byte, firstID, count uint32, method, path string) []byte {
	const endStreamAndHeaders = 5
	var block []byte
	for _, header := range [][2]string{{":method", method}, {":scheme", "https"}, {":path", path}, {":authority", "127.0.0.1"}} {
		block = appendHeader(block, header[0], header[1])
	}
	for index := range 240 {
		block = appendHeader(block, fmt.Sprint("h", index), "")
	}
	for index := range count {
		frames = appendFrame(frames, frameHeaders, endStreamAndHeaders, firstID+2*index, block...)
	}
	return frames
}

// Each client fills the node's send buffer with error responses, resets their streams, and sends HEAD requests. It reads nothing.
// The test is not parallel, because it saturates the CPUs.
func TestUnreadHTTP2ResponsesTakeBoundedMemory(t *testing.T) {
	const connectionCount, batchSize, errorCount, headCount = 900, 20, 14, 128
	const maxResidentBytes = 4 << 30 // memory_limit is 3 GiB.
	// The windows of the streams and of the connection are 1 GiB.
	firstFrames := appendFrame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frameSettings, 0, 0, 0, 4, 0x40, 0, 0, 0)
	firstFrames = appendFrame(firstFrames, frameWindowUpdate, 0, 0, 0x40, 0, 0, 0)
	firstFrames = appendRequests(firstFrames, 1, errorCount, "GET", "/tiles/"+strings.Repeat("&", 12000))
	var secondFrames []byte
	for index := range uint32(errorCount) {
		secondFrames = appendFrame(secondFrames, frameReset, 0, 1+2*index, 0, 0, 0, 8) // CANCEL
	}
	secondFrames = appendRequests(secondFrames, 101, headCount, "HEAD", "/tiles/%41"+strings.Repeat("a", 14000))

	d := newDeploymentOfSize(t, "https", 3)
	node := d.Nodes[0]
	for range connectionCount / batchSize {
		var batch []*tls.Conn
		for range batchSize {
			socket, err := net.Dial("tcp", node.Config.S3.Listen)
			require.NoError(t, err)
			t.Cleanup(func() { socket.Close() })
			require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(64<<10))
			connection := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
			require.NoError(t, connection.Handshake())
			require.Equal(t, "h2", connection.ConnectionState().NegotiatedProtocol)
			batch = append(batch, connection)
		}
		for _, frames := range [][]byte{firstFrames, secondFrames} {
			for _, connection := range batch {
				_, _ = connection.Write(frames) // The node may have closed the connection.
			}
			time.Sleep(200 * time.Millisecond)
		}
		require.Less(t, readMemoryField(t, node, "VmHWM"), maxResidentBytes)
	}
	require.NoError(t, node.OpenBucket("tiles").Create(t.Context()), "a request of another client")
	peakBytes := readMemoryField(t, node, "VmHWM")
	t.Logf("peak resident memory: %d MiB", peakBytes>>20)
	require.Less(t, peakBytes, maxResidentBytes)
}
