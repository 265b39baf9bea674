package keyindex

import (
	"encoding/binary"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/schema"
)

const (
	// referenceOverhead is what a key of blobSpace takes in a memtable besides the record's key.
	referenceOverhead = 32 + memTableEntryOverhead
	// maxReferenceBatchBytes is the size from which a replay divides the blob references of a frame.
	maxReferenceBatchBytes = 32 << 20
	// maxOverlayBytes is below the 4 GiB at which a Pebble batch panics.
	maxOverlayBytes = 3 << 30
)

// GetReferenceBytes returns what setting or deleting the references from key to blobs writes to the index.
func GetReferenceBytes(key string, blobs []record.Blob) int64 {
	return int64(len(blobs)) * int64(len(key)+referenceOverhead)
}

// writeReferences updates blobSpace for one change.
func (u *update) writeReferences(ch *schema.Change) {
	if ch.Previous.Version == ch.Next.Version {
		return
	}
	for _, blob := range ch.Previous.Blobs {
		u.write(-1, appendBlobKey(u.key, blob.ID, ch.Next.Key), nil)
	}
	for _, blob := range ch.Next.Blobs {
		u.value = binary.BigEndian.AppendUint64(u.value[:0], uint64(blob.Size))
		u.write(1, appendBlobKey(u.key, blob.ID, ch.Next.Key), u.value)
	}
}

// PrepareReplay writes the blob references of a durable frame in batches of their own, if they are too many for one.
// The position stays before f, so a replay after a crash repeats them, with the same result. It is a write.
// Unless it returns an error, the next write must be the Publish of f.
func (x *Index) PrepareReplay(f *commitlog.Frame) error {
	var size int64
	for index := range f.Changes {
		if ch := &f.Changes[index]; ch.Previous.Version != ch.Next.Version {
			size += GetReferenceBytes(ch.Next.Key, ch.Previous.Blobs) + GetReferenceBytes(ch.Next.Key, ch.Next.Blobs)
		}
	}
	if size <= maxReferenceBatchBytes {
		return nil
	} else if x.overlay != nil && int64(x.overlay.Len())+size > maxOverlayBytes {
		return fmt.Errorf("commit %d changes %d bytes of blob references, and the limit of a read-only replay is %d; "+
			"start and stop the node once", f.Commit, size, maxOverlayBytes)
	}
	for changes := f.Changes; len(changes) > 0; {
		u := x.beginUpdate()
		for ; len(changes) > 0 && u.batch.Len() < maxReferenceBatchBytes; changes = changes[1:] {
			u.writeReferences(&changes[0])
		}
		if err := x.writeBatch(u.batch, &u.Overview); err != nil {
			return err
		}
		if err := x.Maintain(); err != nil {
			return err
		}
	}
	x.prepared = x.prepareEntries(f)
	return nil
}
