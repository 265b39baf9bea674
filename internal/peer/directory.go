package peer

import (
	"errors"
	"fmt"
	"slices"

	"plenum/internal/replica"
)

var errChanged = errors.New("the member has been removed, or has a new address")

// contact identifies the member with one index, and says where to dial it. The zero value is a vacant index.
type contact struct {
	name, id string
	// address is preferred to fallbackAddress, which is empty unless the two differ.
	address, fallbackAddress string
}

// getMembership returns the latest one, or nil if the members are not known to have changed.
func (o *Options) getMembership() *replica.Membership {
	if o.GetMembership == nil {
		return nil
	}
	if membership := o.GetMembership(); membership.Number > 0 {
		return membership
	}
	return nil
}

// getContact returns the current contact of index.
func (o *Options) getContact(index int) contact {
	membership := o.getMembership()
	switch {
	case membership == nil && index < len(o.Names):
		return contact{name: o.Names[index], address: o.Addresses[index]}
	case membership == nil || !membership.Members.Contains(index):
		return contact{}
	}
	slot := membership.Slots[index]
	found := contact{name: slot.Name, id: slot.ID, address: slot.Address}
	// The file may be the only way to correct an address, since a change of the membership needs a majority.
	if configured := o.AddressesByName[slot.Name]; slot.Address == "" {
		found.address = configured
	} else if configured != slot.Address {
		found.fallbackAddress = configured
	}
	return found
}

// identifySender returns the index of the sender of other, or why the two sides are not members of one cluster.
func (n *Network) identifySender(own, other *hello) (int, error) {
	options := &n.options
	if check := options.StatusCheck; check != nil && other.status != nil && other.status.Membership != nil {
		check.ObserveStatus(other.index, other.status)
	}
	membership := options.getMembership()
	switch {
	case membership == nil && other.status != nil && other.status.Membership != nil && slices.Index(options.Names, other.sender) == other.index && other.id == "":
		return other.index, nil // The StatusCheck has found a conflict, and reports it.
	case membership == nil && !slices.Equal(other.names, own.names):
		return 0, fmt.Errorf("%w: %q has the member list %q, expected %q", ErrRefused, other.sender, other.names, own.names)
	case membership == nil:
		return slices.Index(options.Names, other.sender), nil
	case !membership.HasMember(options.Self, options.ID) || membership.Slots[options.Self].Name != options.Name:
		return 0, fmt.Errorf("%w: this node, %q with index %d, is not among the current members", ErrRefused, options.Name, options.Self)
	case other.version < replica.Version5 || !membership.HasMember(other.index, other.id) || membership.Slots[other.index].Name != other.sender:
		return 0, fmt.Errorf("%w: %q with index %d is not among the current members", ErrRefused, other.sender, other.index)
	}
	return other.index, nil
}
