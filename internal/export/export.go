// Package export writes a node's objects to plain files, one directory per bucket, and reads the lists that describe them.
package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/store"
	"plenum/internal/store/filesystem"
)

// Options select what Run exports, and where to.
type Options struct {
	// Bucket is empty for all buckets. KeyPrefix applies to the keys of Bucket.
	Bucket, KeyPrefix string
	OutputDirectory   string
	// IsCurrentOnly leaves out noncurrent versions and delete markers.
	IsCurrentOnly bool
	// ReportSkipped is called for each object whose content is damaged.
	ReportSkipped func(bucket, key string, cause error)
}

// Summary counts what Run exported, and what it left out.
type Summary struct {
	ObjectCount, ByteCount int64
	// VersionCount counts noncurrent versions and delete markers.
	VersionCount, VersionBytes int64
	// SkippedCount objects were damaged, and ObsoleteCount were in a deleted bucket.
	SkippedCount, ObsoleteCount int
	// UploadCount multipart uploads were incomplete.
	UploadCount int
}

// Run exports the selected objects and the settings of their buckets. If there
// are neither, it creates nothing.
func Run(ctx context.Context, source *store.Reader, options Options) (summary Summary, err error) {
	buckets, err := catalog.ListStoredBuckets(source)
	if err != nil {
		return summary, err
	}
	buckets = slices.DeleteFunc(buckets, func(bucket catalog.StoredBucket) bool {
		return options.Bucket != "" && bucket.Name != options.Bucket
	})
	for _, bucket := range buckets {
		summary.UploadCount += bucket.UploadCount
	}
	// A disk that is behind can have objects without their bucket's record.
	var writer *Writer
	incompletePath := filepath.Join(options.OutputDirectory, IncompleteName)
	openWriter := func() (err error) {
		if writer != nil {
			return nil
		}
		if writer, err = NewWriter(options.OutputDirectory); err != nil {
			return err
		}
		return errors.Join(os.WriteFile(incompletePath, nil, 0o644), writer.WriteBuckets(buckets))
	}
	exportFile := func(file File, recordKey string, count, byteCount *int64) error {
		content, err := source.OpenContent(recordKey)
		if err := errors.Join(err, ctx.Err(), openWriter()); err != nil {
			return err
		}
		err = writer.WriteFile(file, content)
		if errors.As(err, new(ContentError)) {
			summary.SkippedCount++
			options.ReportSkipped(file.bucket, file.describeKey(), err)
			return nil
		}
		*count, *byteCount = *count+1, *byteCount+file.object.Size
		return err
	}
	exportObject := func(bucket string, object *catalog.Object, stored *record.Record) error {
		return exportFile(NewObjectFile(bucket, object), stored.Key, &summary.ObjectCount, &summary.ByteCount)
	}
	summary.ObsoleteCount, err = catalog.WalkStoredObjects(source, options.Bucket, options.KeyPrefix, exportObject)
	if err == nil && !options.IsCurrentOnly {
		err = walkNoncurrentVersions(ctx, source, &options, func(bucket string, version catalog.StoredVersion) error {
			return exportFile(NewVersionFile(bucket, version.Object), version.RecordKey, &summary.VersionCount, &summary.VersionBytes)
		})
	}
	if err == nil && len(buckets) > 0 {
		err = openWriter()
	}
	switch {
	case writer != nil:
		if err := errors.Join(err, writer.Close()); err != nil {
			return summary, err
		}
		return summary, errors.Join(os.Remove(incompletePath), filesystem.SyncDirectory(vfs.Default, options.OutputDirectory))
	case err == nil && options.Bucket != "":
		return summary, fmt.Errorf("the data directory has no bucket %q", options.Bucket)
	}
	return summary, err
}
