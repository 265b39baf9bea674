package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/entrydb"
	"plenum/internal/catalog"
	"plenum/internal/replica"
)

// ErrOtherFollower means that another process appends to the same log.
var ErrOtherFollower = errors.New("another follower writes to the target; stop one of them, or give each its own target")

// checkpoint is the end of a pass.
type checkpoint struct {
	time           time.Time
	history        replica.HistoryID
	ancestry       []byte
	unreadableKeys []string
	// isRequired writes a segment even if nothing has changed.
	isRequired bool
}

// isLogged reports whether the backup changes.
func (c *change) isLogged() bool {
	switch {
	case c.failure != "":
		return false
	case c.entry.IsRemoval || c.stored == nil:
		return c.entry.IsRemoval != (c.stored == nil)
	default:
		return c.stored.Version != c.entry.Version || !slices.Equal(c.stored.Extents, c.entry.Extents)
	}
}

// countChange updates the counts of header.
func countChange(header *archive.Header, c *change) {
	if key, _ := catalog.ParseBackupKey(c.entry.Key); !key.IsCurrentObject {
		return
	}
	wasLive, isLive := c.stored != nil && c.stored.IsLive(), c.entry.IsLive()
	if wasLive {
		header.ObjectCount, header.ByteCount = header.ObjectCount-1, header.ByteCount-c.stored.Size
	}
	if isLive {
		header.ObjectCount, header.ByteCount = header.ObjectCount+1, header.ByteCount+c.entry.Size
	}
	if isLive && (!wasLive || c.stored.GetWriteVersion() != c.entry.GetWriteVersion()) {
		header.WrittenCount++
	} else if wasLive && !isLive {
		header.DeletedCount++
	}
}

// appendChanges stores changes, whose content is durable, in the log and then in the index. end, unless nil, makes that a checkpoint.
func (f *Follower) appendChanges(ctx context.Context, changes []*change, end *checkpoint) error {
	next := f.index.state
	segment := &archive.Segment{Header: next.header, Filter: next.filter, Ancestry: next.ancestry}
	header := &segment.Header
	if header.IsCheckpoint() {
		header.WrittenCount, header.DeletedCount = 0, 0
	}
	for _, c := range changes {
		if end == nil && !f.mayLackHistory && f.mayHaveHistory(c) {
			f.mayLackHistory = true
		}
		if c.isLogged() {
			countChange(header, c)
			segment.Entries = append(segment.Entries, c.entry)
		}
	}
	if len(segment.Entries) > 0 || end != nil && (end.isRequired || !header.IsCheckpoint() || header.UnreadableCount+len(end.unreadableKeys) > 0) {
		header.Number, header.PreviousID, header.ID, header.Writer, header.UnreadableCount = header.Number+1, header.ID, archive.NewID(), f.writer, 0
		if end != nil {
			header.Checkpoint, header.Time, header.History, header.UnreadableCount = header.Number, end.time, end.history, len(end.unreadableKeys)
			segment.UnreadableKeys, segment.Ancestry = end.unreadableKeys, end.ancestry
		}
		if err := f.appendSegment(ctx, segment); err != nil {
			return err
		}
		next.header, next.ancestry = *header, segment.Ancestry
	}
	u, keys := f.index.beginUpdate(), make([]string, len(changes))
	for index, c := range changes {
		keys[index] = c.entry.Key
	}
	u.loadVersions(keys)
	for _, c := range changes {
		if c.isLogged() {
			u.check(entrydb.ApplyEntry(u.batch, &c.entry))
		}
		if c.failure == "" {
			u.settleKey(c.entry.Key, c.entry.Version)
		}
	}
	if end == nil && len(segment.Entries) > 0 {
		f.logCopyProgress(header)
	}
	return u.commitState(next)
}

func (f *Follower) appendSegment(ctx context.Context, segment *archive.Segment) error {
	err := f.archive.AppendSegment(ctx, segment)
	if taken, isTaken := errors.AsType[*archive.TakenError](err); isTaken && taken.Existing.Writer != f.writer && f.hasAppended {
		return fmt.Errorf("%w: %w", err, ErrOtherFollower)
	}
	// The segment may exist after an error. One from another writer may be the last request of a process that has ended.
	f.hasAppended, f.isSynchronized = f.hasAppended || err == nil, err == nil
	return err
}

