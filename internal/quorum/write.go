package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"

	"golang.org/x/sync/errgroup"
)

const (
	// writeLifetime keeps a write well inside the grace period after which
	// tombstone collection fences its epoch.
	writeLifetime = time.Second
	// maxParallelRetries bounds the keys of one write that are retried at once.
	maxParallelRetries = 64
)

// ErrGuardOutdated means that a write is committed, and that its guard's key may
// have had a newer version by then. Read that key again.
var ErrGuardOutdated = errors.New("the write is committed, but its guard may be outdated")

// pendingCommit is the state between the first query of a write and its commit.
type pendingCommit struct {
	// Values has the state of each read key.
	Values []Value
	// IsDisconnected, unless nil, reports whether the client has disconnected. Set it
	// before the commit, which calls it from one goroutine at a time.
	IsDisconnected func() bool
	// HasFoundLiveRecord means that the first write key had a live record in the first query.
	HasFoundLiveRecord bool

	coordinator *Coordinator
	origin      replica.Origin
	started     time.Time
	clientCheck ClientCheck
	// wallTimes has the voters' clocks in the first query, which ended at queried.
	wallTimes members.WallTimes
	queried   time.Time
	// lastWrite covers the write keys before the commit.
	lastWrite lastWrite
	// updateMetadata, unless nil, is from SetMetadataUpdate.
	updateMetadata func() []byte
	unversioned    UnversionedBucket
}

// lastWrite has the highest Time of the winners' write versions. A key without a record counts with a tombstone that this
// member has recently collected, and clockFloor bounds the Time of any other.
type lastWrite struct{ winnerTime, clockFloor uint64 }

func (w *lastWrite) merge(other lastWrite) {
	w.winnerTime, w.clockFloor = max(w.winnerTime, other.winnerTime), max(w.clockFloor, other.clockFloor)
}

// AbandonIfOvertaken makes the commit fail with ErrAbandoned if mayHaveTimedOutBefore is true for the time at which one of the
// write keys was last written, or at which dependency was, unless that is zero. Call it after setting IsDisconnected.
func (p *pendingCommit) AbandonIfOvertaken(mayHaveTimedOutBefore func(time.Time) bool, requestStart time.Time, dependency record.Version) {
	if mayHaveTimedOutBefore == nil || p.queried.IsZero() {
		return
	}
	p.lastWrite.merge(lastWrite{winnerTime: dependency.Time})
	// Versions follow the fastest clock, but only while its member is reachable. If that is this one, those of its absence
	// date correctly only by the clocks of the majority. Those date all other versions too late, so the absence bounds the result.
	c := p.coordinator
	localEstimate := p.getLastWriteTime(requestStart, c.now())
	isOvertaken := mayHaveTimedOutBefore(localEstimate)
	majorityEstimate := p.getLastWriteTime(requestStart, time.UnixMicro(p.wallTimes.LowerMedian).Add(time.Since(p.started)))
	if !isOvertaken && mayHaveTimedOutBefore(majorityEstimate) {
		isLate := func(bound time.Time) bool { return bound.After(majorityEstimate) || mayHaveTimedOutBefore(bound) }
		contactStart := c.members.GetContactStart()
		// An absence that leaves no gap makes localEstimate early by less than minGapDuration.
		isOvertaken = isLate(contactStart) || isLate(localEstimate.Add(c.members.GetMinGapDuration()))
	}
	if isOvertaken {
		p.IsDisconnected = func() bool { return true }
	}
}

// getLastWriteTime estimates when the latest of the records that the write would replace got its version, if it is now wallTime.
// A key without a record counts as deleted at the latest time from which a tombstone may have been purged before
// requestStart. A later bound would refuse every slow write of a new key while any other key is deleted.
func (p *pendingCommit) getLastWriteTime(requestStart, wallTime time.Time) time.Time {
	c := p.coordinator
	return slices.MaxFunc([]time.Time{
		c.clockHistory.estimateTime(p.lastWrite.winnerTime, wallTime),
		slices.MinFunc([]time.Time{c.clockHistory.estimateTime(p.lastWrite.clockFloor, wallTime), requestStart.Add(-c.tombstoneGrace)}, time.Time.Compare),
	}, time.Time.Compare)
}

