package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/backup/archive"
	"plenum/internal/catalog"
	"plenum/internal/record"
)

// historySpace has the record key of each object that is restored with its versions, and not from planSpace.
const historySpace = "h"

// readVersions returns the versions of objectKey, oldest first, without the delete markers that follow no object.
func (p *Plan) readVersions(objectKey string) (bucket string, versions []catalog.StoredVersion, _ error) {
	current := &record.Record{Key: objectKey}
	if entry, err := p.workspace.GetEntry(objectKey); err != nil {
		return "", nil, err
	} else if entry != nil {
		current = &entry.Record
	}
	bucket, versions, err := catalog.ReadStoredVersions(p.workspace, current)
	followsObject := false
	return bucket, slices.DeleteFunc(versions, func(version catalog.StoredVersion) bool {
		isRedundant := version.IsDeleteMarker && !followsObject
		followsObject = !version.IsDeleteMarker
		return isRedundant
	}), err
}

// planHistories calls addObject for each version of the keys that have more than their current object.
func (p *Plan) planHistories(ctx context.Context, addObject func(bucket string, object *catalog.Object)) error {
	err := catalog.WalkStoredHistories(p.workspace, func(objectKey string) error {
		bucket, versions, err := p.readVersions(objectKey)
		if err != nil || len(versions) == 0 || len(versions) == 1 && versions[0].RecordKey == objectKey {
			return err
		}
		for _, version := range versions {
			addObject(bucket, version.Object)
		}
		p.bucketsWithHistory[bucket] = true
		return errors.Join(p.workspace.batch.Set([]byte(historySpace+objectKey), nil, nil), p.workspace.flushBatch(batchBytes), ctx.Err())
	})
	return errors.Join(err, p.workspace.flushBatch(0))
}

// hasHistory reports whether planHistories has taken objectKey, which is in bucket.
func (p *Plan) hasHistory(bucket, objectKey string) (bool, error) {
	if !p.bucketsWithHistory[bucket] {
		return false, nil
	}
	return p.workspace.Has([]byte(historySpace + objectKey))
}

// walkHistories visits the newest version of each of those keys, with the earlier ones.
func (p *Plan) walkHistories(reader *packReader, visit func(Object) error) error {
	return p.workspace.ScanPrefix(historySpace, func(key, _ []byte) error {
		bucket, versions, err := p.readVersions(string(key[1:]))
		if err := errors.Join(err, reader.ctx.Err()); err != nil {
			return err
		}
		objects := make([]Object, len(versions))
		for index, version := range versions {
			entry := new(archive.Entry)
			if version.Size > 0 {
				if entry, err = p.workspace.GetEntry(version.RecordKey); err != nil {
					return err
				} else if entry == nil || entry.Size != version.Size {
					return fmt.Errorf("%w: it lacks the content of version %s of %q", archive.ErrDamaged, version.VersionID, bucket+"/"+version.Key)
				}
			}
			objects[index] = Object{Bucket: bucket, Stored: version.Object, Content: &Content{Entry: entry, reader: reader}}
		}
		newest := objects[len(objects)-1]
		newest.Earlier = objects[:len(objects)-1]
		return visit(newest)
	})
}
