package quorum

import "time"

// GetReplacedWriteTime returns when the records that the write replaces were written, by the fastest clock of that time.
// It does not cover a concurrent write, or a tombstone up to GetForgottenDeleteTime.
func (p *pendingCommit) GetReplacedWriteTime() time.Time {
	return time.UnixMicro(int64(p.lastWrite.winnerTime))
}

// GetForgottenDeleteTime returns the latest time at which a write key without a record may have been deleted,
// although GetReplacedWriteTime does not show that.
func (p *pendingCommit) GetForgottenDeleteTime() time.Time {
	if p.lastWrite.clockFloor == 0 {
		return time.Time{}
	}
	return time.UnixMicro(int64(p.coordinator.cluster.Local.GetForgottenTime(p.lastWrite.clockFloor)))
}

// SetMetadataUpdate is for a write of one item whose metadata depends on those times. If a retry is about to replace a later
// write than the previous attempts, update returns the new metadata. At most one of the write's versions takes effect.
func (p *pendingCommit) SetMetadataUpdate(update func() []byte) { p.updateMetadata = update }

// followBase calls the function of SetMetadataUpdate if base, on which the operation is about to be sent, needs that.
func (o *operation) followBase(base *Value) {
	if o.updateMetadata == nil {
		return
	}
	previous := o.lastWrite
	if o.lastWrite.merge(base.lastWrite); o.lastWrite != previous {
		o.own.Metadata = o.updateMetadata()
	}
}
