package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"plenum/internal/cluster"
	"plenum/internal/quorum"
	"plenum/internal/replica"
)

// maxEditAttempts bounds the proposals of one command, each of which a concurrent step or command may precede.
const maxEditAttempts = 20

// ErrRefused marks a command that has changed nothing, and whose repetition would not help.
var ErrRefused = errors.New("refused")

func refuse(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, arguments...))
}

// edit commits the result of change for the current membership. change modifies next, or reports that there is nothing to do.
func (c *Changer) edit(ctx context.Context, change func(s *state, next *replica.Membership) (isChanged bool, err error)) error {
	view := c.options.Cluster
	for range maxEditAttempts {
		switch name := view.GetName(view.Self); {
		case view.IsRemoved():
			return refuse("%s is no member any more; run the command on a member", name)
		case !view.Local.GetHeader().Voting:
			return refuse("%s does not vote; run the command on a member that does", name)
		case view.Local.GetClusterVersion() < replica.Version5:
			return refuse("the upgrade is unfinished; see `plenum status`")
		}
		s := c.getState(ctx)
		// No answer, not even a refusal, may rest on a membership that is outdated.
		if err := c.adoptSuccessor(ctx, s.Membership); err != nil {
			return fmt.Errorf("a change needs a voting majority of %s: %w", s.joinNames(s.GetVoters()), err)
		} else if view.GetMembership() != s.Membership {
			continue
		}
		next := s.NewSuccessor()
		if isChanged, err := change(s, next); err != nil || !isChanged {
			return err
		}
		isAccepted, err := c.propose(ctx, s.Membership, next)
		if err != nil && !errors.Is(err, quorum.ErrConflict) {
			return fmt.Errorf("the change may or may not take effect; repeat the command: %w", err)
		} else if isAccepted {
			return nil
		}
	}
	return fmt.Errorf("other changes came first in %d attempts; repeat the command", maxEditAttempts)
}

func (s *state) findMember(name string) (int, error) {
	member, found := s.FindMember(name)
	if !found {
		return 0, refuse("%q is no member; the members are %s", name, s.joinNames(s.Members))
	}
	return member, nil
}

// getAddresses returns the peer address of each member of membership, by name, as far as this node knows it.
func (c *Changer) getAddresses(membership *replica.Membership) map[string]string {
	addresses := map[string]string{}
	for member := range membership.Members.All() {
		slot := membership.Slots[member]
		if address := cmp.Or(slot.Address, c.options.Addresses[slot.Name]); address != "" {
			addresses[slot.Name] = address
		}
	}
	return addresses
}

// GetAddresses returns the peer address of each current member, by name.
func (c *Changer) GetAddresses() map[string]string {
	return c.getAddresses(c.options.Cluster.GetLatestMembership())
}

func (c *Changer) checkAddress(s *state, name, address string) error {
	for other, used := range c.getAddresses(s.Membership) {
		if used == address && other != name {
			return refuse("the peer address %s is that of %s", address, other)
		}
	}
	return nil
}

// Add makes a passive member with name, which becomes a voter once it has copied the data. Until then it may be
// repeated with the same address, and returns the same index and id.
func (c *Changer) Add(ctx context.Context, name, address string) (index int, id string, err error) {
	err = c.edit(ctx, func(s *state, next *replica.Membership) (bool, error) {
		if member, found := s.FindMember(name); found {
			if s.OldVoters.Contains(member) || s.Leaving.Contains(member) || s.Slots[member].Address != address {
				return false, refuse("%s is a member already", name)
			}
			index, id = member, s.Slots[member].ID
			return false, nil
		}
		if index, id = (^s.Members).First(), strings.ToLower(rand.Text()); index >= len(c.options.Cluster.Replicas) {
			return false, refuse("the cluster has %d members, which is the limit", s.Members.Count())
		}
		next.Members.Add(index)
		next.Slots[index] = replica.MemberSlot{Name: name, ID: id, Address: address, MinIncarnation: max(1, s.Slots[index].MinIncarnation)}
		return true, c.checkAddress(s, name, address)
	})
	return index, id, err
}

// Remove begins the removal of the member with name, unless that would leave no working majority.
func (c *Changer) Remove(ctx context.Context, name string) error {
	return c.edit(ctx, func(s *state, next *replica.Membership) (bool, error) {
		member, err := s.findMember(name)
		if err != nil || s.Leaving.Contains(member) {
			return false, err
		}
		next.Leaving.Add(member)
		remaining := s.OldVoters &^ next.Leaving
		if !s.OldVoters.Contains(member) {
			return true, nil
		} else if remaining == 0 {
			return false, refuse("%s is the last voting member", name)
		} else if err := s.checkMajority(remaining); err != nil {
			return false, refuse("removing %s would leave no working majority: %v", name, err)
		}
		return true, nil
	})
}

// Keep aborts the removal of the member with name.
func (c *Changer) Keep(ctx context.Context, name string) error {
	return c.edit(ctx, func(s *state, next *replica.Membership) (bool, error) {
		member, err := s.findMember(name)
		next.Leaving &^= cluster.NewSet(member)
		return next.Leaving != s.Leaving, err
	})
}

// SetAddress makes all members dial the member with name at address.
func (c *Changer) SetAddress(ctx context.Context, name, address string) error {
	return c.edit(ctx, func(s *state, next *replica.Membership) (bool, error) {
		member, err := s.findMember(name)
		if err != nil {
			return false, err
		}
		next.Slots[member].Address = address
		return s.Slots[member].Address != address, c.checkAddress(s, name, address)
	})
}

// Change describes a member that is being added or removed.
type Change struct {
	Name string `json:"name"`
	// IsRemoval is false for an addition.
	IsRemoval bool `json:"is_removal"`
	// IsPassive means that the member counts toward no majority.
	IsPassive bool `json:"is_passive"`
	// Step says what the change is doing or waiting for.
	Step         string `json:"step"`
	AbortCommand string `json:"abort_command"`
}

// ListChanges returns the changes in progress, as this member sees them.
func (c *Changer) ListChanges(ctx context.Context) (changes []Change) {
	s := c.getState(ctx)
	s.Membership = c.options.Cluster.GetLatestMembership()
	for member := range s.SelectChanging().All() {
		name := s.Slots[member].Name
		change := Change{
			Name: name, IsRemoval: s.Leaving.Contains(member), IsPassive: !s.GetVoters().Contains(member),
			Step: s.describeStep(member), AbortCommand: "plenum member remove " + name,
		}
		if change.IsRemoval {
			change.AbortCommand = "plenum member keep " + name
		}
		changes = append(changes, change)
	}
	return changes
}
