package catalog

import (
	"context"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// tagMetadata overrides the tags of one version of an object. It is a separate
// record, because rewriting the object could undo a concurrent PUT or DELETE.
// The version is in its key, so a delayed SetTags cannot replace the tags of a
// later version either.
type tagMetadata []Pair

func (t *tagMetadata) Code(c *wire.Codec) { wire.SliceFunc(c, (*[]Pair)(t), codePair) }

// GetTags returns the current tags of an object. A bucket policy does not grant it.
func (c *Catalog) GetTags(ctx context.Context, caller *Caller, bucket, key string) ([]Pair, error) {
	result, err := c.readObject(ctx, caller, bucket, key, permissionInspect)
	if err != nil {
		return nil, err
	}
	return c.readTags(ctx, caller, result)
}

// readTags returns the tags of the live object in result.
func (c *Catalog) readTags(ctx context.Context, caller *Caller, result *readResult) (tags []Pair, err error) {
	values := make([]quorum.Value, 1)
	if err := c.readValues(ctx, caller, result.consistency, []string{getTagKey(result.value.Key, result.value.Version)}, values); err != nil {
		return nil, err
	}
	if values[0].IsLive() {
		err := decodeMetadata(&values[0].Record, (*tagMetadata)(&tags))
		return tags, err
	}
	_, object, err := DecodeObject(&result.value.Record)
	return object.Tags, err
}

// SetTags replaces the tags of the current version of an object.
func (c *Catalog) SetTags(ctx context.Context, caller *Caller, bucket, key string, tags []Pair) error {
	result, err := c.readObject(ctx, newQuorumCaller(caller), bucket, key, permissionWrite)
	if err != nil {
		return err
	}
	return c.writeRecord(ctx, record.Record{Key: getTagKey(result.value.Key, result.value.Version), Metadata: encodeMetadata((*tagMetadata)(&tags))})
}
