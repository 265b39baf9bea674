package content

import (
	"context"
	"errors"
	"sync"
	"time"

	"plenum/internal/members"
	"plenum/internal/readplan"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// Hedges add at most 1/hedgeShareDivisor to the bytes that are read, after a burst of hedgeBurstBytes.
	// Each read counts as at least minReadCostBytes.
	hedgeShareDivisor = 32
	hedgeBurstBytes   = 2 * record.MaxBodySize
	minReadCostBytes  = 64 << 10
	// A read that is late by hangTimeout is repeated without regard to the budget.
	hangTimeout = time.Second
	// So is one that has taken maxAttemptTime, which leaves another member enough of members.TransferTimeout.
	maxAttemptTime = members.TransferTimeout * 2 / 5
	// overwriteDelayFactor is how many hedge delays other members get once one has lost a version to an overwrite.
	overwriteDelayFactor = 8
)

// hedgeBudget limits the reads that repeat one which is merely late. The zero value is a full budget.
type hedgeBudget struct {
	mutex      sync.Mutex
	spentBytes int64
}

func (b *hedgeBudget) recordRead(length int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentBytes = max(0, b.spentBytes-max(length, minReadCostBytes)/hedgeShareDivisor)
}

func (b *hedgeBudget) trySpend(length int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	spentBytes := b.spentBytes + max(length, minReadCostBytes)
	if spentBytes <= hedgeBurstBytes {
		b.spentBytes = spentBytes
	}
	return spentBytes <= hedgeBurstBytes
}

// contentReply is a reply that owns recycled memory.
type contentReply interface {
	comparable
	replica.Reply
	Release()
}

// readFromHolder is readFromSource without estimates, for reads that are too rare to balance.
func readFromHolder[R contentReply](
	ctx context.Context, r *Reader, read *contentRead, call func(ctx context.Context, member int) (R, error),
) (R, error) {
	return readFromSource(ctx, r, read, r.guessSource(read, nil, read.candidates), call)
}

// readFromSource returns the reply to call from source, or from another voting candidate if that fails or hangs.
func readFromSource[R contentReply](
	ctx context.Context, r *Reader, read *contentRead, source readplan.Source,
	call func(ctx context.Context, member int) (R, error),
) (selected R, err error) {
	if read.candidates == 0 {
		return selected, members.ErrHoldersUnavailable
	}
	c := r.client
	r.hedgeBudget.recordRead(read.Length)
	a := &attempt[R]{reader: r, read: read}
	a.Poll = members.NewMemberPoll(ctx, c, read.candidates|read.laterHolders, members.TransferTimeout, func(ctx context.Context, member int) (R, error) {
		reply, err := call(ctx, member)
		if read.canRestart && read.holders.Contains(member) && errors.Is(err, replica.ErrGone) {
			// After an overwrite, a new read is faster than a member that may have stalled.
			time.AfterFunc(overwriteDelayFactor*c.GetHedgeDelay()+2*source.GetTotalTime(read.Length), a.Cancel)
		}
		return reply, err
	})
	a.Unasked = read.candidates
	laterHolders := read.laterHolders
	a.Finish = func() { a.releaseRepliesExcept(selected) }
	defer a.Release()
	defer a.Cancel()
	a.askSource(source)
	timer := time.NewTimer(a.getCheckDelay())
	defer timer.Stop()
	for a.IsOpen() {
		hasReply := a.Receive(timer.C)
		if a.Voters != 0 || a.Context.Err() != nil {
			break
		}
		if !hasReply {
			a.Unasked, laterHolders = a.Unasked|laterHolders, 0
		}
		if a.Unasked != 0 {
			a.askAnotherIfNeeded(hasReply)
		}
		if read.laterHolders != 0 && a.canQueryWithoutPending() {
			break
		}
		timer.Reset(a.getCheckDelay())
	}
	return a.GetAnyReply()
}

