package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

const (
	lifecycleInterval = time.Second
	// A node scans for expiryTurnDuration, and then leaves the pass to the next voting member.
	// Each further member waits expiryTakeoverDelay longer before it continues a pass.
	expiryTurnDuration  = 10 * time.Second
	expiryTakeoverDelay = 3 * expiryTurnDuration
	// Each page of expiryPageSize keys takes a round trip, and the next one starts after its last key.
	expiryPageSize = 2000
	// maxExpiryBatches bounds the batches of deletes in flight, each of which takes six round trips and three syncs: about 0.3 s beside the lab's load.
	maxExpiryBatches = 16
	// maxExpiryBatchBytes of content bound the lists of parts that one batch reads.
	maxExpiryBatchBytes = 64 << 30
)

// expiryProgress is the replicated position of the pass over one scope. Objects expire only at
// the start of a day, so there is one pass for each day and each version of the rules.
//
// It is written without a condition, and only once all earlier keys have been handled. Nodes
// that work at the same time thus repeat work, but skip none.
type expiryProgress struct {
	rulesVersion record.Version
	day          int64
	// prefixIndex is an index in the result of listDuePrefixes, and start a record key or "".
	prefixIndex int
	start       string
}

func (p *expiryProgress) Code(c *wire.Codec) {
	p.rulesVersion.Code(c)
	wire.Int(c, &p.day)
	wire.Int(c, &p.prefixIndex)
	c.String(&p.start)
}

// listDuePrefixes returns the prefixes under which objects can have expired on day. Those of
// dates come first, because each key under them is deleted.
func (l *lifecycle) listDuePrefixes(day int64) []string {
	var byDate, byAge []string
	for _, rule := range l.rules {
		if rule.Days > 0 || rule.hasVersionAction() {
			byAge = append(byAge, rule.Prefix)
		} else if (Expiration{Date: rule.Date}).isDue(l.getDayStart(day)) {
			byDate = append(byDate, rule.Prefix)
		}
	}
	return append(removeNestedPrefixes(byDate), removeNestedPrefixes(byAge)...)
}

func removeNestedPrefixes(prefixes []string) (outermost []string) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(outermost) == 0 || !strings.HasPrefix(prefix, outermost[len(outermost)-1]) {
			outermost = append(outermost, prefix)
		}
	}
	return outermost
}

// expirer deletes the objects that lifecycle rules have expired. Every node runs one.
type expirer struct {
	*Catalog
	// waits has an element for each scope with an unfinished pass.
	waits map[string]expiryWait
	// finished has the version of each scope's rules whose pass of finishedDay this node has seen finished.
	// Such a scope costs no read until the day or the rules change.
	finished    map[string]record.Version
	finishedDay int64
}

// GetJobStates implements replica.JobReporter. Expiry has work while a turn of this node has failed, and no
// node has advanced that pass since; and while a deferred key or a suspended rule remains.
func (c *Catalog) GetJobStates() []replica.JobState {
	state := replica.JobState{Name: "lifecycle expiration"}
	if cause := cmp.Or(c.expiryFailure.Load(), c.deferredExpiryFailure.Load(), c.describeSuspendedRules()); cause != nil {
		state.HasWork, state.Cause = true, *cause
	}
	return []replica.JobState{state}
}

// expiryWait is how long this node has seen a pass without a change.
type expiryWait struct {
	progress expiryProgress
	since    time.Time
	// failure, unless nil, describes the error of this node's last turn at progress.
	failure *string
}

// GetExpiredCount returns the number of objects that this process has deleted by lifecycle rules.
func (c *Catalog) GetExpiredCount() uint64 { return c.expiredCount.Load() }

// advancePasses takes one turn at each pass that is waiting for this node.
func (e *expirer) advancePasses(ctx context.Context) error {
	lifecycles := e.getLifecycles()
	if len(lifecycles) == 0 {
		e.expiryFailure.Store(nil)
		return nil
	}
	now, err := e.coordinator.ReadWallTime(ctx)
	if err != nil {
		return err
	}
	waits := map[string]expiryWait{}
	var failure *string
	for _, scope := range e.listUnfinishedScopes(lifecycles, now) {
		err = errors.Join(err, e.advancePass(ctx, lifecycles[scope], now, waits))
		failure = cmp.Or(failure, waits[scope].failure)
	}
	e.waits = waits
	e.expiryFailure.Store(failure)
	return err
}

// listUnfinishedScopes returns, in order, the scopes whose pass may have work at the time now.
func (e *expirer) listUnfinishedScopes(lifecycles map[string]*lifecycle, now time.Time) (scopes []string) {
	for scope, rules := range lifecycles {
		if today := rules.getDay(now); e.finished == nil || e.finishedDay != today {
			e.finished, e.finishedDay = map[string]record.Version{}, today
		}
		if e.finished[scope] != rules.source.Version {
			scopes = append(scopes, scope)
		}
	}
	slices.Sort(scopes)
	return scopes
}

