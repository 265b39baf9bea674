package catalog

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

const (
	maxSweepInterval = 5 * time.Minute
	// completedUploadLifetime is how long a retry of CompleteUpload succeeds.
	completedUploadLifetime = time.Hour
	// maxClockSpeedup bounds the effect of several wrong wall clocks: a record expires
	// only after this node has watched it for its lifetime divided by this.
	maxClockSpeedup = 7
	// maxTagBatches bounds the work of one sweep when many objects have tags.
	maxTagBatches = 10
)

// sweeper deletes records that nothing can reach any more. Every node runs one.
// They need no coordination, because each deletes only versions that it has read.
type sweeper struct {
	*Catalog
	// firstSeen has the monotonic time at which each upload record was first listed.
	firstSeen map[record.KeyVersion]time.Time
	// tagStart and bucketStart are the keys at which the next sweep of each starts.
	tagStart, bucketStart string
}

// RunSweeper expires uploads, and deletes the parts of closed uploads, the tags of
// replaced objects and what deleted buckets have left, until ctx ends.
func (c *Catalog) RunSweeper(ctx context.Context) {
	state := sweeper{Catalog: c}
	ticker := time.NewTicker(max(min(c.options.UploadExpiry/16, maxSweepInterval), time.Millisecond))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if err := state.sweepAll(ctx); err != nil && ctx.Err() == nil {
			c.options.Logger.Warn("the sweep of unreachable records failed and will be repeated", "error", err)
		}
	}
}

func (s *sweeper) sweepAll(ctx context.Context) error {
	return errors.Join(s.sweepUploads(ctx), s.sweepParts(ctx), s.sweepObjects(ctx), s.sweepTags(ctx),
		s.sweepSettings(ctx, policySpace), s.sweepSettings(ctx, corsSpace))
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
	bucket := listed.Key[1:]
	roots := []string{getObjectKey(bucket, "")}
	if state.hasGenerationInKeys {
		// Each generation with an object is one common prefix.
		prefix := objectSpace + bucket + generationSeparator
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

func (s *sweeper) sweepUploads(ctx context.Context) error {
	now, err := s.coordinator.ReadWallTime(ctx)
	if err != nil {
		return err
	}
	firstSeen := map[record.KeyVersion]time.Time{}
	_, err = s.sweepSpace(ctx, uploadSpace, "", math.MaxInt, getBucketKey, func(listed, bucket *record.Record) bool {
		state, err := decodeBucket(bucket)
		if err != nil {
			return false
		}
		upload, err := decodeUpload(listed, state)
		if err != nil {
			return errors.Is(err, ErrNoSuchUpload)
		}
		seen, found := s.firstSeen[listed.KeyVersion()]
		if !found {
			seen = time.Now()
		}
		firstSeen[listed.KeyVersion()] = seen
		return s.isExpired(upload, time.Since(seen), now)
	})
	if err == nil {
		s.firstSeen = firstSeen
	}
	return err
}

// isExpired judges an upload that this node has watched for the given time. The
// wall clocks only account for the time before that, as after a restart.
func (s *sweeper) isExpired(upload *uploadState, watched time.Duration, now time.Time) bool {
	lifetime := s.options.UploadExpiry
	if upload.result != nil {
		lifetime = min(lifetime, completedUploadLifetime)
	}
	return watched >= lifetime || watched >= lifetime/maxClockSpeedup && now.Sub(upload.getChangeTime()) >= lifetime
}

func (s *sweeper) sweepParts(ctx context.Context) error {
	getParentKey := func(partKey string) string {
		uploadKey, _ := splitChildKey(uploadSpace, partKey)
		return uploadKey
	}
	_, err := s.sweepSpace(ctx, partSpace, "", math.MaxInt, getParentKey, func(_, parent *record.Record) bool {
		var upload uploadState
		return !parent.IsLive() || decodeMetadata(parent, &upload) == nil && upload.result != nil
	})
	return err
}

func (s *sweeper) sweepTags(ctx context.Context) (err error) {
	getParentKey := func(tagKey string) string {
		objectKey, _ := splitChildKey(objectSpace, tagKey)
		return objectKey
	}
	s.tagStart, err = s.sweepSpace(ctx, tagSpace, s.tagStart, maxTagBatches, getParentKey, func(listed, object *record.Record) bool {
		if !object.IsLive() {
			return true
		}
		_, decoded, err := DecodeObject(object)
		return err == nil && listed.Key != decoded.getTagKey(object)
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
		start = getNextKey(records[len(records)-1].Key)
		if maxBatches--; maxBatches == 0 {
			return start, nil
		}
	}
	return "", nil
}
