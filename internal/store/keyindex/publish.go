package keyindex

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// memTableEntryOverhead is what Pebble's skiplist adds to each key.
const memTableEntryOverhead = 56

// maxReusedBatchBytes covers the largest commit group of deletes. Pebble reuses only 1 MiB by default.
const maxReusedBatchBytes = 8 << 20

// Overview is an immutable summary of the index.
type Overview struct {
	Position commitlog.Position
	Totals   Totals
	// AreScopesCounted is false in an index of format 1, until CompleteScopes.
	AreScopesCounted bool
	runs             *runTree
	// 0.2.0 cannot decode hasSeparateTombstones, and so rebuilds the index instead of misreading it.
	hasSeparateTombstones  bool
	separateTombstonesFrom record.Version
}

// Code covers everything but the runs, which have their own index keys.
func (n *Overview) Code(c *wire.Codec) {
	wire.Int(c, &n.Position.Commit)
	wire.Int(c, &n.Position.Segment)
	c.Fixed64(&n.Position.History)
	c.Fixed64(&n.Position.PreviousHistory)
	hasTentative, hasProvisional := n.Totals.Tentative != 0, n.Totals.Provisional != 0
	c.Flags(&n.Position.HasGaps, &hasTentative, &n.AreScopesCounted, &n.hasSeparateTombstones, &hasProvisional)
	if n.hasSeparateTombstones {
		n.separateTombstonesFrom.Code(c)
	}
	if hasTentative {
		wire.Int(c, &n.Totals.Tentative)
	}
	if hasProvisional {
		wire.Int(c, &n.Totals.Provisional)
	}
	for _, value := range [...]*int64{&n.Position.Offset, &n.Totals.Objects, &n.Totals.Tombstones, &n.Totals.Damaged, &n.Totals.LiveBytes} {
		wire.Int(c, value)
	}
}

// GetDigest returns the digest of all records.
func (n *Overview) GetDigest() record.Digest { return n.runs.getSum() }

// FindRun returns the run that contains version.
func (n *Overview) FindRun(version record.Version) Run { return n.runs.findVersion(version) }

// GetOverview returns the overview of the last write.
func (x *Index) GetOverview() *Overview { return x.overview.Load() }

// ReadMemberState returns the state of the last frame that had one.
func (x *Index) ReadMemberState() (state schema.MemberState, err error) {
	err = x.get([]byte{stateSpace}, &state)
	return state, err
}

// loadOverview reads what is kept in memory.
func (x *Index) loadOverview() error {
	x.resizeBlockCache()
	loaded := &Overview{Position: x.options.Start, AreScopesCounted: true}
	if err := x.get([]byte{positionSpace}, loaded); err != nil {
		return err
	}
	if err := x.separateTombstones(loaded); err != nil {
		return err
	}
	var runs runBuilder
	var firstDigest record.Digest // A new index has not stored its first run.
	err := x.scanSpace(runSpace, func(key, value []byte) error {
		var digest record.Digest
		err := x.decode(value, &digest)
		if start := parseVersion(key); start.IsZero() {
			firstDigest = digest
		} else {
			runs.add(start, digest)
		}
		return err
	})
	if err != nil {
		return err
	}
	loaded.runs = runs.finishTree().put(record.Version{}, firstDigest)
	x.overview.Store(loaded)
	if x.scopes.sums, err = x.readScopes(); err != nil {
		return err
	}
	if err := errors.Join(x.loadBodyUsage(), x.loadGaps()); err != nil {
		return err
	}
	return x.scanSpace(segmentSpace, func(key, value []byte) (err error) {
		x.options.Log.Segments.Update(binary.BigEndian.Uint64(key), func(g *commitlog.Segment) { err = x.decode(value, g) })
		return err
	})
}

// update builds one atomic index batch and the overview that goes with it.
// Writes to a batch without an index cannot fail.
type update struct {
	Overview
	index *Index
	batch *pebble.Batch
	// writer is batch, except during a build.
	writer     keyWriter
	key, value []byte
	// runChanges and segmentChanges are differences, by run start and number.
	runChanges     map[record.Version]record.Digest
	segmentChanges map[uint64]int64
	bodyChanges    map[bodies.FileID]*usageChange
	// digestChanges has the terms of runChanges, unless it is nil.
	digestChanges []digestChange
	// lastRun saves a search when consecutive versions share a run.
	lastRun record.VersionRange
}

