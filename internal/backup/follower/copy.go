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
	defaultSegmentKeys     = 32 << 10
	maxSegmentRecordBytes  = 16 << 20
	maxSegmentContentBytes = 2 << 30
	// maxCopyRounds bounds the attempts of one pass at a key that is damaged, or whose blobs are replaced during each copy.
	maxCopyRounds = 3
	// maxUnreadableKeys bounds the keys that a checkpoint may leave out.
	maxUnreadableKeys = 100_000
	keysPerRead       = 1024
	concurrentReads   = 4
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

func (g *group) isFull(maxKeyCount int) bool {
	return len(g.changes) >= maxKeyCount || g.recordBytes >= maxSegmentRecordBytes || g.contentBytes >= maxSegmentContentBytes
}

// copier is one round over the pending keys. One goroutine reads their records and plans packs, several fill and
// store the packs, and one appends each group to the log once its packs are durable.
type copier struct {
	*Follower
	voters *voterSet
	// onlyAddsHistory leaves each key pending but the missing predecessors of the versions that the backup has.
	// A checkpoint from before a mass delete must not get the delete markers and removals that followed during its pass.
	onlyAddsHistory bool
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
	last, unreadable, err := f.copyPending(ctx, voters, false)
	if err != nil || !f.mayLackHistory && !slices.ContainsFunc(last, f.mayHaveHistory) {
		return last, unreadable, err
	} else if err := f.appendChanges(ctx, last, nil); err != nil {
		return nil, nil, err
	} else if _, err := f.compareWithCover(ctx, voters, false); err != nil {
		return nil, nil, err
	}
	last, unreadableHistory, err := f.copyPending(ctx, voters, true)
	maps.Copy(unreadable, unreadableHistory)
	f.mayLackHistory = err != nil
	return last, unreadable, err
}

// mayHaveHistory reports whether c can be a versioned write. The tombstone of one may have been purged, and the
// index may not know yet that its bucket is versioned.
func (f *Follower) mayHaveHistory(c *change) bool {
	switch space := c.entry.Key[0]; {
	case c.failure != "" || space == record.HistoryKeySpace:
		return false
	case c.entry.IsVersionedWrite() || space == record.BucketKeySpace && catalog.IsVersionedBucket(&c.entry.Record):
		return true
	case !c.entry.Version.IsZero():
		return false
	}
	bucket, err := f.index.GetEntry(string(record.BucketKeySpace) + catalog.GetRecordBucket(c.entry.Key))
	return err != nil || bucket != nil && catalog.IsVersionedBucket(&bucket.Record)
}

