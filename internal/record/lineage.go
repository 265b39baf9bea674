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
}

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

// Code implements wire.Message.
func (l *Lineage) Code(c *wire.Codec) {
	l.Root.Code(c)
	wire.Slice(c, &l.Applied)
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
