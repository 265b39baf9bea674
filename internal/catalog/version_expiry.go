package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// This file has the lifecycle actions in a versioned bucket.

// errVersionReplaced is the failed condition of the expiry of a current version.
var errVersionReplaced = errors.New("the expired version is no longer current")

func (r *LifecycleRule) hasVersionAction() bool { return r.NoncurrentDays > 0 || r.ExpiresLoneMarkers }

// isNoncurrentExpired reports whether the rules remove a version that successor has replaced, and
// that has newerCount newer noncurrent versions.
func (l *lifecycle) isNoncurrentExpired(successor *Object, newerCount int, now time.Time) bool {
	return l.findEarliest(successor.Key, func(rule *LifecycleRule) time.Time {
		if newerCount < rule.NewerNoncurrentVersions {
			return time.Time{}
		}
		return l.addDays(successor.getLatestCommitTime(), rule.NoncurrentDays)
	}).isDue(now)
}

// isLoneMarkerExpired reports whether the rules remove a marker that is the only version of its key.
func (l *lifecycle) isLoneMarkerExpired(marker *Object, now time.Time) bool {
	return l.findEarliest(marker.Key, func(rule *LifecycleRule) time.Time {
		if rule.ExpiresLoneMarkers {
			return now
		}
		return l.addDays(marker.Modified, rule.Days)
	}).isDue(now)
}

// readVersionedBucket returns the state of the bucket of scope. That is zero unless scope is its live, versioned generation.
func (c *Catalog) readVersionedBucket(ctx context.Context, scope string) (state bucketState, err error) {
	bucket := GetBucketName(scope)
	err = retryWhileBucketChanges(func() error {
		pending := c.newAuthorization(bucket, quorum.ConsistencyQuorum)
		switch result, err := c.readAndDecide(ctx, new(Caller), &pending, nil); {
		case errors.Is(err, ErrNoSuchBucket):
		case err != nil:
			return err
		case result.bucket.versioning == versioningStarted:
			return c.advanceVersioning(ctx, new(Caller), bucket, result.bucket)
		case result.bucket.isVersioned() && result.scope == scope:
			state = result.bucket
		}
		return nil
	})
	return state, err
}

// scanVersionPage is scanPage in a versioned bucket. It also returns the removals of noncurrent versions and of lone markers.
func (e *expirer) scanVersionPage(
	ctx context.Context, rules *lifecycle, now time.Time, prefix string, progress *expiryProgress,
) (expired []record.Record, removals []*keyEdit, err error) {
	scan := versionScan{
		Catalog: e.Catalog, caller: new(Caller), consistency: quorum.ConsistencyQuorum,
		prefix: getObjectKey(rules.getScope(), prefix), pageSize: expiryPageSize + 1,
	}
	// A marker can be removed again, but a removal is for good. So no minority of fast clocks may cause one.
	locks := e.newLockChecker(ctx, nil, "", false)
	lowestTime, err := locks.getTime()
	if err != nil {
		return nil, nil, err
	}
	var key *keyEdit
	var successor *Object
	var position, scannedCount int
	finishKey := func() {
		if position == 1 && successor.IsDeleteMarker && rules.isLoneMarkerExpired(successor, lowestTime) {
			key.edits = append(key.edits, &versionEdit{id: successor.VersionID, locks: &locks})
		}
		if position > 0 && len(key.edits) > 0 {
			removals = append(removals, key)
		}
	}
	for scanned, err := range scan.scanVersions(ctx, versionPosition{key: max(progress.start, scan.prefix)}) {
		if err != nil {
			return nil, nil, err
		}
		version, err := scanned.decode()
		if err != nil {
			return nil, nil, err
		}
		if key == nil || key.objectKey != scanned.key {
			if finishKey(); scannedCount >= expiryPageSize {
				progress.start = scanned.key
				return expired, removals, nil
			}
			key, position = &keyEdit{objectKey: scanned.key, expectedNewest: version.VersionID}, 0
			if scanned.Key == scanned.key && rules.getObjectExpiration(version).isDue(now) {
				expired = append(expired, *scanned.Record)
			}
		} else if rules.isNoncurrentExpired(successor, position-1, lowestTime) && !version.Lock.isActive(lowestTime) {
			key.edits = append(key.edits, &versionEdit{id: version.VersionID, locks: &locks})
		}
		successor, position, scannedCount = version, position+1, scannedCount+1
	}
	finishKey()
	progress.prefixIndex, progress.start = progress.prefixIndex+1, ""
	return expired, removals, nil
}

