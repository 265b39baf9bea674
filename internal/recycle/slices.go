package recycle

import (
	"math/bits"
	"sync"
)

// minPooledLength leaves short slices to the allocator, and the long ones in a pool to those who need them.
const minPooledLength = 64

// SlicePool recycles the slices of large batches. Its zero value is empty.
type SlicePool[T any] struct{ pool sync.Pool }

// Get returns length zero values.
func (p *SlicePool[T]) Get(length int) []T {
	if length >= minPooledLength {
		if pooled, _ := p.pool.Get().(*[]T); pooled != nil && cap(*pooled) >= length {
			return (*pooled)[:length]
		}
		// Batches of varying length would otherwise keep discarding each other's slices.
		return make([]T, length, 1<<bits.Len(uint(length-1)))
	}
	return make([]T, length)
}

// Put recycles a slice from Get. Nothing may refer to its elements any more.
func (p *SlicePool[T]) Put(slice []T) {
	if cap(slice) >= minPooledLength {
		clear(slice[:cap(slice)])
		p.pool.Put(new(slice))
	}
}
