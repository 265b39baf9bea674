package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"plenum/internal/backup/archive"
	"plenum/internal/export"
	"plenum/internal/importer"
)

// WriteFiles restores the plan as an export in directory, which is empty or has an interrupted restore of the same plan.
// report gets the outcome of each object, possibly from several goroutines at once.
func (p *Plan) WriteFiles(ctx context.Context, directory string, concurrency int, report func(importer.Result)) error {
	label := fmt.Sprintf("a restore of %s at --time %s", &p.filter, archive.FormatTime(p.Checkpoint.Time))
	writer, err := export.NewResumableWriter(directory, label)
	if err != nil {
		return err
	} else if err := writer.WriteBuckets(p.Buckets); err != nil {
		return errors.Join(err, writer.Close())
	}
	var hasFailures atomic.Bool
	err = p.Walk(ctx, func(ctx context.Context, walk func(func(Object) error) error) error {
		writes, writeContext := errgroup.WithContext(ctx)
		writes.SetLimit(concurrency)
		walkError := walk(func(object Object) error {
			writes.Go(func() error {
				result, err := writeFile(writer, object)
				if err == nil {
					hasFailures.CompareAndSwap(false, result.Outcome == importer.OutcomeFailed)
					report(result)
				}
				return err
			})
			return writeContext.Err()
		})
		return cmp.Or(writes.Wait(), walkError)
	})
	if err != nil || hasFailures.Load() || len(p.Losses) > 0 {
		return errors.Join(err, writer.Close())
	}
	return writer.Finish()
}

func writeFile(writer *export.ResumableWriter, object Object) (importer.Result, error) {
	defer object.Content.Close()
	result := importer.Result{Outcome: importer.OutcomeIdentical, Name: object.Bucket + "/" + object.Stored.Key, Size: object.Stored.Size}
	isKept, err := writer.KeepObject(object.Bucket, object.Stored, object.Content.matches)
	if isKept || err != nil {
		return result, err
	}
	content, err := object.Content.OpenRange(0, object.Stored.Size)
	if result.Outcome = importer.OutcomeCreated; err == nil {
		err = writer.WriteObject(object.Bucket, object.Stored, content)
	}
	if errors.Is(err, archive.ErrDamaged) {
		result.Outcome, result.Cause, err = importer.OutcomeFailed, err, nil
	}
	return result, err
}
