package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store/schema"
)

const (
	// slotsPerStripe gives the default table 32,768 stripes, and so cached entries.
	slotsPerStripe = 256
	// maxCachedRecordSize keeps long part lists out of the cache.
	maxCachedRecordSize = 2 << 10
)

// slotTable answers most version queries without an index lookup.
//
// A key's hash selects a slot, which holds the sum of the hashes of its records.
// If two members have equal sums in a key's slot, they hold the same version of
// that key. Each flag that keeps an entry from being a vote adds a term that
// differs between members, so its slot matches no other.
//
// Slots are grouped into stripes, each with a sequence lock that is odd while a
// commit changes one of its keys. A reader thus never pairs a sum with a record
// from another instant, and never sees a sum that is older than the index.
type slotTable struct {
	sums    []atomic.Uint64
	stripes []stripe
	// flagSeed differs between members.
	flagSeed uint64
	// built is false until the sums include the records from before Open.
	built atomic.Bool
}

type stripe struct {
	sequence atomic.Uint64
	// cached is the stripe's latest lookup, and is valid at its sequence only.
	cached atomic.Pointer[cachedEntry]
	// replaced is the entry that cached held before its key was overwritten.
	replaced atomic.Pointer[cachedEntry]
}

type cachedEntry struct {
	schema.Entry
	sequence uint64
}

func (t *slotTable) locate(keyHash uint64) (*atomic.Uint64, *stripe) {
	slot := keyHash % uint64(len(t.sums))
	return &t.sums[slot], &t.stripes[slot/slotsPerStripe]
}

// getTerm returns what the state of a key contributes to its slot.
func (t *slotTable) getTerm(key string, f *schema.Summary) (term uint64) {
	if !f.Version.IsZero() {
		term = record.HashRecord(key, f.Version).Low
	}
	for _, isSet := range [...]bool{f.IsUncountable, f.Tentative} {
		if isSet {
			term += xxh3.HashStringSeed(key, t.flagSeed)
		}
	}
	return term
}

// toSlotDigest keeps zero free to mean "no digest".
func toSlotDigest(sum uint64) uint64 { return sum | 1 }

// beginChanges must precede the index update that makes changes visible.
func (t *slotTable) beginChanges(changes []schema.Change) {
	for index := 0; index < len(changes) && t.sums != nil; index++ {
		_, stripe := t.locate(xxh3.HashString(changes[index].Next.Key))
		stripe.sequence.Or(1)
	}
}

// finishChanges must follow that update, and precede any acknowledgment.
func (t *slotTable) finishChanges(changes []schema.Change) {
	if t.sums == nil {
		return
	}
	for index := range changes {
		previous, next := &changes[index].Previous, &changes[index].Next
		sum, _ := t.locate(xxh3.HashString(next.Key))
		sum.Add(t.getTerm(next.Key, new(next.GetSummary())) - t.getTerm(next.Key, previous))
	}
	for index := range changes {
		_, stripe := t.locate(xxh3.HashString(changes[index].Next.Key))
		stripe.sequence.Add(stripe.sequence.Load() & 1)
	}
}

// matches reports whether the slot of key has a peer's digest.
func (t *slotTable) matches(key string, slotDigest uint64) bool {
	if !t.built.Load() {
		return false
	}
	sum, stripe := t.locate(xxh3.HashString(key))
	return stripe.sequence.Load()&1 == 0 && toSlotDigest(sum.Load()) == slotDigest
}

// matchesSlot is slots.matches, unless records count as damaged without a term in their slots.
func (s *Store) matchesSlot(key string, slotDigest uint64) bool {
	return s.slots.matches(key, slotDigest) && !s.bodies.HasLoss()
}

// lookUp is getEntry through the cache. It sets e.SlotDigest if it can.
func (s *Store) lookUp(key string, e *schema.Entry) error {
	t := &s.slots
	if !t.built.Load() || s.bodies.HasLoss() {
		return s.index.getEntry(key, e)
	}
	sum, stripe := t.locate(xxh3.HashString(key))
	sequence := stripe.sequence.Load()
	if cached := stripe.cached.Load(); cached != nil && cached.sequence == sequence && cached.Key == key {
		*e = cached.Entry
		return nil
	}
	slotDigest := toSlotDigest(sum.Load())
	err := s.index.getEntry(key, e)
	if err != nil || sequence&1 != 0 || stripe.sequence.Load() != sequence || e.Location.IsLost {
		return err
	}
	if e.SlotDigest = slotDigest; e.GetRecordSize() <= maxCachedRecordSize {
		if old := stripe.cached.Swap(&cachedEntry{*e, sequence}); old != nil && old.Key == key && old.Version != e.Version {
			stripe.replaced.Store(old)
		}
	}
	return nil
}

// lookUpVersion sets *e to the entry of write, or returns ErrGone. While a busy
// key is being overwritten, a majority may still vote for its previous version,
// whose body remains in its segment.
func (s *Store) lookUpVersion(write record.KeyVersion, e *schema.Entry) error {
	if err := s.lookUp(write.Key, e); err != nil || e.Version == write.Version && !e.Version.IsZero() {
		return err
	}
	if s.slots.built.Load() {
		_, stripe := s.slots.locate(xxh3.HashString(write.Key))
		if old := stripe.replaced.Load(); old != nil && old.IsLive() && old.KeyVersion() == write {
			*e = old.Entry
			return nil
		}
	}
	return fmt.Errorf("key %q has version %s, not %s: %w", e.Key, e.Version, write.Version, replica.ErrGone)
}

// startSlotBuild runs between the replay and the first commit. Commits add their
// differences to the sums while the records that precede them are still being
// added in the background, which works because addition commutes.
func (s *Store) startSlotBuild() {
	t, slotCount := &s.slots, s.options.SlotCount
	t.sums, t.stripes = make([]atomic.Uint64, slotCount), make([]stripe, (slotCount+slotsPerStripe-1)/slotsPerStripe)
	t.flagSeed = uint64(s.options.Member) + 1
	view := s.takeSnapshot()
	s.goroutines.Go(func() {
		defer view.release()
		err := s.directory.RetryTransient(func() error {
			sums, err := t.computeSums(s.running, view)
			for slot := 0; slot < len(sums) && err == nil; slot++ {
				if sums[slot] != 0 {
					t.sums[slot].Add(sums[slot])
				}
			}
			return err
		})
		s.lifecycle.LogFailure("building the slot table", err)
		t.built.Store(err == nil)
	})
}

// computeSums returns the sum of each slot in view.
func (t *slotTable) computeSums(ctx context.Context, view snapshot) ([]uint64, error) {
	sums := make([]uint64, len(t.sums))
	addTerm := func(key []byte, term uint64) error {
		sums[xxh3.Hash(key)%uint64(len(sums))] += term
		return ctx.Err()
	}
	addFlag := func(key []byte) error { return addTerm(key, xxh3.HashSeed(key, t.flagSeed)) }
	return sums, errors.Join(
		view.scanVersions(versionSpace, record.AllVersions, func(version record.Version, key []byte) error {
			return addTerm(key, hashRecord(key, version).Low)
		}),
		view.scanSpace(damageSpace, func(key, _ []byte) error { return addFlag(key) }),
		view.scanSpace(tentativeSpace, func(key, _ []byte) error { return addFlag(key[versionSize:]) }))
}
