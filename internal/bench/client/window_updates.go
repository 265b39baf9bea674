package client

import (
	"encoding/binary"
	"net"
)

// These are from RFC 9113.
const (
	prefaceBytes, frameHeaderBytes       = 24, 9
	frameWindowUpdate, windowUpdateBytes = 8, 4
)

// windowUpdateJoiner is below Go's HTTP/2 client, which sends WINDOW_UPDATE frames after each read of 4 KiB or more
// and so wakes the server several times for each tile. Chromium sends one when half of a window is used. This merges
// those of each stream, and sends them at that point or before the next other frame.
type windowUpdateJoiner struct {
	net.Conn
	// input is the start of a frame, or of the preface unless hasSentPreface.
	input, output  []byte
	hasSentPreface bool
	// increments has the unsent sum for each stream ID. The connection's ID is 0.
	increments map[uint32]uint32
}

// Write must not be called concurrently.
func (joiner *windowUpdateJoiner) Write(data []byte) (int, error) {
	joiner.input, joiner.output = append(joiner.input, data...), joiner.output[:0]
	input := joiner.input
	if !joiner.hasSentPreface && len(input) >= prefaceBytes {
		joiner.output = append(joiner.output, input[:prefaceBytes]...)
		input, joiner.hasSentPreface = input[prefaceBytes:], true
	}
	for joiner.hasSentPreface && len(input) >= frameHeaderBytes {
		length := frameHeaderBytes + int(binary.BigEndian.Uint32(input)>>8)
		if len(input) < length {
			break
		}
		joiner.addFrame(input[:length])
		input = input[length:]
	}
	joiner.input = append(joiner.input[:0], input...)
	if len(joiner.output) == 0 {
		return len(data), nil
	}
	_, err := joiner.Conn.Write(joiner.output)
	return len(data), err
}

func (joiner *windowUpdateJoiner) addFrame(frame []byte) {
	if frame[3] != frameWindowUpdate {
		joiner.appendUpdates()
		joiner.output = append(joiner.output, frame...)
		return
	}
	streamID := binary.BigEndian.Uint32(frame[5:])
	joiner.increments[streamID] += binary.BigEndian.Uint32(frame[frameHeaderBytes:])
	if joiner.increments[streamID] >= streamWindowBytes/2 {
		joiner.appendUpdates()
	}
}

func (joiner *windowUpdateJoiner) appendUpdates() {
	for streamID, increment := range joiner.increments {
		joiner.output = appendWindowUpdate(joiner.output, streamID, increment)
	}
	clear(joiner.increments)
}

func appendWindowUpdate(output []byte, streamID, increment uint32) []byte {
	output = append(output, 0, 0, windowUpdateBytes, frameWindowUpdate, 0)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(output, streamID), increment)
}
