package quorum

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/recycle"
	"plenum/internal/replica"
)

const (
	// blobCopyTimeout bounds copying blobs to complete a majority.
	blobCopyTimeout = 15 * time.Minute
	// copyIdleTimeout bounds the wait for a copy that stores no chunk. It exceeds the timeouts of one chunk's reads
	// from seven members and of its write.
	copyIdleTimeout = 2 * time.Minute
	// copyRetryInterval is the time between two calls to a member that has failed in the round that copies blobs.
	copyRetryInterval = time.Second
	// fullQueueRetryDelay is the time between two requests to a member whose queue is full.
	fullQueueRetryDelay = 100 * time.Millisecond
)

// The causes for which a member that answers does not vote for an item.
var (
	errDenied         = fmt.Errorf("%w: nodes have promised a higher version", ErrNoQuorum)
	errBlobsMissing   = fmt.Errorf("%w: too few nodes hold the content", ErrNoQuorum)
	errNewerIsDamaged = errors.New("a node holds a newer version that is damaged")
	// errContentRequired means that a member has rejected applyWithoutContent, as protocol versions below 4 do.
	errContentRequired = errors.New("a node requires the content")
)

var outcomeErrors = map[replica.ApplyOutcome]error{
	replica.Uncountable: errNewerIsDamaged, replica.BlobsMissing: errBlobsMissing,
	replica.Denied: errDenied, replica.NoSpace: ErrDiskFull,
}

// applyFunc sends one ApplyRequest to target.
type applyFunc func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error)

// replicate sends request to all members. It returns one result for each item, which
// is nil or ErrGuardOutdated if a majority has voted for that item. It copies blobs
// only if a majority depends on that.
func (c *Coordinator) replicate(ctx context.Context, request *replica.ApplyRequest) []error {
	results := c.applyToMajority(ctx, request, nil,
		func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
			if request.WriteBack && len(request.Items[0].Body) > maxUnchargedWriteBackBytes {
				return applyWithBodyOnDemand(ctx, target, request)
			}
			return target.Apply(ctx, request)
		})
	needsBlobs := false
	for index, result := range results {
		needsBlobs = needsBlobs || errors.Is(result, errBlobsMissing) && len(request.Items[index].Blobs) > 0
	}
	if !needsBlobs {
		return results
	}
	reader, progress := c.content.NewBlobReader(c.cluster.GetConfiguration().Members), &copyProgress{idleSince: time.Now()}
	return c.applyToMajority(ctx, request, progress,
		func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
			observer := &progressObserver{Applier: target, progress: progress}
			reply, err := replica.ApplyWithBlobs(ctx, observer, request, reader)
			// One repetition covers a restart. With more, a member that keeps losing its connection would hold the request up.
			if observer.wasInterrupted.Load() && c.waitUntilVoting(ctx, target) {
				return replica.ApplyWithBlobs(ctx, observer, request, reader)
			}
			return reply, err
		})
}

// waitUntilVoting reports whether target has answered as a voter within members.TransferTimeout.
func (c *Coordinator) waitUntilVoting(ctx context.Context, target replica.Replica) bool {
	ctx, cancel := context.WithTimeout(ctx, members.TransferTimeout)
	defer cancel()
	for c.members.Sleep(copyRetryInterval) && ctx.Err() == nil {
		if reply, err := target.Query(ctx, new(replica.QueryRequest)); err == nil && reply.Voting {
			return true
		}
	}
	return false
}

// copyProgress is shared by the calls of the round that copies blobs.
type copyProgress struct {
	hasWrittenChunk atomic.Bool
	// idleSince is the start of the round, or when waitForCopyReply last found hasWrittenChunk set.
	idleSince time.Time
}

// progressObserver records in progress that its target has stored a chunk.
type progressObserver struct {
	replica.Applier
	progress *copyProgress
	// wasInterrupted means that a chunk has found the target unreachable.
	wasInterrupted atomic.Bool
}

func (o *progressObserver) WriteBlob(ctx context.Context, request *replica.WriteBlobRequest) (*replica.Header, error) {
	header, err := o.Applier.WriteBlob(ctx, request)
	if err == nil {
		o.progress.hasWrittenChunk.Store(true)
	} else if errors.Is(err, replica.ErrUnreachable) {
		o.wasInterrupted.Store(true)
	}
	return header, err
}

// applyWithBodyOnDemand sends the body of the only item of a write-back unless target stores it already.
func applyWithBodyOnDemand(ctx context.Context, target replica.Replica, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	reference := *request
	reference.Items = []replica.Item{{Entry: request.Items[0].Entry}}
	reply, err := target.Apply(ctx, &reference)
	if err == nil && reply.Results[0].Outcome != replica.BlobsMissing || errors.Is(err, replica.ErrUnreachable) || ctx.Err() != nil {
		return reply, err
	}
	return target.Apply(ctx, request)
}

