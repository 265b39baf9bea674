// Package importer uploads an export, a quarantine or a backup to an S3 endpoint.
//
// It keeps no state. Each upload is conditional, and an object that the endpoint already has is skipped,
// so a second run continues an interrupted one, and no concurrent write is overwritten.
package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"plenum/internal/export"
	"plenum/internal/s3client"
)

const maxSmallObjectBytes = 64 << 10

// Object is one object to upload.
type Object struct {
	Entry *export.ManifestEntry
	// Open may complete Entry. Its error, and a *fs.PathError from a read of the content, fail only this object.
	Open func() (Content, error)
	// Earlier has the noncurrent versions of the key, oldest first. With those, Entry may be a delete marker.
	Earlier []Object
}

// Content has the bytes of an Object.
type Content interface {
	// OpenRange may be called concurrently. An error fails only this object.
	OpenRange(offset, length int64) (io.ReadSeeker, error)
	io.Closer
}

// Source is what Run uploads.
type Source struct {
	// Buckets has each bucket of the objects by its name in the source.
	Buckets  map[string]*export.BucketEntry
	Selected Amount
	// HasVersions has the buckets in which an object has Earlier.
	HasVersions map[string]bool
	// Walk calls start with each object, until that fails. Objects of one name are uploaded in that order.
	Walk func(start func(Object) error) error
}

// Options select what is uploaded, and how.
type Options struct {
	// Include applies to RunDirectory, and selects everything if it is empty.
	Include []export.Selection
	// IsCurrentOnly makes RunDirectory leave out noncurrent versions and delete markers.
	IsCurrentOnly bool
	// TargetBucket, unless empty, receives the objects of the one selected bucket.
	TargetBucket string
	// Settings are the bucket settings to restore after the objects.
	Settings []Setting
	// ReplacesExisting allows overwriting objects and settings that differ from the export.
	ReplacesExisting bool
	// IsDryRun means that only reads are sent. The results are those that the writes would have.
	IsDryRun bool
	// Concurrency is the most objects, and the most bodies, in flight. It must be positive.
	Concurrency int
	// SmallConcurrency, if it is higher, replaces Concurrency for objects of up to maxSmallObjectBytes, whose rate depends on the latency.
	SmallConcurrency int
	// Report gets each result, from one goroutine at a time.
	Report func(Result)
}

// Outcome is what became of an object or a bucket setting.
type Outcome int

// The outcomes.
const (
	OutcomeCreated   Outcome = iota
	OutcomeReplaced          // The endpoint had another one.
	OutcomeIdentical         // The endpoint has it already.
	OutcomeKept              // The endpoint has another one, which stays.
	OutcomeFailed
	OutcomeInvalid // A line or record describes no intact object. It is not in Summary.Selected.
	outcomeCount
)

// Result is the outcome of one object, bucket setting or invalid line.
type Result struct {
	Outcome Outcome
	// Name is BUCKET/KEY at the endpoint, a description of a setting, or the path of a list.
	Name string
	// Cause says what failed or differs.
	Cause error
	// IsSetting means that the result describes a bucket or its setting.
	IsSetting bool
	// Size is that of an object.
	Size int64
}

// Amount counts objects and their content.
type Amount struct{ Count, Bytes int64 }

func (a *Amount) add(size int64) { a.Count, a.Bytes = a.Count+1, a.Bytes+size }

// Summary is the progress of an import.
type Summary struct {
	// IsUploading is false during the first pass, while Selected still grows.
	IsUploading bool
	Selected    Amount
	// Objects is indexed by Outcome.
	Objects [outcomeCount]Amount
	// SentBytes includes the finished parts of unfinished objects.
	SentBytes int64
	// ExpiringCount counts the uploads to which a lifecycle rule of the endpoint applies.
	ExpiringCount int64
	// DeleteCount and OtherRecordCount count the lines of a quarantine's record lists, which are not imported.
	DeleteCount, OtherRecordCount int64
	// FailedSettingCount counts the bucket settings that the endpoint refused.
	FailedSettingCount int
	// OmittedSettings are those that the selected buckets have, and Options.Settings lacks.
	OmittedSettings []Setting
}

// AddResult counts result.
func (s *Summary) AddResult(result Result) {
	if !result.IsSetting {
		s.Objects[result.Outcome].add(result.Size)
	} else if result.Outcome == OutcomeFailed {
		s.FailedSettingCount++
	}
}

// GetFailedCount returns how many objects, lines and settings have failed.
func (s *Summary) GetFailedCount() int64 {
	return s.Objects[OutcomeFailed].Count + s.Objects[OutcomeInvalid].Count + int64(s.FailedSettingCount)
}

