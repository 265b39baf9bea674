package importer

import (
	"context"
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"plenum/internal/export"
)

var errNoCurrentVersion = errors.New("the export lacks the key's current version, which an earlier one must not replace")

// listedVersion is a line of the export in directory.
type listedVersion struct {
	*export.ManifestEntry
	directory string
}

// versionList has the selected lines of the version lists by BUCKET/KEY. The batches of a quarantine can split a key's versions.
type versionList map[string][]listedVersion

// readVersionList adds the list in directory to p. It reports each invalid line.
func (r *Importer) readVersionList(ctx context.Context, p *plan, directory string) error {
	if r.options.IsCurrentOnly {
		return nil
	}
	return readListFile(directory, export.VersionListName, func(list io.Reader) error {
		return export.ReadList(list, func(entry *export.VersionEntry, invalid *export.LineError) error {
			if invalid != nil {
				r.addResult(Result{Outcome: OutcomeInvalid, Name: filepath.Join(directory, export.VersionListName), Cause: invalid})
			} else if name := entry.Bucket + "/" + entry.Key; r.isSelected(entry.Bucket, entry.Key) {
				p.versions[name] = append(p.versions[name], listedVersion{&entry.ManifestEntry, directory})
				p.hasVersions[entry.Bucket] = true
			}
			return ctx.Err()
		})
	})
}

// sortVersions puts the versions of each key in order, oldest first, and removes those that add nothing.
func (l versionList) sortVersions() {
	for name, entries := range l {
		slices.SortStableFunc(entries, func(a, b listedVersion) int { return a.Modified.Compare(b.Modified) })
		entries = slices.CompactFunc(entries, func(a, b listedVersion) bool { return a.VersionID == b.VersionID })
		// A marker can only follow an object.
		followsObject := false
		if l[name] = slices.DeleteFunc(entries, func(entry listedVersion) bool {
			isRedundant := entry.IsDeleteMarker && !followsObject
			followsObject = !entry.IsDeleteMarker
			return isRedundant
		}); len(l[name]) == 0 {
			delete(l, name)
		}
	}
}

// newFileObject returns the last of entries, with the others as its earlier versions.
func newFileObject(entries []listedVersion) Object {
	objects := make([]Object, len(entries))
	for index, entry := range entries {
		objects[index] = Object{Entry: entry.ManifestEntry, Open: func() (Content, error) { return openContent(entry.directory, entry.ManifestEntry) }}
	}
	newest := objects[len(objects)-1]
	newest.Earlier = objects[:len(objects)-1]
	return newest
}

// takeVersions removes and returns the versions of the key of current, followed by current. A quarantine can list that one twice.
func (l versionList) takeVersions(current listedVersion) []listedVersion {
	name := current.Bucket + "/" + current.Key
	defer delete(l, name)
	return append(slices.DeleteFunc(l[name], func(entry listedVersion) bool { return entry.VersionID == current.VersionID }), current)
}

// walkDeletedKeys starts the keys of p.versions that no manifest has had.
func (r *Importer) walkDeletedKeys(p *plan, start func(Object) error) error {
	for _, name := range slices.Sorted(maps.Keys(p.versions)) {
		entries := p.versions[name]
		// A quarantine has only some of a key's records. A marker keeps these versions noncurrent.
		if last := entries[len(entries)-1]; p.isQuarantine && !last.IsDeleteMarker {
			entries = append(entries, listedVersion{ManifestEntry: &export.ManifestEntry{Bucket: last.Bucket, Key: last.Key, IsDeleteMarker: true}})
		}
		if entries[len(entries)-1].IsDeleteMarker {
			if err := start(newFileObject(entries)); err != nil {
				return err
			}
			continue
		}
		for _, entry := range entries {
			r.addResult(Result{Outcome: OutcomeFailed, Name: name + "?versionId=" + entry.VersionID, Size: entry.Size, Cause: errNoCurrentVersion})
		}
	}
	return nil
}
