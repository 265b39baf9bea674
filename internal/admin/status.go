package admin

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/repair"
	"plenum/internal/replica"
)

// pollTimeout is how long a member may take to answer before it counts as unreachable.
const pollTimeout = time.Second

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
	Verdict
	Nodes []NodeStatus `json:"nodes"`
}

// NodeStatus describes one member. An unreachable one has no counts and no digest.
type NodeStatus struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	// Reason says why the member does not vote or cannot be reached.
	Reason         string `json:"reason,omitempty"`
	ObjectCount    uint64 `json:"object_count"`
	TombstoneCount uint64 `json:"tombstone_count"`
	DamagedCount   uint64 `json:"damaged_count"`
	// Digest is equal on members that hold identical records.
	Digest      string `json:"digest"`
	Incarnation uint64 `json:"incarnation"`
	LiveBytes   int64  `json:"live_bytes"`
	UsedBytes   int64  `json:"used_bytes"`
	FreeBytes   int64  `json:"free_bytes"`
	DiskFull    bool   `json:"disk_full"`
	DiskFailed  bool   `json:"disk_failed"`
	// BehindSeconds and VerifiedAgeSeconds are from the reporting node's
	// repair.PeerReport about this member.
	BehindSeconds      float64  `json:"behind_seconds"`
	VerifiedAgeSeconds *float64 `json:"verified_age_seconds,omitempty"`
	// Repair is the member's own report.
	Repair repair.Report `json:"repair,omitzero"`
}

// getSelf returns the status of the reporting node.
func (s *Status) getSelf() *NodeStatus {
	return &s.Nodes[slices.IndexFunc(s.Nodes, func(node NodeStatus) bool { return node.Name == s.Node })]
}

// monitor collects the Status.
type monitor struct {
	options  Options
	replicas []replica.Replica
	// latest is nil before the first poll.
	latest atomic.Pointer[Status]
}

func newMonitor(options Options) *monitor {
	replicas := slices.Clone(options.Cluster.Replicas)
	replicas[options.Cluster.Self] = options.Repairer.GetReplica()
	return &monitor{options: options, replicas: replicas}
}

// poll asks all members for their state. It ignores the cancellation of ctx,
// which would make them look unreachable in the metrics.
func (m *monitor) poll(ctx context.Context) *Status {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout)
	defer cancel()
	cluster := m.options.Cluster
	status := &Status{
		Node: cluster.Names[cluster.Self], ClusterID: m.options.ClusterID, Version: m.options.Version,
		Time: time.Now().UTC(), Nodes: make([]NodeStatus, cluster.Size()),
	}
	var calls sync.WaitGroup
	for member := range m.replicas {
		calls.Go(func() { status.Nodes[member] = m.pollMember(ctx, member) })
	}
	calls.Wait()
	for _, peer := range status.getSelf().Repair.Peers {
		node := &status.Nodes[slices.Index(cluster.Names, peer.Name)]
		node.BehindSeconds, node.VerifiedAgeSeconds = peer.BehindSeconds, peer.VerifiedAgeSeconds
	}
	status.Ready = m.options.Coordinator.IsReady()
	status.Verdict = evaluateNodes(status.Nodes)
	m.latest.Store(status)
	return status
}

func (m *monitor) pollMember(ctx context.Context, member int) NodeStatus {
	name := m.options.Cluster.Names[member]
	reply, err := m.replicas[member].GetStatus(ctx, &replica.StatusRequest{})
	if err != nil {
		reason := err.Error()
		if connection := m.options.GetPeerStats()[member]; !connection.Connected && connection.LastError != "" {
			reason = connection.LastError
		} else if ctx.Err() != nil {
			reason = "no answer within " + pollTimeout.String()
		}
		return NodeStatus{Name: name, State: StateUnreachable, Reason: reason}
	}
	node := NodeStatus{
		Name: name, State: StateRecovering, Reason: reply.Reason,
		ObjectCount: reply.ObjectCount, TombstoneCount: reply.TombstoneCount, DamagedCount: reply.DamagedCount,
		Digest: reply.Digest.String(), Incarnation: reply.Incarnation,
		LiveBytes: reply.LiveBytes, UsedBytes: reply.UsedBytes, FreeBytes: reply.FreeBytes,
		DiskFull: reply.DiskFull, DiskFailed: reply.Failed,
	}
	if reply.Voting && !reply.Failed {
		node.State = StateVoting
	}
	_ = json.Unmarshal(reply.Report, &node.Repair) // During an upgrade, fields of another type stay empty.
	return node
}
