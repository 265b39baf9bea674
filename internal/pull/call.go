package pull

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// Once enough members have answered, the others get stragglerTimeout. Those whose last call has timed out get hungPeerTimeout in any case.
const stragglerTimeout, hungPeerTimeout = time.Second, 100 * time.Millisecond

// Call sends one request to member under Options.CallTimeout, counts its bytes
// and observes the incarnations in the reply.
func Call[Q wire.Message, R replica.Reply](
	ctx context.Context, puller *Puller, member int, method func(replica.Replica, context.Context, Q) (R, error), request Q,
) (R, error) {
	started, byteCount := time.Now(), 0
	defer func() { puller.observeCall(member, started, byteCount) }()
	ctx, cancel := context.WithTimeout(ctx, puller.options.CallTimeout)
	defer cancel()
	reply, err := method(puller.cluster.Replicas[member], ctx, request)
	if err != nil {
		return reply, fmt.Errorf("member %s: %w", puller.cluster.GetName(member), err)
	}
	if member != puller.cluster.Self {
		puller.target.ObserveIncarnations(&reply.GetReplyHeader().Incarnations)
		byteCount = wire.MeasureEncoding(request) + wire.MeasureEncoding(reply)
	}
	return reply, nil
}

// CallEach runs action for all members at once. The results are indexed by member.
func CallEach[R any](members []int, action func(member int) (R, error)) (results [record.MaxMembers]R, errs []error) {
	errs = make([]error, record.MaxMembers)
	var group sync.WaitGroup
	for _, member := range members {
		group.Go(func() { results[member], errs[member] = action(member) })
	}
	group.Wait()
	return results, errs
}

// CallUntilEnough is CallEach, but cancels the calls that are not worth their wait. Once the members that have
// succeeded satisfy isEnough, it does not wait for slow peers. abandoned has the members whose calls it has canceled.
// If isEnough is nil, it waits for all.
func CallUntilEnough[R any](
	ctx context.Context, puller *Puller, members cluster.Set, isEnough func(succeeded cluster.Set) bool,
	action func(ctx context.Context, member int) (R, error),
) (results [record.MaxMembers]R, errs [record.MaxMembers]error, abandoned cluster.Set) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan int)
	for member := range members.All() {
		go func() {
			results[member], errs[member] = action(ctx, member)
			finished <- member
		}()
	}
	slow, hung := puller.SelectSlowPeers(), puller.SelectHungPeers()
	var succeeded cluster.Set
	for pending := members; pending != 0; {
		var timeout <-chan time.Time
		switch hasEnough := isEnough != nil && isEnough(succeeded); {
		case abandoned != 0 || isEnough == nil:
		case hasEnough && pending&^(slow|hung) == 0:
			timeout = time.After(0)
		case pending&^hung == 0:
			timeout = time.After(hungPeerTimeout)
		case hasEnough:
			timeout = time.After(stragglerTimeout)
		}
		select {
		case member := <-finished:
			if pending.Remove(member); errs[member] == nil {
				succeeded.Add(member)
			}
		case <-timeout:
			abandoned = pending
			cancel()
		}
	}
	return results, errs, abandoned &^ succeeded
}

// callVoters sends request to members, as CallUntilEnough does.
// voters have answered as voters, under
// incarnations that no reply supersedes, and err explains the first of the others.
func callVoters[Q wire.Message, R replica.Reply](
	ctx context.Context, puller *Puller, members cluster.Set, isEnough func(cluster.Set) bool,
	method func(replica.Replica, context.Context, Q) (R, error), request Q,
) (replies [record.MaxMembers]R, voters cluster.Set, err error) {
	configuration := puller.cluster.GetConfiguration()
	replies, errs, _ := CallUntilEnough(ctx, puller, members, isEnough, func(ctx context.Context, member int) (R, error) {
		return Call(ctx, puller, member, method, request)
	})
	var valid cluster.Replies
	for member := range members.All() {
		if errs[member] == nil && replies[member].GetReplyHeader().CountsIn(configuration) {
			valid.AddVoter(member, replies[member].GetReplyHeader().Incarnation)
		}
	}
	valid.Observe(new(puller.target.GetHeader().Incarnations))
	if failed := members &^ valid.Voters; failed != 0 {
		member := failed.First()
		err = cmp.Or(errs[member], fmt.Errorf("member %s: %w", puller.cluster.GetName(member), replica.ErrNotVoting))
	}
	return replies, valid.Voters, err
}

// CallAllMembers fails unless each member of configuration answers request as a voter, and has exactly that configuration.
func CallAllMembers[Q wire.Message, R replica.Reply](
	ctx context.Context, puller *Puller, configuration cluster.Configuration, method func(replica.Replica, context.Context, Q) (R, error), request Q,
) ([record.MaxMembers]R, error) {
	replies, _, err := callVoters(ctx, puller, configuration.Members, nil, method, request)
	for member := range configuration.Members.All() {
		if err == nil && replies[member].GetReplyHeader().Standing.Number != configuration.Number {
			err = fmt.Errorf("member %s has another configuration, because the members are changing", puller.cluster.GetName(member))
		}
	}
	return replies, err
}
