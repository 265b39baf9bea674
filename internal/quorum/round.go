package quorum

import (
	"cmp"
	"context"
	"slices"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/register"
	"plenum/internal/replica"
)

// lookupAllowance extends the hedge delay for each key of a round.
const lookupAllowance = 10 * time.Microsecond

// round answers a batch of queries with one request to each peer that it asks.
// Every query in it began before the request was sent.
type round struct {
	*members.Poll[*replica.QueryReply]
	coordinator *Coordinator
	// queries are those not yet answered.
	queries    []*query
	hedgeDelay time.Duration
	started    time.Time
}

// newRound returns a round that asks candidates with method.
func (c *Coordinator) newRound(
	queries []*query, candidates cluster.Set, timeout time.Duration,
	method func(replica.Replica, context.Context, *replica.QueryRequest) (*replica.QueryReply, error),
) *round {
	c.counters.rounds.Add(1)
	c.counters.queries.Add(uint64(len(queries)))
	request := buildRequest(queries)
	r := &round{
		coordinator: c,
		queries:     queries,
		hedgeDelay:  c.members.GetHedgeDelay() + time.Duration(len(request.Keys))*lookupAllowance,
		started:     time.Now(),
	}
	r.Poll = members.NewPoll(c.members.Lifetime, c.members, candidates, timeout, func(ctx context.Context, target replica.Replica) (*replica.QueryReply, error) {
		return method(target, ctx, request)
	})
	request.Clock = r.LocalHeader.Clock
	return r
}

// runWaitingRound answers q, whose proposals need a commit on some members. It asks
// this member like any other, so that no one disk can hold it up.
func (c *Coordinator) runWaitingRound(q *query) {
	c.counters.waitingRounds.Add(1)
	c.newRound([]*query{q}, c.cluster.GetConfiguration().Members, members.TransferTimeout, replica.Replica.Propose).queryAllMembers()
}

// runRound asks the fastest majority. If that is late or divided, the round
// continues in the background with all members, and frees its dispatcher.
// Either all of queries have a local vote, or none has.
func (c *Coordinator) runRound(queries []*query) {
	isShared, hasLocalVote := queries[0].isShared(), queries[0].localIncarnation != 0
	method, timeout := replica.Replica.Query, members.QueryTimeout
	if !isShared {
		// Tile queries would wait behind it on their lane. On the others, it may wait behind bodies.
		method, timeout = replica.Replica.Propose, members.TransferTimeout
	}
	r := c.newRound(queries, c.cluster.GetConfiguration().Members, timeout, method)
	if !isShared {
		c.members.Pool.Start(r.cancelWithoutMajority)
	}
	r.Timed, r.Unasked = isShared, c.members.GetPeers()
	var localVote cluster.Set
	if hasLocalVote && !c.members.PrefersPeerMajority() {
		localVote.Add(c.cluster.Self)
	}
	isEnough := func(peers cluster.Set) bool { return r.IsMajority(peers | localVote) }
	timer := time.NewTimer(r.hedgeDelay)
	defer timer.Stop()
	// Many queries share the cost of one more peer, with which they need not wait for the slowest one.
	isLarge := len(queries) >= members.EfficientBatchSize
	if isLarge && members.HasSpares(r.Unasked&^c.members.GetUnresponsive(), isEnough, 1) {
		r.AskFastest(isEnough, 1)
	}
	for r.AskFastest(isEnough, 0); r.IsOpen() && !isEnough(r.Voters); r.AskFastest(isEnough, 0) {
		if !r.Receive(timer.C) {
			break
		}
	}
	if r.Timed {
		c.members.ObserveRound(time.Since(r.started))
	}
	isLate := r.Pending != 0 && !isEnough(r.Voters)
	if isLate {
		r.markPendingStalled()
	}
	if isLarge {
		// The next round's requests would otherwise wait in the run queue behind all callers of this one.
		c.members.Pool.Start(func() { r.answerOrWiden(hasLocalVote, isLate) })
	} else {
		r.answerOrWiden(hasLocalVote, isLate)
	}
}

// cancelWithoutMajority ends a round that has lasted members.QueryTimeout as soon as too few members answer heartbeats.
func (r *round) cancelWithoutMajority() {
	for delay := members.QueryTimeout; ; delay = members.MaxHedgeDelay {
		select {
		case <-r.Context.Done():
			return
		case <-time.After(delay):
			if !r.coordinator.IsReady() {
				r.Cancel()
			}
		}
	}
}

// answerOrWiden answers the queries on which the first majority agrees, and asks all members about the others.
func (r *round) answerOrWiden(hasLocalVote, isLate bool) {
	c := r.coordinator
	r.answer(register.Committed)
	if len(r.queries) == 0 {
		r.Release()
		return
	}
	if isLate {
		c.counters.hedgedRounds.Add(1)
	} else {
		c.counters.widenedRounds.Add(1)
	}
	if !hasLocalVote && r.LocalHeader.Voting {
		r.Unasked.Add(c.cluster.Self) // A slow disk may be needed for a majority.
	}
	c.members.Pool.Start(r.queryAllMembers)
}

// queryAllMembers accepts a winner that needs a write-back only after
// giving the slower members time to show that a majority agrees already.
func (r *round) queryAllMembers() {
	defer r.Release()
	r.AskAll()
	r.answer(register.Committed)
	for timer := time.After(r.hedgeDelay); len(r.queries) > 0 && r.ExpectsReply(); r.answer(register.Committed) {
		if !r.Receive(timer) {
			r.markPendingStalled()
			break
		}
	}
	r.waitForAnswers(register.NeedsWriteBack, time.After(availableTimeout-time.Since(r.started)))
	for r.answerAvailable(); len(r.queries) > 0 && r.IsOpen() && r.Receive(nil); r.answerAvailable() {
		r.answer(register.NeedsWriteBack)
	}
	r.answer(register.Undecided)
}

