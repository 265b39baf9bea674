package repair

import (
	"context"
	"fmt"
	"strings"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// statusTimeout is how long a peer may take to answer the monitor.
const statusTimeout = 2 * time.Second

// isSuperseded reports whether member is known to have left that incarnation.
func (r *Repairer) isSuperseded(member int, incarnation uint64) bool {
	return incarnation < r.local.GetHeader().Incarnations[member]
}

// isStale reports whether member's disk may predate a purge. minEpochs must
// have been read before status, or a current disk could look stale.
func isStale(member int, status *replica.StatusReply, minEpochs *record.Epochs) bool {
	return status.Stale || status.DiskEpoch.Less(minEpochs[member])
}

// readPeerState returns the status and staleness of member. If recordVector is
// set, the member first records this member's incarnation vector durably.
func (r *Repairer) readPeerState(ctx context.Context, member int, recordVector bool) (peerState, error) {
	local, err := r.getLocalStatus(ctx)
	if err != nil {
		return peerState{}, err
	}
	request := &replica.StatusRequest{OmitReport: true}
	if recordVector {
		request.Record = &local.Incarnations
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.CallTimeout)
	defer cancel()
	status, err := r.cluster.Replicas[member].GetStatus(ctx, request)
	if err == nil && status.Failed {
		err = replica.ErrFailed
	}
	if err != nil {
		return peerState{}, fmt.Errorf("status of member %s: %w", r.cluster.Names[member], err)
	}
	r.local.ObserveIncarnations(&status.Incarnations)
	return peerState{status: status, stale: isStale(member, status, &local.MinEpochs)}, nil
}

// monitorPeer keeps the tracked status of member current. That status selects
// donors and explains delays; a decision to vote or to remove reads its own.
func (r *Repairer) monitorPeer(ctx context.Context, member int) {
	for {
		generation := r.tracker.getState().generation
		statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
		peer, err := r.readPeerState(statusContext, member, !r.isVoting())
		cancel()
		if err == nil {
			r.checkOwnEpoch(ctx, member, peer.status)
		}
		r.tracker.update(func(state *trackedState) {
			tracked := &state.peers[member]
			if state.generation == generation {
				tracked.status, tracked.stale = peer.status, peer.stale
			}
			if !peer.isVoter() || peer.status.CatchingUp {
				tracked.markBehind(r.options.Now())
			}
		})
		interval := r.options.RecoveryInterval
		if r.isVoting() {
			interval = r.options.StatusInterval
		}
		if sleep(ctx, interval) != nil {
			return
		}
	}
}

// checkOwnEpoch stops voting if a peer has purged tombstones under an epoch that
// this disk never had, which happens when the witness is restored with the disk.
func (r *Repairer) checkOwnEpoch(ctx context.Context, member int, status *replica.StatusReply) {
	header, minimum := r.local.GetHeader(), status.MinEpochs[r.cluster.Self]
	if header.Voting && header.DiskEpoch.Less(minimum) {
		reason := fmt.Sprintf("disk epoch %s is below the minimum %s of member %s", header.DiskEpoch, minimum, r.cluster.Names[member])
		r.logFailure(ctx, "cannot stop voting", r.local.StopVoting(reason))
	}
}

// selectPeers returns the peers whose tracked state satisfies condition.
func (r *Repairer) selectPeers(state *trackedState, condition func(*peerState) bool) []int {
	var members []int
	for _, member := range r.peers {
		if condition(&state.peers[member]) {
			members = append(members, member)
		}
	}
	return members
}

func (p *peerState) isReachable() bool   { return p.status != nil }
func (p *peerState) isUnreachable() bool { return p.status == nil }

func (p *peerState) hasLostData() bool { return p.status != nil && (p.status.DataLost || p.stale) }

// isDonor reports whether the peer votes and is not itself far behind.
func (p *peerState) isDonor() bool { return p.isVoter() && !p.status.CatchingUp }

func (r *Repairer) joinNames(members []int) string {
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = r.cluster.Names[member]
	}
	return strings.Join(names, ", ")
}
