package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// The outcomes of a version, in ascending order of precedence.
const (
	outcomeDeleted   = 1
	outcomeCancelled = 2
)

const (
	// markBits is the width of the mark count in a bucketVersion.
	markBits = 24
	// maxBucketAttempts bounds how often one operation meets a changed bucket.
	maxBucketAttempts = 16
)

var (
	errMarkSuperseded  = errors.New("a concurrent DeleteBucket has a higher mark")
	errBucketContended = fmt.Errorf("%w: the bucket changed %d times during one operation", quorum.ErrOverloaded, maxBucketAttempts)
)

// bucketVersion is the version of a bucket's record, and also its whole state.
//
// The record is never a tombstone, and no clock stamps it. Time is (generation,
// mark count): CreateBucket takes the generation after the one that it read, and
// DeleteBucket marks the bucket with the next mark count. So concurrent creates
// agree on the generation, and a delayed write cannot restore an earlier one.
// Settings and uploads are valid only in the generation that they name.
//
// A marked bucket is live. The mark ends in outcomeDeleted or outcomeCancelled,
// which anyone may write. All three have the same metadata.
type bucketVersion record.Version

func (v bucketVersion) getGeneration() uint64 { return v.Time >> markBits }

func (v bucketVersion) hasOutcome(outcome uint8) bool {
	return record.Version(v) == record.Version(v).WithOutcome(outcome)
}

func (v bucketVersion) isLive() bool { return v.Time != 0 && !v.hasOutcome(outcomeDeleted) }

// isWritable reports whether v is live and no DeleteBucket can act on it without
// writing a higher version first.
func (v bucketVersion) isWritable() bool {
	return v.Time%(1<<markBits) == 0 || v.hasOutcome(outcomeCancelled)
}

type bucketMetadata struct{ created time.Time }

func (b *bucketMetadata) Code(c *wire.Codec) { codeTime(c, &b.created) }

func (c *Catalog) newBucketVersion(logicalTime uint64) record.Version {
	return record.Version{Time: logicalTime, Writer: record.NewWriter(binary.BigEndian.Uint64(c.readRandom(8)), 0)}
}

// resolveMark returns the record for an outcome of mark.
func resolveMark(mark record.Record, outcome uint8) record.Record {
	mark.Version = mark.Version.WithOutcome(outcome)
	return mark
}

// CreateBucket creates a bucket, or writes nothing if it is live. Only the root
// key creates; a key that may write in a live bucket succeeds too, because some
// clients send CreateBucket before each upload.
func (c *Catalog) CreateBucket(ctx context.Context, caller *Caller, bucket string) error {
	if err := ValidateBucketName(bucket); err != nil {
		return err
	}
	write, err := c.beginWrite(ctx, caller, bucket, permissionWrite, nil, nil)
	if !errors.Is(err, ErrNoSuchBucket) {
		return err
	}
	if !c.isRoot(caller) {
		return ErrAccessDenied
	}
	return write.Commit(ctx, nil, newItems(record.Record{
		Key:      bucketSpace + bucket,
		Version:  c.newBucketVersion((write.getGeneration() + 1) << markBits),
		Metadata: encodeMetadata(&bucketMetadata{created: c.getTimestamp()}),
	}))
}

// HeadBucket returns nil if the bucket is live and caller may read or list it.
func (c *Catalog) HeadBucket(ctx context.Context, caller *Caller, bucket string) error {
	_, err := c.readAuthorized(ctx, caller, bucket, permissionHead, "")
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
		name := listed.Key[1:]
		if !bucketVersion(listed.Version).isLive() || pending.accessKey != nil && pending.accessKey.getRight(name) == RightNone {
			continue
		}
		var metadata bucketMetadata
		if err := decodeMetadata(&listed, &metadata); err != nil {
			return nil, err
		}
		buckets = append(buckets, Bucket{Name: name, Created: metadata.created})
	}
	return buckets, nil
}

// DeleteBucket deletes a bucket that has no objects, with its settings and
// uploads. A concurrent write may keep or restore the bucket, and is never lost.
func (c *Catalog) DeleteBucket(ctx context.Context, caller *Caller, bucket string) error {
	for range maxBucketAttempts {
		if err := c.markAndDelete(ctx, caller, bucket); !errors.Is(err, errMarkSuperseded) {
			return err
		}
	}
	return errBucketContended
}

// markAndDelete is one attempt of DeleteBucket.
func (c *Catalog) markAndDelete(ctx context.Context, caller *Caller, bucket string) error {
	write, err := c.beginWrite(ctx, caller, bucket, permissionConfigure, nil, nil)
	if err != nil {
		return err
	}
	// This check keeps a hopeless request from disturbing writes in progress.
	if err := c.checkEmpty(ctx, bucket, nil); err != nil {
		return err
	}
	if err := write.renew(ctx); err != nil {
		return err
	}
	mark := *write.bucket
	mark.Version = c.newBucketVersion(mark.Version.Time + 1)
	if err := write.Commit(ctx, nil, newItems(mark)); err != nil {
		return err
	}
	// A replica that holds the mark refuses writes that began before it, so a
	// majority of such replicas shows every write that can be acknowledged.
	guard := mark.KeyVersion()
	if err := c.checkEmpty(ctx, bucket, &guard); err != nil {
		return err // The mark stays until the next write cancels it.
	}
	if err := write.Commit(ctx, nil, newItems(resolveMark(mark, outcomeDeleted))); err != nil {
		return err
	}
	values, err := c.readRecords(ctx, mark.Key)
	if err != nil {
		return err
	}
	switch current := bucketVersion(values[0].Version); {
	case !current.isLive() || current.getGeneration() != write.getGeneration():
		return nil
	case current.hasOutcome(outcomeCancelled):
		return ErrBucketNotEmpty
	default:
		return errMarkSuperseded
	}
}

func (c *Catalog) checkEmpty(ctx context.Context, bucket string, guard *record.KeyVersion) error {
	prefix := getObjectKey(bucket, "")
	page, err := c.coordinator.List(ctx, quorum.ConsistencyQuorum, quorum.ListOptions{Prefix: prefix, Limit: 1, Guard: guard})
	if err == nil && len(page.Records) > 0 {
		return ErrBucketNotEmpty
	}
	return err
}

// commitObject writes an object's item so that no DeleteBucket can hide it.
//
// After a refusal the item may be stored on some replicas, from where it would
// spread. So the write goes on, with the same version, even if the bucket has
// been deleted meanwhile: cancelling the mark restores the bucket.
func (w *authorizedWrite) commitObject(ctx context.Context, item replica.Item) error {
	items := []replica.Item{item}
	bucket, bucketWrite := *w.bucket, w.Write
	for range maxBucketAttempts {
		if !bucketVersion(bucket.Version).isWritable() {
			bucket = resolveMark(bucket, outcomeCancelled)
			if err := bucketWrite.Commit(ctx, nil, newItems(bucket)); err != nil {
				return err
			}
		}
		guard := bucket.KeyVersion()
		err := w.Commit(ctx, &guard, items)
		if !errors.Is(err, quorum.ErrGuardOutdated) {
			return err
		}
		if bucketWrite, err = w.coordinator.BeginWrite(ctx, nil, []string{bucket.Key}); err != nil {
			return err
		}
		bucket = bucketWrite.Values[0].Record
	}
	return errBucketContended
}
