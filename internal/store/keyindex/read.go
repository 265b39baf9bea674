package keyindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/scheduler"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// ErrStopScan ends a scan early and without an error.
var ErrStopScan = commitlog.ErrStopScan

// minTaskKeys is the size from which a read yields to tile reads.
const minTaskKeys = 200

// Reader reads the live index or a snapshot of it.
type Reader struct {
	index  *Index
	source pebble.Reader
}

// Snapshot is the index and its derived data at one instant. It lasts for one
// call, so it never keeps obsolete index files for long.
type Snapshot struct {
	Reader
	*Overview
}

// TakeSnapshot returns the index as it is now.
func (x *Index) TakeSnapshot() Snapshot {
	x.publishMutex.Lock()
	defer x.publishMutex.Unlock()
	return Snapshot{Reader{index: x, source: x.db.NewSnapshot()}, x.overview.Load()}
}

// Release must follow TakeSnapshot.
func (v Snapshot) Release() { _ = v.source.Close() }

func (r Reader) decode(data []byte, message wire.Message) error {
	if err := wire.Decode(data, message); err != nil {
		return r.index.FailCorrupt(fmt.Errorf("decode %T: %w", message, err))
	}
	e, isEntry := message.(*schema.Entry)
	if !isEntry {
		return nil
	}
	if isAbridged(e) {
		if err := r.expand(e); err != nil {
			return err
		}
	}
	r.index.UpdateLoss(e)
	return nil
}

// get decodes a copy of the value of indexKey, if there is one.
func (r Reader) get(indexKey []byte, message wire.Message) error {
	value, closer, err := r.source.Get(indexKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return r.index.handleReadError(err)
	}
	defer closer.Close()
	return r.decode(bytes.Clone(value), message)
}

// GetEntry sets *e to the state of key.
func (r Reader) GetEntry(key string, e *schema.Entry) error {
	*e = schema.Entry{}
	e.Key = key
	err := r.get(appendRecordKey(make([]byte, 0, 1+len(key)), recordSpace, key), e)
	if err == nil && isLarge(e.Blobs) {
		r.index.largeCache.add(e)
	}
	return err
}

// GetEntries returns the state of keys.
func (r Reader) GetEntries(keys []string) ([]schema.Entry, error) {
	entries := entryPool.Get(len(keys))
	if err := r.visitEntries(keys, func(index int, e *schema.Entry) { entries[index] = *e }); err != nil {
		return nil, err
	}
	return entries, nil
}

// newTask returns the task of a read of up to keyCount keys. Only under overload does a batch of tile reads or of PUTs get one.
func (r Reader) newTask(keyCount int) *scheduler.Task {
	if keyCount < minTaskKeys {
		return nil
	}
	return r.index.options.Scheduler.NewTask()
}

// iterate runs use on an iterator over [lower, upper), and schedules a
// compaction if deletion markers made that slow.
func (r Reader) iterate(lower, upper []byte, use func(*pebble.Iterator) error) error {
	return r.iterateFor(&r.index.backgroundDeletions, lower, upper, use)
}

// iterateFor is iterate with the queue of that compaction.
func (r Reader) iterateFor(d *deletionRanges, lower, upper []byte, use func(*pebble.Iterator) error) error {
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return r.index.handleReadError(err)
	}
	defer iterator.Close()
	if err := use(iterator); err != nil && !errors.Is(err, ErrStopScan) {
		return err
	}
	return r.finishIteration(d, iterator, lower, upper)
}

// finishIteration counts the keys that iterator has skipped, and returns its error.
func (r Reader) finishIteration(d *deletionRanges, iterator *pebble.Iterator, lower, upper []byte) error {
	steps := iterator.Stats().ForwardStepCount
	r.index.skippedKeyCount.Add(uint64(max(0, steps[pebble.InternalIterCall]-steps[pebble.InterfaceCall])))
	if steps[pebble.InternalIterCall] > MinSkippedKeys+4*steps[pebble.InterfaceCall] {
		if iterator.Valid() {
			upper = append(bytes.Clone(iterator.Key()), 0)
		}
		r.index.scheduleCompaction(d, pebble.KeyRange{Start: lower, End: upper})
	}
	return r.index.handleReadError(iterator.Error())
}

