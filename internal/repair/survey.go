package repair

import (
	"context"

	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// surveyBatchSize is the most keys in one survey of the peers.
const surveyBatchSize = 512

// survey is the peers' state of some keys.
type survey struct {
	// View has the statuses from after the entries were read. Peers that failed, or
	// whose replies are superseded, are unreachable in it.
	*recovery.View
	// entries has one element for each key, without metadata.
	entries []recovery.Entries
}

// queryPeerEntries reads keys from each reachable peer, which first records this
// member's incarnation. This member then takes over the peer's fences: if it removes a
// record because a peer has purged the key, it must refuse what that peer refuses.
func (r *Repairer) queryPeerEntries(ctx context.Context, keys []record.KeyVersion) (*survey, error) {
	state := r.tracker.getState()
	members := r.selectPeers(&state, (*peerState).isReachable)
	var replies [record.MaxMembers]*replica.QueryReply
	peers, errs := callEach(members, func(member int) (peerState, error) {
		donor, err := r.openSession(ctx, member)
		if err != nil {
			return peerState{}, err
		}
		if replies[member], err = donor.queryEntries(ctx, record.GetKeys(keys)...); err != nil {
			return peerState{}, err
		}
		return donor.mergeFences(ctx)
	})
	result := &survey{View: r.newView(), entries: make([]recovery.Entries, len(keys))}
	for _, member := range members {
		if errs[member] != nil || r.isSuperseded(member, peers[member].status.Incarnation) {
			continue
		}
		result.States[member] = peers[member].getMember()
		for index := range keys {
			result.entries[index][member] = &replica.Entry{}
		}
		for _, difference := range replies[member].Differences {
			result.entries[difference.Index][member] = &difference.Entry
		}
	}
	return result, r.refreshView(ctx, result.View)
}
