package content

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/readplan"
	"plenum/internal/replica"
)

const (
	// linkWindowBytes is about the amount of content from which the speed of a link is known. Each heartbeat
	// removes 1/linkDecayDivisor of its time, so that a link which was slow is tried again.
	linkWindowBytes  = 8 << 20
	linkDecayDivisor = 16
	// For fastPeersLifetime after all peers had fast and idle disks, reads do not ask them for estimates.
	fastPeersLifetime = 100 * time.Millisecond
	// A peer whose link takes slowLinkFactor times as long as another's gets no turn.
	slowLinkFactor = 2
	// unknownTimePerMiB, about 100 MB/s, is assumed for a member that has given no estimate.
	unknownTimePerMiB = 10 * time.Millisecond
)

// estimateCall is one read's question to all peers.
type estimateCall struct {
	read    replica.ReadBodyRequest
	sources []readplan.Source
	done    sync.WaitGroup
}

func (r *Reader) newSource(member int, estimate replica.ReadEstimate) readplan.Source {
	source := readplan.Source{ReadEstimate: estimate, Member: member, IsLocal: member == r.client.Self}
	if !source.IsLocal {
		source.RoundTrip = r.client.GetLatency(member)
		source.LinkTimePerMiB = r.linkTimesPerMiB[member].Get()
	}
	return source
}

func (r *Reader) estimateLocally(read *contentRead) readplan.Source {
	view := r.client
	var estimate replica.ReadEstimate
	if read.entry != nil {
		estimate = view.Local.EstimateRead(read.entry, read.Offset, read.Length)
	}
	return r.newSource(view.Self, estimate)
}

// fastPeers has the estimates of peers whose disks were all too fast for a choice among them to matter.
type fastPeers struct {
	sources    []readplan.Source
	receivedAt time.Time
	// isRenewing means that a read has started to collect newer estimates.
	isRenewing atomic.Bool
}

// recordFastPeers keeps sources, unless their estimates differ by enough to be worth a round trip.
func (r *Reader) recordFastPeers(sources []readplan.Source) {
	fast := &fastPeers{receivedAt: time.Now()}
	for _, source := range sources {
		if source.Wait+source.GetDiskTime(chunkSize) > readplan.MinGain {
			r.fastPeers.Store(nil)
			return
		} else if source.HasBody && !source.IsCached {
			source.CachedPieces = 0
			fast.sources = append(fast.sources, source)
		}
	}
	if 2*len(fast.sources) > len(sources) {
		r.fastPeers.Store(fast)
	}
}

// recallSources is collectSources without a round trip, while the peers are known to be fast. Otherwise it returns nil.
func (r *Reader) recallSources(read *contentRead) (sources []readplan.Source) {
	fast := r.fastPeers.Load()
	if fast == nil || time.Since(fast.receivedAt) > fastPeersLifetime {
		return nil
	} else if time.Since(fast.receivedAt) > fastPeersLifetime/2 && !fast.isRenewing.Swap(true) {
		r.client.Pool.Start(func() { r.collectSources(read) })
	}
	// A version that this member has is usually on all others too. Taking turns spreads the reads over the links.
	members := read.holders
	if read.entry != nil {
		members = read.candidates
	}
	sources = selectUsable(fast.sources, members&^r.client.GetUnresponsive())
	fastest := slices.MinFunc(fast.sources, func(a, b readplan.Source) int { return cmp.Compare(a.LinkTimePerMiB, b.LinkTimePerMiB) })
	sources = slices.DeleteFunc(sources, func(source readplan.Source) bool {
		return source.LinkTimePerMiB > slowLinkFactor*(fastest.LinkTimePerMiB+readplan.MinGain)
	})
	if len(sources) == 0 {
		return nil
	}
	return []readplan.Source{sources[r.remoteCount.Load()%uint64(len(sources))], r.estimateLocally(read)}
}

// collectSources returns the estimates of this member and of the peers that answer promptly.
func (r *Reader) collectSources(read *contentRead) []readplan.Source {
	call := &estimateCall{read: read.ReadBodyRequest}
	call.done.Add(1)
	if r.client.GetPeers() != 0 {
		r.estimates.Add(call)
		call.done.Wait()
		r.recordFastPeers(call.sources)
	}
	return append(call.sources, r.estimateLocally(read))
}

