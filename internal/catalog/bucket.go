package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxBucketAttempts bounds how often one operation meets a changed bucket.
const maxBucketAttempts = 16

var (
	// errBucketChanged asks for another attempt of retryWhileBucketChanges.
	errBucketChanged   = errors.New("the bucket has changed")
	errBucketContended = fmt.Errorf("%w: concurrent requests keep changing the bucket", quorum.ErrOverloaded)
)

// retryWhileBucketChanges returns the first result of attempt other than errBucketChanged.
func retryWhileBucketChanges(attempt func() error) error {
	for range maxBucketAttempts {
		if err := attempt(); !errors.Is(err, errBucketChanged) {
			return err
		}
	}
	return errBucketContended
}

// changeBucket writes next, unless the bucket has been written since current was read.
func (c *Catalog) changeBucket(ctx context.Context, caller *Caller, bucket string, current, next bucketState) error {
	changed := record.Record{Key: bucketSpace + bucket, Metadata: next.encode()}
	condition := quorum.Condition{Check: func(stored *record.Record) error {
		if stored.GetWriteVersion() != current.writeVersion {
			return errBucketChanged
		}
		return nil
	}}
	write, err := c.coordinator.BeginConditionalWrite(ctx, changed.Key, nil, condition)
	if err != nil {
		return err
	}
	write.IsDisconnected = caller.IsDisconnected
	if current.phase != phaseDeleting { // A mark may be this request's own.
		write.AbandonIfOvertaken(caller.MayHaveTimedOutBefore, caller.StartTime, record.Version{})
	}
	err = write.Commit(ctx, nil, []replica.Item{newItem(changed)})
	if errors.Is(err, quorum.ErrConflict) {
		return errBucketContended // The client has set no condition.
	}
	return err
}

// cancelBucketDeletion returns nil once generation has been active at some time during the call,
// and ErrNoSuchBucket if it is deleted. After nil, a DeleteBucket must mark and list the
// bucket again, and so finds every object that was committed before the call.
func (c *Catalog) cancelBucketDeletion(ctx context.Context, caller *Caller, bucket string, generation uint64) error {
	return retryWhileBucketChanges(func() error {
		values, err := c.readRecords(ctx, bucketSpace+bucket)
		if err != nil {
			return err
		}
		switch state, err := decodeBucket(&values[0].Record); {
		case err != nil:
			return err
		case !state.isLive() || state.generation != generation:
			return ErrNoSuchBucket
		case state.phase == phaseDeleting:
			return c.changeBucket(ctx, caller, bucket, state, state.withPhase(phaseActive))
		default:
			return nil
		}
	})
}

// confirmObjects must pass before a read reports an object. A DeleteBucket may have missed
// an object that was stored after its mark, and must not succeed once a client has seen it.
// The bucket is read again unless a majority reported read.value, an object, beside the active bucket.
func (c *Catalog) confirmObjects(ctx context.Context, caller *Caller, bucket string, read *readResult) error {
	isConfirmed := read.bucket.phase == phaseActive && read.value != read.bucketValue && c.coordinator.HaveCommonMajority(read.value, read.bucketValue)
	if isConfirmed || caller.PossiblyStale {
		return nil
	}
	err := c.cancelBucketDeletion(ctx, new(Caller), bucket, read.bucket.generation)
	switch {
	case errors.Is(err, ErrNoSuchBucket) && read.isPublic:
		return ErrAccessDenied
	case errors.Is(err, quorum.ErrNoQuorum) && read.consistency == quorum.ConsistencyAvailable:
		caller.PossiblyStale = true
		return nil
	default:
		return err
	}
}

// CreateBucket is CreateBucketIfAbsent for a caller that need not know whether the bucket existed.
func (c *Catalog) CreateBucket(ctx context.Context, caller *Caller, bucket string) error {
	_, err := c.CreateBucketIfAbsent(ctx, caller, bucket)
	return err
}