// keyWriter may modify key.
type keyWriter interface {
	Set(key, value []byte, _ *pebble.WriteOptions) error
	Delete(key []byte, _ *pebble.WriteOptions) error
}

func (x *Index) beginUpdate() *update {
	batch := x.db.NewBatch(pebble.WithMaxRetainedSizeBytes(maxReusedBatchBytes))
	return &update{
		Overview: *x.overview.Load(), index: x, batch: batch, writer: batch, bodyChanges: map[bodies.FileID]*usageChange{},
		runChanges: map[record.Version]record.Digest{}, segmentChanges: map[uint64]int64{},
	}
}

// write sets key to value with sign 1, and deletes it with sign -1. It does not use SingleDelete, because
// Pebble panics if a read fails while a compaction drops one.
func (u *update) write(sign int64, key, value []byte) {
	if u.key = key[:0]; sign > 0 {
		_ = u.writer.Set(key, value, nil)
	} else {
		_ = u.writer.Delete(key, nil)
	}
}

func (u *update) set(key []byte, message wire.Message) {
	u.value = wire.Append(u.value[:0], message)
	u.write(1, key, u.value)
}

// Publish makes a durable frame visible. It is the only function that changes a
// record in the index, for commits and replay alike. It is a write, and Maintain must follow.
func (x *Index) Publish(f *commitlog.Frame, position commitlog.Position) error {
	x.options.Log.Segments.CountDecisions(f)
	u := x.takePrepared(f)
	u.Position = position
	for number, difference := range u.segmentChanges {
		updated := x.options.Log.Segments.Update(number, func(g *commitlog.Segment) {
			g.LiveBytes += difference
			if number == f.Segment {
				g.Size = f.End
			}
		})
		u.set(makeSegmentKey(number), &updated)
	}
	u.writeBodyUsage()
	u.writeScopes(x.scopes.changes)
	x.longRuns = u.applyRunChanges(uint64(x.options.RunLength))
	if f.State != nil {
		u.set([]byte{stateSpace}, f.State)
	}
	x.unflushedLogBytes += f.End - f.Offset
	x.beginChanges(f.Changes)
	if err := x.writeBatch(u.batch, &u.Overview); err != nil {
		return err
	}
	u.reportBodyUsage()
	x.addLostKeys(f.Changes)
	x.slots.finishChanges(x.overview.Load())
	x.gaps.finishChanges()
	x.newTombstones.addChanges(f.Changes)
	return nil
}

// beginChanges must directly precede the index write that makes changes visible.
func (x *Index) beginChanges(changes []schema.Change) {
	for index := range changes {
		if !changes[index].IsCopy {
			x.tables.MarkChanged(xxh3.HashString(changes[index].Next.Key))
		}
	}
	x.slots.beginChanges()
	x.gaps.beginChanges(changes)
}

// Maintain splits the runs that the last Publish has made too long, and starts a flush if
// one is due. It is a write, and may wait for the previous flush.
func (x *Index) Maintain() error {
	for _, start := range x.longRuns {
		if err := x.RecountRun(start); err != nil {
			return err
		}
	}
	if time.Since(x.blockCache.resizedAt) >= resizeInterval {
		x.resizeBlockCache()
	}
	isFlushDue := x.getFlushCharge() >= x.options.MemTableBytes ||
		x.unflushedLogBytes >= x.options.MaxUnflushedLogBytes
	x.jobs.isNextFlushNear.Store(2*x.getFlushCharge() >= x.options.MemTableBytes ||
		2*x.unflushedLogBytes >= x.options.MaxUnflushedLogBytes)
	if !isFlushDue || x.directory.IsReadOnly() {
		return nil
	}
	// The wait bounds both the memtables and the log tail.
	if err := x.waitForFlush(); err != nil {
		return err
	}
	x.jobs.isNextFlushNear.Store(false)
	_, err := x.StartFlush()
	return err
}

// SetPosition replaces the position during a rebuild. It is a write.
func (x *Index) SetPosition(position commitlog.Position) error {
	next := *x.overview.Load()
	next.Position = position
	return x.writeBatch(x.db.NewBatch(), &next)
}

