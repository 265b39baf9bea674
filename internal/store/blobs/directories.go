package blobs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
)

// ampleBlobBytes holds the largest blob of an S3 request, 5 GiB, with its checksums.
const ampleBlobBytes = 6 << 30

// blobDirectory holds blob files, on a body disk or in the data directory. A record says only
// on which disks its blobs are. A blob's ID orders the directories, and it is usually in the first.
type blobDirectory struct {
	path string
	// disk is zero for the data directory.
	disk bodies.Disk
}

func (d blobDirectory) isOnBodyDisk() bool { return d.disk != bodies.Disk{} }

func (s *Set) getBlobPath(d blobDirectory, id record.BlobID, suffix string) string {
	return s.fs.PathJoin(d.path, id.String()+suffix)
}

// listBlobDirectories returns where a blob may be. The data directory is last.
func (s *Set) listBlobDirectories(id record.BlobID) (directories []blobDirectory) {
	for _, disk := range s.bodies.ListDisks(id[:]) {
		directories = append(directories, blobDirectory{s.fs.PathJoin(disk.Path, bodies.BlobsName), disk})
	}
	return append(directories, blobDirectory{path: s.directory.GetPath(DirectoryName)})
}

// splitBlobDirectories divides the result of listBlobDirectories.
func (s *Set) splitBlobDirectories(id record.BlobID) (responsive, unresponsive []blobDirectory) {
	for _, d := range s.listBlobDirectories(id) {
		if !d.isOnBodyDisk() || s.bodies.IsResponsive(d.disk) {
			responsive = append(responsive, d)
		} else {
			unresponsive = append(unresponsive, d)
		}
	}
	return responsive, unresponsive
}

// skipFailedDisk returns err, or nil after failing the body disk of d because of it.
func (s *Set) skipFailedDisk(d blobDirectory, err error) error {
	if err == nil || !d.isOnBodyDisk() || filesystem.IsTransient(err) || isStall(err) || s.lifecycle.Err() != nil {
		return err
	}
	s.bodies.ReportError(d.disk, err)
	return nil
}

// searchResult says where the complete file of a blob is.
type searchResult struct {
	directory blobDirectory
	// size is -1 if no searched directory has the file. It may then be on one of unsearched, which have stalled.
	size       int64
	unsearched []replica.DiskNumber
}

// findBlobFile returns the first directory with the complete file of a blob.
func (s *Set) findBlobFile(id record.BlobID) (searchResult, error) {
	return s.findBlobFileIn(slices.Concat(s.splitBlobDirectories(id)), id)
}

func (s *Set) findBlobFileIn(directories []blobDirectory, id record.BlobID) (searchResult, error) {
	var unsearched []replica.DiskNumber
	for _, d := range directories {
		size, err := int64(0), bodies.ErrStalled
		if !d.isOnBodyDisk() || !s.hasPendingChange(d, id) {
			size, err = s.getFileSize(d, s.getBlobPath(d, id, completeSuffix))
		}
		if err == nil && size >= 0 {
			return searchResult{directory: d, size: size}, nil
		} else if isStall(err) {
			unsearched = append(unsearched, d.getDiskNumber())
		} else if err := s.skipFailedDisk(d, err); err != nil {
			return searchResult{}, err
		}
	}
	return searchResult{size: -1, unsearched: unsearched}, nil
}

// getDiskNumber returns 0 for the data directory.
func (d blobDirectory) getDiskNumber() replica.DiskNumber {
	if !d.isOnBodyDisk() {
		return 0
	}
	return d.disk.GetNumber()
}

// blobFile is an open file of a blob.
type blobFile struct {
	vfs.File
	directory blobDirectory
	// isAbandoned means that an abandoned read closes the file.
	isAbandoned bool
}

func (f *blobFile) release() {
	if !f.isAbandoned {
		_ = f.Close() // It was only read.
	}
}

// openBlobFile opens the complete file of a blob, or else its damaged one.
func (s *Set) openBlobFile(id record.BlobID) (*blobFile, error) {
	directories := slices.Concat(s.splitBlobDirectories(id))
	var stall error
	for _, suffix := range []string{completeSuffix, damagedSuffix} {
		for _, d := range directories {
			file, err := runInDirectory(s, d, bodies.Call[vfs.File]{
				Kind: bodies.CallLookup, Run: func() (vfs.File, error) { return s.options.FS.Open(s.getBlobPath(d, id, suffix)) },
				Discard: func(file vfs.File, err error) {
					if err == nil {
						_ = file.Close() // It was only opened.
					}
				},
			})
			switch {
			case err == nil:
				return &blobFile{File: file, directory: d}, nil
			case isStall(err):
				stall = err
			case !errors.Is(err, fs.ErrNotExist) && s.skipFailedDisk(d, err) != nil:
				return nil, err
			}
		}
	}
	return nil, cmp.Or(stall, fmt.Errorf("no directory has the blob: %w", fs.ErrNotExist))
}

