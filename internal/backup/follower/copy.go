package follower

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/entrydb"
	"plenum/internal/backup/feed"
	"plenum/internal/catalog"
	"plenum/internal/record"
)

const (
	// A log segment ends at one of these bounds, which limit the work that an interruption repeats.
	maxSegmentKeys         = 32 << 10
	maxSegmentRecordBytes  = 16 << 20
	maxSegmentContentBytes = 2 << 30
	// maxCopyRounds bounds the attempts of one pass at a key that is damaged, or whose blobs are replaced during each copy.
	maxCopyRounds = 3
	// maxUnreadableKeys bounds the keys that a checkpoint may leave out.
	maxUnreadableKeys = 100_000
	keysPerRead       = 1024
)

// change is the outcome of reading one pending key.
type change struct {
	// entry is a removal if the backup needs nothing of the key. Its Version is then that of the tombstone, or zero.
	entry archive.Entry
	// stored is the entry that the backup has, or nil.
	stored *archive.Entry
	// failure, unless empty, says why the key stays pending. The packs of a change write it under group.mutex.
	failure string
}

// group is the changes of one log segment.
type group struct {
	changes                   []*change
	recordBytes, contentBytes int64
	// packs counts those that are not durable yet.
	packs sync.WaitGroup
	mutex sync.Mutex
}

func (g *group) isFull() bool {
	return len(g.changes) >= maxSegmentKeys || g.recordBytes >= maxSegmentRecordBytes || g.contentBytes >= maxSegmentContentBytes
}

// copier is one round over the pending keys. One goroutine reads their records and plans packs, several fill and
// store the packs, and one appends each group to the log once its packs are durable.
type copier struct {
	*Follower
	voters *voterSet
	// firstSegment is the number of the next segment at the start of the round.
	firstSegment uint64
	packWriters  *errgroup.Group
	fullGroups   chan *group
	abort        context.CancelCauseFunc
	// openGroup and openPack take the next change.
	openGroup *group
	openPack  *pack
}

// copyChanges is copyPending for all keys. A versioned write that it reads may be newer than the snapshots, which then lack the version that
// this write has replaced. That was committed in the history before the write was sent, so a second comparison finds it.
func (f *Follower) copyChanges(ctx context.Context, voters *voterSet) ([]*change, map[string]string, error) {
	last, unreadable, err := f.copyPending(ctx, voters, "")
	if err != nil || !f.mayLackHistory && !slices.ContainsFunc(last, (*change).mayHaveHistory) {
		return last, unreadable, err
	} else if err := f.appendChanges(ctx, last, nil); err != nil {
		return nil, nil, err
	} else if _, err := f.compareWithCover(ctx, voters, false); err != nil {
		return nil, nil, err
	}
	last, unreadableHistory, err := f.copyPending(ctx, voters, string(record.HistoryKeySpace))
	maps.DeleteFunc(unreadable, func(key, _ string) bool { return key[0] == record.HistoryKeySpace })
	maps.Copy(unreadable, unreadableHistory)
	f.mayLackHistory = err != nil
	return last, unreadable, err
}

// mayHaveHistory is also true for a key that has become absent, because the tombstone of a versioned delete may have been purged.
func (c *change) mayHaveHistory() bool {
	return c.entry.IsVersionedWrite() || c.entry.Key[0] == record.ObjectKeySpace && c.failure == "" && c.entry.Version.IsZero()
}

// copyPending stores all pending keys that start with prefix, but those that it returns, each with its cause. The
// changes of the result are not in the log yet, so that they can share a segment with the checkpoint.
func (f *Follower) copyPending(ctx context.Context, voters *voterSet, prefix string) (last []*change, unreadable map[string]string, err error) {
	for round := 1; ; round++ {
		f.failures = map[string]string{}
		if last, err = f.runCopyRound(ctx, voters, prefix); err != nil {
			return nil, nil, err
		} else if err := f.collectFailures(last); err != nil {
			return nil, nil, err
		} else if len(f.failures) == 0 || round == maxCopyRounds {
			return last, f.failures, nil
		} else if err := f.appendChanges(ctx, last, nil); err != nil {
			return nil, nil, err
		}
	}
}

func (f *Follower) collectFailures(changes []*change) error {
	for _, c := range changes {
		if c.failure == "" {
			continue
		} else if f.failures[c.entry.Key] = c.failure; len(f.failures) > maxUnreadableKeys {
			_, name := catalog.DescribeRecordKey(c.entry.Key)
			return fmt.Errorf("the cluster cannot supply more than %d objects, such as %q: %s", maxUnreadableKeys, name, c.failure)
		}
	}
	return nil
}

