package content

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// chunkSize bounds the memory of one reader of a cached body or of blobs.
const chunkSize = replica.BlobChunkSize

// readAlignment is the size of the checksummed blocks that the store reads whole. It would
// replace a buffer that cannot hold all blocks of a range by a new allocation.
const readAlignment = 32 << 10

// Body streams a range of one version's content, from this node's memory where it can, and otherwise
// from the members that are expected to be fastest. Every byte has passed its stored checksum.
type Body struct {
	reader *Reader
	ctx    context.Context
	// value is the caller's, and is copied before a change.
	value *Handle
	// The range [offset, end) is not loaded yet.
	offset, end int64
	// loaded, and then the data of replies[nextReply:], is not consumed yet.
	loaded    []byte
	replies   []*replica.DataReply
	nextReply int
	// buffer receives chunks from the page cache.
	buffer *[]byte
	// chunkLimit, unless 0, is the argument of LimitChunks.
	chunkLimit int64
	// isScan means that tile reads go first at the disk, and that each chunk after the first waits for the scheduler.
	isScan bool

	// value.Blobs[blobIndex] starts at blobStart.
	blobIndex           int
	blobStart           int64
	unpin, endLease     func()
	hasLoaded, isClosed bool
}

// IsUnchunked reports whether a Body of v is expected to hold its whole range in memory instead of one chunk.
// It does unless v has blobs, or this node's page cache has the body. Of blobs, it holds a range of up to MaxTileRangeBytes.
func (r *Reader) IsUnchunked(v *Handle) bool {
	switch {
	case len(v.Blobs) > 0 || v.IsLocal && v.Size <= chunkSize:
		return false
	case !v.IsLocal || v.Location.File == 0:
		return true
	default:
		return !r.client.Local.EstimateRead(&v.LocalEntry, 0, v.Size).IsCached
	}
}

// OpenBody returns the range of value's content with its first chunk loaded, so
// that errors usually come before any byte is sent. The caller must Close it, and must not change value until then.
func (r *Reader) OpenBody(ctx context.Context, value *Handle, offset, length int64) (*Body, error) {
	if offset < 0 || length < 0 || length > value.Size-offset {
		return nil, fmt.Errorf("range of %d bytes at offset %d is outside content of %d bytes", length, offset, value.Size)
	}
	b := &Body{reader: r, ctx: ctx, value: value, offset: offset, end: offset + length}
	b.isScan = value.IsScanRange(length)
	if len(value.Blobs) > 0 {
		b.unpin = r.client.Local.PinBlobs(b.selectBlobs())
	} else if !value.IsLocal {
		b.retryLocalLookup()
	}
	if err := b.load(); err != nil && !errors.Is(err, io.EOF) {
		_ = b.Close()
		return nil, err
	}
	if b.offset < b.end {
		b.pinContent()
	}
	return b, nil
}

// pinContent keeps an overwrite from freeing the content before the client has read the remainder. It pins the
// local copy, or else those of the peers. It returns false if they are gone already.
func (b *Body) pinContent() bool {
	if !b.value.IsLocal && b.endLease == nil {
		b.endLease = b.reader.leaseContent(b.value)
		return b.endLease != nil
	}
	if b.value.IsLocal && b.unpin == nil {
		b.unpin = b.reader.client.Local.PinBody(&b.value.LocalEntry)
	}
	return true
}

// selectBlobs moves to the first blob of the range, and returns those that the range overlaps.
func (b *Body) selectBlobs() []record.Blob {
	if b.offset == b.end {
		return nil
	}
	b.advanceToBlob()
	blobs, count := b.value.Blobs[b.blobIndex:], 0
	for end := b.blobStart; end < b.end; count++ {
		end += blobs[count].Size
	}
	return blobs[:count]
}

// advanceToBlob moves to the blob that contains b.offset.
func (b *Body) advanceToBlob() {
	blobs, index, start := b.value.Blobs, b.blobIndex, b.blobStart
	for ; b.offset < start; index-- {
		start -= blobs[index-1].Size
	}
	for ; b.offset >= start+blobs[index].Size; index++ {
		start += blobs[index].Size
	}
	b.blobIndex, b.blobStart = index, start
}

// Next returns the next chunk, which is valid until the next call, or io.EOF.
func (b *Body) Next() ([]byte, error) {
	if err := b.load(); err != nil {
		return nil, err
	}
	chunk := b.loaded
	b.loaded = nil
	return chunk, nil
}

