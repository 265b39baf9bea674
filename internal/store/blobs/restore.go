package blobs

import (
	"context"
	"errors"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/extent"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/readqueue"
	"plenum/internal/store/schema"
)

// RestoreIfIntact makes the damaged file of a blob the complete one again, if the device returns all of it intact.
func (s *Set) RestoreIfIntact(ctx context.Context, blob record.Blob) error {
	if found, err := s.findBlobFile(blob.ID); err != nil || found.size >= 0 {
		return err
	}
	// The lock is not held during the reads, because reads of clients that fail wait for it.
	d, err := s.verifyBlobFile(ctx, blob)
	if filesystem.IsDamage(err) || errors.Is(err, extent.ErrRange) {
		return nil
	} else if err != nil {
		return err
	}
	return s.withBlobLock(ctx, blob.ID, func(state *blobState) error {
		if found, err := s.findBlobFile(blob.ID); err != nil || found.size >= 0 {
			return err
		}
		state.resetPartialFile()
		return s.renameBlob(d, blob.ID, damagedSuffix, completeSuffix)
	})
}

func (s *Set) verifyBlobFile(ctx context.Context, blob record.Blob) (blobDirectory, error) {
	file, err := s.openBlobFile(blob.ID)
	if err != nil {
		return blobDirectory{}, err
	}
	defer file.release()
	content := readqueue.Reader{
		Context: ctx, Queue: s.options.GetReadQueue(file.directory.getDiskNumber()),
		File: filecache.DirectReader{File: file.File}, IsBackground: true,
	}
	_, err = s.readOpenFile(file, true, func() ([]byte, error) {
		info, err := file.Stat()
		if err == nil && info.Size() != schema.GetStoredSize(blob.Size) {
			err = extent.ErrRange
		}
		return nil, err
	})
	var buffer []byte
	for index := int64(0); err == nil && index*replica.BlobChunkSize < blob.Size; index++ {
		chunk := getChunkExtent(blob.ID, index, blob.Size)
		_, err = s.readOpenFile(file, true, func() ([]byte, error) { return chunk.Read(content, 0, chunk.Size, &buffer) })
	}
	return file.directory, err
}
