package schema

import "plenum/internal/record"

// scrubOffsetBits hold any offset in a segment.
const scrubOffsetBits = 32

// SetLogPosition sets the next frame to verify. Offset holds it once Version is record.MaxVersion.
func (p *ScrubPosition) SetLogPosition(segment uint64, offset int64) {
	p.Offset = int64(segment)<<scrubOffsetBits | offset
}

// GetLogPosition returns the arguments of SetLogPosition.
func (p *ScrubPosition) GetLogPosition() (segment uint64, offset int64) {
	return uint64(p.Offset >> scrubOffsetBits), p.Offset & (1<<scrubOffsetBits - 1)
}

// IsComplete reports whether the pass has verified all records and segments.
func (p *ScrubPosition) IsComplete() bool { return p.Version == record.MaxVersion && p.Offset == 0 }