// removeBlobFiles removes a file from all directories. A disk that has been away may have a second copy.
func (s *Set) removeBlobFiles(id record.BlobID, suffix string) error {
	return s.removeBlobFilesIn(s.listBlobDirectories(id), id, suffix)
}

// removeBlobFilesIn skips a directory that has stalled. A full check then finds what has stayed there.
func (s *Set) removeBlobFilesIn(directories []blobDirectory, id record.BlobID, suffix string) error {
	for _, d := range directories {
		path := s.getBlobPath(d, id, suffix)
		size, err := s.getFileSize(d, path)
		if err == nil && size >= 0 {
			err = s.removeFile(d, id, path)
		}
		if isStall(err) {
			s.requestFullCheck()
		} else if err := s.skipFailedDisk(d, err); err != nil {
			return err
		}
	}
	return nil
}

// removeFile removes the file of a blob at path in d, if it exists.
func (s *Set) removeFile(d blobDirectory, id record.BlobID, path string) error {
	return s.changeFiles(d, id, func() error {
		size, err := filesystem.GetFileSize(s.fs, path)
		if err != nil || size < 0 {
			return err
		}
		s.addStoredBytes(d, -size)
		return filesystem.RemoveFile(s.fs, path)
	}, nil)
}

// selectBlobDirectory returns the directory for a new blob. The data directory takes a
// write-back for which no body disk has space.
//
// The blob's size is unknown, and each attempt begins by freeing the space of the one before.
// So a disk with less than ampleBlobBytes is selected only if no other has more.
func (s *Set) selectBlobDirectory(id record.BlobID, isWriteBack bool) (blobDirectory, error) {
	directories, availableBytes := s.listBlobDirectories(id), map[blobDirectory]int64{}
	for _, d := range directories {
		if d.isOnBodyDisk() {
			availableBytes[d] = min(s.bodies.MeasureAvailableBytes(d.disk), ampleBlobBytes)
		}
	}
	slices.SortStableFunc(directories, func(a, b blobDirectory) int {
		return cmp.Compare(availableBytes[b], availableBytes[a])
	})
	refusal := replica.ErrDiskFull
	for _, d := range directories {
		if !d.isOnBodyDisk() {
			if isWriteBack || s.bodies.IsDefaultWritable() {
				return d, nil
			}
		} else if availableBytes[d] > 0 {
			if err := s.prepareBlobDirectory(d, id); err == nil {
				return d, nil
			} else if isStall(err) {
				refusal = err
			} else if s.skipFailedDisk(d, err) != nil {
				return d, s.directory.HandleWriteError(err)
			}
		}
	}
	return blobDirectory{}, refusal
}

func (s *Set) prepareBlobDirectory(d blobDirectory, id record.BlobID) error {
	defer s.bodies.BeginWrite(d.disk)()
	return s.changeFiles(d, id, func() error {
		if err := s.bodies.Confirm(d.disk); err != nil {
			return err
		}
		if err := s.options.FS.MkdirAll(d.path, 0o700); err != nil {
			return err
		}
		// Another writer or a killed process may have created the directory and not synced it.
		return filesystem.SyncDirectory(s.options.FS, d.disk.Path)
	}, nil)
}

// writeInBlobDirectory runs write, which is no sync, and converts its error.
func (s *Set) writeInBlobDirectory(d blobDirectory, write func() error) error {
	if !d.isOnBodyDisk() {
		return s.writeInDataDirectory(write)
	}
	if err := write(); err != nil {
		return s.handleBodyDiskError(d, err)
	}
	return nil
}

// writeInDataDirectory returns ErrGone while the data disk is unmounted, which must not stop the store.
func (s *Set) writeInDataDirectory(write func() error) error {
	err := s.directory.WriteWithSpare(write)
	if errors.Is(err, fs.ErrNotExist) && s.options.IsDataDirectoryAbsent() {
		return fmt.Errorf("%w: %s: %w", replica.ErrGone, replica.AbsentDataDirectoryProblem, err)
	}
	return s.directory.HandleWriteError(err)
}

// handleBlobSyncError converts the error of a sync in d.
func (s *Set) handleBlobSyncError(d blobDirectory, err error) error {
	switch {
	case err == nil:
		return nil
	case d.isOnBodyDisk():
		return s.handleBodyDiskError(d, err)
	case datadir.IsRewritable(err):
		return s.directory.HandleWriteError(err)
	default:
		return s.lifecycle.Fail(err)
	}
}

// handleBodyDiskError returns ErrGone for a disk that has failed, so the sender starts again.
func (s *Set) handleBodyDiskError(d blobDirectory, err error) error {
	switch {
	case s.skipFailedDisk(d, err) != nil:
		return s.directory.HandleWriteError(err)
	case filesystem.IsNoSpace(err):
		return fmt.Errorf("%w: %w", replica.ErrDiskFull, err)
	default:
		return fmt.Errorf("%w: %w", replica.ErrGone, err)
	}
}
