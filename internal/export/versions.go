package export

import (
	"context"
	"errors"
	"strings"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/store"
)

// VersionEntry is one line of the version list.
type VersionEntry struct{ ManifestEntry }

func (e *VersionEntry) validate() error {
	if e.VersionID == "" || e.Modified.IsZero() {
		return errors.New(`expected both "version_id" and "modified"`)
	} else if !e.IsDeleteMarker && e.ETag == "" {
		return errors.New(`expected "etag" or "delete_marker"`)
	}
	object := e.ManifestEntry
	object.IsDeleteMarker = false
	return object.validate()
}

// walkNoncurrentVersions visits the selected noncurrent versions and delete markers, oldest first within a key.
func walkNoncurrentVersions(
	ctx context.Context, source *store.Reader, options *Options, visit func(bucket string, version catalog.StoredVersion) error,
) error {
	return catalog.WalkStoredHistories(source, func(objectKey string) error {
		_, name := catalog.DescribeRecordKey(objectKey)
		if options.Bucket != "" && !strings.HasPrefix(name, options.Bucket+"/"+options.KeyPrefix) {
			return ctx.Err()
		}
		current, err := source.GetAnyRecord(objectKey)
		if err != nil {
			return err
		}
		bucket, versions, err := catalog.ReadStoredVersions(source, current)
		for index := 0; index < len(versions) && err == nil; index++ {
			version := versions[index]
			if version.RecordKey[0] == record.ObjectKeySpace {
				continue
			}
			var stored *record.Record
			if stored, err = source.GetRecord(version.RecordKey); err == nil && stored == nil && !version.IsDeleteMarker {
				continue // The node has a change of this version, but has missed the version itself.
			} else if err == nil {
				err = visit(bucket, version)
			}
		}
		return err
	})
}

func (f File) describeKey() string {
	if f.listName == VersionListName {
		return f.object.Key + "?versionId=" + f.object.VersionID.String()
	}
	return f.object.Key
}
