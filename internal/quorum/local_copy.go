package quorum

import (
	"context"
	"plenum/internal/replica"
)

// StoreLocally makes this node's disk hold value, which a read has returned, or a
// newer version. Unlike a read repair it is never dropped, and it is durable on return.
func (c *Coordinator) StoreLocally(value *Value) error {
	var local replica.LocalEntry
	if c.cluster.Local.Lookup(value.Key, &local) == nil && !local.Version.Less(value.Version) {
		return nil
	}
	request, err := c.fetchForApply(value.KeyVersion(), value.BodySize(), value.holders)
	if err != nil {
		return err
	}
	request.WriteBack = true
	ctx, cancel := context.WithTimeout(c.lifetime, availableTimeout)
	defer cancel()
	_, err = c.cluster.Local.Apply(ctx, request)
	return err
}