// scan visits the keys in [lower, upper), without their key space byte. Both
// slices are valid only during the visit.
func (r Reader) scan(lower, upper []byte, visit func(key, value []byte) error) error {
	return r.iterate(lower, upper, func(iterator *pebble.Iterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return r.index.handleReadError(err)
			}
			if err := visit(iterator.Key()[1:], value); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r Reader) scanSpace(space byte, visit func(key, value []byte) error) error {
	return r.scan([]byte{space}, []byte{space + 1}, visit)
}

// ScanEntries visits the entries whose keys start with prefix.
func (r Reader) ScanEntries(prefix string, visit func(*schema.Entry) error) error {
	lower := appendRecordKey(nil, recordSpace, prefix)
	return r.scan(lower, getRecordPrefixEnd(prefix), func(key, value []byte) error {
		e := new(schema.Entry)
		e.Key = string(key)
		if err := r.decode(bytes.Clone(value), e); err != nil || e.IsEmpty() {
			return err
		}
		return visit(e)
	})
}

// scanVersions visits a range of tentativeSpace, provisionalSpace or tombstoneSpace, or with versionSpace of all records.
func (r Reader) scanVersions(space byte, versions record.VersionRange, visit func(record.Version, []byte) error) error {
	if space == versionSpace && r.index.separateTombstonesFrom.Less(versions.End) {
		return r.mergeVersions(versions, visit)
	}
	lower, upper := getVersionBounds(space, versions)
	return r.scan(lower, upper, func(key, _ []byte) error { return visit(parseVersion(key), key[versionSize:]) })
}

func (r Reader) listVersions(space byte, versions record.VersionRange, limit int) (keys []record.KeyVersion, end record.Version, err error) {
	end = versions.End
	task := r.newTask(limit)
	defer task.End()
	err = r.scanVersions(space, versions, func(version record.Version, key []byte) error {
		task.CountRecord()
		if len(keys) >= max(limit, 1) && version != keys[len(keys)-1].Version {
			end = version
			return ErrStopScan
		}
		if len(keys) == shortPageEntries {
			keys = slices.Grow(keys, max(min(limit, MaxPageEntries)-shortPageEntries, 0))
		}
		keys = append(keys, record.KeyVersion{Key: string(key), Version: version})
		return nil
	})
	return keys, end, err
}

// SumVersions computes the digest of a range from the version index.
func (r Reader) SumVersions(versions record.VersionRange) (sum record.Digest, err error) {
	err = r.scanVersions(versionSpace, versions, func(version record.Version, key []byte) error {
		sum = sum.Add(hashRecord(key, version))
		return nil
	})
	return sum, err
}

// ListTentative is ListVersions for the tentative records.
func (v Snapshot) ListTentative(versions record.VersionRange, limit int) ([]record.KeyVersion, record.Version, error) {
	if v.Totals.Tentative == 0 {
		return nil, versions.End, nil
	}
	return v.listVersions(tentativeSpace, versions, limit)
}

// ListProvisional is ListVersions for the provisional records.
func (v Snapshot) ListProvisional(versions record.VersionRange, limit int) ([]record.KeyVersion, record.Version, error) {
	if v.Totals.Provisional == 0 {
		return nil, versions.End, nil
	}
	return v.listVersions(provisionalSpace, versions, limit)
}

// FindBlobReferences returns the keys whose records have the blob, and its size.
func (r Reader) FindBlobReferences(id record.BlobID) (keys []string, size int64, err error) {
	prefix := appendBlobKey(nil, id, "")
	err = r.scan(prefix, []byte(record.GetPrefixEnd(string(prefix))), func(key, value []byte) error {
		keys, size = append(keys, string(key[len(id):])), int64(binary.BigEndian.Uint64(value))
		return nil
	})
	return keys, size, err
}

// ListVersions returns the first limit records of a range, and the version at which
// it stopped. It exceeds limit rather than separate keys with equal versions.
func (r Reader) ListVersions(versions record.VersionRange, limit int) ([]record.KeyVersion, record.Version, error) {
	return r.listVersions(versionSpace, versions, limit)
}

// ListTombstones is ListVersions for the tombstones.
func (r Reader) ListTombstones(versions record.VersionRange, limit int) ([]record.KeyVersion, record.Version, error) {
	return r.listVersions(tombstoneSpace, versions, limit)
}

// ScanBorrowedEntries visits the entries from key start on without copying them. An entry and
// all that it refers to are valid only during the visit, except for the result of CloneEntry.
func (r Reader) ScanBorrowedEntries(start string, visit func(*schema.Entry) error) error {
	var e schema.Entry
	return r.scan(appendRecordKey(nil, recordSpace, start), []byte{recordSpace + 1}, func(key, value []byte) error {
		if err := r.decodeBorrowed(key, value, &e); err != nil || e.IsEmpty() {
			return err
		}
		return visit(&e)
	})
}

// decodeBorrowed sets *e to an entry that aliases key and value.
func (r Reader) decodeBorrowed(key, value []byte, e *schema.Entry) error {
	*e = schema.Entry{}
	e.Key = unsafe.String(unsafe.SliceData(key), len(key))
	return r.decode(value, e)
}

// CloneEntry returns a copy of a borrowed entry.
func CloneEntry(borrowed *schema.Entry) schema.Entry {
	e := *borrowed
	e.Key, e.Metadata, e.Location.Inline = strings.Clone(e.Key), bytes.Clone(e.Metadata), bytes.Clone(e.Location.Inline)
	return e
}

// ListMarked returns the first limit keys from start on that have a damage or suspect
// mark, each with its highest version.
func (r Reader) ListMarked(start string, limit int) (keys []record.KeyVersion, err error) {
	err = r.scan(appendRecordKey(nil, damageSpace, start), []byte{damageSpace + 1}, func(key, value []byte) error {
		if len(keys) >= limit {
			return ErrStopScan
		}
		keys = append(keys, record.KeyVersion{Key: string(key), Version: parseVersion(value)})
		return nil
	})
	return keys, err
}

// ScanBlobs visits each referenced blob once, in the order of the IDs.
func (r Reader) ScanBlobs(visit func(record.Blob)) error {
	var last *record.Blob
	return r.scanSpace(blobSpace, func(key, value []byte) error {
		if id := record.BlobID(key); last == nil || id != last.ID {
			last = &record.Blob{ID: id, Size: int64(binary.BigEndian.Uint64(value))}
			visit(*last)
		}
		return nil
	})
}
