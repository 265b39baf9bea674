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

// The states of a disk. Only a voter has DiskVoting.
const (
	DiskUnreachable DiskState = iota
	DiskVoting                // It holds all of them.
	DiskIntact                // No loss is known, as after a reboot.
	DiskNew                   // It is empty, and no one knows the member to have voted.
	DiskRolledBack            // It is known to be old or emptied.
	DiskStale                 // It may hold records whose tombstones are purged, or that are from another history.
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
	case status.Voting && (known.Membership == nil || status.Standing.Transferred >= known.Membership.RequiredTransfer):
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
	// Configuration.Members has the voters and Self.
	cluster.Configuration
	// Passive has the members that are no voters.
	Passive cluster.Set
	Self    int
	// IsRemoved means that Self is no member.
	IsRemoved bool
	Names     []string
	// States is indexed by member. An excluded peer is unreachable in it.
	States [record.MaxMembers]Member
	// Excluded has the peers that conflicted with Self, or with its other peers, when they last answered.
	Excluded [record.MaxMembers]Exclusion
	// Known has the highest incarnation of each member that Self has observed.
	Known record.Incarnations
	// Vouched is from the last replica.VouchRequest that Self received.
	Vouched replica.Assertion
	// MaxUnseenRollbacks is the number of rebooted members in a resume quorum that may have unrecognized old disks.
	MaxUnseenRollbacks int
}

// Exclusion is a conflict, with the last status of the peer. The zero value is none.
type Exclusion struct {
	Conflict Conflict
	Status   *replica.StatusReply
}

// SelectConflicting returns the excluded peers, also if they have since become unreachable.
func (v *View) SelectConflicting() (members cluster.Set) {
	for member := range v.Members.All() {
		if v.Excluded[member].Conflict != "" {
			members.Add(member)
		}
	}
	return members
}

// SelectConflictingVoters returns those of SelectConflicting that voted.
func (v *View) SelectConflictingVoters() (members cluster.Set) {
	for member := range v.SelectConflicting().All() {
		if v.Excluded[member].Status.Voting {
			members.Add(member)
		}
	}
	return members
}

// SelectOutdated returns the reachable members that run a release before replica.Version5.
func (v *View) SelectOutdated() (members cluster.Set) {
	for member := range v.SelectReachable().All() {
		if v.States[member].Status.ProtocolVersion < replica.Version5 {
			members.Add(member)
		}
	}
	return members
}

// HasGossipQuorum reports whether the reachable members suffice to resume service. Without that, gossip and records pass
// only between voters. A disk that is compatible with two histories would otherwise adopt the one that it meets first, and relay it.
func (v *View) HasGossipQuorum() bool {
	reachable := v.SelectReachable()
	if FindOwnConflict(v.Self, v.States[v.Self].Status) != "" || v.SelectPeersWithRollbackProof() != 0 || v.IsRemoved || v.GetVoters() == 0 {
		return false
	}
	// The sides of a fork share a history ID, so a joining disk could meet a resume quorum of the side that it is to leave.
	return v.IsCover(v.Select(DiskVoting)) || reachable == v.Members || v.hasResumeQuorum() && !v.States[v.Self].Status.Joining ||
		v.Vouched.Members.Contains(v.Self) && v.Vouched.Members&^reachable == 0
}

// SelectGossipPeers returns the peers with which Self may exchange gossip.
func (v *View) SelectGossipPeers() cluster.Set {
	switch {
	case v.HasGossipQuorum():
		return v.SelectReachable() & v.GetPeers()
	case v.States[v.Self].Disk == DiskVoting:
		return v.SelectVoters()
	}
	return 0
}

// SetSelf sets the state of Self, which has status.
func (v *View) SetSelf(status *replica.StatusReply) {
	v.States[v.Self] = Member{Status: status, Disk: ClassifyDisk(v.Self, status, status)}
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

// SelectLost returns the members that are known to have lost data. A joining disk has not, unless its member has voted in this history.
func (v *View) SelectLost() cluster.Set {
	lost := v.Select(DiskRolledBack, DiskStale) & v.GetVoters()
	for member := range lost.All() {
		if v.States[member].Status.Joining && v.States[v.Self].Status.Checkpoints[member] == (record.Epoch{}) {
			lost.Remove(member)
		}
	}
	return lost
}

// isLoss reports whether acknowledged writes may be gone, if all members are present, lost have lost data, and intact have not.
// The remaining members have never voted. The data with which a history began may be on a single disk.
func (v *View) isLoss(lost, intact cluster.Set) bool {
	return v.IsAnyMajority(lost) || lost != 0 && intact == 0
}

// hasLostMajority reports whether all members are reachable, and isLoss holds.
// No cover of intact disks can then tell which writes were acknowledged.
func (v *View) hasLostMajority() bool {
	return v.SelectReachable() == v.Members && v.isLoss(v.SelectLost(), v.Select(DiskVoting, DiskIntact))
}

// isLossAccepted reports whether an assertion with replica.Assertion.AcceptsLoss is in force.
func (v *View) isLossAccepted() bool { return v.Vouched.AcceptsLoss && v.selectVouched() == v.Members }

// HasKnownLoss reports whether acknowledged writes may be gone, whatever the unreachable members hold.
func (v *View) HasKnownLoss() bool { return v.IsAnyMajority(v.SelectLost()) || v.hasLostMajority() }

// selectVouched returns the members of an operator's assertion that is in force.
func (v *View) selectVouched() cluster.Set {
	for member := range v.Vouched.Members.All() {
		// A member that has restarted since may have another disk.
		state, incarnation := v.States[member], v.Vouched.Incarnations[member]
		if state.Disk == DiskUnreachable || state.Disk != DiskVoting && (incarnation == 0 || state.Status.Incarnation != incarnation) {
			return 0
		}
	}
	if !v.Vouched.Members.Contains(v.Self) {
		return 0
	}
	return v.Vouched.Members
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
