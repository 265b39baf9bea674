package blobs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/record"
	"plenum/internal/replica"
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
				state.resetPartialFile() // The sender starts again, perhaps on another disk.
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
		state.resetPartialFile()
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
	size, err := filesystem.GetFileSize(s.fs, s.getBlobPath(d, id, partialSuffix))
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

// openPartialFile returns state.file, which it opens if necessary.
func (s *Set) openPartialFile(id record.BlobID, state *blobState) (vfs.File, error) {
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
func (s *Set) suspendPartialFile(id record.BlobID, state *blobState) error {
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
	file, err := s.openPartialFile(request.ID, state)
	if err != nil {
		return err
	}
	if end > state.writtenBytes {
		chunk := getChunkExtent(request.ID, request.Offset/replica.BlobChunkSize, end)
		err := s.writeInBlobDirectory(d, func() error {
			if _, err := file.WriteAt(request.Data, chunk.Offset); err != nil {
				return err
			}
			_, err := file.WriteAt(extent.AppendChecksums(nil, chunk.Seed, request.Data), chunk.Offset+int64(len(request.Data)))
			return err
		})
		if err != nil {
			return err
		}
		state.writtenBytes = end
		s.addStoredBytes(d, schema.GetStoredSize(chunk.Size))
		s.writtenBytes.Add(chunk.Size)
	}
	err = s.startWriteback(d, file, schema.GetStoredSize(request.Offset), schema.GetStoredSize(end))
	if err == nil && request.Last {
		err = file.SyncData()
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
