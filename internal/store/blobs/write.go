package blobs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

// Write stores one chunk, unless the blob has it. The last chunk makes the blob durable.
func (s *Set) Write(ctx context.Context, request *replica.WriteBlobRequest) error {
	length := int64(len(request.Data))
	isAligned := request.Offset >= 0 && request.Offset%replica.BlobChunkSize == 0
	if !isAligned || length > replica.BlobChunkSize || length < replica.BlobChunkSize && !request.Last {
		return fmt.Errorf("blob %s: %d bytes at offset %d are not a chunk of %d bytes",
			request.ID, length, request.Offset, replica.BlobChunkSize)
	}
	return s.withBlobLock(ctx, request.ID, func(state *blobState) error {
		s.MarkNeeded([]record.Blob{{ID: request.ID}})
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
			return fmt.Errorf("blob %s has %d bytes, and the chunk starts at %d: %w",
				request.ID, state.writtenBytes, request.Offset, replica.ErrGone)
		case request.Last && end < state.writtenBytes:
			return fmt.Errorf("blob %s has %d bytes, and its last chunk ends at %d",
				request.ID, state.writtenBytes, end)
		case request.Last || end > state.writtenBytes:
			err := s.writeChunk(state, request)
			if errors.Is(err, replica.ErrGone) {
				s.resetPartialFile(state) // The sender starts again, perhaps on another disk.
			} else if errors.Is(err, replica.ErrDiskFull) {
				s.lastRefusal.Store(new(time.Now()))
			}
			return err
		default:
			return nil
		}
	})
}

// preparePartialFile selects the directory of a new blob, or checks the file of one that has begun.
func (s *Set) preparePartialFile(id record.BlobID, state *blobState, isWriteBack bool) (err error) {
	if state.writtenBytes == 0 {
		s.resetPartialFile(state)
		responsive, _ := s.splitBlobDirectories(id)
		if err := s.removeBlobFilesIn(responsive, id, partialSuffix); err != nil {
			return err
		}
		if s.copyState(id).needsReserve {
			state.directory = blobDirectory{path: s.directory.GetPath(DirectoryName)}
			return nil
		}
		state.directory, err = s.selectBlobDirectory(id, isWriteBack)
		if err != nil || slices.Contains(responsive, state.directory) {
			return err
		}
		return s.removeBlobFilesIn([]blobDirectory{state.directory}, id, partialSuffix)
	}
	d := state.directory
	size, err := s.getFileSize(d, s.getBlobPath(d, id, partialSuffix))
	switch {
	case s.skipFailedDisk(d, err) != nil:
		return err
	case err != nil || size < schema.GetStoredSize(state.writtenBytes):
		return fmt.Errorf("the partial file of blob %s is missing or truncated: %w", id, replica.ErrGone)
	case d.isOnBodyDisk() && s.bodies.MeasureAvailableBytes(d.disk) == 0:
		return s.abandonPartialFile(id, state)
	}
	return nil
}

// openPartialFile sets state.file if that is nil.
func (s *Set) openPartialFile(id record.BlobID, state *blobState) error {
	if state.file != nil {
		return nil
	}
	d, path := state.directory, s.getBlobPath(state.directory, id, partialSuffix)
	return s.writeInBlobDirectory(d, func() (err error) {
		state.file, err = s.openInDirectory(d, func() (vfs.File, error) { return s.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified) })
		return err
	})
}

// usePartialFile runs operation on state.file. An abandoned operation keeps the file, which is never renamed:
// its last chunk may come from a buffer that has been reused.
func (s *Set) usePartialFile(state *blobState, operation func(vfs.File) error) error {
	file := state.file
	err := s.runOrAbandon(state.directory, func() error { return operation(file) }, func() { _ = file.Close() })
	if errors.Is(err, bodies.ErrHung) {
		state.file, state.writtenBytes = nil, 0
	}
	return err
}

func (s *Set) closePartialFile(state *blobState) {
	if file := state.file; file != nil {
		// Its chunks have been synced or abandoned. XFS frees preallocated blocks here, so this can hang too.
		closeFile := sync.OnceValue(file.Close)
		_ = s.runOrAbandon(state.directory, closeFile, func() { _ = closeFile() })
		state.file = nil
	}
}

