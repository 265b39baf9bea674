package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

const (
	deferredExpiryInterval = 10 * time.Second
	// maxDeferredFailures bounds the work of one interval when many keys stay undecided.
	maxDeferredFailures = 100
)

var errUndecided = errors.New("damage hides its newest version, or writes keep replacing it")

// deleteExpired deletes objects that rules have expired, and returns the keys that must be judged again. bucket is from readVersionedBucket.
func (c *Catalog) deleteExpired(ctx context.Context, rules *lifecycle, bucket bucketState, expired []record.Record) ([]string, error) {
	if len(expired) == 0 {
		return nil, nil
	}
	deletedCount, undecidedKeys, err := c.deleteWithIntent(ctx, rules, bucket, expired)
	c.expiredCount.Add(uint64(deletedCount))
	if err != nil || deletedCount+len(undecidedKeys) == len(expired) {
		return undecidedKeys, err
	}
	// Some objects have been replaced. After a change of tags, or under a rule with a date, they have expired all the same.
	isSelected := map[string]bool{}
	for index := range expired {
		isSelected[expired[index].Key] = true
	}
	for _, key := range undecidedKeys {
		delete(isSelected, key)
	}
	for records, err := range c.scanPages(ctx, new(Caller), quorum.ConsistencyQuorum, getObjectKey(rules.getScope(), ""), expired[0].Key) {
		if err != nil {
			return nil, err
		}
		for _, remaining := range records {
			if remaining.Key > expired[len(expired)-1].Key {
				return undecidedKeys, nil
			} else if isSelected[remaining.Key] {
				undecidedKeys = append(undecidedKeys, remaining.Key)
			}
		}
	}
	return undecidedKeys, nil
}

// deferExpiry stores a record in deferredSpace for each of objectKeys, so that a pass can continue past them.
func (c *Catalog) deferExpiry(ctx context.Context, objectKeys []string) error {
	if len(objectKeys) == 0 {
		return nil
	}
	records := make([]record.Record, len(objectKeys))
	for index, objectKey := range objectKeys {
		records[index] = record.Record{Key: deferredSpace + objectKey[1:], Metadata: []byte{metadataFormat}}
	}
	return c.writeRecords(ctx, new(Caller), records...)
}

// deferredExpirer retries the keys in deferredSpace, and reports those that remain. Every node runs one.
type deferredExpirer struct {
	*Catalog
	// start is the record key at which the next call of retryKeys starts.
	start string
}

func (d *deferredExpirer) retryKeys(ctx context.Context) error {
	isWholeScan, failureCount := d.start == "", 0
	for records, err := range d.scanPages(ctx, new(Caller), quorum.ConsistencyQuorum, deferredSpace, d.start) {
		if err != nil {
			return err
		}
		// The rules must be at least as new as those under which the keys were deferred.
		if err := d.refreshLifecycles(ctx); err != nil {
			return err
		}
		for _, deferred := range records {
			d.start = getNextKey(deferred.Key)
			if err := d.retryKey(ctx, deferred); err != nil {
				scope, key := splitObjectKey(deferred.Key)
				cause := fmt.Sprintf("The expired key %q in bucket %s remains: %v.", key, GetBucketName(scope), err)
				d.deferredExpiryFailure.Store(&cause)
				failureCount++
			}
			if failureCount == maxDeferredFailures {
				return nil
			}
		}
	}
	d.start = ""
	if isWholeScan && failureCount == 0 {
		d.deferredExpiryFailure.Store(nil)
	}
	return nil
}

// retryKey deletes the object of deferred if that is still expired, and then deferred itself.
func (d *deferredExpirer) retryKey(ctx context.Context, deferred record.Record) error {
	scope, key := splitObjectKey(deferred.Key)
	if err := d.expireObject(ctx, d.getLifecycles()[scope], getObjectKey(scope, key)); err != nil {
		return err
	}
	return d.deleteVersions(ctx, new(Caller), deferred)
}

// expireObject deletes the object at objectKey if it exists and rules, which may be nil, have expired it.
func (c *Catalog) expireObject(ctx context.Context, rules *lifecycle, objectKey string) error {
	// Unlike a read, a listing returns a damaged object.
	page, err := c.coordinator.List(ctx, quorum.ConsistencyQuorum, quorum.ListOptions{Prefix: objectKey, Limit: 1})
	if err != nil || len(page.Records) == 0 || page.Records[0].Key != objectKey {
		return err
	}
	_, object, err := DecodeObject(&page.Records[0])
	if err != nil {
		return err
	}
	now, err := c.coordinator.ReadWallTime(ctx)
	if err != nil || !rules.getObjectExpiration(object).isDue(now) {
		return err
	}
	bucket, err := c.readVersionedBucket(ctx, rules.getScope())
	if err != nil {
		return err
	}
	undecidedKeys, err := c.deleteExpired(ctx, rules, bucket, page.Records)
	if len(undecidedKeys) > 0 {
		return errUndecided
	}
	return err
}
