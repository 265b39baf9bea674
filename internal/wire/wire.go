// Package wire is the binary encoding shared by peer messages and stored
// records. A type describes its fields once, in a Code method that both encodes
// and decodes. Integers are varints; strings and slices are length-prefixed.
//
// Append and Decode handle stored encodings, which have no protocol version. The
// methods of Version handle peer messages.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"plenum/internal/recycle"
)

// ErrMalformed marks input that no encoder produces.
var ErrMalformed = errors.New("malformed encoding")

// minReferencedSize is the size from which EncodeBuffers references a byte
// slice instead of copying it.
const minReferencedSize = 512

// maxUncheckedCount is the longest slice that is allocated without checking that
// the input can hold that many whole elements.
const maxUncheckedCount = 256

// Message is a value that can be encoded and decoded.
type Message interface {
	// Code passes each field to c in a fixed order. It must not modify the
	// message while encoding, because one message is encoded concurrently.
	Code(c *Codec)
}

// Version is the protocol version of a peer message. Zero selects the stored encoding.
type Version int

// Codec encodes into or decodes from a buffer. After the first decoding error
// it consumes no more input, and the message's content is unspecified.
type Codec struct {
	buffer     []byte
	references []reference
	version    Version
	decoding   bool
	referenced bool
	err        error
}

// reference is a byte slice that belongs at offset in the encoding.
type reference struct {
	offset int
	data   []byte
}

// codecs saves an allocation for each index entry, since a Codec escapes through Message.
var codecs = sync.Pool{New: func() any { return new(Codec) }}

func getCodec(state Codec) *Codec {
	c := codecs.Get().(*Codec)
	*c = state
	return c
}

func (c *Codec) release() {
	*c = Codec{}
	codecs.Put(c)
}

// scratchBuffers keep the capacity that their largest message needed.
var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Append appends the encoding of message to buffer.
func Append(buffer []byte, message Message) []byte {
	c := getCodec(Codec{buffer: buffer})
	defer c.release()
	message.Code(c)
	return c.buffer
}

// EncodeBuffers is Version.EncodeBuffers without a protocol version.
func EncodeBuffers(prefix []byte, message Message) [][]byte {
	return Version(0).EncodeBuffers(prefix, message)
}

// EncodeBuffers returns prefix and the encoding of message as a list of
// buffers, which reference the large byte slices of message.
func (v Version) EncodeBuffers(prefix []byte, message Message) [][]byte {
	buffers, _ := v.EncodeRecyclable(prefix, message, math.MaxInt)
	return buffers
}

// EncodeRecyclable is EncodeBuffers. If the result is one buffer of at least minSize bytes, recyclable is that buffer, for recycle.PutBuffer.
func (v Version) EncodeRecyclable(prefix []byte, message Message, minSize int) (_ [][]byte, recyclable *[]byte) {
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	references := v.encodeInto(scratch, prefix, message)
	if len(references) == 0 && len(*scratch) >= minSize {
		recyclable = recycle.GetBuffer(len(*scratch))
		copy(*recyclable, *scratch)
		return [][]byte{*recyclable}, recyclable
	}
	encoded, start := slices.Clone(*scratch), 0
	buffers := make([][]byte, 0, 2*len(references)+1)
	for _, reference := range references {
		buffers, start = append(buffers, encoded[start:reference.offset], reference.data), reference.offset
	}
	return append(buffers, encoded[start:]), nil
}

// MeasureEncoding returns the length of the stored encoding of message, without keeping a copy.
func MeasureEncoding(message Message) (size int) {
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	for _, reference := range Version(0).encodeInto(scratch, nil, message) {
		size += len(reference.data)
	}
	return size + len(*scratch)
}

// encodeInto sets *scratch to prefix and the encoding of message without its large byte slices, which it returns.
func (v Version) encodeInto(scratch *[]byte, prefix []byte, message Message) []reference {
	c := getCodec(Codec{buffer: append((*scratch)[:0], prefix...), version: v, referenced: true})
	defer c.release()
	message.Code(c)
	*scratch = c.buffer
	return c.references
}

// GetSize returns the total length of buffers.
func GetSize(buffers [][]byte) int {
	size := 0
	for _, buffer := range buffers {
		size += len(buffer)
	}
	return size
}

// Decode is Version.Decode without a protocol version.
func Decode(data []byte, message Message) error { return Version(0).Decode(data, message) }

