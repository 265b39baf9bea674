// Package immutable provides memory that a socket may send by reference.
//
// The kernel reads such pages for an unknown time: on loopback, until the receiver has read them, which is after their
// acknowledgement. So they are written once and never reused. When the garbage collector finds them unreachable, they
// are unmapped from the heap, which gets new pages at those addresses. The kernel frees the old ones with its last reference.
package immutable

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MinBytes is the size from which references to pages cost less than a copy.
const MinBytes = 64<<10 + 1

// lengths maps the address of each result of Clone to its length, until its pages are discarded.
var lengths sync.Map

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// Clone returns a copy of data, which the caller must not change. IsImmutable holds for it from MinBytes.
func Clone(data []byte) []byte {
	if len(data) < MinBytes {
		return slices.Clip(slices.Clone(data))
	}
	pageSize := os.Getpagesize()
	pageBytes := (len(data) + pageSize - 1) / pageSize * pageSize
	allocation := make([]byte, pageBytes+pageSize)
	padding := -getAddress(allocation) % uintptr(pageSize)
	clone := allocation[padding:][:len(data):len(data)]
	copy(clone, data)
	lengths.Store(getAddress(clone), len(clone))
	// A cleanup would run after the heap may have reused the memory, but a finalizer runs before.
	runtime.SetFinalizer(&allocation[0], func(start *byte) {
		discardPages(unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(start), padding)), pageBytes))
	})
	return clone
}

func discardPages(pages []byte) {
	lengths.Delete(getAddress(pages))
	if err := unix.Madvise(pages, unix.MADV_DONTNEED); err != nil {
		panic(fmt.Sprintf("immutable: MADV_DONTNEED of %d bytes that a socket may still send: %v", len(pages), err))
	}
}

// IsImmutable reports whether data is the start of a result of Clone, and has at least MinBytes.
func IsImmutable(data []byte) bool {
	if len(data) < MinBytes {
		return false
	}
	length, isFound := lengths.Load(getAddress(data))
	return isFound && len(data) <= length.(int)
}
