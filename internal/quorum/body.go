package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// chunkSize bounds the memory that one reader of a local body holds.
const chunkSize = replica.BlobChunkSize

// readAlignment is the size of the checksummed blocks that the store reads whole. It would
// replace a buffer that cannot hold all blocks of a range by a new allocation.
const readAlignment = 32 << 10

// overwriteDelayFactor is how many hedge delays other members get once one has lost a version to an overwrite.
const overwriteDelayFactor = 4

// Body streams a range of one version's content, from this node's disk where it
// can and otherwise from peers. Every byte has passed its stored checksum.
type Body struct {
	coordinator *Coordinator
	ctx         context.Context
	// value is the caller's, and is copied before a change.
	value *Value
	// The range [offset, end) is not loaded yet.
	offset, end int64
	// loaded is not consumed yet.
	loaded []byte
	buffer *[]byte
	// chunkLimit, unless 0, is the argument of LimitChunks.
	chunkLimit int64
	// isScan means that each chunk after the first lets tile reads go first.
	isScan bool

	// value.Blobs[blobIndex] starts at blobStart.
	blobIndex           int
	blobStart           int64
	unpin               func()
	hasLoaded, isClosed bool
}

// IsUnchunked reports whether a Body of v is expected to hold its whole range in
// memory instead of one chunk, because a peer sends it in one reply or already has.
func (v *Value) IsUnchunked() bool {
	return len(v.Blobs) == 0 && (!v.isLocal || len(v.Location.Inline) > chunkSize)
}

