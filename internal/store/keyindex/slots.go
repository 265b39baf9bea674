package keyindex

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"plenum/internal/recycle"
	"plenum/internal/store/schema"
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
	// changes has what the current write changes.
	changes []slotChange
	copy    slotCopy
}

func (t *slotTable) locate(keyHash uint64) (*atomic.Uint64, *stripe, cacheTag) {
	slot := keyHash % uint64(len(t.sums))
	return &t.sums[slot], &t.stripes[slot/slotsPerStripe], makeCacheTag(slot, keyHash)
}

func (t *slotTable) prefetchSlot(slot uint64) {
	recycle.PrefetchElement(&t.sums[slot])
	recycle.PrefetchElement(&t.stripes[slot/slotsPerStripe])
}

// prefetchKeys loads the slots of up to recycle.PrefetchStride keys into the CPU's cache.
func (t *slotTable) prefetchKeys(keys []string) {
	if len(keys) < MinBatchLookups || !t.built.Load() {
		return
	}
	slots := make([]uint64, 0, recycle.PrefetchStride)
	for _, key := range keys[:min(len(keys), recycle.PrefetchStride)] {
		slots = append(slots, xxh3.HashString(key)%uint64(len(t.sums)))
	}
	for _, slot := range slots {
		t.prefetchSlot(slot)
	}
}

// getFlagTerm returns what the flags of a key contribute to its slot.
func (t *slotTable) getFlagTerm(key string, f *schema.Summary) (term uint64) {
	for _, isSet := range [...]bool{f.IsUncountable, f.Tentative} {
		if isSet {
			term += xxh3.HashStringSeed(key, t.flagSeed)
		}
	}
	return term
}

// toSlotDigest keeps zero free to mean "no digest".
func toSlotDigest(sum uint64) uint64 { return sum | 1 }

// slotChange is what one change does to its slot.
type slotChange struct {
	key         string
	slot        int
	stripe      *stripe
	difference  uint64
	tag         cacheTag
	isOverwrite bool
}

// prepareChange adds a change to the current write. recordDifference is
// what that adds to the low word of the digest of all records.
func (t *slotTable) prepareChange(key string, previous, next *schema.Summary, recordDifference uint64) {
	if t.sums == nil {
		return
	}
	keyHash := xxh3.HashString(key)
	_, stripe, tag := t.locate(keyHash)
	t.changes = append(t.changes, slotChange{
		key: key, slot: int(keyHash % uint64(len(t.sums))), stripe: stripe, tag: tag, isOverwrite: previous.Version != next.Version,
		difference: recordDifference + t.getFlagTerm(key, next) - t.getFlagTerm(key, previous),
	})
}

// beginChanges must precede the index write that makes the prepared changes visible.
func (t *slotTable) beginChanges() {
	for index := range t.changes {
		t.prefetchSlot(uint64(t.changes[index].slot))
	}
	for index := range t.changes {
		change := &t.changes[index]
		change.stripe.beginChange(change.tag, change.key, change.isOverwrite)
	}
}

// finishChanges must follow that write, and precede any acknowledgment.
func (t *slotTable) finishChanges(overview *Overview) {
	t.addChanges(overview)
	for _, change := range t.changes {
		change.stripe.sequence.Add(change.stripe.sequence.Load() & 1)
	}
	t.clearChanges()
}

func (t *slotTable) clearChanges() {
	clear(t.changes)
	t.changes = t.changes[:0]
}

// MatchesSlot reports whether the slot of key has a peer's digest, and the key's record is not lost.
func (x *Index) MatchesSlot(key string, slotDigest uint64) bool {
	if !x.slots.built.Load() {
		return false
	}
	keyHash := xxh3.HashString(key)
	sum, stripe, _ := x.slots.locate(keyHash)
	// The loss is read first, because it ends after a damage mark has changed the sum.
	return !x.mayBeLost(keyHash) && stripe.sequence.Load()&1 == 0 && toSlotDigest(sum.Load()) == slotDigest
}

// lookUpCached is LookUp if the key is in the cache or its slot is empty, and otherwise returns false.
func (x *Index) lookUpCached(key string, e *schema.Entry) bool {
	t := &x.slots
	if !t.built.Load() {
		return false
	}
	sum, stripe, tag := t.locate(xxh3.HashString(key))
	sequence, acceptCount := stripe.sequence.Load(), x.options.Bodies.GetAcceptCount()
	if cached := stripe.findEntry(tag, key); cached != nil && cached.decode(e) == nil {
		x.UpdateLoss(e)
		if e.Location.IsLost {
			e.SlotDigest = 0
		}
		return x.options.Bodies.GetAcceptCount() == acceptCount
	}
	if sum.Load() != 0 || sequence&1 != 0 || stripe.sequence.Load() != sequence {
		return false
	}
	*e = schema.Entry{SlotDigest: toSlotDigest(0)}
	e.Key = key
	return true
}

// slotReading is the state of a slot before the lookup of one of its keys. It has no stripe until the table is built.
type slotReading struct {
	stripe           *stripe
	tag              cacheTag
	sequence, digest uint64
}

func (t *slotTable) beginRead(keyHash uint64) slotReading {
	if !t.built.Load() {
		return slotReading{}
	}
	sum, stripe, tag := t.locate(keyHash)
	sequence := stripe.sequence.Load()
	return slotReading{stripe, tag, sequence, toSlotDigest(sum.Load())}
}

// finish sets e.SlotDigest and returns true, unless a write may have overlapped with the lookup of e.
func (r slotReading) finish(e *schema.Entry) bool {
	if r.stripe == nil || r.sequence&1 != 0 || r.stripe.sequence.Load() != r.sequence || e.Location.IsLost {
		return false
	}
	e.SlotDigest = r.digest
	return true
}