// commitItem is replicate for the one item of a write-back or reproposal. It returns
// ErrBodyGone if a new query may find another record to commit.
func (c *Coordinator) commitItem(ctx context.Context, request *replica.ApplyRequest) error {
	err := c.replicate(ctx, request)[0]
	if errors.Is(err, errNewerIsDamaged) {
		return ErrBodyGone
	}
	return err
}

// newApplyPoll returns a poll that has references to the buffers of request until its last call has returned.
func (c *Coordinator) newApplyPoll(
	request *replica.ApplyRequest, timeout time.Duration, apply applyFunc,
) *members.Poll[*replica.ApplyReply] {
	visitBuffers := func(visit func(*recycle.Shared)) {
		for index := range request.Items {
			visit(request.Items[index].Buffer)
		}
	}
	p := members.NewMemberPoll(c.members.Lifetime, c.members, c.cluster.GetConfiguration().Members, timeout,
		func(ctx context.Context, member int) (*replica.ApplyReply, error) {
			reply, err := apply(ctx, c.members.GetReplica(member))
			c.hungMembers.observe(ctx, member, err)
			if ctx.Err() != nil {
				// The local store may still be committing, so these references are never released.
				visitBuffers((*recycle.Shared).Retain)
			}
			return reply, err
		})
	visitBuffers((*recycle.Shared).Retain)
	p.Finish = func() { visitBuffers((*recycle.Shared).Release) }
	return p
}

// retryOnFullQueue returns an applyFunc that repeats apply after ErrOverloaded, for members.RefusalDelay or until decided is
// closed. So a short queue fails no write, and no body waits for a member that the majority did not need.
func retryOnFullQueue(apply applyFunc, decided <-chan struct{}) applyFunc {
	return func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
		for started := time.Now(); ; {
			reply, err := apply(ctx, target)
			if !errors.Is(err, ErrOverloaded) || time.Since(started) >= members.RefusalDelay {
				return reply, err
			}
			select {
			case <-time.After(fullQueueRetryDelay):
			case <-decided:
				return reply, err
			}
		}
	}
}

// applyToMajority runs one round of apply. progress is nil unless apply copies blobs. No round follows that one, so
// BlobsMissing is a refusal in it, and the other members get members.TransferTimeout, which restarts if a chunk was written.
func (c *Coordinator) applyToMajority(
	ctx context.Context, request *replica.ApplyRequest, progress *copyProgress, apply applyFunc,
) []error {
	isCopyRound, timeout, refusalTimeout := progress != nil, members.TransferTimeout, members.RefusalDelay
	if isCopyRound {
		timeout, refusalTimeout = blobCopyTimeout, members.TransferTimeout
	}
	decided := make(chan struct{})
	defer close(decided)
	p, itemCount := c.newApplyPoll(request, timeout, retryOnFullQueue(apply, decided)), len(request.Items)
	defer p.Release()
	// ctx cancels the calls only until a majority has answered.
	defer context.AfterFunc(ctx, p.Cancel)()

	started := time.Now()
	var timer <-chan time.Time
	if !isCopyRound && c.needsHungMember(p.Configuration) {
		timer = time.After(refusalTimeout)
	}
	previous := waitForVotes
	for p.AskAll(); p.IsOpen(); {
		state := c.assessVotes(p, itemCount, isCopyRound)
		if state != previous {
			previous, timer = state, nil
			switch state {
			case canRetry:
				timer = time.After(time.Since(started) + c.members.GetHedgeDelay())
			case isRefused:
				timer = time.After(time.Since(started) + refusalTimeout)
			default:
			}
		}
		if state == isDecided {
			break
		}
		if isCopyRound && state == waitForVotes {
			if !c.waitForCopyReply(p, progress) {
				break
			}
			continue
		}
		if !isCopyRound || state != isRefused {
			if p.Receive(timer) {
				continue
			} else if state == canRetry || !c.expectsSlowVotes(p, itemCount) {
				break
			}
			timer = time.After(slowVoteInterval)
		} else if !c.receiveWithRetries(p, timer) {
			if !progress.hasWrittenChunk.Swap(false) {
				break
			}
			timer = time.After(refusalTimeout)
		}
	}
	results := make([]error, itemCount)
	for index := range results {
		results[index] = c.getItemResult(p, index, isCopyRound)
	}
	return results
}

