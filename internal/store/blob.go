package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
	"plenum/internal/timeslice"
)

// The name of a blob file is its ID and one of these suffixes. A damaged file is
// kept until its replacement is complete, since its other blocks may be the last
// intact copies.
const (
	completeSuffix = ""
	partialSuffix  = ".partial"
	damagedSuffix  = ".damaged"
)

// A blob file is one extent for each chunk.
const storedChunkSize = replica.BlobChunkSize + schema.ChecksumSize*replica.BlobChunkSize/schema.BlockSize

func getChunkExtent(id record.BlobID, chunkIndex, blobSize int64) extent {
	return extent{
		offset: chunkIndex * storedChunkSize, size: min(replica.BlobChunkSize, blobSize-chunkIndex*replica.BlobChunkSize),
		seed: uint32(xxh3.HashSeed(id[:], uint64(chunkIndex))),
	}
}

// WriteBlob implements replica.Replica.
func (s *Store) WriteBlob(ctx context.Context, request *replica.WriteBlobRequest) (*replica.Header, error) {
	return serve(s, &replica.Header{}, func(*replica.Header) error {
		length := int64(len(request.Data))
		if request.Offset < 0 || request.Offset%replica.BlobChunkSize != 0 || length > replica.BlobChunkSize || length < replica.BlobChunkSize && !request.Last {
			return fmt.Errorf("blob %s: %d bytes at offset %d are not a chunk of %d bytes", request.ID, length, request.Offset, replica.BlobChunkSize)
		}
		return s.withBlobLock(ctx, request.ID, func(state *blobState) error {
			s.blobs.markNeeded([]record.Blob{{ID: request.ID}})
			if state.writtenBytes == 0 {
				// A second copy is better than a wait for a disk that hangs.
				s.bodies.MeasureAllSpace()
				responsive, _ := s.splitBlobDirectories(request.ID)
				if _, size, err := s.findBlobFileIn(responsive, request.ID); err != nil || size >= 0 {
					return err
				}
			}
			switch end := request.Offset + length; {
			case request.Offset > state.writtenBytes:
				return fmt.Errorf("blob %s has %d bytes, and the chunk starts at %d: %w", request.ID, state.writtenBytes, request.Offset, replica.ErrGone)
			case request.Last && end < state.writtenBytes:
				return fmt.Errorf("blob %s has %d bytes, and its last chunk ends at %d", request.ID, state.writtenBytes, end)
			case request.Last || end > state.writtenBytes:
				err := s.writeChunk(state, request)
				if errors.Is(err, replica.ErrGone) {
					state.resetPartialFile() // The sender starts again, perhaps on another disk.
				}
				return err
			default:
				return nil
			}
		})
	})
}

// preparePartialFile selects the directory of a new blob, or checks the file of one that has begun.
func (s *Store) preparePartialFile(id record.BlobID, state *blobState, isWriteBack bool) (err error) {
	if state.writtenBytes == 0 {
		state.resetPartialFile()
		responsive, _ := s.splitBlobDirectories(id)
		if err := s.removeBlobFilesIn(responsive, id, partialSuffix); err != nil {
			return err
		}
		state.directory, err = s.selectBlobDirectory(id, isWriteBack)
		if err != nil || slices.Contains(responsive, state.directory) {
			return err
		}
		return s.removeBlobFilesIn([]blobDirectory{state.directory}, id, partialSuffix)
	}
	d := state.directory
	size, err := filesystem.GetFileSize(s.fs, s.getBlobPath(d, id, partialSuffix))
	switch {
	case s.skipFailedDisk(d, err) != nil:
		return err
	case err != nil || size < schema.GetStoredSize(state.writtenBytes):
		return fmt.Errorf("the partial file of blob %s is missing or truncated: %w", id, replica.ErrGone)
	case d.isOnBodyDisk() && s.bodies.MeasureAvailableBytes(d.disk) == 0:
		return fmt.Errorf("%s no longer takes blob %s: %w", d.disk.Path, id, replica.ErrGone)
	}
	return nil
}