// Decode fills message from all of data. Byte slices in message alias data.
func (v Version) Decode(data []byte, message Message) error {
	c := getCodec(Codec{buffer: data, version: v, decoding: true})
	defer c.release()
	message.Code(c)
	if len(c.buffer) > 0 {
		c.Fail("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

// IsDecoding reports whether c writes to the fields that it is given.
func (c *Codec) IsDecoding() bool { return c.decoding }

// GetVersion returns the protocol version. A field that version 3 adds is coded under
// "if c.GetVersion() >= 3", and is therefore never part of a stored encoding.
func (c *Codec) GetVersion() Version { return c.version }

// SkipRemainder discards the rest of the input, which may hold fields of a later version.
func (c *Codec) SkipRemainder() {
	if c.decoding {
		c.buffer = nil
	}
}

// Remainder codes the last field of a message, which needs no length.
func (c *Codec) Remainder(value *[]byte) {
	if c.decoding {
		*value = c.consume(uint64(len(c.buffer)))
	} else {
		c.Array(*value)
	}
}

// Fail records a decoding error unless there is one already.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		c.buffer = nil
	}
}

// consume removes size bytes from the input, or fails and returns nil.
func (c *Codec) consume(size uint64) []byte {
	if size > uint64(len(c.buffer)) {
		c.Fail("field of %d bytes with %d bytes remaining", size, len(c.buffer))
		return nil
	}
	field := c.buffer[:size:size]
	c.buffer = c.buffer[size:]
	return field
}

// Int codes an integer as an unsigned varint. Negative values take 10 bytes.
func Int[T ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	decoded, size := binary.Uvarint(c.buffer)
	if size <= 0 || uint64(T(decoded)) != decoded {
		c.Fail("truncated or overflowing varint")
		return
	}
	*value, c.buffer = T(decoded), c.buffer[size:]
}

// Fixed64 codes an integer as 8 big-endian bytes.
func (c *Codec) Fixed64(value *uint64) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, *value)
	} else if field := c.consume(8); field != nil {
		*value = binary.BigEndian.Uint64(field)
	}
}

// Array codes a byte array whose length both sides know.
func (c *Codec) Array(value []byte) {
	if c.decoding {
		copy(value, c.consume(uint64(len(value))))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Flags codes up to 64 booleans as one varint. Unknown bits are an error.
func (c *Codec) Flags(flags ...*bool) {
	var bits uint64
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	Int(c, &bits)
	if !c.decoding {
		return
	}
	if bits>>len(flags) != 0 {
		c.Fail("flags %#x have more than %d bits", bits, len(flags))
		return
	}
	for index, flag := range flags {
		*flag = bits&(1<<index) != 0
	}
}

// Bytes codes a byte slice. An empty slice decodes as nil.
func (c *Codec) Bytes(value *[]byte) {
	size := uint64(len(*value))
	Int(c, &size)
	switch {
	case c.decoding && size == 0:
		*value = nil
	case c.decoding:
		*value = c.consume(size)
	default:
		c.AppendEncoded(*value)
	}
}

// AppendEncoded adds data to the encoding as it is. c must not be decoding.
func (c *Codec) AppendEncoded(data []byte) {
	if c.referenced && len(data) >= minReferencedSize {
		c.references = append(c.references, reference{len(c.buffer), data})
	} else {
		c.buffer = append(c.buffer, data...)
	}
}

// String codes a string.
func (c *Codec) String(value *string) {
	size := uint64(len(*value))
	Int(c, &size)
	if c.decoding {
		*value = string(c.consume(size))
	} else {
		c.buffer = append(c.buffer, *value...)
	}
}

// SliceFunc codes a slice with codeElement, which must code at least one byte,
// and no fewer bytes for any element than for the zero value. An empty slice
// decodes as nil.
func SliceFunc[T any](c *Codec, slice *[]T, codeElement func(*Codec, *T)) {
	SliceIn(c, slice, codeElement, func(count int) []T { return make([]T, count) })
}

// SliceIn is SliceFunc, and decodes into the zero values that allocate returns.
func SliceIn[T any](c *Codec, slice *[]T, codeElement func(*Codec, *T), allocate func(count int) []T) {
	count := uint64(len(*slice))
	Int(c, &count)
	if c.decoding {
		*slice = nil
		minElementSize := 1
		if count > maxUncheckedCount {
			encoder := Codec{version: c.version}
			codeElement(&encoder, new(T))
			minElementSize = len(encoder.buffer)
		}
		if count > uint64(len(c.buffer)/minElementSize) {
			c.Fail("slice of %d elements with %d bytes remaining", count, len(c.buffer))
		} else if count > 0 {
			*slice = allocate(int(count))
		}
	}
	for index := 0; index < len(*slice) && c.err == nil; index++ {
		codeElement(c, &(*slice)[index])
	}
}

// Pointer constrains *T to be a Message.
type Pointer[T any] interface {
	*T
	Message
}

// Slice codes a slice of messages.
func Slice[T any, P Pointer[T]](c *Codec, slice *[]T) {
	SliceFunc(c, slice, func(c *Codec, element *T) { P(element).Code(c) })
}

// Optional codes a message pointer that may be nil.
func Optional[T any, P Pointer[T]](c *Codec, pointer **T) {
	present := *pointer != nil
	c.Flags(&present)
	if !present {
		return
	}
	if c.decoding {
		*pointer = new(T)
	}
	P(*pointer).Code(c)
}
