package quorum

import (
	"plenum/internal/recycle"
	"plenum/internal/replica"
)

// retryLocalLookup finds a version that reached this node during the query, or
// that a write in flight has replaced here.
func (b *Body) retryLocalLookup() {
	c := b.coordinator
	local, write := c.cluster.Local, b.value.KeyVersion()
	if !local.GetHeader().Voting || b.value.hasBypassedDisk && !b.value.holders.Contains(c.cluster.Self) {
		return
	}
	var entry replica.LocalEntry
	var err error
	if c.indexGuard.tryCall(c.getLookupTimeout(1), func() { err = local.LookupVersion(write, &entry) }) && err == nil {
		b.value = new(*b.value)
		b.value.LocalEntry, b.value.isLocal = entry, !entry.Damaged
	}
}

// prefetchBody lets the disk read the body of entry during the query's round trip. The kernel's page cache holds the
// result, so a request that then needs no body, or another version, has nothing to free. See journal/slow-disks.md.
func (c *Coordinator) prefetchBody(entry *replica.LocalEntry) {
	local := c.cluster.Local
	if c.getPeers() == 0 || !local.NeedsPrefetch(entry) {
		return
	}
	guard, copied := c.getBodyGuard(entry), *entry
	if guard.prefetchCallCount.Add(1) > maxPrefetchCalls || guard.isSuspect() {
		guard.prefetchCallCount.Add(-1)
		return
	}
	c.counters.prefetchedBodies.Add(1)
	c.pool.start(func() {
		defer guard.prefetchCallCount.Add(-1)
		local.PrefetchBody(&copied)
	})
}

// readLocalBody returns the next length bytes from this node's copy, or errDiskSlow. isOnlyCopy is as in readDisk.
func (b *Body) readLocalBody(length int64, isOnlyCopy bool) ([]byte, error) {
	local := b.coordinator.cluster.Local
	if data := local.ReadCachedBody(&b.value.LocalEntry, b.offset, length, b.buffer); data != nil {
		return data, nil
	}
	entry, offset := b.value.LocalEntry, b.offset
	return b.readDisk(length, isOnlyCopy, func(buffer *[]byte) ([]byte, error) {
		return local.ReadLocalBody(&entry, offset, length, buffer)
	})
}

// readDisk returns the result of read, which reads length bytes and may outlive b, or errDiskSlow.
// With isOnlyCopy it waits for transferTimeout, also on a stalled disk.
func (b *Body) readDisk(length int64, isOnlyCopy bool, read func(buffer *[]byte) ([]byte, error)) ([]byte, error) {
	c := b.coordinator
	guard, timeout := c.getBodyGuard(&b.value.LocalEntry), transferTimeout
	if !isOnlyCopy && c.getVoters()&c.getPeers() != 0 {
		timeout = guard.getHedgeDelay(&c.health) + getTransferAllowance(length)
	}
	var data []byte
	var err error
	buffer, size := b.buffer, len(*b.buffer)
	if !isOnlyCopy && guard.isStalled() || guard.isFull() {
		return nil, errDiskSlow
	} else if !guard.runCall(timeout, func() { data, err = read(buffer) }) {
		b.buffer = recycle.GetBuffer(size)
		return nil, errDiskSlow
	}
	return data, err
}
