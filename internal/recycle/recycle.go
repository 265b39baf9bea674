// Package recycle keeps short-lived buffers and goroutines on the request path
// from costing an allocation or a series of stack copies each.
package recycle

import (
	"math/bits"
	"sync"
)

// slack keeps a power of two plus its header or checksums in that power's pool.
const slack = 2 << 10

// pools[i] has buffers with a capacity of at least 2^i + slack bytes.
var pools [bits.UintSize + 1]sync.Pool

// GetBuffer returns a buffer of size bytes with arbitrary content.
func GetBuffer(size int) *[]byte {
	class := bits.Len(uint(max(size-slack, slack) - 1))
	buffer, _ := pools[class].Get().(*[]byte)
	if buffer == nil {
		buffer = new(make([]byte, 1<<class+slack))
	}
	*buffer = (*buffer)[:size]
	return buffer
}

// PutBuffer recycles a buffer from GetBuffer, which may have been replaced by a
// larger one. Nothing may refer to its bytes any more. Builds with the tag race
// or testhooks overwrite them.
func PutBuffer(buffer *[]byte) {
	poisonBuffer(*buffer)
	pools[bits.Len(uint(cap(*buffer)-slack))-1].Put(buffer)
}

// GrowStack gives a new goroutine a stack that suffices for an index lookup or a
// TLS write. Growing it now copies one frame; growing on demand copies a deep
// call chain up to three times.
//
//go:noinline
func GrowStack() byte {
	var frame [10 << 10]byte
	return readFirst(frame[:])
}

//go:noinline
func readFirst(frame []byte) byte { return frame[0] }
