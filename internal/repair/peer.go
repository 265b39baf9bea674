package repair

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// statusTimeout is how long a peer may take to answer the monitor.
const statusTimeout = 2 * time.Second

// call sends one request to member under Options.CallTimeout, counts its bytes
// and observes the incarnations in the reply.
func call[Q wire.Message, R replica.Reply](
	ctx context.Context, r *Repairer, member int, method func(replica.Replica, context.Context, Q) (R, error), request Q,
) (R, error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.CallTimeout)
	defer cancel()
	reply, err := method(r.cluster.Replicas[member], ctx, request)
	if err != nil {
		return reply, fmt.Errorf("member %s: %w", r.cluster.Names[member], err)
	}
	if member != r.cluster.Self {
		r.local.ObserveIncarnations(&reply.GetReplyHeader().Incarnations)
		size := wire.GetSize(wire.EncodeBuffers(nil, request)) + wire.GetSize(wire.EncodeBuffers(nil, reply))
		r.tracker.update(func(state *trackedState) { state.peers[member].bytesExchanged += int64(size) })
	}
	return reply, nil
}

// callEach runs action for all members at once. The results are indexed by member.
func callEach[R any](members []int, action func(member int) (R, error)) (results [record.MaxMembers]R, errs []error) {
	errs = make([]error, record.MaxMembers)
	var group sync.WaitGroup
	for _, member := range members {
		group.Go(func() { results[member], errs[member] = action(member) })
	}
	group.Wait()
	return results, errs
}

// isSuperseded reports whether member is known to have left that incarnation.
func (r *Repairer) isSuperseded(member int, incarnation uint64) bool {
	return incarnation < r.local.GetHeader().Incarnations[member]
}

// isStale reports whether member's disk may predate a purge. minEpochs must
// have been read before status, or a current disk could look stale.
func isStale(member int, status *replica.StatusReply, minEpochs *record.Epochs) bool {
	return status.Stale || status.IndexRebuilt || status.DiskEpoch.Less(minEpochs[member])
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

// survey is one peer's state of some keys.
type survey struct {
	member int
	peerState
	// entries has one element for each key, without metadata.
	entries []replica.Entry
}

// surveyPeers reads keys from each reachable peer, which first records this
// member's incarnation. It omits peers that fail or whose reply is superseded.
func (r *Repairer) surveyPeers(ctx context.Context, keys []record.KeyVersion) []survey {
	request := &replica.QueryRequest{Keys: make([]record.KeyVersion, len(keys))}
	for index, key := range keys {
		request.Keys[index] = record.KeyVersion{Key: key.Key, Version: record.MaxVersion}
	}
	state := r.tracker.getState()
	members := r.selectPeers(&state, (*peerState).isReachable)
	results, errs := callEach(members, func(member int) (survey, error) {
		donor, err := r.openSession(ctx, member)
		if err != nil {
			return survey{}, err
		}
		reply, err := callDonor(ctx, donor, replica.Replica.Query, request)
		if err != nil {
			return survey{}, err
		}
		result := survey{member: member, peerState: donor.peerState, entries: make([]replica.Entry, len(keys))}
		for _, difference := range reply.Differences {
			result.entries[difference.Index] = difference.Entry
		}
		return result, nil
	})
	var surveys []survey
	for _, member := range members {
		if errs[member] == nil && !r.isSuperseded(member, results[member].status.Incarnation) {
			surveys = append(surveys, results[member])
		}
	}
	return surveys
}

// callVoters sends request to all members. It fails unless each of them answers
// as a voter, under an incarnation that no reply supersedes.
func callVoters[Q wire.Message, R replica.Reply](
	ctx context.Context, r *Repairer, method func(replica.Replica, context.Context, Q) (R, error), request Q,
) ([record.MaxMembers]R, error) {
	replies, errs := callEach(r.getMembers(), func(member int) (R, error) { return call(ctx, r, member, method, request) })
	for member, name := range r.cluster.Names {
		if errs[member] != nil {
			return replies, errs[member]
		}
		if header := replies[member].GetReplyHeader(); !header.Voting || r.isSuperseded(member, header.Incarnation) {
			return replies, fmt.Errorf("member %s: %w", name, replica.ErrNotVoting)
		}
	}
	return replies, nil
}
