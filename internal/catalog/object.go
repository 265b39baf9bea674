package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

// maxReadAttempts bounds how often one read loses its body or tags to an overwrite.
const maxReadAttempts = 8

var errObjectContended = fmt.Errorf("%w: the object was replaced during %d attempts to read it", quorum.ErrOverloaded, maxReadAttempts)

// GetObject returns an object and the bytes that selectRange chooses. The body is
// nil if selectRange is nil or chooses none; otherwise the caller must close it.
func (c *Catalog) GetObject(ctx context.Context, caller *Caller, bucket, key string, selectRange Selector) (*Object, *quorum.Body, error) {
	return c.GetVersion(ctx, caller, Source{Bucket: bucket, Key: key, Select: selectRange})
}

// GetVersion is GetObject for any version.
func (c *Catalog) GetVersion(ctx context.Context, caller *Caller, source Source) (*Object, *quorum.Body, error) {
	opened, err := c.openObject(ctx, caller, source, permissionRead)
	if opened.body != nil && !opened.result.value.IsScanRange(opened.selected.Length) {
		c.coordinator.GetScheduler().ObserveRead()
	}
	if err == nil {
		if opened.result.value.Key[0] == record.ObjectKeySpace {
			opened.object.Expiration = c.getLifecycles()[opened.result.scope].getObjectExpiration(opened.object)
		}
		if opened.result.isPublic {
			opened.object.Tags = nil // A bucket policy does not grant access to tags.
		}
	}
	return opened.object, opened.body, err
}

// readObject authorizes an operation on an object, which must be live.
func (c *Catalog) readObject(ctx context.Context, caller *Caller, source Source, needed permission) (*readResult, error) {
	if err := validateObjectKey(source.Key); err != nil {
		return nil, err
	} else if !source.Version.IsZero() {
		return c.readVersion(ctx, caller, source, needed)
	}
	var absence absenceAnswer
	for range maxReadAttempts {
		result, err := c.readCurrent(ctx, caller, source, needed)
		switch {
		case err != nil:
			return nil, err
		case result.value.IsLive():
			return result, c.confirmObjects(ctx, caller, source.Bucket, result)
		case absence.needsConfirmation && absence.writeVersion == result.value.GetWriteVersion():
			return nil, absence.err
		}
		if absence = c.explainAbsence(ctx, caller, result); !absence.needsConfirmation {
			return nil, absence.err
		}
	}
	return nil, errObjectContended
}

// openedObject is one version of an object with a selected range of its content.
type openedObject struct {
	object   *Object
	result   *readResult
	selected Range
	body     *quorum.Body // Nil if selected is empty.
}

// openObject sets the object also if source.Select fails.
func (c *Catalog) openObject(ctx context.Context, caller *Caller, source Source, needed permission) (opened openedObject, err error) {
	for attempt := range maxReadAttempts {
		opened = openedObject{result: opened.result}
		// The first repetition is an ordinary read, which writes nothing.
		if attempt < 2 || !source.Version.IsZero() || c.coordinator.ReadNewer(ctx, opened.result.value) != nil ||
			opened.result.value.Tombstone && opened.result.value.IsVersionedWrite() { // Only readObject finds the marker.
			if opened.result, err = c.readObject(ctx, caller, source, needed); err != nil {
				return opened, err
			}
		} else if opened.result.value.IsLive() {
			if err := c.confirmObjects(ctx, caller, source.Bucket, opened.result); err != nil {
				return opened, err
			}
		}
		value := opened.result.value
		if !value.IsLive() {
			return opened, ErrNoSuchKey
		}
		_, opened.object, err = DecodeObject(&value.Record)
		if opened.object.VersionID.isSet = opened.result.bucket.isVersioned() || value.IsVersionedWrite(); err != nil || source.Select == nil {
			return opened, err
		}
		caller.ContentVersion = value.GetContentVersion()
		if opened.selected, err = source.Select(opened.object, c.coordinator.IsUnchunked(value)); err != nil || opened.selected.Length == 0 {
			return opened, err
		}
		offset, length := opened.selected.Offset, opened.selected.Length
		if offset < 0 || length < 0 || length > value.Size-offset {
			return opened, fmt.Errorf("%w: %d bytes at offset %d are outside an object of %d bytes", ErrInvalidRequest, length, offset, value.Size)
		}
		if value.IsScanRange(length) {
			ctx = caller.labelContext(ctx)
		}
		if opened.body, err = c.coordinator.OpenBody(ctx, value, offset, length); !errors.Is(err, quorum.ErrBodyGone) {
			return opened, err
		}
	}
	return opened, errObjectContended
}

