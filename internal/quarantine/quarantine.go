// Package quarantine saves the records that recovery removes although they may be the last copies of acknowledged writes.
//
// The directory has one subdirectory for each batch, in the format of package export. A batch gets its name only once
// it is durable, and nothing here changes or deletes it afterwards. The names sort in the order of their creation, as far
// as the clock is right.
package quarantine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
)

const (
	// partialPrefix starts the name of the batch that is being written. The store still has its records, so it can be deleted.
	partialPrefix   = ".partial-"
	batchTimeFormat = "20060102T150405.000000Z"

	// maxBatchBytes bounds the space that a record takes twice, unless it is larger itself.
	maxBatchBytes = 1 << 30
	// recordOverheadBytes estimates the space for a record's directory entries, list line and last block.
	recordOverheadBytes = 8 << 10
)

// Source is the replica whose records are saved.
type Source interface {
	replica.BlobSource
	Lookup(key string, entry *replica.LocalEntry) error
	ReadEntryBody(ctx context.Context, entry *replica.LocalEntry, offset, length int64) (*replica.DataReply, error)
	RecheckDamage(ctx context.Context, key string) (missing []record.Blob, err error)
	GetStatus(ctx context.Context, request *replica.StatusRequest) (*replica.StatusReply, error)
}

// Options configure a Quarantine. All fields are required.
type Options struct {
	FS vfs.FS
	// Directory is created when the first record is saved. Its parent must exist.
	Directory string
	// NodeName keeps apart the partial batches of nodes that share Directory.
	NodeName string
	Source   Source
	Now      func() time.Time
}

// Quarantine writes batches. It is safe for concurrent use.
type Quarantine struct {
	options Options
	mutex   sync.Mutex
}

// New returns a quarantine without accessing its directory.
func New(options Options) *Quarantine { return &Quarantine{options: options} }

// GetDirectory returns Options.Directory.
func (q *Quarantine) GetDirectory() string { return q.options.Directory }

// HasBatches reports whether the directory has a batch that an operator has yet to import or delete.
func (q *Quarantine) HasBatches() bool {
	names, _ := q.options.FS.List(q.options.Directory) // Save reports a directory that is not usable.
	return slices.ContainsFunc(names, func(name string) bool {
		_, err := time.Parse(batchTimeFormat, name)
		return err == nil
	})
}

// Save makes the first savedCount of records durable in one batch. That is at least one, unless it fails or records
// is empty. A record that the source no longer has at that version counts as saved. waitForTurn paces each read.
func (q *Quarantine) Save(
	ctx context.Context, records []record.KeyVersion, waitForTurn func(ctx context.Context, byteCount int64) error,
) (savedCount int, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	freeBytes, err := q.prepareDirectory()
	if err != nil {
		return 0, err
	}
	entries, savedCount, err := q.selectEntries(records, freeBytes)
	if err == nil && len(entries) > 0 {
		err = q.writeBatch(ctx, entries, waitForTurn)
	}
	if err != nil {
		return 0, err
	}
	return savedCount, nil
}

func (q *Quarantine) getPath(name string) string {
	return q.options.FS.PathJoin(q.options.Directory, name)
}

func (q *Quarantine) getPartialPath() string { return q.getPath(partialPrefix + q.options.NodeName) }

// prepareDirectory creates the directory, removes a partial batch, and returns the space that a batch may take.
// That leaves the reserve of a store on the same file system, which it needs in order to drop the records.
func (q *Quarantine) prepareDirectory() (freeBytes int64, err error) {
	files, parent := q.options.FS, q.options.FS.PathDir(q.options.Directory)
	if _, err := files.Stat(parent); err != nil {
		return 0, err
	}
	if err := files.MkdirAll(q.options.Directory, directoryMode); err != nil {
		return 0, err
	}
	if err := errors.Join(filesystem.SyncDirectory(files, parent), files.RemoveAll(q.getPartialPath())); err != nil {
		return 0, err
	}
	usage, err := files.GetDiskUsage(q.options.Directory)
	return int64(usage.AvailBytes) - datadir.GetDefaultReserveBytes(int64(usage.TotalBytes)), err
}

// selectEntries returns the entries of the first recordCount of records, which fit into freeBytes and maxBatchBytes.
func (q *Quarantine) selectEntries(records []record.KeyVersion, freeBytes int64) (entries []*replica.LocalEntry, recordCount int, err error) {
	var batchBytes int64
	for index, selected := range records {
		entry := new(replica.LocalEntry)
		if err := q.options.Source.Lookup(selected.Key, entry); err != nil {
			return nil, 0, err
		}
		if entry.Version != selected.Version {
			continue
		}
		batchBytes += entry.Size + recordOverheadBytes
		if len(entries) > 0 && batchBytes > min(freeBytes, maxBatchBytes) {
			return entries, index, nil
		} else if batchBytes > freeBytes {
			return nil, 0, fmt.Errorf("its file system needs %s more free space", humanize.IBytes(uint64(batchBytes-freeBytes)))
		}
		entries = append(entries, entry)
	}
	return entries, len(records), nil
}

func (q *Quarantine) writeBatch(
	ctx context.Context, entries []*replica.LocalEntry, waitForTurn func(context.Context, int64) error,
) error {
	files, partialPath := q.options.FS, q.getPartialPath()
	destination, err := createDestination(files, partialPath)
	if err != nil {
		return err
	}
	batch := &batchWriter{ctx: ctx, source: q.options.Source, waitForTurn: waitForTurn}
	if err := batch.writeEntries(destination, entries); err != nil {
		return errors.Join(err, files.RemoveAll(partialPath))
	}
	batchPath, err := q.chooseBatchPath()
	if err == nil {
		err = files.Rename(partialPath, batchPath)
	}
	if err != nil {
		return err
	}
	return filesystem.SyncDirectory(files, q.options.Directory)
}

// chooseBatchPath returns an unused path that is named after the current time.
func (q *Quarantine) chooseBatchPath() (string, error) {
	for created := q.options.Now(); ; created = created.Add(time.Microsecond) {
		path := q.getPath(created.UTC().Format(batchTimeFormat))
		if _, err := q.options.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
	}
}