// OpenBody returns the range of value's content with its first chunk loaded, so
// that errors usually come before any byte is sent. The caller must Close it, and must not change value until then.
func (c *Coordinator) OpenBody(ctx context.Context, value *Value, offset, length int64) (*Body, error) {
	if offset < 0 || length < 0 || length > value.Size-offset {
		return nil, fmt.Errorf("range of %d bytes at offset %d is outside content of %d bytes", length, offset, value.Size)
	}
	b := &Body{coordinator: c, ctx: ctx, value: value, offset: offset, end: offset + length}
	alignedEnd := min((b.end+readAlignment-1)/readAlignment*readAlignment, value.Size)
	b.buffer = recycle.GetBuffer(int(min(alignedEnd-offset/readAlignment*readAlignment, chunkSize)))
	if len(value.Blobs) > 0 {
		b.unpin = c.cluster.Local.PinBlobs(b.selectBlobs())
	} else if !value.isLocal {
		b.retryLocalLookup()
	}
	if err := b.load(); err != nil && !errors.Is(err, io.EOF) {
		_ = b.Close()
		return nil, err
	}
	b.isScan = value.IsScanRange(length)
	return b, nil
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

// LimitChunks frees the current chunk, whose last unreadBytes the next chunk repeats. Later chunks have at most
// limit bytes, also those from a peer. limit is a multiple of 32 KiB, and at most replica.BlobChunkSize.
func (b *Body) LimitChunks(limit, unreadBytes int) {
	b.offset -= int64(unreadBytes + len(b.loaded))
	b.loaded, b.chunkLimit = nil, int64(limit)
	b.releaseBuffer()
	if len(b.value.Location.Inline) > limit {
		b.value = new(*b.value)
		b.value.Location, b.value.isLocal = replica.Location{}, false
		b.retryLocalLookup()
	}
}

func (b *Body) releaseBuffer() {
	if b.buffer != nil {
		recycle.PutBuffer(b.buffer)
		b.buffer = nil
	}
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
	if b.unpin != nil {
		b.unpin()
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
	case b.offset == b.end:
		return io.EOF
	case b.isScan:
		cost := scheduler.Cost{Bytes: min(b.getLoadableLength(0), chunkSize)}
		if err := b.coordinator.Yield(b.ctx, scheduler.ClassScan, cost); err != nil {
			return err
		}
	}
	if b.buffer == nil {
		b.buffer = recycle.GetBuffer(int(cmp.Or(b.chunkLimit, chunkSize)))
	}
	if len(b.value.Blobs) > 0 {
		b.loaded, err = b.readBlobChunk()
	} else {
		b.loaded, err = b.readBodyChunk()
	}
	b.offset, b.hasLoaded = b.offset+int64(len(b.loaded)), true
	return err
}

// getLoadableLength applies chunkLimit to the length of the remaining range.
func (b *Body) getLoadableLength(offset int64) int64 {
	if b.chunkLimit == 0 {
		return b.end - b.offset
	}
	return min(b.end-b.offset, b.chunkLimit-offset%readAlignment)
}

func (b *Body) readBodyChunk() ([]byte, error) {
	length := b.getLoadableLength(b.offset)
	var localError error
	if location := &b.value.Location; b.value.isLocal && location.File == 0 {
		return location.Inline[b.offset:][:length], nil
	}
	if b.value.isLocal {
		data, err := b.readLocalBody(min(length, chunkSize), false)
		if err == nil {
			return data, nil
		}
		localError = err
	}
	// A peer sends all that remains, since an overwrite ends its ability to.
	request := &replica.ReadBodyRequest{KeyVersion: b.value.KeyVersion(), Offset: b.offset, Length: length}
	data, err := b.readRemotely(localError, length, func(ctx context.Context, target replica.Replica) (*replica.DataReply, error) {
		return target.ReadBody(ctx, request)
	})
	if b.hasLoaded && errors.Is(localError, errDiskSlow) && errors.Is(err, ErrBodyGone) {
		// The read cannot restart. After an overwrite, only the Location in b.value still finds the body.
		return b.readLocalBody(min(length, chunkSize), true)
	}
	return data, err
}

func (b *Body) readBlobChunk() ([]byte, error) {
	b.advanceToBlob()
	blob, offset := b.value.Blobs[b.blobIndex], b.offset-b.blobStart
	length := min(b.getLoadableLength(offset), blob.Size-offset, chunkSize-offset%chunkSize)
	var localError error
	if local := b.coordinator.cluster.Local; local.GetHeader().Voting {
		data, err := b.readDisk(length, false, func(buffer *[]byte) ([]byte, error) {
			return local.ReadLocalBlob(blob.ID, offset, length, buffer)
		})
		if err == nil {
			return data, nil
		}
		localError = err
	}
	request := &replica.ReadBlobRequest{ID: blob.ID, Offset: offset, Length: length}
	return b.readRemotely(localError, length, func(ctx context.Context, target replica.Replica) (*replica.DataReply, error) {
		return target.ReadBlob(ctx, request)
	})
}

// readRemotely asks the peers that are known to hold the version, then the rest.
func (b *Body) readRemotely(
	localError error, length int64,
	read func(ctx context.Context, target replica.Replica) (*replica.DataReply, error),
) ([]byte, error) {
	c := b.coordinator
	c.counters.remoteBodyReads.Add(1)
	members, failure, guard := c.getPeers(), localError, c.getBodyGuard(&b.value.LocalEntry)
	if errors.Is(localError, errDiskSlow) {
		defer guard.observeBypass(time.Now())
		members, failure = c.configuration.Members, nil // The slow disk may have the only copy.
	} else if localError == nil && b.value.holders.Contains(c.cluster.Self) {
		members = c.configuration.Members // The second lookup was slow.
	}
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	// After an overwrite, a new read is faster than a member that may have stalled.
	canRestart := !b.hasLoaded && len(b.value.Blobs) == 0
	readUntilOverwrite := func(ctx context.Context, target replica.Replica) (*replica.DataReply, error) {
		if local, isLocal := target.(boundedReplica); isLocal {
			local.bodyGuard = guard
			target = local
		}
		reply, err := read(ctx, target)
		if canRestart && errors.Is(err, replica.ErrGone) {
			time.AfterFunc(overwriteDelayFactor*c.getTransferHedgeDelay(length), cancel)
		}
		return reply, err
	}
	for _, candidates := range []cluster.Set{members & b.value.holders, members &^ b.value.holders} {
		reply, err := askAny(ctx, c, candidates, length, readUntilOverwrite)
		if err == nil {
			b.releaseBuffer() // The reply takes its place in the request's memory.
			return reply.Data, nil
		}
		if failure == nil || errors.Is(err, ErrOverloaded) {
			failure = err
		}
	}
	// A new read tells an overwrite from damage, which replicas have now recorded.
	if !errors.Is(failure, ErrOverloaded) {
		failure = fmt.Errorf("%w: %v", ErrBodyGone, failure) //nolint:errorlint // The cause is only text here.
	}
	return nil, fmt.Errorf("read version %s at offset %d: %w", b.value.Version, b.offset, failure)
}