// waitForCopyReply takes one reply, or returns false after copyIdleTimeout without a written chunk. Meanwhile it calls
// askFailedMembers, since the disks of the pending ones may hang.
func (c *Coordinator) waitForCopyReply(p *members.Poll[*replica.ApplyReply], progress *copyProgress) bool {
	for !p.Receive(time.After(copyRetryInterval)) {
		if progress.hasWrittenChunk.Swap(false) {
			progress.idleSince = time.Now()
		}
		if !p.IsOpen() || time.Since(progress.idleSince) >= copyIdleTimeout {
			return false
		}
		c.askFailedMembers(p)
	}
	return true
}

// receiveWithRetries is p.Receive, but calls askFailedMembers and checks timer after each copyRetryInterval.
func (c *Coordinator) receiveWithRetries(p *members.Poll[*replica.ApplyReply], timer <-chan time.Time) bool {
	for !p.Receive(time.After(copyRetryInterval)) {
		select {
		case <-timer:
			return false
		case <-p.Context.Done():
			return false
		default:
			c.askFailedMembers(p)
		}
	}
	return true
}

// askFailedMembers asks the members again whose call has failed and that vote now.
func (c *Coordinator) askFailedMembers(p *members.Poll[*replica.ApplyReply]) {
	for member := range (c.members.GetVoters() &^ (p.Voters | p.Pending)).All() {
		p.Ask(member)
	}
}

// selectByOutcome returns the counted members whose result for an item is outcome.
func selectByOutcome(p *members.Poll[*replica.ApplyReply], index int, outcome replica.ApplyOutcome) (members cluster.Set) {
	for member := range p.Voters.All() {
		if p.Responses[member].Results[index].Outcome == outcome {
			members.Add(member)
		}
	}
	return members
}

// selectByError returns the members whose call has failed with cause.
func selectByError(p *members.Poll[*replica.ApplyReply], cause error) (members cluster.Set) {
	for member, err := range p.Errors[:] {
		if errors.Is(err, cause) {
			members.Add(member)
		}
	}
	return members
}

// voteState says how long to wait for further replies. A higher one waits longer.
type voteState uint8

const (
	// isDecided means that no reply can commit the item, or that it is committed.
	isDecided voteState = iota
	// canRetry means that a higher version or the content would get a majority. That is
	// cheaper than waiting for a slow member.
	canRetry
	// isRefused means that a majority has replied, but some of it lacks space, is damaged or
	// has failed to copy a blob. The other members get a limited time, since they may be stalled.
	isRefused
	waitForVotes
)

// assessVotes returns the highest state of any item.
func (c *Coordinator) assessVotes(p *members.Poll[*replica.ApplyReply], itemCount int, isCopyRound bool) (state voteState) {
	isMajority, requiringContent := p.IsMajority, selectByError(p, errContentRequired)
	for index := range itemCount {
		votes := selectByOutcome(p, index, replica.Stored)
		retriable := selectByOutcome(p, index, replica.Denied) | requiringContent
		if !isCopyRound {
			retriable |= selectByOutcome(p, index, replica.BlobsMissing)
		}
		switch {
		case isMajority(votes) || !isMajority(votes|p.Pending):
		case !isMajority(p.Voters | requiringContent):
			return waitForVotes
		case isMajority(votes | retriable):
			state = max(state, canRetry)
		default:
			state = isRefused
		}
	}
	return state
}

func (c *Coordinator) getItemResult(p *members.Poll[*replica.ApplyReply], index int, isCopyRound bool) error {
	votes := selectByOutcome(p, index, replica.Stored)
	if p.IsMajority(votes) {
		for member := range votes.All() {
			if p.Responses[member].IsGuardOutdated {
				return ErrGuardOutdated
			}
		}
		return nil
	}
	failures := p.Errors
	for member := range p.Voters.All() {
		failures[member] = outcomeErrors[p.Responses[member].Results[index].Outcome]
	}
	// A denial is the cause only if a higher version could get a majority.
	cause := members.FindCause(failures[:], errBlobsMissing, replica.ErrFenced, ErrDiskFull, ErrOverloaded, errNewerIsDamaged)
	if errors.Is(cause, ErrDiskFull) {
		c.space.MarkShort()
	}
	denials := selectByOutcome(p, index, replica.Denied)
	if denials != 0 && (isCopyRound || !errors.Is(cause, errBlobsMissing)) && p.IsMajority(votes|denials|p.Pending) {
		cause = errDenied
	} else if errors.Is(cause, ErrDiskFull) && p.IsMajority(votes|p.Pending) {
		cause = ErrNoQuorum // Enough members may have space, so the client should retry.
	}
	return c.members.DescribeFailure(cause, votes)
}
