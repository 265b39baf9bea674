package repair

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// discardedDiskRemedy asks for a reboot, because the checkpoints in that host's witness would make the current disks look old.
// It has no quotation marks, because the status redacts quoted text for callers without the admin token.
const discardedDiskRemedy = "erase the disk that was restored from a backup of the discarded history, and reboot its host " +
	"(it can be either one, so first follow docs/operations.md#disks-from-different-histories)"

// HandshakeCheck implements peer.StatusCheck. A machine that was restored with its memory
// has a matching witness and so votes, but all of its connections are new.
type HandshakeCheck struct {
	Cluster *members.Cluster
	Local   replica.LocalRecovery
	Logger  *slog.Logger

	mutex sync.Mutex
	// diverged has the members whose last handshake satisfied recovery.HasDivergedAhead.
	// undiverged has the others that have ever voted with their disks.
	diverged, undiverged cluster.Set
}

// GetStatus returns this member's status.
func (h *HandshakeCheck) GetStatus() *replica.StatusReply {
	status, _ := h.Cluster.Local.GetStatus(context.Background(), &replica.StatusRequest{}) // A store never fails this call.
	return status
}

// CheckStatus returns an error if member and this one must exchange no request, because their disks are from different histories.
func (h *HandshakeCheck) CheckStatus(member int, status, known *replica.StatusReply) error {
	name, ownName := h.Cluster.Names[member], h.Cluster.Names[h.Cluster.Self]
	if h.isOutvoted(member, status, known) {
		return fmt.Errorf("the disks of %s and %s are from different histories of the cluster; %s", name, ownName, discardedDiskRemedy)
	}
	if recovery.HasUndoneUpgrade(member, status, known) {
		return fmt.Errorf("%[1]s votes under an earlier release, although the disk of %[2]s has recorded its upgrade; "+
			"if %[1]s was resumed from a snapshot, run `plenum recover` on it, and otherwise %[3]s", name, ownName, discardedDiskRemedy)
	}
	if minEpochs, found := recovery.FindOverrulingFences(member, status, known); found {
		if err := h.Local.MergeFences(&minEpochs, status.ClockFloor); err != nil {
			return fmt.Errorf("store the minimum epochs of %s: %w", name, err)
		}
	}
	h.supersedeOldVoters(member, status, known)
	return nil
}

// isOutvoted reports whether member is from another history that must not overrule this member's, whatever the clocks said.
// That history is accepted if it has a voter, or so many members that no majority is left for this one.
// An empty disk has only copied its history from a peer, so it also accepts the one that more disks have.
func (h *HandshakeCheck) isOutvoted(member int, status, known *replica.StatusReply) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.diverged.Remove(member)
	h.undiverged.Remove(member)
	if !recovery.HasDivergedAhead(member, status, known) {
		if status.Checkpoint != (record.Epoch{}) {
			h.undiverged.Add(member)
		}
		return false
	}
	h.diverged.Add(member)
	if known.Checkpoint == (record.Epoch{}) && h.diverged.Count() > h.undiverged.Count() {
		return false
	}
	return !status.Voting && !h.Cluster.GetConfiguration().IsCover(h.diverged)
}

// supersedeOldVoters supersedes the incarnation of a voter whose disk is older than one that
// this member has seen. Every reply of this member then voids that voter's replies, also
// in the voter's own quorums, and makes it recover.
func (h *HandshakeCheck) supersedeOldVoters(member int, status, known *replica.StatusReply) {
	known = recovery.PredictFences(h.Cluster.Self, known, status)
	// Otherwise member could write back what it reads from a vouched peer that has yet to connect to this member.
	var superseding record.Incarnations
	for vouched := range recovery.SelectVouchedStale(status, &known.MinEpochs, h.Cluster.GetConfiguration().Members).All() {
		superseding[vouched] = status.Incarnations[vouched] + 1
	}
	h.Cluster.Local.ObserveIncarnations(&superseding)
	if !status.Voting || recovery.ClassifyDisk(member, status, known) != recovery.DiskStale {
		return
	}
	superseding[member] = status.Incarnation + 1
	h.Cluster.Local.ObserveIncarnations(&superseding)
	if known.Incarnations[member] <= status.Incarnation {
		h.Logger.Warn("a peer votes with an old copy of its disk, and must recover", "peer", h.Cluster.Names[member],
			"checkpoint", status.Checkpoint, "known_checkpoint", known.Checkpoints[member])
	}
}