// GetLoadedBytes returns the size of the parts from disks and peers that b holds, including those already consumed.
func (b *Body) GetLoadedBytes() (size int64) {
	for _, reply := range b.replies {
		size += int64(len(reply.Data))
	}
	return size
}

// LimitChunks frees the current chunk, whose last unreadBytes the next chunk repeats. Later chunks have at most
// limit bytes, also those from a peer. limit is a multiple of 32 KiB, and at most replica.BlobChunkSize.
// It returns false, and frees nothing, if the version has been replaced and b holds the only copy of the remainder.
func (b *Body) LimitChunks(limit, unreadBytes int) (isFreed bool) {
	original := b.value
	if len(b.value.Location.Inline) > limit {
		b.value = new(*b.value)
		b.value.Location, b.value.IsLocal = replica.Location{}, false
		b.retryLocalLookup()
	}
	if !b.pinContent() && b.offset == b.end {
		b.value = original
		return false
	}
	b.offset -= int64(unreadBytes + len(b.loaded))
	for _, reply := range b.replies[b.nextReply:] {
		b.offset -= int64(len(reply.Data))
	}
	b.loaded, b.chunkLimit = nil, int64(limit)
	b.releaseBuffer()
	b.releaseReplies()
	return true
}

func (b *Body) releaseBuffer() {
	if b.buffer != nil {
		recycle.PutBuffer(b.buffer)
		b.buffer = nil
	}
}

func (b *Body) releaseReplies() {
	for _, reply := range b.replies {
		reply.Release()
	}
	b.replies, b.nextReply = nil, 0
}

// Read implements io.Reader.
func (b *Body) Read(output []byte) (int, error) {
	if err := b.load(); err != nil {
		return 0, err
	}
	size := copy(output, b.loaded)
	b.loaded = b.loaded[size:]
	return size, nil
}

// Close releases the buffer and the blobs. It never fails.
func (b *Body) Close() error {
	b.releaseBuffer()
	b.releaseReplies()
	if b.unpin != nil {
		b.unpin()
	}
	if b.endLease != nil {
		b.endLease()
	}
	*b = Body{isClosed: true}
	return nil
}

// load makes b.loaded non-empty.
func (b *Body) load() (err error) {
	switch {
	case b.isClosed:
		return fs.ErrClosed
	case len(b.loaded) > 0:
		return nil
	case b.nextReply < len(b.replies):
		b.loaded = b.replies[b.nextReply].Data
		b.nextReply++
		return nil
	case b.offset == b.end:
		return io.EOF
	case b.isScan && b.hasLoaded:
		cost := scheduler.Cost{Bytes: min(b.getLoadableLength(0), chunkSize)}
		if err := b.reader.client.WaitForScheduler(b.ctx, scheduler.ClassScan, cost); err != nil {
			return err
		}
	}
	b.releaseReplies()
	if len(b.value.Blobs) > 0 {
		err = b.loadBlobChunk()
	} else {
		err = b.loadBody()
	}
	b.hasLoaded = true
	return err
}

// getLoadableLength applies chunkLimit to the length of the remaining range.
func (b *Body) getLoadableLength(offset int64) int64 {
	if b.chunkLimit == 0 {
		return b.end - b.offset
	}
	return min(b.end-b.offset, b.chunkLimit-offset%readAlignment)
}

// retryLocalLookup finds a version that reached this node during the query, or
// that a write in flight has replaced here.
func (b *Body) retryLocalLookup() {
	c := b.reader.client
	local, write := c.Local, b.value.KeyVersion()
	if !local.GetHeader().Voting || b.value.HasBypassedDisk && !b.value.Holders.Contains(c.Self) {
		return
	}
	var entry replica.LocalEntry
	var err error
	if c.IndexGuard.TryCall(c.GetLookupTimeout(1), func() { err = local.LookupVersion(write, &entry) }) && err == nil {
		b.value = new(*b.value)
		b.value.LocalEntry, b.value.IsLocal = entry, !entry.Damaged
	}
}

// readCachedChunk returns the start of the next length bytes if this node has that in memory, and otherwise nil.
func (b *Body) readCachedChunk(length int64) []byte {
	if !b.value.IsLocal {
		return nil
	} else if location := &b.value.Location; location.File == 0 {
		return location.Inline[b.offset:][:length]
	}
	// A wait for a disk must come before the first byte, while a proxy can still repeat the request.
	if !b.hasLoaded && length > chunkSize && !b.reader.client.Local.EstimateRead(&b.value.LocalEntry, b.offset, length).IsCached {
		return nil
	}
	if b.buffer == nil {
		alignedEnd := min((b.end+readAlignment-1)/readAlignment*readAlignment, b.value.Size)
		alignedLength := alignedEnd - b.offset/readAlignment*readAlignment
		b.buffer = recycle.GetBuffer(int(min(alignedLength, cmp.Or(b.chunkLimit, chunkSize))))
	}
	return b.reader.client.Local.ReadCachedBody(&b.value.LocalEntry, b.offset, min(length, chunkSize), b.buffer)
}

