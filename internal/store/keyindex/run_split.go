package keyindex

import (
	"slices"

	"plenum/internal/record"
)

// A bulk copy adds thousands of consecutive versions to one run. RecountRun would read them all back, in the committer.

// digestChange is what one record adds to the digest of its run, or removes from it.
type digestChange struct {
	version    record.Version
	difference record.Digest
}

func (c digestChange) isIn(versions record.VersionRange) bool {
	return !c.version.Less(versions.Start) && c.version.Less(versions.End)
}

func compareDigestChanges(a, b digestChange) int { return a.version.Compare(b.version) }

// selectDigestChanges returns the changes within versions, from the lowest addition on.
func (u *update) selectDigestChanges(versions record.VersionRange) (changes []digestChange) {
	start, count := versions.End, 0
	for _, change := range u.digestChanges {
		if change.isIn(versions) {
			if count++; change.difference.Count == 1 {
				start = start.Min(change.version)
			}
		}
	}
	versions.Start, changes = start, make([]digestChange, 0, count)
	for _, change := range u.digestChanges {
		if change.isIn(versions) {
			changes = append(changes, change)
		}
	}
	return changes
}

// splitRun replaces the run with versions, whose digest after the update is total, by runs of at most about runLength records.
// It reads only the stored records above the first new one. It returns false, and changes nothing, if RecountRun must do that.
func (u *update) splitRun(versions record.VersionRange, total record.Digest, runLength uint64) bool {
	if u.digestChanges == nil || int64(u.runChanges[versions.Start].Count) < int64(runLength) {
		return false
	}
	changes := u.selectDigestChanges(versions)
	start := slices.MinFunc(changes, compareDigestChanges).version
	err := u.index.scanVersions(versionSpace, record.VersionRange{Start: start, End: versions.End}, func(version record.Version, key []byte) error {
		changes = append(changes, digestChange{version, hashRecord(key, version)})
		return nil
	})
	if err != nil {
		return false // RecountRun retries a transient error, and reports any other.
	}
	slices.SortStableFunc(changes, compareDigestChanges) // It merges the few ascending sequences.
	var upper, digest record.Digest
	for _, change := range changes {
		upper = upper.Add(change.difference)
	}
	// The next part of a descending copy then also lands above all records of its run.
	if lower := total.Subtract(upper); lower.Count > 0 {
		u.putRun(versions.Start, lower)
	} else {
		start = versions.Start
	}
	partLength := upper.Count/max(upper.Count/runLength, 1) + 1
	for index, change := range changes {
		if index > 0 && change.version != changes[index-1].version && digest.Count >= min(partLength, runLength+runLength/2) && upper != digest {
			u.putRun(start, digest)
			start, upper, digest = change.version, upper.Subtract(digest), record.Digest{}
		}
		digest = digest.Add(change.difference)
	}
	u.putRun(start, digest)
	return true
}