func (e *expirer) advancePass(ctx context.Context, rules *lifecycle, now time.Time, waits map[string]expiryWait) error {
	scope := rules.getScope()
	progress, lastWriter, err := e.readProgress(ctx, rules, rules.getDay(now))
	if err != nil {
		return err
	}
	prefixes := rules.listDuePrefixes(progress.day)
	// With earlier rules or an earlier day than those of the pass, this node would skip objects that have expired.
	if progress.rulesVersion != rules.source.Version || progress.day > rules.getDay(now) {
		return nil
	}
	if progress.prefixIndex >= len(prefixes) {
		e.finished[scope] = rules.source.Version
		return nil
	}
	wait := e.waits[scope]
	if wait.progress != progress {
		wait = expiryWait{progress: progress, since: time.Now()}
	}
	waits[scope] = wait
	if time.Since(wait.since) < time.Duration(e.coordinator.CountVotersBetween(lastWriter))*expiryTakeoverDelay {
		return nil
	}
	next, err := e.runTurn(ctx, rules, now, prefixes, progress)
	if errors.Is(err, quorum.ErrGuardFailed) {
		return nil // The new rules have a pass of their own.
	} else if next == progress {
		wait.failure = new(fmt.Sprintf("The pass over bucket %s fails: %v.", GetBucketName(scope), err))
		waits[scope] = wait
		return err
	}
	return errors.Join(err, e.writeRecords(ctx, new(Caller), record.Record{Key: progressSpace + scope, Metadata: encodeMetadata(&next)}))
}

// readProgress returns the position of the current pass, and the member after which it continues.
// The position may be for newer rules than this node has read.
func (e *expirer) readProgress(ctx context.Context, rules *lifecycle, today int64) (progress expiryProgress, lastWriter int, err error) {
	values, err := e.readRecords(ctx, progressSpace+rules.getScope())
	if err == nil && values[0].IsLive() {
		err = decodeMetadata(&values[0].Record, &progress)
	}
	// A pass that runs past midnight ends before the next begins, so that it reaches the last key.
	// Around midnight, another node may be a day ahead.
	isFinished := progress.prefixIndex >= len(rules.listDuePrefixes(progress.day))
	isOtherDay := isFinished && progress.day < today || progress.day > today+1
	if order := progress.rulesVersion.Compare(rules.source.Version); order < 0 || order == 0 && isOtherDay {
		progress = expiryProgress{rulesVersion: rules.source.Version, day: today}
	}
	return progress, values[0].Version.Max(rules.source.Version).Member(), err
}

// runTurn scans from progress on, and returns the position before which each expired key is deleted or deferred.
func (e *expirer) runTurn(
	ctx context.Context, rules *lifecycle, now time.Time, prefixes []string, progress expiryProgress,
) (expiryProgress, error) {
	type batch struct {
		position   expiryProgress
		isFinished bool
	}
	var batches []*batch
	deletes, untilFailure := errgroup.WithContext(ctx)
	deletes.SetLimit(maxExpiryBatches)
	bucket, err := e.readVersionedBucket(ctx, rules.getScope())
	for started := time.Now(); err == nil && progress.prefixIndex < len(prefixes) && time.Since(started) < expiryTurnDuration; {
		next := &batch{position: progress}
		var expired []record.Record
		var removals []*keyEdit
		if bucket.isVersioned() {
			expired, removals, err = e.scanVersionPage(untilFailure, rules, now, prefixes[progress.prefixIndex], &progress)
		} else {
			expired, err = e.scanPage(untilFailure, rules, now, prefixes, &progress)
		}
		if len(expired)+len(removals) == 0 {
			continue
		}
		batches = append(batches, next)
		e.coordinator.GetScheduler().PaceDeletes(untilFailure, len(expired)+len(removals))
		deletes.Go(func() error {
			if err := e.removeExpiredVersions(ctx, rules, bucket, removals); err != nil {
				return err
			}
			undecidedKeys, err := e.deleteExpired(ctx, rules, bucket, expired)
			if err == nil {
				err = e.deferExpiry(ctx, undecidedKeys)
			}
			next.isFinished = err == nil
			return err
		})
		// Only one member works at a pass, but all apply its deletes. It charges its share, so all keep the same speed across turns.
		err = cmp.Or(untilFailure.Err(), e.waitToDelete(untilFailure, 1+(len(expired)+len(removals))/e.coordinator.GetMemberCount()))
	}
	err = cmp.Or(deletes.Wait(), err)
	if index := slices.IndexFunc(batches, func(b *batch) bool { return !b.isFinished }); index >= 0 {
		progress = batches[index].position
	}
	return progress, err
}

// scanPage returns the expired objects of the page at progress, which it advances unless it fails.
func (e *expirer) scanPage(
	ctx context.Context, rules *lifecycle, now time.Time, prefixes []string, progress *expiryProgress,
) (expired []record.Record, err error) {
	options := quorum.ListOptions{
		Prefix: getObjectKey(rules.getScope(), prefixes[progress.prefixIndex]), Start: progress.start,
		Limit: expiryPageSize,
	}
	page, err := e.coordinator.List(ctx, quorum.ConsistencyQuorum, options)
	if err != nil {
		return nil, err
	}
	expired = make([]record.Record, 0, len(page.Records))
	for index, byteCount := 0, int64(0); index < len(page.Records); index++ {
		if byteCount >= maxExpiryBatchBytes {
			page.Records, page.Truncated = page.Records[:index], true
			break
		}
		_, object, err := DecodeObject(&page.Records[index])
		if err != nil {
			return nil, err
		}
		if rules.getObjectExpiration(object).isDue(now) {
			expired, byteCount = append(expired, page.Records[index]), byteCount+object.Size
		}
	}
	if page.Truncated {
		progress.start = getNextKey(page.Records[len(page.Records)-1].Key)
	} else {
		progress.prefixIndex, progress.start = progress.prefixIndex+1, ""
	}
	return expired, nil
}
