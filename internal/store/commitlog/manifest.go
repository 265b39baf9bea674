package commitlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/zeebo/xxh3"

	"plenum/internal/store/filesystem"
	"plenum/internal/wire"
)

const manifestChecksumSize = 8

// manifest says from which segments the index can be rebuilt. Unless the log is
// incomplete, the last decision about each key in those segments is that key's state at
// position, and a key without one is absent. It is saved before any segment is deleted.
type manifest struct {
	position Position
	// segments are in log order. Those that it omits up to position are retired.
	segments []listedSegment
	rewrite  RewriteState
}

// RewriteState is the progress of logging every entry again, after which all earlier
// segments are retired.
type RewriteState struct {
	// IsLogIncomplete follows an upgrade from format 1 or a loss of frames, and lasts
	// until a rewrite has ended.
	IsLogIncomplete bool
	// StartSegment is 0 unless a rewrite has begun. The keys below NextKey are logged.
	StartSegment uint64
	NextKey      string
}

// IsPending reports whether a rewrite is needed or under way.
func (r *RewriteState) IsPending() bool { return r.IsLogIncomplete || r.StartSegment != 0 }

type listedSegment struct {
	number uint64
	size   int64
}

func (g *listedSegment) Code(c *wire.Codec) {
	wire.Int(c, &g.number)
	wire.Int(c, &g.size)
}

func (m *manifest) Code(c *wire.Codec) {
	hasBegun := m.rewrite.StartSegment != 0
	c.Flags(&m.rewrite.IsLogIncomplete, &hasBegun)
	if hasBegun {
		wire.Int(c, &m.rewrite.StartSegment)
	}
	c.String(&m.rewrite.NextKey)
	wire.Int(c, &m.position.Commit)
	wire.Int(c, &m.position.Segment)
	wire.Int(c, &m.position.Offset)
	c.Fixed64(&m.position.History)
	c.Fixed64(&m.position.PreviousHistory)
	wire.Slice(c, &m.segments)
}

// SaveManifest describes the log up to end. No segment may be retired or deleted meanwhile.
func (l *Log) SaveManifest(end Position, rewrite RewriteState) error {
	m := manifest{position: end, rewrite: rewrite}
	for _, g := range l.Segments.List() {
		if g.Number == m.position.Segment {
			g.Size = m.position.Offset
		}
		if g.IsListed() && g.Number <= m.position.Segment {
			m.segments = append(m.segments, listedSegment{g.Number, g.Size})
		}
	}
	data := wire.Append(nil, &m)
	data = binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(data, l.options.Salt))
	return l.directory.HandleWriteError(l.directory.WriteFile(ManifestName, data))
}

