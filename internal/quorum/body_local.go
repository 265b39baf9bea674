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
	timeout := transferTimeout
	if !isOnlyCopy && c.getVoters()&c.getPeers() != 0 {
		timeout = c.bodyGuard.getHedgeDelay(&c.health) + getTransferAllowance(length)
	}
	var data []byte
	var err error
	buffer, size := b.buffer, len(*b.buffer)
	if !isOnlyCopy && c.bodyGuard.isStalled() || c.bodyGuard.isFull() {
		return nil, errDiskSlow
	} else if !c.bodyGuard.runCall(timeout, func() { data, err = read(buffer) }) {
		b.buffer = recycle.GetBuffer(size)
		return nil, errDiskSlow
	}
	return data, err
}
