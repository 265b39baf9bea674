package quorum

import (
	"context"
	"errors"
	"slices"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/replica"
)

var errDiskSlow = errors.New("this node's disk has not answered in time")

var localEntryPool recycle.SlicePool[replica.LocalEntry]

// lookUpKeys sets each of values to the local entry of the key at the same index. Only keys that
// are not cached cost a goroutine and a timer. It returns errDiskSlow instead of waiting for the disk.
func (c *Coordinator) lookUpKeys(keys []string, values []Value) error {
	// HaveCommonMajority needs a bucket to be looked up after the objects that precede it, also if only the bucket is cached.
	if index := slices.IndexFunc(keys, func(key string) bool { return key[0] == record.BucketKeySpace }); index > 0 {
		if err := c.lookUpKeys(keys[:index], values[:index]); err != nil {
			return err
		}
		keys, values = keys[index:], values[index:]
	}
	local := c.cluster.Local
	var misses []int
	for index, key := range keys {
		values[index] = Value{}
		if len(keys) > replica.MaxPointLookups || !local.LookupCached(key, &values[index].LocalEntry) {
			misses = append(misses, index)
		}
	}
	if len(misses) == 0 {
		return nil
	}
	// The call may outlast keys and values.
	missedKeys, entries := make([]string, len(misses)), localEntryPool.Get(len(misses))
	for position, index := range misses {
		missedKeys[position] = keys[index]
	}
	var err error
	isFinished := c.members.IndexGuard.TryCall(c.members.GetLookupTimeout(len(misses)), func() {
		err = local.LookupAll(missedKeys, func(position int, entry *replica.LocalEntry) { entries[position] = *entry })
	})
	if !isFinished {
		return errDiskSlow
	}
	for position, index := range misses {
		values[index].LocalEntry = entries[position]
	}
	localEntryPool.Put(entries)
	return err
}

// IsLocalDiskVoting reports whether the records of this node's disk count in a majority.
func (c *Coordinator) IsLocalDiskVoting() bool { return c.members.IsVoting(c.cluster.Self) }

// ReadLocal sets *value from this node's disk, which may be arbitrarily stale. It fails if the disk is slow.
func (c *Coordinator) ReadLocal(key string, value *Value) error {
	*value = Value{}
	if c.cluster.Local.LookupCached(key, &value.LocalEntry) {
		return nil
	}
	values := make([]Value, 1)
	err := c.lookUpKeys([]string{key}, values)
	*value = values[0]
	return err
}

// listLocally returns this member's page, or errDiskSlow. The timeout is short even if the peers seem to be
// no majority, since that knowledge may be outdated. The caller then asks this member beside them.
func (c *Coordinator) listLocally(ctx context.Context, request *replica.ListRequest) (*replica.ListReply, error) {
	if !c.members.IsVoting(c.cluster.Self) {
		return nil, replica.ErrNotVoting
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var page *replica.ListReply
	var err error
	if !c.members.ListGuard.TryCall(members.MaxHedgeDelay, func() { page, err = c.cluster.Local.List(ctx, request) }) {
		return nil, errDiskSlow
	}
	return page, err
}

// StoreLocally makes this node's disk hold value, which a read has returned, or a newer version. Unlike
// a read repair it is never dropped. It is durable on return, or goes on in the background if the disk is slow.
func (c *Coordinator) StoreLocally(value *Value) error {
	var local Value
	if c.ReadLocal(value.Key, &local) == nil && !local.Version.Less(value.Version) {
		return nil
	}
	request, err := c.content.FetchForApply(value.KeyVersion(), value.BodySize(), value.Holders)
	if err != nil {
		return err
	}
	request.WriteBack = true
	timeout := availableTimeout
	if c.members.IndexGuard.HasOverdueCalls() {
		timeout = 0
	}
	var applyError error
	isFinished := c.members.IndexGuard.RunCall(timeout, func() {
		ctx, cancel := context.WithTimeout(c.members.Lifetime, members.TransferTimeout)
		defer cancel()
		_, applyError = c.members.GetReplica(c.cluster.Self).Apply(ctx, request)
	})
	if !isFinished {
		return errDiskSlow
	}
	return applyError
}

// MayHaveRecord reports false if this member votes, and its disk has no record, tombstone or suspect mark under prefix.
func (c *Coordinator) MayHaveRecord(ctx context.Context, prefix string) bool {
	page, err := c.listLocally(ctx, &replica.ListRequest{Prefix: prefix, Limit: 1, IncludesTombstones: true})
	return err != nil || len(page.Entries) > 0
}

// IsLocallyEmpty reports whether this member's disk, which may be stale, shows without delay that no key under prefix is live.
func (c *Coordinator) IsLocallyEmpty(ctx context.Context, prefix string) bool {
	page, err := c.listLocally(ctx, &replica.ListRequest{Prefix: prefix, Limit: 1})
	return err == nil && !page.Truncated
}
