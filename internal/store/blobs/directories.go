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
	if err == nil || !d.isOnBodyDisk() || filesystem.IsTransient(err) || s.lifecycle.Err() != nil {
		return err
	}
	s.bodies.ReportError(d.disk, err)
	return nil
}

// runInDirectory returns the results of operation, which accesses d. During Open, a body disk on which it hangs is
// unmounted instead, and operation may outlast the call.
func runInDirectory[T any](s *Set, d blobDirectory, operation func() (T, error)) (T, error) {
	if !d.isOnBodyDisk() || s.lifecycle.IsServing() {
		return operation()
	}
	return bodies.RunUnlessHung(s.bodies, d.disk, func(func()) (T, error) { return operation() })
}

// getFileSize returns the size of the file at path in d, or -1 if it does not exist.
func (s *Set) getFileSize(d blobDirectory, path string) (int64, error) {
	return runInDirectory(s, d, func() (int64, error) { return filesystem.GetFileSize(s.fs, path) })
}

// findBlobFile returns the first directory with the complete file of a blob and its size, or the size -1.
func (s *Set) findBlobFile(id record.BlobID) (blobDirectory, int64, error) {
	return s.findBlobFileIn(slices.Concat(s.splitBlobDirectories(id)), id)
}

func (s *Set) findBlobFileIn(directories []blobDirectory, id record.BlobID) (blobDirectory, int64, error) {
	for _, d := range directories {
		size, err := s.getFileSize(d, s.getBlobPath(d, id, completeSuffix))
		if err == nil && size >= 0 {
			return d, size, nil
		} else if err := s.skipFailedDisk(d, err); err != nil {
			return d, 0, err
		}
	}
	return blobDirectory{}, -1, nil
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
}

// openBlobFile opens the complete file of a blob, or else its damaged one.
func (s *Set) openBlobFile(id record.BlobID) (*blobFile, error) {
	directories := slices.Concat(s.splitBlobDirectories(id))
	for _, suffix := range []string{completeSuffix, damagedSuffix} {
		for _, d := range directories {
			file, err := s.options.FS.Open(s.getBlobPath(d, id, suffix))
			if err == nil {
				return &blobFile{file, d}, nil
			} else if !errors.Is(err, fs.ErrNotExist) && s.skipFailedDisk(d, err) != nil {
				return nil, err
			}
		}
	}
	return nil, fmt.Errorf("no directory has the blob: %w", fs.ErrNotExist)
}

// removeBlobFiles removes a file from all directories. A disk that has been away may have a second copy.
func (s *Set) removeBlobFiles(id record.BlobID, suffix string) error {
	return s.removeBlobFilesIn(s.listBlobDirectories(id), id, suffix)
}

func (s *Set) removeBlobFilesIn(directories []blobDirectory, id record.BlobID, suffix string) error {
	for _, d := range directories {
		path := s.getBlobPath(d, id, suffix)
		size, err := filesystem.GetFileSize(s.fs, path)
		if err == nil && size >= 0 {
			s.addStoredBytes(d, -size)
			err = filesystem.RemoveFile(s.fs, path)
		}
		if err := s.skipFailedDisk(d, err); err != nil {
			return err
		}
	}
	return nil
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
	for _, d := range directories {
		if !d.isOnBodyDisk() {
			if isWriteBack || s.bodies.IsDefaultWritable() {
				return d, nil
			}
		} else if availableBytes[d] > 0 {
			if err := s.prepareBlobDirectory(d); err == nil {
				return d, nil
			} else if s.skipFailedDisk(d, err) != nil {
				return d, s.directory.HandleWriteError(err)
			}
		}
	}
	return blobDirectory{}, replica.ErrDiskFull
}

func (s *Set) prepareBlobDirectory(d blobDirectory) error {
	defer s.bodies.BeginWrite(d.disk)()
	if err := s.bodies.Confirm(d.disk); err != nil {
		return err
	}
	if err := s.options.FS.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	// Another writer or a killed process may have created the directory and not synced it.
	return filesystem.SyncDirectory(s.options.FS, d.disk.Path)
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
	case filesystem.IsTransient(err):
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
