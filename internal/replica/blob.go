package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/record"
)

const (
	// chunkTimeout bounds the transfer of one blob chunk to or from one member.
	chunkTimeout = 10 * time.Second
	// chunkAttempts bounds the reads of a later chunk of a copy, whose failure would discard the work so far.
	chunkAttempts, chunkRetryDelay = 3, time.Second
	// blobRefreshInterval is how often a long copy applies its record again,
	// which keeps the blobs copied so far from being deleted as unreferenced.
	blobRefreshInterval = time.Minute
)

// BlobSource is the part of a Replica that supplies blobs.
type BlobSource interface {
	ReadBlob(ctx context.Context, request *ReadBlobRequest) (*DataReply, error)
}

// isSlow reports whether source has a method IsSlow that returns true.
func isSlow(source BlobSource) bool {
	measured, ok := source.(interface{ IsSlow() bool })
	return ok && measured.IsSlow()
}

// Applier is the part of a Replica that stores records and their blobs.
type Applier interface {
	Apply(ctx context.Context, request *ApplyRequest) (*ApplyReply, error)
	WriteBlob(ctx context.Context, request *WriteBlobRequest) (*Header, error)
}

// BlobReader reads blob chunks from whichever source has them. It starts with
// the source that answered last, and asks slow sources after the others. It is safe for concurrent use.
type BlobReader struct {
	Sources []BlobSource
	// Concurrency is the number of blobs that ApplyWithBlobs copies at a time, and at least one.
	Concurrency int
	// WaitForChunk, unless nil, throttles CopyBlob. It runs beside each read, and outside its timeout.
	WaitForChunk func(ctx context.Context, length int64) error
	// AdmitRead, unless nil, precedes the read of each chunk, outside its timeout. release follows that read.
	AdmitRead func(ctx context.Context) (release func(), err error)
	current   atomic.Int64
}

