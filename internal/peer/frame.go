package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"plenum/internal/wire"
)

// A frame is a big-endian 4-byte payload size, an 8-byte ID and the payload. A
// reply has the ID of its request.
const frameHeaderSize = 12

// heartbeatID is the ID of a heartbeat, which has no payload and no reply.
const heartbeatID = 0

// frame is an outgoing frame.
type frame struct {
	id      uint64
	payload [][]byte
	size    int
	// cost is passed to connection.release once the frame is written or dropped.
	cost int64
}

func newFrame(id uint64, payload [][]byte) frame {
	return frame{id: id, payload: payload, size: wire.GetSize(payload)}
}

// writeTo leaves any error in writer, whose next Flush returns it.
func (f *frame) writeTo(writer *bufio.Writer) {
	header := binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(f.size))
	_, _ = writer.Write(binary.BigEndian.AppendUint64(header, f.id))
	for _, buffer := range f.payload {
		_, _ = writer.Write(buffer)
	}
}

// frameReader reads frames in two steps, so that the caller can reserve memory
// for the payload in between.
type frameReader struct {
	source io.Reader
	header [frameHeaderSize]byte
}

// readHeader returns the header of the next frame that is not a heartbeat.
func (r *frameReader) readHeader(maxSize uint32) (id uint64, size int, err error) {
	for {
		if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
			return 0, 0, err
		}
		size, id := binary.BigEndian.Uint32(r.header[:]), binary.BigEndian.Uint64(r.header[4:])
		if size > maxSize || id == heartbeatID && size > 0 {
			return 0, 0, fmt.Errorf("%w: frame %d has %d bytes", wire.ErrMalformed, id, size)
		}
		if id != heartbeatID {
			return id, int(size), nil
		}
	}
}
