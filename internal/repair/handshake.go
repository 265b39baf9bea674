package repair

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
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

	mutex sync.Mutex
	// ancestries has each peer's from its last handshake, unless that found a conflict.
	ancestries  [record.MaxMembers]*replica.Ancestry
	suspensions [record.MaxMembers]atomic.Pointer[suspension]
}

// suspensionTimeout exceeds the time in which the monitor polls every peer once.
const suspensionTimeout = 5 * time.Second

// suspension excludes a peer that conflicts only with other peers, until the monitor has excluded those or the deadline has passed.
type suspension struct {
	opponents cluster.Set
	deadline  time.Time
}

// GetStatus returns this member's status.
func (h *HandshakeCheck) GetStatus() *replica.StatusReply {
	status, _ := h.Cluster.Local.GetStatus(context.Background(), &replica.StatusRequest{}) // A store never fails this call.
	return status
}

// ObserveStatus lets this member reach the members that a peer knows.
func (h *HandshakeCheck) ObserveStatus(member int, status *replica.StatusReply) {
	h.Cluster.ObserveStatus(member, status, recovery.FindConflict(h.Cluster.Self, h.GetStatus(), member, status) != "")
}

// IsExcluded reports whether member and this one must exchange nothing but their statuses.
func (h *HandshakeCheck) IsExcluded(member int) bool {
	if suspended := h.suspensions[member].Load(); suspended != nil && time.Now().Before(suspended.deadline) {
		for opponent := range suspended.opponents.All() {
			if !h.Cluster.Excluded[opponent].Load() {
				return true
			}
		}
	}
	return h.Cluster.Excluded[member].Load() || !h.Cluster.IsPeer(member)
}

// compareWithPeers suspends member if ancestry, which may be nil, conflicts with that of another peer. A disk that is empty or from
// before a fork fits both sides, and its quorums would otherwise mix them. isEmpty is as in recovery.FindMutualConflicts.
func (h *HandshakeCheck) compareWithPeers(member int, ancestry *replica.Ancestry, isEmpty bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ancestries[member] = nil
	var opponents cluster.Set
	for peer, other := range h.ancestries {
		if ancestry != nil && other != nil && h.Cluster.IsPeer(peer) && (isEmpty || other.History.ID == ancestry.History.ID) && recovery.FindAncestryConflict(*ancestry, *other) != "" {
			opponents.Add(peer)
		}
	}
	h.ancestries[member] = ancestry
	if opponents == 0 {
		h.suspensions[member].Store(nil)
	} else {
		h.suspensions[member].Store(&suspension{opponents, time.Now().Add(suspensionTimeout)})
	}
}

// CheckStatus excludes member if it conflicts with this one. It returns an error if member runs a release that would then merge
// this one's status, or if status may predate a change of the history.
func (h *HandshakeCheck) CheckStatus(member int, status, known *replica.StatusReply) error {
	local := h.GetStatus()
	conflict := recovery.FindConflict(h.Cluster.Self, local, member, status)
	if conflict != "" && local.History.ID != known.History.ID {
		return errors.New("the history has changed during the handshake")
	}
	var ancestry *replica.Ancestry
	if conflict == "" {
		ancestry = new(status.Ancestry)
	}
	h.compareWithPeers(member, ancestry, local.IsEmpty())
	h.Cluster.Excluded[member].Store(conflict != "")
	switch {
	case conflict == "":
		h.supersedeOldVoter(member, status, known)
	case status.ProtocolVersion < replica.Version5:
		return fmt.Errorf("%[1]s runs an earlier release, and conflicts with %[2]s (%[3]s): upgrade %[1]s, and then follow its status",
			h.Cluster.GetName(member), h.Cluster.GetName(h.Cluster.Self), conflict)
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
		h.Logger.Warn("a peer votes with an old copy of its disk, and must recover", "peer", h.Cluster.GetName(member),
			"checkpoint", status.Checkpoint, "known_checkpoint", known.Checkpoints[member])
	}
}