// attempt is the state of readFromSource.
type attempt[R contentReply] struct {
	*members.Poll[R]
	reader *Reader
	read   *contentRead
	// The latest call went to askedMember at askedAt, and was expected to take expectedTime.
	askedMember  int
	askedAt      time.Time
	expectedTime time.Duration
	// isGuess means that askedMember was chosen without an estimate.
	isGuess bool
}

// canQueryWithoutPending reports whether only silent members are left to answer, and a new query does not need them.
func (a *attempt[R]) canQueryWithoutPending() bool {
	silent := a.reader.findStopped(nil)
	return (a.Pending|a.Unasked)&^silent == 0 && a.IsMajority(a.Members&^a.reader.client.GetUnresponsive())
}

// releaseRepliesExcept recycles the memory of all other replies. No call is in flight.
func (a *attempt[R]) releaseRepliesExcept(selected R) {
	a.DrainResults(func(late R) { late.Release() })
	var absent R
	for _, reply := range a.Responses {
		if reply != absent && reply != selected {
			reply.Release()
		}
	}
}

func (a *attempt[R]) askSource(source readplan.Source) {
	a.askedMember, a.askedAt, a.expectedTime = source.Member, time.Now(), source.GetOptimisticTime(a.read.Length)
	a.isGuess = !source.HasBody
	if a.read.isScan {
		a.expectedTime += replica.MaxBackgroundReadDelay
	}
	a.Ask(source.Member)
}

// getCheckDelay returns when to ask for new estimates. The intervals grow, so that a long wait costs few of them.
func (a *attempt[R]) getCheckDelay() time.Duration {
	elapsed, firstDelay := time.Since(a.askedAt), a.expectedTime*3/2+a.reader.client.GetHedgeDelay()
	if !a.isGuess {
		firstDelay += readplan.MinGain // A guess has not been compared with any other source yet.
	}
	return max(min(firstDelay, maxAttemptTime)-elapsed, elapsed/4)
}

// isWorthRepeating reports whether the latest call is late by more than another member would take, which is
// otherTime. If its disk is working as usual according to sources, it is probably about to end, and gets twice as long.
func (a *attempt[R]) isWorthRepeating(sources []readplan.Source, otherTime time.Duration) bool {
	timeout := a.expectedTime + otherTime
	for _, source := range sources {
		if source.Member == a.askedMember && source.HasBody && source.Overdue <= otherTime/2 &&
			source.GetDiskTime(a.read.Length) <= 2*a.expectedTime {
			timeout *= 2
		}
	}
	return time.Since(a.askedAt) > timeout
}

// isRepetitionFree is true for the second call of a write-back, which sends the body to several members anyway. The readers
// of a busy key share it, and a slow node has no budget left.
func (a *attempt[R]) isRepetitionFree() bool {
	return a.read.laterHolders != 0 && a.Pending.Count() == 1
}

// askAnotherIfNeeded asks the best remaining candidate if a call has failed or hangs, or if it is late and
// the budget allows.
func (a *attempt[R]) askAnotherIfNeeded(hasFailed bool) {
	r, length := a.reader, a.read.Length
	sources := r.collectSources(a.read)
	if a.HasUnreceivedResults() {
		return
	}
	next, stopped := r.guessSource(a.read, sources, a.Unasked), r.findStopped(sources)
	if usable := selectUsable(sources, a.Unasked); len(usable) > 0 {
		next = readplan.SelectBest(usable, length)
	}
	nextTime := next.GetTotalTime(length)
	isHung := a.Pending&^stopped == 0 || time.Since(a.askedAt) >= min(hangTimeout+2*(a.expectedTime+nextTime), maxAttemptTime)
	switch {
	case a.Pending == 0:
	case stopped.Contains(next.Member):
		return
	case hasFailed, isHung, a.isWorthRepeating(sources, nextTime) && (a.isRepetitionFree() || r.hedgeBudget.trySpend(length)):
		r.repetitionCount.Add(1)
	default:
		return
	}
	a.askSource(next)
}
