package catalog

import (
	"cmp"
	"errors"
	"strings"

	"plenum/internal/record"
)

// RecordGetter looks up the live records of one disk.
type RecordGetter interface {
	// GetRecord returns nil if key has no live record.
	GetRecord(key string) (*record.Record, error)
}

// RecordSource has the live records of one disk.
type RecordSource interface {
	RecordGetter
	// ScanRecords visits the live records whose keys start with prefix, in key order. visit may call GetRecord.
	ScanRecords(prefix string, visit func(*record.Record) error) error
}

// StoredBucket is a live bucket with the settings of its generation.
type StoredBucket struct {
	Bucket
	// Policy is nil if the bucket has none.
	Policy    *Policy
	CORS      []CORSRule
	Lifecycle []LifecycleRule
	// UploadCount counts the open multipart uploads.
	UploadCount int
}

// ListStoredBuckets returns the live buckets of source in name order.
func ListStoredBuckets(source RecordSource) (buckets []StoredBucket, err error) {
	err = source.ScanRecords(bucketSpace, func(stored *record.Record) error {
		state, err := decodeBucket(stored)
		if !state.isLive() {
			return err
		}
		bucket := StoredBucket{Bucket: state.describe(stored.Key[1:])}
		err = errors.Join(bucket.loadSettings(source, state), bucket.countUploads(source, state))
		buckets = append(buckets, bucket)
		return err
	})
	return buckets, err
}

// loadSettings sets Policy, CORS and Lifecycle.
func (b *StoredBucket) loadSettings(source RecordGetter, state bucketState) (err error) {
	settings := map[string]*record.Record{}
	for _, space := range settingSpaces {
		setting, err := source.GetRecord(space + state.getScope(b.Name))
		if err != nil {
			return err
		}
		settings[space] = cmp.Or(setting, new(record.Record))
	}
	b.Policy = decodePolicy(getSetting(settings[policySpace], state))
	if b.CORS, err = decodeCORS(getSetting(settings[corsSpace], state)); err != nil {
		return err
	}
	b.Lifecycle, err = describeLifecycle(settings[lifecycleSpace], state)
	return err
}

func (b *StoredBucket) countUploads(source RecordSource, state bucketState) error {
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
// objects of deleted generations. An object is visited if its generation is newer than
// the bucket's record in source.
func WalkStoredObjects(
	source RecordSource, bucket, keyPrefix string, visit func(bucket string, object *Object, stored *record.Record) error,
) (obsoleteCount int, err error) {
	prefixes := []string{objectSpace}
	if bucket != "" {
		prefixes = []string{getObjectKey(bucket, keyPrefix), objectSpace + bucket + generationSeparator}
	}
	var lastScope string
	var state bucketState
	visitRecord := func(stored *record.Record) (err error) {
		scope, key := splitObjectKey(stored.Key)
		if scope != lastScope {
			lastScope = scope
			state, err = readStoredState(source, getBucketKey(stored.Key))
		}
		switch {
		case err != nil || !strings.HasPrefix(key, keyPrefix):
			return err
		case state.isObsolete(scope):
			obsoleteCount++
			return nil
		}
		object, err := readStoredObject(source, stored)
		if err != nil {
			return err
		}
		return visit(GetBucketName(scope), object, stored)
	}
	for _, prefix := range prefixes {
		if err := source.ScanRecords(prefix, visitRecord); err != nil {
			return obsoleteCount, err
		}
	}
	return obsoleteCount, nil
}

func readStoredState(source RecordGetter, bucketKey string) (bucketState, error) {
	stored, err := source.GetRecord(bucketKey)
	if stored == nil || err != nil {
		return bucketState{}, err
	}
	return decodeBucket(stored)
}

// readStoredObject returns the object in stored with its current tags.
func readStoredObject(source RecordGetter, stored *record.Record) (*Object, error) {
	_, object, err := DecodeObject(stored)
	if err != nil {
		return nil, err
	}
	tags, err := source.GetRecord(getTagKey(stored))
	if tags == nil || err != nil {
		return object, err
	}
	return object, decodeTags(tags, object)
}

// ListStoredAccessKeys returns the access keys of source in the order of their IDs, without their secrets.
func ListStoredAccessKeys(source RecordSource) (keys []AccessKey, err error) {
	err = source.ScanRecords(accessKeySpace, func(stored *record.Record) error {
		var key AccessKey
		err := decodeMetadata(stored, (*accessKeyMetadata)(&key))
		key.Secret = ""
		keys = append(keys, key)
		return err
	})
	return keys, err
}
