package quorum

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
)

// poll sends one request to several members and decides whose replies count.
//
// A reply counts if its sender votes and no reply in the poll knows a higher
// incarnation of that sender. A member that answered, lost its disk and
// recovered while the poll ran is thus not counted for what it has forgotten.
//
// Only one goroutine uses a poll at a time.
type poll[R replica.Reply] struct {
	coordinator *Coordinator
	call        func(ctx context.Context, target replica.Replica) (R, error)
	ctx         context.Context
	cancel      context.CancelFunc
	// references counts the owner and the calls in flight.
	references atomic.Int32
	results    chan result[R]
	// timed makes the calls update the latency estimates.
	timed bool

	// unasked holds the members that the poll may still ask.
	unasked, pending, voters, repeated memberSet
	replies                            [record.MaxMembers]R
	errors                             [record.MaxMembers]error
	incarnations                       record.Incarnations
}

type result[R any] struct {
	member int
	reply  R
	err    error
}

// newPoll returns a poll of candidates that has asked no one yet. End it with
// cancel, which stops the calls in flight, or release, which lets them finish.
func newPoll[R replica.Reply](
	ctx context.Context, c *Coordinator, candidates memberSet, timeout time.Duration,
	call func(ctx context.Context, target replica.Replica) (R, error),
) *poll[R] {
	p := &poll[R]{
		coordinator:  c,
		call:         call,
		results:      make(chan result[R], candidates.count()),
		unasked:      candidates,
		incarnations: c.cluster.Local.GetHeader().Incarnations,
	}
	p.ctx, p.cancel = context.WithTimeout(ctx, timeout)
	p.references.Store(1)
	return p
}

func (p *poll[R]) release() {
	if p.references.Add(-1) == 0 {
		p.cancel()
	}
}

func (p *poll[R]) ask(member int) {
	p.unasked.remove(member)
	p.pending.add(member)
	p.references.Add(1)
	go func() {
		defer p.release()
		recycle.GrowStack()
		started := time.Now()
		reply, err := p.call(p.ctx, p.coordinator.cluster.Replicas[member])
		if p.timed && err == nil {
			p.coordinator.health.observeReply(member, started, 8)
		}
		p.results <- result[R]{member, reply, err}
	}()
}

// askFastest asks further members until voterCount have answered or may yet.
func (p *poll[R]) askFastest(voterCount int) {
	for p.unasked != 0 && (p.voters|p.pending).count() < voterCount {
		p.ask(p.coordinator.selectFastest(p.unasked))
	}
}

func (p *poll[R]) askAll() { p.askFastest(record.MaxMembers) }

// isOpen reports whether another reply can arrive.
func (p *poll[R]) isOpen() bool { return p.pending != 0 && p.ctx.Err() == nil }

// receive takes one reply. It returns false if timer or the timeout comes first.
func (p *poll[R]) receive(timer <-chan time.Time) bool {
	select {
	case received := <-p.results:
		p.accept(received.member, received.reply, received.err)
		return true
	case <-timer:
	case <-p.ctx.Done():
	}
	return false
}

// accept records a member's reply and discards the replies that it supersedes.
func (p *poll[R]) accept(member int, reply R, err error) {
	c := p.coordinator
	p.pending.remove(member)
	if p.errors[member] = err; err != nil {
		if errors.Is(err, replica.ErrUnreachable) {
			c.health.voting[member].Store(false)
		}
		return
	}
	header := reply.GetReplyHeader()
	p.replies[member] = reply
	if header.Voting {
		p.voters.add(member)
	} else {
		p.errors[member] = replica.ErrNotVoting
		c.health.voting[member].Store(false)
	}
	if header.Incarnations != p.incarnations {
		p.incarnations.Merge(&header.Incarnations)
		c.cluster.Local.ObserveIncarnations(&header.Incarnations)
	}
	for voter := range p.voters.all() {
		if p.replies[voter].GetReplyHeader().Incarnation >= p.incarnations[voter] {
			continue
		}
		p.voters.remove(voter)
		p.errors[voter] = replica.ErrNotVoting
		if !p.repeated.contains(voter) {
			p.repeated.add(voter)
			p.ask(voter)
		}
	}
}

// collect waits for voterCount voters, and asks one more member whenever
// hedgeDelay passes without a reply. It reports whether it got them.
func (p *poll[R]) collect(voterCount int, hedgeDelay time.Duration) bool {
	for askedCount := voterCount; p.voters.count() < voterCount; {
		if p.askFastest(askedCount); !p.isOpen() {
			return false
		}
		if !p.receive(time.After(hedgeDelay)) {
			askedCount++
		}
	}
	return true
}

// hasError reports whether any member's call failed with cause.
func (p *poll[R]) hasError(cause error) bool {
	return slices.ContainsFunc(p.errors[:], func(err error) bool { return errors.Is(err, cause) })
}

// explainFailure returns the error of a poll in which only answerCount members
// gave a usable answer: the first of causes that occurred, or ErrNoQuorum.
func (p *poll[R]) explainFailure(answerCount int, causes ...error) error {
	c := p.coordinator
	cause := ErrNoQuorum
	if index := slices.IndexFunc(causes, p.hasError); index >= 0 {
		cause = causes[index]
	}
	return fmt.Errorf("%w: %d of %d nodes succeeded and %d are required", cause, answerCount, c.cluster.Size(), c.majority)
}

// askAny returns the first reply from a voting member of candidates.
func askAny[R replica.Reply](
	ctx context.Context, c *Coordinator, candidates memberSet, size int64,
	call func(ctx context.Context, target replica.Replica) (R, error),
) (reply R, err error) {
	p := newPoll(ctx, c, candidates, transferTimeout, call)
	defer p.cancel()
	// The allowance for size is that of a 100 MB/s link.
	if p.collect(1, 2*c.health.getHedgeDelay()+time.Duration(size)*10) {
		return p.replies[c.selectFastest(p.voters)], nil
	}
	for _, cause := range []error{replica.ErrGone, replica.ErrDamaged, replica.ErrOverloaded} {
		if p.hasError(cause) {
			return reply, cause
		}
	}
	return reply, errHoldersUnavailable
}

// errHoldersUnavailable makes a read start again, which finds other holders or
// reports the loss of the majority.
var errHoldersUnavailable = fmt.Errorf("%w: no node that holds it is available", ErrBodyGone)
