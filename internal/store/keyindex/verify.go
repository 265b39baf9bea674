package keyindex

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"plenum/internal/record"
	"plenum/internal/store/schema"
)

// derivedSums has an order-independent hash of each derived key space.
type derivedSums map[byte]record.Digest

func (d derivedSums) add(indexKey []byte) {
	d[indexKey[0]] = d[indexKey[0]].Add(hashRecord(indexKey[1:], record.Version{}))
}

func (d derivedSums) addEntry(x *Index, e *schema.Entry) {
	if !e.Version.IsZero() && x.isInVersionSpace(e.Version, e.Tombstone) {
		d.add(appendVersionKey(nil, versionSpace, e.Version, e.Key))
	}
	if e.Tombstone {
		d.add(appendVersionKey(nil, tombstoneSpace, e.Version, e.Key))
	}
	if e.Tentative {
		d.add(appendVersionKey(nil, tentativeSpace, e.Version, e.Key))
	}
	if e.Provisional {
		d.add(appendVersionKey(nil, provisionalSpace, e.Version, e.Key))
	}
	if e.GetSummary().IsUncountable {
		d.add(appendRecordKey(nil, damageSpace, e.Key))
	}
	for _, share := range appendExtents(nil, new(e.GetSummary())) {
		d.add(appendExtentKey(nil, share.file, share.offset, e.Key))
	}
	seen := map[record.BlobID]bool{}
	for _, blob := range e.Blobs {
		if !seen[blob.ID] {
			seen[blob.ID] = true
			d.add(appendBlobKey(nil, blob.ID, e.Key))
		}
	}
}

// Verify passes each entry to visit, and each way in which the derived data differs from the
// entries to addProblem. No write may overlap with it.
func (x *Index) Verify(ctx context.Context, visit func(*schema.Entry), addProblem func(format string, arguments ...any)) error {
	stored := x.overview.Load()
	var counted Totals
	scopes := ScopeSums{}
	sums, liveBytes, usages := derivedSums{}, map[uint64]int64{}, x.options.Bodies.ListUsage()
	err := x.ScanEntries("", func(e *schema.Entry) error {
		f := e.GetSummary()
		counted.add(e.Key, &f, 1)
		scopes.addEntry(e.Key, &f, 1)
		liveBytes[f.File] += f.FileBytes
		for _, share := range appendExtents(nil, &f) {
			usage := usages[share.file]
			share.addTo(&usage, &f, -1)
			usages[share.file] = usage
		}
		sums.addEntry(x, e)
		if _, isHidden := x.gaps.search(e.Key); isHidden && !isHideable(e) {
			addProblem("listings skip key %q, which is not a committed tombstone", e.Key)
		}
		visit(e)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	if counted != stored.Totals {
		addProblem("the stored totals are %+v, but the records have %+v", stored.Totals, counted)
	}
	if stored.AreScopesCounted && !maps.Equal(scopes, x.scopes.sums) {
		addProblem("the stored usage of the buckets is %+v, but the records have %+v", x.scopes.sums, scopes)
	}
	for _, g := range x.options.Log.Segments.List() {
		if g.LiveBytes != liveBytes[g.Number] {
			addProblem("segment %d has %d live bytes, but the records have %d", g.Number, g.LiveBytes, liveBytes[g.Number])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(usages)) {
		if excess := usages[id]; excess.LiveBytes != 0 || excess.RecordCount != 0 || excess.CountableCount != 0 {
			addProblem("the stored usage of %s differs from that of the records by %d bytes, %d records and %d countable ones",
				id, excess.LiveBytes, excess.RecordCount, excess.CountableCount)
		}
	}
	if isCorrect, err := x.verifySlots(ctx); err != nil {
		return err
	} else if !isCorrect {
		addProblem("the file %s differs from the records, and should be removed", SlotFileName)
	}
	return x.verifyDerivedKeys(ctx, sums, addProblem)
}

func (x *Index) verifyDerivedKeys(ctx context.Context, expected derivedSums, addProblem func(string, ...any)) error {
	actual := derivedSums{}
	for _, space := range []byte{blobSpace, damageSpace, extentSpace, tentativeSpace, provisionalSpace, tombstoneSpace, versionSpace} {
		err := x.scanSpace(space, func(key, _ []byte) error {
			actual.add(bytes.Join([][]byte{{space}, key}, nil))
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		if actual[space] != expected[space] {
			addProblem("index key space %q has digest %s, but the records imply %s", space, actual[space], expected[space])
		}
	}
	runs := x.overview.Load().runs
	for version := (record.Version{}); version != record.MaxVersion; {
		current := runs.findVersion(version)
		sum, err := x.SumVersions(current.VersionRange)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if sum != current.Digest {
			addProblem("the run at version %s has digest %s, but its records have %s", current.Start, current.Digest, sum)
		}
		version = current.End
	}
	return nil
}
