package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"plenum/internal/store/filesystem"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// continuationMagic starts a continuation marker, which follows the last frame of
// a sealed segment and says that a later segment has the next commit. Without it,
// a log that has lost its later segments would be a valid, shorter log.
const continuationMagic = "\xf7PLC"

// encodeContinuation returns the marker that belongs at end. It has the layout of
// a frame header without lengths.
func (s *Store) encodeContinuation(end logPosition) []byte {
	marker := make([]byte, frameHeaderSize)
	copy(marker, continuationMagic)
	binary.LittleEndian.PutUint64(marker[frameCommitOffset:], end.commit+1)
	checksum := s.checksumHeader(&frame{segment: end.segment, offset: end.offset}, marker)
	binary.LittleEndian.PutUint32(marker[frameHeaderCheckOffset:], checksum)
	return marker
}

// markContinuation writes the marker of the previous segment if next, which is
// durable and not yet published, starts a new one. The marker is not synced, and
// its absence proves nothing.
func (s *Store) markContinuation(next *frame) {
	end := s.contents.Load().position
	if end.commit == 0 || end.segment == next.segment {
		return
	}
	path := s.getSegmentPath(end.segment)
	size, err := filesystem.GetFileSize(s.fs, path)
	// A write to a missing or truncated segment would hide the loss.
	if err == nil && size >= end.offset {
		var file vfs.File
		if file, err = s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil {
			_, err = file.WriteAt(s.encodeContinuation(end), end.offset)
			err = errors.Join(err, file.Close())
		}
	}
	s.lifecycle.LogFailure("marking the end of a segment", err)
}

// findLogEndProblem returns, after the replay, the evidence that the directory
// is not the whole of one store, or "".
func (s *Store) findLogEndProblem() (string, error) {
	end := s.contents.Load().position
	if problem, err := s.findPositionProblem(end); problem != "" || err != nil || end.commit == 0 {
		return problem, err
	}
	file, err := s.fs.Open(s.getSegmentPath(end.segment))
	if err != nil {
		return "", err
	}
	defer file.Close()
	marker := make([]byte, frameHeaderSize)
	if _, err := file.ReadAt(marker, end.offset); err != nil && !isDamage(err) {
		return "", err
	}
	if !bytes.Equal(marker, s.encodeContinuation(end)) {
		return "", nil
	}
	return fmt.Sprintf("the log continues after commit %d, but the segments after segment %d are missing or unreadable",
		end.commit, end.segment), nil
}

// findPositionProblem returns why the log does not have the frame that ends at
// position, or "". Compaction never deletes the segment of the index's position.
func (s *Store) findPositionProblem(position logPosition) (string, error) {
	if position.commit == 0 {
		return "", nil
	}
	problem := fmt.Sprintf("the index ends at commit %d in segment %d, ", position.commit, position.segment)
	switch size, err := filesystem.GetFileSize(s.fs, s.getSegmentPath(position.segment)); {
	case err != nil:
		return "", err
	case size < 0:
		return problem + "which is missing", nil
	case size < position.offset:
		return problem + fmt.Sprintf("which has %d bytes instead of at least %d", size, position.offset), nil
	}
	problem += "which has another or a damaged commit there"
	err := s.scanFrames(position.segment, 0, func(f *frame) error {
		if f.end < position.offset {
			return nil
		}
		found := logPosition{history: position.previousHistory}.advance(f)
		if found.offset == position.offset && found.commit == position.commit && found.history == position.history {
			problem = ""
		}
		return errStopScan
	})
	if err != nil && !errors.Is(err, errStopScan) {
		return "", err
	}
	return problem, nil
}
