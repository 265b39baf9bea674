package commitlog

import (
	"fmt"
	"io"

	"plenum/internal/store/filesystem"
)

// noteReadError handles an error of a read that ends at end in a segment. A torn commit was never acknowledged, but
// one that the device does not return may have been, and may be readable later.
func (l *Log) noteReadError(segment uint64, end int64, err error) error {
	if !filesystem.IsDeviceError(err) || l.lifecycle.IsServing() {
		return nil
	}
	if position := (Position{Segment: segment, Offset: end}); l.findUnreadableEnd(position) == "" {
		l.unreadableEnd.Store(&position)
	}
	if !l.options.IsOnlyCopy() {
		return nil
	}
	return l.lifecycle.Fail(fmt.Errorf("%s is unreadable and may have acknowledged writes; repair the disk, or accept "+
		"their loss by replacing the file with a copy from `dd conv=noerror,sync`: %w", l.GetSegmentPath(segment), err))
}

// scannedSegment passes the errors of a segment's file to noteReadError.
type scannedSegment struct {
	io.ReaderAt
	log    *Log
	number uint64
	// failure is the first error of noteReadError.
	failure error
}

func (s *scannedSegment) ReadAt(data []byte, offset int64) (int, error) {
	count, err := s.ReaderAt.ReadAt(data, offset)
	if err != nil && s.failure == nil {
		s.failure = s.log.noteReadError(s.number, offset+int64(len(data)), err)
	}
	return count, err
}

// findUnreadableEnd returns the problem that the replay, which led to end, could not read what follows, or "".
func (l *Log) findUnreadableEnd(end Position) string {
	last := l.unreadableEnd.Load()
	if last == nil || last.Segment < end.Segment || last.Segment == end.Segment && last.Offset <= end.Offset {
		return ""
	}
	return fmt.Sprintf("the log is unreadable after commit %d, in segment %d", end.Commit, last.Segment)
}
