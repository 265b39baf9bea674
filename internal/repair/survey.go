package repair

import (
	"context"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// surveyBatchSize is the most keys in one survey of the peers.
const surveyBatchSize = 512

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
