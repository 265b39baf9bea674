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
	call        func(ctx context.Context, member int) (R, error)
	ctx         context.Context
	cancel      context.CancelFunc
	// references counts the owner and the calls in flight.
	references atomic.Int32
	// finish, unless nil, runs when references reaches zero.
	finish  func()
	results chan result[R]
	// timed makes the calls update the latency estimates.
	timed bool

	// partialDeadline, unless zero, is when collect asks all members, and from then on waits for only one voter.
	partialDeadline time.Time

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
	return newMemberPoll(ctx, c, candidates, timeout, func(ctx context.Context, member int) (R, error) {
		return call(ctx, c.replicas[member])
	})
}

// newMemberPoll is newPoll for a call that depends on the member's index.
func newMemberPoll[R replica.Reply](
	ctx context.Context, c *Coordinator, candidates cluster.Set, timeout time.Duration,
	call func(ctx context.Context, member int) (R, error),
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
		reply, err := p.call(p.ctx, member)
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

// expectsReply reports whether a member that has not stalled has yet to reply.
func (p *poll[R]) expectsReply() bool {
	for member := range p.pending.All() {
		if !p.coordinator.isStalled(member) {
			return true
		}
	}
	return false
}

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
		delay := hedgeDelay
		if !p.partialDeadline.IsZero() {
			switch remaining := time.Until(p.partialDeadline); {
			case remaining > 0:
				delay = min(delay, remaining)
			case p.Voters != 0:
				return false
			default:
				askedCount = record.MaxMembers
			}
		}
		p.askFastest(askedCount)
		if !p.isOpen() {
			return false
		}
		if !p.receive(time.After(delay)) {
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

// getAnyReply returns a voter's reply from a poll of the holders of a version, or why there is none.
func (p *poll[R]) getAnyReply() (reply R, err error) {
	if p.Voters == 0 {
		return reply, cmp.Or(findCause(p.errors[:], ErrBodyGone, ErrDamaged, ErrOverloaded), errHoldersUnavailable)
	}
	return p.replies[p.coordinator.selectFastest(p.Voters)], nil
}

// errHoldersUnavailable makes a read start again, which finds other holders or
// reports the loss of the majority.
var errHoldersUnavailable = fmt.Errorf("%w: no node that holds it is available", ErrBodyGone)