// answerAvailable answers each query in available mode that has the entries of any voter.
func (r *round) answerAvailable() {
	r.queries = slices.DeleteFunc(r.queries, func(q *query) bool {
		return q.available && (r.Voters != 0 || q.localIncarnation != 0) && r.finishQuery(q, register.Undecided)
	})
}

// markPendingStalled marks the members that have missed the hedge delay.
func (r *round) markPendingStalled() {
	if r.Timed {
		r.coordinator.members.MarkStalled(r.Pending)
	}
}

// waitForAnswers answers each query as it reaches required, until timer fires.
func (r *round) waitForAnswers(required register.Certainty, timer <-chan time.Time) {
	for r.answer(required); len(r.queries) > 0 && r.IsOpen() && r.Receive(timer); {
		r.answer(required)
	}
}

func (r *round) answer(required register.Certainty) {
	r.queries = slices.DeleteFunc(r.queries, func(q *query) bool { return r.finishQuery(q, required) })
}

// finishQuery completes q and returns true if all its keys have reached required.
func (r *round) finishQuery(q *query, required register.Certainty) bool {
	c := r.coordinator
	self, isMajority := c.cluster.Self, r.IsMajority
	answered := r.Voters
	hasLocalVote := q.localIncarnation != 0 && q.localIncarnation >= r.Known[self] && r.Accepts(q.localStanding)
	if hasLocalVote {
		answered.Add(self)
	}
	if !isMajority(answered) && required != register.Undecided {
		return false
	}
	voters := r.selectProposalVoters(q, answered)
	if isMajority(answered) && !isMajority(voters) {
		q.err = errDeferred
		q.done.Done()
		return true
	}
	var storage [4]register.Tally
	tallies := slices.Grow(storage[:0], len(q.values))
	for position := range q.values {
		t := r.countEntries(&q.values[position].Entry, q.indexes[position], voters)
		if t.Certainty < required && q.needsRecord(position) {
			return false
		}
		tallies = append(tallies, t)
	}
	clockFloor := r.LocalHeader.ClockFloor
	for member := range r.Voters.All() {
		clockFloor = max(clockFloor, r.Responses[member].ClockFloor)
	}
	for position := range tallies {
		value, t := &q.values[position], &tallies[position]
		if q.needsRecord(position) {
			value.setFromTally(t, hasLocalVote && t.Holders.Contains(self), clockFloor)
			value.hasAllEntries = voters == r.Members
		}
		if position < len(q.proposals) {
			value.highest, value.isWinnerLive = t.Highest, t.Winner != nil && t.Winner.IsLive()
			if t.Winner != nil && !t.Winner.Version.IsZero() {
				value.lastWrite = lastWrite{winnerTime: t.Winner.GetWriteVersion().Time}
			} else {
				value.lastWrite = lastWrite{winnerTime: c.cluster.Local.GetCollectedTime(value.Key), clockFloor: clockFloor}
			}
			value.isBelowFloor = r.isBelowFloor(q, voters, position) || q.proposals[position].Version.Time <= clockFloor
			c.cluster.Local.ObserveClock(max(t.Highest.Time, clockFloor))
		}
	}
	if !isMajority(voters) {
		q.err = r.ExplainFailure(voters, replica.ErrFenced, replica.ErrTooLarge, ErrDiskFull, ErrOverloaded)
	} else if len(q.proposals) > 0 {
		q.values[0].wallTimes = c.members.ComputeWallTimes(voters, &r.Responses)
	}
	q.done.Done()
	return true
}

// selectProposalVoters returns those of answered that have recorded all proposals of q.
func (r *round) selectProposalVoters(q *query, answered cluster.Set) (voters cluster.Set) {
	if len(q.proposals) == 0 {
		return answered
	}
	for member := range answered.All() {
		outcome := q.localOutcome
		if r.Voters.Contains(member) {
			outcome = slices.Max(r.Responses[member].Outcomes[q.firstProposal:][:len(q.proposals)])
		}
		if outcome != replica.ProposalDeferred {
			voters.Add(member)
		}
	}
	return voters
}

// isBelowFloor reports whether any of voters had seen a proposal above that of q at position.
func (r *round) isBelowFloor(q *query, voters cluster.Set, position int) bool {
	for member := range voters.All() {
		outcome := q.localOutcome
		if r.Voters.Contains(member) {
			outcome = r.Responses[member].Outcomes[q.firstProposal+position]
		}
		if outcome == replica.ProposalBelowFloor {
			return true
		}
	}
	return false
}

// countEntries tallies the key at index in the request, whose local entry is local.
func (r *round) countEntries(local *replica.Entry, index int, voters cluster.Set) register.Tally {
	var entries register.Entries
	for member := range voters.All() {
		entries[member] = local
		if !r.Voters.Contains(member) {
			continue // It is this member, which was not sent the request.
		}
		differences := r.Responses[member].Differences
		position, found := slices.BinarySearchFunc(differences, index, func(d replica.Difference, index int) int {
			return cmp.Compare(d.Index, index)
		})
		if found {
			entries[member] = &differences[position].Entry
		} else if !local.IsVote() {
			entries[member] = &replica.Entry{Record: local.Record, Provisional: local.Provisional}
		}
	}
	return entries.Count(voters, r.Configuration)
}
