package commitlog

import (
	"fmt"
	"io"

	"plenum/internal/store/filecache"
)

// checkWindowBytes is what CheckFrames reads at a time.
const checkWindowBytes = 256 << 10

// windowReader serves small, ascending reads of the first size bytes of file from few large ones.
type windowReader struct {
	file        io.ReaderAt
	size, start int64
	window      []byte
}

func (r *windowReader) ReadAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	if end > r.size {
		return 0, io.ErrUnexpectedEOF
	}
	if end > r.start+int64(len(r.window)) {
		window := make([]byte, max(int64(len(data)), min(checkWindowBytes, r.size-offset)))
		if _, err := r.file.ReadAt(window, offset); err != nil {
			return 0, err
		}
		r.start, r.window = offset, window
	}
	return copy(data, r.window[offset-r.start:]), nil
}

// CheckFrames verifies, past the page cache, the frames of g that start from offset up to limit. It returns the end of
// the last one, or a filesystem.IsDamage error.
func (l *Log) CheckFrames(g Segment, offset, limit int64) (int64, error) {
	file, err := l.OpenSegment(g.Number)
	if err != nil {
		return 0, err
	}
	defer file.Release()
	reader := &windowReader{file: filecache.DirectReader{File: file.File}, size: g.Size}
	for offset < min(limit, g.Size) {
		f, err := l.readFrame(reader, g.Number, offset, g.Size)
		if err != nil {
			return 0, fmt.Errorf("segment %d, frame at offset %d: %w", g.Number, offset, err)
		}
		offset = f.End
	}
	return offset, nil
}

// VerifyListing reads all frames that a rebuild of the index needs to reach end, and passes each loss to addProblem. It
// reports false if the manifest says that the log awaits a rewrite. It must follow Replay.
func (l *Log) VerifyListing(end Position, addProblem func(format string, arguments ...any)) (isComplete bool, err error) {
	m, err := l.readManifest()
	switch {
	case err != nil:
		return false, err
	case m == nil:
		addProblem("%s is missing or damaged", ManifestName)
		return true, nil
	case m.rewrite.IsLogIncomplete:
		return false, nil
	}
	ignoreFrame := func(*Frame) error { return nil }
	for _, g := range m.segments {
		if isIntact, err := l.ScanListedFrames(g.number, g.size, ignoreFrame); err != nil {
			return false, err
		} else if !isIntact {
			addProblem("%s is missing, truncated or corrupt", l.GetSegmentPath(g.number))
		}
	}
	reached, err := l.scanAfter(m.position, end.Commit, ignoreFrame)
	if err == nil && (reached.HasGaps || reached.History != end.History) {
		addProblem("the log lacks commits from segment %d to segment %d", m.position.Segment, max(reached.Segment, end.Segment))
	}
	return true, err
}
