package recycle

import (
	"runtime"
	"sync"
	"weak"
)

// maxRecentBytes bounds the idle buffers of one size that survive a garbage collection. They count as live, and so raise the next heap goal.
const maxRecentBytes = 4 << 20

// stack is a pool of large buffers. A sync.Pool would keep one for each processor that no other processor can take.
// A buffer that stays idle survives one garbage collection, and the next one frees it.
type stack struct {
	mutex sync.Mutex
	// recent has been pushed since the last collection, and older before it or beyond maxRecentBytes.
	recent []*[]byte
	older  []weak.Pointer[[]byte]
}

func (s *stack) push(buffer *[]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.recent)*cap(*buffer) < maxRecentBytes {
		s.recent = append(s.recent, buffer)
	} else {
		s.older = append(s.older, weak.Make(buffer))
	}
}

// pop returns the most recently used buffer, or nil.
func (s *stack) pop() (buffer *[]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.recent) - 1; last >= 0 {
		buffer, s.recent[last], s.recent = s.recent[last], nil, s.recent[:last]
	}
	for buffer == nil && len(s.older) > 0 {
		last := len(s.older) - 1
		buffer, s.older = s.older[last].Value(), s.older[:last]
	}
	return buffer
}

// ageBuffers leaves the idle buffers to the next garbage collection.
func (s *stack) ageBuffers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.older = s.older[:0]
	for _, buffer := range s.recent {
		s.older = append(s.older, weak.Make(buffer))
	}
	s.recent = nil
}

func init() { ageStacks(struct{}{}) }

// ageStacks schedules itself for the end of the next garbage collection.
func ageStacks(struct{}) {
	for class := range stacks {
		stacks[class].ageBuffers()
	}
	runtime.AddCleanup(new(*byte), ageStacks, struct{}{})
}
