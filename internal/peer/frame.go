package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"plenum/internal/recycle"
	"plenum/internal/wire"
)

// A frame is a big-endian 4-byte payload size, an 8-byte ID and the payload. A
// reply has the ID of its request.
//
// If the size has sealedFlag, the header is followed by a 4-byte count and that many
// segment descriptors: a 4-byte offset in the payload, a 4-byte size and the secret.
// Then comes the payload without those segments, and then, outside TLS, their ciphertext.
const (
	frameHeaderSize = 12
	sealedFlag      = 1 << 31
	descriptorSize  = 8 + len(segmentSecret{})
)

// heartbeatID is the ID of a heartbeat, which has no payload and no reply.
const heartbeatID = 0

// frame is an outgoing frame.
type frame struct {
	id      uint64
	payload [][]byte
	size    int
	// sealed, unless nil, has one element for each buffer of at least minSealedSize bytes.
	sealed []*sealedBuffer
	// cost is passed to connection.release once the frame is written or dropped.
	cost int64
}

func newFrame(id uint64, payload [][]byte) frame {
	return frame{id: id, payload: payload, size: wire.GetSize(payload)}
}

// writeTo writes the part of f that is inside TLS. It leaves any error in writer, whose next Flush returns it.
func (f *frame) writeTo(writer *bufio.Writer) {
	size := uint32(f.size)
	if f.sealed != nil {
		size |= sealedFlag
	}
	header := binary.BigEndian.AppendUint32(writer.AvailableBuffer(), size)
	_, _ = writer.Write(f.appendDescriptors(binary.BigEndian.AppendUint64(header, f.id)))
	for _, buffer := range f.payload {
		if f.sealed == nil || len(buffer) < minSealedSize {
			_, _ = writer.Write(buffer)
		}
	}
}

func (f *frame) appendDescriptors(output []byte) []byte {
	if f.sealed == nil {
		return output
	}
	start, offset, sealed := len(output), 0, f.sealed
	output = append(output, 0, 0, 0, 0)
	for _, buffer := range f.payload {
		if len(buffer) < minSealedSize {
			offset += len(buffer)
			continue
		}
		for _, next := range sealed[0].segments {
			size := len(*next.ciphertext) - tagSize
			output = binary.BigEndian.AppendUint32(output, uint32(offset))
			output = append(binary.BigEndian.AppendUint32(output, uint32(size)), next.secret[:]...)
			offset += size
		}
		sealed = sealed[1:]
	}
	binary.BigEndian.PutUint32(output[start:], uint32((len(output)-start)/descriptorSize))
	return output
}

func (f *frame) releaseCiphertext() {
	for _, buffer := range f.sealed {
		buffer.release()
	}
}

// frameReader reads frames in two steps, so that the caller can reserve memory
// for the payload in between.
type frameReader struct {
	source io.Reader
	// readCiphertext fills its argument with bytes from outside TLS.
	readCiphertext func([]byte) error
	header         [frameHeaderSize]byte
	// isSealed means that the last header had sealedFlag.
	isSealed bool
}

// readHeader returns the header of the next frame that is not a heartbeat.
func (r *frameReader) readHeader(maxSize uint32) (id uint64, size int, err error) {
	for {
		if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
			return 0, 0, err
		}
		size, id := binary.BigEndian.Uint32(r.header[:]), binary.BigEndian.Uint64(r.header[4:])
		r.isSealed, size = size&sealedFlag != 0, size&^sealedFlag
		if size > maxSize || id == heartbeatID && size > 0 || r.isSealed && size < minSealedSize {
			return 0, 0, fmt.Errorf("%w: frame %d has %d bytes", wire.ErrMalformed, id, size)
		}
		if id != heartbeatID {
			return id, int(size), nil
		}
	}
}

// sealedPayload is a received payload whose segments are still ciphertext. The goroutine that uses it decrypts it, so
// that one connection is not limited to the 2.8 GB/s at which one core does.
type sealedPayload struct {
	data        []byte
	descriptors []descriptor
}

// readPayload fills data, which has the size from readHeader and a capacity of tagSize more. In recycle.RequestArena the
// capacity must have another recycle.HugeBufferAlignment bytes, and the payload moves so that its first segment is aligned.
func (r *frameReader) readPayload(data []byte) (payload sealedPayload, err error) {
	if payload.data = data; r.isSealed {
		if payload.descriptors, err = r.readDescriptors(len(data)); err != nil {
			return payload, err
		}
	}
	if len(payload.descriptors) > 0 && recycle.RequestArena.Contains(data) {
		start := -payload.descriptors[0].start & (recycle.HugeBufferAlignment - 1)
		data = data[start : start+len(data)]
		payload.data = data
	}
	offset := 0
	for _, next := range payload.descriptors {
		if _, err := io.ReadFull(r.source, data[offset:next.start]); err != nil {
			return payload, err
		}
		offset = next.end
	}
	if _, err := io.ReadFull(r.source, data[offset:]); err != nil {
		return payload, err
	}
	for index := range payload.descriptors {
		d := &payload.descriptors[index]
		d.swapTag(data)
		err := r.readCiphertext(d.getCiphertext(data))
		if d.swapTag(data); err != nil {
			return payload, err
		}
	}
	return payload, nil
}

// open decrypts and authenticates the segments in place. After an error, the connection must end.
func (p sealedPayload) open() error {
	for index := range p.descriptors {
		d := &p.descriptors[index]
		aead, nonce := d.secret.newCipher()
		ciphertext := d.getCiphertext(p.data)
		d.swapTag(p.data)
		_, err := aead.Open(ciphertext[:0], nonce, ciphertext, nil)
		if d.swapTag(p.data); err != nil {
			return fmt.Errorf("segment at offset %d of a payload of %d bytes: %w", d.start, len(p.data), err)
		}
	}
	return nil
}

// descriptor says that the range [start, end) of a payload is a segment.
type descriptor struct {
	start, end int
	secret     segmentSecret
	tag        [tagSize]byte
}

// getCiphertext ends with the bytes after the segment, where swapTag puts its tag.
func (d *descriptor) getCiphertext(data []byte) []byte { return data[d.start : d.end+tagSize] }

func (d *descriptor) swapTag(data []byte) {
	following := (*[tagSize]byte)(data[d.end : d.end+tagSize])
	d.tag, *following = *following, d.tag
}

// readDescriptors returns segments that are ascending, disjoint and within payloadSize.
func (r *frameReader) readDescriptors(payloadSize int) ([]descriptor, error) {
	var encoded [descriptorSize]byte
	if _, err := io.ReadFull(r.source, encoded[:4]); err != nil {
		return nil, err
	}
	count := int(binary.BigEndian.Uint32(encoded[:]))
	if count > payloadSize/minSealedSize {
		return nil, fmt.Errorf("%w: payload of %d bytes has %d segments", wire.ErrMalformed, payloadSize, count)
	}
	descriptors, end := make([]descriptor, count), 0
	for index := range descriptors {
		if _, err := io.ReadFull(r.source, encoded[:]); err != nil {
			return nil, err
		}
		start, size := int(binary.BigEndian.Uint32(encoded[:])), int(binary.BigEndian.Uint32(encoded[4:]))
		if start < end || size > payloadSize-start {
			return nil, fmt.Errorf("%w: segment of %d bytes at offset %d is outside the range from %d to %d",
				wire.ErrMalformed, size, start, end, payloadSize)
		}
		end = start + size
		descriptors[index] = descriptor{start: start, end: end, secret: segmentSecret(encoded[8:])}
	}
	return descriptors, nil
}
