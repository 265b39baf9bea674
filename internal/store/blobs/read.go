package blobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/filecache"
	"plenum/internal/store/readqueue"
	"plenum/internal/store/schema"
)

// ReadStored reads a range of a blob's complete file, or else of its damaged one, from the queue of its disk.
// It records no damage.
func (s *Set) ReadStored(
	ctx context.Context, request *replica.ReadBlobRequest, mode filecache.ReadMode, buffer *[]byte,
) ([]byte, error) {
	file, err := readqueue.Read(ctx, &s.searches, 0, false, func() (*blobFile, error) {
		return s.openBlobFile(request.ID)
	})
	if err != nil {
		return nil, err
	}
	defer file.release()
	read := *request
	return s.readOpenFile(file, read.Background, func() ([]byte, error) {
		queue := s.options.GetReadQueue(file.directory.getDiskNumber())
		isBackground := read.Background || read.IsScan
		if isBackground && queue.IsShared() {
			mode = filecache.DirectRead // Read-ahead would bypass the queue, and the page cache is for tiles.
		}
		content := mode.GetReader(file.File)
		if isBackground {
			content = readqueue.Reader{Context: ctx, Queue: queue, File: content, IsBackground: true}
			return file.readRange(&read, content, buffer)
		}
		return readqueue.Read(ctx, queue, read.Length, false, func() ([]byte, error) {
			return file.readRange(&read, content, buffer)
		})
	})
}

// readOpenFile returns the results of read, which accesses file. A disk whose reads have stalled refuses background work.
func (s *Set) readOpenFile(file *blobFile, isBackground bool, read func() ([]byte, error)) ([]byte, error) {
	if d := file.directory; isBackground && d.isOnBodyDisk() && d.disk.IsStalled(bodies.CallRead) {
		return nil, fmt.Errorf("%s: %w", d.path, bodies.ErrStalled)
	}
	data, err := runInDirectory(s, file.directory, bodies.Call[[]byte]{
		Kind: bodies.CallRead, Run: read, Discard: func([]byte, error) { _ = file.Close() }, // It was only read.
	})
	file.isAbandoned = isStall(err)
	return data, err
}

// readRange takes the size of the blob from that of its file, so truncation may show as extent.ErrRange.
func (f *blobFile) readRange(request *replica.ReadBlobRequest, file io.ReaderAt, buffer *[]byte) ([]byte, error) {
	id, offset, length := request.ID, request.Offset, request.Length
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	const storedBlockSize = schema.BlockSize + schema.ChecksumSize
	size := info.Size() - schema.ChecksumSize*((info.Size()+storedBlockSize-1)/storedBlockSize)
	if err := extent.CheckRange(offset, length, size); err != nil || length == 0 {
		return nil, err
	}
	chunkIndex, start := offset/replica.BlobChunkSize, offset%replica.BlobChunkSize
	firstLength := min(length, replica.BlobChunkSize-start)
	if firstLength == length {
		return getChunkExtent(id, chunkIndex, size).Read(file, start, length, buffer)
	}
	// The second read goes behind the first one's result, and is then moved up.
	room := extent.GrowBuffer(buffer, length+4*schema.BlockSize)
	first, err := getChunkExtent(id, chunkIndex, size).Read(file, start, firstLength, &room)
	if err != nil {
		return nil, err
	}
	rest := room[copy(room, first):]
	second, err := getChunkExtent(id, chunkIndex+1, size).Read(file, 0, length-firstLength, &rest)
	return append(room[:firstLength], second...), err
}

// Read returns a verified range of at most one chunk, in *buffer. It records damage and then returns ErrDamaged.
func (s *Set) Read(
	ctx context.Context, request *replica.ReadBlobRequest, mode filecache.ReadMode, buffer *[]byte,
) ([]byte, error) {
	id, offset, length := request.ID, request.Offset, request.Length
	if length > replica.BlobChunkSize {
		return nil, fmt.Errorf("read blob %s: length %d is above %d", id, length, replica.BlobChunkSize)
	}
	s.markUsed(id)
	data, err := s.ReadStored(ctx, request, mode, buffer)
	if err == nil || ctx.Err() != nil || isStall(err) {
		return data, err
	}
	// The lock excludes a concurrent replacement or deletion as the cause.
	err = s.withBlobLock(s.lifecycle.Context(), id, func(*blobState) (cause error) {
		if data, cause = s.ReadStored(ctx, request, mode, buffer); cause == nil {
			return nil
		}
		keys, size, err := s.options.Records.FindBlobReferences(id)
		isTruncated := errors.Is(cause, extent.ErrRange) && len(keys) > 0 &&
			extent.CheckRange(offset, length, size) == nil
		switch {
		case err != nil:
			return err
		case len(keys) == 0 && errors.Is(cause, fs.ErrNotExist):
			return replica.ErrGone
		case !isTruncated && !bodies.IsDamage(cause):
			return cause
		}
		ctx, cancel := context.WithTimeout(s.lifecycle.Context(), s.options.DamageTimeout)
		defer cancel()
		return errors.Join(replica.ErrDamaged, cause, s.quarantineBlob(ctx, id, keys, cause))
	})
	if err != nil {
		return nil, fmt.Errorf("read blob %s: %w", id, err)
	}
	return data, nil
}

// EstimateRead assumes the busiest of disks, because a record does not say which of them has which blob.
func (s *Set) EstimateRead(disks []replica.DiskNumber) (busiest replica.ReadEstimate) {
	if len(disks) == 0 {
		disks = []replica.DiskNumber{0}
	}
	hasStalledLookups := false
	for _, disk := range disks {
		if estimate := s.options.GetReadQueue(disk).GetEstimate(); estimate.Wait >= busiest.Wait {
			busiest = estimate
		}
		d, isMounted := s.bodies.FindDisk(disk)
		hasStalledLookups = hasStalledLookups || isMounted && d.IsStalled(bodies.CallLookup)
	}
	search := s.searches.GetEstimate()
	busiest.Wait += search.Wait
	busiest.HasStalled = busiest.HasStalled || search.HasStalled || hasStalledLookups
	return busiest
}

// HasStalledSearch reports whether the search for a blob's file has stalled on some disk.
func (s *Set) HasStalledSearch() bool { return s.searches.GetEstimate().HasStalled }
