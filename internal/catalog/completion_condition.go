package catalog

import (
	"context"
	"errors"

	"plenum/internal/record"
)

// errAlreadyStored means that the object of an upload has been written, so that a completion must not write it again.
var errAlreadyStored = errors.New("the object of the upload is already stored")

// completionCondition keeps two completions of one upload from both writing its object. Their prepares order them.
// The later one finds the upload's ID in the object, or, once the earlier one is acknowledged, finds the upload closed.
type completionCondition struct {
	catalog             *Catalog
	uploadKey, uploadID string
	clientCondition     Condition
	bucket              bucketState

	// observe sets these. stored is the upload's object if that has been written.
	stored            *Object
	isClosed          bool
	partNumbersDigest string

	// wasWritten means that this completion has written its own object, which another write may have replaced since.
	wasWritten bool
}

// observe implements quorum.Condition.Observe. If it finds the upload open, a write that starts after the
// upload has closed gets a higher version than the one that this completion has prepared.
func (c *completionCondition) observe(ctx context.Context, current *record.Record) error {
	values, err := c.catalog.readRecords(ctx, c.uploadKey)
	if err != nil {
		return err
	}
	c.stored = findUploadedObject(current, c.uploadID)
	switch upload, err := decodeUpload(&values[0].Record, c.bucket); {
	case errors.Is(err, ErrNoSuchUpload):
		c.isClosed = c.stored == nil // An object that was stored prevails over an overlapping abort.
	case err != nil:
		return err
	case upload.result != nil:
		c.stored, c.isClosed, c.partNumbersDigest = upload.result, true, upload.partNumbersDigest
	}
	return nil
}

// check implements quorum.Condition.Check.
func (c *completionCondition) check(current *record.Record) error {
	switch {
	case c.stored != nil:
		return errAlreadyStored
	case c.isClosed:
		return ErrNoSuchUpload
	case findUploadedObject(current, c.uploadID) != nil:
		return nil // observe has not run yet. A retry must not fail its condition on its own object.
	default:
		return c.clientCondition.check(current)
	}
}

// findUploadedObject returns the object in current if the upload with that ID has written it, and otherwise nil.
func findUploadedObject(current *record.Record, uploadID string) *Object {
	if current.IsLive() {
		if _, object, err := DecodeObject(current); err == nil && object.uploadID == uploadID {
			return object
		}
	}
	return nil
}