// readManifest returns nil if the file is missing or damaged.
func (l *Log) readManifest() (*manifest, error) {
	data, err := l.directory.ReadFile(ManifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil && !filesystem.IsDamage(err) {
		return nil, fmt.Errorf("read %s: %w", ManifestName, err)
	}
	m, end := new(manifest), len(data)-manifestChecksumSize
	if end < 0 || binary.LittleEndian.Uint64(data[end:]) != xxh3.HashSeed(data[:end], l.options.Salt) {
		l.options.Logger.Warn("ignoring a damaged file", "path", l.directory.GetPath(ManifestName))
		return nil, nil
	}
	return m, wire.Decode(data[:end], m)
}

// RestoreManifest retires, after the replay, the segments that the manifest omits. If
// the manifest does not describe this log, it retires all and requests a rewrite.
func (l *Log) RestoreManifest(end Position) (RewriteState, error) {
	m, err := l.readManifest()
	if err != nil {
		return RewriteState{}, err
	}
	isListed := map[uint64]bool{}
	isValid := m != nil && !end.HasGaps && m.position.Commit <= end.Commit
	if isValid {
		for _, g := range m.segments {
			isListed[g.number] = true
			isValid = isValid && l.Segments.Get(g.number).Size >= g.size
		}
	}
	if !isValid {
		m, isListed = &manifest{position: end, rewrite: RewriteState{IsLogIncomplete: end.Commit > 0}}, nil
	}
	for _, g := range l.Segments.List() {
		if !isListed[g.Number] && g.Number <= m.position.Segment {
			l.Segments.Retire(g.Number)
		}
	}
	if isValid {
		return m.rewrite, nil
	}
	return m.rewrite, l.SaveManifest(end, m.rewrite)
}

// measureSegments takes the size of each segment below end from its file, since no
// frame of a retired one is replayed.
func (l *Log) measureSegments(end uint64) error {
	numbers, err := l.listSegmentFiles()
	for _, number := range numbers {
		if err == nil && number < end {
			var size int64
			size, err = l.GetSegmentSize(number)
			l.Segments.Update(number, func(g *Segment) { g.Size = size })
		}
	}
	return err
}

// ScanListedFrames visits the readable frames in the first size bytes of a segment,
// and reports whether they fill those. If visit is nil, it verifies them without decoding.
func (l *Log) ScanListedFrames(number uint64, size int64, visit func(*Frame) error) (isIntact bool, err error) {
	var intactBytes int64
	err = l.scanFrames(number, 0, visit != nil, func(f *Frame) error {
		if f.End > size {
			return ErrStopScan
		}
		if intactBytes += f.End - f.Offset; visit == nil {
			return nil
		}
		return visit(f)
	})
	if errors.Is(err, fs.ErrNotExist) && l.lifecycle.Err() == nil {
		err = nil
	}
	return intactBytes == size, err
}

// Listing is the intact segments from which an empty index reaches End.
type Listing struct {
	End      Position
	log      *Log
	segments []listedSegment
}

// HasListing reports whether a rebuild would begin at the position of the manifest, and not at the first commit.
func (l *Log) HasListing() (bool, error) {
	m, err := l.readManifest()
	return err == nil && m != nil && !m.rewrite.IsLogIncomplete && m.position.Commit > 0, err
}

// CheckListedSegments reads every frame that the manifest lists. It returns nil if one is lost.
func (l *Log) CheckListedSegments() (*Listing, error) {
	m, err := l.readManifest()
	if err != nil {
		return nil, err
	}
	if m == nil || m.rewrite.IsLogIncomplete {
		// The log is then complete only if Replay finds every commit from the first on.
		m = &manifest{position: l.GetStart()}
	}
	for _, g := range m.segments {
		if isIntact, err := l.ScanListedFrames(g.number, g.size, nil); err != nil {
			return nil, err
		} else if !isIntact {
			l.options.Logger.Error("a segment is damaged, so a rebuilt index is incomplete", "segment", g.number)
			return nil, nil
		}
	}
	return &Listing{End: m.position, log: l, segments: m.segments}, nil
}

// FindRebuildEnd returns the position that a rebuild would reach. It reads all that a rebuild does.
func (l *Log) FindRebuildEnd() (Position, error) {
	numbers, err := l.listSegmentFiles()
	if err != nil {
		return Position{HasGaps: true}, err
	}
	for _, number := range numbers {
		l.Segments.Update(number, func(*Segment) {})
	}
	listing, err := l.CheckListedSegments()
	if listing == nil {
		return Position{HasGaps: true}, err
	}
	return l.scanAfter(listing.End, math.MaxUint64, nil)
}

// Replay passes each listed frame to publish.
func (listing *Listing) Replay(publish func(*Frame) error) error {
	if err := listing.log.measureSegments(listing.End.Segment); err != nil {
		return err
	}
	for _, g := range listing.segments {
		isIntact, err := listing.log.ScanListedFrames(g.number, g.size, publish)
		if err == nil && !isIntact {
			err = fmt.Errorf("segment %d became unreadable during the rebuild of the index", g.number)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
