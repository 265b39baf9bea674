// Package restore reads a backup: it uploads a checkpoint to an S3 endpoint or writes it to files, and verifies all checkpoints.
// It needs only the target, and passes on no byte before it has verified the checksum of its extent.
package restore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/entrydb"
	"plenum/internal/record"
	"plenum/internal/wire"
)

const (
	// planSpace has entries in the order of their content, so that each pack is read once, in large ranges.
	planSpace = "p"
	// batchBytes bounds a write to the database.
	batchBytes = 4 << 20
)

// Workspace is a temporary database, which sorts what does not fit in memory.
type Workspace struct {
	entrydb.Reader
	db         *pebble.DB
	directory  string
	batch      *pebble.Batch
	writeCount atomic.Int64
	// hasKeySpace is indexed by the first byte of a record's key. It saves a lookup of the tags of each object.
	hasKeySpace [256]bool
	// scanned is the entry whose record ScanRecords has visited last.
	scanned *archive.Entry
}

// NewWorkspace creates a database below parent, or below the directory for temporary files if that is empty.
func NewWorkspace(parent string) (*Workspace, error) {
	directory, err := os.MkdirTemp(parent, "plenum-backup-")
	if err != nil {
		return nil, fmt.Errorf("create the work directory: %w", err)
	}
	w, err := openWorkspace(vfs.Default, directory)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	w.directory = directory
	return w, nil
}

// NewMemoryWorkspace is for small backups.
func NewMemoryWorkspace() (*Workspace, error) { return openWorkspace(vfs.NewMem(), "") }

func openWorkspace(fs vfs.FS, directory string) (*Workspace, error) {
	db, err := entrydb.Open(fs, directory, true)
	if err != nil {
		return nil, err
	}
	return &Workspace{Reader: entrydb.Reader{Source: db}, db: db, batch: db.NewBatch()}, nil
}

// Close deletes the database.
func (w *Workspace) Close() error {
	return errors.Join(w.batch.Close(), w.db.Close(), os.RemoveAll(w.directory))
}

// GetWriteCount is a measure of progress, which may be called at any time.
func (w *Workspace) GetWriteCount() int64 { return w.writeCount.Load() }

// flushBatch commits the batch if it has at least minBytes.
func (w *Workspace) flushBatch(minBytes int) error {
	if w.batch.Len() < minBytes {
		return nil
	}
	defer w.batch.Reset()
	w.writeCount.Add(int64(w.batch.Count()))
	return w.batch.Commit(pebble.NoSync)
}

// applyEntry adds entry to the batch.
func (w *Workspace) applyEntry(entry *archive.Entry) error {
	w.hasKeySpace[entry.Key[0]] = true
	return entrydb.ApplyEntry(w.batch, entry)
}

// addToPlan keeps one of the entries that have the same key and first extent.
func (w *Workspace) addToPlan(entry *archive.Entry) error {
	var first archive.Extent
	if len(entry.Extents) > 0 {
		first = entry.Extents[0]
	}
	key := []byte(planSpace)
	for _, field := range [...]uint64{first.Pack.Segment, first.Pack.Random, uint64(first.Offset)} {
		key = binary.BigEndian.AppendUint64(key, field)
	}
	return errors.Join(w.batch.Set(append(key, entry.Key...), wire.Append(nil, entry), nil), w.flushBatch(batchBytes))
}

func (w *Workspace) scanPlan(ctx context.Context, visit func(*archive.Entry) error) error {
	if err := w.flushBatch(0); err != nil {
		return err
	}
	return w.ScanEncodedEntries(planSpace, func(entry *archive.Entry) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return visit(entry)
	})
}

// GetRecord implements catalog.RecordSource.
func (w *Workspace) GetRecord(key string) (*record.Record, error) {
	if !w.hasKeySpace[key[0]] {
		return nil, nil
	}
	entry, err := w.GetEntry(key)
	if entry == nil || !entry.IsLive() {
		return nil, err
	}
	return &entry.Record, nil
}

// ScanRecords implements catalog.RecordSource.
func (w *Workspace) ScanRecords(prefix string, visit func(*record.Record) error) error {
	return w.ScanEntries(prefix, func(entry *archive.Entry) error {
		if !entry.IsLive() {
			return nil
		}
		w.scanned = entry
		return visit(&entry.Record)
	})
}
