package recovery

import (
	"slices"
	"strings"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// DiskState says what a member's disk proves about the writes that it acknowledged.
type DiskState uint8

// The states of a disk. Only DiskVoting is that of a voter.
const (
	DiskUnreachable DiskState = iota
	DiskVoting                // It holds all of them.
	DiskIntact                // No loss is known, as after a reboot.
	DiskNew                   // It is empty, and no one knows the member to have voted.
	DiskRolledBack            // It is known to be old or emptied.
	DiskStale                 // It may hold records whose tombstones are purged, or that a fork has discarded.
)

// ClassifyDisk returns the state of the disk of member. known is the caller's own
// status, which it must have read before status, or a current disk could look old.
func ClassifyDisk(member int, status, known *replica.StatusReply) DiskState {
	if status == nil || status.Failed {
		return DiskUnreachable
	}
	isOld := status.Checkpoint.Less(known.Checkpoints[member])
	switch {
	// A voter with an old disk was restored with its memory, and has yet to notice.
	case status.Stale, status.DiskEpoch.Less(known.MinEpochs[member]), status.Voting && isOld:
		return DiskStale
	case isDiscarded(member, status, &known.Forks), RevealsUndonePurge(status.GetGossip(), &status.MinEpochs, &known.MinEpochs):
		return DiskStale
	case status.Voting:
		return DiskVoting
	case status.RolledBack, isOld:
		return DiskRolledBack
	case status.DataLost:
		return DiskNew
	}
	return DiskIntact
}

// Member is the last known state of one member. Status is nil if it is unreachable.
type Member struct {
	Status *replica.StatusReply
	Disk   DiskState
}

// View is what member Self knows about all members, itself included.
type View struct {
	cluster.Configuration
	Self  int
	Names []string
	// States is indexed by member.
	States [record.MaxMembers]Member
	// Known has the highest incarnation of each member that Self has observed.
	Known record.Incarnations
	// Vouched is from the last replica.VouchRequest that Self received.
	Vouched record.Incarnations
}

// Select returns the members whose disks have one of states.
func (v *View) Select(states ...DiskState) (members cluster.Set) {
	for member := range v.Members.All() {
		if slices.Contains(states, v.States[member].Disk) {
			members.Add(member)
		}
	}
	return members
}

// MarkStalePeers applies the status of Self to the recovering peers, which may have been
// classified before Self merged the fences of another peer. The order of the reads does not
// matter for them, because only a voter confirms tombstones.
func (v *View) MarkStalePeers() {
	for member := range (v.Select(DiskIntact, DiskNew, DiskRolledBack) & v.GetPeers()).All() {
		if ClassifyDisk(member, v.States[member].Status, v.States[v.Self].Status) == DiskStale {
			v.States[member].Disk = DiskStale
		}
	}
}

// GetPeers returns all members but Self.
func (v *View) GetPeers() cluster.Set { return v.Members &^ cluster.NewSet(v.Self) }

// SelectReachable returns the members that have answered.
func (v *View) SelectReachable() cluster.Set { return v.Members &^ v.Select(DiskUnreachable) }

// SelectVoters returns the voting peers.
func (v *View) SelectVoters() cluster.Set { return v.Select(DiskVoting) & v.GetPeers() }

// hasLostMajority reports whether all members are reachable, and a majority of them
// has lost data. No cover of intact disks can then tell which writes were acknowledged.
func (v *View) hasLostMajority() bool {
	return v.SelectReachable() == v.Members && v.IsMajority(v.Select(DiskRolledBack, DiskStale))
}

// selectVouched returns the members of an operator's assertion that is in force.
func (v *View) selectVouched() (members cluster.Set) {
	for member := range v.Members.All() {
		if v.Vouched[member] == 0 {
			continue
		}
		// A member that has restarted since may have another disk.
		state := v.States[member]
		if state.Disk == DiskUnreachable || state.Disk != DiskVoting && state.Status.Incarnation != v.Vouched[member] {
			return 0
		}
		members.Add(member)
	}
	if !members.Contains(v.Self) {
		return 0
	}
	return members
}

// selectRequiredPeers returns the peers whose disks, in any state, together hold all
// acknowledged writes that are left: all of them, or those that were vouched for.
func (v *View) selectRequiredPeers() cluster.Set {
	if vouched := v.selectVouched(); vouched != 0 {
		return vouched & v.GetPeers()
	}
	return v.GetPeers()
}

// orderPeers returns the peers among members from the one after Self on, so that
// members prefer different donors. Those that are catching up come last.
func (v *View) orderPeers(members cluster.Set) []int {
	var current, behind []int
	for offset := 1; offset < record.MaxMembers; offset++ {
		switch member := (v.Self + offset) % record.MaxMembers; {
		case !members.Contains(member):
		case v.States[member].Status.CatchingUp:
			behind = append(behind, member)
		default:
			current = append(current, member)
		}
	}
	return append(current, behind...)
}

// JoinNames returns the names of members, separated by commas.
func JoinNames(names []string, members cluster.Set) string {
	var selected []string
	for member, name := range names {
		if members.Contains(member) {
			selected = append(selected, name)
		}
	}
	return strings.Join(selected, ", ")
}
