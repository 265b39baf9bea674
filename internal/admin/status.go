package admin

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"plenum/internal/membership"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/usage"
)

// State is whether a member counts toward quorums.
type State string

// The states.
const (
	StateVoting      State = "voting"
	StateRecovering  State = "recovering"
	StateUnreachable State = "unreachable"
)

// Status is the cluster as one node sees it.
type Status struct {
	// Node is the name of the reporting node.
	Node      string    `json:"node"`
	ClusterID string    `json:"cluster_id"`
	Version   string    `json:"version"`
	Time      time.Time `json:"time"`
	// Ready means that quorum requests through the reporting node can succeed.
	Ready bool `json:"ready"`
	// IsRemoved means that the reporting node is no member any more.
	IsRemoved bool `json:"removed,omitempty"`
	Verdict
	MemberChanges []membership.Change `json:"member_changes,omitempty"`
	Nodes         []NodeStatus        `json:"nodes"`
	Backups       []BackupStatus      `json:"backups,omitempty"`
	// Buckets is the reporting node's view, and is set only for a request with the admin token.
	Buckets []BucketUsage `json:"buckets,omitempty"`
	// ClientRates has the amounts per second of the busiest clients of all reachable members. It needs the token too.
	ClientRates []usage.Entry `json:"client_rates,omitempty"`
}

// NodeStatus describes one member. An unreachable one has no counts and no digest.
type NodeStatus struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	// Version is the member's release, and ProtocolVersion its highest peer protocol. ClusterVersion is the one that
	// it knows all members to support. Both are 0 below replica.Version5.
	Version         string `json:"version,omitempty"`
	ProtocolVersion int    `json:"protocol_version,omitempty"`
	ClusterVersion  int    `json:"cluster_version,omitempty"`
	// Reason says why the member does not vote or cannot be reached.
	Reason         string `json:"reason,omitempty"`
	ObjectCount    uint64 `json:"object_count"`
	TombstoneCount uint64 `json:"tombstone_count"`
	DamagedCount   uint64 `json:"damaged_count"`
	// TentativeCount counts the records that the member does not yet know to be committed.
	TentativeCount uint64 `json:"tentative_count"`
	// Digest is equal on members that hold identical records.
	Digest      string `json:"digest"`
	Incarnation uint64 `json:"incarnation"`
	LiveBytes   int64  `json:"live_bytes"`
	UsedBytes   int64  `json:"used_bytes"`
	FreeBytes   int64  `json:"free_bytes"`
	TotalBytes  int64  `json:"total_bytes"`
	DiskFull    bool   `json:"disk_full"`
	DiskFailed  bool   `json:"disk_failed"`
	// GrowthBytesPerSecond is that of UsedBytes in up to the last hour. SecondsUntilFull is nil unless that is positive.
	GrowthBytesPerSecond *float64 `json:"growth_bytes_per_second,omitempty"`
	SecondsUntilFull     *float64 `json:"seconds_until_full,omitempty"`
	// BodyDisks has each body directory. FreeBytes and TotalBytes measure the file system of the data directory.
	BodyDisks []BodyDisk `json:"body_disks,omitempty"`
	// DiskIncomplete means that the disk was emptied, restored or rebuilt since the member last voted.
	DiskIncomplete bool `json:"disk_incomplete"`
	// ConfigurationDifferences has the keys whose values differ from the reporting node's.
	ConfigurationDifferences []string `json:"configuration_differences,omitempty"`
	// BehindSeconds is how long the member has been unreachable, recovering or far behind.
	BehindSeconds float64 `json:"behind_seconds"`
	// VerifiedAgeSeconds is from the reporting node's repair.PeerReport about this member.
	VerifiedAgeSeconds *float64 `json:"verified_age_seconds,omitempty"`
	// Repair is the member's own report.
	Repair repair.Report `json:"repair,omitzero"`
	// PageURL is the member's status page, unless that is bound to the loopback interface of another host.
	PageURL string `json:"page_url,omitempty"`

	// lacksBodyDisks means that DiskFull is set only because no body disk is in use.
	lacksBodyDisks bool
	// activity is nil if the member is unreachable.
	activity *activity
}

