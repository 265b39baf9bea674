package store

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// memTableEntryOverhead is what Pebble's skiplist adds to each key.
const memTableEntryOverhead = 56

// contents is an immutable summary of the index.
type contents struct {
	position commitlog.Position
	totals   totals
	runs     *runTree
}

// Code covers everything but the runs, which have their own index keys.
func (n *contents) Code(c *wire.Codec) {
	wire.Int(c, &n.position.Commit)
	wire.Int(c, &n.position.Segment)
	c.Fixed64(&n.position.History)
	c.Fixed64(&n.position.PreviousHistory)
	hasTentative := n.totals.tentative != 0
	c.Flags(&n.position.HasGaps, &hasTentative)
	if hasTentative {
		wire.Int(c, &n.totals.tentative)
	}
	for _, value := range [...]*int64{&n.position.Offset, &n.totals.objects, &n.totals.tombstones, &n.totals.damaged, &n.totals.liveBytes} {
		wire.Int(c, value)
	}
}

// loadContents reads what the store keeps in memory from the index.
func (s *Store) loadContents() error {
	loaded := &contents{position: s.log.GetStart()}
	loaded.runs = loaded.runs.put(record.Version{}, record.Digest{})
	var state schema.MemberState
	if err := s.index.get([]byte{positionSpace}, loaded); err != nil {
		return err
	}
	if err := s.index.get([]byte{stateSpace}, &state); err != nil {
		return err
	}
	err := s.index.scanSpace(runSpace, func(key, value []byte) error {
		var digest record.Digest
		err := s.index.decode(value, &digest)
		loaded.runs = loaded.runs.put(parseVersion(key), digest)
		return err
	})
	if err != nil {
		return err
	}
	s.contents.Store(loaded)
	s.updateVotingState(func(m *votingState) { m.MemberState = state })
	if err := s.loadBodyUsage(); err != nil {
		return err
	}
	return s.index.scanSpace(segmentSpace, func(key, value []byte) (err error) {
		s.log.Segments.Update(binary.BigEndian.Uint64(key), func(g *commitlog.Segment) { err = s.index.decode(value, g) })
		return err
	})
}

// indexUpdate builds one atomic index batch and the contents that go with it.
// Writes to a batch without an index cannot fail.
type indexUpdate struct {
	contents
	store      *Store
	batch      *pebble.Batch
	key, value []byte
	// runChanges and segmentChanges are differences, by run start and number.
	runChanges     map[record.Version]record.Digest
	segmentChanges map[uint64]int64
	bodyChanges    map[bodies.FileID]*usageChange
	// lastRun saves a search when consecutive versions share a run.
	lastRun       record.VersionRange
	releasedBlobs []record.Blob
}

func (s *Store) beginIndexUpdate() *indexUpdate {
	return &indexUpdate{
		contents: *s.contents.Load(), store: s, bodyChanges: map[bodies.FileID]*usageChange{}, batch: s.db.NewBatch(),
		runChanges: map[record.Version]record.Digest{}, segmentChanges: map[uint64]int64{},
	}
}

// write sets key to value with sign 1, and deletes it with sign -1.
func (u *indexUpdate) write(sign int64, key, value []byte) {
	if u.key = key[:0]; sign > 0 {
		_ = u.batch.Set(key, value, nil)
	} else {
		_ = u.batch.Delete(key, nil)
	}
}

func (u *indexUpdate) set(key []byte, message wire.Message) {
	u.value = wire.Append(u.value[:0], message)
	u.write(1, key, u.value)
}

// publish makes a durable frame visible. It is the only function that changes a
// record in the index, for commits and replay alike.
func (s *Store) publish(f *commitlog.Frame, position commitlog.Position) error {
	s.log.Segments.CountDecisions(f)
	u := s.beginIndexUpdate()
	u.position = position
	u.segmentChanges[f.Segment] = 0
	u.writeEntries(f.Changes)
	for index := range f.Changes {
		u.writeDerivedData(&f.Changes[index])
	}
	for number, difference := range u.segmentChanges {
		updated := s.log.Segments.Update(number, func(g *commitlog.Segment) {
			if g.LiveBytes += difference; number == f.Segment {
				g.Size = f.End
			}
		})
		u.set(makeSegmentKey(number), &updated)
	}
	u.writeBodyUsage()
	longRuns := u.applyRunChanges(uint64(s.options.RunLength))
	if f.State != nil {
		u.set([]byte{stateSpace}, f.State)
		// Whoever sees a purge must see its clock floor, and whoever sees an epoch
		// must see the records before it.
		s.updateVotingState(func(m *votingState) { m.MergeFences(&f.State.MinEpochs, f.State.ClockFloor) })
	}
	s.committer.unflushedLogBytes += f.End - f.Offset
	s.slots.beginChanges(f.Changes)
	if err := s.writeIndex(u.batch, &u.contents); err != nil {
		return err
	}
	u.reportBodyUsage()
	s.slots.finishChanges(f.Changes)
	if f.State != nil {
		s.updateVotingState(func(m *votingState) { m.MemberState = *f.State })
	}
	if s.lifecycle.IsServing() {
		s.blobs.markReleased(u.releasedBlobs)
		s.counters.changes.Add(uint64(len(f.Changes)))
	}
	for _, start := range longRuns {
		if err := s.recountRun(start); err != nil {
			return err
		}
	}
	if c := &s.committer; !s.offline &&
		(c.unflushedIndexBytes >= s.options.MemTableBytes || c.unflushedLogBytes >= maxTailSegments*s.options.SegmentBytes) {
		return s.startFlush()
	}
	return nil
}

