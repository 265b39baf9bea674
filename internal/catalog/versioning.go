package catalog

import (
	"context"
	"errors"
	"fmt"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// versioningState is part of the disk format. Within a generation it only rises.
type versioningState uint8

const (
	versioningOff versioningState = iota
	// versioningStarted admits no write of an object. Whoever finds it committed has also seen the clock of every unversioned
	// write, so the version of the bucket's next record exceeds them all.
	versioningStarted
	versioningOn
)

// errVersioningDuringUpgrade can be retried, because a node with a new disk has yet to learn the cluster version.
var errVersioningDuringUpgrade = fmt.Errorf("%w: versioning is available once all nodes have been upgraded; see plenum status", quorum.ErrNoQuorum)

func (s bucketState) isVersioned() bool { return s.versioning != versioningOff }

// describeUnversioned returns what makes an unversioned write in bucket stop once that is versioned.
func describeUnversioned(bucketKey string) quorum.UnversionedBucket {
	return quorum.UnversionedBucket{Key: bucketKey, IsVersioned: isVersionedBucket}
}

func isVersionedBucket(source *record.Record) bool {
	state, _ := decodeBucket(source) // The authorization has reported the error.
	return state.isVersioned()
}

// guessVersioning reports whether the newest record of bucket that this process has seen is versioned.
func (c *Catalog) guessVersioning(bucketKey string) bool {
	known := c.getKnown(bucketKey)
	return known != nil && isVersionedBucket(known)
}

// IsVersioned reports whether bucket keeps versions. It needs the rights of HeadBucket.
func (c *Catalog) IsVersioned(ctx context.Context, caller *Caller, bucket string) (bool, error) {
	result, err := c.readAuthorized(ctx, caller, bucket, permissionHead, nil)
	return err == nil && result.bucket.isVersioned(), err
}

// EnableVersioning makes every write in bucket that starts after its return keep the version that it replaces.
func (c *Catalog) EnableVersioning(ctx context.Context, caller *Caller, bucket string) error {
	return retryWhileBucketChanges(func() error {
		result, err := c.readAuthorized(ctx, newQuorumCaller(caller), bucket, permissionConfigure, nil)
		if err != nil {
			return err
		}
		state := result.bucket
		switch {
		case state.versioning == versioningOn && state.phase == phaseActive:
			return nil
		case c.getClusterVersion() < replica.Version5:
			return errVersioningDuringUpgrade
		case state.versioning == versioningOff:
			if err := c.mergeTagRecords(ctx, caller, bucket, result.scope); err != nil {
				return err
			}
		case state.versioning == versioningStarted: // Any write would finish it too.
			return c.advanceVersioning(ctx, new(Caller), bucket, state)
		}
		return c.advanceVersioning(ctx, caller, bucket, state)
	})
}

// advanceVersioning commits the next versioningState after a quorum read has returned current. It returns errBucketChanged on success.
func (c *Catalog) advanceVersioning(ctx context.Context, caller *Caller, bucket string, current bucketState) error {
	next := current.withPhase(phaseActive)
	next.versioning = min(current.versioning+1, versioningOn)
	if err := c.changeBucket(ctx, caller, bucket, current, next); err != nil {
		return err
	}
	return errBucketChanged
}

// mergeTagRecords moves the tags that disk format 1 stored apart into their objects, since they would not follow a version.
func (c *Catalog) mergeTagRecords(ctx context.Context, caller *Caller, bucket, scope string) error {
	for records, err := range c.scanPages(ctx, new(Caller), quorum.ConsistencyQuorum, tagSpace+scope+"/", "") {
		if err != nil {
			return err
		}
		for _, listed := range records {
			objectKey, _ := splitChildKey(objectSpace, listed.Key)
			_, key := splitObjectKey(objectKey)
			_, err := c.copyOntoSource(ctx, caller, Source{Bucket: bucket, Key: key}, CopyOptions{isTagChange: true})
			if err != nil && !errors.Is(err, ErrNoSuchKey) {
				return err
			}
			if err := c.deleteVersions(ctx, new(Caller), listed); err != nil {
				return err
			}
		}
	}
	return nil
}

// readForVersionChange authorizes a write that may follow in a versioned bucket, whose state is then versioningOn.
func (c *Catalog) readForVersionChange(ctx context.Context, caller *Caller, bucket string, needed permission) (result *readResult, err error) {
	err = retryWhileBucketChanges(func() (err error) {
		result, err = c.readAuthorized(ctx, newQuorumCaller(caller), bucket, needed, nil)
		if err == nil && result.bucket.versioning == versioningStarted {
			return c.advanceVersioning(ctx, new(Caller), bucket, result.bucket)
		}
		return err
	})
	return result, err
}

// checkRight returns nil if the caller's own rights meet needed, which has one right. It follows an authorization, which has checked for a revocation.
func (c *Catalog) checkRight(ctx context.Context, caller *Caller, bucket string, needed permission) error {
	right, _, err := c.getRight(ctx, newQuorumCaller(caller), bucket, &needed)
	if err != nil || needed.isMetBy(right) {
		return err
	}
	return fmt.Errorf("%w: this request needs an access key with the right %s", ErrAccessDenied, RightNames[needed.anyOf])
}
