package repair

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"plenum/internal/cluster"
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
		size := wire.MeasureEncoding(request) + wire.MeasureEncoding(reply)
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

// callVoters sends request to members. voters have answered as voters, under
// incarnations that no reply supersedes, and err explains the first of the others.
func callVoters[Q wire.Message, R replica.Reply](
	ctx context.Context, r *Repairer, members cluster.Set,
	method func(replica.Replica, context.Context, Q) (R, error), request Q,
) (replies [record.MaxMembers]R, voters cluster.Set, err error) {
	replies, errs := callEach(slices.Collect(members.All()), func(member int) (R, error) {
		return call(ctx, r, member, method, request)
	})
	var valid cluster.Replies
	for member := range members.All() {
		if errs[member] == nil && replies[member].GetReplyHeader().Voting {
			valid.AddVoter(member, replies[member].GetReplyHeader().Incarnation)
		}
	}
	valid.Observe(new(r.local.GetHeader().Incarnations))
	if failed := members &^ valid.Voters; failed != 0 {
		member := failed.First()
		err = cmp.Or(errs[member], fmt.Errorf("member %s: %w", r.cluster.Names[member], replica.ErrNotVoting))
	}
	return replies, valid.Voters, err
}

// callAllMembers fails unless each member answers request as a voter.
func callAllMembers[Q wire.Message, R replica.Reply](
	ctx context.Context, r *Repairer, method func(replica.Replica, context.Context, Q) (R, error), request Q,
) ([record.MaxMembers]R, error) {
	replies, _, err := callVoters(ctx, r, r.cluster.GetConfiguration().Members, method, request)
	return replies, err
}
