// Package importer uploads an export or a quarantine to an S3 endpoint.
//
// It keeps no state. Each upload is conditional, and an object that the endpoint already has is skipped,
// so a second run continues an interrupted one, and no concurrent write is overwritten.
package importer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"plenum/internal/export"
)

// Options select what Run uploads.
type Options struct {
	// Directory is an export, or has exports as its subdirectories.
	Directory string
	// Include selects everything if it is empty.
	Include []Selection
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

	size int64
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
		if !result.IsSetting {
			s.Objects[result.Outcome].add(result.size)
		} else if result.Outcome == OutcomeFailed {
			s.FailedSettingCount++
		}
		r.options.Report(result)
	})
}

func (r *Importer) getTargetBucket(sourceBucket string) string {
	return cmp.Or(r.options.TargetBucket, sourceBucket)
}

// Run does the import. An object that fails by itself is only reported. An error that
// would recur for the others, such as an unreachable endpoint or a refused key, ends the run.
func (r *Importer) Run(ctx context.Context) error {
	p, err := r.makePlan(ctx)
	if err != nil {
		return err
	}
	r.updateSummary(func(s *Summary) { s.IsUploading = true })
	if err := r.createBuckets(ctx, p); err != nil {
		return err
	}
	if err := r.importObjects(ctx, p); err != nil {
		return err
	}
	return r.restoreSettings(ctx, p)
}

// importObjects makes the object of the last export win if several have its key.
func (r *Importer) importObjects(ctx context.Context, p *plan) error {
	directories := slices.Clone(p.directories)
	if !r.options.ReplacesExisting {
		slices.Reverse(directories)
	}
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(r.options.Concurrency)
	// inFlight has a channel for each name, which is closed when its upload ends.
	var inFlight sync.Map
	startUpload := func(directory string, entry *export.ManifestEntry) {
		upload := &objectUpload{Importer: r, directory: directory, entry: entry, bucket: r.getTargetBucket(entry.Bucket)}
		name, done := upload.bucket+"/"+entry.Key, make(chan struct{})
		previous, hasPrevious := inFlight.Swap(name, done)
		uploads.Go(func() error {
			defer close(done)
			defer inFlight.CompareAndDelete(name, done)
			if hasPrevious {
				<-previous.(chan struct{})
			}
			result, err := upload.run(uploadContext)
			if err != nil {
				return fmt.Errorf("%q: %w", name, describeRequestError(err))
			}
			result.Name, result.size = name, entry.Size
			r.addResult(result)
			return nil
		})
	}
	var readError error
	for index := 0; index < len(directories) && readError == nil; index++ {
		readError = readListFile(directories[index], export.ManifestName, func(list io.Reader) error {
			return export.ReadList(list, func(entry *export.ManifestEntry, _ *export.LineError) error {
				if entry != nil && r.isSelected(entry.Bucket, entry.Key) {
					startUpload(directories[index], entry)
				}
				return uploadContext.Err()
			})
		})
	}
	return cmp.Or(uploads.Wait(), readError)
}
