package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"plenum/internal/ctxtime"
)

// copyTimeout bounds the wait for the second copy of a file that has just been created.
const copyTimeout, copyPollInterval = 5 * time.Second, 100 * time.Millisecond

// TakenError means that another segment has the number of the one to append.
type TakenError struct{ Existing Header }

func (e *TakenError) Error() string {
	return fmt.Sprintf("log segment %d exists already", e.Existing.Number)
}

// AppendSegment creates segment, or returns a *TakenError. After any other error the segment may exist.
func (a *Archive) AppendSegment(ctx context.Context, segment *Segment) error {
	name := getNumberedName(logDirectory, segment.Header.Number)
	data, err := a.codec.encodeEnvelope(name, &segment.Header, segment)
	if err != nil {
		return err
	}
	if err := a.store.Create(ctx, name, data); errors.Is(err, fs.ErrExist) {
		if existing, err := a.ReadHeader(ctx, segment.Header.Number); err != nil {
			return err
		} else if existing.ID != segment.Header.ID {
			return &TakenError{existing}
		}
	} else if err != nil {
		return err
	}
	if err := a.store.Create(ctx, copyDirectory+name, data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// CompleteSegment creates the copy that an interrupted AppendSegment has left out.
func (a *Archive) CompleteSegment(ctx context.Context, segment *Segment) error {
	return a.createEnvelope(ctx, getNumberedName(logDirectory, segment.Header.Number), &segment.Header, segment)
}

// ListSegments returns the numbers above after, ascending.
func (a *Archive) ListSegments(ctx context.Context, after uint64) ([]uint64, error) {
	return a.listNumbers(ctx, logDirectory, after)
}

// ReadSegment returns the segment with number.
func (a *Archive) ReadSegment(ctx context.Context, number uint64) (*Segment, error) {
	segment := new(Segment)
	return segment, a.readEnvelope(ctx, getNumberedName(logDirectory, number), &segment.Header, segment)
}

// ReadHeader reads only the start of the segment with number.
func (a *Archive) ReadHeader(ctx context.Context, number uint64) (header Header, err error) {
	name := getNumberedName(logDirectory, number)
	err = a.readEitherCopy(name, func(copyName string) error {
		data := make([]byte, maxPreambleBytes)
		count, err := a.store.ReadAt(ctx, copyName, data, 0)
		if err != nil {
			return err
		} else if _, err := decodePreamble(name, data[:count], &header); err != nil {
			return contentError{err}
		}
		return nil
	})
	return header, err
}

// ReadSegments visits the segments after previous, up to the number last, and checks that each continues the one before.
func (a *Archive) ReadSegments(ctx context.Context, previous Header, last uint64, visit func(*Segment) error) error {
	first := previous.Number + 1
	return loadInOrder(ctx, int(last-previous.Number),
		func(ctx context.Context, index int) (*Segment, error) { return a.ReadSegment(ctx, first+uint64(index)) },
		func(segment *Segment, err error) error {
			if err == nil && segment.Header.PreviousID != previous.ID {
				err = damageError{description: getNumberedName(logDirectory, segment.Header.Number) + " is from another backup than the files before it"}
			}
			if errors.Is(err, ErrDamaged) {
				return &GapError{Previous: previous, Cause: err}
			} else if err != nil {
				return err
			}
			previous = segment.Header
			return visit(segment)
		})
}

// GapError means that the log is unreadable after the segment Previous. The names of the objects that changed there are lost with it.
type GapError struct {
	Previous Header
	Cause    error
}

func (e *GapError) Error() string {
	if e.Previous.Checkpoint == 0 {
		return fmt.Sprintf("%v: %v; no checkpoint before the next manifest can be restored", ErrDamaged, e.Cause)
	}
	return fmt.Sprintf("%v: %v; that affects every object that changed after %s, in each checkpoint from then to the next manifest",
		ErrDamaged, e.Cause, FormatTime(e.Previous.Time))
}

func (e *GapError) Unwrap() error { return e.Cause }

// FormatTime returns a checkpoint's time in the form that selects it.
func FormatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000Z07:00") }

// Catalog has the numbers of the files from which checkpoints can be restored.
type Catalog struct {
	*Archive
	// Segments and Manifests are ascending.
	Segments, Manifests []uint64
}

// LoadCatalog lists the log and the manifests. It fails if there is no segment.
func (a *Archive) LoadCatalog(ctx context.Context) (_ *Catalog, err error) {
	c := &Catalog{Archive: a}
	if c.Manifests, err = a.ListManifests(ctx); err != nil {
		return nil, err
	}
	if c.Segments, err = a.ListSegments(ctx, 0); err != nil {
		return nil, err
	} else if len(c.Segments) == 0 {
		return nil, c.newNoCheckpointError()
	}
	if c.Segments[0] > 1 && len(c.Manifests) > 0 && c.Manifests[0] <= c.GetLastSegment() {
		// An interrupted expiry has left the earlier ones.
		start, _ := slices.BinarySearch(c.Segments, c.Manifests[0])
		c.Segments = c.Segments[start:]
	}
	return c, nil
}

func (c *Catalog) newNoCheckpointError() error {
	return fmt.Errorf("the backup in %s has no checkpoint yet: its first pass has not finished", c)
}

// StartCopyChecks makes each later read of metadata verify both copies, and pass the fault of one to ReportRedundancyLoss. It checks
// the marker at once. A running follower may have yet to copy the last segment or manifest, so it first waits up to copyTimeout for those.
func (c *Catalog) StartCopyChecks(ctx context.Context) error {
	names := []string{getNumberedName(copyDirectory+logDirectory, c.GetLastSegment())}
	if count := len(c.Manifests); count > 0 {
		names = append(names, getNumberedName(copyDirectory+manifestDirectory, c.Manifests[count-1]))
	}
	for deadline := time.Now().Add(copyTimeout); len(names) > 0 && time.Now().Before(deadline); {
		if _, err := c.store.ReadAt(ctx, names[0], make([]byte, 1), 0); !errors.Is(err, fs.ErrNotExist) {
			names = names[1:]
		} else if err := ctxtime.Sleep(ctx, copyPollInterval); err != nil {
			return err
		}
	}
	c.checksCopies = true
	return c.checkMarker(ctx)
}

// GetLastSegment returns the highest number in the log.
func (c *Catalog) GetLastSegment() uint64 { return c.Segments[len(c.Segments)-1] }

// countSegments returns the length of the prefix of the segments whose headers satisfy isBefore. A segment whose header is lost
// counts like the one before it.
func (c *Catalog) countSegments(ctx context.Context, isBefore func(*Header) bool) (int, error) {
	low, high := 0, len(c.Segments)
	for low < high {
		middle := (low + high) / 2
		probe := middle
		header, err := c.ReadHeader(ctx, c.Segments[probe])
		for errors.Is(err, ErrDamaged) && probe > low {
			probe--
			header, err = c.ReadHeader(ctx, c.Segments[probe])
		}
		switch {
		case err != nil && !errors.Is(err, ErrDamaged):
			return 0, err
		case err != nil || isBefore(&header):
			low = middle + 1
		default:
			high = probe
		}
	}
	return low, nil
}

// FindCheckpoint returns the last checkpoint at or before moment, or the last of all if that is zero. It never
// returns an earlier one in place of one that is lost.
func (c *Catalog) FindCheckpoint(ctx context.Context, moment time.Time) (header Header, err error) {
	count := len(c.Segments)
	if !moment.IsZero() {
		if count, err = c.countSegments(ctx, func(h *Header) bool { return h.Checkpoint == 0 || !h.Time.After(moment) }); err != nil {
			return header, err
		}
	}
	if header, err = c.findIntactHeader(ctx, count); err != nil {
		return header, err
	}
	// The next segment, if it is lost, may be the requested checkpoint.
	if count > 0 && header.Number < c.GetLastSegment() && !header.Time.Equal(moment) {
		if _, err := c.ReadHeader(ctx, max(header.Number+1, c.Segments[0])); errors.Is(err, ErrDamaged) {
			return header, &GapError{Previous: header, Cause: err}
		} else if err != nil {
			return header, err
		}
	}
	if header.Checkpoint == 0 {
		oldest, err := c.FindOldestCheckpoint(ctx)
		if err != nil {
			return header, err
		}
		return header, fmt.Errorf("the backup has no checkpoint at or before %s; its oldest is of %s", FormatTime(moment), FormatTime(oldest.Time))
	}
	if header, err = c.ReadHeader(ctx, header.Checkpoint); errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return header, err
}

// findIntactHeader returns the last readable header of the first count segments, or the zero Header.
func (c *Catalog) findIntactHeader(ctx context.Context, count int) (Header, error) {
	for _, number := range slices.Backward(c.Segments[:count]) {
		if header, err := c.ReadHeader(ctx, number); !errors.Is(err, ErrDamaged) {
			return header, err
		}
	}
	return Header{}, nil
}

// FindOldestCheckpoint returns the first checkpoint that has not expired.
func (c *Catalog) FindOldestCheckpoint(ctx context.Context) (Header, error) {
	count, err := c.countSegments(ctx, func(h *Header) bool { return h.Checkpoint < c.Segments[0] })
	if err != nil {
		return Header{}, err
	} else if count == len(c.Segments) {
		return Header{}, c.newNoCheckpointError()
	}
	return c.ReadHeader(ctx, c.Segments[count])
}

// ListCheckpoints returns the last limit checkpoints from since to until, ascending. A zero time is no bound. It skips those that are lost.
func (c *Catalog) ListCheckpoints(ctx context.Context, since, until time.Time, limit int) (checkpoints []Header, err error) {
	end := len(c.Segments)
	if !until.IsZero() {
		if end, err = c.countSegments(ctx, func(h *Header) bool { return h.Checkpoint == 0 || !h.Time.After(until) }); err != nil {
			return nil, err
		}
	}
	errDone := errors.New("done")
	err = loadInOrder(ctx, end,
		func(ctx context.Context, index int) (Header, error) {
			return c.ReadHeader(ctx, c.Segments[end-1-index])
		},
		func(header Header, err error) error {
			switch {
			case errors.Is(err, ErrDamaged):
			case err != nil:
				return err
			case header.Checkpoint == 0 || header.Time.Before(since) || len(checkpoints) == limit:
				return errDone
			case header.IsCheckpoint():
				checkpoints = append(checkpoints, header)
			}
			return nil
		})
	if slices.Reverse(checkpoints); errors.Is(err, errDone) {
		err = nil
	}
	return checkpoints, err
}
