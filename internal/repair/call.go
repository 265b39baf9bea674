package repair

import (
	"context"
	"fmt"
	"sync"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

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
