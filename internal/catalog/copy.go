package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"

	"plenum/internal/checksum"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// maxSelfCopyAttempts bounds how often a copy onto its own key loses to another write.
const maxSelfCopyAttempts = 32

var (
	errSourceReplaced    = errors.New("the source of the copy has been replaced")
	errSelfCopyContended = fmt.Errorf("%w: concurrent writes keep replacing the object", quorum.ErrOverloaded)
)

// CopyObject copies a whole object; source.Select, if set, may only refuse it.
// The copy shares the source's blobs, and keeps its ETag, parts and checksum. A
// different checksum algorithm costs a read of the content, and makes the copy a
// single-part object. A copy onto its own key is one atomic step.
func (c *Catalog) CopyObject(
	ctx context.Context, caller *Caller, bucket, key string, source Source, options CopyOptions,
) (*Object, error) {
	if isSameKey := source.Bucket == bucket && source.Key == key; isSameKey && source.Version.IsZero() {
		return c.copyOntoSource(ctx, caller, source, options)
	} else if isSameKey && source.Version == NullVersion {
		if isVersioned, err := c.IsVersioned(ctx, newQuorumCaller(caller), bucket); err != nil {
			return nil, err
		} else if !isVersioned {
			return c.copyOntoSource(ctx, caller, Source{Bucket: bucket, Key: key, Select: source.Select}, options)
		}
	}
	if err := validateObjectKey(key); err != nil {
		return nil, err
	}
	write, err := c.authorizeWrite(ctx, caller, bucket, newObjectPlan(key, options.Condition.convert()))
	if err != nil {
		return nil, err
	}
	copied, err := c.readCopy(ctx, caller, source, permissionRead, options)
	if err != nil {
		return nil, err
	}
	defer copied.content.buffer.Release()
	copied.object.Key = key
	return c.storeObject(ctx, write, &copied.object, copied.content)
}

// copyOntoSource replaces exactly the write that it has read, or reads again.
func (c *Catalog) copyOntoSource(
	ctx context.Context, caller *Caller, source Source, options CopyOptions,
) (*Object, error) {
	needed, store := permissionSelfCopy, c.storeObject
	if options.isTagChange {
		needed, store = permissionWrite, c.storeDatedObject
	}
	for range maxSelfCopyAttempts {
		copied, err := c.readCopy(ctx, caller, source, needed, options)
		if err != nil {
			return nil, err
		}
		if options.isTagChange && c.getClusterVersion() >= replica.Version5 {
			copied.content.version = copied.source.GetContentVersion()
		}
		condition := &quorum.Condition{Check: func(current *record.Record) error {
			if current.GetWriteVersion() != copied.source.GetWriteVersion() {
				return errSourceReplaced
			}
			return options.Condition.check(current)
		}}
		var object *Object
		write, err := c.beginWrite(ctx, caller, source.Bucket, newObjectPlan(source.Key, condition))
		if err == nil && options.isTagChange && write.isVersioned {
			err = errBucketChanged // This write would add a version.
		} else if err == nil {
			object, err = store(ctx, write, &copied.object, copied.content)
		}
		copied.content.buffer.Release()
		if errors.Is(err, quorum.ErrConflict) && options.Condition.isZero() {
			break
		} else if !errors.Is(err, errSourceReplaced) {
			return object, err
		}
	}
	return nil, errSelfCopyContended
}

// objectCopy is a copy that is ready to be written onto the key of source.
type objectCopy struct {
	source  *record.Record
	object  Object
	content heldContent
}

// readCopy reads source, and applies options other than the condition.
func (c *Catalog) readCopy(
	ctx context.Context, caller *Caller, source Source, needed permission, options CopyOptions,
) (*objectCopy, error) {
	needsDigests := func(object *Object) bool {
		return options.Algorithm != checksum.None && options.Algorithm != object.Checksum.Algorithm
	}
	open := c.openTaggedObject
	if options.Tags != nil {
		open = c.openObject
	}
	checkSource := source.Select
	source.Select = func(object *Object, isUnchunked bool) (Range, error) {
		if checkSource != nil {
			if _, err := checkSource(object, isUnchunked); err != nil {
				return Range{}, err
			}
		}
		if object.Size > record.MaxBodySize && !needsDigests(object) {
			return Range{}, nil
		}
		return Range{Length: object.Size}, nil
	}
	opened, err := open(ctx, newQuorumCaller(caller), source, needed)
	if err != nil {
		return nil, err
	}
	defer opened.close()

	copied := &objectCopy{source: &opened.result.value.Record, object: *opened.object}
	object := &copied.object
	if !options.isTagChange {
		object.uploadID, object.Lock = "", options.Lock
	}
	if options.Headers != nil {
		object.Headers = *options.Headers
	}
	if options.Tags != nil {
		object.Tags = *options.Tags
	}

	digests := newDigester(options.Algorithm)
	content := io.Reader(&opened)
	if needsDigests(object) {
		content = io.TeeReader(content, digests)
	}
	if len(copied.source.Blobs) > 0 {
		copied.content.blobs = copied.source.Blobs
		_, err = io.Copy(io.Discard, content)
	} else {
		copied.content, err = readBody(content, object.Size)
	}
	if needsDigests(object) {
		object.MD5, object.Checksum = digests.getDigests()
		object.Parts, object.PartCount = nil, 0
	}
	return copied, err
}

// CopyPart stores a range of an object as a part; a nil source.Select means all
// of it. A range that is exactly one blob is read for its digests, and shared.
func (c *Catalog) CopyPart(ctx context.Context, caller *Caller, bucket, key, uploadID string, number int, source Source) (*Part, error) {
	write, upload, err := c.authorizePartWrite(ctx, caller, bucket, key, uploadID, number)
	if err != nil {
		return nil, err
	}
	if source.Select == nil {
		source.Select = func(object *Object, _ bool) (Range, error) { return Range{Length: object.Size}, nil }
	}
	opened, err := c.openObject(ctx, newQuorumCaller(caller), source, permissionRead)
	if err != nil {
		return nil, err
	}
	defer opened.close()
	digests := newDigester(upload.Checksum.Algorithm)
	blobs := findBlob(opened.result.value.Blobs, opened.selected)
	if blobs != nil {
		_, err = io.Copy(digests, &opened)
	} else {
		blobs, err = c.uploadContent(ctx, caller, io.TeeReader(&opened, digests), opened.selected.Length)
	}
	if err != nil {
		return nil, err
	}
	part := &Part{Number: number, Size: opened.selected.Length}
	part.MD5, part.Checksum = digests.getDigests()
	return c.storePart(ctx, write, part, blobs)
}

// findBlob returns the one element of blobs that is exactly selected, or nil.
func findBlob(blobs []record.Blob, selected Range) []record.Blob {
	var offset int64
	for _, blob := range blobs {
		if selected == (Range{Offset: offset, Length: blob.Size}) {
			return []record.Blob{blob}
		}
		offset += blob.Size
	}
	return nil
}
