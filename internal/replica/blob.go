package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/record"
)

const (
	// chunkTimeout bounds the transfer of one blob chunk to or from one member.
	chunkTimeout = 10 * time.Second
	// blobRefreshInterval is how often a long copy applies its record again,
	// which keeps the blobs copied so far from being deleted as unreferenced.
	blobRefreshInterval = time.Minute
)

// BlobSource is the part of a Replica that supplies blobs.
type BlobSource interface {
	ReadBlob(ctx context.Context, request *ReadBlobRequest) (*DataReply, error)
}

// Applier is the part of a Replica that stores records and their blobs.
type Applier interface {
	Apply(ctx context.Context, request *ApplyRequest) (*ApplyReply, error)
	WriteBlob(ctx context.Context, request *WriteBlobRequest) (*Header, error)
}

// BlobReader reads blob chunks from whichever source has them. It starts with
// the source that answered last.
type BlobReader struct {
	Sources []BlobSource
	current int
}

// ReadChunk returns up to BlobChunkSize bytes of a blob. If no source has them,
// the error joins those of all sources.
func (r *BlobReader) ReadChunk(ctx context.Context, id record.BlobID, offset, length int64) (*DataReply, error) {
	request := &ReadBlobRequest{ID: id, Offset: offset, Length: length}
	var failures error
	for range r.Sources {
		chunkContext, cancel := context.WithTimeout(ctx, chunkTimeout)
		reply, err := r.Sources[r.current].ReadBlob(chunkContext, request)
		cancel()
		if err == nil {
			return reply, nil
		}
		failures = errors.Join(failures, err)
		r.current = (r.current + 1) % len(r.Sources)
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
// lacks from sources and applies again, so a result is BlobsMissing only if a
// copy failed.
func ApplyWithBlobs(ctx context.Context, target Applier, request *ApplyRequest, sources []BlobSource) (*ApplyReply, error) {
	reader := BlobReader{Sources: sources}
	attempted := map[record.BlobID]bool{}
	for {
		reply, err := target.Apply(ctx, request)
		if err != nil {
			return nil, err
		}
		copied, started := false, time.Now()
		for _, result := range reply.Results {
			for _, blob := range result.MissingBlobs {
				if attempted[blob.ID] || copied && time.Since(started) > blobRefreshInterval {
					continue
				}
				attempted[blob.ID] = true
				if reader.copyBlob(ctx, target, blob) != nil {
					break
				}
				copied = true
			}
		}
		if !copied {
			return reply, nil
		}
	}
}

func (r *BlobReader) copyBlob(ctx context.Context, target Applier, blob record.Blob) error {
	for offset, last := int64(0), false; !last; offset += BlobChunkSize {
		last = offset+BlobChunkSize >= blob.Size
		chunk, err := r.ReadChunk(ctx, blob.ID, offset, min(BlobChunkSize, blob.Size-offset))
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
