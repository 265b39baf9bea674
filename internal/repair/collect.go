package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"plenum/internal/cluster"
	"plenum/internal/ctxtime"
	"plenum/internal/pull"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	collectBatchSize = 2048
	// collectConcurrency batches may be in their first two steps at once, and as
	// many in the third. More would overflow the commit queue of a slow member.
	collectConcurrency = 8
	// graceLimit bounds the tombstones that wait in memory for their purge.
	graceLimit = 1 << 20
	// purgeAttempts bounds the repetitions of a purge that some member missed.
	purgeAttempts = 3
	// maxTakeoverRank makes all members but the writer and its successor take over at the
	// same time. A member that has missed a purge is the only one with those tombstones,
	// so its delay must not grow with the cluster.
	maxTakeoverRank = 2
	// maxCollectionRateBesideReads, in tombstones per second, spreads the batches of a sweep, which all members
	// would otherwise commit in one burst.
	maxCollectionRateBesideReads = 100_000
	// Listing all tombstones only serves a takeover, and takes at most one part in fullSweepDivisor of the time.
	fullSweepDivisor = 40
	keyBufferBytes   = 64 << 10
)

// collector removes tombstones in three steps, each of which ends on all members
// before the next begins: their votes, Confirm and, after a grace period, Purge. Its
// schedule only avoids duplicate work; any member may collect any tombstone.
type collector struct {
	*Repairer
	writers [record.MaxMembers]writerSchedule
	// inGrace counts tombstones, and inPurge batches.
	inGrace, inPurge *semaphore.Weighted
	purges           sync.WaitGroup
	// first is the first tombstone at the last sweep, below which the index has only deletion markers.
	// firstUnseen is at most each tombstone that no complete sweep has listed.
	first       record.KeyVersion
	firstUnseen record.Version
	// lastUnseen has the last of those for each writer, or zero.
	lastUnseen [record.MaxMembers]record.Version
	// lastStarted is the last tombstone of the previous batch.
	lastStarted record.Version
	// listingTime is how long the last sweep has read the index.
	listingTime time.Duration
	// nextFullSweep is the time from which a sweep may list all tombstones again.
	nextFullSweep time.Time
	pacer         scheduler.Pacer
	outages       outageTracker
	// keys has the latest keys that are due. A million separate strings would double the work of a garbage collection.
	keys strings.Builder
}

// writerSchedule decides when to collect the tombstones that one member wrote.
// It compares versions only with versions, because clocks may be hours apart.
type writerSchedule struct {
	// highest is the last tombstone of the previous sweep, and previousHighest
	// that of the sweep before it.
	highest, previousHighest record.Version
	// lowest is the first tombstone. No purge has advanced it since lowestSince.
	lowest      record.KeyVersion
	lowestSince time.Time
	// recentSweeps are too young for their last tombstones to be overdue, and overdueEnd
	// is the last tombstone of the sweep before them.
	recentSweeps []sweepEnd
	overdueEnd   record.Version
}

type sweepEnd struct {
	last    record.Version
	endedAt time.Time
}

// beginSweep takes the writer's first tombstone. If no purge has advanced that for delay, it
// returns the last overdue version, and otherwise zero. isLowestOverwritten describes w.lowest.
func (w *writerSchedule) beginSweep(first record.KeyVersion, isLowestOverwritten bool, delay time.Duration) (overdueEnd record.Version) {
	if isLowestOverwritten && !w.overdueEnd.Less(first.Version) {
		w.lowest = first
	}
	if first == w.lowest {
		if time.Since(w.lowestSince) < delay {
			return record.Version{}
		}
		overdueEnd = w.overdueEnd.Max(first.Version)
	}
	w.lowest, w.lowestSince = first, time.Now()
	return overdueEnd
}

