package catalog

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/scheduler"
)

const (
	maxSweepInterval = 5 * time.Minute
	// maxTagBatches bounds the work of one sweep when many objects have tags.
	maxTagBatches = 10
)

// sweeper deletes records that nothing can reach any more. Every node runs one.
// They need no coordination, because each deletes only versions that it has read.
type sweeper struct {
	*Catalog
	// firstSeen has the monotonic time at which each upload record was first listed, less its stored age.
	firstSeen map[record.KeyVersion]time.Time
	// tagStart and bucketStart are the keys at which the next sweep of each starts.
	tagStart, bucketStart string
}

// RunSweeper expires objects and uploads, and deletes the parts of closed uploads, the tags of
// replaced objects and what deleted buckets have left, until ctx ends.
func (c *Catalog) RunSweeper(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { c.repeat(ctx, lifecycleInterval, "reading the lifecycle rules", c.refreshLifecycles) })
	workers.Go(func() { c.repeat(ctx, lifecycleInterval, "lifecycle expiration", (&expirer{Catalog: c}).advancePasses) })
	workers.Go(func() {
		c.repeat(ctx, deferredExpiryInterval, "the expiry of deferred keys", (&deferredExpirer{Catalog: c}).retryKeys)
	})
	interval := max(min(c.options.UploadExpiry/16, c.options.LifecycleDay, maxSweepInterval), time.Millisecond)
	c.repeat(ctx, interval, "the sweep of unreachable records", (&sweeper{Catalog: c, firstSeen: map[record.KeyVersion]time.Time{}}).sweepAll)
}

// repeat runs step at each interval until ctx ends. It logs one failure in each maxSweepInterval, except
// for the lack of a majority, which is normal at a start and which the status reports.
func (c *Catalog) repeat(ctx context.Context, interval time.Duration, description string, step func(context.Context) error) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for lastLogged := (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := step(ctx)
		if err != nil && !errors.Is(err, quorum.ErrNoQuorum) && ctx.Err() == nil && time.Since(lastLogged) >= maxSweepInterval {
			lastLogged = time.Now()
			c.options.Logger.Warn(description+" failed and will be repeated", "error", err)
		}
	}
}

// waitToDelete lets tile reads go before a background delete of recordCount records.
func (c *Catalog) waitToDelete(ctx context.Context, recordCount int) error {
	return c.coordinator.GetScheduler().Wait(ctx, scheduler.ClassMassDelete, scheduler.Cost{Records: recordCount})
}

func (s *sweeper) sweepAll(ctx context.Context) error {
	err := errors.Join(s.sweepUploads(ctx), s.sweepParts(ctx), s.sweepObjects(ctx), s.sweepTags(ctx), s.cancelIntents(ctx, intentSpace))
	for _, space := range append([]string{progressSpace}, settingSpaces...) {
		err = errors.Join(err, s.sweepSettings(ctx, space))
	}
	return err
}

// sweepObjects deletes the objects that writes have left in deleted generations, for one
// batch of buckets. A bucket that has never been deleted costs no listing.
func (s *sweeper) sweepObjects(ctx context.Context) error {
	options := quorum.ListOptions{Prefix: bucketSpace, Start: s.bucketStart, Limit: batchSize}
	page, err := s.coordinator.List(ctx, quorum.ConsistencyQuorum, options)
	if err != nil {
		return err
	}
	for _, listed := range page.Records {
		s.bucketStart = getNextKey(listed.Key)
		if err := s.sweepBucket(ctx, &listed); err != nil {
			return err
		}
	}
	if !page.Truncated {
		s.bucketStart = ""
	}
	return nil
}

func (s *sweeper) sweepBucket(ctx context.Context, listed *record.Record) error {
	state, err := decodeBucket(listed)
	if err != nil {
		return err
	}
	return errors.Join(s.sweepGenerations(ctx, objectSpace, listed.Key[1:], state), s.sweepGenerations(ctx, historySpace, listed.Key[1:], state))
}