// checkRules returns quorum.ErrGuardFailed if rules have been replaced.
func (c *Catalog) checkRules(ctx context.Context, rules *lifecycle) error {
	values, err := c.readRecords(ctx, rules.source.Key)
	if err == nil && values[0].Version != rules.source.Version {
		return fmt.Errorf("key %q: %w", rules.source.Key, quorum.ErrGuardFailed)
	}
	return err
}

// removeExpiredVersions runs removals, which are in key order. It leaves those of a key that has changed to the next pass.
func (c *Catalog) removeExpiredVersions(ctx context.Context, rules *lifecycle, bucket bucketState, removals []*keyEdit) error {
	if len(removals) == 0 {
		return nil
	}
	intent := expiryIntent{firstKey: removals[0].objectKey, lastKey: removals[len(removals)-1].objectKey}
	return c.runWithIntent(ctx, rules, intent, func() (failure error) {
		// One record carries at most batchSize removals.
		for start := 0; failure == nil; start += batchSize {
			planner := &editPlanner{Catalog: c, checkGuard: func(ctx context.Context) error { return c.checkRules(ctx, rules) }}
			for _, key := range removals {
				if start < len(key.edits) {
					edits := key.edits[start:min(start+batchSize, len(key.edits))]
					planner.keys = append(planner.keys, &keyEdit{objectKey: key.objectKey, expectedNewest: key.expectedNewest, edits: edits})
				}
			}
			if len(planner.keys) == 0 {
				break
			}
			planner.editVersions(ctx, new(Caller), bucket)
			for _, key := range planner.keys {
				failure = cmp.Or(failure, c.countExpiredVersions(key.edits))
			}
		}
		return failure
	})
}

// countExpiredVersions returns the first result of edits after which the pass must not continue.
func (c *Catalog) countExpiredVersions(edits []*versionEdit) (failure error) {
	for _, edit := range edits {
		if edit.err == nil && edit.found != nil {
			c.expiredCount.Add(1)
		} else if !errors.Is(edit.err, quorum.ErrDamaged) && !errors.Is(edit.err, ErrLocked) {
			failure = cmp.Or(failure, edit.err)
		}
	}
	return failure
}

// expiryPlanner implements quorum.VersionPlanner. It adds a marker to each of expired that is still current.
type expiryPlanner struct {
	*Catalog
	rules   *lifecycle
	expired []record.Record
	clocks  quorum.ClockReading
}

func (p *expiryPlanner) Observe(ctx context.Context, _ []int, _ []*record.Record) error {
	return p.checkRules(ctx, p.rules)
}

func (p *expiryPlanner) Check(index int, base *record.Record) error {
	if !base.IsLive() || base.GetContentVersion() != p.expired[index].GetContentVersion() {
		return errVersionReplaced
	}
	return nil
}

func (p *expiryPlanner) Build(_ int, own *replica.Item, base *record.Record) (archivesBase bool) {
	return buildMarker(own, base, p.clocks)
}

// markExpired is quorum.Coordinator.DeleteUnchanged in a versioned bucket.
func (c *Catalog) markExpired(
	ctx context.Context, rules *lifecycle, bucket bucketState, expired []record.Record,
) (deletedCount int, undecidedKeys []string, failure error) {
	clocks, err := c.coordinator.ReadClocks(ctx)
	if err != nil {
		return 0, nil, err
	}
	keys := make([]string, len(expired))
	for index := range expired {
		keys[index] = expired[index].Key
	}
	planner := &expiryPlanner{Catalog: c, rules: rules, expired: expired, clocks: clocks}
	for index, result := range c.coordinator.WriteVersions(ctx, newVersionedBatch(new(Caller), bucket, keys, planner)) {
		switch {
		case result.Err == nil:
			deletedCount++
		case errors.Is(result.Err, quorum.ErrDamaged):
			undecidedKeys = append(undecidedKeys, keys[index])
		case !errors.Is(result.Err, errVersionReplaced):
			failure = cmp.Or(failure, result.Err)
		}
	}
	return deletedCount, undecidedKeys, failure
}

// listVersionedKeys returns the keys in the range of intent that have a version.
func (c *Catalog) listVersionedKeys(ctx context.Context, scope string, intent *expiryIntent) (keys []string, err error) {
	scan := versionScan{Catalog: c, caller: new(Caller), consistency: quorum.ConsistencyQuorum, prefix: getObjectKey(scope, ""), pageSize: batchSize}
	for scanned, err := range scan.scanVersions(ctx, versionPosition{key: intent.firstKey}) {
		if err != nil {
			return nil, err
		} else if scanned.key > intent.lastKey {
			break
		}
		keys = append(keys, scanned.key)
	}
	return slices.Compact(keys), nil
}
