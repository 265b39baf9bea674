package damage

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// write is one version of a key. content is its body, or the concatenation of its blobs.
type write struct {
	record.Record
	content []byte
}

// keyState is what the model knows about one key.
type keyState struct {
	// writes has every version in ascending order. The last one is on both peers.
	writes []write
	// voted is the highest version that the subject has acknowledged as a voter, and checkpointed
	// the highest one that precedes a checkpoint known to its peers.
	voted, checkpointed record.Version
	// purged is the highest tombstone that all nodes have purged.
	purged record.Version
	// mayBePurged means that repair has run since the last write.
	mayBePurged bool
}

func (k keyState) getLastWrite() write { return k.writes[len(k.writes)-1] }

// model has every write of a run, by key.
type model map[string]keyState

func (m model) listKeys() []string { return slices.Sorted(maps.Keys(m)) }

func (m model) addWrite(w write) {
	state := m[w.Key]
	state.writes = append(slices.Clip(state.writes), w) // The copies of a model share the slice.
	state.mayBePurged = false
	m[w.Key] = state
}

func (m model) updateKey(key string, update func(*keyState)) {
	state := m[key]
	update(&state)
	m[key] = state
}

// recordRepair notes that repair has run, and may have purged any tombstone.
func (m model) recordRepair() {
	for key, state := range m {
		state.mayBePurged = state.getLastWrite().Tombstone
		m[key] = state
	}
}

// recordConvergence notes that all nodes vote for the last write of each key.
func (m model) recordConvergence(hasPurged bool) {
	m.recordRepair()
	for key, state := range m {
		last := state.getLastWrite()
		state.voted, state.checkpointed = last.Version, last.Version
		if hasPurged && last.Tombstone {
			state.purged = last.Version
		}
		m[key] = state
	}
}

func (m model) findWrite(key string, version record.Version) (write, bool) {
	writes := m[key].writes
	index, isFound := slices.BinarySearchFunc(writes, version, func(w write, version record.Version) int {
		return w.Version.Compare(version)
	})
	if !isFound {
		return write{}, false
	}
	return writes[index], true
}

// role is how far the peers trust a node. Each role has the obligations of those before it.
type role int

const (
	// roleStale may hold any record that was ever written.
	roleStale role = iota
	// roleDonor is copied from, so it holds no record from before a purge.
	roleDonor
	// roleRebooted admits no loss, so it lacks at most the writes after its last checkpoint.
	roleRebooted
	// roleVoter holds every write that it has acknowledged.
	roleVoter
)

func (r role) String() string { return [...]string{"stale", "donor", "rebooted", "voter"}[r] }

// getRole returns the role of a member with status, in the view of a peer with peerStatus.
func getRole(member int, status, peerStatus *replica.StatusReply) role {
	switch {
	case status.Voting:
		return roleVoter
	case status.Stale || status.DiskEpoch.Less(peerStatus.MinEpochs[member]):
		return roleStale
	case status.DataLost || status.Checkpoint.Less(peerStatus.Checkpoints[member]):
		return roleDonor
	}
	return roleRebooted
}

// checkEntry returns why a node in the role r must not have entry, whose Version is zero for an absent key.
func (m model) checkEntry(r role, entry *replica.Entry) error {
	state, isAbsent := m[entry.Key], entry.Version.IsZero()
	if !isAbsent {
		w, isWritten := m.findWrite(entry.Key, entry.Version)
		if !isWritten || !reflect.DeepEqual(w.Record, entry.Record) {
			return fmt.Errorf("key %q has a record that was never written: %+v", entry.Key, entry.Record)
		}
		if r >= roleDonor && entry.Version.Less(state.purged) {
			return fmt.Errorf("key %q has version %s, which the purged tombstone %s deleted",
				entry.Key, entry.Version, state.purged)
		}
	}
	var minimum record.Version
	switch r {
	case roleVoter:
		minimum = state.voted
	case roleRebooted:
		minimum = state.checkpointed
	}
	if !entry.GetHighestVersion().Less(minimum) {
		return nil
	}
	if isAbsent && (state.mayBePurged || !state.purged.Less(minimum)) {
		return nil
	}
	return fmt.Errorf("key %q has version %s, below the acknowledged %s", entry.Key, entry.Version, minimum)
}
