package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/lifecycle"
	"plenum/internal/store/schema"
)

// This file connects package bodies to the index and the committer (journal/body-files.md).

// maxWritersPerDisk does not limit a fast SSD: 3 and 32 gave the same rate (journal/real-disks.md).
const maxWritersPerDisk = 8

// createFileSets sets up the data directory and the body disks without accessing them. It divides
// the descriptors that the index leaves between writers and readers.
func (s *Store) createFileSets() {
	o := &s.options
	diskCount := max(1, len(o.BodyDirectories))
	writersPerDisk := min(maxWritersPerDisk, max(1, o.MaxOpenFiles/8/diskCount))
	dataFS := newDataFS(s)
	s.files = filecache.New(dataFS, o.MaxOpenFiles/2-diskCount*writersPerDisk-len(o.BodyDirectories))
	s.directory = datadir.New(datadir.Options{
		FS: dataFS, Path: o.Directory, Logger: o.Logger, Readers: s.files, ReserveBytes: o.ReserveBytes, IsReadOnly: s.offline,
	}, s.lifecycle)
	s.fs = s.directory.FS
	files := o.FS
	if s.offline {
		files = filesystem.SharedLockFS{FS: files}
	} else {
		s.watcher = filesystem.NewWatcher(o.FS, o.Logger)
	}
	var reservedDirectories []string
	for _, name := range directoryNames {
		reservedDirectories = append(reservedDirectories, s.directory.GetPath(name))
	}
	s.bodies = bodies.New(bodies.Options{
		FS: files, Watcher: s.watcher, Logger: o.Logger, Running: s.running, Readers: s.files, IsReadOnly: s.offline,
		DefaultDirectory: s.directory.GetPath(bodiesName), Directories: o.BodyDirectories, ReservedDirectories: reservedDirectories,
		FileBytes: o.BodyFileBytes, WritersPerDisk: writersPerDisk, GetReserveBytes: s.directory.GetReserveBytes,
		GenerationDirectory: o.Directory, SaveSequenceLimit: s.saveSequenceLimit, GetPieceBytes: s.readQueues.getWritePieceBytes,
		OnLateMount: func() { lifecycle.Notify(s.blobCheckDue) }, MayLackDisks: o.MayLackBodyDisks,
	})
}

// writeBodies writes the large bodies that the commit of items will probably need to body
// files. A body that it needs and that has not been written goes to the log.
func (s *Store) writeBodies(ctx context.Context, items []preparedItem, current []schema.Entry) (bodies.Batch, error) {
	var batch bodies.Batch
	for index := range items {
		item, stored := &items[index], &current[index]
		isNeeded := item.BodySize() > s.options.MaxInlineBytes && !item.IsBodyOmitted() && !item.isSharedWithSibling(stored, current) &&
			(supersedes(item.Item, stored) && !hasSameContent(item.Item, stored) || !stored.IsCountable())
		if !isNeeded {
			continue
		}
		item.computeChecksums()
		if item.BodySize() <= s.options.MaxLogBodyBytes || batch == nil && s.isFullForBodies() {
			continue
		}
		if batch == nil {
			batch = make(bodies.Batch, len(items))
		}
		batch[index], item.written = bodies.Body{Data: item.Body, Trailer: item.checksums}, &batch[index]
	}
	if batch == nil {
		return nil, nil
	}
	switch err := s.bodies.Write(ctx, batch); {
	case errors.Is(err, bodies.ErrNoDisk):
		return batch, s.lifecycle.Fail(err)
	case errors.Is(err, bodies.ErrOverloaded):
		return batch, fmt.Errorf("%w: %w", replica.ErrOverloaded, err)
	default:
		return batch, errors.Join(err, s.Err())
	}
}

// isFullForBodies reports whether the data directory refuses new content. A busy store with ample space relies on its last commit for that.
func (s *Store) isFullForBodies() bool {
	return (!s.directory.HadSpaceFor(bodies.AmpleBytes) || !s.bodies.HasPendingBodies()) && s.directory.IsFull()
}

// releaseBodies ends the commit of batch. The frame of a commit that stopped the store may
// still be replayed, so its bodies stay.
func (s *Store) releaseBodies(batch bodies.Batch, err error) {
	for index := range batch {
		batch[index].IsUsed = batch[index].IsUsed && err == nil || s.Err() != nil
	}
	s.bodies.Release(batch)
}

// bodyReader reads one body file.
type bodyReader struct {
	bodies *bodies.Set
	id     bodies.FileID
	mode   filecache.ReadMode
}

func (r bodyReader) Preload(offset, length int64) {
	if r.mode == filecache.BufferedRead {
		r.bodies.Preload(r.id, offset, length)
	}
}

