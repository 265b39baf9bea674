package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
				for index, version := range slices.Concat(object.Earlier, []Object{object}) {
					result, err := writeFile(writer, version, index == len(object.Earlier) && !version.Stored.IsDeleteMarker)
					if err != nil {
						return err
					}
					hasFailures.CompareAndSwap(false, result.Outcome == importer.OutcomeFailed)
					report(result)
				}
				return nil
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

func writeFile(writer *export.ResumableWriter, object Object, isCurrent bool) (importer.Result, error) {
	defer object.Content.Close()
	result := importer.Result{Outcome: importer.OutcomeIdentical, Name: object.Bucket + "/" + object.Stored.Key, Size: object.Stored.Size}
	file := export.NewObjectFile(object.Bucket, object.Stored)
	if !isCurrent {
		file, result.Name = export.NewVersionFile(object.Bucket, object.Stored), result.Name+"?versionId="+object.Stored.VersionID.String()
	}
	isKept, err := writer.KeepFile(file, object.Content.matches)
	if isKept || err != nil {
		return result, err
	}
	content, err := object.Content.OpenRange(0, object.Stored.Size)
	if result.Outcome = importer.OutcomeCreated; err == nil {
		err = writer.WriteFile(file, content)
	}
	if errors.Is(err, archive.ErrDamaged) {
		result.Outcome, result.Cause, err = importer.OutcomeFailed, err, nil
	}
	return result, err
}
