package register

import (
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
)

const promiseLockCount = 256

// Promises is what a replica remembers of the versions that it has seen in
// queries. Keys share slots by hash, which can only cause a retry. The last key that
// prepared in a slot has a promise of its own, so a contended key starves no other.
//
// The table is volatile. Its owner answers only proposals below a durable proposal bound,
// and calls RaiseAll with that proposal bound before it votes again.
type Promises struct {
	slots []promiseSlot
	locks [promiseLockCount]sync.Mutex
	// minimum is a time that applies to all versions of every slot.
	minimum atomic.Uint64
}

type promiseSlot struct {
	// proposed is the highest version in any query.
	proposed record.Version
	// ownerPromise applies to the key with ownerHash, and sharedPromise to all others.
	ownerHash                   uint64
	ownerPromise, sharedPromise record.Version
	// lastGroup is the last commit group that checked a promise.
	lastGroup uint64
}

func (s *promiseSlot) getPromise(keyHash uint64) record.Version {
	if keyHash == s.ownerHash {
		return s.ownerPromise
	}
	return s.sharedPromise
}

func (s *promiseSlot) addPromise(keyHash uint64, version record.Version) {
	version = version.Max(s.getPromise(keyHash))
	if keyHash != s.ownerHash {
		s.ownerHash, s.sharedPromise = keyHash, s.sharedPromise.Max(s.ownerPromise)
	}
	s.ownerPromise = version
}

// NewPromises returns an empty table.
func NewPromises(slotCount int) *Promises {
	return &Promises{slots: recycle.MakeTable[promiseSlot](slotCount)}
}

// RaiseAll treats every version with a Time below bound as proposed and promised.
func (p *Promises) RaiseAll(bound uint64) { raise(&p.minimum, bound) }

func (p *Promises) lockSlot(keyHash uint64) (*promiseSlot, *sync.Mutex) {
	index := keyHash % uint64(len(p.slots))
	lock := &p.locks[index%promiseLockCount]
	lock.Lock()
	return &p.slots[index], lock
}

// PrefetchSlot loads the slot of the key with the hash xxh3.HashString into the CPU's cache.
func (p *Promises) PrefetchSlot(keyHash uint64) {
	recycle.PrefetchElement(&p.slots[keyHash%uint64(len(p.slots))])
}

// Propose records a query for key. It reports whether an earlier query had a
// higher version. A prepare may read the key only after the commit group lastGroup
// has finished, because that may hold a vote for a lower version.
func (p *Promises) Propose(key string, mode replica.QueryMode, version record.Version) (isBelowFloor bool, lastGroup uint64) {
	keyHash := xxh3.HashString(key)
	slot, lock := p.lockSlot(keyHash)
	defer lock.Unlock()
	isBelowFloor = version.Less(slot.proposed) || version.Time < p.minimum.Load()
	slot.proposed = slot.proposed.Max(version)
	if mode == replica.ModePrepare {
		slot.addPromise(keyHash, version)
	}
	return isBelowFloor, slot.lastGroup
}

// Allows reports whether no promise forbids a vote for write. A commit group that
// may cast the vote passes its number, which is above 0. Any other caller passes 0.
func (p *Promises) Allows(write record.KeyVersion, group uint64) bool {
	keyHash := xxh3.HashString(write.Key)
	slot, lock := p.lockSlot(keyHash)
	defer lock.Unlock()
	slot.lastGroup = max(slot.lastGroup, group)
	return !write.Version.Less(slot.getPromise(keyHash)) && write.Version.Time >= p.minimum.Load()
}

// IsVote reports whether a replica that holds current votes for version. isAllowed
// means that its promises permit that, or that version is proven to be committed.
// A version that current supersedes gets a vote too, on the same condition.
func IsVote(current *replica.Entry, version record.Version, isAllowed bool) bool {
	return isAllowed || current.Version == version && !current.Tentative
}
