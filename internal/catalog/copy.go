package catalog

import (
	"context"
	"io"

	"plenum/internal/checksum"
	"plenum/internal/record"
)

// CopyObject copies a whole object; source.Select, if set, may only refuse it.
// The copy shares the source's blobs, and keeps its ETag, parts and checksum. A
// different checksum algorithm costs a read of the content, and makes the copy a
// single-part object.
func (c *Catalog) CopyObject(ctx context.Context, caller *Caller, bucket, key string, source Source, options CopyOptions) (*Object, error) {
	write, err := c.beginObjectWrite(ctx, caller, bucket, key)
	if err != nil {
		return nil, err
	}
	needsDigests := func(object *Object) bool {
		return options.Algorithm != checksum.None && options.Algorithm != object.Checksum.Algorithm
	}
	open := c.openTaggedObject
	if options.Tags != nil {
		open = c.openObject
	}
	opened, err := open(ctx, newQuorumCaller(caller), Source{Bucket: source.Bucket, Key: source.Key, Select: func(object *Object, isUnchunked bool) (Range, error) {
		if source.Select != nil {
			if _, err := source.Select(object, isUnchunked); err != nil {
				return Range{}, err
			}
		}
		if object.Size > record.MaxBodySize && !needsDigests(object) {
			return Range{}, nil
		}
		return Range{Length: object.Size}, nil
	}}, permissionRead)
	if err != nil {
		return nil, err
	}
	defer opened.close()

	object := *opened.object
	object.Key = key
	if options.Headers != nil {
		object.Headers = *options.Headers
	}
	if options.Tags != nil {
		object.Tags = *options.Tags
	}

	digests := newDigester(options.Algorithm)
	content := io.Reader(&opened)
	if needsDigests(&object) {
		content = io.TeeReader(content, digests)
	}
	var body []byte
	blobs := opened.result.value.Blobs
	if len(blobs) > 0 {
		_, err = io.Copy(io.Discard, content)
	} else {
		body, err = readBody(content, object.Size)
	}
	if err != nil {
		return nil, err
	}
	if needsDigests(&object) {
		object.MD5, object.Checksum = digests.getDigests()
		object.Parts, object.PartCount = nil, 0
	}
	return c.storeObject(ctx, write, &object, body, blobs)
}

// CopyPart stores a range of an object as a part; a nil source.Select means all
// of it. A range that is exactly one blob is read for its digests, and shared.
func (c *Catalog) CopyPart(ctx context.Context, caller *Caller, bucket, key, uploadID string, number int, source Source) (*Part, error) {
	write, upload, err := c.beginPartWrite(ctx, caller, bucket, key, uploadID, number)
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
		blobs, err = c.uploadContent(ctx, io.TeeReader(&opened, digests), opened.selected.Length)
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