// endSweep takes the writer's last tombstone, which is overdue after collectionTime.
func (w *writerSchedule) endSweep(last record.Version, collectionTime time.Duration) {
	w.highest, w.previousHighest = last, w.highest
	w.recentSweeps = append(w.recentSweeps, sweepEnd{last, time.Now()})
	for len(w.recentSweeps) > 0 && time.Since(w.recentSweeps[0].endedAt) >= collectionTime {
		w.overdueEnd, w.recentSweeps = w.recentSweeps[0].last, w.recentSweeps[1:]
	}
}

// isNew reports whether the previous sweep was the first to reach version.
func (w *writerSchedule) isNew(version record.Version) bool {
	return w.previousHighest.Less(version) && !w.highest.Less(version)
}

func (r *Repairer) runCollection(ctx context.Context) {
	c := &collector{Repairer: r, inGrace: semaphore.NewWeighted(graceLimit), inPurge: semaphore.NewWeighted(collectConcurrency)}
	defer c.purges.Wait()
	for delay := r.options.CollectInterval; ctxtime.Sleep(ctx, delay) == nil; {
		started := time.Now()
		c.listingTime = 0
		c.outages.observe(c.selectAbsent(), c.selectCatchingUp())
		blocker := c.findBlocker()
		if blocker != "" {
			// An outage does not count as a stall, so each writer still goes first.
			for writer := range c.writers {
				c.writers[writer].lowestSince = c.writers[writer].lowestSince.Add(delay)
			}
		} else if err := c.sweep(ctx); err != nil {
			blocker = "Tombstone collection failed and is retried: " + err.Error()
		}
		c.setBlocker(blocker)
		// The scheduler paces the batches. Listing millions of tombstones takes at most half of the time.
		delay = max(r.options.CollectInterval-time.Since(started), min(c.listingTime, r.options.TombstoneGrace))
	}
}

// getTakeoverDelay returns how long the collection of writer's tombstones must
// stall before this member starts it. The writer itself retries first.
func (c *collector) getTakeoverDelay(writer int) time.Duration {
	rank := min(c.cluster.GetConfiguration().Members.GetRank(c.cluster.Self, writer), maxTakeoverRank)
	return c.options.getCollectionTime() * time.Duration(1+rank)
}

// isOverwritten reports whether a newer record has replaced tombstone, which is no progress of its collection.
func (c *collector) isOverwritten(tombstone record.KeyVersion) bool {
	var entry replica.LocalEntry
	return tombstone.Key != "" && c.local.Lookup(tombstone.Key, &entry) == nil && tombstone.Version.Less(entry.Version)
}

// findSweepRange updates c.first. While purges advance that, no takeover is urgent, and a sweep lists only the
// versions of this member's new tombstones. The range of a sweep of all tombstones ends at record.MaxVersion.
func (c *collector) findSweepRange() (record.VersionRange, error) {
	lowest, highest := c.local.TakeNewTombstones()
	c.firstUnseen = c.firstUnseen.Min(lowest)
	for writer := range highest {
		c.lastUnseen[writer] = c.lastUnseen[writer].Max(highest[writer])
	}
	first := record.KeyVersion{Version: record.MaxVersion}
	err := c.local.ScanTombstones(c.first.Version.Min(c.firstUnseen), 1, func(version record.Version, key []byte) {
		first = record.KeyVersion{Key: string(key), Version: version}
	})
	if err != nil {
		return record.VersionRange{}, err
	}
	previousFirst := c.first
	c.first = first
	isStalled := !previousFirst.Version.Less(first.Version) || c.isOverwritten(previousFirst)
	if isStalled && !time.Now().Before(c.nextFullSweep) || !first.Version.Less(c.firstUnseen) {
		return record.VersionRange{Start: first.Version, End: record.MaxVersion}, nil
	}
	own := &c.writers[c.cluster.Self]
	return record.VersionRange{Start: own.previousHighest.Next().Max(first.Version), End: own.highest.Next()}, nil
}

