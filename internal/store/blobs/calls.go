package blobs

import (
	"errors"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filesystem"
)

// Each access to a body disk goes through this file, so that none keeps the lock of a blob while its disk hangs.

// runInDirectory returns the results of call, which accesses d, or a bodies.ErrStalled error. During CheckAtOpen, a body disk
// on which it hangs is unmounted instead.
func runInDirectory[T any](s *Set, d blobDirectory, call bodies.Call[T]) (T, error) {
	switch {
	case !d.isOnBodyDisk():
		return call.Run()
	case s.isOpening.Load():
		return bodies.RunUnlessHung(s.bodies, d.disk, func(func()) (T, error) { return call.Run() })
	}
	return bodies.Run(s.bodies, d.disk, call)
}

// lookUp is runInDirectory for a short operation that modifies nothing.
func lookUp[T any](s *Set, d blobDirectory, operation func() (T, error)) (T, error) {
	return runInDirectory(s, d, bodies.Call[T]{Kind: bodies.CallLookup, Run: operation})
}

// getFileSize returns the size of the file at path in d, or -1 if it does not exist.
func (s *Set) getFileSize(d blobDirectory, path string) (int64, error) {
	return lookUp(s, d, func() (int64, error) { return filesystem.GetFileSize(s.fs, path) })
}

// blobCopy names the files of one blob in one directory.
type blobCopy struct {
	id            record.BlobID
	directoryPath string
}

// changeFiles runs change, which modifies the files of a blob in d. The caller holds the blob's lock. If it abandons change,
// cleanUp follows that unless it is nil, and until then the blob counts as absent from d and cannot be changed there.
func (s *Set) changeFiles(d blobDirectory, id record.BlobID, change func() error, cleanUp func()) error {
	changed := blobCopy{id, d.path}
	if _, isPending := s.pendingChanges.LoadOrStore(changed, nil); isPending {
		if cleanUp != nil {
			cleanUp()
		}
		return fmt.Errorf("%s: %w", d.path, bodies.ErrStalled)
	}
	_, err := runInDirectory(s, d, bodies.Call[any]{
		Kind: bodies.CallWrite, Run: func() (any, error) { return nil, change() },
		Discard: func(any, error) {
			if cleanUp != nil {
				cleanUp()
			}
			s.pendingChanges.Delete(changed)
		},
	})
	if !isStall(err) {
		s.pendingChanges.Delete(changed)
	}
	return err
}

// hasPendingChange reports whether an abandoned call may yet remove a file of the blob in d, or make one durable.
func (s *Set) hasPendingChange(d blobDirectory, id record.BlobID) bool {
	_, isPending := s.pendingChanges.Load(blobCopy{id, d.path})
	return isPending
}

func isStall(err error) bool { return errors.Is(err, bodies.ErrStalled) }