// writeEntries writes in key order, and apart from the version keys, so that
// each memtable insertion continues the search of the one before.
func (u *indexUpdate) writeEntries(changes []schema.Change) {
	for _, index := range sortIndexes(len(changes), func(a, b int) int { return strings.Compare(changes[a].Next.Key, changes[b].Next.Key) }) {
		if e := &changes[index].Next; e.IsEmpty() {
			u.write(-1, appendRecordKey(u.key, recordSpace, e.Key), nil)
		} else {
			u.set(appendRecordKey(u.key, recordSpace, e.Key), e)
		}
	}
}

func (u *indexUpdate) writeDerivedData(ch *schema.Change) {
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
	u.writeExtents(key, previous, &next)
	u.addUsage(key, previous, -1)
	u.addUsage(key, &next, 1)
	if previous.Version != next.Version {
		var marker []byte
		if ch.Next.Lineage != nil {
			marker = lineageMarker
		}
		u.addVersion(key, previous, -1, nil)
		u.addVersion(key, &next, 1, marker)
		u.releasedBlobs = append(u.releasedBlobs, previous.Blobs...)
	}
}

func (u *indexUpdate) addUsage(key string, f *schema.Summary, sign int64) {
	u.totals.add(key, f, sign)
	if f.File != 0 && !bodies.IsFileID(f.File) {
		u.segmentChanges[f.File] += sign * f.FileBytes
	}
}

// addVersion adds or removes everything that depends only on key and version.
func (u *indexUpdate) addVersion(key string, f *schema.Summary, sign int64, tombstoneValue []byte) {
	if f.Version.IsZero() {
		return
	}
	u.write(sign, appendVersionKey(u.key, versionSpace, f.Version, key), nil)
	if f.Tombstone {
		u.write(sign, appendVersionKey(u.key, tombstoneSpace, f.Version, key), tombstoneValue)
	}
	for _, blob := range f.Blobs {
		u.write(sign, appendBlobKey(u.key, blob.ID, key), binary.BigEndian.AppendUint64(u.value[:0], uint64(blob.Size)))
	}
	if f.Version.Less(u.lastRun.Start) || !f.Version.Less(u.lastRun.End) {
		u.lastRun = u.runs.findVersion(f.Version).VersionRange
	}
	hash := record.HashRecord(key, f.Version)
	if sign < 0 {
		hash = record.Digest{}.Subtract(hash)
	}
	u.runChanges[u.lastRun.Start] = u.runChanges[u.lastRun.Start].Add(hash)
}

func (u *indexUpdate) putRun(start record.Version, digest record.Digest) {
	u.runs = u.runs.put(start, digest)
	u.set(appendVersionKey(u.key, runSpace, start, ""), &digest)
}

// applyRunChanges updates the runs, merges short ones into their predecessors,
// and returns the starts of those that must be split.
func (u *indexUpdate) applyRunChanges(runLength uint64) (longRuns []record.Version) {
	for _, start := range slices.SortedFunc(maps.Keys(u.runChanges), record.Version.Compare) {
		digest := u.runs.findVersion(start).digest.Add(u.runChanges[start])
		if digest.Count <= runLength/4 && !start.IsZero() {
			if before := u.runs.findBefore(start); digest.Count == 0 || before.digest.Count+digest.Count <= runLength {
				u.runs = u.runs.remove(start)
				u.write(-1, appendVersionKey(u.key, runSpace, start, ""), nil)
				start, digest = before.Start, before.digest.Add(digest)
			}
		} else if digest.Count > runLength+runLength/2 {
			longRuns = append(longRuns, start)
		}
		u.putRun(start, digest)
	}
	return longRuns
}

// recountRun replaces the run that contains version with runs of RunLength
// records, computed from the version index.
func (s *Store) recountRun(version record.Version) error {
	return s.directory.RetryTransient(func() error { return s.tryRecountRun(version) })
}

func (s *Store) tryRecountRun(version record.Version) error {
	u := s.beginIndexUpdate()
	old := u.runs.findVersion(version)
	start, last, digest := old.Start, old.Start, record.Digest{}
	err := s.index.scanVersions(versionSpace, old.VersionRange, func(version record.Version, key []byte) error {
		if digest.Count >= uint64(s.options.RunLength) && version != last {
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
	return s.writeIndex(u.batch, &u.contents)
}

// writeIndex applies and closes batch, and replaces the contents with next.
func (s *Store) writeIndex(batch *pebble.Batch, next *contents) (err error) {
	defer batch.Close()
	_ = batch.Set([]byte{positionSpace}, wire.Append(make([]byte, 0, 64), next), nil)
	s.committer.unflushedIndexBytes += int64(batch.Len()) + memTableEntryOverhead*int64(batch.Count())
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	if s.offline {
		err = s.overlay.Apply(batch, nil)
	} else {
		err = s.db.Apply(batch, pebble.NoSync)
	}
	if err == nil {
		s.contents.Store(new(*next))
	}
	return err
}
