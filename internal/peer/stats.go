package peer

import (
	"sync/atomic"
	"time"

	"plenum/internal/replica"
)

// Stats describes the connections to and from one member.
type Stats struct {
	Name, Address string
	// Connected means that calls to the member are being sent.
	Connected bool
	// Since is when Connected last changed, or when the Network was created.
	Since time.Time
	// LastError is the cause of the latest failed session or dial attempt. It
	// remains after a reconnect.
	LastError string
	// ConfigurationDifferences names the cluster-wide configuration keys whose
	// values differ between the member, when it was last connected, and this node.
	ConfigurationDifferences []string
	Lanes                    [replica.LaneCount]LaneStats
}

// LaneStats counts the traffic of one lane since the Network was created.
type LaneStats struct {
	// SentBytes and ReceivedBytes cover the frames of requests and replies in
	// both directions, without heartbeats and TLS overhead.
	SentBytes, ReceivedBytes uint64
	// DroppedCalls failed with ErrOverloaded or ErrUnreachable.
	DroppedCalls uint64
}

type laneCounters struct{ sentBytes, receivedBytes, droppedCalls atomic.Uint64 }

// GetStats returns one element for each member index, which has no Name if it is vacant. That of this member is
// always Connected, and its LastError is the latest refused inbound handshake.
func (n *Network) GetStats() []Stats {
	all := make([]Stats, len(n.members))
	for index, m := range n.members {
		m.mutex.Lock()
		stats := Stats{
			Name: m.getContact().name, Address: m.getContact().address, Since: m.since,
			Connected:                index == n.options.Self || m.session.Load() != nil,
			ConfigurationDifferences: n.agreement.getDifferences(index),
		}
		if m.lastError != nil {
			stats.LastError = m.lastError.Error()
		}
		m.mutex.Unlock()
		for lane := range m.counters {
			counters := &m.counters[lane]
			stats.Lanes[lane] = LaneStats{
				SentBytes: counters.sentBytes.Load(), ReceivedBytes: counters.receivedBytes.Load(),
				DroppedCalls: counters.droppedCalls.Load(),
			}
		}
		all[index] = stats
	}
	return all
}
