package catalog

import (
	"errors"
	"strings"

	"plenum/internal/record"
)

// RecordSource has the live records of one disk.
type RecordSource interface {
	// GetRecord returns nil if key has no live record.
	GetRecord(key string) (*record.Record, error)
	// ScanRecords visits the live records whose keys start with prefix, in key order. visit may call GetRecord.
	ScanRecords(prefix string, visit func(*record.Record) error) error
}

// StoredBucket is a live bucket with the settings of its generation.
type StoredBucket struct {
	Bucket
	// Policy is nil if the bucket has none.
	Policy *Policy
	CORS   []CORSRule
	// UploadCount counts the open multipart uploads.
	UploadCount int
}

// ListStoredBuckets returns the live buckets of source in name order.
func ListStoredBuckets(source RecordSource) (buckets []StoredBucket, err error) {
	err = source.ScanRecords(bucketSpace, func(stored *record.Record) error {
		state := bucketVersion(stored.Version)
		if !state.isLive() {
			return nil
		}
		var metadata bucketMetadata
		if err := decodeMetadata(stored, &metadata); err != nil {
			return err
		}
		bucket := StoredBucket{Bucket: Bucket{Name: stored.Key[1:], Created: metadata.created}}
		err := bucket.loadDetails(source, state)
		buckets = append(buckets, bucket)
		return err
	})
	return buckets, err
}

// loadDetails sets the fields other than Bucket.
func (b *StoredBucket) loadDetails(source RecordSource, state bucketVersion) error {
	policy, err := source.GetRecord(policySpace + b.Name)
	if err != nil {
		return err
	} else if policy != nil {
		b.Policy = decodePolicy(getSetting(policy, state))
	}
	rules, err := source.GetRecord(corsSpace + b.Name)
	if rules != nil && err == nil {
		b.CORS, err = decodeCORS(getSetting(rules, state))
	}
	if err != nil {
		return err
	}
	return source.ScanRecords(uploadSpace+b.Name+"/", func(stored *record.Record) error {
		_, err := decodeOpenUpload(stored, state)
		if err == nil {
			b.UploadCount++
		} else if errors.Is(err, ErrNoSuchUpload) {
			return nil
		}
		return err
	})
}

// WalkStoredObjects visits the objects whose keys start with keyPrefix, with their
// current tags, in bucket or, if that is "", in all buckets. It skips and counts the
// objects of deleted buckets. An object is visited if source lacks its bucket's record.
func WalkStoredObjects(
	source RecordSource, bucket, keyPrefix string, visit func(bucket string, object *Object, stored *record.Record) error,
) (obsoleteCount int, err error) {
	prefix := objectSpace
	if bucket != "" {
		prefix = getObjectKey(bucket, keyPrefix)
	}
	var bucketName string
	var bucketRecord *record.Record
	err = source.ScanRecords(prefix, func(stored *record.Record) error {
		name, object, err := DecodeObject(stored)
		if err != nil || !strings.HasPrefix(object.Key, keyPrefix) {
			return err
		}
		if name != bucketName {
			bucketName = name
			if bucketRecord, err = source.GetRecord(bucketSpace + name); err != nil {
				return err
			}
		}
		if bucketRecord != nil && !bucketVersion(bucketRecord.Version).isLive() {
			obsoleteCount++
			return nil
		}
		tags, err := source.GetRecord(getTagKey(stored.Key, stored.Version))
		if tags != nil && err == nil {
			err = decodeTags(tags, object)
		}
		if err != nil {
			return err
		}
		return visit(name, object, stored)
	})
	return obsoleteCount, err
}