// synchronizeIndex makes the index include the whole log.
func (f *Follower) synchronizeIndex(ctx context.Context) error {
	known := f.index.state.header
	numbers, err := f.archive.ListSegments(ctx, max(known.Number, 1)-1)
	if err != nil {
		return err
	}
	isUsable := f.index.state.format == indexFormat && known.Number == 0 && len(numbers) == 0
	if len(numbers) > 0 && numbers[0] == known.Number {
		header, err := f.archive.ReadHeader(ctx, known.Number)
		if err != nil && !errors.Is(err, archive.ErrDamaged) {
			return err
		}
		isUsable = err != nil || header.ID == known.ID
	}
	if !isUsable {
		return f.rebuildIndex(ctx)
	} else if len(numbers) == 0 {
		return nil
	}
	err = f.archive.ReadSegments(ctx, known, numbers[len(numbers)-1], func(segment *archive.Segment) error {
		if f.hasAppended && segment.Header.Writer != f.writer {
			return ErrOtherFollower
		}
		u := f.index.beginUpdate()
		u.applyEntries(segment.Entries)
		next := f.index.state
		next.header, next.ancestry = segment.Header, segment.Ancestry
		if segment.Filter != next.filter {
			next.filter = ""
		}
		return u.commitState(next)
	})
	if err != nil {
		return err
	}
	segment, err := f.archive.ReadSegment(ctx, f.index.state.header.Number)
	if errors.Is(err, archive.ErrDamaged) {
		f.options.Logger.Error("the end of the log is damaged, so the next checkpoint gets a manifest", "error", err)
		f.maintenanceTime = time.Time{}
		f.needsManifest = true
		return nil
	} else if err != nil {
		return err
	}
	return f.archive.CompleteSegment(ctx, segment)
}

// rebuildIndex replaces the index by the entries in the target. The next pass adds the keys that those lack.
func (f *Follower) rebuildIndex(ctx context.Context) error {
	if number := f.index.state.header.Number; number > 0 {
		f.options.Logger.Warn("the target lacks the last log segment that this follower knows; rebuilding the index from the target", "segment", number)
	}
	if err := f.index.clear(); err != nil {
		return err
	}
	numbers, err := f.archive.ListSegments(ctx, 0)
	if err != nil {
		return err
	} else if len(numbers) == 0 {
		return f.index.beginUpdate().commitState(state{filter: f.options.Filter.String()})
	}
	f.options.Logger.Info("reading the backup's entries into the index")
	files, err := f.archive.LoadCatalog(ctx)
	if err != nil {
		return err
	}
	err = files.Replay(ctx, files.GetLastSegment(), archive.Visitor{
		Apply: func(entries []archive.Entry) error {
			u := f.index.beginUpdate()
			u.applyEntries(entries)
			return u.commit()
		},
		ReportLoss: archive.FailAtLoss,
	})
	if err != nil {
		return err
	}
	last, err := f.archive.ReadSegment(ctx, files.GetLastSegment())
	if err != nil {
		return err
	} else if err := f.archive.CompleteSegment(ctx, last); err != nil {
		return err
	}
	return f.index.beginUpdate().commitState(state{header: last.Header, ancestry: last.Ancestry})
}

// applyFilter makes those keys pending that the backup has and Options.Filter does not select, and the reverse.
func (f *Follower) applyFilter() error {
	next := f.index.state
	if next.filter == f.options.Filter.String() {
		return nil
	}
	err := f.index.updateEach(knownSpace, func(u *update, key string) error {
		stored, err := u.GetEntry(key)
		if (stored != nil) != f.options.Filter.Selects(key) {
			u.addPending(key, "")
		}
		return err
	})
	if err != nil {
		return err
	}
	next.filter = f.options.Filter.String()
	return f.index.beginUpdate().commitState(next)
}
