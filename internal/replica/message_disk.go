package replica

import (
	"strings"

	"plenum/internal/wire"
)

// DiskState is the condition of a body directory.
type DiskState string

// The values of DiskState.
const (
	DiskOK DiskState = "ok"
	// DiskFull means that the disk serves reads and takes no new bodies.
	DiskFull DiskState = "full"
	// DiskStalled means that a call to the disk has not returned. Its content still counts, and new content goes to other disks.
	DiskStalled DiskState = "stalled"
	// DiskMissing means that the directory is absent, empty or no longer configured.
	DiskMissing DiskState = "missing"
	// DiskFailed means that the disk had an I/O error, or is not this member's.
	DiskFailed DiskState = "failed"
	// DiskRefilling means that the disk is in use, and lacks bodies that it or the
	// disk that it replaces once had.
	DiskRefilling DiskState = "refilling"
)

// RetiredDiskProblem ends the DiskStatus.Problem of a disk that the operator has removed from the configuration.
const RetiredDiskProblem = "it is in none of the configured body directories"

// AbsentDataDirectoryProblem is the DiskStatus.Problem of the data directory, which is listed only while it is absent.
const AbsentDataDirectoryProblem = "the data directory has been unmounted or emptied"

// RebuildingReason is the StatusReply.Reason of a member that counts as failed until its index has been rebuilt.
const RebuildingReason = "the index is being rebuilt from the log"

// DiskStatus describes one body directory.
type DiskStatus struct {
	Path  string
	State DiskState
	// Problem says why the state is DiskStalled, DiskMissing or DiskFailed.
	Problem string
	// FreeBytes and TotalBytes describe the file system, which directories may share.
	// UsedBytes is the space of the current bodies in the directory.
	FreeBytes, TotalBytes, UsedBytes int64
	// LostRecordCount is this directory's share of StatusReply.DamagedCount, without
	// the records that have a damage mark of their own.
	LostRecordCount uint64
}

// HasUnavailableBodies reports whether the disk may return with bodies that count as lost: it is
// not in use, and the operator has neither replaced nor retired it.
func (d DiskStatus) HasUnavailableBodies() bool {
	return d.LostRecordCount > 0 && (d.State == DiskMissing || d.State == DiskFailed) && !strings.HasSuffix(d.Problem, RetiredDiskProblem)
}

// Code implements wire.Message.
func (d *DiskStatus) Code(c *wire.Codec) {
	c.String(&d.Path)
	c.String((*string)(&d.State))
	c.String(&d.Problem)
	for _, size := range []*int64{&d.FreeBytes, &d.TotalBytes, &d.UsedBytes} {
		wire.Int(c, size)
	}
	wire.Int(c, &d.LostRecordCount)
}

// ScopeUsage is the live objects whose keys have one scope: what follows the key space, up to the first "/".
type ScopeUsage struct {
	Scope              string
	ObjectCount, Bytes int64
}

// HistoryScopeSuffix ends a ScopeUsage.Scope that counts the noncurrent versions and delete markers of a scope.
const HistoryScopeSuffix = "/history"