// copyPending stores the pending keys but those that it returns, each with its cause. The changes of the result are not
// in the log yet, so that they can share a segment with the checkpoint. onlyAddsHistory is that field of the copier.
func (f *Follower) copyPending(ctx context.Context, voters *voterSet, onlyAddsHistory bool) (last []*change, unreadable map[string]string, err error) {
	for round := 1; ; round++ {
		f.failures = map[string]string{}
		if last, err = f.runCopyRound(ctx, voters, onlyAddsHistory); err != nil {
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

func (f *Follower) runCopyRound(ctx context.Context, voters *voterSet, onlyAddsHistory bool) ([]*change, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := &copier{
		Follower: f, voters: voters, onlyAddsHistory: onlyAddsHistory, firstSegment: f.index.state.header.Number + 1,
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
	c.checkError(c.planPendingKeys(ctx))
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

// batch is some pending keys, in order. Its results are set when isRead is closed.
type batch struct {
	keys     []string
	mustCopy []bool
	results  []feed.Result
	stored   []*archive.Entry
	isRead   chan struct{}
}

// planPendingKeys reads several batches ahead.
func (c *copier) planPendingKeys(ctx context.Context) error {
	prefix := pendingSpace
	if c.onlyAddsHistory {
		prefix += string(record.HistoryKeySpace)
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	var queue []*batch
	for start, hasMore := prefix, true; ; queue = queue[1:] {
		for hasMore && len(queue) < concurrentReads {
			next, err := c.listBatch(start, record.GetPrefixEnd(prefix))
			if err != nil {
				return err
			} else if hasMore = len(next.keys) == keysPerRead; len(next.keys) > 0 {
				start, queue = pendingSpace+next.keys[len(next.keys)-1]+"\x00", append(queue, next)
				reads.Go(func() {
					defer close(next.isRead)
					c.checkError(c.readBatch(ctx, next))
				})
			}
		}
		if len(queue) == 0 {
			return nil
		}
		first := queue[0]
		<-first.isRead
		for index := 0; index < len(first.keys) && ctx.Err() == nil; index++ {
			c.checkError(c.planChange(ctx, first, index))
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

// listBatch opens an iterator of its own, because one that lasts for a first copy would keep obsolete index files for days.
func (c *copier) listBatch(start, end string) (*batch, error) {
	b := &batch{isRead: make(chan struct{})}
	return b, c.index.Scan([]byte(start), []byte(end), func(key, value []byte) error {
		if b.keys, b.mustCopy = append(b.keys, string(key[1:])), append(b.mustCopy, string(value) == forcesCopy); len(b.keys) == keysPerRead {
			return entrydb.ErrStop
		}
		return nil
	})
}

// readBatch takes a key that the filter does not select for absent.
func (c *copier) readBatch(ctx context.Context, b *batch) (err error) {
	if b.stored, err = c.index.GetEntries(b.keys); err == nil && c.onlyAddsHistory {
		err = c.keepMissingPredecessors(b)
	}
	b.results = make([]feed.Result, len(b.keys))
	var selectedKeys []string
	var selectedIndexes []int
	for index, key := range b.keys {
		if c.options.Filter.Selects(key) {
			selectedKeys, selectedIndexes = append(selectedKeys, key), append(selectedIndexes, index)
		} else {
			b.results[index].Record = &record.Record{Key: key}
		}
	}
	for len(selectedKeys) > 0 && err == nil {
		err = c.voters.callAny(ctx, func(client feed.Client) error {
			results, err := client.ReadRecords(ctx, selectedKeys)
			if err != nil {
				return err
			}
			for position, result := range results {
				if b.results[selectedIndexes[position]] = result; result.Record != nil {
					result.Record.Metadata = slices.Clone(result.Record.Metadata)
				}
			}
			selectedKeys, selectedIndexes = selectedKeys[len(results):], selectedIndexes[len(results):]
			return nil
		})
	}
	return err
}

// keepMissingPredecessors removes all other keys from b, which has only history keys.
func (c *copier) keepMissingPredecessors(b *batch) error {
	var kept []string
	for index, key := range b.keys {
		objectKey, id := record.SplitHistoryKey(key)
		current, err := c.index.GetEntry(objectKey)
		if err != nil {
			return err
		} else if b.stored[index] == nil && (current == nil || !current.Version.Less(id)) {
			kept = append(kept, key)
		}
	}
	b.keys, b.mustCopy, b.stored = kept, make([]bool, len(kept)), make([]*archive.Entry, len(kept))
	return nil
}

// newEntry returns the entry of a committed record, without its extents.
func newEntry(committed *record.Record) archive.Entry {
	entry := archive.Entry{Record: *committed, IsRemoval: !catalog.IsNeededInBackup(committed)}
	entry.Blobs = nil
	return entry
}

func (c *copier) planChange(ctx context.Context, b *batch, index int) (err error) {
	key, result := b.keys[index], &b.results[index]
	if c.openGroup.isFull(c.options.SegmentKeys) {
		c.closePack(ctx)
		c.fullGroups <- c.openGroup
		c.openGroup = new(group)
	}
	planned := &change{failure: result.Failure, stored: b.stored[index]}
	planned.entry.Key = key
	c.openGroup.changes = append(c.openGroup.changes, planned)
	if result.Failure != "" {
		return nil
	}
	planned.entry = newEntry(result.Record)
	c.openGroup.recordBytes += int64(len(key) + len(planned.entry.Metadata))
	if planned.entry.IsRemoval || planned.entry.Size == 0 {
		return nil
	}
	if !b.mustCopy[index] {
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
