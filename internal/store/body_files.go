package store

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filecache"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"
)

// This file connects package bodies to the index and the committer (journal/body-files.md).

const (
	maxWritersPerDisk = 8
	// extentPrefixSize is the size of a key of extentSpace without the record's key.
	extentPrefixSize = 16
)

// createFileSets divides the descriptors that the index leaves between writers and readers.
func (s *Store) createFileSets() {
	o := &s.options
	diskCount := max(1, len(o.BodyDirectories))
	writersPerDisk := min(maxWritersPerDisk, max(1, o.MaxOpenFiles/8/diskCount))
	s.files = filecache.New(o.FS, o.MaxOpenFiles/2-diskCount*writersPerDisk-len(o.BodyDirectories))
	s.directory = datadir.New(datadir.Options{
		FS: o.FS, Path: o.Directory, Logger: o.Logger, Readers: s.files, ReserveBytes: o.ReserveBytes, IsReadOnly: s.offline,
	}, s.lifecycle)
	s.fs = s.directory.FS
	files := o.FS
	if s.offline {
		files = filesystem.SharedLockFS{FS: files}
	}
	s.bodies = bodies.New(bodies.Options{
		FS: files, Logger: o.Logger, Readers: s.files, IsReadOnly: s.offline,
		DefaultDirectory: s.directory.GetPath(bodiesName), Directories: o.BodyDirectories,
		FileBytes: o.BodyFileBytes, WritersPerDisk: writersPerDisk, GetReserveBytes: s.directory.GetReserveBytes,
	})
}

func makeBodyFileKey(id bodies.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{bodyFileSpace}, uint64(id))
}

// appendExtentKey includes the record's key, because a rebuild from a log with gaps can
// find two records at one location.
func appendExtentKey(buffer []byte, file uint64, offset int64, key string) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, extentSpace), file)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(offset)), key...)
}

// scanExtents visits the current bodies of a file in the order of their offsets. key is
// valid only during the visit.
func (r indexReader) scanExtents(id bodies.FileID, visit func(stored bodies.Range, key []byte) error) error {
	lower, upper := appendExtentKey(nil, uint64(id), 0, ""), appendExtentKey(nil, uint64(id)+1, 0, "")
	return r.scan(lower, upper, func(key, value []byte) error {
		size, length := binary.Uvarint(value)
		if length <= 0 || len(key) <= extentPrefixSize {
			return r.store.failCorrupt(fmt.Errorf("the extent %x has the value %x", key, value))
		}
		offset := int64(binary.BigEndian.Uint64(key[8:]))
		return visit(bodies.Range{Start: offset, End: offset + int64(size)}, key[extentPrefixSize:])
	})
}

// usageChange is the usage of a body file after an index update.
type usageChange struct {
	bodies.Usage
	freed []bodies.Range
}

// addBodyUsage counts a footprint with sign 1, or takes it back with sign -1.
func addBodyUsage(usage *bodies.Usage, f *schema.Summary, sign int64) {
	usage.LiveBytes += sign * f.FileBytes
	usage.End = max(usage.End, f.Offset+schema.GetStoredSize(f.Size))
	if !f.IsUncountable {
		usage.CountableCount += sign
	}
}

// writeExtents updates everything that is derived from the locations in body files.
func (u *indexUpdate) writeExtents(key string, previous, next *schema.Summary) {
	isKept := previous.File == next.File && previous.Offset == next.Offset && previous.Size == next.Size
	write := func(f *schema.Summary, sign int64) {
		if !bodies.IsFileID(f.File) {
			return
		}
		id := bodies.FileID(f.File)
		change := u.bodyChanges[id]
		if change == nil {
			change = &usageChange{Usage: u.store.bodies.GetUsage(id)}
			u.bodyChanges[id] = change
		}
		addBodyUsage(&change.Usage, f, sign)
		if isKept {
			return
		}
		change.IsReclaimed = false
		if sign < 0 {
			change.freed = append(change.freed, bodies.Range{Start: f.Offset, End: f.Offset + f.FileBytes})
		}
		u.value = binary.AppendUvarint(u.value[:0], uint64(schema.GetStoredSize(f.Size)))
		u.write(sign, appendExtentKey(u.key, f.File, f.Offset, key), u.value)
	}
	write(previous, -1)
	write(next, 1)
}