// openPartialFile returns state.file, which it opens if necessary.
func (s *Store) openPartialFile(id record.BlobID, state *blobState) (vfs.File, error) {
	if state.file != nil {
		return state.file, nil
	}
	err := s.writeInBlobDirectory(state.directory, func() error {
		path := s.getBlobPath(state.directory, id, partialSuffix)
		file, err := s.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			state.file = file
		}
		return err
	})
	return state.file, err
}

// suspendPartialFile releases the descriptor of an idle upload, which can continue if its chunks are durable.
func (s *Store) suspendPartialFile(id record.BlobID, state *blobState) error {
	if state.file == nil {
		return nil
	}
	if err := state.file.SyncData(); err != nil {
		state.resetPartialFile()
		return s.handleBlobSyncError(state.directory, fmt.Errorf("sync blob %s: %w", id, err))
	}
	state.closePartialFile()
	return nil
}

// writeChunk appends a chunk that the blob lacks, and completes the blob with
// the last one.
func (s *Store) writeChunk(state *blobState, request *replica.WriteBlobRequest) error {
	isWriteBack := s.blobs.copyState(request.ID).isWriteBack
	if !s.hasSpaceForChunk(int64(len(request.Data)), isWriteBack) {
		return replica.ErrDiskFull
	}
	if err := s.preparePartialFile(request.ID, state, isWriteBack); err != nil {
		return err
	}
	d, end := state.directory, request.Offset+int64(len(request.Data))
	file, err := s.openPartialFile(request.ID, state)
	if err != nil {
		return err
	}
	if end > state.writtenBytes {
		chunk := getChunkExtent(request.ID, request.Offset/replica.BlobChunkSize, end)
		err := s.writeInBlobDirectory(d, func() error {
			offset := chunk.offset
			for piece := range timeslice.Split(request.Data) {
				if _, err := file.WriteAt(piece, offset); err != nil {
					return err
				}
				offset += int64(len(piece))
			}
			_, err := file.WriteAt(appendChecksums(nil, chunk.seed, request.Data), offset)
			return err
		})
		if err != nil {
			return err
		}
		state.writtenBytes = end
		s.blobs.totalBytes.Add(schema.GetStoredSize(chunk.size))
		s.counters.blobBytes.Add(uint64(chunk.size))
	}
	if request.Last {
		err = file.SyncData()
	} else {
		// This waits for the previous chunk's writeback and starts this one's, so
		// dirty pages do not accumulate ahead of the log's syncs.
		_, err = file.SyncTo(schema.GetStoredSize(end))
	}
	if err != nil {
		state.resetPartialFile() // Any chunk may be lost, so the sender must start again.
		return s.handleBlobSyncError(d, fmt.Errorf("sync blob %s: %w", request.ID, err))
	}
	if !request.Last {
		filesystem.EvictRange(file, 0, schema.GetStoredSize(request.Offset))
		return nil
	}
	filesystem.EvictRange(file, 0, schema.GetStoredSize(end))
	if err := s.renameBlob(d, request.ID, partialSuffix, completeSuffix); err != nil {
		return err
	}
	state.resetPartialFile()
	if err := s.advanceGeneration(d); err != nil {
		return err
	}
	responsive, _ := s.splitBlobDirectories(request.ID)
	return s.removeBlobFilesIn(responsive, request.ID, damagedSuffix)
}

