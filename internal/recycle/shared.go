package recycle

import "sync/atomic"

// Shared is a buffer that is recycled when its last reference is released. A reference that is never released is
// safe, and leaves the buffer to the garbage collector. Retain and Release do nothing on a nil *Shared.
type Shared struct {
	buffer         *[]byte
	referenceCount atomic.Int32
}

// NewShared returns a buffer of size bytes with arbitrary content, and one reference.
func NewShared(size int) *Shared {
	s := &Shared{buffer: GetBuffer(size)}
	s.referenceCount.Store(1)
	return s
}

// GetBytes returns the content, which is valid while the caller has a reference.
func (s *Shared) GetBytes() []byte { return *s.buffer }

// Retain adds a reference. Another one must exist until it returns.
func (s *Shared) Retain() {
	if s != nil && s.referenceCount.Add(1) <= 1 {
		panic("recycle: Retain of a buffer that has no references")
	}
}

// Release removes a reference.
func (s *Shared) Release() {
	if s == nil {
		return
	}
	switch count := s.referenceCount.Add(-1); {
	case count == 0:
		PutBuffer(s.buffer)
	case count < 0:
		panic("recycle: Release of a buffer that has no references")
	}
}
