package blobs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/record"
)

// fullDiskBlobGrace is how long a full disk keeps an idle, incomplete blob.
const fullDiskBlobGrace = time.Minute

// partialFile is the state of an incomplete blob.
type partialFile struct {
	// writtenBytes is the content length of the file, and directory has that file.
	writtenBytes int64
	directory    blobDirectory
	// file stays open while it has unsynced chunks, because the kernel forgets a failed writeback when it evicts the inode.
	file vfs.File
}

type blobState struct {
	// lock serializes changes to the blob's files, and guards partialFile.
	lock chan struct{}
	partialFile

	// Set.mutex guards the rest. users counts pins and lock holders.
	users int
	// useCount rises with each pin, and lets a deletion detect a new reference.
	useCount uint64
	lastUse  time.Time
	// released means that the blob lost a reference and has not been needed since.
	released bool
	// isWriteBack means that a write-back waits for the blob, so a full disk accepts it.
	isWriteBack bool
	// needsReserve means that it does not fit above any reserve, and so goes to the data directory.
	needsReserve bool
	// wasNeeded is false for a file that this process has only found. Its last reference may have ended before the start.
	wasNeeded bool
}

func (partial *partialFile) closePartialFile() {
	if partial.file != nil {
		_ = partial.file.Close() // Its chunks have been synced or abandoned.
		partial.file = nil
	}
}

// resetPartialFile makes the next write start at the first chunk.
func (partial *partialFile) resetPartialFile() {
	partial.closePartialFile()
	partial.writtenBytes = 0
}

// getState returns the state of a blob, which it adds if necessary. The caller
// holds the mutex.
func (s *Set) getState(id record.BlobID) *blobState {
	state := s.entries[id]
	if state == nil {
		state = &blobState{lock: make(chan struct{}, 1), lastUse: time.Now()}
		s.entries[id] = state
	}
	return state
}

// update runs change on the state of each blob.
func (s *Set) update(blobs []record.Blob, change func(*blobState)) {
	if len(blobs) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, blob := range blobs {
		change(s.getState(blob.ID))
	}
}

func (state *blobState) touch() { state.useCount, state.lastUse = state.useCount+1, time.Now() }

// MarkReleased starts the grace period of blobs that have lost a reference.
func (s *Set) MarkReleased(blobs []record.Blob) {
	s.update(blobs, func(state *blobState) {
		state.released = true
		state.touch()
	})
}

// MarkNeeded starts the grace period of blobs that are about to be referenced.
func (s *Set) MarkNeeded(blobs []record.Blob) {
	s.update(blobs, func(state *blobState) {
		state.released, state.wasNeeded = false, true
		state.touch()
	})
}

// MarkWriteBack lets a full disk accept blobs, because a write-back waits for them.
func (s *Set) MarkWriteBack(blobs []record.Blob, needsReserve bool) {
	s.update(blobs, func(state *blobState) { state.isWriteBack, state.needsReserve = true, needsReserve })
}

// copyState returns the fields of a blob's state. The caller holds its lock.
func (s *Set) copyState(id record.BlobID) (copied blobState) {
	s.update([]record.Blob{{ID: id}}, func(found *blobState) { copied = *found })
	return copied
}

func (s *Set) markUsed(id record.BlobID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.entries[id]; state != nil {
		state.touch()
	}
}

// Pin keeps blobs from being deleted until release.
func (s *Set) Pin(blobs []record.Blob) (release func()) {
	if len(blobs) == 0 {
		return func() {}
	}
	addUsers := func(count int) {
		s.update(blobs, func(state *blobState) {
			state.users += count
			state.touch()
		})
	}
	addUsers(1)
	return sync.OnceFunc(func() { addUsers(-1) })
}

// withBlobLock runs operation as the only one that changes the blob's files.
func (s *Set) withBlobLock(ctx context.Context, id record.BlobID, operation func(*blobState) error) error {
	var state *blobState
	blobs := []record.Blob{{ID: id}}
	s.update(blobs, func(found *blobState) { state, found.users = found, found.users+1 })
	defer s.update(blobs, func(found *blobState) { found.users-- })
	if err := s.lifecycle.Acquire(ctx, state.lock); err != nil {
		return err
	}
	defer func() { <-state.lock }()
	return operation(state)
}

