package wire

import "sync"

// measuringCodecs keep their buffers, which hold no large byte slices.
var measuringCodecs = sync.Pool{New: func() any { return &Codec{referenced: true} }}

// MeasureEncoding returns the length of the stored encoding of message. It does not allocate in the steady state.
func MeasureEncoding(message Message) int {
	c := measuringCodecs.Get().(*Codec)
	defer measuringCodecs.Put(c)
	message.Code(c)
	size := len(c.buffer)
	for _, reference := range c.references {
		size += len(reference.data)
	}
	clear(c.references)
	c.buffer, c.references = c.buffer[:0], c.references[:0]
	return size
}
