package recycle

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// MakeTable returns count zero elements for access by hash. It asks for huge pages, because with small ones nearly
// every access to a large table also misses the TLB, and a virtual machine walks two levels of page tables for that.
func MakeTable[T any](count int) []T {
	table := make([]T, count)
	if size := count * int(unsafe.Sizeof(*new(T))); size >= hugePageBytes {
		memory := unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), size)
		start := int(-uintptr(unsafe.Pointer(&memory[0])) % uintptr(os.Getpagesize()))
		_ = unix.Madvise(memory[start:], unix.MADV_HUGEPAGE) // The table works without huge pages too.
	}
	return table
}

// PrefetchStride is a length for loops of PrefetchElement. It exceeds the number of cache misses that a core overlaps.
const PrefetchStride = 64

// PrefetchElement starts to load the first cache line of element, and ignores concurrent writes. The cache misses of a short
// loop of such calls overlap, whereas those of a loop with locks or much other work follow each other.
//
//go:noinline
//go:norace
func PrefetchElement[T any](element *T) byte { return *(*byte)(unsafe.Pointer(element)) }