// findBlobCollector returns the directory that a blob's ID prefers, which usually has it.
func (s *Set) findBlobCollector(id record.BlobID) string {
	return cmp.Or(s.listBlobDirectories(id)[0].disk.Path, s.bodies.ListDirectories()[0])
}

// Collect deletes the unreferenced, idle blobs whose IDs prefer the body directory path.
func (s *Set) Collect(ctx context.Context, path string, recordProgress func()) error {
	var idle []record.BlobID
	minGrace := min(s.options.ReleasedGrace, s.options.NewGrace, fullDiskBlobGrace)
	s.mutex.Lock()
	for id, state := range s.entries {
		if state.users == 0 && time.Since(state.lastUse) >= minGrace {
			idle = append(idle, id)
		}
	}
	s.mutex.Unlock()
	idle = slices.DeleteFunc(idle, func(id record.BlobID) bool { return s.findBlobCollector(id) != path })
	slices.SortFunc(idle, func(a, b record.BlobID) int { return bytes.Compare(a[:], b[:]) })
	isSpaceShort := len(idle) > 0 && s.isSpaceShort(path)
	for _, id := range idle {
		if err := s.bodies.WaitUntilResponsive(ctx); err != nil {
			return err
		}
		if err := s.collectIdleBlob(ctx, id, isSpaceShort, recordProgress); err != nil {
			return err
		}
	}
	return nil
}

// collectIdleBlob runs collectBlob under the blob's lock, and forgets the blob if it can.
func (s *Set) collectIdleBlob(ctx context.Context, id record.BlobID, isSpaceShort bool, recordProgress func()) error {
	var useCount uint64
	var finished bool
	var collected *blobState
	err := s.withBlobLock(ctx, id, func(state *blobState) (err error) {
		collected = state
		useCount, finished, err = s.collectBlob(id, state, isSpaceShort)
		return err
	})
	if err != nil || !finished {
		return err
	}
	recordProgress()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.entries[id]; state == collected && state.users == 0 && state.useCount == useCount {
		delete(s.entries, id)
	}
	return nil
}

// collectBlob deletes what is no longer needed of a locked blob. It reports
// whether the set can forget the blob, if useCount is still current.
func (s *Set) collectBlob(id record.BlobID, state *blobState, isSpaceShort bool) (useCount uint64, finished bool, err error) {
	before := s.copyState(id)
	keys, _, err := s.options.Records.FindBlobReferences(id)
	// A new reference is made under a pin, so an unused blob has none but these.
	if after := s.copyState(id); err != nil || before.users > 1 || after.useCount != before.useCount {
		return 0, false, err
	}
	idleTime := time.Since(before.lastUse)
	isReleased := before.released || isSpaceShort && !before.wasNeeded
	expired := idleTime >= s.options.NewGrace || isReleased && idleTime >= s.options.ReleasedGrace
	if state.writtenBytes == 0 || expired || idleTime >= fullDiskBlobGrace && isSpaceShort {
		state.resetPartialFile()
		if err := s.removeBlobFiles(id, partialSuffix); err != nil {
			return 0, false, err
		}
	}
	if err := s.suspendPartialFile(id, state); err != nil {
		return 0, false, err
	}
	if len(keys) > 0 {
		s.update([]record.Blob{{ID: id}}, func(found *blobState) {
			found.released = found.released && found.useCount != before.useCount
		})
		return before.useCount, state.writtenBytes == 0, nil
	}
	// A recovering member may yet pull the records of blobs that it has.
	if !before.released && !s.options.Records.IsVoting() {
		s.update([]record.Blob{{ID: id}}, func(found *blobState) {
			if state.writtenBytes == 0 {
				found.touch()
			}
		})
		return 0, false, nil
	}
	if !expired {
		return 0, false, nil
	}
	err = errors.Join(s.removeBlobFiles(id, completeSuffix), s.removeBlobFiles(id, damagedSuffix))
	return before.useCount, true, err
}
