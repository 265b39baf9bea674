package catalog

import (
	"context"
	"errors"
	"fmt"

	"plenum/internal/quorum"
)

// CheckObjectExists returns nil if caller may write the key of source and that has the object. It changes nothing.
func (c *Catalog) CheckObjectExists(ctx context.Context, caller *Caller, source Source) error {
	_, err := c.readObject(ctx, newQuorumCaller(caller), source, permissionWrite)
	return err
}

// CheckBucketExists returns ErrInvalidRequest unless bucket is live. The caller must have authenticated an administrator.
func (c *Catalog) CheckBucketExists(ctx context.Context, bucket string) error {
	if err := ValidateBucketName(bucket); err != nil {
		return err
	}
	pending := c.newAuthorization(bucket, quorum.ConsistencyQuorum)
	_, err := c.readAndDecide(ctx, new(Caller), &pending, nil)
	if errors.Is(err, ErrNoSuchBucket) {
		return fmt.Errorf("%w: bucket %q does not exist", ErrInvalidRequest, bucket)
	}
	return err
}