// RemoveSegments forgets segments whose files have been deleted. It is a write.
func (x *Index) RemoveSegments(numbers []uint64) error {
	u := x.beginUpdate()
	for _, number := range numbers {
		x.options.Log.Segments.Remove(number)
		u.write(-1, makeSegmentKey(number), nil)
	}
	return x.writeBatch(u.batch, &u.Overview)
}

// prepareUpdate is the part of Publish that has no effect on readers.
func (x *Index) prepareUpdate(f *commitlog.Frame) *update {
	u := x.prepareEntries(f)
	for index := range f.Changes {
		u.writeReferences(&f.Changes[index])
	}
	return u
}

// prepareEntries is prepareUpdate without the blob references. It writes the entries in key order,
// and apart from the version keys, so that each memtable insertion continues the search of the one before.
func (x *Index) prepareEntries(f *commitlog.Frame) *update {
	u, changes := x.beginUpdate(), f.Changes
	u.segmentChanges[f.Segment] = 0
	if len(changes) >= x.options.RunLength {
		u.digestChanges = slices.Grow(x.digestChangeBuffer, len(changes))
	}
	for _, index := range sortIndexesByKey(len(changes), func(index int) string { return changes[index].Next.Key }) {
		if !changes[index].IsCopy {
			u.writeEntry(&changes[index])
		}
	}
	for index := range changes {
		if !changes[index].IsCopy {
			u.writeDerivedData(&changes[index])
		}
	}
	return u
}

// discard ends an update from prepareUpdate whose frame is not published.
func (u *update) discard() {
	_ = u.batch.Close()
	clear(u.index.scopes.changes)
	u.index.slots.clearChanges()
}

func (u *update) writeDerivedData(ch *schema.Change) {
	key, previous, next := ch.Next.Key, &ch.Previous, ch.Next.GetSummary()
	if next.IsUncountable {
		u.set(appendRecordKey(u.key, damageSpace, key), new(ch.Next.GetHighestVersion()))
	} else if previous.IsUncountable {
		u.write(-1, appendRecordKey(u.key, damageSpace, key), nil)
	}
	if previous.Tentative {
		u.write(-1, appendVersionKey(u.key, tentativeSpace, previous.Version, key), nil)
	}
	if next.Tentative {
		u.write(1, appendVersionKey(u.key, tentativeSpace, next.Version, key), nil)
	}
	if previous.Provisional {
		u.write(-1, appendVersionKey(u.key, provisionalSpace, previous.Version, key), nil)
	}
	if next.Provisional {
		u.write(1, appendVersionKey(u.key, provisionalSpace, next.Version, key), nil)
	}
	u.writeExtents(key, previous, &next)
	u.addUsage(key, previous, -1)
	u.addUsage(key, &next, 1)
	var recordDifference uint64
	if previous.Version != next.Version {
		recordDifference = u.addVersion(key, previous, -1, nil).Low + u.addVersion(key, &next, 1, ch.Next.Lineage).Low
	}
	u.index.slots.prepareChange(key, previous, &next, recordDifference)
}

func (u *update) addUsage(key string, f *schema.Summary, sign int64) {
	u.Totals.add(key, f, sign)
	u.index.scopes.changes.addEntry(key, f, sign)
	if f.File != 0 && !bodies.IsFileID(f.File) {
		u.segmentChanges[f.File] += sign * f.FileBytes
	}
}

// addVersion adds or removes everything that depends only on key and version, and
// returns what it adds to the digest.
func (u *update) addVersion(key string, f *schema.Summary, sign int64, lineage *record.Lineage) record.Digest {
	if f.Version.IsZero() {
		return record.Digest{}
	}
	if u.index.isInVersionSpace(f.Version, f.Tombstone) {
		u.write(sign, appendVersionKey(u.key, versionSpace, f.Version, key), nil)
	}
	if f.Tombstone {
		if u.value = u.value[:0]; lineage != nil {
			u.value = wire.Append(u.value, lineage)
		}
		u.write(sign, appendVersionKey(u.key, tombstoneSpace, f.Version, key), u.value)
	}
	if f.Version.Less(u.lastRun.Start) || !f.Version.Less(u.lastRun.End) {
		u.lastRun, _ = u.runs.findRange(f.Version)
	}
	hash := record.HashRecord(key, f.Version)
	if sign < 0 {
		hash = record.Digest{}.Subtract(hash)
	}
	u.runChanges[u.lastRun.Start] = u.runChanges[u.lastRun.Start].Add(hash)
	if u.digestChanges != nil {
		u.digestChanges = append(u.digestChanges, digestChange{f.Version, hash})
	}
	return hash
}

