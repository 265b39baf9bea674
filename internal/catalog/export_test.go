package catalog

import (
	"context"
	"fmt"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// SetUnverifiedLifecycle stores rules as release 0.2.0 did.
func (c *Catalog) SetUnverifiedLifecycle(ctx context.Context, caller *Caller, bucket string, rules []LifecycleRule) error {
	_, err := c.writeSetting(ctx, caller, bucket, lifecycleSpace, wire.Append(nil, (*lifecyclePayload)(&rules)))
	return err
}

// SetFormatOneTags changes the tags of an object as release 0.1.0 did, in a record of their own.
func (c *Catalog) SetFormatOneTags(ctx context.Context, caller *Caller, bucket, key string, tags []Pair) error {
	result, err := c.readObject(ctx, caller, Source{Bucket: bucket, Key: key}, permissionWrite)
	if err != nil {
		return err
	}
	return c.writeRecords(ctx, caller, record.Record{Key: getTagKey(&result.value.Record), Metadata: encodeMetadata((*tagMetadata)(&tags))})
}

// CreateUnmarkedUpload starts an upload as the releases up to commit 993034b did.
func (c *Catalog) CreateUnmarkedUpload(ctx context.Context, bucket, key string) (*Upload, error) {
	upload := &uploadState{Upload: Upload{Key: key, ID: fmt.Sprintf("%016x%x", time.Now().UnixMicro(), c.readRandom(16))}, generation: 1}
	return &upload.Upload, c.writeRecords(ctx, new(Caller), record.Record{Key: getUploadKey(bucket, key, upload.ID), Metadata: encodeMetadata(upload)})
}

// StoreUnmarkedCompletion is a completion of commit 4560ac0 that ends before it closes the upload.
func (c *Catalog) StoreUnmarkedCompletion(ctx context.Context, bucket string, upload *Upload, completion Completion) error {
	uploadKey := getUploadKey(bucket, upload.Key, upload.ID)
	parts, err := c.listAll(ctx, new(Caller), quorum.ConsistencyQuorum, getPartPrefix(uploadKey))
	if err != nil {
		return err
	}
	object, blobs, err := assembleObject(&uploadState{Upload: *upload}, uploadKey, parts, &completion)
	if err != nil {
		return err
	}
	item := NewObjectItem(bucket, object, nil)
	item.Blobs = blobs
	return c.writeRecords(ctx, new(Caller), item.Record)
}

// SweepParts runs that step of the sweeper once.
func (c *Catalog) SweepParts(ctx context.Context) error {
	return (&sweeper{Catalog: c}).sweepParts(ctx)
}

// GetKnownVersion returns the version of the record that getKnown has for key.
func (c *Catalog) GetKnownVersion(key string) record.Version { return c.getKnown(key).Version }

// SetClusterVersion makes c behave as during a rolling upgrade.
func (c *Catalog) SetClusterVersion(version int) { c.getClusterVersion = func() int { return version } }
