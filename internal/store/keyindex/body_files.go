package keyindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
	"plenum/internal/store/schema"
)

// extentPrefixSize is the size of a key of extentSpace without the record's key.
const extentPrefixSize = 16

// BodyFiles is the part of bodies.Set that the index uses. No method may do I/O.
type BodyFiles interface {
	GetUsage(bodies.FileID) bodies.Usage
	SetUsage(id bodies.FileID, usage bodies.Usage, freed ...bodies.Range)
	ListUsage() map[bodies.FileID]bodies.Usage
	HasLoss() bool
	IsLost(bodies.FileID) bool
	GetLostCount() int64
	ListLostFiles() []bodies.FileID
}

func makeBodyFileKey(id bodies.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{bodyFileSpace}, uint64(id))
}

// appendExtentKey includes the record's key, because a rebuild from a log with gaps can
// find two records at one location.
func appendExtentKey(buffer []byte, file uint64, offset int64, key string) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, extentSpace), file)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(offset)), key...)
}

// ScanExtents visits the current bodies of a file in the order of their offsets. key is
// valid only during the visit.
func (r Reader) ScanExtents(id bodies.FileID, visit func(stored bodies.Range, key []byte) error) error {
	lower, upper := appendExtentKey(nil, uint64(id), 0, ""), appendExtentKey(nil, uint64(id)+1, 0, "")
	return r.scan(lower, upper, func(key, value []byte) error {
		size, length := binary.Uvarint(value)
		if length <= 0 || len(key) <= extentPrefixSize {
			return r.index.FailCorrupt(fmt.Errorf("the extent %x has the value %x", key, value))
		}
		offset := int64(binary.BigEndian.Uint64(key[8:]))
		return visit(bodies.Range{Start: offset, End: offset + int64(size)}, key[extentPrefixSize:])
	})
}

// usageChange is the usage of a body file after an index update.
type usageChange struct {
	bodies.Usage
	freed []bodies.Range
}

// addBodyUsage counts a summary with sign 1, or takes it back with sign -1.
func addBodyUsage(usage *bodies.Usage, f *schema.Summary, sign int64) {
	usage.LiveBytes += sign * f.FileBytes
	usage.End = max(usage.End, f.Offset+schema.GetStoredSize(f.Size))
	if !f.IsUncountable {
		usage.CountableCount += sign
	}
}

// writeExtents updates everything that is derived from the locations in body files.
func (u *update) writeExtents(key string, previous, next *schema.Summary) {
	isKept := previous.File == next.File && previous.Offset == next.Offset && previous.Size == next.Size
	write := func(f *schema.Summary, sign int64) {
		if !bodies.IsFileID(f.File) {
			return
		}
		id := bodies.FileID(f.File)
		change := u.bodyChanges[id]
		if change == nil {
			change = &usageChange{Usage: u.index.options.Bodies.GetUsage(id)}
			u.bodyChanges[id] = change
		}
		addBodyUsage(&change.Usage, f, sign)
		if isKept {
			return
		}
		change.IsReclaimed = false
		if sign < 0 {
			change.freed = append(change.freed, bodies.Range{Start: f.Offset, End: f.Offset + f.FileBytes})
		}
		u.value = binary.AppendUvarint(u.value[:0], uint64(schema.GetStoredSize(f.Size)))
		u.write(sign, appendExtentKey(u.key, f.File, f.Offset, key), u.value)
	}
	write(previous, -1)
	write(next, 1)
}

func (u *update) writeBodyUsage() {
	for id, change := range u.bodyChanges {
		if change.LiveBytes == 0 {
			change.Usage = bodies.Usage{}
			u.write(-1, makeBodyFileKey(id), nil)
		} else {
			u.set(makeBodyFileKey(id), &change.Usage)
		}
	}
}

// reportBodyUsage must follow the index write, since it starts the reclaiming of what that freed.
func (u *update) reportBodyUsage() {
	for id, change := range u.bodyChanges {
		u.index.options.Bodies.SetUsage(id, change.Usage, change.freed...)
	}
}

func (x *Index) loadBodyUsage() error {
	return x.scanSpace(bodyFileSpace, func(key, value []byte) error {
		var usage bodies.Usage
		err := x.decode(value, &usage)
		x.options.Bodies.SetUsage(bodies.FileID(binary.BigEndian.Uint64(key)), usage)
		return err
	})
}

// UpdateLoss sets e.Damaged exactly if the index says so or the file with its body is lost.
func (x *Index) UpdateLoss(e *schema.Entry) {
	location := &e.Location
	if bodies.IsFileID(location.File) && !e.HasDamageMark() {
		location.IsLost = x.options.Bodies.IsLost(bodies.FileID(location.File))
		e.Damaged = location.IsLost
	}
}

// ListLostRecords returns the first limit records from key start on whose body files are lost.
func (x *Index) ListLostRecords(ctx context.Context, start string, limit int) (lost []record.KeyVersion, err error) {
	if !x.options.Bodies.HasLoss() {
		return nil, nil
	}
	// A short page ends a caller's paging, so no key may drop out between the two steps.
	view := x.TakeSnapshot()
	defer view.Release()
	keys, err := view.listLostKeys(ctx, start, limit)
	if err != nil {
		return nil, err
	}
	entries, err := view.GetEntries(keys)
	for index := range entries {
		lost = append(lost, record.KeyVersion{Key: entries[index].Key, Version: entries[index].GetHighestVersion()})
	}
	return lost, err
}

// listLostKeys returns, in ascending order, the first limit keys from start on whose bodies
// are in lost files. The keys of a lost disk are dense among all keys, and those of a few
// files are not. So it scans the records for as long as a scan of all lost extents would take.
func (r Reader) listLostKeys(ctx context.Context, start string, limit int) (keys []string, err error) {
	budget, isComplete := r.index.options.Bodies.GetLostCount(), true
	err = r.ScanBorrowedEntries(start, func(e *schema.Entry) error {
		if len(keys) >= limit || budget <= 0 {
			start, isComplete = strings.Clone(e.Key), len(keys) >= limit
			return ErrStopScan
		}
		budget--
		if e.Location.IsLost {
			keys = append(keys, strings.Clone(e.Key))
		}
		return ctx.Err()
	})
	if err != nil || isComplete {
		return keys, err
	}
	lower, upper := []byte(start), []byte(nil)
	keepFirst := func() {
		slices.Sort(keys)
		if keys = slices.Compact(keys); len(keys) >= limit {
			keys, upper = keys[:limit], []byte(keys[limit-1])
		}
	}
	for _, id := range r.index.options.Bodies.ListLostFiles() {
		err := r.ScanExtents(id, func(_ bodies.Range, key []byte) error {
			if bytes.Compare(key, lower) >= 0 && (upper == nil || bytes.Compare(key, upper) < 0) {
				if keys = append(keys, string(key)); len(keys)/2 >= limit {
					keepFirst()
				}
			}
			return nil
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	keepFirst()
	return keys, nil
}

// SaveBodyUsage stores the current usage of files. It is a write.
func (x *Index) SaveBodyUsage(files []bodies.FileID) error {
	if len(files) == 0 {
		return nil
	}
	u := x.beginUpdate()
	for _, id := range files {
		u.set(makeBodyFileKey(id), new(x.options.Bodies.GetUsage(id)))
	}
	return x.writeBatch(u.batch, &u.Overview)
}
