package pull

import (
	"time"

	"plenum/internal/record"
	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// StatusTimeout is how long a peer may take to answer a status call.
const StatusTimeout = 2 * time.Second

// Peer is the status of a member and the state of its disk. The zero Peer is unreachable.
type Peer recovery.Member

// IsReachable reports whether the peer has answered.
func (p Peer) IsReachable() bool { return p.Status != nil }

// IsVoter reports whether the peer votes.
func (p Peer) IsVoter() bool { return p.Disk == recovery.DiskVoting }

// IsStale reports whether the peer's disk may hold records whose tombstones have been purged.
func (p Peer) IsStale() bool { return p.Disk == recovery.DiskStale }

// IsDonor reports whether the peer votes and is not itself far behind.
func (p Peer) IsDonor() bool { return p.IsVoter() && !p.Status.CatchingUp }

// CountLostRecords returns the number of records whose body files the member with status has lost.
func CountLostRecords(status *replica.StatusReply) (count int64) {
	for _, disk := range status.Disks {
		count += int64(disk.LostRecordCount)
	}
	return count
}

// hasLostBodies reports whether a bulk copy from the peer would have gaps.
func (p Peer) hasLostBodies() bool { return p.Status != nil && CountLostRecords(p.Status) > 0 }

// peerState is what a Puller tracks about one peer.
type peerState struct {
	Peer
	// tombstonesPulledAt is the peer's digest when a full disk last pulled its tombstones.
	tombstonesPulledAt record.Digest
	bytesExchanged     int64
	latency            peerLatency
}

// SetPeer records peer as the latest state of member.
func (p *Puller) SetPeer(member int, peer Peer) {
	p.tracker.update(func(state *trackedState) {
		tracked := &state.peers[member]
		if !tracked.IsReachable() {
			tracked.latency = peerLatency{} // The calls that an outage has ended say nothing about the peer after it.
		}
		tracked.Peer = peer
	})
}

// ClearPeers makes all peers unreachable.
func (p *Puller) ClearPeers() {
	p.tracker.update(func(state *trackedState) {
		for member := range state.peers {
			state.peers[member].Peer = Peer{}
		}
	})
}

// GetPeers returns the latest state of each peer, by member index.
func (p *Puller) GetPeers() (peers [record.MaxMembers]Peer) {
	state := p.tracker.getState()
	for member := range peers {
		peers[member] = state.peers[member].Peer
	}
	return peers
}

// GetBytesExchanged returns the encoded size of all calls to member.
func (p *Puller) GetBytesExchanged(member int) int64 {
	return p.tracker.getState().peers[member].bytesExchanged
}

// SelectPeers returns the peers whose latest state satisfies condition, in the order of preference.
func (p *Puller) SelectPeers(condition func(Peer) bool) []int {
	state := p.tracker.getState()
	return p.selectPeersIn(&state, func(peer *peerState) bool { return condition(peer.Peer) })
}

func (p *Puller) selectPeersIn(state *trackedState, condition func(*peerState) bool) []int {
	var members []int
	for _, member := range p.cluster.ListPeers() {
		if condition(&state.peers[member]) {
			members = append(members, member)
		}
	}
	return members
}
