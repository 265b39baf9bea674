// Package undelete brings back deleted objects in a versioned bucket, by removing their delete markers through the S3 API.
package undelete

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"plenum/internal/ctxtime"
	"plenum/internal/s3client"
)

const (
	// batchSize is the limit of DeleteObjects.
	batchSize = 1000
	// Concurrency is the most DeleteObjects requests in flight.
	Concurrency = 4
	// DefaultKeysPerSecond brings a million objects back within five minutes. A higher rate delays viewers (journal/versioned-buckets.md).
	DefaultKeysPerSecond = 4000
	// maxBatchAttempts bounds the requests for the keys of a batch that fail one by one.
	maxBatchAttempts = 8
)

var withQuorum = s3.WithAPIOptions(smithyhttp.SetHeaderValue("x-plenum-consistency", "quorum"))

// Options select the deletes to undo: those of the keys with KeyPrefix, at or after Since.
type Options struct {
	Bucket, KeyPrefix string
	Since             time.Time
	IsDryRun          bool
	// KeysPerSecond, unless 0, bounds the rate of the removals.
	KeysPerSecond uint
}

// Summary counts keys.
type Summary struct {
	RestoredCount, RestoredBytes int64
	// FirstDelete and LastDelete bound the times of the deletes that were undone.
	FirstDelete, LastDelete time.Time
	// EarlierCount keys were deleted before Options.Since, the last of them at LastEarlierDelete.
	EarlierCount      int64
	LastEarlierDelete time.Time
	// LostCount keys were deleted since then, and have no version left. OverwrittenCount exist, and were replaced since then.
	LostCount, OverwrittenCount int64
}

// version is an object or a delete marker.
type version struct {
	key, id  string
	modified time.Time
	size     int64
	isMarker bool
}

// batch has the markers of some keys, and what their removal adds to the summary.
type batch struct {
	markers             []types.ObjectIdentifier
	keyCount, byteCount int64
}

// Undeleter runs once. GetSummary may be called concurrently.
type Undeleter struct {
	client  *s3.Client
	options Options
	mutex   sync.Mutex
	summary Summary
}

// New returns an Undeleter whose client needs the rights to list versions and to delete them.
func New(client *s3.Client, options Options) *Undeleter {
	return &Undeleter{client: client, options: options}
}

// GetSummary returns the progress so far.
func (u *Undeleter) GetSummary() Summary {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.summary
}

// Run never removes or adds an object. After a failure, another run continues.
func (u *Undeleter) Run(ctx context.Context) error {
	versioning, err := u.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &u.options.Bucket}, withQuorum)
	if err != nil {
		return s3client.DescribeError(err)
	} else if versioning.Status != types.BucketVersioningStatusEnabled {
		return fmt.Errorf("bucket %s is not versioned, so only a backup has its deleted objects", u.options.Bucket)
	}
	removals, ctx := errgroup.WithContext(ctx)
	removals.SetLimit(Concurrency)
	limiter := rate.NewLimiter(rate.Inf, batchSize)
	if u.options.KeysPerSecond > 0 && !u.options.IsDryRun {
		limiter = rate.NewLimiter(rate.Limit(u.options.KeysPerSecond), batchSize)
	}
	var next batch
	flush := func() {
		full := next
		removals.Go(func() error {
			if err := limiter.WaitN(ctx, int(full.keyCount)); err != nil {
				return err
			}
			return u.removeMarkers(ctx, full)
		})
		next = batch{}
	}
	err = u.walkKeys(ctx, func(versions []version) {
		markers := u.selectMarkers(versions)
		if len(markers) == 0 {
			return
		} else if len(next.markers)+len(markers) > batchSize {
			flush()
		}
		for _, marker := range markers {
			next.markers = append(next.markers, types.ObjectIdentifier{Key: &marker.key, VersionId: &marker.id})
		}
		next.keyCount, next.byteCount = next.keyCount+1, next.byteCount+versions[len(markers)].size
	})
	flush()
	if failure := removals.Wait(); failure != nil {
		err = failure
	}
	return s3client.DescribeError(err)
}