// IsExpired reports whether the write is old enough to risk being fenced. Begin
// again in that case, but only before the commit.
func (p *pendingCommit) IsExpired() bool { return time.Since(p.started) > writeLifetime }

func (p *pendingCommit) begin(c *Coordinator) {
	p.coordinator, p.origin, p.started = c, c.cluster.CaptureOrigin(), time.Now()
	c.recordClock()
}

// queryKeys reads keys, of which the first ones have proposals.
func (p *pendingCommit) queryKeys(ctx context.Context, keys []string, proposals ...replica.Proposal) ([]Value, error) {
	values := make([]Value, len(keys))
	_, err := p.coordinator.read(ctx, keys, values, readOptions{origin: p.origin, proposals: proposals})
	if p.queried.IsZero() && len(proposals) > 0 {
		p.wallTimes, p.queried = values[0].wallTimes, time.Now()
	}
	return values, err
}

// beginUnfenced runs begin again if its origin is fenced, as after a pause. Nothing has
// been sent by then, and nothing that the first attempt has learned is kept.
func beginUnfenced[W any](begin func() (*W, error)) (*W, error) {
	write, err := begin()
	if errors.Is(err, replica.ErrFenced) {
		write, err = begin()
	}
	return write, explainWriteFailure(err)
}

// checkClient must pass after a majority has seen a new version of the write, and
// before that version is sent. A client that gives up later starts its next write
// later too, and so gets a higher version for it.
func (p *pendingCommit) checkClient(ctx context.Context) error {
	if ctx.Err() != nil || p.IsDisconnected != nil && p.clientCheck.RunShared(p.IsDisconnected) {
		return members.AbandonedError{}
	}
	return nil
}

// Write is a plain write whose versions a majority has seen.
type Write struct {
	pendingCommit
	keys       []string
	operations []register.Operation
	// replacementCosts is the result of estimateReplacementCosts.
	replacementCosts map[string]int
}

// BeginWrite proposes a version for each of writeKeys to a majority, and reads
// readKeys at quorum. That takes one round trip, or two if a member has seen a
// higher version.
func (c *Coordinator) BeginWrite(ctx context.Context, writeKeys, readKeys []string) (*Write, error) {
	return beginUnfenced(func() (*Write, error) { return c.beginWrite(ctx, writeKeys, readKeys) })
}

func (c *Coordinator) beginWrite(ctx context.Context, writeKeys, readKeys []string) (*Write, error) {
	w := &Write{keys: writeKeys, operations: make([]register.Operation, len(writeKeys))}
	w.begin(c)
	for index := range w.operations {
		w.operations[index] = register.Operation{Kind: register.Plain, Proposal: replica.Proposal{Mode: replica.ModePropose}}
	}
	keys := slices.Concat(writeKeys, readKeys)
	values, isProposed, err := w.propose(ctx, keys)
	if err == nil && !isProposed {
		values, _, err = w.propose(ctx, keys) // The bucket may have become versioned before these versions.
	}
	if err != nil {
		return nil, err
	}
	w.Values, w.HasFoundLiveRecord = values[len(writeKeys):], len(writeKeys) > 0 && values[0].isWinnerLive
	w.replacementCosts = estimateReplacementCosts(values[:len(writeKeys)])
	return w, nil
}

// propose stamps the operations and queries keys, which start with the write keys.
// It reports whether all operations may be sent, as they always may the second time.
func (w *Write) propose(ctx context.Context, keys []string) (values []Value, isProposed bool, err error) {
	proposals := make([]replica.Proposal, len(w.operations))
	version := w.coordinator.stampVersions(len(w.operations))
	for index := range w.operations {
		w.operations[index].Proposal.Version = version
		proposals[index] = w.operations[index].Proposal
		version.Time++
	}
	values, err = w.queryKeys(ctx, keys, proposals...)
	if err != nil {
		return nil, false, err
	}
	isProposed = true
	for index := range w.operations {
		w.lastWrite.merge(values[index].lastWrite)
		isProposed = w.operations[index].Decide(values[index].getObservation()).Step == register.Send && isProposed
	}
	return values, isProposed, nil
}

// GetRefusal returns nil, because a plain write has no condition.
func (*Write) GetRefusal() error { return nil }