func (s *Store) renameBlob(d blobDirectory, id record.BlobID, oldSuffix, newSuffix string) error {
	// The directory is opened first, since nothing may fail between the rename and its sync.
	var directory vfs.File
	err := s.writeInBlobDirectory(d, func() (err error) {
		directory, err = s.options.FS.OpenDir(d.path)
		return err
	})
	if err != nil {
		return err
	}
	defer directory.Close()
	var isGone bool
	err = s.writeInBlobDirectory(d, func() error {
		err := s.fs.Rename(s.getBlobPath(d, id, oldSuffix), s.getBlobPath(d, id, newSuffix))
		if isGone = errors.Is(err, fs.ErrNotExist); isGone {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	} else if isGone {
		return fmt.Errorf("blob %s has no file to rename: %w", id, replica.ErrGone)
	}
	if err := s.directory.RetryTransient(directory.Sync); err != nil {
		// The cause is text only: whatever it is, the new name must not be used.
		return s.handleBlobSyncError(d, fmt.Errorf("sync %s: %s", d.path, err.Error()))
	}
	return nil
}

// readMode says whether a read uses the page cache.
type readMode int

const (
	bufferedRead readMode = iota
	directRead
)

// readStoredBlob reads a range of a blob's complete file, or else of its damaged one, from the queue of its disk.
func (s *Store) readStoredBlob(
	ctx context.Context, request *replica.ReadBlobRequest, mode readMode, buffer *[]byte,
) ([]byte, error) {
	file, err := readInTurn(ctx, &s.readQueues.blobSearches, 0, false, func() (*blobFile, error) {
		return s.openBlobFile(request.ID)
	})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	queue := s.readQueues.getQueue(file.directory.getDiskNumber())
	return readInTurn(ctx, queue, request.Length, request.Background || request.IsScan, func() ([]byte, error) {
		return file.readRange(request, mode, buffer)
	})
}

// readRange takes the size of the blob from that of its file, so truncation may show as errRange.
func (f *blobFile) readRange(request *replica.ReadBlobRequest, mode readMode, buffer *[]byte) ([]byte, error) {
	id, offset, length := request.ID, request.Offset, request.Length
	var file io.ReaderAt = f
	if mode == directRead {
		file = filecache.DirectReader{File: f.File}
	}
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	size := info.Size() - schema.ChecksumSize*((info.Size()+schema.BlockSize+schema.ChecksumSize-1)/(schema.BlockSize+schema.ChecksumSize))
	if err := checkRange(offset, length, size); err != nil || length == 0 {
		return nil, err
	}
	chunkIndex, start := offset/replica.BlobChunkSize, offset%replica.BlobChunkSize
	firstLength := min(length, replica.BlobChunkSize-start)
	if firstLength == length {
		return getChunkExtent(id, chunkIndex, size).read(file, start, length, buffer)
	}
	// The second read goes behind the first one's result, and is then moved up.
	room := growBuffer(buffer, length+4*schema.BlockSize)
	first, err := getChunkExtent(id, chunkIndex, size).read(file, start, firstLength, &room)
	if err != nil {
		return nil, err
	}
	rest := room[copy(room, first):]
	second, err := getChunkExtent(id, chunkIndex+1, size).read(file, 0, length-firstLength, &rest)
	return append(room[:firstLength], second...), err
}

// readBlob is ReadBlob for callers that have entered the store.
func (s *Store) readBlob(
	ctx context.Context, request *replica.ReadBlobRequest, mode readMode, buffer *[]byte,
) ([]byte, error) {
	id, offset, length := request.ID, request.Offset, request.Length
	if length > replica.BlobChunkSize {
		return nil, fmt.Errorf("read blob %s: length %d is above %d", id, length, replica.BlobChunkSize)
	}
	s.blobs.markUsed(id)
	data, err := s.readStoredBlob(ctx, request, mode, buffer)
	if err == nil || ctx.Err() != nil {
		return data, err
	}
	// The lock excludes a concurrent replacement or deletion as the cause.
	err = s.withBlobLock(s.running, id, func(*blobState) (cause error) {
		if data, cause = s.readStoredBlob(ctx, request, mode, buffer); cause == nil {
			return nil
		}
		keys, size, err := s.index.FindBlobReferences(id)
		switch truncated := errors.Is(cause, errRange) && len(keys) > 0 && checkRange(offset, length, size) == nil; {
		case err != nil:
			return err
		case len(keys) == 0 && errors.Is(cause, fs.ErrNotExist):
			return replica.ErrGone
		case !truncated && !isDamage(cause):
			return cause
		}
		ctx, cancel := context.WithTimeout(s.running, damageTimeout)
		defer cancel()
		return errors.Join(replica.ErrDamaged, cause, s.quarantineBlob(ctx, id, keys, cause))
	})
	if err != nil {
		return nil, fmt.Errorf("read blob %s: %w", id, err)
	}
	return data, nil
}

// ReadBlob implements replica.Replica.
func (s *Store) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	return s.serveData(request.Length, func(buffer *[]byte) ([]byte, error) {
		return s.readBlob(ctx, request, bufferedRead, buffer)
	})
}

// quarantineBlob makes a blob count as missing and marks the records that have
// it. The caller holds the blob's lock.
func (s *Store) quarantineBlob(ctx context.Context, id record.BlobID, keys []string, cause error) error {
	d, size, err := s.findBlobFile(id)
	// A file that was missing and is here now has come back with its disk.
	if err == nil && size >= 0 && !errors.Is(cause, fs.ErrNotExist) {
		err = s.renameBlob(d, id, completeSuffix, damagedSuffix)
	}
	if err != nil && !errors.Is(err, replica.ErrGone) {
		return err
	}
	entries, err := s.index.GetEntries(keys)
	// A record that is lost with an absent disk needs no mark, since all blobs are checked when that returns.
	isAbsent := func(number replica.DiskNumber) bool { return !s.bodies.IsMounted(number) }
	affected := slices.DeleteFunc(entries, func(e schema.Entry) bool {
		return e.HasDamageMark() || slices.ContainsFunc(e.Location.BlobDisks, isAbsent) ||
			!slices.ContainsFunc(e.Blobs, func(blob record.Blob) bool { return blob.ID == id })
	})
	if err != nil || len(affected) == 0 {
		return err
	}
	s.logDamage(&affected[0], fmt.Errorf("blob %s: %w", id, cause))
	return s.markDamaged(ctx, affected)
}

// checkBlob reports whether blob is complete on this member, and where. If it is not, that
// is damage to the records that have it.
func (s *Store) checkBlob(ctx context.Context, blob record.Blob) (directory blobDirectory, complete bool, err error) {
	err = s.withBlobLock(ctx, blob.ID, func(*blobState) error {
		found, fileSize, err := s.findBlobFile(blob.ID)
		directory, complete = found, fileSize == schema.GetStoredSize(blob.Size)
		if complete || err != nil {
			return err
		}
		keys, size, err := s.index.FindBlobReferences(blob.ID)
		switch {
		case err != nil || len(keys) == 0 && fileSize < 0:
			return err
		case len(keys) > 0 && size != blob.Size:
			return fmt.Errorf("blob %s has %d bytes, not %d", blob.ID, size, blob.Size)
		case fileSize < 0:
			return s.quarantineBlob(ctx, blob.ID, keys, fs.ErrNotExist)
		}
		return s.quarantineBlob(ctx, blob.ID, keys, fmt.Errorf("its file has the wrong size, %d bytes", fileSize))
	})
	return directory, complete && err == nil, err
}

// locateBlobs returns the body disks that have some of blobs, and the blobs that are absent or damaged.
func (s *Store) locateBlobs(ctx context.Context, blobs []record.Blob) (disks []replica.DiskNumber, missing []record.Blob, err error) {
	for _, blob := range blobs {
		switch directory, complete, err := s.checkBlob(ctx, blob); {
		case err != nil:
			return nil, nil, err
		case !complete:
			missing = append(missing, blob)
		case directory.isOnBodyDisk():
			disks = append(disks, directory.disk.GetNumber())
		}
	}
	slices.Sort(disks)
	return slices.Compact(disks), missing, nil
}