// sweep starts the collection of each tombstone that is due. It reads only keys
// and versions, because most tombstones are another member's to collect.
func (c *collector) sweep(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(collectConcurrency)
	var refusedCount atomic.Int64
	var due []record.KeyVersion
	startBatch := func() {
		batch := slices.Clone(due[:min(len(due), collectBatchSize)])
		due = slices.Delete(due, 0, len(batch))
		c.observeDeletes(batch)
		c.pacer.Wait(ctx, c.cluster.Scheduler, len(batch), maxCollectionRateBesideReads)
		group.Go(func() error {
			count, err := c.collectBatch(ctx, batch)
			refusedCount.Add(int64(count))
			return err
		})
	}
	var last, overdueEnd [record.MaxMembers]record.Version
	versions, err := c.findSweepRange()
	if err != nil {
		return err
	}
	start, listsAll := versions.Start, versions.End == record.MaxVersion
	for more := start.Less(versions.End); more; {
		// After an incomplete sweep, the next one finds the same tombstones new.
		if ctx.Err() != nil || c.findBlocker() != "" {
			return group.Wait()
		}
		listedAt, listedCount := time.Now(), 0
		err := c.local.ScanTombstones(start, collectBatchSize, func(version record.Version, key []byte) {
			writer := version.Member() % record.MaxMembers
			if schedule := &c.writers[writer]; listsAll && last[writer].IsZero() {
				first := record.KeyVersion{Key: string(key), Version: version}
				overdueEnd[writer] = schedule.beginSweep(first, c.isOverwritten(schedule.lowest), c.getTakeoverDelay(writer))
			}
			last[writer], start, listedCount = version, version.Next(), listedCount+1
			if writer == c.cluster.Self && c.writers[writer].isNew(version) || !overdueEnd[writer].Less(version) {
				due = append(due, record.KeyVersion{Key: c.copyKey(key), Version: version})
			}
		})
		c.listingTime += time.Since(listedAt)
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		if more = listedCount == collectBatchSize && start.Less(versions.End); len(due) >= collectBatchSize {
			startBatch()
		}
	}
	if len(due) > 0 {
		startBatch()
	}
	if c.firstUnseen = record.MaxVersion; listsAll {
		c.nextFullSweep = time.Now().Add(min(fullSweepDivisor*c.listingTime, c.options.getCollectionTime()))
	}
	for writer := range c.writers {
		if !listsAll {
			last[writer] = c.lastUnseen[writer].Max(c.writers[writer].highest)
		}
		c.writers[writer].endSweep(last[writer], c.options.getCollectionTime())
	}
	clear(c.lastUnseen[:])
	if err := group.Wait(); err != nil || refusedCount.Load() == 0 {
		return err
	}
	return fmt.Errorf("members refused %d tombstones; a member does that if its disk is full, or if its copy of the key is damaged", refusedCount.Load())
}

func (c *collector) copyKey(key []byte) string {
	if c.keys.Len()+len(key) > c.keys.Cap() {
		c.keys.Reset()
		c.keys.Grow(keyBufferBytes)
	}
	c.keys.Write(key)
	return c.keys.String()[c.keys.Len()-len(key):]
}

// observeDeletes makes the floor of collection follow the rate at which the tombstones of batch were written.
func (c *collector) observeDeletes(batch []record.KeyVersion) {
	last, cost := batch[len(batch)-1].Version, scheduler.Cost{Records: len(batch)}
	c.cluster.Scheduler.ObserveBacklog(scheduler.ClassCollection, cost, pull.GetTimeBetween(c.lastStarted, last))
	c.lastStarted = last
}

// waitForStep charges half of the cost of tombstones: once for their first two steps, and once for their purge.
func (c *collector) waitForStep(ctx context.Context, tombstones []record.KeyVersion) error {
	return c.cluster.Scheduler.Wait(ctx, scheduler.ClassCollection, scheduler.Cost{Records: len(tombstones) / 2})
}