// Commit stores items durably on a majority. An item with the zero Version must
// have one of the write keys, and gets its version in place; each key can be
// committed once. An item with a version must be in a key space without promises.
// Bodies must not change afterwards, since slower members still receive them. The
// caller may release its reference to an Item.Buffer.
//
// If guard is set, nil means that a majority stored the items before it held any
// newer version of the guard's key. Otherwise the error is ErrGuardOutdated.
func (w *Write) Commit(ctx context.Context, guard *record.KeyVersion, items []replica.Item) error {
	if err := w.checkClient(ctx); err != nil {
		return err
	}
	if guard == nil && len(w.replacementCosts) > 0 {
		return w.commitInSteps(ctx, items)
	}
	return w.commitItems(ctx, guard, items)
}

// commitItems is Commit in one request, after the check of the client.
func (w *Write) commitItems(ctx context.Context, guard *record.KeyVersion, items []replica.Item) error {
	operations := make([]*register.Operation, len(items))
	for index := range items {
		if item := &items[index]; item.Version.IsZero() {
			operations[index] = w.findOperation(item.Key, index)
			if operations[index] == nil || operations[index].WasSent() {
				return fmt.Errorf("key %q is not a write key, or has been committed", item.Key)
			}
			item.Record = operations[index].BeginSend(item.Record, nil)
		} else if record.HasPromises(item.Key) {
			return fmt.Errorf("key %q has version %s, which was not proposed", item.Key, item.Version)
		}
	}
	started := time.Now()
	results := w.coordinator.replicateCombined(ctx, newApplyRequest(w.origin, guard, items...))

	var retries errgroup.Group
	retries.SetLimit(maxParallelRetries)
	attempt, deadline := time.Since(started), time.Now().Add(operationTimeout)
	for index, result := range results {
		if errors.Is(result, errDenied) && operations[index] != nil {
			retries.Go(func() error {
				o := &operation{Operation: *operations[index], pendingCommit: &w.pendingCommit, own: items[index], guard: guard, deadline: deadline}
				_, results[index] = o.retry(ctx, attempt)
				return nil
			})
		}
	}
	_ = retries.Wait() // The errors are in results.
	return explainWriteFailure(selectFailure(results))
}

// findOperation returns the operation of key, which is usually at index, or nil.
func (w *Write) findOperation(key string, index int) *register.Operation {
	if index >= len(w.keys) || w.keys[index] != key {
		index = slices.Index(w.keys, key)
	}
	if index < 0 {
		return nil
	}
	return &w.operations[index]
}

// newApplyRequest copies its arguments, which slower members read after the commit.
func newApplyRequest(origin replica.Origin, guard *record.KeyVersion, items ...replica.Item) *replica.ApplyRequest {
	request := &replica.ApplyRequest{Origin: origin, Items: slices.Clone(items)}
	if guard != nil {
		request.Guard = new(*guard)
	}
	return request
}

// selectFailure returns the result of a write to several keys. ErrGuardOutdated is
// that only if all of them are committed.
func selectFailure(results []error) (failure error) {
	for _, result := range results {
		if result != nil && (failure == nil || errors.Is(failure, ErrGuardOutdated)) {
			failure = result
		}
	}
	return failure
}

// explainWriteFailure converts the causes that a client's retry overcomes.
func explainWriteFailure(err error) error {
	switch {
	case errors.Is(err, replica.ErrFenced):
		return fmt.Errorf("%w: the write was delayed past a tombstone collection", ErrNoQuorum)
	case errors.Is(err, errNewerIsDamaged):
		// A retry is stamped above the damaged version.
		return fmt.Errorf("%w: a node holds a newer version that is damaged", ErrNoQuorum)
	default:
		return err
	}
}

// stampVersions returns a new version. Those with the next count-1 times are new too.
func (c *Coordinator) stampVersions(count int) record.Version {
	c.members.ObserveWallClock()
	return record.Version{Time: c.cluster.Local.ReserveTimes(count), Writer: c.writer}
}

// GetWallTime returns a time to date the write with, which no single slow clock makes early.
// It comes from the replies to the write's first query.
func (p *pendingCommit) GetWallTime() time.Time {
	return p.GetClocks().GetMedian()
}
