package content

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/readplan"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	// maxDiskWait is the wait at the least busy disk from which a new GET is refused.
	maxDiskWait = time.Second
	// A disk's estimate is far too high just after a stall, so a refusal needs a second one after refusalConfirmationDelay.
	refusalConfirmationDelay = maxDiskWait / 5
	// A scan stays on the local disk while a chunk is expected within maxLocalScanTime.
	maxLocalScanTime = maxDiskWait / 4
	// The status reports a local disk that takes slowDiskFactor times as long for a read as a peer's.
	slowDiskFactor = 8
	// A fast local disk may be fastDiskRoundCount rounds later than a slow one before the peers are asked.
	fastDiskRoundCount = 16
)

// ErrDisksBusy refuses a GET before its first byte.
var ErrDisksBusy = fmt.Errorf("%w: each disk with the object has more than %v of reads waiting",
	replica.ErrOverloaded, maxDiskWait)

// contentRead is a range of one version's content that some member must read.
type contentRead struct {
	replica.ReadBodyRequest
	// Any of candidates may be asked. holders had the version during the query.
	candidates, holders cluster.Set
	// laterHolders may have received the version since. They become candidates once a call is late.
	laterHolders cluster.Set
	// entry is this member's copy, or nil.
	entry *replica.LocalEntry
	// isScan means that tile reads go first at the disk.
	isScan bool
	// canRefuse means that the client has no byte yet. canRestart means that it can also read a newer version instead.
	canRefuse, canRestart bool
}

func newWholeRead(write record.KeyVersion, size int64, holders cluster.Set) *contentRead {
	return &contentRead{
		ReadBodyRequest: replica.ReadBodyRequest{KeyVersion: write, Length: size}, candidates: holders, holders: holders,
	}
}

// rangeReader reads a range of the content from one member.
type rangeReader func(ctx context.Context, member int, offset, length int64) (*replica.DataReply, error)

// Reader reads content that is not in this node's memory. It chooses among the copies, so that the disks of all
// members act as one queue, and their caches as one cache. See journal/cold-reads.md.
type Reader struct {
	client      *members.Client
	estimates   *members.Batcher[*estimateCall]
	fastPeers   atomic.Pointer[fastPeers]
	hedgeBudget hedgeBudget
	// copyHedgeSlots allow all blob copies together one hedge in flight to each member. That suffices to bypass a hung
	// source, because those hedges end quickly, and it bounds the added traffic if this node's own link is slow.
	copyHedgeSlots [record.MaxMembers]chan struct{}
	// copyWindow bounds the copies that read a chunk at the same time.
	copyWindow scheduler.Window
	// linkTimesPerMiB is what content from each peer has lately spent in the network.
	linkTimesPerMiB [record.MaxMembers]members.Estimate
	// assignedTimes sums the disk time of all parts that each member has been given. planMutex orders the changes.
	planMutex     sync.Mutex
	assignedTimes [record.MaxMembers]time.Duration

	remoteCount, bypassCount, estimateCount, repetitionCount atomic.Uint64
}

// NewReader returns a Reader that calls the members through c.
func NewReader(c *members.Client) *Reader {
	// The hedges of the first chunk also take the link, before anything is known about it.
	r := &Reader{client: c, copyWindow: scheduler.Window{InitialSlots: 1}}
	for member := range r.copyHedgeSlots {
		r.copyHedgeSlots[member] = make(chan struct{}, 1)
	}
	// Batches overlap, so that an estimate takes only one round trip.
	startBatch := func(calls []*estimateCall) { c.Pool.Start(func() { r.askForEstimates(calls) }) }
	r.estimates = members.NewQueryBatcher(c, startBatch)
	return r
}

// Metrics count the reads of a Reader.
type Metrics struct {
	// RemoteReads went to a peer, and BypassedReads did so although this member had the content.
	RemoteReads, BypassedReads uint64
	// EstimatedReads asked the peers for their queues. RepeatedReads went to a second member before the first answered.
	EstimatedReads, RepeatedReads uint64
}

// GetMetrics returns the counts since NewReader.
func (r *Reader) GetMetrics() Metrics {
	return Metrics{
		RemoteReads: r.remoteCount.Load(), BypassedReads: r.bypassCount.Load(),
		EstimatedReads: r.estimateCount.Load(), RepeatedReads: r.repetitionCount.Load(),
	}
}

