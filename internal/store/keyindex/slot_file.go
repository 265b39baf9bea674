package keyindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/schema"

	"github.com/zeebo/xxh3"
)

// This file fills the slot table at start without a scan of all records (journal/start-and-checks.md).

const (
	// SlotFileName is the file with the sums of all slots at one position of the log.
	SlotFileName = "SLOTS"
	// An index with less than one record for each slotsPerRecord slots has no such file,
	// since its scan costs less.
	slotsPerRecord = 8
	// slotFileRetryInterval follows a failed save.
	slotFileRetryInterval = 10 * time.Minute
)

// The words that follow the slots' sums in a slotImage.
const (
	// recordSumWord is the low word of the digest of all records.
	recordSumWord = iota
	commitWord
	segmentWord
	offsetWord
	historyWord
	checksumWord
	trailerWordCount
)

// slotImage is the content of the slot file, in little-endian words.
type slotImage []byte

func (m slotImage) getSlotCount() int { return len(m)/8 - trailerWordCount }

func (m slotImage) getSum(slot int) uint64 { return binary.LittleEndian.Uint64(m[8*slot:]) }

func (m slotImage) getTrailer(word int) uint64 { return m.getSum(m.getSlotCount() + word) }

func (m slotImage) setTrailer(word int, value uint64) {
	binary.LittleEndian.PutUint64(m[8*(m.getSlotCount()+word):], value)
}

// addTerms adds the terms of a record and of its flags to the slot of keyHash.
func (m slotImage) addTerms(keyHash, recordTerm, flagTerm uint64) {
	m.addToSum(int(keyHash%uint64(m.getSlotCount())), recordTerm+flagTerm)
	m.setTrailer(recordSumWord, m.getTrailer(recordSumWord)+recordTerm)
}

func (x *Index) getSlotImageSize() int { return 8 * (x.options.SlotCount + trailerWordCount) }

// computeSlotChecksum binds an image to its data directory.
func (x *Index) computeSlotChecksum(m slotImage) uint64 {
	return xxh3.HashSeed(m[:len(m)-8], x.options.Start.History)
}

// scanSlots computes the image from all records.
func (r Reader) scanSlots(ctx context.Context, recordProgress func()) (slotImage, error) {
	r.index.slotScanCount.Add(1)
	m := make(slotImage, r.index.getSlotImageSize())
	addFlag := func(key []byte) error {
		m.addTerms(xxh3.Hash(key), 0, xxh3.HashSeed(key, r.index.slots.flagSeed))
		return ctx.Err()
	}
	return m, errors.Join(
		r.scanVersions(versionSpace, record.AllVersions, func(version record.Version, key []byte) error {
			m.addTerms(xxh3.Hash(key), hashRecord(key, version).Low, 0)
			recordProgress()
			return ctx.Err()
		}),
		r.scanSpace(damageSpace, func(key, _ []byte) error { return addFlag(key) }),
		r.scanSpace(tentativeSpace, func(key, _ []byte) error { return addFlag(key[versionSize:]) }))
}

// loadSlots computes the image at end from the slot file and the frames after that. Its sums are
// current, and its position equals the file's. It is nil if the file is missing or damaged, or
// does not lead to end.
func (x *Index) loadSlots(ctx context.Context, end *Overview, recordProgress func()) (slotImage, error) {
	data, err := x.directory.ReadFile(SlotFileName)
	if err != nil && !filesystem.IsDamage(err) {
		return nil, err
	}
	m := slotImage(data)
	if len(m) != x.getSlotImageSize() || m.getTrailer(checksumWord) != x.computeSlotChecksum(m) {
		return nil, nil
	}
	start := commitlog.Position{
		Commit: m.getTrailer(commitWord), Segment: m.getTrailer(segmentWord),
		Offset: int64(m.getTrailer(offsetWord)), History: m.getTrailer(historyWord),
	}
	isComplete, err := x.options.Log.ScanBetween(start, end.Position, func(f *commitlog.Frame) error {
		for index := range f.Changes {
			key, previous, next := f.Changes[index].Next.Key, &f.Changes[index].Previous, f.Changes[index].Next.GetSummary()
			m.addTerms(xxh3.HashString(key), getRecordTerm(key, &next)-getRecordTerm(key, previous),
				x.slots.getFlagTerm(key, &next)-x.slots.getFlagTerm(key, previous))
		}
		recordProgress()
		return ctx.Err()
	})
	if !isComplete || m.getTrailer(recordSumWord) != end.GetDigest().Low {
		return nil, err
	}
	return m, nil
}

