package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/extent"
	"plenum/internal/store/schema"
)

// This file keeps the reads of a body disk that hangs from delaying other work (journal/hung-disks.md).

// stallPollInterval is how often readUnlessStalled examines the disks.
const stallPollInterval = time.Second

// readBodyFile reads a verified range of the body of e through file. A goroutine of its own would add a fifth to the CPU time, so it
// only suspends the caller's reference, and Close does not wait for it. After an error that is no damage, the caller must not use the index.
func readBodyFile(s *Store, e *schema.Entry, file io.ReaderAt, offset, length int64, buffer *[]byte) ([]byte, error) {
	id := bodies.FileID(e.Location.File)
	if d, isMounted := s.bodies.FindDisk(replica.DiskNumber(id.GetDiskNumber())); isMounted {
		defer d.BeginRead()()
	}
	s.releaseReference()
	data, err := extent.GetBody(e).Read(file, offset, length, buffer)
	s.referenceCount.Add(1)
	if cause := s.Err(); cause != nil { // The cause is text only, because it could pass for damage.
		return nil, fmt.Errorf("%s: %w: %s", id, replica.ErrFailed, cause.Error())
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", id, err)
	}
	return data, nil
}

// listContentDisks returns the mounted body disks that have content of e, except for the default directory.
func listContentDisks(set *bodies.Set, e *schema.Entry) (disks []bodies.Disk) {
	numbers := e.Location.BlobDisks
	if bodies.IsFileID(e.Location.File) {
		numbers = []replica.DiskNumber{replica.DiskNumber(bodies.FileID(e.Location.File).GetDiskNumber())}
	}
	for _, number := range numbers {
		if d, isMounted := set.FindDisk(number); isMounted && number != bodies.DefaultDiskNumber {
			disks = append(disks, d)
		}
	}
	return disks
}

func isReadStalled(d bodies.Disk) bool { return d.IsStalled(bodies.CallRead) }

// hasStalledReads reports whether background work must not read the content of e.
func hasStalledReads(set *bodies.Set, e *schema.Entry) bool {
	return slices.ContainsFunc(listContentDisks(set, e), isReadStalled)
}

// readUnlessStalled runs read, which reads the content of e, on a copy of state, and returns that copy. If the reads of a disk with
// that content stall or the store stops, it returns ErrStalled and the zero value, and read goes on. A bad sector thus gets its mark however long it takes.
func readUnlessStalled[T any](
	ctx context.Context, s *Store, e *schema.Entry, state T, read func(context.Context, *T) error,
) (zero T, _ error) {
	disks := listContentDisks(s.bodies, e)
	if len(disks) == 0 {
		err := read(ctx, &state)
		return state, err
	}
	if err := s.acquireReference(); err != nil {
		return state, err
	}
	result, ticker := make(chan error, 1), time.NewTicker(stallPollInterval)
	defer ticker.Stop()
	go func() {
		defer s.releaseReference()
		result <- read(ctx, &state)
	}()
	for {
		select {
		case err := <-result:
			return state, err
		case <-ticker.C:
		case <-s.running.Done():
		}
		if s.Err() != nil || slices.ContainsFunc(disks, isReadStalled) {
			return zero, errors.Join(s.Err(), fmt.Errorf("read key %q: %w", e.Key, bodies.ErrStalled))
		}
	}
}
