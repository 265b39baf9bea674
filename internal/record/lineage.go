package record

import (
	"slices"

	"plenum/internal/wire"
)

// Lineage names the writes that led to a record. It lets a write that was denied
// its votes find out whether it has taken effect nevertheless.
type Lineage struct {
	// Root is the version of the last plain write, or zero if the lineage starts
	// at an absent key.
	Root Version
	// Applied has each member's last conditional write since Root, oldest first.
	Applied []Version

	// The fields below describe only the last write, and need cluster version 5.

	// IsVersioned marks a write in a versioned bucket. HasVersionID means that its object is not the null version.
	IsVersioned, HasVersionID bool
	// IsPromoted means that the object has come back from the history, which keeps its record.
	IsPromoted bool
	// Pending has the changes of the key's history that the write has decided. Readers apply them to the history records.
	// They are stored there before the record is replaced or purged.
	Pending []HistoryChange
}

// These flags share a byte with the length of Lineage.Applied.
const (
	flagVersioned = (MaxMembers + 1) << iota
	flagVersionID
	flagPending
	flagPromoted
)

// GetApplied returns the last conditional write of member since Root, or zero.
func (l Lineage) GetApplied(member int) Version {
	for _, version := range l.Applied {
		if version.Member() == member {
			return version
		}
	}
	return Version{}
}

// WithApplied returns the lineage of the conditional write version on top of l.
func (l Lineage) WithApplied(version Version) *Lineage {
	others := slices.DeleteFunc(slices.Clone(l.Applied), func(applied Version) bool {
		return applied.Member() == version.Member()
	})
	return &Lineage{Root: l.Root, Applied: append(others, version)}
}

// Code implements wire.Message. Decoding reuses the array of l.Applied.
func (l *Lineage) Code(c *wire.Codec) {
	l.Root.Code(c)
	header := uint8(len(l.Applied))
	if l.IsVersioned {
		header |= flagVersioned
	}
	if l.HasVersionID {
		header |= flagVersionID
	}
	if len(l.Pending) > 0 {
		header |= flagPending
	}
	if l.IsPromoted {
		header |= flagPromoted
	}
	if wire.Int(c, &header); c.IsDecoding() {
		if count := int(header % flagVersioned); count > cap(l.Applied) {
			l.Applied = make([]Version, count)
		} else {
			l.Applied = l.Applied[:count]
		}
		l.Pending = nil
		l.IsVersioned, l.HasVersionID, l.IsPromoted = header&flagVersioned != 0, header&flagVersionID != 0, header&flagPromoted != 0
	}
	for index := range l.Applied {
		l.Applied[index].Code(c)
	}
	if header&flagPending != 0 {
		wire.Slice(c, &l.Pending)
	}
}

// CodeLineage codes r.Lineage if a preceding flag says that it is present.
func (r *Record) CodeLineage(c *wire.Codec, isPresent bool) {
	if !isPresent {
		return
	}
	if c.IsDecoding() {
		r.Lineage = new(Lineage)
	}
	r.Lineage.Code(c)
}

// GetLineage returns the lineage of r, which is implicit for a plain write.
func (r *Record) GetLineage() Lineage {
	if r.Lineage == nil {
		return Lineage{Root: r.Version}
	}
	return *r.Lineage
}

// GetWriteVersion returns the version under which a client wrote r.
// It identifies that write: unlike r.Version, it survives a reproposal.
func (r *Record) GetWriteVersion() Version {
	lineage := r.GetLineage()
	if count := len(lineage.Applied); count > 0 {
		return lineage.Applied[count-1]
	}
	return lineage.Root
}

// Repropose returns the same write under a new version. An absent key becomes a
// tombstone.
func (r *Record) Repropose(version Version) Record {
	reproposed := *r
	reproposed.Version, reproposed.Lineage, reproposed.Tombstone = version, new(r.GetLineage()), !r.IsLive()
	return reproposed
}
