package quarantine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"plenum/internal/catalog"
	"plenum/internal/export"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// batchWriter converts the entries of one batch to the export format.
type batchWriter struct {
	ctx         context.Context
	source      Source
	waitForTurn func(ctx context.Context, byteCount int64) error
	writer      *export.Writer
}

// GetRecord implements catalog.RecordGetter.
func (b *batchWriter) GetRecord(key string) (*record.Record, error) {
	entry := new(replica.LocalEntry)
	if err := b.source.Lookup(key, entry); err != nil || !entry.IsLive() {
		return nil, err
	}
	return &entry.Record, nil
}

// writeEntries fills and closes destination.
func (b *batchWriter) writeEntries(destination export.Destination, entries []*replica.LocalEntry) (err error) {
	if b.writer, err = export.NewDestinationWriter(destination); err != nil {
		return err
	}
	err = b.writeBuckets(entries)
	for index := 0; index < len(entries) && err == nil; index++ {
		if err = b.writeEntry(entries[index]); err != nil {
			err = fmt.Errorf("key %q: %w", entries[index].Key, err)
		}
	}
	return errors.Join(err, b.writer.Close())
}

// writeBuckets lists the buckets to which entries belong, with the settings that the source has now.
func (b *batchWriter) writeBuckets(entries []*replica.LocalEntry) error {
	names := map[string]bool{}
	for _, entry := range entries {
		names[catalog.GetRecordBucket(entry.Key)] = true
	}
	var buckets []catalog.StoredBucket
	for _, name := range slices.Sorted(maps.Keys(names)) {
		bucket, err := catalog.ReadStoredBucket(b, name)
		if err != nil && !errors.Is(err, wire.ErrMalformed) {
			return err
		}
		if bucket != nil && err == nil {
			buckets = append(buckets, *bucket)
		}
	}
	return b.writer.WriteBuckets(buckets)
}

// writeEntry writes an intact object to the manifest, an intact version to the version list, and anything else to the record list.
func (b *batchWriter) writeEntry(entry *replica.LocalEntry) error {
	if entry.Damaged {
		if err := b.recheckDamage(entry); err != nil {
			return err
		}
	}
	newFile := export.NewObjectFile
	bucket, object, err := catalog.ReadStoredObject(b, &entry.Record)
	if err == nil && object == nil {
		newFile = export.NewVersionFile
		bucket, object, err = catalog.ReadStoredVersion(&entry.Record)
	}
	if err == nil && object != nil {
		if err = b.writer.WriteFile(newFile(bucket, object), b.newContentReader(entry, nil)); err == nil {
			return nil
		}
	}
	if err != nil && !errors.Is(err, wire.ErrMalformed) && !errors.Is(err, replica.ErrDamaged) && !errors.Is(err, fs.ErrExist) {
		return err
	}
	listed := &export.RecordEntry{Version: entry.Version.String(), IsDeleted: entry.Tombstone, Size: entry.Size}
	// An access key's metadata has its secret, and a new key can replace it.
	if listed.Kind, listed.Name = catalog.DescribeRecordKey(entry.Key); listed.Kind != catalog.KindAccessKey {
		listed.Metadata = entry.Metadata
	}
	return b.writer.WriteRecord(listed, b.newContentReader(entry, &listed.DamagedRanges))
}

// recheckDamage clears a damage mark that a transient error has caused.
func (b *batchWriter) recheckDamage(entry *replica.LocalEntry) error {
	if _, err := b.source.RecheckDamage(b.ctx, entry.Key); err != nil {
		return err
	}
	version := entry.Version
	if err := b.source.Lookup(entry.Key, entry); err != nil || entry.Version == version {
		return err
	}
	return fmt.Errorf("version %s has been replaced by %s", version, entry.Version)
}

// checkBodyDisks fails if content that is unreadable now may be on a disk that can return.
func (b *batchWriter) checkBodyDisks() error {
	status, err := b.source.GetStatus(b.ctx, &replica.StatusRequest{})
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(status.Disks, replica.DiskStatus.HasUnavailableBodies); index >= 0 {
		return fmt.Errorf("its content may be on the body disk %s, which is not in use: "+
			"mount that disk, or if it is dead, replace or retire it", status.Disks[index].Path)
	}
	return nil
}

// contentReader streams the verified content of one entry.
type contentReader struct {
	*batchWriter
	entry *replica.LocalEntry
	// damagedRanges, unless nil, gets the ranges that are unreadable, which then read as zeros.
	damagedRanges *[][2]int64
	// blobs are those not yet finished. blobOffset is in the first, and offset in the whole content.
	blobs              []record.Blob
	blobOffset, offset int64
	unread             []byte
}

func (b *batchWriter) newContentReader(entry *replica.LocalEntry, damagedRanges *[][2]int64) *contentReader {
	return &contentReader{batchWriter: b, entry: entry, damagedRanges: damagedRanges, blobs: entry.Blobs}
}

func (r *contentReader) Read(target []byte) (count int, err error) {
	for len(r.unread) == 0 {
		if r.offset == r.entry.Size {
			return 0, io.EOF
		}
		if r.unread, err = r.readChunk(); err != nil {
			return 0, err
		}
		r.offset, r.blobOffset = r.offset+int64(len(r.unread)), r.blobOffset+int64(len(r.unread))
	}
	count = copy(target, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// readChunk returns the whole body, or the next chunk of a blob.
func (r *contentReader) readChunk() (data []byte, err error) {
	length := r.entry.BodySize()
	if length == 0 {
		for r.blobOffset == r.blobs[0].Size {
			r.blobs, r.blobOffset = r.blobs[1:], 0
		}
		length = min(replica.BlobChunkSize, r.blobs[0].Size-r.blobOffset)
	}
	if err := r.waitForTurn(r.ctx, length); err != nil {
		return nil, err
	}
	var reply *replica.DataReply
	if len(r.blobs) == 0 {
		reply, err = r.source.ReadEntryBody(r.ctx, r.entry, 0, length)
	} else {
		reply, err = r.source.ReadBlob(r.ctx, &replica.ReadBlobRequest{ID: r.blobs[0].ID, Offset: r.blobOffset, Length: length})
	}
	switch {
	case err == nil:
		defer reply.Release()
		return slices.Clone(reply.Data), nil
	case !errors.Is(err, replica.ErrDamaged):
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", length, r.offset, err)
	case r.damagedRanges == nil:
		return nil, replica.ErrDamaged
	}
	*r.damagedRanges = append(*r.damagedRanges, [2]int64{r.offset, length})
	return make([]byte, length), r.checkBodyDisks()
}
