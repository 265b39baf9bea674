package keyindex

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
)

// The version index is the union of versionSpace and tombstoneSpace. A tombstone that was in both
// would cost two more writes, of eight for a delete and its collection (journal/expiry.md).

// isInVersionSpace reports whether a record has a key in versionSpace.
func (x *Index) isInVersionSpace(version record.Version, isTombstone bool) bool {
	return !isTombstone || version.Less(x.separateTombstonesFrom)
}

// separateTombstones sets separateTombstonesFrom at Open. The tombstones that 0.2.0 has written stay in both spaces.
func (x *Index) separateTombstones(loaded *Overview) error {
	if !loaded.hasSeparateTombstones && loaded.Totals.Tombstones > 0 {
		highest, err := x.findLastVersion(versionSpace, record.Version{})
		if err != nil {
			return err
		}
		loaded.separateTombstonesFrom = highest.Next()
	}
	loaded.hasSeparateTombstones, x.separateTombstonesFrom = true, loaded.separateTombstonesFrom
	return nil
}

func getVersionBounds(space byte, versions record.VersionRange) (lower, upper []byte) {
	return appendVersionKey(nil, space, versions.Start, ""), appendVersionKey(nil, space, versions.End, "")
}

// mergeVersions visits all records of a range at one instant, in version order.
func (r Reader) mergeVersions(versions record.VersionRange, visit func(record.Version, []byte) error) error {
	lower, upper := getVersionBounds(versionSpace, versions)
	return r.iterate(lower, upper, func(records *pebble.Iterator) error {
		versions.Start = versions.Start.Max(r.index.separateTombstonesFrom)
		lower, upper := getVersionBounds(tombstoneSpace, versions)
		tombstones, err := records.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: lower, UpperBound: upper}})
		if err != nil {
			return r.index.handleReadError(err)
		}
		defer tombstones.Close()
		err = mergeIterators(records, tombstones, lower, func(key []byte) error { return visit(parseVersion(key), key[versionSize:]) })
		return cmp.Or(r.finishIteration(&r.index.backgroundDeletions, tombstones, lower, upper), err)
	})
}

// mergeIterators visits the keys of both iterators without their key space byte, until either fails. It moves tombstones,
// from start on, only as far as the next of records, since millions of deletion markers may follow.
func mergeIterators(records, tombstones *pebble.Iterator, start []byte, visit func(key []byte) error) error {
	hasFailed := func() bool { return records.Error() != nil || tombstones.Error() != nil }
	var limit []byte
	state, isPositioned := pebble.IterAtLimit, false
	for records.First(); !hasFailed(); records.Next() {
		if !records.Valid() {
			limit = nil
		} else if state != pebble.IterExhausted {
			limit = append(append(limit[:0], tombstoneSpace), records.Key()[1:]...)
		}
		if !isPositioned {
			state, isPositioned = tombstones.SeekGEWithLimit(start, limit), true
		} else if state == pebble.IterAtLimit {
			state = tombstones.NextWithLimit(limit)
		}
		for ; state == pebble.IterValid && (limit == nil || bytes.Compare(tombstones.Key(), limit) < 0); state = tombstones.NextWithLimit(limit) {
			if err := visit(tombstones.Key()[1:]); err != nil {
				return err
			}
		}
		if limit == nil || hasFailed() {
			break
		}
		if err := visit(records.Key()[1:]); err != nil {
			return err
		}
	}
	return nil
}

// FindHighestVersion returns the zero Version for an empty index.
func (r Reader) FindHighestVersion() (record.Version, error) {
	highest, err := r.findLastVersion(versionSpace, record.Version{})
	if err != nil {
		return highest, err
	}
	return r.findLastVersion(tombstoneSpace, highest)
}

// findLastVersion returns the highest version in space, or minimum if that is higher.
func (r Reader) findLastVersion(space byte, minimum record.Version) (highest record.Version, err error) {
	lower, upper := getVersionBounds(space, record.VersionRange{Start: minimum, End: record.MaxVersion})
	err = r.iterate(lower, upper, func(iterator *pebble.Iterator) error {
		if iterator.Last() {
			highest = parseVersion(iterator.Key()[1:])
		}
		return nil
	})
	return highest.Max(minimum), err
}

// ScanTombstones implements replica.LocalMaintenance.
func (r Reader) ScanTombstones(start record.Version, limit int, visit func(version record.Version, key []byte)) error {
	task := r.newTask(limit)
	defer task.End()
	return r.scanVersions(tombstoneSpace, record.VersionRange{Start: start, End: record.MaxVersion}, func(version record.Version, key []byte) error {
		task.CountRecord()
		visit(version, key)
		if limit--; limit <= 0 {
			return ErrStopScan
		}
		return nil
	})
}
