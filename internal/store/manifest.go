package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"

	"plenum/internal/store/filesystem"
	"plenum/internal/wire"
)

const manifestChecksumSize = 8

// manifest says from which segments the index can be rebuilt. Unless the log is
// incomplete, the last decision about each key in those segments is that key's state at
// position, and a key without one is absent. It is saved before any segment is deleted.
type manifest struct {
	position logPosition
	// segments are in log order. Those that it omits up to position are retired.
	segments []listedSegment
	rewrite  rewriteState
}

// rewriteState is the progress of logging every entry again, after which all earlier
// segments are retired.
type rewriteState struct {
	// isLogIncomplete follows an upgrade from format 1 or a loss of frames, and lasts
	// until a rewrite has ended.
	isLogIncomplete bool
	// startSegment is 0 unless a rewrite has begun. The keys below nextKey are logged.
	startSegment uint64
	nextKey      string
}

func (r *rewriteState) isPending() bool { return r.isLogIncomplete || r.startSegment != 0 }

type listedSegment struct {
	number uint64
	size   int64
}

func (g *listedSegment) Code(c *wire.Codec) {
	wire.Int(c, &g.number)
	wire.Int(c, &g.size)
}

func (m *manifest) Code(c *wire.Codec) {
	hasBegun := m.rewrite.startSegment != 0
	c.Flags(&m.rewrite.isLogIncomplete, &hasBegun)
	if hasBegun {
		wire.Int(c, &m.rewrite.startSegment)
	}
	c.String(&m.rewrite.nextKey)
	wire.Int(c, &m.position.commit)
	wire.Int(c, &m.position.segment)
	wire.Int(c, &m.position.offset)
	c.Fixed64(&m.position.history)
	c.Fixed64(&m.position.previousHistory)
	wire.Slice(c, &m.segments)
}

// saveManifest describes the log as it is now. The caller holds maintenanceSlot.
func (s *Store) saveManifest() error {
	m := manifest{position: s.contents.Load().position, rewrite: s.rewrite}
	for _, g := range s.segments.list() {
		if g.number == m.position.segment {
			g.size = m.position.offset
		}
		if g.isListed() && g.number <= m.position.segment {
			m.segments = append(m.segments, listedSegment{g.number, g.size})
		}
	}
	data := wire.Append(nil, &m)
	data = binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(data, s.identity.Salt))
	return s.directory.HandleWriteError(s.directory.WriteFile(manifestName, data))
}

// readManifest returns nil if the file is missing or damaged.
func (s *Store) readManifest() (*manifest, error) {
	data, err := s.directory.ReadFile(manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil && !isDamage(err) {
		return nil, fmt.Errorf("read %s: %w", manifestName, err)
	}
	m, end := new(manifest), len(data)-manifestChecksumSize
	if end < 0 || binary.LittleEndian.Uint64(data[end:]) != xxh3.HashSeed(data[:end], s.identity.Salt) {
		s.options.Logger.Warn("ignoring a damaged file", "path", s.directory.GetPath(manifestName))
		return nil, nil
	}
	return m, wire.Decode(data[:end], m)
}

// restoreManifest retires, after the replay, the segments that the manifest omits. If
// the manifest does not describe this log, it retires all and requests a rewrite.
func (s *Store) restoreManifest() error {
	m, err := s.readManifest()
	if err != nil {
		return err
	}
	end, segments := s.contents.Load().position, s.segments.list()
	isListed := map[uint64]bool{}
	isValid := m != nil && !end.diverged && m.position.commit <= end.commit
	if isValid {
		for _, g := range m.segments {
			isListed[g.number] = true
			isValid = isValid && s.segments.get(g.number).size >= g.size
		}
	}
	if !isValid {
		m, isListed = &manifest{position: end, rewrite: rewriteState{isLogIncomplete: end.commit > 0}}, nil
	}
	s.rewrite = m.rewrite
	for _, g := range segments {
		if !isListed[g.number] && g.number <= m.position.segment {
			s.segments.retire(g.number)
		}
	}
	if isValid {
		return nil
	}
	return s.saveManifest()
}

// replayListedSegments brings an empty index that is marked as diverged to the position
// of the manifest, and clears that mark. If listed frames are lost, it does neither.
func (s *Store) replayListedSegments() error {
	m, err := s.readManifest()
	if err != nil {
		return err
	}
	if m == nil || m.rewrite.isLogIncomplete {
		// The log is then complete only if replayLog finds every commit from the first on.
		m = &manifest{position: logPosition{history: s.identity.Salt | 1}}
	}
	for _, g := range m.segments {
		if isIntact, err := s.scanListedFrames(g, func(*frame) error { return nil }); err != nil {
			return err
		} else if !isIntact {
			s.options.Logger.Error("a segment is damaged, so the rebuilt index is incomplete", "segment", g.number)
			return nil
		}
	}
	if m.position.commit > 0 {
		// A complete rebuild has no use for the corrupt index, and may need its space.
		err := errors.Join(s.fs.RemoveAll(s.directory.GetPath(corruptIndexName)), s.measureSegments(m.position.segment))
		if err != nil {
			return err
		}
	}
	for _, g := range m.segments {
		isIntact, err := s.scanListedFrames(g, s.replayFrame)
		if err == nil && !isIntact {
			err = fmt.Errorf("segment %d became unreadable during the rebuild of the index", g.number)
		}
		if err != nil {
			return err
		}
	}
	rebuilt := *s.contents.Load()
	rebuilt.position = m.position
	return s.writeIndex(s.db.NewBatch(), &rebuilt)
}

// measureSegments takes the size of each segment below end from its file, since no
// frame of a retired one is replayed.
func (s *Store) measureSegments(end uint64) error {
	numbers, err := s.listSegmentFiles()
	for _, number := range numbers {
		if err == nil && number < end {
			var size int64
			size, err = filesystem.GetFileSize(s.fs, s.getSegmentPath(number))
			s.segments.update(number, func(g *segment) { g.size = size })
		}
	}
	return err
}

// scanListedFrames visits the readable frames in the first g.size bytes of a segment,
// and reports whether they fill those.
func (s *Store) scanListedFrames(g listedSegment, visit func(*frame) error) (isIntact bool, err error) {
	var intactBytes int64
	err = s.scanFrames(g.number, 0, func(f *frame) error {
		if f.end > g.size {
			return errStopScan
		}
		intactBytes += f.end - f.offset
		return visit(f)
	})
	if errors.Is(err, errStopScan) || errors.Is(err, fs.ErrNotExist) && s.Err() == nil {
		err = nil
	}
	return intactBytes == g.size, err
}
