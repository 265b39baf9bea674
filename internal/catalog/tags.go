package catalog

import (
	"context"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// tagMetadata overrides the tags of one write of an object. Only disk format 1 has such
// records: SetTags now rewrites the object.
type tagMetadata []Pair

func (t *tagMetadata) Code(c *wire.Codec) { wire.SliceFunc(c, (*[]Pair)(t), codePair) }

// getTagKey returns the key of the tag record of the object in source.
func getTagKey(source *record.Record) string {
	return getChildKey(tagSpace, source.Key, source.GetWriteVersion().String())
}

// decodeTags replaces the tags of object with those of a live tag record.
func decodeTags(source *record.Record, object *Object) error {
	object.Tags = nil
	return decodeMetadata(source, (*tagMetadata)(&object.Tags))
}

// GetTags returns the current tags of an object. A bucket policy does not grant it.
func (c *Catalog) GetTags(ctx context.Context, caller *Caller, bucket, key string) ([]Pair, error) {
	object, err := c.GetTaggedVersion(ctx, caller, Source{Bucket: bucket, Key: key})
	if err != nil {
		return nil, err
	}
	return object.Tags, nil
}

// GetTaggedVersion is GetTags for any version, and returns that with its tags.
func (c *Catalog) GetTaggedVersion(ctx context.Context, caller *Caller, source Source) (*Object, error) {
	opened, err := c.openTaggedObject(ctx, caller, source, permissionReadTags)
	return opened.object, err
}

// openTaggedObject is openObject with the current tags in the object.
func (c *Catalog) openTaggedObject(ctx context.Context, caller *Caller, source Source, needed permission) (openedObject, error) {
	opened, err := c.openObject(ctx, caller, source, needed)
	if err != nil {
		return opened, err
	}
	isLoaded, err := c.loadTags(ctx, caller, &opened)
	if isLoaded && err == nil {
		return opened, nil
	}
	opened.close()
	if err != nil {
		return openedObject{}, err
	}
	// The object has become current during this call, so it has no tag record.
	return c.openObject(ctx, caller, source, needed)
}

// loadTags updates the tags of opened. It reports false if they are unknown,
// because the object has been replaced and its tag record may have been swept.
func (c *Catalog) loadTags(ctx context.Context, caller *Caller, opened *openedObject) (isLoaded bool, err error) {
	if opened.result.isPublic {
		opened.object.Tags = nil // A bucket policy does not grant access to tags.
		return true, nil
	} else if opened.result.bucket.isVersioned() {
		return true, nil // See mergeTagRecords.
	}
	value, consistency, values := opened.result.value, opened.result.consistency, make([]quorum.Value, 1)
	tagKey := getTagKey(&value.Record)
	if err := c.readValues(ctx, caller, consistency, []string{tagKey}, values); err != nil {
		return false, err
	}
	if values[0].IsLive() {
		return true, decodeTags(&values[0].Record, opened.object)
	}
	// One read of both keys would not do: it does not order them.
	values = make([]quorum.Value, 1)
	err = c.readValues(ctx, caller, consistency, []string{value.Key}, values)
	return values[0].GetWriteVersion() == value.GetWriteVersion(), err
}

// SetTags replaces the tags of an object, and keeps its time. It is a copy onto the object's
// own key, so that a GET knows the tags without a further read. source.Select checks the object and chooses its range.
func (c *Catalog) SetTags(ctx context.Context, caller *Caller, source Source, tags []Pair) error {
	_, err := c.SetVersionTags(ctx, caller, source, tags)
	return err
}

// SetVersionTags is SetTags, and returns the version, which keeps its ID.
func (c *Catalog) SetVersionTags(ctx context.Context, caller *Caller, source Source, tags []Pair) (object *Object, err error) {
	if err := validateObjectKey(source.Key); err != nil {
		return nil, err
	}
	err = retryWhileBucketChanges(func() (err error) {
		if c.guessVersioning(bucketSpace+source.Bucket) || !source.Version.IsZero() {
			result, err := c.readForVersionChange(ctx, caller, source.Bucket, permissionWrite.on(source.Key))
			switch {
			case err != nil:
				return err
			case result.bucket.isVersioned():
				object, err = c.changeVersionTags(ctx, caller, source, result, tags)
				return err
			case !source.Version.version.IsZero():
				return ErrNoSuchVersion
			}
		}
		current := Source{Bucket: source.Bucket, Key: source.Key, Select: source.Select}
		object, err = c.copyOntoSource(ctx, caller, current, CopyOptions{Tags: &tags, isTagChange: true})
		return err
	})
	return object, err
}

func (c *Catalog) changeVersionTags(ctx context.Context, caller *Caller, source Source, result *readResult, tags []Pair) (*Object, error) {
	return c.modifyVersion(ctx, caller, source, result, func(ctx context.Context, object *Object, isCurrent bool) error {
		if object.Tags = tags; isCurrent {
			return nil
		}
		return c.checkRight(ctx, caller, source.Bucket, permissionReadVersion.on(source.Key))
	})
}
