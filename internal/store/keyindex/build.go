package keyindex

import (
	"cmp"
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/record"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/schema"
	"plenum/internal/wire"
)

// This file fills an empty index by sorting, without memtables or compactions (journal/index-rebuild.md).

// deadShareDivisor bounds the dead changes in the temporary files of a full disk, as a fraction of all changes there.
const deadShareDivisor = 8

// countedOnly is the value of a tombstone's key in versionSpace, which only the runs need.
var countedOnly = []byte{1}

// Builder fills an empty index with the last change of each key in a sequence of frames. The index changes
// in one atomic step of Finish, so an interrupted build leaves it empty. Its methods are writes.
type Builder struct {
	// Position is what the index will have. The caller advances it.
	Position commitlog.Position

	index *Index
	files *buildFiles
	state *schema.MemberState
	// update sums what the entries contribute. It writes to Set.
	update *update
	// entries has the encoded entry of each key, and an empty value for a removal. derived has the index keys outside recordSpace.
	entries, derived externalSorter
	tables           tableWriter
	// changeCount counts the changes in entries, and deadCount estimates those that a later one has replaced.
	changeCount, deadCount int64
	value                  []byte
	// err is the first error of Set.
	err error
}

// NewBuilder requires an index without a commit. Builder.Close must follow.
func (x *Index) NewBuilder() *Builder {
	b := &Builder{Position: x.GetOverview().Position, index: x, files: newBuildFiles(x.directory), update: x.beginUpdate()}
	b.update.writer, b.tables.index, b.tables.files = b, x, b.files
	b.entries.files, b.entries.bufferBytes = b.files, int(x.options.MemTableBytes)
	b.derived.files, b.derived.bufferBytes = b.files, int(x.options.MemTableBytes)
	return b
}

// AddFrame adds the changes of f, which may follow a gap.
func (b *Builder) AddFrame(f *commitlog.Frame) (err error) {
	segments, runCount := &b.index.options.Log.Segments, len(b.entries.runs)
	segments.CountDecisions(f)
	segments.Update(f.Segment, func(g *commitlog.Segment) { g.Size = f.End })
	b.update.segmentChanges[f.Segment] = 0
	b.state = cmp.Or(f.State, b.state)
	for index := range f.Changes {
		ch := &f.Changes[index]
		if b.value = b.value[:0]; ch.Next.IsEmpty() {
			b.deadCount++
		} else {
			b.value = wire.Append(b.value, &ch.Next)
		}
		if b.changeCount++; !ch.Previous.Version.IsZero() {
			b.deadCount++
		}
		if err := b.entries.add(unsafe.Slice(unsafe.StringData(ch.Next.Key), len(ch.Next.Key)), b.value); err != nil {
			return err
		}
	}
	// The log can have several dead changes for each key, and a full disk only the space of the previous index.
	if len(b.entries.runs) != runCount && b.deadCount > b.changeCount/deadShareDivisor && b.index.directory.IsFull() {
		b.changeCount, err = b.entries.mergeRunsFrom(0, true)
		b.deadCount = 0
	}
	return err
}

// Set implements keyWriter.
func (b *Builder) Set(key, value []byte, _ *pebble.WriteOptions) error {
	switch {
	case b.err != nil:
	case key[0] == recordSpace:
		b.err = b.tables.add(key, value)
	case key[0] == tombstoneSpace:
		b.err = b.derived.add(key, value)
		key[0] = versionSpace
		b.err = cmp.Or(b.err, b.derived.add(key, countedOnly))
	default:
		b.err = b.derived.add(key, value)
	}
	return b.err
}

// Delete implements keyWriter. An empty index has nothing to delete.
func (b *Builder) Delete([]byte, *pebble.WriteOptions) error { return nil }

// Finish brings the index to Position, durably.
func (b *Builder) Finish() error {
	x := b.index
	// The second pass over derived has the runs and the sums. Pebble cannot ingest beside an overlapping memtable without its own log.
	for _, step := range []func() error{b.writeEntries, b.writeDerivedKeys, b.addSums, b.writeDerivedKeys, x.flush} {
		if err := step(); err != nil {
			return fmt.Errorf("build the index: %w", err)
		}
	}
	if err := x.db.Ingest(x.lifecycle.Context(), b.tables.paths); err != nil || x.lifecycle.Err() != nil {
		return cmp.Or(x.lifecycle.Err(), fmt.Errorf("ingest the tables of the index: %w", err))
	}
	return x.loadOverview()
}

func (b *Builder) writeEntries() error {
	var ch schema.Change
	u := b.update
	err := b.entries.drain(func(key, value []byte) error {
		if len(value) == 0 {
			return nil
		}
		ch.Next = schema.Entry{}
		ch.Next.Key = string(key) // ScopeSums retains it.
		if err := wire.Decode(value, &ch.Next); err != nil {
			return err
		}
		u.writeEntry(&ch)
		u.writeDerivedData(&ch)
		u.writeReferences(&ch)
		return b.err
	})
	return cmp.Or(err, b.tables.flush())
}

// writeDerivedKeys empties derived, and refills it with the runs of the version keys that it had.
func (b *Builder) writeDerivedKeys() error {
	var start, last record.Version
	var digest record.Digest
	addRun := func() { b.update.set(appendVersionKey(b.update.key, runSpace, start, ""), &digest) }
	err := b.derived.drain(func(key, value []byte) error {
		if key[0] != versionSpace {
			return b.tables.add(key, value)
		}
		version := parseVersion(key[1:])
		if digest.Count >= uint64(b.index.options.RunLength) && version != last {
			addRun()
			start, digest = version, record.Digest{}
		}
		if last, digest = version, digest.Add(hashRecord(key[1+versionSize:], version)); len(value) > 0 {
			return nil
		}
		return b.tables.add(key, nil)
	})
	if digest.Count > 0 {
		addRun()
	}
	return cmp.Or(err, b.err, b.tables.flush())
}

func (b *Builder) addSums() error {
	u := b.update
	for number, liveBytes := range u.segmentChanges {
		u.set(makeSegmentKey(number), new(b.index.options.Log.Segments.Update(number, func(g *commitlog.Segment) { g.LiveBytes = liveBytes })))
	}
	u.writeBodyUsage()
	u.writeScopes(b.index.scopes.changes)
	if b.state != nil {
		u.set([]byte{stateSpace}, b.state)
	}
	u.Position = b.Position
	u.set([]byte{positionSpace}, &u.Overview)
	u.set([]byte{gapSearchSpace}, new(record.AllVersions))
	return b.err
}

// Close deletes the temporary files.
func (b *Builder) Close() {
	_, _, _ = b.entries.workers.wait(), b.derived.workers.wait(), b.tables.workers.wait() // AddFrame or Finish has failed already.
	b.update.discard()
	if b.files.fileCount.Load() > 0 {
		b.index.RemoveBuildFiles()
	}
}

// RemoveBuildFiles deletes what an interrupted Builder has left.
func (x *Index) RemoveBuildFiles() {
	x.lifecycle.LogFailure("deleting the temporary files of the index", x.directory.FS.RemoveAll(x.directory.GetPath(buildName)))
}
