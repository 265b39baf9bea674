package testcluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"plenum/internal/membership"
	"plenum/internal/replica"
	"plenum/internal/store"
)

// Identity is what a node's configuration file says about it.
type Identity struct {
	// Name is empty for a spare node that has never been added, and ID for the first members.
	Name, ID string
}

// getFirstNames returns members.Cluster.Names.
func (n *Node) getFirstNames() []string {
	if n.ID != "" {
		return nil
	}
	return n.cluster.names
}

// GetChanger returns the node's membership.Changer.
func (n *Node) GetChanger() *membership.Changer { return n.getProcess().changer }

// GetMembership returns the latest membership that the newest process of any node has adopted. It ignores the
// stopped nodes from another history than the first running one.
func (c *Cluster) GetMembership() *replica.Membership {
	var latest *replica.Membership
	first := slices.IndexFunc(c.Nodes, (*Node).IsRunning)
	for _, node := range c.Nodes {
		if node.getProcess() == nil || node.GetStore().GetMembership() == nil {
			continue
		}
		isDiscarded := !node.IsRunning() && first >= 0 && !c.Nodes[first].GetHistoryID().IsZero() && node.GetHistoryID() != c.Nodes[first].GetHistoryID()
		if !isDiscarded && node.GetStore().GetMembership().GetNumber() > latest.GetNumber() {
			latest = node.GetStore().GetMembership()
		}
	}
	return cmp.Or(latest, replica.NewFirstMembership(c.names))
}

// ListMembers returns the nodes whose indexes are in GetMembership.
func (c *Cluster) ListMembers() (nodes []*Node) {
	for member := range c.GetMembership().Members.All() {
		nodes = append(nodes, c.Nodes[member])
	}
	return nodes
}

// Reinstall gives the node identity, an empty disk and no process.
func (n *Node) Reinstall(identity Identity) {
	n.WipeDisk()
	n.Identity, n.witness = identity, store.NewMemoryWitness()
}

// AddMember runs `plenum member add` on the node operator, and returns the new node, which has no process.
func (c *Cluster) AddMember(operator *Node) *Node {
	name := fmt.Sprint("added", c.GetMembership().Number)
	index, id, err := operator.GetChanger().Add(c.t.Context(), name, name+":9100")
	require.NoError(c.t, err, "add %s", name)
	c.Nodes[index].Reinstall(Identity{name, id})
	return c.Nodes[index]
}

// RemoveMember runs `plenum member remove` on the node operator, without waiting.
func (c *Cluster) RemoveMember(operator, removed *Node) {
	require.NoError(c.t, operator.GetChanger().Remove(c.t.Context(), removed.Name), "remove %s", removed.Name)
}

// WaitUntilChanged waits until no member is being added or removed.
func (c *Cluster) WaitUntilChanged() {
	c.t.Helper()
	c.WaitUntil("the change of the members is complete", func() bool { return c.GetMembership().SelectChanging() == 0 })
}

// checkMembers is the part of the handshake in which p, which has received status, checks that it and other are members.
func (p *process) checkMembers(other *process, status *replica.StatusReply) error {
	if status.Membership != nil {
		p.handshake.ObserveStatus(other.view.Self, status)
	}
	latest := p.view.GetLatestMembership()
	if !latest.HasMember(p.view.Self, p.view.ID) || !latest.HasMember(other.view.Self, other.view.ID) {
		return fmt.Errorf("%s or %s is not among the current members", p.view.Name, other.view.Name)
	}
	return nil
}