func (u *update) putRun(start record.Version, digest record.Digest) {
	u.runs = u.runs.put(start, digest)
	u.set(appendVersionKey(u.key, runSpace, start, ""), &digest)
}

// applyRunChanges updates the runs, merges short ones into their predecessors,
// and returns the starts of those that must be split.
func (u *update) applyRunChanges(runLength uint64) (longRuns []record.Version) {
	if u.digestChanges != nil {
		u.index.digestChangeBuffer = u.digestChanges[:0]
	}
	for _, start := range slices.SortedFunc(maps.Keys(u.runChanges), record.Version.Compare) {
		versions, digest := u.runs.findRange(start)
		digest = digest.Add(u.runChanges[start])
		if digest.Count <= runLength/4 && !start.IsZero() {
			if before := u.runs.findBefore(start); digest.Count == 0 || before.Digest.Count+digest.Count <= runLength {
				u.runs = u.runs.remove(start)
				u.write(-1, appendVersionKey(u.key, runSpace, start, ""), nil)
				start, digest = before.Start, before.Digest.Add(digest)
			}
		} else if digest.Count > runLength+runLength/2 {
			if u.splitRun(versions, digest, runLength) {
				continue
			}
			longRuns = append(longRuns, start)
		}
		u.putRun(start, digest)
	}
	return longRuns
}

// RecountRun replaces the run that contains version with runs of RunLength
// records, computed from the version index. It is a write.
func (x *Index) RecountRun(version record.Version) error {
	return x.directory.RetryTransient(func() error { return x.tryRecountRun(version) })
}

func (x *Index) tryRecountRun(version record.Version) error {
	u := x.beginUpdate()
	old := u.runs.findVersion(version)
	start, last, digest := old.Start, old.Start, record.Digest{}
	err := x.scanVersions(versionSpace, old.VersionRange, func(version record.Version, key []byte) error {
		if digest.Count >= uint64(x.options.RunLength) && version != last {
			u.putRun(start, digest)
			start, digest = version, record.Digest{}
		}
		last, digest = version, digest.Add(hashRecord(key, version))
		return nil
	})
	if err != nil {
		return err
	}
	u.putRun(start, digest)
	return x.writeBatch(u.batch, &u.Overview)
}

// writeBatch applies and closes batch, and replaces the overview with next.
func (x *Index) writeBatch(batch *pebble.Batch, next *Overview) (err error) {
	defer batch.Close()
	x.gaps.save(batch)
	_ = batch.Set([]byte{positionSpace}, wire.Append(make([]byte, 0, 64), next), nil)
	size := int64(batch.Len()) + memTableEntryOverhead*int64(batch.Count())
	if x.unflushedIndexBytes += size; batch.Count() >= minBulkBatchKeys {
		x.unflushedBulkBytes += size
	}
	x.directory.AddUnflushedBytes(size)
	x.publishMutex.Lock()
	defer x.publishMutex.Unlock()
	if x.directory.IsReadOnly() {
		err = x.overlay.Apply(batch, nil)
	} else {
		err = x.db.Apply(batch, pebble.NoSync)
	}
	if err == nil {
		x.overview.Store(new(*next))
	}
	return err
}

// Totals are sums over all entries.
type Totals struct{ Objects, Tombstones, Damaged, Tentative, Provisional, LiveBytes int64 }

// add counts a summary with sign 1, or takes it back with sign -1.
func (t *Totals) add(key string, f *schema.Summary, sign int64) {
	if f.IsUncountable {
		t.Damaged += sign
	}
	if f.Tentative {
		t.Tentative += sign
	}
	if f.Provisional {
		t.Provisional += sign
	}
	if f.Tombstone {
		t.Tombstones += sign
	} else if !f.Version.IsZero() {
		t.LiveBytes += sign * f.Size
		if key[0] == record.ObjectKeySpace {
			t.Objects += sign
		}
	}
}
