package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"plenum/internal/catalog"
	"plenum/internal/export"
)

// plan is the result of the first pass over the lists, which sends no request.
type plan struct {
	directories []string
	// buckets has each selected bucket by its name in the source, with its settings from the last export that lists it.
	buckets map[string]*export.BucketEntry
	// matched has the elements of Options.Include that select something.
	matched map[export.Selection]bool
	// isQuarantine means that the directories are batches, or have a record list.
	isQuarantine bool
	// hasVersions has the buckets that versions names.
	versions    versionList
	hasVersions map[string]bool
}

// isSelected reports whether Options.Include selects key of bucket.
func (r *Importer) isSelected(bucket, key string) bool {
	return len(r.options.Include) == 0 ||
		slices.ContainsFunc(r.options.Include, func(selection export.Selection) bool { return selection.Includes(bucket, key) })
}

// RunDirectory is Run for root, which is an export, or has exports as its subdirectories.
func (r *Importer) RunDirectory(ctx context.Context, root string) error {
	p, err := r.makePlan(ctx, root)
	if err != nil {
		return err
	}
	// The object of the last export wins if several have its key.
	if !r.options.ReplacesExisting {
		slices.Reverse(p.directories)
	}
	return r.Run(ctx, &Source{Buckets: p.buckets, HasVersions: p.hasVersions, Selected: r.GetSummary().Selected, Walk: func(start func(Object) error) error {
		for _, directory := range p.directories {
			if err := r.walkExport(ctx, directory, p.versions, start); err != nil {
				return err
			}
		}
		return r.walkDeletedKeys(p, start)
	}})
}

func (r *Importer) walkExport(ctx context.Context, directory string, versions versionList, start func(Object) error) error {
	return readListFile(directory, export.ManifestName, func(list io.Reader) error {
		return export.ReadList(list, func(entry *export.ManifestEntry, _ *export.LineError) error {
			if entry == nil || !r.isSelected(entry.Bucket, entry.Key) {
				return ctx.Err()
			}
			return start(newFileObject(versions.takeVersions(listedVersion{entry, directory})))
		})
	})
}

// makePlan reports each invalid line, and counts what is selected.
func (r *Importer) makePlan(ctx context.Context, root string) (*plan, error) {
	directories, err := findExports(root)
	if err != nil {
		return nil, err
	}
	p := &plan{
		directories: directories, buckets: map[string]*export.BucketEntry{}, matched: map[export.Selection]bool{},
		isQuarantine: directories[0] != root, versions: versionList{}, hasVersions: map[string]bool{},
	}
	for _, directory := range directories {
		if err := r.planExport(ctx, p, directory); err != nil {
			return nil, err
		}
	}
	p.versions.sortVersions()
	clear(p.hasVersions) // A bucket may have had only redundant markers.
	for _, entries := range p.versions {
		p.hasVersions[entries[0].Bucket] = true
		for _, entry := range entries {
			r.addEntry(p, entry.ManifestEntry)
		}
	}
	for _, selection := range r.options.Include {
		if !p.matched[selection] {
			return nil, fmt.Errorf("--include %q selects no object of %s", selection, root)
		}
	}
	if s := r.GetSummary(); len(p.buckets) == 0 && s.DeleteCount+s.OtherRecordCount+s.Objects[OutcomeInvalid].Count == 0 {
		return nil, fmt.Errorf("nothing to import: the %s of %s is empty", export.ManifestName, root)
	}
	return p, nil
}

func (r *Importer) markSelected(p *plan, bucket, key string) {
	for _, selection := range r.options.Include {
		p.matched[selection] = p.matched[selection] || selection.Includes(bucket, key)
	}
}

func (r *Importer) addEntry(p *plan, entry *export.ManifestEntry) {
	r.markSelected(p, entry.Bucket, entry.Key)
	if p.buckets[entry.Bucket] == nil {
		p.buckets[entry.Bucket] = &export.BucketEntry{Bucket: entry.Bucket}
	}
	r.updateSummary(func(s *Summary) { s.Selected.add(entry.Size) })
}

func (r *Importer) planExport(ctx context.Context, p *plan, directory string) error {
	// checkLine reports whether a line of the list with name is valid.
	checkLine := func(name string, invalid *export.LineError) bool {
		if invalid != nil {
			r.addResult(Result{Outcome: OutcomeInvalid, Name: filepath.Join(directory, name), Cause: invalid})
		}
		return invalid == nil
	}
	if _, err := os.Lstat(filepath.Join(directory, export.IncompleteName)); err == nil {
		r.addResult(Result{Outcome: OutcomeInvalid, Name: directory, Cause: errors.New("the export did not finish, so its manifest lacks objects")})
	}
	err := readListFile(directory, export.ManifestName, func(list io.Reader) error {
		return export.ReadList(list, func(entry *export.ManifestEntry, invalid *export.LineError) error {
			if checkLine(export.ManifestName, invalid) && r.isSelected(entry.Bucket, entry.Key) {
				r.addEntry(p, entry)
			}
			return ctx.Err()
		})
	})
	if err != nil {
		return err
	}
	if err := r.readVersionList(ctx, p, directory); err != nil {
		return err
	}
	err = readListFile(directory, export.BucketListName, func(list io.Reader) error {
		return export.ReadList(list, func(entry *export.BucketEntry, invalid *export.LineError) error {
			if checkLine(export.BucketListName, invalid) && (p.buckets[entry.Bucket] != nil || p.hasVersions[entry.Bucket] || r.isSelected(entry.Bucket, "")) {
				r.markSelected(p, entry.Bucket, "")
				p.buckets[entry.Bucket] = entry
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	return readListFile(directory, export.RecordListName, func(list io.Reader) error {
		p.isQuarantine = true
		return export.ReadList(list, func(entry *export.RecordEntry, invalid *export.LineError) error {
			if !checkLine(export.RecordListName, invalid) {
				return nil
			}
			if bucket, key, _ := strings.Cut(entry.Name, "/"); r.isSelected(bucket, key) {
				r.countRecord(entry, filepath.Join(directory, entry.Path))
			}
			return nil
		})
	})
}

// countRecord accounts for a line of a quarantine's record list, which is not imported. path names the file with its content.
func (r *Importer) countRecord(entry *export.RecordEntry, path string) {
	switch {
	case entry.Kind == catalog.KindObject && len(entry.DamagedRanges) > 0:
		r.addResult(Result{Outcome: OutcomeInvalid, Name: entry.Name, Cause: fmt.Errorf("the node's copy was damaged; %s has what was readable", path)})
	case entry.Kind == catalog.KindObject && entry.IsDeleted:
		r.updateSummary(func(s *Summary) { s.DeleteCount++ })
	default:
		r.updateSummary(func(s *Summary) { s.OtherRecordCount++ })
	}
}
