package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/backup/archive"
	"plenum/internal/catalog"
	"plenum/internal/importer"
)

// verifyConcurrency is the most entries whose content is being checked.
const verifyConcurrency = 8

// Verification checks all checkpoints that have not expired.
type Verification struct {
	Files     *archive.Catalog
	Filter    archive.Filter
	Workspace *Workspace
	// SkipsContent only checks that each pack exists and is long enough.
	SkipsContent bool
	// Report gets a failure for each loss, and OutcomeIdentical for each intact version. It may be called concurrently.
	Report func(importer.Result)
}

func (v *Verification) reportLoss(loss error) error {
	v.Report(importer.Result{Outcome: importer.OutcomeInvalid, Name: v.Files.String(), Cause: loss})
	return nil
}

// Run returns an error only if it cannot go on.
func (v *Verification) Run(ctx context.Context) error {
	if err := v.checkMetadata(ctx); err != nil {
		return err
	}
	// The listing follows that of the log, so it has the packs of all entries.
	packs, err := v.Files.ListPacks(ctx)
	if err != nil {
		return err
	}
	reader := newPackReader(ctx, v.Files.Archive)
	var checks errgroup.Group
	checks.SetLimit(verifyConcurrency)
	walkError := reader.walkPlan(v.Workspace, func(content *Content) error {
		checks.Go(func() error {
			defer content.Close()
			_, name := catalog.DescribeRecordKey(content.Key)
			key, _ := catalog.ParseBackupKey(content.Key)
			result := importer.Result{Outcome: importer.OutcomeIdentical, Name: name, Size: content.Size, IsSetting: key.ObjectKey == ""}
			if err := v.checkContent(content, packs); errors.Is(err, archive.ErrDamaged) {
				result.Outcome, result.Cause = importer.OutcomeFailed, describeVersion(content.Entry, err)
			} else if err != nil {
				return err
			}
			v.Report(result)
			return nil
		})
		return nil
	})
	return reader.finish(cmp.Or(checks.Wait(), walkError))
}

func describeVersion(entry *archive.Entry, cause error) error {
	if _, object, err := catalog.DecodeObject(&entry.Record); err == nil {
		return fmt.Errorf("the version of %s: %w", object.Modified.Format(time.RFC3339), cause)
	}
	return cause
}

func (v *Verification) checkContent(content *Content, packs archive.PackSizes) error {
	for index := range content.Extents {
		if err := packs.CheckExtent(&content.Extents[index]); err != nil {
			return err
		}
	}
	if v.SkipsContent {
		return nil
	}
	body, err := content.OpenRange(0, content.Size)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return err
}

func (v *Verification) planEntries(entries []archive.Entry) error {
	for index := range entries {
		if entry := &entries[index]; entry.Size > 0 && v.Filter.Selects(entry.Key) {
			if err := v.Workspace.addToPlan(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkMetadata reads each manifest and the whole log, and plans all content that they refer to.
func (v *Verification) checkMetadata(ctx context.Context) error {
	files := v.Files
	// previous is the segment after which the log has not been read yet. hasPrevious is false after a gap.
	previous, hasPrevious := archive.Header{}, files.Segments[0] == 1 || len(files.Manifests) == 0
	var last *archive.Segment
	readLog := func(end uint64) error {
		if !hasPrevious {
			return nil
		}
		err := files.ReadSegments(ctx, previous, end, func(segment *archive.Segment) error {
			previous, last = segment.Header, segment
			return v.planEntries(segment.Entries)
		})
		if hasPrevious = err == nil; errors.Is(err, archive.ErrDamaged) {
			return v.reportLoss(err)
		}
		return err
	}
	for _, number := range files.Manifests {
		manifest, err := files.ReadManifest(ctx, number)
		if err == nil && number > files.GetLastSegment() {
			err = fmt.Errorf("%w: the log ends before the manifest of %s", archive.ErrDamaged, archive.FormatTime(manifest.Header.Time))
		}
		if errors.Is(err, archive.ErrDamaged) {
			_ = v.reportLoss(err)
			continue
		} else if err := cmp.Or(err, readLog(number)); err != nil {
			return err
		}
		if !hasPrevious {
			if last, err = files.ReadSegment(ctx, number); errors.Is(err, archive.ErrDamaged) {
				last, _ = nil, v.reportLoss(fmt.Errorf("%w; that is the checkpoint of %s", err, archive.FormatTime(manifest.Header.Time)))
			} else if err != nil {
				return err
			}
		}
		visitor := archive.Visitor{NeedsRange: v.Filter.MaySelectRange, Apply: v.planEntries}
		visitor.ReportLoss = func(loss *archive.PartError) error { return v.reportLoss(loss) }
		if hasPrevious {
			visitor.Apply = func([]archive.Entry) error { return nil } // The log has led to the same entries.
		}
		if err := files.ReadManifestEntries(ctx, manifest, visitor); err != nil {
			return err
		}
		previous, hasPrevious = manifest.Header, true
	}
	if err := readLog(files.GetLastSegment()); err != nil || last == nil {
		return err
	}
	for _, key := range slices.DeleteFunc(last.UnreadableKeys, func(key string) bool { return !v.Filter.Selects(key) }) {
		_, name := catalog.DescribeRecordKey(key)
		v.Report(importer.Result{Outcome: importer.OutcomeFailed, Name: name, Cause: errors.New("the cluster could not supply its newest version")})
	}
	return nil
}
