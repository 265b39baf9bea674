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

// versionList has the selected lines of one export's version list by BUCKET/KEY, oldest first.
type versionList map[string][]*export.ManifestEntry

// readVersionList reports each invalid line.
func (r *Importer) readVersionList(ctx context.Context, directory string) (versionList, error) {
	versions := versionList{}
	if r.options.IsCurrentOnly {
		return versions, nil
	}
	err := readListFile(directory, export.VersionListName, func(list io.Reader) error {
		return export.ReadList(list, func(entry *export.VersionEntry, invalid *export.LineError) error {
			if invalid != nil {
				r.addResult(Result{Outcome: OutcomeInvalid, Name: filepath.Join(directory, export.VersionListName), Cause: invalid})
			} else if name := entry.Bucket + "/" + entry.Key; r.isSelected(entry.Bucket, entry.Key) {
				versions[name] = append(versions[name], &entry.ManifestEntry)
			}
			return ctx.Err()
		})
	})
	for name, entries := range versions {
		slices.SortStableFunc(entries, func(a, b *export.ManifestEntry) int { return a.Modified.Compare(b.Modified) })
		// A marker can only follow an object.
		followsObject := false
		if versions[name] = slices.DeleteFunc(entries, func(entry *export.ManifestEntry) bool {
			isRedundant := entry.IsDeleteMarker && !followsObject
			followsObject = !entry.IsDeleteMarker
			return isRedundant
		}); len(versions[name]) == 0 {
			delete(versions, name)
		}
	}
	return versions, err
}

// newFileObject returns the last of entries, with the others as its earlier versions.
func newFileObject(directory string, entries []*export.ManifestEntry) Object {
	objects := make([]Object, len(entries))
	for index, entry := range entries {
		objects[index] = Object{Entry: entry, Open: func() (Content, error) { return openContent(directory, entry) }}
	}
	newest := objects[len(objects)-1]
	newest.Earlier = objects[:len(objects)-1]
	return newest
}

// takeVersions removes and returns the versions of the key of current, followed by current.
func (l versionList) takeVersions(current *export.ManifestEntry) []*export.ManifestEntry {
	name := current.Bucket + "/" + current.Key
	defer delete(l, name)
	return append(l[name], current)
}

// walkDeletedKeys starts the keys of versions that the manifest has not had.
func (r *Importer) walkDeletedKeys(directory string, versions versionList, start func(Object) error) error {
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		entries := versions[name]
		if entries[len(entries)-1].IsDeleteMarker {
			if err := start(newFileObject(directory, entries)); err != nil {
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
