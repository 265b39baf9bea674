// Package readplan decides which members read a range of content, from their estimates. It does no I/O.
// See journal/cold-reads.md.
package readplan

import (
	"cmp"
	"slices"
	"time"

	"plenum/internal/replica"
)

const (
	// A peer must be faster than the local disk by MinGain, which no viewer notices, and by 1/waitGainDivisor of its
	// own wait. Fast disks, and disks that are all equally overloaded, thus put no load on the network.
	MinGain         = 5 * time.Millisecond
	waitGainDivisor = 4
	// Each part costs two operations, since the checksums follow the body. Its bytes must take minTransferFactor times as
	// long as one operation, or dividing would cost a disk that seeks much of its throughput.
	minTransferFactor = 4
)

// Source is a member that has the range.
type Source struct {
	replica.ReadEstimate
	Member  int
	IsLocal bool
	// RoundTrip and LinkTimePerMiB describe the link to a peer.
	RoundTrip, LinkTimePerMiB time.Duration
}

// Part is the share of one member in a read.
type Part struct {
	Source
	Offset, Length int64
}

func scaleByMiB(timePerMiB time.Duration, length int64) time.Duration {
	return time.Duration(float64(timePerMiB) * float64(length) / (1 << 20))
}

// GetDiskTime returns for how long a read of length bytes would occupy the disk.
func (s *Source) GetDiskTime(length int64) time.Duration {
	return s.TimePerRead + scaleByMiB(s.TimePerMiB, length)
}

// GetLinkTime returns for how long length bytes would occupy the link.
func (s *Source) GetLinkTime(length int64) time.Duration { return scaleByMiB(s.LinkTimePerMiB, length) }

// GetTotalTime returns after what time length bytes would have arrived.
func (s *Source) GetTotalTime(length int64) time.Duration {
	return s.Wait + s.GetDiskTime(length) + s.RoundTrip + s.GetLinkTime(length)
}

// GetOptimisticTime is GetTotalTime, except that an idle disk reads one piece in no time. A disk that
// has once been slow would otherwise never get the read that shows its recovery.
func (s *Source) GetOptimisticTime(length int64) time.Duration {
	if s.IsOutdated && length <= replica.PieceBytes {
		return s.GetTotalTime(length) - s.GetDiskTime(length)
	}
	return s.GetTotalTime(length)
}

func (s *Source) getCost(length int64) time.Duration {
	if s.IsLocal {
		return s.GetOptimisticTime(length)
	}
	return s.GetOptimisticTime(length) + MinGain + s.Wait/waitGainDivisor
}

// SelectBest returns the one of sources that should read all of length bytes. The first wins among equals.
func SelectBest(sources []Source, length int64) Source {
	return slices.MinFunc(sources, func(a, b Source) int { return cmp.Compare(a.getCost(length), b.getCost(length)) })
}

// Divide returns consecutive parts that cover a range, and that are expected to arrive at about the same time.
// sources is not empty.
func Divide(sources []Source, offset, length int64) (parts []Part) {
	if slices.ContainsFunc(sources, func(source Source) bool { return source.IsCached }) {
		return divideSegment(sources, offset, length)
	}
	// A range that was divided before is now in several caches. In a segment, the same members have all pieces.
	for start := int64(0); start < length; {
		end := start + replica.PieceBytes
		differsAtEnd := func(s Source) bool { return s.hasPiece(start) != s.hasPiece(end) }
		for end < length && !slices.ContainsFunc(sources, differsAtEnd) {
			end += replica.PieceBytes
		}
		adjusted := make([]Source, len(sources))
		for index, source := range sources {
			adjusted[index] = adjustSource(source, start, parts)
		}
		parts = append(parts, divideSegment(adjusted, offset+start, min(end, length)-start)...)
		start = end
	}
	return parts
}

// hasPiece reports whether the piece at start, which is relative to the range, is in memory.
func (s *Source) hasPiece(start int64) bool { return s.CachedPieces>>(start/replica.PieceBytes)&1 != 0 }

// adjustSource returns source as it applies to the segment at start, which follows earlierParts.
func adjustSource(source Source, start int64, earlierParts []Part) Source {
	if source.hasPiece(start) {
		source.ReadEstimate = replica.ReadEstimate{HasBody: true, IsCached: true}
		return source
	}
	for _, part := range earlierParts {
		if part.Member == source.Member {
			source.Wait += part.GetDiskTime(part.Length)
		}
	}
	return source
}

// divideSegment returns at most one part for each of sources.
func divideSegment(sources []Source, offset, length int64) []Part {
	best := SelectBest(sources, length)
	step := int64(replica.PieceBytes)
	for step < length && scaleByMiB(best.TimePerMiB, step) <= minTransferFactor*best.TimePerRead {
		step += replica.PieceBytes
	}
	if length < 2*step {
		return []Part{{best, offset, length}}
	}
	parts := make([]Part, len(sources))
	for index, source := range sources {
		parts[index].Source = source
	}
	for range length / step {
		next := &parts[0]
		for index := range parts {
			if part := &parts[index]; part.getCost(part.Length+step) < next.getCost(next.Length+step) {
				next = part
			}
		}
		next.Length += step
	}
	parts = slices.DeleteFunc(parts, func(part Part) bool { return part.Length == 0 })
	parts[len(parts)-1].Length += length % step
	for index := range parts {
		parts[index].Offset = offset
		offset += parts[index].Length
	}
	return parts
}

// SplitRange returns consecutive parts of at most partBytes for one source. A fast disk serves them in parallel, and
// several CPUs verify them.
func SplitRange(source Source, offset, length, partBytes int64) (parts []Part) {
	for end := offset + length; offset < end; offset += partBytes {
		parts = append(parts, Part{source, offset, min(end-offset, partBytes)})
	}
	return parts
}
