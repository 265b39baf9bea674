package catalog

import (
	"cmp"
	"strings"

	"plenum/internal/record"
)

// The results of DescribeRecordKey that other packages act on.
const (
	KindObject    = "object"
	KindVersion   = "version"
	KindAccessKey = "access_key"
)

var recordKinds = map[string]string{
	objectSpace: KindObject, historySpace: KindVersion, tagSpace: "tags", uploadSpace: "upload", uploadAgeSpace: "upload_age", partSpace: "part",
	bucketSpace: "bucket", policySpace: "policy", corsSpace: "cors", lifecycleSpace: "lifecycle",
	progressSpace: "expiry_progress", deferredSpace: "deferred_expiry", intentSpace: "intent", accessKeySpace: KindAccessKey,
	followerSpace: "backup_progress",
}

// DescribeRecordKey returns what the record with recordKey stores, and its name for an operator,
// which for an object is BUCKET/KEY. The kind of an unknown key space is its letter.
func DescribeRecordKey(recordKey string) (kind, name string) {
	kind = cmp.Or(recordKinds[recordKey[:1]], recordKey[:1])
	if kind == KindVersion {
		objectKey, id := record.SplitHistoryKey(recordKey)
		_, name = DescribeRecordKey(objectKey)
		return kind, name + "?versionId=" + newVersionID(id).String()
	}
	scope, key, hasKey := strings.Cut(recordKey[1:], "/")
	if name = GetBucketName(scope); hasKey {
		name += "/" + key
	}
	return kind, name
}

// ReadStoredObject returns the object in stored with its current tags, whatever has become
// of its bucket. The object is nil if stored is no live object.
func ReadStoredObject(source RecordGetter, stored *record.Record) (bucket string, object *Object, err error) {
	if !stored.IsLive() || !strings.HasPrefix(stored.Key, objectSpace) {
		return "", nil, nil
	}
	scope, _ := splitObjectKey(stored.Key)
	object, err = readStoredObject(source, stored)
	return GetBucketName(scope), object, err
}

// ReadStoredVersion is ReadStoredObject for a noncurrent version or a delete marker.
func ReadStoredVersion(stored *record.Record) (bucket string, version *Object, err error) {
	if !stored.IsLive() || !strings.HasPrefix(stored.Key, historySpace) {
		return "", nil, nil
	}
	bucket, version, err = DecodeObject(stored)
	version.VersionID = newVersionID(stored.GetVersionID())
	return bucket, version, err
}

// GetRecordBucket returns the name of the bucket that owns recordKey. That of an access key is no bucket's name.
func GetRecordBucket(recordKey string) string { return getBucketKey(recordKey)[1:] }

// ReadStoredBucket returns the live bucket with name and its settings, without UploadCount, or nil if source has none.
func ReadStoredBucket(source RecordGetter, name string) (*StoredBucket, error) {
	state, err := readStoredState(source, bucketSpace+name)
	if err != nil || !state.isLive() {
		return nil, err
	}
	bucket := &StoredBucket{Bucket: state.describe(name)}
	return bucket, bucket.loadSettings(source, state)
}
