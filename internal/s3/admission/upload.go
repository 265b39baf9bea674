package admission

import (
	"context"
	"io"
	"time"

	"plenum/internal/recycle"
	"plenum/internal/s3/transport"
)

// spooledTimeout is how long a segment that has been received waits for memory. A refusal would waste the transfer.
const spooledTimeout = 20 * time.Second

// Upload reads a request body in segments, for a consumer that buffers one segment at a time, and that allocates the
// buffer only after it has read the segment's first byte. That Read reserves the memory. If classPacedUpload has
// room, the segment then goes from the client straight to the consumer. Otherwise it is received into the spool
// first, so that the memory is held only for as long as the node takes.
type Upload struct {
	Context     context.Context
	Reservation *Reservation
	// Source must report its errors no later than with the last of Size bytes.
	Source io.Reader
	Size   int64
	// The consumer needs ReservedBytes of Class for each SegmentBytes.
	Class                       Class
	SegmentBytes, ReservedBytes int64

	readBytes int64
	// segment is nil between segments. It ends where readBytes is segmentEnd.
	segment    io.Reader
	segmentEnd int64
	err        error
}

// Read implements io.Reader.
func (u *Upload) Read(buffer []byte) (count int, err error) {
	if u.err == nil && u.segment == nil {
		u.err = u.beginSegment()
	}
	if u.err != nil {
		return 0, u.err
	}
	count, u.err = u.segment.Read(buffer[:min(int64(len(buffer)), u.segmentEnd-u.readBytes)])
	if u.readBytes += int64(count); u.readBytes == u.segmentEnd {
		u.segment = nil
		u.Reservation.move(u.Class, u.ReservedBytes)
		u.Reservation.endArrival(u.Size)
		if u.err == nil && u.readBytes == u.Size {
			u.err = io.EOF
		}
	}
	return count, u.err
}

func (u *Upload) beginSegment() error {
	r := u.Reservation
	if u.readBytes == 0 {
		// An overloaded node refuses before the client sends anything.
		if err := r.Reserve(u.Context, u.Class, u.ReservedBytes); err != nil {
			return err
		}
		r.beginArrival()
	}
	length := min(u.SegmentBytes, u.Size-u.readBytes)
	u.segment, u.segmentEnd = u.Source, u.readBytes+length
	if u.Size <= transport.SmallChunkBytes {
		r.move(classSmallBuffer, u.Size)
		return nil
	}
	if r.moveToPaced(classPacedUpload, u.ReservedBytes) {
		return nil
	}
	if err := r.renewSlot(); err != nil {
		return err
	}
	buffer := recycle.GetBuffer(transport.SmallChunkBytes)
	count, err := io.CopyBuffer(r.spooled, io.LimitReader(u.Source, length), *buffer)
	recycle.PutBuffer(buffer)
	if err != nil {
		return err
	}
	if count < length {
		return io.ErrUnexpectedEOF
	}
	u.segment = r.spooled
	return r.reserveWithin(u.Context, u.Class, u.ReservedBytes, spooledTimeout)
}