// askForEstimates answers calls with one request to each voting peer. It does not wait for those that have stalled.
func (r *Reader) askForEstimates(calls []*estimateCall) {
	c, request := r.client, &replica.EstimateRequest{}
	for _, call := range calls {
		request.Reads = append(request.Reads, call.read)
	}
	ask := func(ctx context.Context, target replica.Replica) (*replica.EstimateReply, error) {
		return target.EstimateReads(ctx, request)
	}
	p := members.NewPoll(c.Lifetime, c, c.GetPeers()&c.GetVoters(), members.QueryTimeout, ask)
	defer p.Release()
	for member := range p.Unasked.All() {
		if c.IsSilent(member) {
			p.Unasked.Remove(member)
		}
	}
	p.Timed = true
	p.AskAll()
	timer := time.NewTimer(c.GetHedgeDelay() + time.Duration(len(calls))*members.DiskLookupAllowance)
	defer timer.Stop()
	for p.ExpectsReply() {
		if !p.Receive(timer.C) {
			c.MarkStalled(p.Pending)
			break
		}
	}
	// If no peer has answered, it is probably this process that was delayed.
	timer.Reset(members.MaxHedgeDelay)
	for hasTime := true; hasTime && p.Voters == 0 && p.IsOpen(); {
		hasTime = p.Receive(timer.C)
	}
	r.estimateCount.Add(uint64(len(calls)))
	for index, call := range calls {
		for member := range p.Voters.All() {
			call.sources = append(call.sources, r.newSource(member, p.Responses[member].Estimates[index]))
		}
		call.done.Done()
	}
}

func isUsable(source readplan.Source) bool { return source.HasBody && !source.HasStalled }

// selectUsable returns the usable ones of sources that are among members.
func selectUsable(sources []readplan.Source, members cluster.Set) []readplan.Source {
	return slices.DeleteFunc(slices.Clone(sources), func(source readplan.Source) bool {
		return !isUsable(source) || !members.Contains(source.Member)
	})
}

// findStopped returns the members that are silent, or whose disk has stalled according to sources.
func (r *Reader) findStopped(sources []readplan.Source) (members cluster.Set) {
	for member := range r.client.GetPeers().All() {
		if r.client.IsSilent(member) {
			members.Add(member)
		}
	}
	for _, source := range sources {
		if source.HasStalled {
			members.Add(source.Member)
		}
	}
	return members
}

// guessSource returns the most promising of members, none of which has a usable estimate.
// If members is empty, the result must not be asked.
func (r *Reader) guessSource(read *contentRead, sources []readplan.Source, members cluster.Set) readplan.Source {
	members = cmp.Or(members&^r.findStopped(sources), members)
	member := r.client.SelectFastest(cmp.Or(members&read.holders, members))
	return r.newSource(member, replica.ReadEstimate{TimePerMiB: unknownTimePerMiB})
}

// addLateSource adds a guess for a holder whose estimate is not in sources, if the links of all of usable are much slower than
// its own. A slow link still carries an estimate at once. Should that holder have stopped, the read is repeated like any guess.
func (r *Reader) addLateSource(read *contentRead, sources, usable []readplan.Source) []readplan.Source {
	late := read.holders & read.candidates & r.client.GetPeers() & r.client.GetVoters()
	for _, source := range sources {
		late.Remove(source.Member)
	}
	for member := range late.All() {
		guess := r.newSource(member, replica.ReadEstimate{TimePerMiB: unknownTimePerMiB})
		maxLinkTime := slowLinkFactor*guess.GetTotalTime(read.Length) + members.MaxHedgeDelay
		if !slices.ContainsFunc(usable, func(source readplan.Source) bool { return source.GetLinkTime(read.Length) <= maxLinkTime }) {
			usable = append(usable, guess)
		}
	}
	return usable
}

// observeLink records that length bytes from a peer spent duration in the network.
func (r *Reader) observeLink(member int, length int64, duration time.Duration) {
	duration = max(0, duration-r.client.GetLatency(member))
	r.linkTimesPerMiB[member].Observe(duration<<20/time.Duration(length), time.Duration(2+linkWindowBytes/length))
}

// DecayLinkTime takes a heartbeat of member.
func (r *Reader) DecayLinkTime(member int) {
	r.linkTimesPerMiB[member].Observe(0, linkDecayDivisor)
}
