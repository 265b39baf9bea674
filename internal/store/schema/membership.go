package schema

import (
	"plenum/internal/record"
	"plenum/internal/replica"
)

// MergeGossip is that of recovery.State. It also fences the operations of removed members, and makes the first disk of an added one stale.
func (m *MemberState) MergeGossip(self int, other *replica.Gossip, isVoting bool) error {
	err := m.State.MergeGossip(self, other, isVoting)
	if membership := m.Gossip.Membership; membership != nil {
		for member := range membership.Slots {
			m.MinEpochs[member] = m.MinEpochs[member].Max(record.Epoch{Incarnation: membership.Slots[member].MinIncarnation})
		}
	}
	return err
}

// NoteEarlierPurge precedes the merge of minEpochs by member self. A purge from before that member was added has not raised its
// minimum epoch, yet it may have stored a delayed write that the purge fences. Until it has voted, each such fence makes its disk stale.
func (m *MemberState) NoteEarlierPurge(self int, minEpochs *record.Epochs) {
	membership := m.Gossip.Membership
	if membership == nil || membership.Slots[self].MinIncarnation == 0 ||
		m.DiskEpoch.Max(m.MinEpochs[self]).Incarnation > membership.Slots[self].MinIncarnation {
		return
	}
	for member, epoch := range minEpochs {
		if m.MinEpochs[member].Less(epoch) && epoch.Incarnation > membership.Slots[member].MinIncarnation {
			m.MinEpochs[self].Counter++
			return
		}
	}
}
