package replica

import "plenum/internal/wire"

// LogPosition is the end of a prefix of one member's log, or zero. History is a hash of that whole prefix, so a position
// from another disk, or from a copy that has continued differently, matches nothing.
type LogPosition struct {
	Commit, Segment uint64
	Offset          int64
	History         uint64
}

// IsZero reports whether p is absent.
func (p LogPosition) IsZero() bool { return p.History == 0 }

// Code implements wire.Message.
func (p *LogPosition) Code(c *wire.Codec) {
	wire.Int(c, &p.Commit)
	wire.Int(c, &p.Segment)
	wire.Int(c, &p.Offset)
	wire.Int(c, &p.History)
}
