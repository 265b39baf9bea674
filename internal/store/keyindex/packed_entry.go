package keyindex

import (
	"unsafe"

	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// packedEntry is the start of an allocation, in which a key and its encoded entry follow. That has no pointers, so a garbage
// collection does not read it. With decoded entries, the cache was half of a collection's work (journal/garbage-collection.md).
type packedEntry struct {
	slotDigest         uint64
	keySize, valueSize uint32
}

const packedHeaderSize = int(unsafe.Sizeof(packedEntry{}))

// newPackedEntry copies key and value, which is empty if the key has no entry.
func newPackedEntry(key string, value []byte) *packedEntry {
	words := make([]uint64, (packedHeaderSize+len(key)+len(value)+7)/8)
	p := (*packedEntry)(unsafe.Pointer(&words[0]))
	p.keySize, p.valueSize = uint32(len(key)), uint32(len(value))
	data := p.getData()
	copy(data[copy(data, key):], value)
	return p
}

// getData returns the key and the value.
func (p *packedEntry) getData() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(p)), packedHeaderSize+int(p.keySize+p.valueSize))[packedHeaderSize:]
}

func (p *packedEntry) getKey() string {
	return unsafe.String(unsafe.SliceData(p.getData()), p.keySize)
}

// decode sets *e to an entry that aliases p.
func (p *packedEntry) decode(e *schema.Entry) error {
	*e = schema.Entry{SlotDigest: p.slotDigest}
	if e.Key = p.getKey(); p.valueSize == 0 {
		return nil
	}
	return wire.Decode(p.getData()[p.keySize:], e)
}
