package pull

import (
	"cmp"
	"math"
	"slices"
	"time"

	"plenum/internal/cluster"
)

const (
	// A peer is slow if its latency exceeds minSlowLatency, and slowFactor times that of the fastest donor.
	// At an eighth of the default floor of a catch-up, one MiB takes minSlowLatency.
	minSlowLatency, slowFactor = 250 * time.Millisecond, 4
	// latencyLifetime is how long a peer is avoided after its last slow call.
	latencyLifetime = time.Minute
)

// peerLatency is the longest recent call to one peer. A call that moves more than one MiB counts with its time per MiB.
type peerLatency struct {
	highest    time.Duration
	observedAt time.Time
}

func (l *peerLatency) getHighest() time.Duration {
	if time.Since(l.observedAt) > latencyLifetime {
		return 0
	}
	return l.highest
}

// observeCall records a call to member that has ended, also with an error.
func (p *Puller) observeCall(member int, started time.Time, byteCount int) {
	latency := time.Duration(float64(time.Since(started)) / max(float64(byteCount)/(1<<20), 1))
	p.tracker.update(func(state *trackedState) {
		peer := &state.peers[member]
		peer.bytesExchanged += int64(byteCount)
		if latency >= peer.latency.getHighest() {
			peer.latency = peerLatency{latency, time.Now()}
		}
	})
}

// getLowestLatency returns the latency of the fastest donor, and false if there is no donor.
func (p *Puller) getLowestLatency(state *trackedState) (lowest time.Duration, found bool) {
	lowest = math.MaxInt64
	for _, member := range p.selectPeersIn(state, (*peerState).IsDonor) {
		lowest, found = min(lowest, state.peers[member].latency.getHighest()), true
	}
	return lowest, found
}

// SelectSlowPeers returns the peers to avoid where another will do. It never has the fastest donor.
func (p *Puller) SelectSlowPeers() cluster.Set {
	state := p.tracker.getState()
	lowest, found := p.getLowestLatency(&state)
	return cluster.NewSet(p.selectPeersIn(&state, func(peer *peerState) bool {
		return found && peer.latency.getHighest() > max(minSlowLatency, slowFactor*lowest)
	})...)
}

// SelectHungPeers returns the peers for which a recent call has reached Options.CallTimeout.
func (p *Puller) SelectHungPeers() cluster.Set {
	state := p.tracker.getState()
	return cluster.NewSet(p.selectPeersIn(&state, func(peer *peerState) bool {
		return peer.latency.getHighest() >= p.options.CallTimeout
	})...)
}

// SortSlowLast moves the slow peers to the end of members, and returns members.
func (p *Puller) SortSlowLast(members []int) []int {
	slow := p.SelectSlowPeers()
	slices.SortStableFunc(members, func(first, second int) int { return cmp.Compare(slow>>first&1, slow>>second&1) })
	return members
}