// walkKeys visits the versions of each key, newest first, down to its second object.
func (u *Undeleter) walkKeys(ctx context.Context, visit func(versions []version)) error {
	input := &s3.ListObjectVersionsInput{Bucket: &u.options.Bucket, Prefix: &u.options.KeyPrefix, EncodingType: types.EncodingTypeUrl}
	var versions []version
	for objectCount := 0; ; {
		page, err := u.client.ListObjectVersions(ctx, input, withQuorum)
		if err != nil {
			return err
		}
		listed, err := mergePage(page)
		if err != nil {
			return err
		}
		for _, next := range listed {
			if len(versions) > 0 && versions[0].key != next.key {
				visit(versions)
				versions, objectCount = nil, 0
			}
			if objectCount < 2 {
				versions = append(versions, next)
			}
			if !next.isMarker {
				objectCount++
			}
		}
		if !aws.ToBool(page.IsTruncated) {
			break
		}
		keyMarker, err := url.QueryUnescape(aws.ToString(page.NextKeyMarker))
		if err != nil {
			return err
		}
		input.KeyMarker, input.VersionIdMarker = &keyMarker, page.NextVersionIdMarker
	}
	if len(versions) > 0 {
		visit(versions)
	}
	return nil
}

// mergePage restores the order of the response, which the SDK has split into objects and markers.
func mergePage(page *s3.ListObjectVersionsOutput) (versions []version, err error) {
	add := func(key, id *string, modified *time.Time, size *int64) {
		decoded, decodeError := url.QueryUnescape(aws.ToString(key))
		err = errors.Join(err, decodeError)
		versions = append(versions, version{decoded, aws.ToString(id), aws.ToTime(modified), aws.ToInt64(size), size == nil})
	}
	for _, object := range page.Versions {
		add(object.Key, object.VersionId, object.LastModified, new(aws.ToInt64(object.Size)))
	}
	for _, marker := range page.DeleteMarkers {
		add(marker.Key, marker.VersionId, marker.LastModified, nil)
	}
	slices.SortStableFunc(versions, func(a, b version) int {
		if a.key != b.key {
			return strings.Compare(a.key, b.key)
		}
		return b.modified.Compare(a.modified)
	})
	return versions, err
}

// selectMarkers returns the markers above the newest object of a key, if all are recent. It counts the other cases.
func (u *Undeleter) selectMarkers(versions []version) []version {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	summary := &u.summary
	recentCount := 0
	for recentCount < len(versions) && versions[recentCount].isMarker && !versions[recentCount].modified.Before(u.options.Since) {
		recentCount++
	}
	switch {
	case recentCount == len(versions):
		summary.LostCount++
	case versions[recentCount].isMarker:
		if summary.EarlierCount++; versions[recentCount].modified.After(summary.LastEarlierDelete) {
			summary.LastEarlierDelete = versions[recentCount].modified
		}
	case recentCount > 0:
		if first := versions[recentCount-1].modified; summary.FirstDelete.IsZero() || first.Before(summary.FirstDelete) {
			summary.FirstDelete = first
		}
		if versions[0].modified.After(summary.LastDelete) {
			summary.LastDelete = versions[0].modified
		}
		return versions[:recentCount]
	case !versions[len(versions)-1].isMarker && len(versions) > 1 && !versions[0].modified.Before(u.options.Since):
		summary.OverwrittenCount++
	}
	return nil
}

// isUnsafeInXML reports whether the SDK would send character as U+FFFD, and so name another key.
func isUnsafeInXML(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xFFFE || character == 0xFFFF
}

func (u *Undeleter) removeMarkers(ctx context.Context, b batch) error {
	var batched []types.ObjectIdentifier
	for _, marker := range b.markers {
		if u.options.IsDryRun || !strings.ContainsFunc(*marker.Key, isUnsafeInXML) {
			batched = append(batched, marker)
		} else if _, err := u.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.options.Bucket, Key: marker.Key, VersionId: marker.VersionId}); err != nil {
			return err
		}
	}
	for markers := range slices.Chunk(batched, batchSize) {
		for attempt := 1; len(markers) > 0 && !u.options.IsDryRun; attempt++ {
			input := &s3.DeleteObjectsInput{Bucket: &u.options.Bucket, Delete: &types.Delete{Objects: markers, Quiet: new(true)}}
			output, err := u.client.DeleteObjects(ctx, input)
			if err != nil {
				return err
			}
			markers = nil
			for _, failure := range output.Errors {
				if code := aws.ToString(failure.Code); attempt == maxBatchAttempts || code != "SlowDown" && code != "ServiceUnavailable" {
					return fmt.Errorf("key %q got %s: %s", aws.ToString(failure.Key), code, aws.ToString(failure.Message))
				}
				markers = append(markers, types.ObjectIdentifier{Key: failure.Key, VersionId: failure.VersionId})
			}
			if len(markers) > 0 {
				if err := ctxtime.Sleep(ctx, time.Duration(attempt)*time.Second); err != nil {
					return err
				}
			}
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.summary.RestoredCount, u.summary.RestoredBytes = u.summary.RestoredCount+b.keyCount, u.summary.RestoredBytes+b.byteCount
	return nil
}