func getRecordTerm(key string, f *schema.Summary) uint64 {
	if f.Version.IsZero() {
		return 0
	}
	return record.HashRecord(key, f.Version).Low
}

// startSlotBuild runs between the replay and the first commit. Commits add their
// differences to the sums while the records that precede them are still being
// added in the background, which works because addition commutes.
func (x *Index) startSlotBuild(recordProgress func()) {
	t, slotCount := &x.slots, x.options.SlotCount
	t.sums, t.stripes = recycle.MakeTable[atomic.Uint64](slotCount), recycle.MakeTable[stripe]((slotCount+slotsPerStripe-1)/slotsPerStripe)
	view, running := x.TakeSnapshot(), x.lifecycle.Context()
	t.copy.overview = view.Overview
	x.slotFileLock <- struct{}{}
	x.goroutines.Go(func() {
		defer func() { <-x.slotFileLock }()
		defer view.Release()
		m, err := x.loadSlots(running, view.Overview, recordProgress)
		x.lifecycle.LogFailure("loading the slot file", err)
		if m != nil {
			x.slotFileSegment = m.getTrailer(segmentWord)
		}
		if m == nil {
			err = x.directory.RetryTransient(func() (err error) {
				m, err = view.scanSlots(running, recordProgress)
				return err
			})
		}
		if err != nil {
			x.lifecycle.LogFailure("building the slot table", err)
			return
		}
		for slot := range t.sums {
			if sum := m.getSum(slot); sum != 0 { // An empty slot's page stays untouched.
				t.sums[slot].Add(sum)
			}
		}
		t.built.Store(true)
	})
}

// AdvanceSlotFile replaces the slot file if it needs a segment up to lastUnneeded, which is sealed.
// It does nothing on a full disk, and the next start may then have to scan.
func (x *Index) AdvanceSlotFile(ctx context.Context, lastUnneeded uint64, recordProgress func()) error {
	if x.directory.IsFull() && !x.slots.built.Load() {
		return nil // Freeing space must not wait for the build.
	}
	if err := x.lifecycle.Acquire(ctx, x.slotFileLock); err != nil {
		return err
	}
	defer func() { <-x.slotFileLock }()
	path, overview := x.directory.GetPath(SlotFileName), x.GetOverview()
	switch {
	case x.slotFileSegment > lastUnneeded || overview.Position.HasGaps || !x.slots.built.Load() || time.Now().Before(x.nextSlotFileTime):
		return nil
	case overview.GetDigest().Count <= uint64(x.options.SlotCount/slotsPerRecord), x.directory.IsFull():
		if x.slotFileSegment == 0 {
			return nil
		}
		x.slotFileSegment = 0
		return filesystem.RemoveFile(x.directory.FS, path)
	}
	err := x.saveSlots(path, recordProgress)
	if err != nil {
		x.nextSlotFileTime = time.Now().Add(slotFileRetryInterval)
	}
	return err
}

func (x *Index) saveSlots(path string, recordProgress func()) error {
	m := make(slotImage, x.getSlotImageSize())
	view := x.slots.copySums(m, recordProgress)
	m.setTrailer(recordSumWord, view.GetDigest().Low)
	m.setTrailer(commitWord, view.Position.Commit)
	m.setTrailer(segmentWord, view.Position.Segment)
	m.setTrailer(offsetWord, uint64(view.Position.Offset))
	m.setTrailer(historyWord, view.Position.History)
	m.setTrailer(checksumWord, x.computeSlotChecksum(m))
	// The file is not worth spare space.
	if err := filesystem.WriteFile(x.directory.FS, path, m); err != nil {
		return x.directory.HandleWriteError(err)
	}
	x.slotFileSegment = view.Position.Segment
	return nil
}

// verifySlots reports whether the next start would fill the slot table correctly.
func (x *Index) verifySlots(ctx context.Context) (isCorrect bool, err error) {
	loaded, err := x.loadSlots(ctx, x.GetOverview(), func() {})
	if loaded == nil {
		return true, err
	}
	scanned, err := x.scanSlots(ctx, func() {})
	size := 8 * x.options.SlotCount
	return bytes.Equal(loaded[:size], scanned[:size]), err
}
