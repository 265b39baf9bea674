package catalog

import (
	"slices"

	"plenum/internal/record"
)

// StoredVersion is an object or a delete marker.
type StoredVersion struct {
	*Object
	// RecordKey names the record that has its content.
	RecordKey string
}

// WalkStoredHistories visits the record key of each object that has a history record, unless its bucket's generation has been deleted.
func WalkStoredHistories(source RecordSource, visit func(objectKey string) error) error {
	var lastKey, lastScope string
	var state bucketState
	return source.ScanRecords(historySpace, func(stored *record.Record) (err error) {
		objectKey, _ := record.SplitHistoryKey(stored.Key)
		if objectKey == lastKey {
			return nil
		}
		scope, _ := splitObjectKey(objectKey)
		if lastKey = objectKey; scope != lastScope {
			lastScope = scope
			state, err = readStoredState(source, getBucketKey(objectKey))
		}
		if err != nil || state.isObsolete(scope) {
			return err
		}
		return visit(objectKey)
	})
}

// ReadStoredVersions returns the versions of a key, oldest first. current is the key's own record, which may be a tombstone or absent.
func ReadStoredVersions(source RecordSource, current *record.Record) (bucket string, versions []StoredVersion, _ error) {
	var stored []record.Record
	err := source.ScanRecords(record.GetKeyHistoryPrefix(current.Key), func(version *record.Record) error {
		stored = append(stored, *version)
		return nil
	})
	if err != nil {
		return "", nil, err
	}
	scope, key := splitObjectKey(current.Key)
	for _, version := range slices.Backward(newKeyHistory(stored).overlay(current)) {
		object, err := version.decode()
		if err != nil {
			return "", nil, err
		}
		object.Key, versions = key, append(versions, StoredVersion{object, version.Key})
	}
	return GetBucketName(scope), versions, nil
}
