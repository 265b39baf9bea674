package quorum

import "time"

// GetReplacedWriteTime returns when the records that the write replaces were written, by the fastest clock of that time.
// It does not cover a concurrent write, or a tombstone that was purged long ago.
func (p *pendingCommit) GetReplacedWriteTime() time.Time {
	return time.UnixMicro(int64(p.lastWrite.winnerTime))
}
