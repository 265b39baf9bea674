package repair

import (
	"context"
	"log/slog"

	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// HandshakeCheck implements peer.StatusCheck. A machine that was restored with its memory
// has a matching witness and so votes, but all of its connections are new.
type HandshakeCheck struct {
	Cluster *replica.Cluster
	Logger  *slog.Logger
}

// GetStatus returns this member's status.
func (h HandshakeCheck) GetStatus() *replica.StatusReply {
	status, _ := h.Cluster.Local.GetStatus(context.Background(), &replica.StatusRequest{}) // A store never fails this call.
	return status
}

// CheckStatus supersedes the incarnation of a voter whose disk is older than one that
// this member has seen. Every reply of this member then voids that voter's replies, also
// in the voter's own quorums, and makes it recover.
func (h HandshakeCheck) CheckStatus(member int, status, known *replica.StatusReply) {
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