// sweepGenerations deletes the records in space that belong to deleted generations of bucket.
func (s *sweeper) sweepGenerations(ctx context.Context, space, bucket string, state bucketState) (err error) {
	roots := []string{space + bucket + "/"}
	if state.hasGenerationInKeys {
		// Each generation with an object is one common prefix.
		prefix := space + bucket + generationSeparator
		options := quorum.ListOptions{Prefix: prefix, Delimiter: "/", Limit: batchSize}
		page, err := s.coordinator.List(ctx, quorum.ConsistencyQuorum, options)
		if err != nil {
			return err
		}
		roots = append(roots, page.CommonPrefixes...)
	}
	for _, root := range roots {
		if scope, _ := splitObjectKey(root); state.isObsolete(scope) {
			err = errors.Join(err, s.deletePrefix(ctx, root))
		}
	}
	return err
}

func (s *sweeper) deletePrefix(ctx context.Context, prefix string) error {
	for records, err := range s.scanPages(ctx, new(Caller), quorum.ConsistencyQuorum, prefix, "") {
		if err != nil {
			return err
		}
		for index := range records {
			records[index] = record.Record{Key: records[index].Key, Tombstone: true}
		}
		if err := s.writeRecords(ctx, new(Caller), records...); err != nil {
			return err
		}
		if err := s.waitToDelete(ctx, len(records)); err != nil {
			return err
		}
	}
	return nil
}

func (s *sweeper) sweepSettings(ctx context.Context, space string) error {
	_, err := s.sweepSpace(ctx, space, "", math.MaxInt, getBucketKey, func(listed, bucket *record.Record) bool {
		state, err := decodeBucket(bucket)
		return err == nil && state.isObsolete(listed.Key[1:])
	})
	return err
}

func (s *sweeper) sweepParts(ctx context.Context) error {
	getParentKey := func(partKey string) string {
		uploadKey, _ := splitChildKey(uploadSpace, partKey)
		return uploadKey
	}
	_, err := s.sweepSpace(ctx, partSpace, "", math.MaxInt, getParentKey, func(listed, parent *record.Record) bool {
		hasEnded := !parent.IsLive() || isCompletedUpload(parent)
		if !hasEnded || parent.Version.IsZero() || listed.Key != getCompletionMarkerKey(parent.Key) {
			return hasEnded
		}
		ended := record.Record{Key: parent.Key, Tombstone: parent.Tombstone, Metadata: parent.Metadata}
		_, err := s.coordinator.CommitFinal(ctx, quorum.FinalWrite{Record: ended, IsFinal: isCompletedUpload, WasRead: true})
		return err == nil
	})
	return err
}

func (s *sweeper) sweepTags(ctx context.Context) (err error) {
	getParentKey := func(tagKey string) string {
		objectKey, _ := splitChildKey(objectSpace, tagKey)
		return objectKey
	}
	s.tagStart, err = s.sweepSpace(ctx, tagSpace, s.tagStart, maxTagBatches, getParentKey, func(listed, object *record.Record) bool {
		return !object.IsLive() || listed.Key != getTagKey(object)
	})
	return err
}

// sweepSpace deletes the records of a key space for which isGarbage is true. Each
// record's parent is read after the record, and so is at least as new as the one
// that its writer saw. It returns the key to resume at, or "" at the end.
func (s *sweeper) sweepSpace(
	ctx context.Context, space, start string, maxBatches int, getParentKey func(key string) string, isGarbage func(listed, parent *record.Record) bool,
) (string, error) {
	for records, err := range s.scanPages(ctx, new(Caller), quorum.ConsistencyQuorum, space, start) {
		if err != nil {
			return start, err
		}
		var parentKeys []string
		for _, listed := range records {
			parentKeys = append(parentKeys, getParentKey(listed.Key))
		}
		slices.Sort(parentKeys)
		parentKeys = slices.Compact(parentKeys)
		parents, err := s.readRecords(ctx, parentKeys...)
		if err != nil {
			return start, err
		}
		var garbage []record.Record
		for _, listed := range records {
			if index, _ := slices.BinarySearch(parentKeys, getParentKey(listed.Key)); isGarbage(&listed, &parents[index].Record) {
				garbage = append(garbage, listed)
			}
		}
		if err := s.deleteVersions(ctx, new(Caller), garbage...); err != nil {
			return start, err
		}
		if err := s.waitToDelete(ctx, len(garbage)); err != nil {
			return start, err
		}
		start = getNextKey(records[len(records)-1].Key)
		if maxBatches--; maxBatches == 0 {
			return start, nil
		}
	}
	return "", nil
}