func (u *indexUpdate) writeBodyUsage() {
	for id, change := range u.bodyChanges {
		if change.LiveBytes == 0 {
			change.Usage = bodies.Usage{}
			u.write(-1, makeBodyFileKey(id), nil)
		} else {
			u.set(makeBodyFileKey(id), &change.Usage)
		}
	}
}

// reportBodyUsage must follow the index write, since it starts the reclaiming of what that freed.
func (u *indexUpdate) reportBodyUsage() {
	for id, change := range u.bodyChanges {
		u.store.bodies.SetUsage(id, change.Usage, change.freed...)
	}
}

func (s *Store) loadBodyUsage() error {
	return s.index.scanSpace(bodyFileSpace, func(key, value []byte) error {
		var usage bodies.Usage
		err := s.index.decode(value, &usage)
		s.bodies.SetUsage(bodies.FileID(binary.BigEndian.Uint64(key)), usage)
		return err
	})
}

// writeBodies writes the large bodies that the commit of items will probably need to body
// files. A body that it needs and that has not been written goes to the log.
func (s *Store) writeBodies(ctx context.Context, items []preparedItem, current []schema.Entry) (bodies.Batch, error) {
	var batch bodies.Batch
	for index := range items {
		item, stored := &items[index], &current[index]
		isNeeded := item.BodySize() > s.options.MaxInlineBytes &&
			(supersedes(item.Item, stored) && !isReproposalOf(item.Item, stored) || !stored.IsCountable())
		if !isNeeded {
			continue
		}
		item.computeChecksums()
		if item.BodySize() <= s.options.MaxLogBodyBytes || batch == nil && s.directory.IsFull() {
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
}

func (r bodyReader) ReadAt(data []byte, offset int64) (int, error) {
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
	s.lifecycle.LogFailure("saving "+bodyDisksName, s.saveMounts()) // The next check tries again.
	return truncations, nil
}

func (s *Store) saveMounts() error {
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

// runBodyDiskChecks is apart from runFileChecks, so that a body disk that hangs delays nothing else.
func (s *Store) runBodyDiskChecks() {
	for s.lifecycle.Sleep(s.running, s.options.CheckInterval) == nil {
		s.lifecycle.LogFailure("body disk check", s.counters.jobs.bodyDiskCheck.RunStep(s.checkBodyDisks))
	}
}

func (s *Store) checkBodyDisks() error {
	truncations, err := s.bodies.Check(s.counters.jobs.bodyDiskCheck.RecordProgress)
	if errors.Is(err, bodies.ErrNoDisk) {
		return s.lifecycle.Fail(err)
	}
	return errors.Join(err, s.saveMounts(), s.markTruncatedBodies(truncations))
}

// markTruncatedBodies marks the records whose bodies reach beyond the end of their file.
func (s *Store) markTruncatedBodies(truncations []bodies.Truncation) error {
	for _, truncation := range truncations {
		var keys []string
		err := s.index.scanExtents(truncation.File, func(stored bodies.Range, key []byte) error {
			if stored.End > truncation.Size {
				keys = append(keys, string(key))
			}
			return nil
		})
		if err != nil {
			return err
		}
		entries, err := s.index.getEntries(keys)
		if err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(e schema.Entry) bool {
			return e.HasDamageMark() || e.Location.File != uint64(truncation.File) ||
				e.Location.Offset+schema.GetStoredSize(e.Size) <= truncation.Size
		})
		if len(entries) > 0 {
			s.options.Logger.Error("a body file is truncated",
				"file", truncation.File.String(), "size", truncation.Size, "damaged_record_count", len(entries))
			if err := s.markDamaged(s.running, entries); err != nil {
				return err
			}
		}
		s.bodies.AcceptTruncation(truncation)
	}
	return nil
}

// updateLoss sets e.Damaged exactly if the index says so or the file with its body is lost.
func (s *Store) updateLoss(e *schema.Entry) {
	location := &e.Location
	if bodies.IsFileID(location.File) && !e.HasDamageMark() {
		location.IsLost = s.bodies.IsLost(bodies.FileID(location.File))
		e.Damaged = location.IsLost
	}
}