// loadBody loads one chunk from memory, or else all that remains. Several disks can then work on it at once, and
// an overwrite cannot take it from a peer between two chunks.
func (b *Body) loadBody() error {
	c, length := b.reader.client, b.getLoadableLength(b.offset)
	if b.loaded = b.readCachedChunk(length); b.loaded != nil {
		b.offset += int64(len(b.loaded))
		return nil
	}
	b.releaseBuffer()
	read := b.newContentRead(length)
	read.canRestart = !b.hasLoaded
	return b.loadReplies(b.reader.readParts(b.ctx, read, func(ctx context.Context, member int, offset, length int64) (*replica.DataReply, error) {
		if member == c.Self && read.entry != nil {
			return c.Local.ReadEntryBody(ctx, read.entry, offset, length)
		}
		request := &replica.ReadBodyRequest{KeyVersion: read.KeyVersion, Offset: offset, Length: length}
		return c.GetReplica(member).ReadBody(ctx, request)
	}))
}

// loadBlobChunk loads one chunk, or at first all chunks of a tile's range, so that no wait follows its first byte.
func (b *Body) loadBlobChunk() error {
	c, start := b.reader.client, b.offset
	isWhole := !b.hasLoaded && b.end-start <= MaxTileRangeBytes
	var reads []func() ([]*replica.DataReply, error)
	for len(reads) == 0 || isWhole && b.offset < b.end {
		b.advanceToBlob()
		blob, blobStart := b.value.Blobs[b.blobIndex], b.blobStart
		offset := b.offset - blobStart
		read := b.newContentRead(min(b.getLoadableLength(offset), blob.Size-offset, chunkSize-offset%chunkSize))
		b.offset += read.Length
		reads = append(reads, func() ([]*replica.DataReply, error) {
			return b.reader.readParts(b.ctx, read, func(ctx context.Context, member int, offset, length int64) (*replica.DataReply, error) {
				request := &replica.ReadBlobRequest{ID: blob.ID, Offset: offset - blobStart, Length: length, IsScan: read.isScan}
				return c.GetReplica(member).ReadBlob(ctx, request)
			})
		})
	}
	b.offset = start
	var group errgroup.Group
	group.SetLimit(MaxTileRangeBytes/chunkSize + 1)
	replies := make([][]*replica.DataReply, len(reads))
	for index, read := range reads {
		group.Go(func() (err error) {
			replies[index], err = read()
			return err
		})
	}
	err := group.Wait()
	return b.loadReplies(slices.Concat(replies...), err)
}

// newContentRead describes the next length bytes. The result shares no memory with b, which its calls may outlive.
func (b *Body) newContentRead(length int64) *contentRead {
	c := b.reader.client
	read := &contentRead{
		ReadBodyRequest: replica.ReadBodyRequest{KeyVersion: b.value.KeyVersion(), Offset: b.offset, Length: length},
		candidates:      c.GetPeers(), holders: b.value.Holders, isScan: b.isScan, canRefuse: !b.hasLoaded,
	}
	if !c.IsVoting(c.Self) {
		return read
	}
	if b.value.IsLocal {
		read.entry = new(b.value.LocalEntry)
	}
	if b.value.IsLocal || len(b.value.Blobs) > 0 || read.holders.Contains(c.Self) {
		read.candidates.Add(c.Self)
	}
	return read
}

func (b *Body) loadReplies(replies []*replica.DataReply, err error) error {
	if err != nil {
		b.replies = slices.DeleteFunc(replies, func(reply *replica.DataReply) bool { return reply == nil })
		b.releaseReplies()
		// A new read tells an overwrite from damage, which replicas have now recorded.
		if !errors.Is(err, replica.ErrOverloaded) {
			err = fmt.Errorf("%w: %v", replica.ErrGone, err) //nolint:errorlint // The cause is only text here.
		}
		return fmt.Errorf("read version %s at offset %d: %w", b.value.Version, b.offset, err)
	}
	b.loaded, b.replies, b.nextReply = replies[0].Data, replies, 1
	b.offset += b.GetLoadedBytes()
	return nil
}