// ReadChunk returns up to BlobChunkSize bytes of a blob. If no source has them,
// the error joins those of all sources.
func (r *BlobReader) ReadChunk(ctx context.Context, id record.BlobID, offset, length int64) (*DataReply, error) {
	if r.AdmitRead != nil {
		release, err := r.AdmitRead(ctx)
		if err != nil {
			return nil, fmt.Errorf("wait to read blob %s at offset %d: %w", id, offset, err)
		}
		defer release()
	}
	request := &ReadBlobRequest{ID: id, Offset: offset, Length: length}
	var failures error
	first := int(r.current.Load())
	var fast, slow []int
	for step := range r.Sources {
		if index := (first + step) % len(r.Sources); isSlow(r.Sources[index]) {
			slow = append(slow, index)
		} else {
			fast = append(fast, index)
		}
	}
	for _, index := range append(fast, slow...) {
		chunkContext, cancel := context.WithTimeout(ctx, chunkTimeout)
		reply, err := r.Sources[index].ReadBlob(chunkContext, request)
		cancel()
		if err == nil {
			r.current.Store(int64(index))
			return reply, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, fmt.Errorf("read blob %s at offset %d: %w", id, offset, cmp.Or(failures, ErrGone))
}

// WriteChunk sends one blob chunk to target under a timeout.
func WriteChunk(ctx context.Context, target Applier, request *WriteBlobRequest) error {
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	_, err := target.WriteBlob(ctx, request)
	return err
}

// ApplyWithBlobs applies request to target. It copies any blobs that target
// lacks from reader and applies again, so a result is BlobsMissing only if a
// copy failed, and NoSpace if target had no space for it.
func ApplyWithBlobs(ctx context.Context, target Applier, request *ApplyRequest, reader *BlobReader) (*ApplyReply, error) {
	attempted, observed := map[record.BlobID]bool{}, &spaceObserver{Applier: target}
	for {
		reply, err := target.Apply(ctx, request)
		if err != nil {
			return reply, err
		} else if !reader.copyMissingBlobs(ctx, observed, reply.Results, attempted) {
			return observed.explainMissingBlobs(reply), nil
		}
	}
}

// spaceObserver remembers the blobs for which its target had no space.
type spaceObserver struct {
	Applier
	refusedIDs sync.Map
}

func (o *spaceObserver) WriteBlob(ctx context.Context, request *WriteBlobRequest) (*Header, error) {
	header, err := o.Applier.WriteBlob(ctx, request)
	if errors.Is(err, ErrDiskFull) {
		o.refusedIDs.Store(request.ID, nil)
	}
	return header, err
}

// explainMissingBlobs returns a copy of reply with NoSpace for each item that lacks a refused blob.
func (o *spaceObserver) explainMissingBlobs(reply *ApplyReply) *ApplyReply {
	isRefused := func(blob record.Blob) bool {
		_, isFound := o.refusedIDs.Load(blob.ID)
		return isFound
	}
	explained := reply
	for index := range reply.Results {
		if !slices.ContainsFunc(reply.Results[index].MissingBlobs, isRefused) {
			continue
		}
		if explained == reply {
			explained = new(*reply)
			explained.Results = slices.Clone(reply.Results)
		}
		explained.Results[index] = ApplyResult{Outcome: NoSpace}
	}
	return explained
}

// copyMissingBlobs reports whether it has copied any. It skips the rest of a result's blobs after a
// failure, and those in attempted, to which it adds. After blobRefreshInterval it starts no further copy.
func (r *BlobReader) copyMissingBlobs(ctx context.Context, target Applier, results []ApplyResult, attempted map[record.BlobID]bool) bool {
	var copies sync.WaitGroup
	var hasCopied atomic.Bool
	slots, hasFailed, started := make(chan struct{}, max(r.Concurrency, 1)), make([]atomic.Bool, len(results)), time.Now()
	for index := range results {
		for _, blob := range results[index].MissingBlobs {
			slots <- struct{}{}
			if attempted[blob.ID] || hasFailed[index].Load() || hasCopied.Load() && time.Since(started) > blobRefreshInterval {
				<-slots
				continue
			}
			attempted[blob.ID] = true
			copies.Go(func() {
				if r.CopyBlob(ctx, target, blob) == nil {
					hasCopied.Store(true)
				} else {
					hasFailed[index].Store(true)
				}
				<-slots
			})
		}
	}
	copies.Wait()
	return hasCopied.Load()
}

// readCopiedChunk is ReadChunk under WaitForChunk. A throttled copy can be long, so it outlasts a few timeouts.
func (r *BlobReader) readCopiedChunk(ctx context.Context, id record.BlobID, offset, length int64) (*DataReply, error) {
	if r.WaitForChunk == nil {
		return r.ReadChunk(ctx, id, offset, length)
	}
	// The source paces the read too. One wait after the other would halve the rate of a single blob.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	paced := make(chan error, 1)
	go func() { paced <- r.WaitForChunk(ctx, length) }()
	for attempt := 1; ; attempt++ {
		chunk, err := r.ReadChunk(ctx, id, offset, length)
		if err == nil {
			return chunk, <-paced
		}
		isTransient := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnreachable)
		if offset == 0 || !isTransient || attempt == chunkAttempts {
			return nil, err
		}
		select {
		case <-time.After(chunkRetryDelay):
		case <-ctx.Done():
			return nil, err
		}
	}
}

// CopyBlob writes all of blob to target.
func (r *BlobReader) CopyBlob(ctx context.Context, target Applier, blob record.Blob) error {
	for offset, last := int64(0), false; !last; offset += BlobChunkSize {
		last = offset+BlobChunkSize >= blob.Size
		chunk, err := r.readCopiedChunk(ctx, blob.ID, offset, min(BlobChunkSize, blob.Size-offset))
		if err != nil {
			return err
		}
		if err := WriteChunk(ctx, target, &WriteBlobRequest{ID: blob.ID, Offset: offset, Last: last, Data: chunk.Data}); err != nil {
			return err
		}
		chunk.Release()
	}
	return nil
}
