package keyindex

import (
	"sync"

	"plenum/internal/record"
	"plenum/internal/store/schema"
)

// newTombstones lets the sweeps of tombstone collection skip the versions in which nothing is new.
type newTombstones struct {
	mutex   sync.Mutex
	lowest  record.Version
	highest [record.MaxMembers]record.Version
}

// addChanges must follow the index write that makes changes visible.
func (t *newTombstones) addChanges(changes []schema.Change) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range changes {
		if next := &changes[index].Next; next.Tombstone && next.Version != changes[index].Previous.Version {
			writer := next.Version.Member() % record.MaxMembers
			t.lowest, t.highest[writer] = t.lowest.Min(next.Version), t.highest[writer].Max(next.Version)
		}
	}
}

// TakeNewTombstones implements replica.LocalMaintenance.
func (x *Index) TakeNewTombstones() (lowest record.Version, highest [record.MaxMembers]record.Version) {
	t := &x.newTombstones
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lowest, highest = t.lowest, t.highest
	t.lowest, t.highest = record.MaxVersion, [record.MaxMembers]record.Version{}
	return lowest, highest
}