// GetDoneCount returns how many of the selected objects have an outcome.
func (s *Summary) GetDoneCount() (count int64) {
	for _, amount := range s.Objects[:OutcomeInvalid] {
		count += amount.Count
	}
	return count
}

// Importer is one import.
type Importer struct {
	client  *s3.Client
	options Options
	// bodySlots has an element for each body in flight.
	bodySlots chan struct{}
	// expectsExisting means that the last object was at the endpoint already, so a HEAD probably saves the next upload.
	expectsExisting atomic.Bool

	mutex   sync.Mutex
	summary Summary
	// absentBuckets has those that a dry run would create. It is complete before the first object.
	absentBuckets map[string]bool
}

// New returns an import that has not started.
func New(client *s3.Client, options Options) *Importer {
	return &Importer{client: client, options: options, bodySlots: make(chan struct{}, options.Concurrency), absentBuckets: map[string]bool{}}
}

// GetSummary returns the progress so far. It may be called during Run.
func (r *Importer) GetSummary() Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.summary
}

func (r *Importer) updateSummary(update func(*Summary)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.summary)
}

func (r *Importer) addResult(result Result) {
	r.updateSummary(func(s *Summary) {
		s.AddResult(result)
		r.options.Report(result)
	})
}

func (r *Importer) getTargetBucket(sourceBucket string) string {
	return cmp.Or(r.options.TargetBucket, sourceBucket)
}

// Run does the import. An object that fails by itself is only reported. An error that
// would recur for the others, such as an unreachable endpoint or a refused key, ends the run.
func (r *Importer) Run(ctx context.Context, source *Source) error {
	if r.options.TargetBucket != "" && len(source.Buckets) > 1 {
		return fmt.Errorf("--to-bucket needs one source bucket, but there are %s; select one with --include",
			strings.Join(slices.Sorted(maps.Keys(source.Buckets)), ", "))
	}
	r.updateSummary(func(s *Summary) { s.IsUploading, s.Selected = true, source.Selected })
	if err := r.createBuckets(ctx, source); err != nil {
		return err
	}
	if err := r.importObjects(ctx, source); err != nil {
		return err
	}
	return r.restoreSettings(ctx, source)
}

func (r *Importer) importKey(ctx context.Context, name string, object Object) (err error) {
	versions := &versionUpload{r, r.getTargetBucket(object.Entry.Bucket), object.Entry.Key, append(object.Earlier, object)}
	var result Result
	if len(object.Earlier) > 0 {
		err = versions.run(ctx)
	} else if result, err = r.newObjectUpload(object).run(ctx); err == nil {
		result.Name, result.Size = name, object.Entry.Size
		r.addResult(result)
	}
	if err != nil || !r.restoresLocks() {
		return err
	}
	return versions.restoreLocks(ctx)
}

// isSmall reports whether Options.SmallConcurrency applies to content of size bytes.
func (r *Importer) isSmall(size int64) bool {
	return size <= maxSmallObjectBytes && r.options.SmallConcurrency > r.options.Concurrency
}

// importObjects reuses its goroutines, because growing a new stack for the S3 client would take a fifth of the CPU time.
func (r *Importer) importObjects(ctx context.Context, source *Source) error {
	workers, uploadContext := errgroup.WithContext(ctx)
	uploads, objectSlots := make(chan func() error), semaphore.NewWeighted(int64(r.options.Concurrency))
	for range max(r.options.Concurrency, r.options.SmallConcurrency) {
		workers.Go(func() error {
			for upload := range uploads {
				if err := upload(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	// inFlight has a channel for each name, which is closed when its upload ends.
	var inFlight sync.Map
	walkError := source.Walk(func(object Object) error {
		var slotCount int64
		if !r.isSmall(object.Entry.Size) || len(object.Earlier) > 0 {
			slotCount = 1
		}
		if err := objectSlots.Acquire(uploadContext, slotCount); err != nil {
			return err
		}
		name, done := r.getTargetBucket(object.Entry.Bucket)+"/"+object.Entry.Key, make(chan struct{})
		previous, hasPrevious := inFlight.Swap(name, done)
		upload := func() error {
			defer objectSlots.Release(slotCount)
			defer close(done)
			defer inFlight.CompareAndDelete(name, done)
			if hasPrevious {
				<-previous.(chan struct{})
			}
			if err := r.importKey(uploadContext, name, object); err != nil {
				return fmt.Errorf("%q: %w", name, s3client.DescribeError(err))
			}
			return nil
		}
		select {
		case uploads <- upload:
		case <-uploadContext.Done():
		}
		return uploadContext.Err()
	})
	close(uploads)
	return cmp.Or(workers.Wait(), walkError)
}
