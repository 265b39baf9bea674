// Package testcluster runs a cluster of real nodes in one process, for tests.
// Each node has the real store on an in-memory file system, and the real quorum,
// repair and catalog code. Tests inject faults through Network and Node. A
// cluster works in real time and inside a testing/synctest bubble:
//
//	synctest.Test(t, func(t *testing.T) {
//		cluster := testcluster.New(t, testcluster.Options{Size: 3, ManualRepair: true})
//		held := cluster.Hold(testcluster.Requests("Apply").From(0).To(1, 2))
//		go write(cluster.Nodes[0].GetCoordinator())
//		cluster.WaitForMessages(held, 2)
//		cluster.Nodes[0].LosePower()
//		held.Release()
//	})
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/repair"
	"plenum/internal/scheduler"
	"plenum/internal/store"
)

// The root access key of every cluster.
const (
	RootAccessKeyID = "TESTROOTACCESSKEY"
	RootSecret      = "test-root-secret"
)

// waitTimeout bounds WaitUntil. It is the time within which anti-entropy must
// find any divergence.
const waitTimeout = 5 * time.Minute

// Options configures a Cluster. Only Size is required.
type Options struct {
	Size int
	// SpareCount further nodes have no process until they are added as members.
	SpareCount int
	// Seed determines the random choices of the network, disks and nodes.
	Seed uint64
	// ManualRepair stops background repair once the cluster has formed, so that
	// replicas stay as a test leaves them. See Node.StartRepair.
	ManualRepair bool
	// SyncDelay is how long each sync of a log segment takes.
	SyncDelay time.Duration
	// DiskBytes is the capacity of each disk. Default 1 TiB. See Node.SetDiskBytes.
	DiskBytes int64
	// BodyDiskCount is the number of body disks of each node. With none, bodies are in DataDirectory.
	BodyDiskCount int
	// Logger receives the logs of all nodes. Nil discards them.
	Logger *slog.Logger
	// These may change the options of each process before it starts.
	ConfigureScheduler func(*scheduler.Options)
	ConfigureStore     func(*store.Options)
	ConfigureQuorum    func(*quorum.Options)
	ConfigureRepair    func(*repair.Options)
	ConfigureCatalog   func(*catalog.Options)
}

// Cluster is a set of nodes and the network between them.
type Cluster struct {
	*Network
	Nodes []*Node

	t       testing.TB
	options Options
	names   []string
}

// NewStopped returns a cluster whose nodes have empty disks and no process. The
// cluster stops when the test ends.
func NewStopped(t testing.TB, options Options) *Cluster {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	c := &Cluster{t: t, options: options}
	for member := range options.Size + options.SpareCount {
		node := &Node{Member: member, cluster: c, witness: store.NewMemoryWitness()}
		node.SetDiskBytes(cmp.Or(options.DiskBytes, defaultDiskBytes))
		node.addBodyDisks(options.BodyDiskCount)
		node.setFS(node.newEmptyFS(), nil)
		c.Nodes = append(c.Nodes, node)
		if member < options.Size {
			node.Name = fmt.Sprintf("node%02d", member)
			c.names = append(c.names, node.Name)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.Network = newNetwork(c.Nodes, options.Seed, ctx.Done())
	t.Cleanup(func() {
		cancel()
		for _, node := range c.Nodes {
			node.getProcess().crash(func() {})
		}
		c.tasks.Wait()
	})
	return c
}

// New is NewStopped, and then starts every node and waits until it votes.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := NewStopped(t, options)
	c.options.ManualRepair = true
	for _, node := range c.Nodes[:options.Size] {
		node.Start()
	}
	c.options.ManualRepair = options.ManualRepair
	c.StartRepair()
	c.WaitUntilVoting()
	c.WaitUntil("all nodes are ready", func() bool {
		return !slices.ContainsFunc(c.Nodes[:options.Size], func(node *Node) bool { return !node.GetCoordinator().IsReady() })
	})
	if options.ManualRepair {
		c.StopRepair()
	}
	return c
}

// NewRootCaller returns a caller with the root access key, for one request.
func NewRootCaller() *catalog.Caller { return &catalog.Caller{AccessKeyID: RootAccessKeyID} }

// StartRepair calls Node.StartRepair on every running node.
func (c *Cluster) StartRepair() {
	for _, node := range c.Nodes {
		node.StartRepair()
	}
}

// StopRepair calls Node.StopRepair on every node.
func (c *Cluster) StopRepair() {
	for _, node := range c.Nodes {
		node.StopRepair()
	}
}

// WaitUntil polls condition, and fails the test if it stays false for five
// minutes.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for started := time.Now(); !condition(); {
		elapsed := time.Since(started)
		if elapsed > waitTimeout {
			c.t.Fatalf("timeout after %v waiting until %s\n%s", waitTimeout, description, c.DescribeNodes())
		}
		time.Sleep(min(time.Millisecond+elapsed/10, time.Second))
	}
}

// WaitForMessages waits until rule has selected at least count messages.
func (c *Cluster) WaitForMessages(rule *Rule, count int) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("a rule selects %d messages", count), func() bool { return len(rule.GetMessages()) >= count })
}

// WaitUntilVoting waits until every running member votes.
func (c *Cluster) WaitUntilVoting() {
	c.t.Helper()
	c.WaitUntil("all running nodes vote", func() bool {
		return !slices.ContainsFunc(c.ListMembers(), func(node *Node) bool { return node.IsRunning() && !node.IsVoting() })
	})
}

// IsConverged reports whether all members vote, have equal digests and know of no
// damage.
func (c *Cluster) IsConverged() bool {
	members := c.ListMembers()
	return !slices.ContainsFunc(members, func(node *Node) bool {
		return !node.IsVoting() || node.GetStatus().DamagedCount+node.GetStatus().TentativeCount > 0 || node.GetStatus().Digest != members[0].GetStatus().Digest
	})
}

// WaitUntilConverged waits until IsConverged.
func (c *Cluster) WaitUntilConverged() {
	c.t.Helper()
	c.WaitUntil("all nodes converge", c.IsConverged)
}

// WaitUntilCollected waits until IsConverged and no node holds a tombstone.
func (c *Cluster) WaitUntilCollected() {
	c.t.Helper()
	c.WaitUntil("all nodes converge and purge their tombstones", func() bool {
		return c.IsConverged() && c.ListMembers()[0].GetStatus().TombstoneCount == 0
	})
}

// DescribeNodes returns one line of status for each node.
func (c *Cluster) DescribeNodes() string {
	var description []byte
	for _, node := range c.Nodes {
		if !node.IsRunning() {
			description = fmt.Appendf(description, "node %d: stopped\n", node.Member)
			continue
		}
		status := node.GetStatus()
		description = fmt.Appendf(description,
			"node %d: voting=%t stale=%t failed=%t incarnations=%v epoch=%v minimum=%v digest=%v tombstones=%d damaged=%d reason=%q\n",
			node.Member, status.Voting, status.Stale, status.Failed, status.Incarnations[:len(c.Nodes)], status.DiskEpoch,
			status.MinEpochs[:len(c.Nodes)], status.Digest, status.TombstoneCount, status.DamagedCount, status.Reason)
		if membership := status.Membership; membership != nil {
			description = fmt.Appendf(description, "  %s: %+v leaving=%d pending=%d transferred=%d %s\n", node.Name,
				membership.Configuration, membership.Leaving, membership.PendingTransfer, status.Standing.Transferred, node.GetRepairer().GetReport().Blocker)
		}
	}
	return string(description)
}
