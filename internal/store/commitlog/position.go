package commitlog

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Position is the end of a prefix of the log.
type Position struct {
	Commit  uint64
	Segment uint64
	Offset  int64
	// History is a hash chain over all frames, and is never zero.
	History, PreviousHistory uint64
	// HasGaps means that frames are missing from the prefix, so the summaries
	// in later frames do not describe this index. The first commit after the
	// replay marks the disk as stale and clears it.
	HasGaps bool
}

// Advance returns the position after f.
func (p Position) Advance(f *Frame) Position {
	var checksum [8]byte
	binary.LittleEndian.PutUint64(checksum[:], f.checksum)
	return Position{
		Commit: f.Commit, Segment: f.Segment, Offset: f.End, HasGaps: p.HasGaps || f.Commit != p.Commit+1,
		History: xxh3.HashSeed(checksum[:], p.History) | 1, PreviousHistory: p.History,
	}
}

// GetOffsetIn returns where the frames after p begin in a segment that is not before p.
func (p Position) GetOffsetIn(segment uint64) int64 {
	if segment == p.Segment {
		return p.Offset
	}
	return 0
}