// resetPartialFile makes the next write start at the first chunk.
func (s *Set) resetPartialFile(state *blobState) {
	s.closePartialFile(state)
	state.writtenBytes = 0
}

// suspendPartialFile releases the descriptor of an idle upload, which can continue if its chunks are durable.
func (s *Set) suspendPartialFile(id record.BlobID, state *blobState) error {
	if state.file == nil {
		return nil
	}
	if err := s.usePartialFile(state, vfs.File.SyncData); err != nil {
		s.resetPartialFile(state)
		return s.handleBlobSyncError(state.directory, fmt.Errorf("sync blob %s: %w", id, err))
	}
	s.closePartialFile(state)
	return nil
}

// writeChunk appends a chunk that the blob lacks, and completes the blob with
// the last one.
func (s *Set) writeChunk(state *blobState, request *replica.WriteBlobRequest) error {
	isWriteBack := s.copyState(request.ID).isWriteBack
	space := s.directory.MeasureSpace()
	if space.IsFull && (!isWriteBack || !space.StaysAboveFloor(int64(len(request.Data)))) {
		return replica.ErrDiskFull
	}
	if err := s.preparePartialFile(request.ID, state, isWriteBack); err != nil {
		return err
	}
	d, end := state.directory, request.Offset+int64(len(request.Data))
	if d.isOnBodyDisk() {
		defer s.bodies.BeginWrite(d.disk)()
	}
	if err := s.openPartialFile(request.ID, state); err != nil {
		return err
	}
	if end > state.writtenBytes {
		chunk := getChunkExtent(request.ID, request.Offset/replica.BlobChunkSize, end)
		data := request.Data
		write := func(file vfs.File) error {
			if _, err := file.WriteAt(data, chunk.Offset); err != nil {
				return err
			}
			_, err := file.WriteAt(extent.AppendChecksums(nil, chunk.Seed, data), chunk.Offset+int64(len(data)))
			return err
		}
		if err := s.writeInBlobDirectory(d, func() error { return s.usePartialFile(state, write) }); err != nil {
			return err
		}
		state.writtenBytes = end
		s.addStoredBytes(d, schema.GetStoredSize(chunk.Size))
		s.writtenBytes.Add(chunk.Size)
	}
	storedStart, storedEnd, isLast := schema.GetStoredSize(request.Offset), schema.GetStoredSize(end), request.Last
	err := s.usePartialFile(state, func(file vfs.File) error {
		err, evictedEnd := s.startWriteback(d, file, storedStart, storedEnd), storedStart
		if err == nil && isLast {
			err, evictedEnd = file.SyncData(), storedEnd
		}
		if err == nil {
			filesystem.EvictRange(file, 0, evictedEnd)
		}
		return err
	})
	if err != nil {
		s.resetPartialFile(state) // Any chunk may be lost, so the sender must start again.
		return s.handleBlobSyncError(d, fmt.Errorf("sync blob %s: %w", request.ID, err))
	}
	if !request.Last {
		return nil
	}
	if err := s.renameBlob(d, request.ID, partialSuffix, completeSuffix); err != nil {
		return err
	}
	s.resetPartialFile(state)
	if err := s.advanceGeneration(d); err != nil {
		return err
	}
	responsive, _ := s.splitBlobDirectories(request.ID)
	return s.removeBlobFilesIn(responsive, request.ID, damagedSuffix)
}

// startWriteback waits for the writeback of file up to start, and starts it up to end, so that dirty pages do not
// accumulate ahead of the log's syncs. Where tiles are read, it first writes the range from the queue of the disk.
func (s *Set) startWriteback(d blobDirectory, file vfs.File, start, end int64) error {
	if err := s.options.GetReadQueue(d.getDiskNumber()).WriteBack(file, start, end); err != nil {
		return err
	}
	_, err := file.SyncTo(end)
	return err
}

func (s *Set) renameBlob(d blobDirectory, id record.BlobID, oldSuffix, newSuffix string) error {
	err := s.runOrAbandon(d, func() error { return s.renameAndSync(d, id, oldSuffix, newSuffix) }, nil)
	if errors.Is(err, bodies.ErrHung) {
		return s.handleBodyDiskError(d, err)
	}
	return err
}

func (s *Set) renameAndSync(d blobDirectory, id record.BlobID, oldSuffix, newSuffix string) error {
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