// readParts returns replies whose data, in order, is the range of read.
func (r *Reader) readParts(
	ctx context.Context, read *contentRead, readRange rangeReader,
) ([]*replica.DataReply, error) {
	parts := r.planParts(read)
	isAdmitted := func(part readplan.Part) bool { return part.Wait < maxDiskWait }
	if read.canRefuse && !slices.ContainsFunc(parts, isAdmitted) {
		r.client.Sleep(refusalConfirmationDelay)
		if parts = r.planParts(read); !slices.ContainsFunc(parts, isAdmitted) {
			return nil, ErrDisksBusy
		}
	}
	if slices.ContainsFunc(parts, func(part readplan.Part) bool { return !part.IsLocal }) {
		r.remoteCount.Add(1)
		if read.entry != nil {
			r.bypassCount.Add(1)
		}
	}
	replies := make([]*replica.DataReply, len(parts))
	readPart := func(ctx context.Context, index int) (err error) {
		replies[index], err = r.readPart(ctx, *read, parts[index], readRange)
		return err
	}
	if len(parts) == 1 {
		return replies, readPart(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range parts {
		group.Go(func() error { return readPart(ctx, index) })
	}
	return replies, group.Wait()
}

// getMaxLocalTime returns the expected time of a local read from which the peers are asked. A fast disk seems late
// mostly when the CPUs are busy, which the rounds show too, and a read from a peer would then cost more of them.
func (r *Reader) getMaxLocalTime(local readplan.Source) time.Duration {
	round := r.client.GetRoundTime()
	limit := readplan.MinGain + 2*round
	if local.GetDiskTime(chunkSize) <= limit {
		limit += min(fastDiskRoundCount*round, members.MaxHedgeDelay)
	}
	return limit
}

// planParts asks the peers only if one of them could be clearly faster than the local disk. A scan stays there unless
// that is slow, because the estimates leave out background work, so that all scans would choose one disk.
func (r *Reader) planParts(read *contentRead) []readplan.Part {
	c := r.client
	local := r.estimateLocally(read)
	limit := r.getMaxLocalTime(local)
	if read.isScan {
		limit = max(limit, maxLocalScanTime)
	}
	if isUsable(local) && local.GetOptimisticTime(read.Length) <= limit {
		return readplan.SplitRange(local, read.Offset, read.Length, chunkSize)
	}
	r.planMutex.Lock()
	assignedBefore := r.assignedTimes
	r.planMutex.Unlock()
	sources := r.recallSources(read)
	if sources == nil {
		sources = r.collectSources(read)
	}
	usable := selectUsable(sources, read.candidates)
	if peers := c.GetPeers() &^ c.GetUnresponsive(); len(sources) == 1 && peers != 0 {
		usable = append(usable, r.guessSource(read, sources, peers)) // They may be of a release without estimates.
	} else if len(usable) == 0 {
		usable = append(usable, r.guessSource(read, sources, read.candidates))
	}
	r.compareLocalDisk(local, usable, read.Length)
	usable = r.addLateSource(read, sources, usable)

	// The tiles of one screen get the same estimates, and must not all go to the same disk.
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	for index := range usable {
		if source := &usable[index]; !source.IsCached {
			source.Wait += r.assignedTimes[source.Member] - assignedBefore[source.Member]
		}
	}
	parts := readplan.Divide(usable, read.Offset, read.Length)
	for _, part := range parts {
		r.assignedTimes[part.Member] += part.GetDiskTime(part.Length)
	}
	return parts
}

// compareLocalDisk records for the status whether the local disk is much slower than that of each peer.
func (r *Reader) compareLocalDisk(local readplan.Source, sources []readplan.Source, length int64) {
	slowest := time.Duration(-1)
	for _, source := range sources {
		if !source.IsLocal && !source.IsCached {
			slowest = max(slowest, source.GetDiskTime(length))
		}
	}
	if slowest >= 0 && local.GetDiskTime(length) > slowDiskFactor*slowest+readplan.MinGain {
		r.client.MarkBodyDiskSlow()
	}
}

func (r *Reader) readPart(
	ctx context.Context, read contentRead, part readplan.Part, readRange rangeReader,
) (*replica.DataReply, error) {
	read.Offset, read.Length = part.Offset, part.Length
	return readFromSource(ctx, r, &read, part.Source, func(ctx context.Context, member int) (*replica.DataReply, error) {
		started := time.Now()
		reply, err := readRange(ctx, member, part.Offset, part.Length)
		switch {
		case member == r.client.Self:
		case err == nil:
			r.observeLink(member, part.Length, time.Since(started)-reply.ServiceTime)
		case ctx.Err() != nil && member == part.Member && part.Wait+part.GetDiskTime(chunkSize) <= readplan.MinGain:
			// A link whose reads are all overtaken by their repetitions would otherwise seem fast forever.
			// A peer whose disk is not known to be fast may be late because of that.
			r.observeLink(member, part.Length, time.Since(started)-part.Wait-part.GetDiskTime(part.Length))
		}
		return reply, err
	})
}
