package blobs

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

// CheckFiles marks the records of missing and truncated blobs, and hands the unreferenced files to
// Collect. It skips the files that are known to be unchanged. A disk may be an old copy, so after
// its mount the records with blobs on it are lost until this has succeeded. It returns the result of
// bodies.Set.GetMountCount that it has acted on. While the lookups of a disk have stalled, it
// checks only the changed files of the others, and returns an error. Only one call may run at a time.
func (s *Set) CheckFiles(ctx context.Context) (mountCount int, err error) {
	if err := s.bodies.WaitUntilResponsive(ctx); err != nil {
		return 0, err
	}
	mountCount, directories := s.bodies.GetMountCount(), s.listBlobDirectories(record.BlobID{})
	isUnknown, names := mountCount != s.checkedMountCount, []string(nil)
	allChanges := make([]filesystem.Changes, len(directories))
	var stall error
	for index, d := range directories {
		// After another error the disk is unmounted, and its next mount leads to a check of all blobs.
		changes, err := lookUp(s, d, func() (filesystem.Changes, error) { return s.options.Watcher.TakeChanges(d.path), nil })
		if isStall(err) {
			stall = err
		}
		if mountCount == s.checkedMountCount {
			allChanges[index] = changes
		}
		isUnknown, names = isUnknown || changes.IsUnknown, append(names, changes.Names...)
	}
	if isUnknown && stall == nil {
		err = s.checkAllBlobs(ctx, directories, allChanges)
	} else {
		err = s.checkChangedBlobs(ctx, names)
	}
	if err := cmp.Or(err, stall); err != nil {
		s.requestFullCheck()
		return 0, err
	}
	s.bodies.AcceptBlobs(mountCount)
	s.checkedMountCount = mountCount
	return mountCount, nil
}

// requestFullCheck makes the next CheckFiles examine all files. One directory with unknown changes suffices for that.
func (s *Set) requestFullCheck() { s.options.Watcher.Invalidate(s.directory.GetPath(DirectoryName)) }

// checkChangedBlobs checks the referenced blobs among some file names. Set.entries already has
// the unreferenced ones that this process has written.
func (s *Set) checkChangedBlobs(ctx context.Context, names []string) error {
	var changed []record.Blob
	for _, name := range names {
		id, _, isBlob := parseBlobName(name)
		if !isBlob {
			continue
		}
		keys, size, err := s.options.Records.FindBlobReferences(id)
		if err != nil {
			return err
		} else if len(keys) > 0 {
			changed = append(changed, record.Blob{ID: id, Size: size})
		}
	}
	return s.checkEachBlob(ctx, changed)
}

// checkEachBlob runs checkBlob on blobs. It goes on after one that may be on a stalled disk, and then returns ErrStalled.
func (s *Set) checkEachBlob(ctx context.Context, blobs []record.Blob) (stall error) {
	for _, blob := range blobs {
		found, _, err := s.checkBlob(ctx, blob)
		if isStall(err) || len(found.unsearched) > 0 {
			stall = fmt.Errorf("check blob %s: %w", blob.ID, bodies.ErrStalled)
		} else if err != nil {
			return err
		}
		s.options.RecordCheckProgress()
	}
	return stall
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
	bytesByDirectory map[string]int64
	completeSizes    map[record.BlobID]int64
	// postponedDirectories locates the complete files whose size is not known yet.
	postponedDirectories map[record.BlobID]blobDirectory
	// others have a partial or damaged file.
	others []record.Blob
}

func (s *Set) listBlobFiles(ctx context.Context, d blobDirectory, changes filesystem.Changes, found *blobFiles) error {
	names, err := runInDirectory(s, d, bodies.Call[[]string]{Kind: bodies.CallCheck, Run: func() ([]string, error) { return s.fs.List(d.path) }})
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
		path := s.fs.PathJoin(d.path, name)
		if !hasSuffix && changes.IsPostponed(name) && found.postponedDirectories[id].path == "" {
			found.postponedDirectories[id] = d
			continue
		}
		size, err := s.getFileSize(d, path)
		if err != nil || ctx.Err() != nil {
			return errors.Join(s.skipFailedDisk(d, err), ctx.Err())
		}
		s.options.RecordCheckProgress()
		found.bytesByDirectory[d.disk.Path] += max(size, 0)
		if hasSuffix {
			found.others = append(found.others, record.Blob{ID: id})
		} else {
			found.completeSizes[id] = size
		}
	}
	return nil
}

