package pull

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/ctxtime"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// pendingLimit is the most keys that a pass lists before it fetches them.
	pendingLimit = 32 << 10
	// redundantKeyLimit is the most keys that a voting member lists in one pass without
	// finding anything to pull. Each request counts as redundantKeysPerRequest keys.
	redundantKeyLimit       = 24_000
	redundantKeysPerRequest = 128
	// A donor that lacks behindThreshold of this member's records is behind. Its
	// other peers then see the same differences, so they share one redundantKeyLimit.
	behindThreshold = 4000
	// searchTimeout is how long a voting member searches one donor without pulling
	// from it. A slow donor would otherwise delay the passes over all others.
	searchTimeout = 30 * time.Second
)

// ErrDeferred ends a pass whose differences are mostly the donor's to repair.
var ErrDeferred = errors.New("donor is behind")

// UnpulledKeysError says that some keys could not be pulled, and all others were.
type UnpulledKeysError struct{ error }

// Pass pulls every record of a version range that the donor has and this member
// lacks, by descending into the ranges whose digests differ.
//
// An ordinary pass goes from new ranges to old ones, because pulling a new
// record removes the overwritten one from its old range. A certifying pass goes
// from old to new, and accepts a range only on a reply that was requested after
// all lower ranges were accepted. An overwrite moves a key upward, so it cannot
// escape such a pass.
type Pass struct {
	*Session
	Certifying bool
	// Deferrable passes wait for writes in flight, and end at redundantKeyLimit or searchTimeout.
	Deferrable bool

	// pending has listed keys that are to be fetched, the first since pendingSince.
	pending           []record.KeyVersion
	pendingSince      time.Time
	redundantKeyCount int
	// searchingSince is the start of the run, or the end of its last pull.
	searchingSince time.Time
	// ResumeBelow is the end of what a deferred pass left unvisited.
	ResumeBelow record.Version
	// deficit estimates how many records this member lacks.
	deficit uint64
	// surplus estimates how many records the donor lacks.
	surplus uint64
	// hasEstimate means that the tracker's pullEstimate describes this run.
	hasEstimate bool
	// keyFailure fails the run at its end, so that a few keys do not block the rest.
	keyFailure atomic.Pointer[UnpulledKeysError]
}

// Run pulls the records of span. After ErrDeferred, ResumeBelow is set.
func (p *Pass) Run(ctx context.Context, span record.VersionRange) error {
	before := p.puller.tracker.getState()
	p.deficit, p.surplus, p.hasEstimate, p.searchingSince = 0, 0, false, time.Now()
	err := p.pullRange(ctx, span)
	isFinished := err == nil || errors.Is(err, ErrDeferred)
	if failure := p.keyFailure.Swap(nil); failure != nil && err == nil {
		err = *failure
	}
	p.puller.tracker.update(func(state *trackedState) {
		// After a failure the member is as far behind as before, and the next pass goes on.
		if isFinished {
			state.endCatchUp()
		}
		state.passBytes += state.counters.BytesPulled - before.counters.BytesPulled
		if err != nil && !errors.Is(err, ErrDeferred) && state.counters.RecordsPulled == before.counters.RecordsPulled {
			state.failedPullProgress += state.getPullProgress() - before.getPullProgress()
		}
	})
	return err
}

// deferFailure reports whether err concerns only some keys, and then keeps it for
// the end of the run.
func (p *Pass) deferFailure(err error) bool {
	failure, ok := errors.AsType[UnpulledKeysError](err)
	if ok {
		p.keyFailure.Store(&failure)
	}
	return ok
}

// expectRecords tells the tracker that at least remainingCount records are left to pull.
func (p *Pass) expectRecords(ctx context.Context, remainingCount uint64) error {
	puller := p.puller
	if !p.hasEstimate {
		local, err := puller.getLocalStatus(ctx)
		if err != nil {
			return err
		}
		puller.tracker.update(func(state *trackedState) { state.beginEstimate(p.Status, local) })
		p.hasEstimate = true
	}
	puller.tracker.update(func(state *trackedState) {
		state.pull.recordCount = max(int64(p.deficit), state.getPulledRecordCount()+int64(remainingCount))
	})
	return nil
}

