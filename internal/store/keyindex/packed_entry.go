package keyindex

import (
	"unsafe"

	"plenum/internal/store/schema"
)

// packedEntry has an entry and the bytes that it refers to. Each object costs a garbage collection
// several cache misses, so one in place of three matters for the entry cache (journal/garbage-collection.md).
type packedEntry[Bytes any] struct {
	entry schema.Entry
	bytes Bytes
}

// packEntry returns a copy of e for the cache.
func packEntry(e *schema.Entry) *schema.Entry {
	switch size := len(e.Key) + len(e.Metadata) + len(e.Location.Inline); {
	case size <= 96:
		return packEntryInto[[96]byte](e)
	case size <= 160:
		return packEntryInto[[160]byte](e)
	case size <= 256:
		return packEntryInto[[256]byte](e)
	default:
		return new(*e)
	}
}

func packEntryInto[Bytes any](e *schema.Entry) *schema.Entry {
	packed := &packedEntry[Bytes]{entry: *e}
	free := unsafe.Slice((*byte)(unsafe.Pointer(&packed.bytes)), unsafe.Sizeof(packed.bytes))
	move := func(data []byte) (moved []byte) {
		if len(data) == 0 {
			return nil
		}
		moved, free = free[:len(data):len(data)], free[copy(free, data):]
		return moved
	}
	key := move([]byte(e.Key))
	packed.entry.Key = unsafe.String(unsafe.SliceData(key), len(key))
	packed.entry.Metadata, packed.entry.Location.Inline = move(e.Metadata), move(e.Location.Inline)
	return &packed.entry
}