// getSelf returns the status of the reporting node.
func (s *Status) getSelf() *NodeStatus {
	return &s.Nodes[slices.IndexFunc(s.Nodes, func(node NodeStatus) bool { return node.Name == s.Node })]
}

func (n *NodeStatus) isVoting() bool { return n.State == StateVoting }

// isIntactVoter reports whether the member is known to hold every write that it has acknowledged.
func (n *NodeStatus) isIntactVoter() bool {
	return n.isVoting() && n.DamagedCount == 0 && n.getLostRecordCount() == 0
}

func (n *NodeStatus) hasStall(job string) bool {
	return slices.ContainsFunc(n.Repair.Stalls, func(stall repair.Stall) bool { return stall.Job == job })
}

// hasStalledDisk reports whether some requests would fail if they needed this member.
func (n *NodeStatus) hasStalledDisk() bool {
	return n.hasStall(replica.JobLogCommit) || n.hasStall(replica.JobIndexLookups) || n.hasStall(replica.JobBodyReads) ||
		slices.ContainsFunc(n.Repair.Stalls, func(stall repair.Stall) bool {
			return strings.HasPrefix(stall.Job, replica.JobBodyWritesPrefix)
		})
}

// isHungVoter reports whether the member votes, but writes hang on its data disk, or on each body disk with free space.
func (n *NodeStatus) isHungVoter() bool {
	isHung := func(disk BodyDisk) bool { return n.hasStall(replica.JobBodyWritesPrefix + disk.Path) }
	isWritable := func(disk BodyDisk) bool { return disk.isInUse() && disk.State != replica.DiskFull && !isHung(disk) }
	return n.isVoting() && (n.hasStall(replica.JobLogCommit) ||
		slices.ContainsFunc(n.BodyDisks, isHung) && !slices.ContainsFunc(n.BodyDisks, isWritable))
}

// isDonor reports whether the other members make anti-entropy passes over this one.
func (n *NodeStatus) isDonor() bool { return n.isVoting() && n.Repair.CatchUp == nil }

// getPeerReport returns what this member knows about another, or nil.
func (n *NodeStatus) getPeerReport(name string) *repair.PeerReport {
	index := slices.IndexFunc(n.Repair.Peers, func(report repair.PeerReport) bool { return report.Name == name })
	if index < 0 {
		return nil
	}
	return &n.Repair.Peers[index]
}

// mergePeerReports sets the ages of each node from the other nodes' reports.
func (s *Status) mergePeerReports() {
	for index := range s.Nodes {
		node := &s.Nodes[index]
		own := cmp.Or(s.getSelf().getPeerReport(node.Name), &repair.PeerReport{})
		node.BehindSeconds, node.VerifiedAgeSeconds = own.BehindSeconds, own.VerifiedAgeSeconds
		if own.VerifiedAgeSeconds != nil {
			continue
		}
		node.BehindSeconds = s.estimateBehindSeconds(node.Name)
		if !node.isDonor() {
			node.BehindSeconds = max(node.BehindSeconds, own.BehindSeconds)
		}
	}
}

// estimateBehindSeconds is for a member that the reporting node has not verified
// since it started. A node that has verified it knows when that member fell
// behind, or an earlier time if their link failed first. Any other node has
// counted only since its own start.
func (s *Status) estimateBehindSeconds(name string) float64 {
	var upperBounds []float64
	var lowerBound float64
	for index := range s.Nodes {
		switch report := s.Nodes[index].getPeerReport(name); {
		case report == nil:
		case report.VerifiedAgeSeconds != nil:
			upperBounds = append(upperBounds, report.BehindSeconds)
		default:
			lowerBound = max(lowerBound, report.BehindSeconds)
		}
	}
	if len(upperBounds) > 0 {
		return slices.Min(upperBounds)
	}
	return lowerBound
}
