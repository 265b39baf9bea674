package quorum

import (
	"context"
	"errors"
	"fmt"
	"plenum/internal/cluster"
	"plenum/internal/recycle"
	"plenum/internal/replica"
	"slices"
	"time"
)

// blobCopyTimeout bounds copying blobs to complete a majority.
const blobCopyTimeout = 15 * time.Minute

// The causes for which a member that answers does not vote for an item.
var (
	errDenied         = fmt.Errorf("%w: nodes have promised a higher version", ErrNoQuorum)
	errBlobsMissing   = fmt.Errorf("%w: too few nodes hold the content", ErrNoQuorum)
	errNewerIsDamaged = errors.New("a node holds a newer version that is damaged")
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
	results := c.applyToMajority(ctx, request, transferTimeout,
		func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
			return target.Apply(ctx, request)
		})
	if !slices.ContainsFunc(results, func(result error) bool { return errors.Is(result, errBlobsMissing) }) {
		return results
	}
	sources := append([]replica.Replica{c.cluster.Local}, c.cluster.Replicas...)
	return c.applyToMajority(ctx, request, blobCopyTimeout,
		func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
			return replica.ApplyWithBlobs(ctx, target, request, sources)
		})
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
) *poll[*replica.ApplyReply] {
	visitBuffers := func(visit func(*recycle.Shared)) {
		for index := range request.Items {
			visit(request.Items[index].Buffer)
		}
	}
	p := newPoll(c.lifetime, c, c.configuration.Members, timeout,
		func(ctx context.Context, target replica.Replica) (*replica.ApplyReply, error) {
			reply, err := apply(ctx, target)
			if ctx.Err() != nil {
				// The local store may still be committing, so these references are never released.
				visitBuffers((*recycle.Shared).Retain)
			}
			return reply, err
		})
	visitBuffers((*recycle.Shared).Retain)
	p.finish = func() { visitBuffers((*recycle.Shared).Release) }
	return p
}

func (c *Coordinator) applyToMajority(
	ctx context.Context, request *replica.ApplyRequest, timeout time.Duration, apply applyFunc,
) []error {
	p, itemCount := c.newApplyPoll(request, timeout, apply), len(request.Items)
	defer p.release()
	// ctx cancels the calls only until a majority has answered.
	defer context.AfterFunc(ctx, p.cancel)()

	started := time.Now()
	var refusalTimer <-chan time.Time
	for p.askAll(); p.isOpen(); {
		isOpen, isRefused := c.assessVotes(p, itemCount)
		if !isOpen {
			break
		}
		// A retry or a blob copy is cheaper than waiting for a slow member that may yet vote.
		if isRefused && refusalTimer == nil {
			refusalTimer = time.After(time.Since(started) + c.health.getHedgeDelay())
		} else if !isRefused {
			refusalTimer = nil
		}
		if !p.receive(refusalTimer) {
			break
		}
	}
	results := make([]error, itemCount)
	for index := range results {
		results[index] = c.getItemResult(p, index)
	}
	return results
}

// selectByOutcome returns the counted members whose result for an item is outcome.
func selectByOutcome(p *poll[*replica.ApplyReply], index int, outcome replica.ApplyOutcome) (members cluster.Set) {
	for member := range p.Voters.All() {
		if p.replies[member].Results[index].Outcome == outcome {
			members.Add(member)
		}
	}
	return members
}

// assessVotes reports whether more replies can commit another item, and whether only
// promises and missing blobs keep all such items from being committed already.
func (c *Coordinator) assessVotes(p *poll[*replica.ApplyReply], itemCount int) (isOpen, isRefused bool) {
	isMajority := c.configuration.IsMajority
	for index := range itemCount {
		votes := selectByOutcome(p, index, replica.Stored)
		if isMajority(votes) || !isMajority(votes|p.pending) {
			continue
		}
		if !isMajority(votes | selectByOutcome(p, index, replica.Denied) | selectByOutcome(p, index, replica.BlobsMissing)) {
			return true, false
		}
		isOpen = true
	}
	return isOpen, isOpen
}

func (c *Coordinator) getItemResult(p *poll[*replica.ApplyReply], index int) error {
	votes := selectByOutcome(p, index, replica.Stored)
	if c.configuration.IsMajority(votes) {
		for member := range votes.All() {
			if p.replies[member].IsGuardOutdated {
				return ErrGuardOutdated
			}
		}
		return nil
	}
	failures := p.errors
	for member := range p.Voters.All() {
		failures[member] = outcomeErrors[p.replies[member].Results[index].Outcome]
	}
	// A denial is the cause only if a higher version could get a majority.
	cause := findCause(failures[:], errBlobsMissing, replica.ErrFenced, ErrDiskFull, ErrOverloaded, errNewerIsDamaged)
	denials := selectByOutcome(p, index, replica.Denied)
	if denials != 0 && !errors.Is(cause, errBlobsMissing) && c.configuration.IsMajority(votes|denials|p.pending) {
		cause = errDenied
	}
	return c.describeFailure(cause, votes)
}
