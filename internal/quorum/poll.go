package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// poll sends one request to several members and collects the replies that count.
// Only one goroutine uses a poll at a time.
type poll[R replica.Reply] struct {
	cluster.Replies
	coordinator *Coordinator
	// localHeader is this member's at the start.
	localHeader replica.Header
	call        func(ctx context.Context, target replica.Replica) (R, error)
	ctx         context.Context
	cancel      context.CancelFunc
	// references counts the owner and the calls in flight.
	references atomic.Int32
	// finish, unless nil, runs when references reaches zero.
	finish  func()
	results chan result[R]
	// timed makes the calls update the latency estimates.
	timed bool

	// askedLast are the members to ask only after all others.
	askedLast cluster.Set
	// unasked holds the members that the poll may still ask.
	unasked, pending, repeated cluster.Set
	replies                    [record.MaxMembers]R
	errors                     [record.MaxMembers]error
}

type result[R any] struct {
	member int
	reply  R
	err    error
}

// newPoll returns a poll of candidates that has asked no one yet. End it with
// cancel, which stops the calls in flight, or release, which lets them finish.
func newPoll[R replica.Reply](
	ctx context.Context, c *Coordinator, candidates cluster.Set, timeout time.Duration,
	call func(ctx context.Context, target replica.Replica) (R, error),
) *poll[R] {
	p := &poll[R]{
		coordinator: c,
		call:        call,
		results:     make(chan result[R], candidates.Count()),
		unasked:     candidates,
		localHeader: c.cluster.Local.GetHeader(),
	}
	p.Known = p.localHeader.Incarnations
	p.ctx, p.cancel = context.WithTimeout(ctx, timeout)
	p.references.Store(1)
	return p
}

func (p *poll[R]) release() {
	if p.references.Add(-1) == 0 {
		p.cancel()
		if p.finish != nil {
			p.finish()
		}
	}
}

func (p *poll[R]) ask(member int) {
	p.unasked.Remove(member)
	p.pending.Add(member)
	p.references.Add(1)
	p.coordinator.pool.start(func() {
		defer p.release()
		started := time.Now()
		reply, err := p.call(p.ctx, p.coordinator.replicas[member])
		if err == nil {
			p.coordinator.cluster.Local.ObserveClock(reply.GetReplyHeader().Clock)
			if p.timed {
				p.coordinator.health.observeReply(member, started, 8)
			}
		}
		p.results <- result[R]{member, reply, err}
	})
}

// askFastest asks further members until voterCount have answered or may yet.
func (p *poll[R]) askFastest(voterCount int) {
	for p.unasked != 0 && (p.Voters|p.pending).Count() < voterCount {
		p.ask(p.coordinator.selectFastest(cmp.Or(p.unasked&^p.askedLast, p.unasked)))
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
	p.pending.Remove(member)
	p.errors[member] = err
	if err != nil {
		if errors.Is(err, replica.ErrUnreachable) {
			c.health.voting[member].Store(false)
		}
		return
	}
	header := reply.GetReplyHeader()
	p.replies[member] = reply
	if header.Voting {
		p.AddVoter(member, header.Incarnation)
	} else {
		p.errors[member] = replica.ErrNotVoting
		c.health.voting[member].Store(false)
	}
	if header.Incarnations != p.Known {
		c.cluster.Local.ObserveIncarnations(&header.Incarnations)
	}
	for voter := range p.Observe(&header.Incarnations).All() {
		p.errors[voter] = replica.ErrNotVoting
		if !p.repeated.Contains(voter) {
			p.repeated.Add(voter)
			p.ask(voter)
		}
	}
}

// collect waits for voterCount voters, and asks one more member whenever
// hedgeDelay passes without a reply. It reports whether it got them.
func (p *poll[R]) collect(voterCount int, hedgeDelay time.Duration) bool {
	for askedCount := voterCount; p.Voters.Count() < voterCount; {
		p.askFastest(askedCount)
		if !p.isOpen() {
			return false
		}
		if !p.receive(time.After(hedgeDelay)) {
			askedCount++
		}
	}
	return true
}

// findCause returns the first of causes that is among failures, or nil.
func findCause(failures []error, causes ...error) error {
	for _, cause := range causes {
		if slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, cause) }) {
			return cause
		}
	}
	return nil
}

// explainFailure returns the error of a poll in which only succeeded gave a usable
// answer: the first of causes that occurred, or ErrNoQuorum.
func (p *poll[R]) explainFailure(succeeded cluster.Set, causes ...error) error {
	return p.coordinator.describeFailure(findCause(p.errors[:], causes...), succeeded)
}

// describeFailure wraps cause, or ErrNoQuorum if that is nil.
func (c *Coordinator) describeFailure(cause error, succeeded cluster.Set) error {
	return fmt.Errorf("%w: %d of %d nodes succeeded and %d are required",
		cmp.Or(cause, ErrNoQuorum), succeeded.Count(), c.cluster.Size(), c.configuration.GetMajoritySize())
}

// askAny returns the first reply from a voting member of candidates.
func askAny[R replica.Reply](
	ctx context.Context, c *Coordinator, candidates cluster.Set, size int64,
	call func(ctx context.Context, target replica.Replica) (R, error),
) (reply R, err error) {
	p := newPoll(ctx, c, candidates, transferTimeout, call)
	defer p.cancel()
	if size > 0 {
		p.askedLast = candidates &^ c.selectContentSource(candidates)
	}
	if p.collect(1, c.getTransferHedgeDelay(size)) {
		return p.replies[c.selectFastest(p.Voters)], nil
	}
	return reply, cmp.Or(findCause(p.errors[:], ErrBodyGone, ErrDamaged, ErrOverloaded), errHoldersUnavailable)
}

// selectContentSource returns one of the responsive candidates that are about as near as the fastest, in turn, or none.
// A node with a slow disk would otherwise put all of its reads on the disks and the link of one peer.
func (c *Coordinator) selectContentSource(candidates cluster.Set) (source cluster.Set) {
	if candidates &^= c.getUnresponsive(); candidates == 0 {
		return 0
	}
	maxLatency := 2 * c.health.latencies[c.selectFastest(candidates)].get()
	near := slices.DeleteFunc(slices.Collect(candidates.All()), func(member int) bool { return c.health.latencies[member].get() > maxLatency })
	if len(near) > 0 {
		source.Add(near[c.contentReadCount.Add(1)%uint64(len(near))])
	}
	return source
}

// errHoldersUnavailable makes a read start again, which finds other holders or
// reports the loss of the majority.
var errHoldersUnavailable = fmt.Errorf("%w: no node that holds it is available", ErrBodyGone)
