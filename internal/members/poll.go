package members

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Poll sends one request to several members and collects the replies that count.
// Only one goroutine uses a poll at a time.
type Poll[R replica.Reply] struct {
	// Configuration has the quorums of the cluster at the start.
	cluster.Configuration
	cluster.Replies
	client *Client
	// LocalHeader is this member's at the start.
	LocalHeader replica.Header
	call        func(ctx context.Context, member int) (R, error)
	// Context bounds the calls, and Cancel ends it.
	Context context.Context
	Cancel  context.CancelFunc
	// references counts the owner and the calls in flight.
	references atomic.Int32
	// Finish, unless nil, runs when references reaches zero.
	Finish  func()
	results chan result[R]
	// Timed makes the calls update the latency estimates.
	Timed bool

	// PartialDeadline, unless zero, is when Collect asks all members, and from then on waits for only one voter.
	PartialDeadline time.Time

	// AskedLast are the members to ask only after all others.
	AskedLast cluster.Set
	// Unasked holds the members that the poll may still ask.
	Unasked cluster.Set
	// Pending has the members whose calls are in flight.
	Pending  cluster.Set
	repeated cluster.Set
	// Responses and Errors have the latest result of each member.
	Responses [record.MaxMembers]R
	Errors    [record.MaxMembers]error
}

type result[R any] struct {
	member int
	reply  R
	err    error
}

// NewPoll returns a poll of candidates that has asked no one yet. End it with
// Cancel, which stops the calls in flight, or Release, which lets them finish.
func NewPoll[R replica.Reply](
	ctx context.Context, c *Client, candidates cluster.Set, timeout time.Duration,
	call func(ctx context.Context, target replica.Replica) (R, error),
) *Poll[R] {
	return NewMemberPoll(ctx, c, candidates, timeout, func(ctx context.Context, member int) (R, error) {
		return call(ctx, c.GetReplica(member))
	})
}

// NewMemberPoll is NewPoll for a call that depends on the member's index.
func NewMemberPoll[R replica.Reply](
	ctx context.Context, c *Client, candidates cluster.Set, timeout time.Duration,
	call func(ctx context.Context, member int) (R, error),
) *Poll[R] {
	p := &Poll[R]{
		Configuration: c.GetConfiguration(),
		client:        c,
		call:          call,
		results:       make(chan result[R], candidates.Count()),
		Unasked:       candidates,
		LocalHeader:   c.Local.GetHeader(),
	}
	p.Known = p.LocalHeader.Incarnations
	p.Context, p.Cancel = context.WithTimeout(ctx, timeout)
	p.references.Store(1)
	return p
}

// Release gives up the owner's reference.
func (p *Poll[R]) Release() {
	if p.references.Add(-1) == 0 {
		p.Cancel()
		if p.Finish != nil {
			p.Finish()
		}
	}
}

// Ask starts a call to member.
func (p *Poll[R]) Ask(member int) {
	p.Unasked.Remove(member)
	p.Pending.Add(member)
	p.references.Add(1)
	p.client.Pool.Start(func() {
		defer p.Release()
		started := time.Now()
		reply, err := p.call(p.Context, member)
		if err == nil {
			p.client.Local.ObserveClock(reply.GetReplyHeader().Clock)
			if p.Timed {
				p.client.observeReply(member, started, 8)
			}
		}
		p.results <- result[R]{member, reply, err}
	})
}

// AskFastest asks further members until those that have answered or may yet satisfy isEnough with spareCount to spare.
func (p *Poll[R]) AskFastest(isEnough func(cluster.Set) bool, spareCount int) {
	for p.Unasked != 0 && !HasSpares(p.Voters|p.Pending, isEnough, spareCount) {
		p.Ask(p.client.SelectFastest(cmp.Or(p.Unasked&^p.AskedLast&p.GetVoters(), p.Unasked&^p.AskedLast, p.Unasked)))
	}
}

// HasSpares reports whether members satisfies isEnough without spareCount of its elements.
func HasSpares(members cluster.Set, isEnough func(cluster.Set) bool, spareCount int) bool {
	if members.Count() < spareCount {
		return false
	}
	for range spareCount {
		members.Remove(members.First())
	}
	return isEnough(members)
}

