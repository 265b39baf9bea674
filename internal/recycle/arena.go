package recycle

import (
	"cmp"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// ArenaBytes is the most memory that GetHugeBuffer takes outside the Go heap. It suffices for the reads of a saturated disk.
	ArenaBytes = 64 << 20
	// HugeBufferAlignment divides the address and the capacity of a result of GetHugeBuffer.
	HugeBufferAlignment = 4 << 10
	hugePageSize        = 2 << 20
)

// span is a range of offsets in an arena.
type span struct{ start, end int }

// Arena is huge pages outside the Go heap. It allocates the lowest free range, so that only as many pages become resident
// as are in use at once. It has no memory if the kernel refuses the mapping.
type Arena struct {
	memory []byte
	mutex  sync.Mutex
	// unusedBytes at the end of memory are not allocated.
	unusedBytes int
	// free is ascending, and none of its elements are adjacent.
	free []span
}

// Each use has its own arena, so a slow disk or peer exhausts only one.
var (
	hugePages = newArena(ArenaBytes)
	// RequestArena has the writes that peers have sent, which a disk can take from there.
	RequestArena = newArena(64 << 20)
	// CiphertextArena never holds anything else, because a socket may still refer to a page that is reused.
	CiphertextArena = newArena(32 << 20)
	arenas          = [...]*Arena{hugePages, RequestArena, CiphertextArena}
)

// LimitArenas shrinks all arenas by one factor if they exceed maxBytes together, and returns the memory that they can take.
func LimitArenas(maxBytes int64) (totalBytes int64) {
	for _, a := range arenas {
		totalBytes += int64(len(a.memory))
	}
	for _, a := range arenas {
		a.mutex.Lock()
		a.unusedBytes = int(int64(len(a.memory)) * max(0, totalBytes-maxBytes) / max(1, totalBytes))
		a.mutex.Unlock()
	}
	return min(totalBytes, maxBytes)
}

func newArena(size int) *Arena {
	mapping, err := unix.Mmap(-1, 0, size+hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return new(Arena)
	}
	memory := mapping[-getAddress(mapping)%hugePageSize:][:size]
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // It is only advice.
	return &Arena{memory: memory, free: []span{{0, size}}}
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// allocate returns nil if no free range has size bytes.
func (a *Arena) allocate(size int) []byte {
	capacity := max(size+HugeBufferAlignment-1, HugeBufferAlignment) &^ (HugeBufferAlignment - 1)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, free := range a.free {
		if end := free.start + capacity; end <= min(free.end, len(a.memory)-a.unusedBytes) {
			if a.free[index].start = end; end == free.end {
				a.free = slices.Delete(a.free, index, index+1)
			}
			return a.memory[free.start : free.start+size : end]
		}
	}
	return nil
}

// Contains reports whether data is in a.
func (a *Arena) Contains(data []byte) bool {
	return getAddress(data)-getAddress(a.memory) < uintptr(len(a.memory))
}

// GetBuffer is the function GetBuffer, but prefers the memory of a. The caller must pass the result to PutBuffer, and must not replace it.
func (a *Arena) GetBuffer(size int) *[]byte {
	if buffer := a.allocate(size); buffer != nil {
		return &buffer
	}
	return GetBuffer(size)
}

// GetUsedBytes returns the capacity of the buffers of a that have not been recycled.
func (a *Arena) GetUsedBytes() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	usedBytes := len(a.memory)
	for _, free := range a.free {
		usedBytes -= free.end - free.start
	}
	return usedBytes
}

// tryRelease returns false unless buffer is a result of allocate.
func (a *Arena) tryRelease(buffer []byte) bool {
	if !a.Contains(buffer) {
		return false
	}
	offset := getAddress(buffer) - getAddress(a.memory)
	released := span{int(offset), int(offset) + cap(buffer)}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// The elements from first up to last touch released.
	first, _ := slices.BinarySearchFunc(a.free, released.start, func(free span, start int) int { return cmp.Compare(free.end, start) })
	last, merged := first, released
	for ; last < len(a.free) && a.free[last].start <= released.end; last++ {
		free := a.free[last]
		if free.start < released.end && free.end > released.start {
			panic("recycle: PutBuffer of a huge buffer that is not in use")
		}
		merged = span{min(merged.start, free.start), max(merged.end, free.end)}
	}
	a.free = slices.Replace(a.free, first, last, merged)
	return true
}

// GetHugeBuffer is GetBuffer for direct I/O, or nil while ArenaBytes are in use. The memory is physically contiguous if the kernel
// grants huge pages, which a virtual disk fills twice as fast (journal/real-disks.md). The garbage collector does not free it,
// so the caller must pass it to PutBuffer, and must not replace it.
func GetHugeBuffer(size int) *[]byte {
	if buffer := hugePages.allocate(size); buffer != nil {
		return &buffer
	}
	return nil
}

// GetAlignedBuffer returns size bytes at a multiple of HugeBufferAlignment, from GetHugeBuffer or else from the heap.
// The caller must pass buffer to PutBuffer.
func GetAlignedBuffer(size int) (data []byte, buffer *[]byte) {
	if buffer = GetHugeBuffer(size); buffer == nil {
		buffer = GetBuffer(size + HugeBufferAlignment)
	}
	return (*buffer)[-getAddress(*buffer)%HugeBufferAlignment:][:size], buffer
}

// GetUsedArenaBytes returns the capacity of the results of GetHugeBuffer that have not been recycled.
func GetUsedArenaBytes() int { return hugePages.GetUsedBytes() }
