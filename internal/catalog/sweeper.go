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
	// maxClockSpeedup bounds the effect of a wrong wall clock: a record expires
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
	// tagStart is the key at which the next sweep of tags starts.
	tagStart string
}

// RunSweeper expires uploads, and deletes the parts of closed uploads and the
// tags of replaced objects, until ctx ends.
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
			c.options.Logger.Warn("the sweep of uploads, parts and tags failed and will be repeated", "error", err)
		}
	}
}

func (s *sweeper) sweepAll(ctx context.Context) error {
	return errors.Join(s.sweepUploads(ctx), s.sweepParts(ctx), s.sweepTags(ctx))
}

func (s *sweeper) sweepUploads(ctx context.Context) error {
	firstSeen := map[record.KeyVersion]time.Time{}
	getBucketKey := func(uploadKey string) string {
		bucket, _ := splitObjectKey(uploadKey)
		return bucketSpace + bucket
	}
	_, err := s.sweepSpace(ctx, uploadSpace, "", math.MaxInt, getBucketKey, func(listed, bucket *record.Record) bool {
		upload, err := decodeUpload(listed, bucketVersion(bucket.Version))
		if err != nil {
			return errors.Is(err, ErrNoSuchUpload)
		}
		seen, found := s.firstSeen[listed.KeyVersion()]
		if !found {
			seen = time.Now()
		}
		firstSeen[listed.KeyVersion()] = seen
		return s.isExpired(upload, time.Since(seen))
	})
	if err == nil {
		s.firstSeen = firstSeen
	}
	return err
}

// isExpired judges an upload that this node has watched for the given time. The
// wall clocks only account for the time before that, as after a restart.
func (s *sweeper) isExpired(upload *uploadState, watched time.Duration) bool {
	lifetime := s.options.UploadExpiry
	if upload.result != nil {
		lifetime = min(lifetime, completedUploadLifetime)
	}
	return watched >= lifetime || watched >= lifetime/maxClockSpeedup && s.options.Now().Sub(upload.getChangeTime()) >= lifetime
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
		return listed.Key != getTagKey(getParentKey(listed.Key), object.Version)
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
		if err := s.deleteVersions(ctx, garbage...); err != nil {
			return start, err
		}
		start = getNextKey(records[len(records)-1].Key)
		if maxBatches--; maxBatches == 0 {
			return start, nil
		}
	}
	return "", nil
}