// checkAllBlobs compares the blob files with the references. It marks the records
// of missing and truncated blobs, and hands all other files to Collect.
func (s *Set) checkAllBlobs(ctx context.Context, directories []blobDirectory, changes []filesystem.Changes) (err error) {
	found := blobFiles{
		completeSizes: map[record.BlobID]int64{}, postponedDirectories: map[record.BlobID]blobDirectory{},
		bytesByDirectory: map[string]int64{},
	}
	for index, d := range directories {
		if err := s.listBlobFiles(ctx, d, changes[index], &found); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	s.storedBytes = found.bytesByDirectory
	s.mutex.Unlock()
	candidates, completeSizes := found.others, found.completeSizes
	var suspects []record.Blob
	err = s.options.Records.ScanBlobs(func(blob record.Blob) {
		expectedSize := schema.GetStoredSize(blob.Size)
		if d, isPostponed := found.postponedDirectories[blob.ID]; isPostponed {
			s.addStoredBytes(d, expectedSize)
			delete(found.postponedDirectories, blob.ID)
		} else if size, found := completeSizes[blob.ID]; !found || size != expectedSize {
			suspects = append(suspects, blob)
		}
		delete(completeSizes, blob.ID)
	})
	if err != nil {
		return err
	}
	for id, d := range found.postponedDirectories {
		size, _ := s.getFileSize(d, s.getBlobPath(d, id, completeSuffix)) // Collect reports the error.
		s.addStoredBytes(d, max(size, 0))
		candidates = append(candidates, record.Blob{ID: id})
	}
	for id := range completeSizes {
		candidates = append(candidates, record.Blob{ID: id})
	}
	s.update(candidates, func(*blobState) {})
	return s.checkEachBlob(ctx, suspects)
}

// quarantineBlob makes a blob count as missing and marks the records that have
// it. The caller holds the blob's lock.
func (s *Set) quarantineBlob(ctx context.Context, id record.BlobID, keys []string, cause error) error {
	found, err := s.findBlobFile(id)
	// A file that was missing and is here now has come back with its disk.
	if err == nil && found.size >= 0 && !errors.Is(cause, fs.ErrNotExist) {
		err = s.renameBlob(found.directory, id, completeSuffix, damagedSuffix)
	}
	if err != nil && !errors.Is(err, replica.ErrGone) {
		return err
	}
	return s.options.Records.MarkBlobDamaged(ctx, id, keys, found.unsearched, cause)
}

// checkBlob reports whether blob is known to be complete on this member, and where. If it is
// not, that is damage to the records that have it, unless it may be on a stalled disk.
func (s *Set) checkBlob(ctx context.Context, blob record.Blob) (found searchResult, complete bool, err error) {
	err = s.withBlobLock(ctx, blob.ID, func(*blobState) (err error) {
		found, err = s.findBlobFile(blob.ID)
		if complete = found.size == schema.GetStoredSize(blob.Size); complete || err != nil {
			return err
		}
		keys, size, err := s.options.Records.FindBlobReferences(blob.ID)
		switch {
		case err != nil || len(keys) == 0 && found.size < 0:
			return err
		case len(keys) > 0 && size != blob.Size:
			return fmt.Errorf("blob %s has %d bytes, not %d", blob.ID, size, blob.Size)
		case found.size < 0:
			return s.options.Records.MarkBlobDamaged(ctx, blob.ID, keys, found.unsearched, fs.ErrNotExist)
		}
		return s.quarantineBlob(ctx, blob.ID, keys, fmt.Errorf("its file has the wrong size, %d bytes", found.size))
	})
	return found, complete && err == nil, err
}

// Locate returns the body disks that have some of blobs, and the blobs that are absent, damaged or on a stalled disk.
func (s *Set) Locate(
	ctx context.Context, blobs []record.Blob,
) (disks []replica.DiskNumber, missing []record.Blob, err error) {
	for _, blob := range blobs {
		switch found, complete, err := s.checkBlob(ctx, blob); {
		case err != nil:
			return nil, nil, err
		case !complete:
			missing = append(missing, blob)
		case found.directory.isOnBodyDisk():
			disks = append(disks, found.directory.disk.GetNumber())
		}
	}
	slices.Sort(disks)
	return slices.Compact(disks), missing, nil
}