func (f *Follower) runCopyRound(ctx context.Context, voters *voterSet, prefix string) ([]*change, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := &copier{
		Follower: f, voters: voters, firstSegment: f.index.state.header.Number + 1,
		packWriters: new(errgroup.Group), fullGroups: make(chan *group, 1), openGroup: new(group),
	}
	c.packWriters.SetLimit(f.options.Concurrency)
	c.abort = cancel
	var appender sync.WaitGroup
	appender.Go(func() {
		for g := range c.fullGroups {
			if g.packs.Wait(); ctx.Err() == nil {
				c.checkError(errors.Join(f.collectFailures(g.changes), f.appendChanges(ctx, g.changes, nil)))
			}
		}
	})
	c.checkError(c.planPendingKeys(ctx, pendingSpace+prefix))
	c.closePack(ctx)
	close(c.fullGroups)
	_ = c.packWriters.Wait() // They call checkError.
	appender.Wait()
	return c.openGroup.changes, context.Cause(ctx)
}

// checkError ends the round unless err is nil.
func (c *copier) checkError(err error) {
	if err != nil {
		c.abort(err)
	}
}

// planPendingKeys opens an iterator for each batch, because one that lasts for a first copy would keep obsolete index files for days.
func (c *copier) planPendingKeys(ctx context.Context, prefix string) error {
	for start := prefix; ; {
		var keys []string
		mustCopy := map[string]bool{}
		err := c.index.Scan([]byte(start), []byte(record.GetPrefixEnd(prefix)), func(key, value []byte) error {
			if keys = append(keys, string(key[1:])); string(value) == forcesCopy {
				mustCopy[keys[len(keys)-1]] = true
			}
			if len(keys) == keysPerRead {
				return entrydb.ErrStop
			}
			return nil
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		start = pendingSpace + keys[len(keys)-1] + "\x00"
		if err := c.planKeys(ctx, keys, mustCopy); err != nil {
			return err
		}
	}
}

func (c *copier) planKeys(ctx context.Context, keys []string, mustCopy map[string]bool) error {
	var selected []string
	for _, key := range keys {
		if c.options.Filter.Selects(key) {
			selected = append(selected, key)
		} else if err := c.planChange(ctx, key, feed.Result{Record: &record.Record{Key: key}}, false); err != nil {
			return err
		}
	}
	for len(selected) > 0 {
		var results []feed.Result
		err := c.voters.callAny(ctx, func(client feed.Client) (err error) {
			results, err = client.ReadRecords(ctx, selected)
			for _, result := range results {
				if err == nil && result.Record != nil {
					result.Record.Metadata = slices.Clone(result.Record.Metadata)
				}
			}
			return err
		})
		for index := 0; index < len(results) && err == nil; index++ {
			err = c.planChange(ctx, selected[index], results[index], mustCopy[selected[index]])
		}
		if err != nil {
			return err
		}
		selected = selected[len(results):]
	}
	return nil
}

// newEntry returns the entry of a committed record, without its extents.
func newEntry(committed *record.Record) archive.Entry {
	entry := archive.Entry{Record: *committed, IsRemoval: !catalog.IsNeededInBackup(committed)}
	entry.Blobs = nil
	return entry
}

func (c *copier) planChange(ctx context.Context, key string, result feed.Result, mustCopy bool) (err error) {
	if c.openGroup.isFull() {
		c.closePack(ctx)
		c.fullGroups <- c.openGroup
		c.openGroup = new(group)
	}
	planned := &change{failure: result.Failure}
	planned.entry.Key = key
	c.openGroup.changes = append(c.openGroup.changes, planned)
	if planned.stored, err = c.index.GetEntry(key); err != nil || result.Failure != "" {
		return err
	}
	planned.entry = newEntry(result.Record)
	c.openGroup.recordBytes += int64(len(key) + len(planned.entry.Metadata))
	if planned.entry.IsRemoval || planned.entry.Size == 0 {
		return nil
	}
	if !mustCopy {
		if planned.entry.Extents, err = c.findContent(planned); err != nil || planned.entry.Extents != nil {
			return err
		}
	}
	c.planContent(ctx, planned, result.Record.Blobs)
	return ctx.Err()
}

// findContent returns the extents with the content of planned, if the backup has that under the same key, or
// under the key from which the version has moved. History keys sort first, so they still find the object that they have replaced.
func (c *copier) findContent(planned *change) (_ []archive.Extent, err error) {
	entry, source := &planned.entry, planned.stored
	hasContent := func() bool {
		return source != nil && source.GetContentVersion() == entry.GetContentVersion() && source.Size == entry.Size
	}
	if siblingKey := entry.GetSiblingKey(); !hasContent() && siblingKey != "" {
		source, err = c.index.GetEntry(siblingKey)
	}
	if !hasContent() {
		return nil, err
	}
	return source.Extents, nil
}
