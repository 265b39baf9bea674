package keyindex

import (
	"encoding/binary"
	"fmt"
	"slices"

	"plenum/internal/replica"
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
	GetLossGeneration() uint64
	GetAcceptCount() uint64
	ListLostFiles() []bodies.FileID
}

func makeBodyFileKey(id bodies.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{bodyFileSpace}, uint64(id))
}

// appendExtentKey includes the record's key, because a rebuild from a log with gaps can
// find two records at one location.
func appendExtentKey(buffer []byte, file bodies.FileID, offset int64, key string) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, extentSpace), uint64(file))
	return append(binary.BigEndian.AppendUint64(buffer, uint64(offset)), key...)
}

// ScanExtents visits the current bodies of a file in the order of their offsets. key is
// valid only during the visit.
func (r Reader) ScanExtents(id bodies.FileID, visit func(stored bodies.Range, key []byte) error) error {
	lower, upper := appendExtentKey(nil, id, 0, ""), appendExtentKey(nil, id+1, 0, "")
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

// extent is the share of an entry in a body file, or in the blobs of a disk.
type extent struct {
	file bodies.FileID
	// storedSize includes the checksums, and fileBytes also the alignment.
	offset, storedSize, fileBytes int64
}

// appendExtents appends the shares of an entry.
func appendExtents(extents []extent, f *schema.Summary) []extent {
	if bodies.IsFileID(f.File) {
		return append(extents, extent{bodies.FileID(f.File), f.Offset, schema.GetStoredSize(f.Size), f.FileBytes})
	}
	for _, number := range f.BlobDisks {
		extents = append(extents, extent{file: bodies.GetBlobsID(number)})
	}
	return extents
}

// addTo counts the extent of f with sign 1, or takes it back with sign -1.
func (e extent) addTo(usage *bodies.Usage, f *schema.Summary, sign int64) {
	usage.LiveBytes += sign * e.fileBytes
	usage.End = max(usage.End, e.offset+e.storedSize)
	usage.RecordCount += sign
	if !f.IsUncountable {
		usage.CountableCount += sign
	}
}

// writeExtents updates everything that is derived from the locations on body disks.
func (u *update) writeExtents(key string, previous, next *schema.Summary) {
	var previousBuffer, nextBuffer [1]extent
	previousExtents, nextExtents := appendExtents(previousBuffer[:0], previous), appendExtents(nextBuffer[:0], next)
	isKept := slices.Equal(previousExtents, nextExtents)
	write := func(e extent, f *schema.Summary, sign int64) {
		change := u.bodyChanges[e.file]
		if change == nil {
			change = &usageChange{Usage: u.index.options.Bodies.GetUsage(e.file)}
			u.bodyChanges[e.file] = change
		}
		e.addTo(&change.Usage, f, sign)
		if isKept {
			return
		}
		change.IsReclaimed = false
		if sign < 0 && e.fileBytes > 0 {
			change.freed = append(change.freed, bodies.Range{Start: e.offset, End: e.offset + e.fileBytes})
		}
		u.value = binary.AppendUvarint(u.value[:0], uint64(e.storedSize))
		u.write(sign, appendExtentKey(u.key, e.file, e.offset, key), u.value)
	}
	for _, e := range previousExtents {
		write(e, previous, -1)
	}
	for _, e := range nextExtents {
		write(e, next, 1)
	}
}

func (u *update) writeBodyUsage() {
	for id, change := range u.bodyChanges {
		if change.RecordCount == 0 {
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

// UpdateLoss sets e.Damaged exactly if the index says so, or if the file with its body or
// the disk with one of its blobs is lost.
func (x *Index) UpdateLoss(e *schema.Entry) {
	if !e.HasDamageMark() {
		e.Location.IsLost = x.isLost(&e.Location)
		e.Damaged = e.Location.IsLost
	}
}

func (x *Index) isLost(location *replica.Location) bool {
	if bodies.IsFileID(location.File) {
		return x.options.Bodies.IsLost(bodies.FileID(location.File))
	}
	for _, number := range location.BlobDisks {
		if x.options.Bodies.IsLost(bodies.GetBlobsID(number)) {
			return true
		}
	}
	return false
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