func (r bodyReader) ReadAt(data []byte, offset int64) (int, error) {
	if r.mode != filecache.BufferedRead {
		return r.bodies.ReadDirectly(r.id, r.mode, data, offset)
	}
	return r.bodies.ReadAt(r.id, data, offset)
}

// mountBodyDisks runs after the replay. The records in truncated files get their marks later,
// from markTruncatedBodies.
func (s *Store) mountBodyDisks() (truncations []bodies.Truncation, err error) {
	data, err := s.directory.ReadFile(bodyDisksName)
	if err == nil {
		err = json.Unmarshal(data, &s.savedMounts)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s, which can be removed while all body disks are mounted: %w", bodyDisksName, err)
	}
	owner := bodies.Owner{ClusterID: s.identity.ClusterID, Member: s.identity.Member, StoreID: s.identity.Salt}
	if truncations, err = s.bodies.Mount(owner, s.savedMounts); err != nil || s.offline {
		return truncations, err
	}
	for _, path := range s.bodies.ListDirectories() {
		s.bodyDirectories = append(s.bodyDirectories, &bodyDirectory{path: path})
	}
	s.lifecycle.LogFailure("saving "+bodyDisksName, s.saveMounts()) // The next check tries again.
	return truncations, s.restoreSequenceLimit()
}

func (s *Store) saveMounts() error {
	s.mountsMutex <- struct{}{}
	defer func() { <-s.mountsMutex }()
	mounts := s.bodies.ListMounts()
	if slices.Equal(mounts, s.savedMounts) {
		return nil
	}
	err := s.directory.WriteFile(bodyDisksName, filesystem.EncodeJSON(mounts))
	if err == nil {
		s.savedMounts = mounts
	}
	return err
}

// mountPollInterval bounds how long the status can show a disk that has been unmounted or replaced.
const mountPollInterval = time.Second

// runBodyDiskChecks checks d after each Options.CheckInterval, and as soon as its path leads to another directory.
func (s *Store) runBodyDiskChecks(d *bodyDirectory) {
	lookup := bodies.Call[filesystem.Inode]{Kind: bodies.CallLookup, Run: func() (filesystem.Inode, error) {
		return filesystem.GetDirectoryInode(s.options.FS, d.path), nil
	}}
	getInode := func() filesystem.Inode {
		inode, _ := bodies.RunAt(s.bodies, d.path, lookup) // The inode is unknown while lookups hang.
		return inode
	}
	pollInterval := mountPollInterval
	if vfs.Root(s.options.FS) != vfs.Default { // Only the operating system's has mounts.
		pollInterval = s.options.CheckInterval
	}
	for {
		inode := getInode()
		s.lifecycle.LogFailure("body disk check", d.checkJob.RunStep(func() error { return s.checkBodyDisk(d) }))
		for remaining := s.options.CheckInterval; remaining > 0 && getInode() == inode; remaining -= pollInterval {
			if s.lifecycle.Sleep(s.running, min(pollInterval, remaining)) != nil || d == s.bodyDirectories[0] && s.checkLogInodes() != nil {
				return
			} else if s.bodies.IsRemountDue(d.path) {
				break
			}
		}
	}
}

func (s *Store) checkBodyDisk(d *bodyDirectory) error {
	// The default directory changes with the data directory, so an idle store notices that replacement here.
	if d == s.bodyDirectories[0] && s.checkLogInodes() != nil {
		return s.Err()
	}
	mountCount := s.bodies.GetMountCount()
	truncations, err := s.bodies.Check(d.path, d.checkJob.RecordProgress)
	if s.bodies.GetMountCount() != mountCount {
		lifecycle.Notify(s.blobCheckDue) // The blobs of the disk are lost until that check.
	}
	if errors.Is(err, bodies.ErrNoDisk) {
		return s.lifecycle.Fail(err)
	}
	return errors.Join(err, s.saveMounts(), s.markTruncatedBodies(truncations))
}

// markTruncatedBodies marks the records whose bodies their file lacks. A file that fails stays lost, and delays no other.
func (s *Store) markTruncatedBodies(truncations []bodies.Truncation) (failure error) {
	for _, truncation := range truncations {
		entries, err := s.findAbsentBodies(truncation)
		if err == nil && len(entries) > 0 {
			s.options.Logger.Error("a body file is truncated or lacks bodies",
				"file", truncation.File.String(), "size", truncation.Size, "damaged_record_count", len(entries))
			err = s.markDamaged(s.running, entries)
		}
		if failure = cmp.Or(failure, err); err == nil {
			s.bodies.AcceptTruncation(truncation)
		} else if s.Err() != nil {
			break
		}
	}
	return failure
}
