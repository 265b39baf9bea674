package catalog

import (
	"plenum/internal/wire"
)

// PartList is the encoded parts of a completed object, which only the requests that need
// them decode. It has each part's Number, Size and Checksum. The zero value is empty.
type PartList []byte

// emptyPartList is the encoding of no parts, as in abridged metadata.
const emptyPartList = "\x00"

// NewPartList encodes parts.
func NewPartList(parts []Part) PartList { return wire.Append(nil, (*partSlice)(&parts)) }

type partSlice []Part

func (p *partSlice) Code(c *wire.Codec) { wire.SliceFunc(c, (*[]Part)(p), codeObjectPart) }

// Decode returns all parts.
func (l PartList) Decode() (parts []Part, err error) {
	if len(l) > 0 {
		err = wire.Decode(l, (*partSlice)(&parts))
	}
	return parts, err
}

// FindRange returns the bytes of the part at position, counted from 1. It decodes no later part.
func (l PartList) FindRange(position int) (Range, error) {
	search := partSearch{position: position}
	err := wire.Decode(l, &search)
	return search.found, err
}

type partSearch struct {
	position int
	found    Range
}

func (s *partSearch) Code(c *wire.Codec) {
	var count int
	if wire.Int(c, &count); s.position > count {
		c.Fail("part %d of %d", s.position, count)
	}
	var part Part
	for range s.position {
		codeObjectPart(c, &part)
		s.found = Range{Offset: s.found.Offset + s.found.Length, Length: part.Size}
	}
	c.SkipRemainder()
}

// code codes l as the last field of a message.
func (l *PartList) code(c *wire.Codec) {
	encoded := []byte(*l)
	if len(encoded) == 0 {
		encoded = []byte(emptyPartList)
	}
	if c.Remainder(&encoded); c.IsDecoding() && string(encoded) != emptyPartList {
		*l = encoded
	}
}

// AbridgeMetadata returns the metadata of an object without its parts. It is store.Options.AbridgeMetadata.
func AbridgeMetadata(metadata []byte) []byte {
	var object objectMetadata
	if len(metadata) == 0 || metadata[0] != metadataFormat || wire.Decode(metadata[1:], &object) != nil {
		return metadata
	}
	object.Parts = nil
	return encodeMetadata(&object)
}