// IsAny is the condition for a request that needs only one voter.
func IsAny(voters cluster.Set) bool { return voters != 0 }

// AskAll asks all remaining members, the fastest first.
func (p *Poll[R]) AskAll() { p.AskFastest(IsAny, record.MaxMembers) }

// HasUnreceivedResults reports whether Receive would return at once.
func (p *Poll[R]) HasUnreceivedResults() bool { return len(p.results) > 0 }

// DrainResults calls visit with each reply that was never received. No call may be in flight.
func (p *Poll[R]) DrainResults(visit func(R)) {
	for p.HasUnreceivedResults() {
		if late := <-p.results; late.err == nil {
			visit(late.reply)
		}
	}
}

// IsOpen reports whether another reply can arrive.
func (p *Poll[R]) IsOpen() bool { return p.Pending != 0 && p.Context.Err() == nil }

// ExpectsReply reports whether a member that has not stalled has yet to reply.
func (p *Poll[R]) ExpectsReply() bool {
	for member := range p.Pending.All() {
		if !p.client.isStalled(member) {
			return true
		}
	}
	return false
}

// Receive takes one reply. It returns false if timer or the timeout comes first.
func (p *Poll[R]) Receive(timer <-chan time.Time) bool {
	select {
	case received := <-p.results:
		p.Accept(received.member, received.reply, received.err)
		return true
	case <-timer:
	case <-p.Context.Done():
	}
	return false
}

// Accept records a member's reply and discards the replies that it supersedes.
func (p *Poll[R]) Accept(member int, reply R, err error) {
	c := p.client
	p.Pending.Remove(member)
	p.Errors[member] = err
	if err != nil {
		if errors.Is(err, replica.ErrUnreachable) {
			c.voting[member].Store(false)
		}
		return
	}
	header := reply.GetReplyHeader()
	p.Responses[member] = reply
	if header.CountsIn(p.Configuration) {
		p.AddVoter(member, header.Incarnation)
	} else {
		p.Errors[member] = replica.ErrNotVoting
		c.voting[member].Store(false)
	}
	if header.Incarnations != p.Known {
		c.Local.ObserveIncarnations(&header.Incarnations)
	}
	for voter := range p.Observe(&header.Incarnations).All() {
		p.Errors[voter] = replica.ErrNotVoting
		if !p.repeated.Contains(voter) {
			p.repeated.Add(voter)
			p.Ask(voter)
		}
	}
}

// Collect waits until the voters satisfy isEnough, and asks one more member whenever
// hedgeDelay passes without a reply. It reports whether they do.
func (p *Poll[R]) Collect(isEnough func(cluster.Set) bool, hedgeDelay time.Duration) bool {
	for spareCount := 0; !isEnough(p.Voters); {
		delay := hedgeDelay
		if !p.PartialDeadline.IsZero() {
			switch remaining := time.Until(p.PartialDeadline); {
			case remaining > 0:
				delay = min(delay, remaining)
			case p.Voters != 0:
				return false
			default:
				spareCount = record.MaxMembers
			}
		}
		p.AskFastest(isEnough, spareCount)
		if !p.IsOpen() {
			return false
		}
		if !p.Receive(time.After(delay)) {
			spareCount++
		}
	}
	return true
}

// ExplainFailure returns the error of a poll in which only succeeded gave a usable
// answer: the first of causes that occurred, or ErrNoQuorum.
func (p *Poll[R]) ExplainFailure(succeeded cluster.Set, causes ...error) error {
	return p.client.DescribeFailure(FindCause(p.Errors[:], causes...), succeeded)
}

// GetAnyReply returns a voter's reply from a poll of the holders of a version, or why there is none.
func (p *Poll[R]) GetAnyReply() (reply R, err error) {
	if p.Voters == 0 {
		return reply, cmp.Or(FindCause(p.Errors[:], replica.ErrGone, replica.ErrDamaged, replica.ErrOverloaded), ErrHoldersUnavailable)
	}
	return p.Responses[p.client.SelectFastest(p.Voters)], nil
}
