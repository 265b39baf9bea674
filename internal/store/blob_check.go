package store

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"strings"

	"plenum/internal/record"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

// checkBlobs makes the damage marks agree with the blob files.
func (s *Store) checkBlobs(ctx context.Context) error {
	if err := s.checkBlobFiles(ctx); err != nil || s.unmarkedMountCount == s.checkedMountCount {
		return err
	}
	err := s.unmarkRestoredBlobs(ctx)
	if err == nil {
		s.unmarkedMountCount = s.checkedMountCount
	}
	return err
}

// checkBlobFiles marks the records of missing and truncated blobs, and hands the unreferenced files to
// collectBlobs. It skips the files that are known to be unchanged. A disk may be an old copy, so after
// its mount the records with blobs on it are lost until this has succeeded.
func (s *Store) checkBlobFiles(ctx context.Context) (err error) {
	mountCount, directories := s.bodies.GetMountCount(), s.listBlobDirectories(record.BlobID{})
	isUnknown, names := mountCount != s.checkedMountCount, []string(nil)
	for _, d := range directories {
		changes := s.watcher.TakeChanges(d.path)
		isUnknown, names = isUnknown || changes.IsUnknown, append(names, changes.Names...)
	}
	if isUnknown {
		err = s.checkAllBlobs(ctx, directories)
	} else {
		err = s.checkChangedBlobs(ctx, names)
	}
	if err != nil {
		s.watcher.Invalidate(s.directory.GetPath(blobsName)) // One unknown directory suffices.
		return err
	}
	s.bodies.AcceptBlobs(mountCount)
	s.checkedMountCount = mountCount
	return nil
}

// checkChangedBlobs checks the referenced blobs among some file names. The table already has
// the unreferenced ones that this process has written.
func (s *Store) checkChangedBlobs(ctx context.Context, names []string) error {
	for _, name := range names {
		id, _, isBlob := parseBlobName(name)
		if !isBlob {
			continue
		}
		keys, size, err := s.index.FindBlobReferences(id)
		if len(keys) > 0 && err == nil {
			_, _, err = s.checkBlob(ctx, record.Blob{ID: id, Size: size})
		}
		if err != nil {
			return err
		}
		s.counters.jobs.blobCheck.RecordProgress()
	}
	return nil
}

// parseBlobName returns the blob to which a file belongs, and whether that is partial or damaged.
func parseBlobName(name string) (id record.BlobID, hasSuffix, isBlob bool) {
	digits, _, hasSuffix := strings.Cut(name, ".")
	decoded, err := hex.DecodeString(digits)
	copy(id[:], decoded)
	return id, hasSuffix, err == nil && len(decoded) == len(id)
}

// blobFiles is what the blob directories hold.
type blobFiles struct {
	totalBytes    int64
	completeSizes map[record.BlobID]int64
	// others have a partial or damaged file.
	others []record.Blob
}

func (s *Store) listBlobFiles(ctx context.Context, d blobDirectory, found *blobFiles) error {
	names, err := s.fs.List(d.path)
	if err != nil {
		if d.isOnBodyDisk() && errors.Is(err, fs.ErrNotExist) {
			return nil // The disk has never had a blob.
		}
		return s.skipFailedDisk(d, err)
	}
	for _, name := range names {
		id, hasSuffix, isBlob := parseBlobName(name)
		if !isBlob {
			continue
		}
		size, err := filesystem.GetFileSize(s.fs, s.fs.PathJoin(d.path, name))
		if err != nil || ctx.Err() != nil {
			return errors.Join(s.skipFailedDisk(d, err), ctx.Err())
		}
		s.counters.jobs.blobCheck.RecordProgress()
		found.totalBytes += max(size, 0)
		if hasSuffix {
			found.others = append(found.others, record.Blob{ID: id})
		} else {
			found.completeSizes[id] = size
		}
	}
	return nil
}

// checkAllBlobs compares the blob files with the references. It marks the records
// of missing and truncated blobs, and hands all other files to collectBlobs.
func (s *Store) checkAllBlobs(ctx context.Context, directories []blobDirectory) (err error) {
	found := blobFiles{completeSizes: map[record.BlobID]int64{}}
	for _, d := range directories {
		if err := s.listBlobFiles(ctx, d, &found); err != nil {
			return err
		}
	}
	s.blobs.totalBytes.Store(found.totalBytes)
	candidates, completeSizes := found.others, found.completeSizes
	var suspects []record.Blob
	err = s.index.ScanBlobs(func(blob record.Blob) {
		if size, found := completeSizes[blob.ID]; !found || size != schema.GetStoredSize(blob.Size) {
			suspects = append(suspects, blob)
		}
		delete(completeSizes, blob.ID)
	})
	if err != nil {
		return err
	}
	for id := range completeSizes {
		candidates = append(candidates, record.Blob{ID: id})
	}
	s.blobs.update(candidates, func(*blobState) {})
	_, _, err = s.locateBlobs(ctx, suspects)
	return err
}
