package blobs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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
			if found, err := s.findBlobFileIn(responsive, request.ID); err != nil || found.size >= 0 {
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
			err := s.writeChunkUnlessStalled(state, request)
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

// writeChunkUnlessStalled is writeChunk, except that the blob starts again on another disk if its own stalls.
// Unless that is at the first chunk, the sender gets ErrGone.
func (s *Set) writeChunkUnlessStalled(state *blobState, request *replica.WriteBlobRequest) error {
	for remainingCount := len(s.bodies.ListDirectories()); ; remainingCount-- {
		err := s.writeChunk(state, request)
		if !isStall(err) || s.lifecycle.Err() != nil {
			return err
		} else if state.resetPartialFile(); request.Offset > 0 || remainingCount == 1 {
			return fmt.Errorf("blob %s must be sent again: %w: %s", request.ID, replica.ErrGone, err.Error())
		}
	}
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
		if state.directory, err = s.selectBlobDirectory(id, isWriteBack); err != nil {
			return err
		}
		// The removal above may have skipped this directory, and an abandoned write may have left any bytes there.
		return s.skipFailedDisk(state.directory, s.removeFile(state.directory, id, s.getBlobPath(state.directory, id, partialSuffix)))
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

// changePartialFile runs change on a copy of the partial file's state, which it keeps unless the disk stalls.
func (s *Set) changePartialFile(id record.BlobID, state *blobState, change func(*partialFile) error) error {
	changed := new(state.partialFile)
	state.partialFile = partialFile{directory: changed.directory}
	err := s.changeFiles(changed.directory, id, func() error { return change(changed) }, changed.closePartialFile)
	if !isStall(err) {
		state.partialFile = *changed
	}
	return err
}

// suspendPartialFile releases the descriptor of an idle upload, which can continue if its chunks are durable.
func (s *Set) suspendPartialFile(id record.BlobID, state *blobState) error {
	if state.file == nil {
		return nil
	}
	err := s.changePartialFile(id, state, func(partial *partialFile) error {
		if err := partial.file.SyncData(); err != nil {
			partial.resetPartialFile()
			return s.handleBlobSyncError(partial.directory, fmt.Errorf("sync blob %s: %w", id, err))
		}
		partial.closePartialFile()
		return nil
	})
	if isStall(err) {
		s.requestFullCheck()
		return nil
	}
	return err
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
	d, chunk := state.directory, *request
	if d.isOnBodyDisk() {
		defer s.bodies.BeginWrite(d.disk)()
	}
	// The rename is a call of its own, because an abandoned write may read its data after the caller has reused that.
	err := s.changePartialFile(request.ID, state, func(partial *partialFile) error { return s.appendChunk(partial, &chunk) })
	if err != nil || !request.Last {
		return err
	}
	if err := s.renameBlob(d, request.ID, partialSuffix, completeSuffix); err != nil {
		return err
	}
	state.resetPartialFile()
	if err := s.advanceGeneration(d); err != nil && !isStall(err) { // The blob is durable. An outdated generation is as after a crash.
		return err
	}
	responsive, _ := s.splitBlobDirectories(request.ID)
	return s.removeBlobFilesIn(responsive, request.ID, damagedSuffix)
}

// appendChunk writes a chunk to partial, which it opens if necessary, and syncs after the last one.
func (s *Set) appendChunk(partial *partialFile, request *replica.WriteBlobRequest) error {
	d, end := partial.directory, request.Offset+int64(len(request.Data))
	if partial.file == nil {
		err := s.writeInBlobDirectory(d, func() error {
			file, err := s.options.FS.OpenReadWrite(s.getBlobPath(d, request.ID, partialSuffix), vfs.WriteCategoryUnspecified)
			if err == nil {
				partial.file = file
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	file := partial.file
	if end > partial.writtenBytes {
		chunk := getChunkExtent(request.ID, request.Offset/replica.BlobChunkSize, end)
		checksums := extent.AppendChecksums(nil, chunk.Seed, request.Data)
		err := s.writeInBlobDirectory(d, func() error {
			if _, err := file.WriteAt(request.Data, chunk.Offset); err != nil {
				return err
			}
			_, err := file.WriteAt(checksums, chunk.Offset+chunk.Size)
			return err
		})
		if err != nil {
			return err
		}
		partial.writtenBytes = end
		s.addStoredBytes(d, schema.GetStoredSize(chunk.Size))
		s.writtenBytes.Add(chunk.Size)
	}
	err := s.startWriteback(d, file, schema.GetStoredSize(request.Offset), schema.GetStoredSize(end))
	if err == nil && request.Last {
		err = file.SyncData()
	}
	if err != nil {
		partial.resetPartialFile() // Any chunk may be lost, so the sender must start again.
		return s.handleBlobSyncError(d, fmt.Errorf("sync blob %s: %w", request.ID, err))
	}
	if !request.Last {
		end = request.Offset
	}
	filesystem.EvictRange(file, 0, schema.GetStoredSize(end))
	return nil
}

// startWriteback waits for the writeback of file up to start, and starts it up to end, so that dirty pages do not
// accumulate ahead of the log's syncs. Where tiles are read, it first writes the range from the queue of the disk.
func (s *Set) startWriteback(d blobDirectory, file vfs.File, start, end int64) error {
	if err := s.options.GetReadQueue(d.getDiskNumber()).WriteBack(file, start, end); err != nil {
		return err
	}
	return filesystem.StartWriteback(file, end)
}

// renameBlob durably renames a file of a blob, whose lock the caller holds.
func (s *Set) renameBlob(d blobDirectory, id record.BlobID, oldSuffix, newSuffix string) error {
	return s.changeFiles(d, id, func() error { return s.renameAndSync(d, id, oldSuffix, newSuffix) }, nil)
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
