// Package recycle keeps short-lived buffers and goroutines on the request path
// from costing an allocation or a series of stack copies each.
package recycle

import (
	"math/bits"
	"sync"
)

// slack keeps a power of two plus its header or checksums in that power's pool.
const slack = 2 << 10

// There are four size classes for each power of two, so less than a fifth of a large buffer is unused.
const (
	classesPerPower = 4
	// minStackedClass is the size class of 128 KiB.
	minStackedClass = 17 * classesPerPower
)

// pools[i] and stacks[i] have buffers with a capacity of at least getClassSize(i) + slack bytes.
var (
	pools  [minStackedClass]sync.Pool
	stacks [bits.UintSize * classesPerPower]stack
)

// getClass returns the highest class whose size is at most size.
func getClass(size int) int {
	power := bits.Len(uint(size)) - 1
	return power*classesPerPower + (size-1<<power)*classesPerPower>>power
}

func getClassSize(class int) int {
	return (classesPerPower + class%classesPerPower) << (class / classesPerPower) / classesPerPower
}

// GetBuffer returns a buffer of size bytes with arbitrary content.
func GetBuffer(size int) (buffer *[]byte) {
	class := getClass(max(size-slack, slack)-1) + 1
	if class < minStackedClass {
		buffer, _ = pools[class].Get().(*[]byte)
	} else {
		buffer = stacks[class].pop()
	}
	if buffer == nil {
		buffer = new(make([]byte, getClassSize(class)+slack))
	}
	*buffer = (*buffer)[:size]
	return buffer
}

// PutBuffer recycles a buffer from an Arena, or one from GetBuffer, which may have been replaced by a
// larger one. Nothing may refer to its bytes any more. Builds with the tag race
// or testhooks overwrite them.
func PutBuffer(buffer *[]byte) {
	poisonBuffer(*buffer)
	for _, a := range arenas {
		if a.tryRelease(*buffer) {
			*buffer = nil
			return
		}
	}
	class := getClass(cap(*buffer) - slack)
	if class < minStackedClass {
		pools[class].Put(buffer)
	} else {
		stacks[class].push(buffer)
	}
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
