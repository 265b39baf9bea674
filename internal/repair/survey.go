package repair

import (
	"cmp"
	"context"
	"fmt"

	"plenum/internal/cluster"
	"plenum/internal/pull"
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
	// abandoned has the slow peers for which the survey did not wait.
	abandoned cluster.Set
}

// queryPeerEntries is surveyPeers, without slow peers if the others are a cover of voters.
func (r *Repairer) queryPeerEntries(ctx context.Context, keys []record.KeyVersion) (*survey, error) {
	view := r.getTrackedView()
	result, err := r.surveyPeers(ctx, keys, func(succeeded cluster.Set) bool { return view.IsCover(succeeded & view.SelectVoters()) })
	if err != nil || result.IsCover(result.SelectVoters()) || !r.mayLearnMore(result) {
		return result, err
	}
	return r.queryAllPeerEntries(ctx, keys)
}

// queryAllPeerEntries is surveyPeers, with all peers that are not known to hang.
func (r *Repairer) queryAllPeerEntries(ctx context.Context, keys []record.KeyVersion) (*survey, error) {
	result, err := r.surveyPeers(ctx, keys, func(cluster.Set) bool { return false })
	result.abandoned = 0
	return result, err
}

// mayLearnMore reports whether queryAllPeerEntries would wait for a peer that s lacks.
func (r *Repairer) mayLearnMore(s *survey) bool { return s.abandoned&^r.puller.SelectHungPeers() != 0 }

// surveyPeers reads keys from each reachable peer, which first records this
// member's incarnation. This member then takes over the peer's fences: if it removes a
// record because a peer has purged the key, it must refuse what that peer refuses.
func (r *Repairer) surveyPeers(ctx context.Context, keys []record.KeyVersion, isEnough func(cluster.Set) bool) (*survey, error) {
	members, number := cluster.NewSet(r.puller.SelectPeers(pull.Peer.IsReachable)...), r.cluster.GetLatestMembership().Number
	var replies [record.MaxMembers]*replica.QueryReply
	peers, errs, abandoned := pull.CallUntilEnough(ctx, r.puller, members, isEnough, func(ctx context.Context, member int) (pull.Peer, error) {
		donor, err := r.puller.OpenSession(ctx, member)
		if err != nil {
			return pull.Peer{}, err
		}
		if donor.Status.Standing.Number != number {
			return pull.Peer{}, pull.ErrDonorChanged
		}
		if replies[member], err = donor.QueryEntries(ctx, record.GetKeys(keys)...); err != nil {
			return pull.Peer{}, err
		}
		return r.mergeFences(ctx, donor)
	})
	result := &survey{View: r.newView(), entries: make([]recovery.Entries, len(keys)), abandoned: abandoned}
	for member := range members.All() {
		if errs[member] != nil || r.isSuperseded(member, peers[member].Status.Incarnation) {
			continue
		}
		result.States[member] = recovery.Member(peers[member])
		for index := range keys {
			result.entries[index][member] = &replica.Entry{}
		}
		for _, difference := range replies[member].Differences {
			result.entries[difference.Index][member] = &difference.Entry
		}
	}
	err := r.refreshView(ctx, result.View)
	if result.Number != number {
		// The entries may be from before a transfer.
		err = cmp.Or(err, fmt.Errorf("the members have changed: %w", pull.ErrDonorChanged))
	}
	return result, err
}