// walk covers span, in which the donor last had recordCount records. In a
// certifying pass, an equal range that follows a difference is compared again.
func (p *Pass) walk(ctx context.Context, span record.VersionRange, recordCount uint64, mayCopy bool) error {
	comparisons, err := p.compare(ctx, span, chooseSplit(recordCount))
	if err != nil {
		return err
	}
	var deficit, surplus uint64
	// A deferrable pass gives up on such a donor, and must find that out after a short listing.
	isScattered := !p.Deferrable && hasScatteredSurplus(comparisons)
	steps := planSteps(comparisons, func(c *comparison) action {
		deficit += c.donor.Count - min(c.donor.Count, c.local.Count)
		surplus += c.local.Count - min(c.donor.Count, c.local.Count)
		next := choosePullAction(c, recordCount, mayCopy)
		if next == actionSplit && isScattered && c.hasDenseSurplus() {
			return actionList
		}
		return next
	})
	p.deficit, p.surplus = max(p.deficit, deficit), max(p.surplus, surplus)
	if !p.Certifying {
		slices.Reverse(steps)
	}
	for index, step := range steps {
		switch {
		case step.action == actionSkip && (index == 0 || !p.Certifying):
		case step.action == actionCopy && step.donor.Count >= bulkThreshold:
			if err = p.copyRange(ctx, step.comparison); err == nil {
				err = p.walk(ctx, step.span, step.donor.Count, false)
			}
		case step.action == actionCopy || step.action == actionList:
			err = p.listRange(ctx, step.span)
		default:
			err = p.walk(ctx, step.span, step.donor.Count, mayCopy)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func choosePullAction(c *comparison, parentCount uint64, mayCopy bool) action {
	switch {
	case c.donor == c.local || c.donor.Count == 0:
		return actionSkip
	case mayCopy && c.local.Count <= c.donor.Count/bulkOverlap:
		return actionCopy
	default:
		return c.chooseAction(parentCount)
	}
}

// listRange adds the keys of span that this member lacks to pending.
func (p *Pass) listRange(ctx context.Context, span record.VersionRange) error {
	err := listDifferences(ctx, p.scan, p.puller.target.Scan, span, func(pageSize int, keys []record.KeyVersion) error {
		missing, err := p.puller.selectMissing(keys)
		if err != nil {
			return err
		}
		if len(missing) == 0 {
			p.redundantKeyCount += pageSize
			return nil
		}
		p.redundantKeyCount -= redundantKeysPerRequest
		if len(p.pending) == 0 {
			p.pendingSince = time.Now()
		}
		if p.pending = append(p.pending, missing...); len(p.pending) < pendingLimit {
			return nil
		}
		changedCount, err := p.flush(ctx)
		if changedCount == 0 {
			// These were confirmed tombstones that the donor has yet to purge.
			p.redundantKeyCount += pendingLimit
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.addRedundantKeys(ctx, redundantKeysPerRequest, span.Start)
}

// addRedundantKeys charges fruitless work, after which everything from visited on has
// been visited. It returns ErrDeferred at redundantKeyLimit or searchTimeout.
func (p *Pass) addRedundantKeys(ctx context.Context, keyCount int, visited record.Version) error {
	limit := redundantKeyLimit
	if p.surplus >= behindThreshold {
		limit /= max(1, len(p.puller.cluster.ListPeers()))
	}
	p.redundantKeyCount = max(0, p.redundantKeyCount+keyCount)
	if !p.Deferrable || p.redundantKeyCount <= limit && time.Since(p.searchingSince) <= searchTimeout {
		return nil
	}
	// The differences may be local records that the pending ones overwrite.
	changedCount, err := p.flush(ctx)
	p.redundantKeyCount = 0
	if err != nil || changedCount >= leafSize {
		return err
	}
	p.ResumeBelow = visited
	return ErrDeferred
}

// flush fetches the pending keys that are still missing.
func (p *Pass) flush(ctx context.Context) (changedCount int, err error) {
	if len(p.pending) == 0 {
		return 0, nil
	}
	if p.Deferrable {
		if err := ctxtime.Sleep(ctx, p.puller.options.SettleDelay-time.Since(p.pendingSince)); err != nil {
			return 0, err
		}
	}
	if !p.isSidePass {
		if err := p.expectRecords(ctx, uint64(len(p.pending))); err != nil {
			return 0, err
		}
		p.puller.tracker.update(func(state *trackedState) { state.pull.isFetching = true })
		defer p.puller.tracker.update(func(state *trackedState) { state.pull.isFetching = false })
	}
	for batch := range slices.Chunk(p.pending, fetchRecordLimit) {
		missing, err := p.puller.selectMissing(batch)
		if err != nil {
			return changedCount, err
		}
		count, err := p.pullInGroups(ctx, missing)
		changedCount += count
		if err != nil {
			return changedCount, err
		}
	}
	p.pending, p.searchingSince = p.pending[:0], time.Now()
	return changedCount, nil
}

// pullInGroups is pullWrites in several streams, if the donor's bodies are large.
func (p *Pass) pullInGroups(ctx context.Context, writes []record.KeyVersion) (int, error) {
	var changedCount atomic.Int64
	streams, ctx := errgroup.WithContext(ctx)
	streams.SetLimit(p.puller.getStreamCount())
	groups := slices.Chunk(writes, p.estimateRecordCount(groupBytes, minFetchRecordLimit, fetchRecordLimit))
	for index, group := range slices.Collect(groups) {
		streams.Go(func() error {
			count, err := p.pullWrites(ctx, group, index)
			changedCount.Add(int64(count))
			if p.deferFailure(err) {
				return nil
			}
			return err
		})
	}
	err := streams.Wait()
	return int(changedCount.Load()), err
}

// selectMissing returns the writes that are newer than the local record.
func (p *Puller) selectMissing(writes []record.KeyVersion) ([]record.KeyVersion, error) {
	isMissing := make([]bool, len(writes))
	err := p.target.LookupAll(record.GetKeys(writes), func(index int, entry *replica.LocalEntry) {
		isMissing[index] = entry.Version.Less(writes[index].Version)
	})
	if err != nil {
		return nil, err
	}
	var missing []record.KeyVersion
	for index, write := range writes {
		if isMissing[index] {
			missing = append(missing, write)
		}
	}
	return missing, nil
}
