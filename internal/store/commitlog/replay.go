package commitlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Replay passes the frames after start to publish, except the last one, which it returns.
// It must precede the first append.
//
// A frame is written only after its predecessor is synced, so only the last one
// can be torn. Losing that one and its mirror file leaves a consistent, older disk, which the
// witness detects. Any other loss is a gap in the commit numbers: the replay
// keeps the later frames, and the disk becomes stale.
func (l *Log) Replay(start Position, publish func(*Frame) error) (last *Frame, err error) {
	numbers, err := l.listSegmentFiles()
	if err != nil {
		return nil, err
	}
	if err := l.repairKnownFrames(start); err != nil {
		return nil, err
	}
	end := start
	visit := func(f *Frame) (err error) {
		if last != nil {
			err = publish(last)
		}
		last, end = f, end.Advance(f)
		return err
	}
	repairAndVisit := func(f *Frame) error {
		skipped, err := l.repairGap(end, f)
		if skipped != nil {
			err = visit(skipped)
		}
		if err != nil {
			return err
		}
		return visit(f)
	}
	l.segment = start.Segment + 1
	for _, number := range numbers {
		// Each Open starts a new segment, so nothing follows a torn frame.
		l.segment = max(l.segment, number+1)
		l.Segments.Update(number, func(*Segment) {})
		if number < start.Segment {
			continue
		}
		if err := l.modifySegment(number, func(vfs.File) error { return nil }); err != nil {
			return nil, err
		}
		if err := l.ScanFrames(number, start.GetOffsetIn(number), repairAndVisit); err != nil {
			return nil, err
		}
	}
	err = l.restoreEnd(end, last, visit)
	return last, err
}

// FindLastMemberState returns the state in the last readable frame that has one, or nil. It usually reads one segment.
func (l *Log) FindLastMemberState() (state *schema.MemberState, err error) {
	numbers, err := l.listSegmentFiles()
	for index := len(numbers) - 1; index >= 0 && state == nil && err == nil; index-- {
		err = l.scanFrames(numbers[index], 0, false, func(f *Frame) error {
			state = cmp.Or(f.State, state)
			return nil
		})
	}
	return state, err
}

// Rewrite makes the last frame durable although its sync may have failed. It returns a
// filesystem.IsDamage error if the frame is no longer readable, since its pages have left the cache.
func (l *Log) Rewrite(last *Frame) error {
	if err := l.directory.RewriteRange(l.GetSegmentPath(last.Segment), last.Offset, last.End); err != nil {
		return err
	}
	if f, err := l.findFrame(last.Commit, last.Segment, last.End); err != nil || f != nil && f.checksum == last.checksum {
		return err
	}
	return filesystem.ErrChecksum
}

// Discard makes the last frame unreadable, because its check has failed with cause. After a device error the frame
// may have been acknowledged, so it gets a header that FindCorruptEnd reports until another commit follows.
func (l *Log) Discard(last *Frame, cause error) error {
	if err := l.noteReadError(last.Segment, last.End, cause); err != nil {
		return err
	}
	header := make([]byte, FrameHeaderSize)
	if filesystem.IsDeviceError(cause) {
		header = bytes.Repeat([]byte{0xff}, FrameHeaderSize)
	}
	return l.modifySegment(last.Segment, func(file vfs.File) error {
		_, err := file.WriteAt(header, last.Offset)
		return err
	})
}

// modifySegment runs modify on a segment and syncs it, unless the directory is
// read-only. A killed process may have written frames that it never synced.
func (l *Log) modifySegment(number uint64, modify func(vfs.File) error) error {
	if l.directory.IsReadOnly() {
		return nil
	}
	file, err := l.directory.FS.OpenReadWrite(l.GetSegmentPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(modify(file), file.SyncData()); err != nil {
		return l.lifecycle.Fail(fmt.Errorf("sync segment %d: %w", number, err))
	}
	return nil
}

// ScanBetween visits the frames from start to end, and reports whether those are exactly the
// frames that led to end. If not, the caller must discard what it has seen.
func (l *Log) ScanBetween(start, end Position, visit func(*Frame) error) (isComplete bool, err error) {
	position, err := l.scanAfter(start, end.Commit, visit)
	return err == nil && !position.HasGaps && position.Commit == end.Commit && position.History == end.History, err
}

// scanAfter visits the frames after start, up to lastCommit or the first gap, and returns where it ended. visit may be nil.
func (l *Log) scanAfter(start Position, lastCommit uint64, visit func(*Frame) error) (Position, error) {
	position := start
	isDone := func() bool { return position.HasGaps || position.Commit >= lastCommit }
	for _, g := range l.Segments.List() {
		if g.Number < start.Segment || isDone() {
			continue
		}
		err := l.scanFrames(g.Number, start.GetOffsetIn(g.Number), visit != nil, func(f *Frame) (err error) {
			if position = position.Advance(f); visit != nil {
				err = visit(f)
			}
			if err != nil || !isDone() {
				return err
			}
			return ErrStopScan
		})
		if err != nil && !filesystem.IsDamage(err) {
			return position, err
		}
	}
	return position, nil
}