// CreateBucketIfAbsent creates a bucket, or succeeds if it is live. Only the root key creates;
// a key that may write in a live bucket succeeds too, because some clients send
// CreateBucket before each upload.
func (c *Catalog) CreateBucketIfAbsent(ctx context.Context, caller *Caller, bucket string) (isCreated bool, err error) {
	return c.createBucket(ctx, caller, bucket, false)
}

// CreateLockedBucket is CreateBucketIfAbsent for a versioned bucket with Object Lock. It returns ErrBucketExists for a live one without that.
func (c *Catalog) CreateLockedBucket(ctx context.Context, caller *Caller, bucket string) (isCreated bool, err error) {
	return c.createBucket(ctx, caller, bucket, true)
}

func (c *Catalog) createBucket(ctx context.Context, caller *Caller, bucket string, hasLocking bool) (isCreated bool, err error) {
	if err := ValidateBucketName(bucket); err != nil {
		return false, err
	}
	err = retryWhileBucketChanges(func() error {
		result, err := c.readAuthorized(ctx, newQuorumCaller(caller), bucket, permissionWrite.anywhere(), nil)
		isCreated = errors.Is(err, ErrNoSuchBucket)
		switch {
		case err == nil && hasLocking && !result.bucket.locking.IsEnabled:
			return ErrBucketExists
		case err == nil && result.bucket.phase == phaseDeleting:
			// The last write of a failed DeleteBucket must not take effect afterwards.
			return c.changeBucket(ctx, caller, bucket, result.bucket, result.bucket.withPhase(phaseActive))
		case !isCreated:
			return err
		case !c.IsRoot(caller):
			return ErrAccessDenied
		case hasLocking && c.getClusterVersion() < replica.Version5:
			return errVersioningDuringUpgrade
		}
		previous := result.bucket
		next := bucketState{
			phase: phaseActive, generation: previous.generation + 1, hasGenerationInKeys: previous.generation > 0,
			created: uint64(c.options.Now().Unix()),
		}
		if hasLocking { // No write can be in flight in a new generation.
			next.versioning, next.locking.IsEnabled = versioningOn, true
		}
		return c.changeBucket(ctx, caller, bucket, previous, next)
	})
	return isCreated && err == nil, err
}

// HeadBucket returns nil if the bucket is live and caller may read or list it.
func (c *Catalog) HeadBucket(ctx context.Context, caller *Caller, bucket string) error {
	_, err := c.readAuthorized(ctx, caller, bucket, permissionHead, nil)
	return err
}

// ListBuckets returns the buckets in which caller has a right, in name order.
func (c *Catalog) ListBuckets(ctx context.Context, caller *Caller) ([]Bucket, error) {
	if caller.AccessKeyID == "" {
		return nil, ErrAccessDenied
	}
	pending, err := c.beginAuthorization(ctx, caller, "", permission{})
	if err != nil {
		return nil, err
	}
	if pending.accessKey != nil {
		values := make([]quorum.Value, 1)
		if err := c.readValues(ctx, caller, pending.consistency, []string{pending.accessKey.recordKey}, values); err != nil {
			return nil, err
		}
		c.mergeCachedRecord(&values[0], caller.PossiblyStale)
		if !values[0].IsLive() {
			return nil, ErrNoSuchAccessKey
		}
	}
	records, err := c.listAll(ctx, caller, pending.consistency, bucketSpace)
	if err != nil {
		return nil, err
	}
	var buckets []Bucket
	for _, listed := range records {
		state, err := decodeBucket(&listed)
		if err != nil {
			return nil, err
		}
		name := listed.Key[1:]
		if state.isLive() && (pending.accessKey == nil || pending.accessKey.getRight(name, &permissionHead) != RightNone) {
			buckets = append(buckets, state.describe(name))
		}
	}
	return buckets, nil
}

