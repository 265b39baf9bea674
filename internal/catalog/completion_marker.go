package catalog

import (
	"context"
	"errors"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

// getCompletionMarkerKey returns the key of the record that precedes every write of an upload's object. It is that
// of part 0, which no request can name or list, and which is deleted with the other parts, once the upload's end is final.
func getCompletionMarkerKey(uploadKey string) string { return getPartKey(uploadKey, 0) }

// writeCompletionMarker stores the marker unless parts, the upload's records in key order, is empty or has it.
func (c *Catalog) writeCompletionMarker(ctx context.Context, caller *Caller, uploadKey string, parts []record.Record) error {
	markerKey := getCompletionMarkerKey(uploadKey)
	if len(parts) == 0 || parts[0].Key == markerKey {
		return nil
	}
	return c.writeRecords(ctx, caller, record.Record{Key: markerKey, Metadata: encodeMetadata(new(partMetadata))})
}

// resolveCompletions ensures that no earlier completion of an open upload takes effect later, and returns the object
// that one has stored under objectKey, or nil. Without a completion marker it does not access objectKey, because a
// barrier must first copy that key's content to a majority.
func (c *Catalog) resolveCompletions(ctx context.Context, caller *Caller, upload record.KeyVersion, uploadID, objectKey string) (*Object, error) {
	switch markers, err := c.readRecords(ctx, getCompletionMarkerKey(upload.Key)); {
	case errors.Is(err, quorum.ErrDamaged): // The marker may exist.
	case err != nil:
		return nil, err
	case !markers[0].IsLive():
		// A marker is deleted only after its upload has closed, so if that is unchanged, there was none.
		uploads, err := c.readRecords(ctx, upload.Key)
		if err == nil && uploads[0].Version != upload.Version {
			err = ErrNoSuchUpload
		}
		return nil, err
	}
	switch current, err := c.coordinator.ReadWithBarrier(ctx, objectKey, caller.IsDisconnected); {
	case errors.Is(err, quorum.ErrDamaged): // No read returns the object.
		return nil, nil
	case err != nil:
		return nil, err
	default:
		return findUploadedObject(current, uploadID), nil
	}
}

// readFinalUpload returns the result of endUpload for an upload that a read has returned as ended. That
// needs no write once the marker has been deleted.
func (c *Catalog) readFinalUpload(ctx context.Context, ended record.Record) (*record.Record, error) {
	if markers, err := c.readRecords(ctx, getCompletionMarkerKey(ended.Key)); err != nil && !errors.Is(err, quorum.ErrDamaged) {
		return nil, err
	} else if err != nil || markers[0].IsLive() {
		return c.endUpload(ctx, quorum.FinalWrite{Record: ended, WasRead: true})
	}
	uploads, err := c.readRecords(ctx, ended.Key)
	if err != nil {
		return nil, err
	}
	return &uploads[0].Record, nil
}
