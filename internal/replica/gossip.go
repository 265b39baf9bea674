package replica

import (
	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// Gossip is what members store about each other. Every field only rises, so
// copies can be merged in any order.
type Gossip struct {
	Incarnations record.Incarnations
	// Checkpoints has the highest known StatusReply.Checkpoint of each member.
	Checkpoints    record.Epochs
	DataLoss       DataLoss
	Forks          Forks
	VoterLossTimes LossTimes
	// Progress has the highest checkpoint of each member, or a later incarnation that it has begun, with Counter 0. Unlike Checkpoints
	// and Incarnations, which witnesses and reply headers also raise, it only comes from a disk, together with that disk's Forks.
	Progress record.Epochs
	// ClusterVersion is described at Version5.
	ClusterVersion int
}

// LossTimes has, for each member, the highest DataLoss.DetectedAt that it has known as a voter.
type LossTimes = record.Incarnations

// Merge raises each field of g to that of other.
func (g *Gossip) Merge(other *Gossip) {
	g.Incarnations.Merge(&other.Incarnations)
	g.Checkpoints.Merge(&other.Checkpoints)
	g.DataLoss.Merge(other.DataLoss)
	g.Forks.Merge(&other.Forks)
	g.VoterLossTimes.Merge(&other.VoterLossTimes)
	g.Progress.Merge(&other.Progress)
	g.ClusterVersion = max(g.ClusterVersion, other.ClusterVersion)
}

// Includes reports whether merging other would leave g unchanged.
func (g Gossip) Includes(other *Gossip) bool {
	merged := g
	merged.Merge(other)
	return merged == g
}

// Code implements wire.Message.
func (g *Gossip) Code(c *wire.Codec) {
	g.Incarnations.Code(c)
	g.Checkpoints.Code(c)
	g.DataLoss.Code(c)
	if c.GetVersion() >= ForkVersion {
		g.Forks.Code(c)
		g.VoterLossTimes.Code(c)
		g.Progress.Code(c)
	}
	if c.GetVersion() >= Version5 {
		wire.Int(c, &g.ClusterVersion)
	}
}

// DataLoss is the last recovery in which a majority of the disks had lost data.
type DataLoss struct {
	// DetectedAt is its time in microseconds, and AcknowledgedAt is the highest
	// DetectedAt that an operator has acknowledged.
	DetectedAt, AcknowledgedAt uint64
	// Members had those disks.
	Members cluster.Set
}

// IsPending reports whether an operator has yet to acknowledge l.
func (l DataLoss) IsPending() bool { return l.DetectedAt > l.AcknowledgedAt }

// Merge keeps the later detection and the later acknowledgment.
func (l *DataLoss) Merge(other DataLoss) {
	if other.DetectedAt > l.DetectedAt {
		l.DetectedAt, l.Members = other.DetectedAt, other.Members
	} else if other.DetectedAt == l.DetectedAt {
		l.Members |= other.Members
	}
	l.AcknowledgedAt = max(l.AcknowledgedAt, other.AcknowledgedAt)
}

// Code implements wire.Message.
func (l *DataLoss) Code(c *wire.Codec) {
	wire.Int(c, &l.DetectedAt)
	wire.Int(c, &l.AcknowledgedAt)
	codeMembers(c, &l.Members)
}

func codeMembers(c *wire.Codec, members *cluster.Set) {
	bits := uint64(*members)
	wire.Int(c, &bits)
	if c.IsDecoding() {
		*members = cluster.Set(bits)
	}
}

// VouchRequest is an operator's assertion that the current disks among some
// members hold every acknowledged write.
type VouchRequest struct {
	// Incarnations has the incarnation of each of those members, and 0 for the
	// others. The assertion lapses when one of them takes another.
	Incarnations record.Incarnations
}

// Code implements wire.Message.
func (r *VouchRequest) Code(c *wire.Codec) { r.Incarnations.Code(c) }