// DeleteBucket deletes a bucket that has no objects, with its settings and uploads. Of
// it and a concurrent write of an object, at most one succeeds.
func (c *Catalog) DeleteBucket(ctx context.Context, caller *Caller, bucket string) error {
	var generation uint64
	return retryWhileBucketChanges(func() error {
		result, err := c.readAuthorized(ctx, newQuorumCaller(caller), bucket, permissionConfigure, nil)
		switch {
		case generation != 0 && (errors.Is(err, ErrNoSuchBucket) || err == nil && result.bucket.generation != generation):
			return nil // A concurrent DeleteBucket has finished first.
		case err != nil:
			return err
		case caller.mayHaveTimedOutBefore(caller.StartTime):
			// No single record dates a later CreateBucket, setting or upload.
			return quorum.ErrAbandoned
		}
		generation = result.bucket.generation
		return c.advanceDeletion(ctx, caller, bucket, result)
	})
}

// advanceDeletion marks an empty bucket and returns errBucketChanged, or deletes an empty
// bucket that is marked. A mark that is not acted on stays until a write cancels it.
func (c *Catalog) advanceDeletion(ctx context.Context, caller *Caller, bucket string, read *readResult) error {
	// A member that holds the mark reports that to each write that began before it, so a
	// majority of such members shows every write that will not read the bucket again.
	// The listing before the mark only keeps a hopeless request from disturbing writes.
	options := quorum.ListOptions{Prefix: getObjectKey(read.scope, ""), Limit: 1}
	next, readTime := phaseDeleting, time.Now()
	if read.bucket.phase == phaseDeleting {
		options.Guard, next = new(read.bucketValue.KeyVersion()), phaseDeleted
	}
	checkEmpty := c.checkEmpty
	if next == phaseDeleting && caller.mayHaveTimedOutBefore(readTime.Add(time.Minute)) {
		checkEmpty = c.checkEmptyBriefly
	}
	err := checkEmpty(ctx, read.bucket, options)
	if err != nil {
		return err
	}
	if next == phaseDeleted && caller.mayHaveTimedOutBefore(readTime) {
		// A CreateBucket, setting or upload after the timeout may have preceded the mark, and so has not cancelled it.
		// The mark stays, and a retry finds it with its first read.
		return quorum.ErrAbandoned
	}
	err = c.changeBucket(ctx, caller, bucket, read.bucket, read.bucket.withPhase(next))
	if err == nil && next == phaseDeleting {
		return errBucketChanged
	}
	return err
}

// checkEmpty returns ErrBucketNotEmpty if options, which select the objects of bucket, find one of them or of their versions.
func (c *Catalog) checkEmpty(ctx context.Context, bucket bucketState, options quorum.ListOptions) error {
	page, err := c.coordinator.List(ctx, quorum.ConsistencyQuorum, options)
	if err == nil && len(page.Records) == 0 && bucket.isVersioned() {
		options.Prefix = record.GetHistoryPrefix(options.Prefix)
		if page, err = c.coordinator.List(ctx, quorum.ConsistencyQuorum, options); err == nil && len(page.Records) > 0 {
			return fmt.Errorf("%w: it has noncurrent versions or delete markers", ErrBucketNotEmpty)
		}
	}
	if err == nil && len(page.Records) > 0 {
		return ErrBucketNotEmpty
	}
	return err
}

// briefCheckTimeout leaves most of the shortest timeout of a client for the mark.
const briefCheckTimeout = 100 * time.Millisecond

// checkEmptyBriefly is checkEmpty for a request behind a proxy, which must set its mark before its client can have timed out.
// It returns nil after briefCheckTimeout, if this member's disk shows no object. A mark on a busy bucket would delay its reads.
func (c *Catalog) checkEmptyBriefly(ctx context.Context, bucket bucketState, options quorum.ListOptions) error {
	briefContext, cancel := context.WithTimeout(ctx, briefCheckTimeout)
	defer cancel()
	if err := c.checkEmpty(briefContext, bucket, options); briefContext.Err() == nil || errors.Is(err, ErrBucketNotEmpty) {
		return err
	} else if !c.coordinator.IsLocallyEmpty(ctx, options.Prefix) {
		return c.checkEmpty(ctx, bucket, options)
	}
	return ctx.Err()
}
