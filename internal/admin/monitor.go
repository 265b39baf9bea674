package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/peer"
	"plenum/internal/replica"
)

// pollTimeout is how long a member may take to answer before it counts as unreachable.
const pollTimeout = time.Second

// monitor collects the Status.
type monitor struct {
	// template has the fields of a Status that never change.
	template Status
	// listMembers returns the indexes of the members and of this node, in ascending order.
	listMembers func() []int
	getName     func(member int) string
	// members has an element for each index that a member may get.
	members []polledMember
	isReady func() bool
	// describeMembers, unless nil, sets the fields of a Status about changes of the members.
	describeMembers func(*Status)
	getPeerStats    func() []peer.Stats
	history         history
	growth          growthHistory
	followers       followerList
	// latest is nil before the first poll.
	latest atomic.Pointer[Status]
}

type polledMember struct {
	getStatus func(context.Context, *replica.StatusRequest) (*replica.StatusReply, error)
	// pending delivers the result of the last call. It is nil once that has been received.
	pending chan pollResult
}

type pollResult struct {
	reply *replica.StatusReply
	err   error
}

func newMonitor(options Options) *monitor {
	cluster := options.Cluster
	m := &monitor{
		listMembers: func() []int { return slices.Sorted(slices.Values(append(cluster.ListPeers(), cluster.Self))) },
		getName:     cluster.GetName,
		template:    Status{Node: cluster.GetName(cluster.Self), ClusterID: options.ClusterID, Version: options.Version},
		// The coordinator comes first, because its contact with the peers ends the vote of a restored disk.
		isReady:      func() bool { return options.Coordinator.IsReady() && options.Repairer.IsEpochAccepted() },
		getPeerStats: options.GetPeerStats,
	}
	if options.Changer != nil {
		m.describeMembers = func(status *Status) {
			status.MemberChanges, status.IsRemoved = options.Changer.ListChanges(context.Background()), cluster.IsRemoved()
		}
	}
	m.followers.read = func(ctx context.Context) ([]catalog.Follower, error) {
		return catalog.ListLocalFollowers(ctx, cluster.Local)
	}
	for member, target := range cluster.Replicas {
		if member == cluster.Self {
			target = reportingReplica{options.Repairer.GetReplica(), &options}
		}
		m.members = append(m.members, polledMember{getStatus: target.GetStatus})
	}
	return m
}

// poll asks all members for their state. Calls must not overlap.
func (m *monitor) poll() *Status {
	ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
	defer cancel()
	status := new(m.template)
	started := time.Now()
	if m.describeMembers != nil {
		m.describeMembers(status)
	}
	indexes := m.listMembers()
	status.Time, status.Nodes = started.UTC(), make([]NodeStatus, len(indexes))
	var calls sync.WaitGroup
	for position, member := range indexes {
		calls.Go(func() { status.Nodes[position] = m.pollMember(ctx, member) })
	}
	status.Backups = m.followers.listBackups(started)
	calls.Wait()
	status.mergePeerReports()
	m.growth = m.growth.addStatus(status)
	status.Ready = m.isReady()
	m.history.advance(started)
	status.Verdict = evaluateStatus(status, &m.history)
	status.Ready = status.Ready && !status.needsHungVoter()
	m.latest.Store(status)
	return status
}

// callMember returns when ctx ends even if the call does not, as on a hung local
// disk. It starts no other call until that one has returned.
func (p *polledMember) callMember(ctx context.Context) pollResult {
	for {
		isCurrent := p.pending == nil
		if isCurrent {
			results := make(chan pollResult, 1)
			p.pending = results
			go func() {
				reply, err := p.getStatus(ctx, &replica.StatusRequest{})
				results <- pollResult{reply, err}
			}()
		}
		select {
		case result := <-p.pending:
			p.pending = nil
			if isCurrent {
				return result
			}
		case <-ctx.Done():
			return pollResult{err: ctx.Err()}
		}
	}
}

func (m *monitor) pollMember(ctx context.Context, member int) NodeStatus {
	result := m.members[member].callMember(ctx)
	node, connection := NodeStatus{State: StateUnreachable}, m.getPeerStats()[member]
	switch {
	case result.err == nil:
		node = convertReply(result.reply)
	case !connection.Connected && connection.LastError != "":
		node.Reason = connection.LastError
	case ctx.Err() != nil:
		node.Reason = "no answer within " + pollTimeout.String()
	default:
		node.Reason = result.err.Error()
	}
	node.Name, node.ConfigurationDifferences = m.getName(member), connection.ConfigurationDifferences
	if node.activity != nil {
		node.PageURL = getPageURL(connection.Address, node.activity.AdminListen)
	}
	return node
}

func convertReply(reply *replica.StatusReply) NodeStatus {
	node := NodeStatus{
		State: StateRecovering, Reason: reply.Reason,
		ObjectCount: reply.ObjectCount, TombstoneCount: reply.TombstoneCount, DamagedCount: reply.DamagedCount,
		TentativeCount: reply.TentativeCount, Digest: reply.Digest.String(), Incarnation: reply.Incarnation,
		LiveBytes: reply.LiveBytes, UsedBytes: reply.UsedBytes, FreeBytes: reply.FreeBytes, TotalBytes: reply.TotalBytes,
		DiskFull: reply.DiskFull, DiskFailed: reply.Failed, DiskIncomplete: reply.DataLost, lacksBodyDisks: reply.LacksBodyDisks(),
	}
	for _, disk := range reply.Disks {
		node.BodyDisks = append(node.BodyDisks, BodyDisk(disk))
	}
	if reply.Voting && !reply.Failed {
		node.State = StateVoting
	}
	// During an upgrade, fields of another type stay empty.
	_ = json.Unmarshal(reply.Report, &node.Repair)
	_ = json.Unmarshal(reply.Activity, &node.activity)
	node.Version = cmp.Or(cmp.Or(node.activity, new(activity)).Version, earlierVersion)
	node.ProtocolVersion, node.ClusterVersion = reply.ProtocolVersion, reply.ClusterVersion
	return node
}
