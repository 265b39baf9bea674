package quorum

import (
	"cmp"
	"context"
	"slices"
	"time"

	"plenum/internal/replica"
)

// lookupAllowance extends the hedge delay for each key of a round.
const lookupAllowance = 10 * time.Microsecond

// round answers a batch of queries with one request to each peer that it asks.
// Every query in it began before the request was sent.
type round struct {
	*poll[*replica.QueryReply]
	// queries are those not yet answered.
	queries    []*query
	localFloor uint64
	hedgeDelay time.Duration
	started    time.Time
}

// runRound asks the fastest majority. If that is late or divided, the round
// continues in the background with all members, and frees its dispatcher.
func (c *Coordinator) runRound(queries []*query) {
	c.counters.rounds.Add(1)
	c.counters.queries.Add(uint64(len(queries)))
	request := buildRequest(queries)
	r := &round{
		queries:    queries,
		localFloor: c.cluster.Local.GetHeader().ClockFloor,
		hedgeDelay: c.health.getHedgeDelay() + time.Duration(len(request.Keys))*lookupAllowance,
		started:    time.Now(),
	}
	r.poll = newPoll(c.lifetime, c, c.getPeers(), queryTimeout,
		func(ctx context.Context, target replica.Replica) (*replica.QueryReply, error) {
			return target.Query(ctx, request)
		})
	r.timed = len(queries[0].values) <= maxSharedKeys

	peerCount := c.majority - 1
	if slices.ContainsFunc(queries, func(q *query) bool { return q.localIncarnation == 0 }) {
		peerCount++
	}
	timer := time.NewTimer(r.hedgeDelay)
	defer timer.Stop()
	for r.askFastest(peerCount); r.isOpen(); r.askFastest(peerCount) {
		if !r.receive(timer.C) {
			break
		}
	}
	if r.timed {
		c.health.round.observe(time.Since(r.started), 16)
		for member := range r.pending.all() {
			c.health.stalled[member].Store(true)
		}
	}
	if r.answer(settled); len(r.queries) == 0 {
		r.release()
		return
	}
	if r.pending != 0 {
		c.counters.hedgedRounds.Add(1)
	} else {
		c.counters.widenedRounds.Add(1)
	}
	go r.widen()
}

// widen asks all members. It accepts a winner that needs a write-back only
// after giving the slower members time to show that a majority agrees already.
func (r *round) widen() {
	defer r.release()
	r.askAll()
	r.waitForAnswers(settled, time.After(r.hedgeDelay))
	r.waitForAnswers(decided, time.After(availableTimeout-time.Since(r.started)))
	r.queries = slices.DeleteFunc(r.queries, func(q *query) bool { return q.available && r.finish(q, undecided) })
	r.waitForAnswers(decided, nil)
	r.answer(undecided)
}

// waitForAnswers answers each query as it reaches required, until timer fires.
func (r *round) waitForAnswers(required certainty, timer <-chan time.Time) {
	for r.answer(required); len(r.queries) > 0 && r.isOpen() && r.receive(timer); {
		r.answer(required)
	}
}

func (r *round) answer(required certainty) {
	r.queries = slices.DeleteFunc(r.queries, func(q *query) bool { return r.finish(q, required) })
}

// finish completes q and returns true if all its keys have reached required.
func (r *round) finish(q *query, required certainty) bool {
	c := r.coordinator
	voters := r.voters
	if q.localIncarnation != 0 && q.localIncarnation >= r.incarnations[c.cluster.Self] {
		voters.add(c.cluster.Self)
	}
	if voters.count() < c.majority && required != undecided {
		return false
	}
	var storage [4]tally
	tallies := storage[:0]
	for position := range q.values {
		t := r.countVotes(&q.values[position].Entry, q.indexes[position], voters)
		if position >= q.writeKeyCount && t.certainty < required {
			return false
		}
		tallies = append(tallies, t)
	}

	q.floor = r.localFloor
	for member := range r.voters.all() {
		q.floor = max(q.floor, r.replies[member].ClockFloor)
	}
	for position := range tallies {
		if t := &tallies[position]; position < q.writeKeyCount {
			q.floor = max(q.floor, t.highest.Time)
		} else {
			q.values[position].adopt(t, c.cluster.Self, q.floor)
			q.values[position].hasAllVotes = voters == c.getMembers()
		}
	}
	if voters.count() < c.majority {
		q.err = r.explainFailure(voters.count(), ErrOverloaded)
	}
	q.done.Done()
	return true
}

// countVotes tallies the key at index in the request, whose local entry is local.
func (r *round) countVotes(local *replica.Entry, index int, voters memberSet) tally {
	c := r.coordinator
	var votes votes
	for member := range voters.all() {
		votes[member] = local
		if member == c.cluster.Self {
			continue
		}
		differences := r.replies[member].Differences
		position, found := slices.BinarySearchFunc(differences, index, func(d replica.Difference, index int) int {
			return cmp.Compare(d.Index, index)
		})
		if found {
			votes[member] = &differences[position].Entry
		} else if !local.IsCountable() {
			votes[member] = &replica.Entry{Record: local.Record}
		}
	}
	return votes.count(voters, c.majority)
}