// collectBatch confirms those of keys that are still current, and schedules
// their purge. It returns how many of them some member refused.
func (c *collector) collectBatch(ctx context.Context, keys []record.KeyVersion) (refusedCount int, err error) {
	if err := c.waitForStep(ctx, keys); err != nil {
		return 0, err
	}
	configuration := c.cluster.GetConfiguration() // No collection spans two.
	votes := c.queryVotes(ctx, configuration, keys)
	if votes == nil {
		if votes, err = c.requestVotes(ctx, configuration, keys); err != nil {
			return 0, err
		}
	}
	if err := c.finishPending(ctx, votes); err != nil {
		return 0, err
	}
	purge, err := c.confirmBatch(ctx, votes)
	if err != nil {
		return 0, err
	}
	count := int64(len(purge.Tombstones))
	if count > 0 {
		if !c.inGrace.TryAcquire(count) {
			c.setBlocker(fmt.Sprintf("About %d confirmed tombstones wait for their purge on all members.", graceLimit))
			if err := c.inGrace.Acquire(ctx, count); err != nil {
				return 0, err
			}
		}
		c.purges.Go(func() {
			defer c.inGrace.Release(count)
			if ctxtime.Sleep(ctx, c.options.TombstoneGrace) == nil && c.waitForStep(ctx, purge.Tombstones) == nil {
				c.logFailure(ctx, "tombstone purge failed", c.purgeBatch(ctx, configuration, purge))
			}
		})
	}
	return votes.currentCount - int(count), nil
}

// confirmBatch runs the second step, and returns the request for the third.
func (c *collector) confirmBatch(ctx context.Context, votes *batchVotes) (*replica.PurgeRequest, error) {
	confirm := &replica.ConfirmRequest{Tombstones: votes.unanimous}
	purge := &replica.PurgeRequest{Tombstones: make([]record.KeyVersion, 0, len(confirm.Tombstones))}
	if len(confirm.Tombstones) == 0 {
		return purge, nil
	}
	confirmed, err := pull.CallAllMembers(ctx, c.puller, votes.configuration, replica.Replica.Confirm, confirm)
	if err != nil {
		return nil, fmt.Errorf("confirm: %w", err)
	}
	refused := make([]bool, len(confirm.Tombstones))
	for member := range votes.configuration.Members.All() {
		if confirmed[member].Incarnation != votes.incarnations[member] {
			return nil, fmt.Errorf("member %s changed its incarnation between its vote and the confirmation", c.cluster.GetName(member))
		}
		purge.MinEpochs[member] = confirmed[member].Epoch
		for _, index := range confirmed[member].Refused {
			refused[index] = true
		}
	}
	for index, tombstone := range confirm.Tombstones {
		if !refused[index] {
			purge.Tombstones = append(purge.Tombstones, tombstone)
		}
	}
	return purge, nil
}

// purgeBatch runs the third step. After an outage it repeats the request, because
// a member that has missed it would otherwise keep the tombstones, and a digest
// of its own, for the takeover delay.
func (c *collector) purgeBatch(ctx context.Context, configuration cluster.Configuration, request *replica.PurgeRequest) error {
	for attempt := 1; ; attempt++ {
		if err := c.inPurge.Acquire(ctx, 1); err != nil {
			return err
		}
		_, err := pull.CallAllMembers(ctx, c.puller, configuration, replica.Replica.Purge, request)
		c.inPurge.Release(1)
		if err == nil {
			c.tracker.update(func(state *trackedState) { state.counters.TombstonesPurged += int64(len(request.Tombstones)) })
		}
		if c.cluster.GetConfiguration() != configuration {
			return nil // The members have changed. A later batch has the tombstones that are left.
		} else if err == nil || attempt == purgeAttempts {
			return err
		}
		for blocked := true; blocked; blocked = c.findBlocker() != "" {
			if ctxtime.Sleep(ctx, c.options.CollectInterval) != nil {
				return err
			}
		}
	}
}
