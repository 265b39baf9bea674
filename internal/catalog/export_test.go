package catalog

import (
	"context"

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
	result, err := c.readObject(ctx, caller, bucket, key, permissionWrite)
	if err != nil {
		return err
	}
	return c.writeRecords(ctx, caller, record.Record{Key: getTagKey(&result.value.Record), Metadata: encodeMetadata((*tagMetadata)(&tags))})
}

// SweepParts runs that step of the sweeper once.
func (c *Catalog) SweepParts(ctx context.Context) error {
	return (&sweeper{Catalog: c}).sweepParts(ctx)
}

// GetKnownVersion returns the version of the record that getKnown has for key.
func (c *Catalog) GetKnownVersion(key string) record.Version { return c.getKnown(key).Version }
