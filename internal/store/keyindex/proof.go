package keyindex

import (
	"context"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// This file checks what Pebble's recovery has produced (journal/index-proof.md).

// checkTablesAreVisible fails if a table has writes that Pebble takes for future ones.
//
// Pebble ends its MANIFEST at the first unreadable record. Each prefix of that file is an earlier
// state of the index, except the first record alone: that has tables but no sequence number.
// Their keys are then hidden, until new writes raise the sequence number and uncover them.
func (x *Index) checkTablesAreVisible() error {
	snapshot := x.db.NewSnapshot()
	nextSequenceNumber := x.db.Metrics().Snapshots.EarliestSeqNum
	_ = snapshot.Close() // It has read nothing.
	levels, err := x.db.SSTables()
	if err != nil {
		return x.handleReadError(err)
	}
	for _, tables := range levels {
		for index := range tables {
			if table := &tables[index]; table.LargestSeqNum >= nextSequenceNumber {
				return x.FailCorrupt(fmt.Errorf("table %s has sequence number %d, but the MANIFEST ends before %d",
					table.FileNum, table.LargestSeqNum, nextSequenceNumber))
			}
		}
	}
	return nil
}

// origin is the history hash of the empty log, which differs for each data directory.
type origin uint64

func (o *origin) Code(c *wire.Codec) { c.Fixed64((*uint64)(o)) }

// checkOrigin fails if the index belongs to another data directory. A new index gets its origin.
func (x *Index) checkOrigin() error {
	var stored origin
	switch err := x.get([]byte{originSpace}, &stored); {
	case err != nil:
		return err
	case stored == 0 && x.GetOverview().Position.Commit == 0:
		return x.SaveOrigin()
	case stored != 0 && stored != origin(x.options.Start.History):
		return x.FailCorrupt(fmt.Errorf("%s belongs to another data directory", x.directory.GetPath(DirectoryName)))
	}
	x.hasOrigin.Store(stored != 0)
	return nil
}

// NeedsAudit reports whether the index is from a release up to 0.2.0, which may have opened it
// with hidden tables. Audit and then SaveOrigin end that.
func (x *Index) NeedsAudit() bool { return !x.hasOrigin.Load() }

// SaveOrigin binds the index to its data directory. It is a write.
func (x *Index) SaveOrigin() error {
	u := x.beginUpdate()
	u.set([]byte{originSpace}, new(origin(x.options.Start.History)))
	if err := x.writeBatch(u.batch, &u.Overview); err != nil {
		return err
	}
	x.hasOrigin.Store(true)
	return nil
}

// ReadAllKeys reads every block of the index, and so requests a rebuild if one is corrupt. An error of visit ends the scan.
func (x *Index) ReadAllKeys(visit func() error) error {
	return x.scan(nil, nil, func(_, _ []byte) error { return visit() })
}

// Audit scans all entries, and requests a rebuild unless they add up to the stored totals and digest.
// Those follow from the summaries in the log, so an entry that has changed without a commit shows
// as a difference, which later commits preserve. An error of visit ends the scan.
func (x *Index) Audit(ctx context.Context, visit func() error) error {
	view := x.TakeSnapshot()
	defer view.Release()
	var totals Totals
	var digest record.Digest
	err := view.ScanBorrowedEntries("", func(e *schema.Entry) error {
		totals.add(e.Key, new(e.GetSummary()), 1)
		if !e.Version.IsZero() {
			digest = digest.Add(record.HashRecord(e.Key, e.Version))
		}
		if err := visit(); err != nil {
			return err
		}
		return ctx.Err()
	})
	if err != nil || totals == view.Totals && digest == view.GetDigest() {
		return err
	}
	return x.FailCorrupt(fmt.Errorf("the entries have totals %+v and digest %s, but the log implies %+v and %s",
		totals, digest, view.Totals, view.GetDigest()))
}
