package transport

import (
	"encoding/binary"
	"io"
	"slices"
)

// net/http starts a goroutine for each DATA frame, which costs more than encrypting the 16 KiB that browsers allow.
// So it is told that the client allows larger frames, and frameSplitter divides them. See journal/http2.md.
const (
	// maxFrameBytes is the payload size that every client accepts.
	maxFrameBytes = 16 << 10
	// largeFrameBytes is the payload size that net/http may use. With its frame and record headers, such a payload
	// fits the 64 KiB that the kernel passes through its network stack at once.
	largeFrameBytes = 63 << 10

	settingBytes        = 6
	settingMaxFrameSize = 5
)

func getPayloadLength(header []byte) int { return int(binary.BigEndian.Uint32(header) >> 8) }

func setPayloadLength(header []byte, length int) {
	header[0], header[1], header[2] = byte(length>>16), byte(length>>8), byte(length)
}

// readPreface returns the client's preface and SETTINGS frame, with a frame size of at least largeFrameBytes. It leaves
// invalid input unchanged, for net/http to refuse.
func readPreface(reader io.Reader) ([]byte, error) {
	preface := make([]byte, clientPrefaceBytes+frameHeaderBytes)
	if _, err := io.ReadFull(reader, preface); err != nil {
		return nil, err
	}
	header := preface[clientPrefaceBytes:]
	length := getPayloadLength(header)
	if header[3] != frameSettings || length%settingBytes != 0 || length > maxFrameBytes {
		return preface, nil
	}
	settings := make([]byte, length)
	if _, err := io.ReadFull(reader, settings); err != nil {
		return nil, err
	}
	settings = raiseFrameSize(settings)
	setPayloadLength(header, len(settings))
	return append(preface, settings...), nil
}

func raiseFrameSize(settings []byte) []byte {
	for setting := range slices.Chunk(settings, settingBytes) {
		if binary.BigEndian.Uint16(setting) == settingMaxFrameSize {
			if size := binary.BigEndian.Uint32(setting[2:]); size >= maxFrameBytes {
				binary.BigEndian.PutUint32(setting[2:], max(size, largeFrameBytes))
			}
			return settings
		}
	}
	return binary.BigEndian.AppendUint32(append(settings, 0, settingMaxFrameSize), largeFrameBytes)
}

// frameSplitter divides DATA frames into frames of at most maxFrameBytes. net/http does not pad frames, and flow
// control counts only payloads, so both ends compute the same windows.
type frameSplitter struct {
	// header is the current input frame's header. While payloadBytes is 0, it has headerBytes of the next one.
	header      [frameHeaderBytes]byte
	headerBytes int
	// payloadBytes remain of the input frame, and outputBytes of the output frame.
	payloadBytes, outputBytes int
}

// appendFrames accepts input that begins and ends anywhere in a frame.
func (s *frameSplitter) appendFrames(output, input []byte) []byte {
	for len(input) > 0 {
		switch {
		case s.payloadBytes == 0:
			count := copy(s.header[s.headerBytes:], input)
			input, s.headerBytes = input[count:], s.headerBytes+count
			if s.headerBytes == frameHeaderBytes {
				s.headerBytes, s.payloadBytes = 0, getPayloadLength(s.header[:])
				output = s.appendHeader(output)
			}
		case s.outputBytes == 0:
			output = s.appendHeader(output)
		default:
			count := min(len(input), s.outputBytes)
			output, input = append(output, input[:count]...), input[count:]
			s.payloadBytes, s.outputBytes = s.payloadBytes-count, s.outputBytes-count
		}
	}
	return output
}

// appendHeader begins an output frame.
func (s *frameSplitter) appendHeader(output []byte) []byte {
	header := s.header
	s.outputBytes = s.payloadBytes
	if header[3] == frameData && s.payloadBytes > maxFrameBytes {
		s.outputBytes = maxFrameBytes
		header[4] &^= flagEndStream
	}
	setPayloadLength(header[:], s.outputBytes)
	return append(output, header[:]...)
}