// Read reads the selected range.
func (o *openedObject) Read(buffer []byte) (int, error) {
	if o.body == nil {
		return 0, io.EOF
	}
	return o.body.Read(buffer)
}

func (o *openedObject) close() {
	if o.body != nil {
		o.body.Close()
	}
}

// PutObject stores content under key. It reads no content before it has
// authorized the caller, nor if condition fails then. It holds content of up to record.MaxBodySize in memory,
// as CopyObject does, so the caller must bound the total of concurrent calls.
func (c *Catalog) PutObject(
	ctx context.Context, caller *Caller, bucket, key string, attributes Attributes, content Content, condition Condition,
) (*Object, error) {
	if err := validateObjectKey(key); err != nil {
		return nil, err
	}
	authorize := c.authorizeWrite
	if caller.SendsBodyImmediately {
		authorize = c.authorizeLocally
	}
	write, err := authorize(ctx, caller, bucket, newObjectPlan(key, condition.convert()))
	if err == nil && write.hasQueried() {
		err = write.checkRequestedLock(ctx, &attributes.Lock)
	}
	if err != nil {
		return nil, err
	}
	object := &Object{Key: key, Size: content.GetSize(), Attributes: attributes}
	var held heldContent
	switch {
	case object.Size < 0:
		err = fmt.Errorf("%w: the declared size %d is negative", ErrInvalidRequest, object.Size)
	case object.Size <= record.MaxBodySize:
		held, err = readBody(content, object.Size)
	default:
		held.blobs, err = c.uploadContent(ctx, caller, content, object.Size)
	}
	defer held.buffer.Release()
	if err != nil {
		return nil, write.explainContentFailure(ctx, err)
	}
	if object.MD5, object.Checksum, err = getContentDigests(content); err != nil {
		return nil, err
	}
	var stored *Object
	err = repeatAfterLateRelease(func() (err error) {
		stored, err = c.storeObject(ctx, write, object, held)
		return err
	})
	return stored, err
}

func newObjectPlan(key string, condition *quorum.Condition) writePlan {
	return writePlan{needed: permissionWrite.on(key), keySelectors: []keySelector{selectObjectKey(key)}, condition: condition, writesObjects: true}
}

// storeObject proposes, dates and commits object.
func (c *Catalog) storeObject(ctx context.Context, write *authorizedWrite, object *Object, content heldContent) (*Object, error) {
	if err := write.propose(ctx); err != nil {
		return nil, err
	} else if err := write.checkRequestedLock(ctx, &object.Lock); err != nil {
		return nil, err
	}
	write.dateObject(object, write.getRequestStart())
	return c.storeDatedObject(ctx, write, object, content)
}

// storeDatedObject commits object with the time that it has. It must follow write.propose at once.
func (c *Catalog) storeDatedObject(ctx context.Context, write *authorizedWrite, object *Object, content heldContent) (*Object, error) {
	item := NewObjectItem(write.pending.scope, object, content.body)
	item.Buffer, item.Blobs, item.ContentVersion = content.buffer, content.blobs, content.version
	if err := write.commitObject(ctx, item); err != nil {
		return nil, err
	}
	object.Expiration = c.getLifecycles()[write.pending.scope].getObjectExpiration(object)
	return object, nil
}
