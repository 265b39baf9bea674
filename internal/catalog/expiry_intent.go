package catalog

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/wire"
)

const (
	intentIDSize = 16
	// maxParallelBarriers bounds the objects that one call of cancelDeletes reproposes at once.
	maxParallelBarriers = 64
)

// expiryIntent describes a batch of deletes whose outcome may be unknown. It is committed before the batch
// reads the rules, and a change of the rules lists the intents after its own commit. So either the batch
// sees the new rules and sends nothing, or the change sees the intent and cancels the batch.
type expiryIntent struct {
	rulesVersion record.Version
	// The batch deletes only records from firstKey to lastKey with a write version up to maxWriteVersion. In a
	// versioned bucket, it may change any key in that range.
	firstKey, lastKey string
	maxWriteVersion   record.Version
}

func (i *expiryIntent) Code(c *wire.Codec) {
	i.rulesVersion.Code(c)
	c.String(&i.firstKey)
	c.String(&i.lastKey)
	i.maxWriteVersion.Code(c)
}

func getIntentPrefix(scope string) string { return intentSpace + scope + "/" }

// deleteWithIntent is quorum.Coordinator.DeleteUnchanged for expired, which is in key order.
func (c *Catalog) deleteWithIntent(
	ctx context.Context, rules *lifecycle, bucket bucketState, expired []record.Record,
) (deletedCount int, undecidedKeys []string, err error) {
	intent := expiryIntent{firstKey: expired[0].Key, lastKey: expired[len(expired)-1].Key}
	for index := range expired {
		intent.maxWriteVersion = intent.maxWriteVersion.Max(expired[index].GetWriteVersion())
	}
	err = c.runWithIntent(ctx, rules, intent, func() (err error) {
		if bucket.isVersioned() {
			deletedCount, undecidedKeys, err = c.markExpired(ctx, rules, bucket, expired)
		} else {
			deletedCount, undecidedKeys, err = c.coordinator.DeleteUnchanged(ctx, rules.source, describeUnversioned(getBucketKey(intent.firstKey)), expired)
		}
		return err
	})
	return deletedCount, undecidedKeys, err
}

// runWithIntent stores intent for rules while runBatch runs. The intent remains after an error.
func (c *Catalog) runWithIntent(ctx context.Context, rules *lifecycle, intent expiryIntent, runBatch func() error) error {
	intent.rulesVersion = rules.source.Version
	key := getIntentPrefix(rules.getScope()) + hex.EncodeToString(c.readRandom(intentIDSize))
	c.activeIntents.Store(key, nil)
	defer c.activeIntents.Delete(key)
	if err := c.writeRecords(ctx, new(Caller), record.Record{Key: key, Metadata: encodeMetadata(&intent)}); err != nil {
		return err
	}
	if err := runBatch(); err != nil {
		return err
	}
	_ = c.writeRecords(ctx, new(Caller), record.Record{Key: key, Tombstone: true}) // sweepAll repeats it.
	return nil
}

// cancelIntents cancels and removes each intent under prefix whose batch can prepare no further delete: its rules have
// been replaced, or it belongs to this member and has ended. Its deletes have then taken effect, or never will.
// It does the same for every abortIntent.
func (c *Catalog) cancelIntents(ctx context.Context, prefix string) error {
	listed, err := c.listAll(ctx, new(Caller), quorum.ConsistencyQuorum, prefix)
	if err != nil {
		return err
	}
	var failure error
	for _, source := range listed {
		if err := c.cancelIntent(ctx, &source); err != nil && failure == nil {
			failure = fmt.Errorf("cancel the unfinished deletes of a lifecycle rule: %w", err)
		}
	}
	return failure
}

func (c *Catalog) cancelIntent(ctx context.Context, source *record.Record) error {
	if isAbortIntent(source.Key) {
		return c.cancelAbortIntent(ctx, source)
	}
	var intent expiryIntent
	if err := decodeMetadata(source, &intent); err != nil {
		return err
	}
	scope, _ := splitObjectKey(source.Key)
	_, isActive := c.activeIntents.Load(source.Key)
	values, err := c.readRecords(ctx, source.Key, lifecycleSpace+scope)
	if err != nil || !values[0].IsLive() {
		return err
	}
	if (isActive || !c.coordinator.IsOwnVersion(source.Version)) && values[1].Version == intent.rulesVersion {
		return nil
	}
	// A batch can take longer than a client's timeout. It therefore outlasts ctx, and a retry waits for it.
	result := c.intentCancellations.DoChan(source.Key, func() (any, error) {
		ctx := context.WithoutCancel(ctx)
		if err := c.cancelDeletes(ctx, scope, &intent); err != nil {
			return nil, err
		}
		return nil, c.deleteVersions(ctx, new(Caller), *source)
	})
	select {
	case finished := <-result:
		return finished.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// cancelDeletes commits each remaining object of intent at a version above that of any tombstone in flight.
func (c *Catalog) cancelDeletes(ctx context.Context, scope string, intent *expiryIntent) (err error) {
	barriers, ctx := errgroup.WithContext(ctx)
	barriers.SetLimit(maxParallelBarriers)
	defer func() { err = cmp.Or(barriers.Wait(), err) }()
	startBarrier := func(key string) {
		barriers.Go(func() error {
			_, err := c.coordinator.ReadWithBarrier(ctx, key, nil)
			if errors.Is(err, quorum.ErrDamaged) {
				return nil // No node has content to repropose.
			}
			return err
		})
	}
	if bucket, err := c.readVersionedBucket(ctx, scope); err != nil {
		return err
	} else if bucket.isVersioned() {
		keys, err := c.listVersionedKeys(ctx, scope, intent)
		for _, key := range keys {
			startBarrier(key)
		}
		return err
	}
	for records, err := range c.scanPages(ctx, new(Caller), quorum.ConsistencyQuorum, getObjectKey(scope, ""), intent.firstKey) {
		if err != nil {
			return err
		}
		for _, object := range records {
			if object.Key > intent.lastKey || ctx.Err() != nil {
				return ctx.Err()
			} else if intent.maxWriteVersion.Less(object.GetWriteVersion()) {
				continue
			}
			startBarrier(object.Key)
		}
	}
	return nil
}
