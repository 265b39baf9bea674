package catalog

import (
	"context"
	"errors"
	"strings"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

// markedUploadPrefix starts the ID of an upload whose completions all write the marker. Releases up to commit
// 4560ac0 wrote none, and they cannot run beside a release that creates such IDs.
const markedUploadPrefix = "1"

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
// that one has stored under objectKey, or nil. If there was none, it does not access objectKey, because a
// barrier must first copy that key's content to a majority.
func (c *Catalog) resolveCompletions(ctx context.Context, caller *Caller, upload record.KeyVersion, uploadID, objectKey string) (*Object, error) {
	isMarked := strings.HasPrefix(uploadID, markedUploadPrefix)
	if isMarked {
		if hasMarker, err := c.hasCompletionMarker(ctx, upload); err != nil || !hasMarker {
			return nil, err
		}
	}
	current, err := c.coordinator.ReadWithBarrier(ctx, objectKey, caller.IsDisconnected)
	if errors.Is(err, quorum.ErrDamaged) { // No read returns the object.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if object := findUploadedObject(current, uploadID); object != nil || isMarked {
		return object, nil
	}
	return c.findObjectByBlobs(ctx, current, upload.Key)
}

// hasCompletionMarker reports whether the marker of upload may exist. It returns ErrNoSuchUpload if upload has ended.
func (c *Catalog) hasCompletionMarker(ctx context.Context, upload record.KeyVersion) (bool, error) {
	switch markers, err := c.readRecords(ctx, getCompletionMarkerKey(upload.Key)); {
	case errors.Is(err, quorum.ErrDamaged):
		return true, nil
	case err != nil || markers[0].IsLive():
		return true, err
	}
	// A marker is deleted only after its upload has closed, so if that is unchanged, there was none.
	uploads, err := c.readRecords(ctx, upload.Key)
	if err == nil && uploads[0].Version != upload.Version {
		err = ErrNoSuchUpload
	}
	return false, err
}

// findObjectByBlobs returns the object in current if it names no upload and was assembled from the parts of uploadKey,
// and otherwise nil. Releases up to commit 4560ac0 stored the upload's ID only for a conditional completion.
func (c *Catalog) findObjectByBlobs(ctx context.Context, current *record.Record, uploadKey string) (*Object, error) {
	if !current.IsLive() {
		return nil, nil
	}
	_, object, err := DecodeObject(current)
	if err != nil || object.uploadID != "" || object.PartCount == 0 {
		return nil, err
	}
	parts, err := c.listAll(ctx, new(Caller), quorum.ConsistencyQuorum, getPartPrefix(uploadKey))
	if err != nil {
		return nil, err
	}
	isObjectBlob := make(map[record.Blob]bool, len(current.Blobs))
	for _, blob := range current.Blobs {
		isObjectBlob[blob] = true
	}
	for _, part := range parts {
		// A part that is newer than the object shares its blob because it is a copy of it.
		if len(part.Blobs) > 0 && isObjectBlob[part.Blobs[0]] && part.Version.Less(current.GetWriteVersion()) {
			return object, nil
		}
	}
	return nil, nil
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
