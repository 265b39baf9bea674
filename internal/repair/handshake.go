package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// HandshakeCheck implements peer.StatusCheck. A machine that was restored with its memory
// has a matching witness and so votes, but all of its connections are new.
type HandshakeCheck struct {
	Cluster *members.Cluster
	Local   replica.LocalRecovery
	Logger  *slog.Logger
}

// GetStatus returns this member's status.
func (h *HandshakeCheck) GetStatus() *replica.StatusReply {
	status, _ := h.Cluster.Local.GetStatus(context.Background(), &replica.StatusRequest{}) // A store never fails this call.
	return status
}

// IsExcluded reports whether member and this one must exchange nothing but their statuses.
func (h *HandshakeCheck) IsExcluded(member int) bool { return h.Cluster.Excluded[member].Load() }

// CheckStatus excludes member if it conflicts with this one. It returns an error if member runs a release that would then merge
// this one's status, or if status may predate a change of the history.
func (h *HandshakeCheck) CheckStatus(member int, status, known *replica.StatusReply) error {
	local := h.GetStatus()
	conflict := recovery.FindConflict(h.Cluster.Self, local, member, status)
	if conflict != "" && local.History.ID != known.History.ID {
		return errors.New("the history has changed during the handshake")
	}
	h.Cluster.Excluded[member].Store(conflict != "")
	switch {
	case conflict == "":
		h.supersedeOldVoter(member, status, known)
	case status.ProtocolVersion < replica.Version5:
		return fmt.Errorf("%[1]s runs an earlier release, and conflicts with %[2]s (%[3]s): upgrade %[1]s, and then follow its status",
			h.Cluster.Names[member], h.Cluster.Names[h.Cluster.Self], conflict)
	}
	return nil
}

// supersedeOldVoter supersedes the incarnation of a voter whose disk is older than one that
// this member has seen. Every reply of this member then voids that voter's replies, also
// in the voter's own quorums, and makes it recover.
func (h *HandshakeCheck) supersedeOldVoter(member int, status, known *replica.StatusReply) {
	if !status.Voting || recovery.ClassifyDisk(member, status, known) != recovery.DiskStale {
		return
	}
	var superseding record.Incarnations
	superseding[member] = status.Incarnation + 1
	h.Local.SupersedeIncarnations(&superseding)
	if known.Incarnations[member] <= status.Incarnation {
		h.Logger.Warn("a peer votes with an old copy of its disk, and must recover", "peer", h.Cluster.Names[member],
			"checkpoint", status.Checkpoint, "known_checkpoint", known.Checkpoints[member])
	}
}
