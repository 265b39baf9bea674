// Package queueing models disks as FIFO queues. The computed latencies of `plenum bench queue` and the emulated disk
// of scripts/bench/disk share it.
package queueing

import (
	"cmp"
	"slices"
	"time"

	"github.com/spf13/pflag"
)

// OperationBytes is the largest transfer that counts as one operation.
const OperationBytes = 256 << 10

// Limit is the speed of a disk, which reads and writes share. A field that is 0 does not limit.
type Limit struct {
	BytesPerSecond, OperationsPerSecond uint64
}

// AddFlags adds the flags that set the limit.
func (limit *Limit) AddFlags(set *pflag.FlagSet) {
	set.Uint64Var(&limit.BytesPerSecond, "disk-bytes", 0, "bytes per second of a disk (default unlimited)")
	set.Uint64Var(&limit.OperationsPerSecond, "disk-operations", 0,
		"operations of up to 256 KiB per second of a disk (default unlimited)")
}

// GetServiceTime returns how long a transfer of byteCount bytes occupies the disk.
func (limit Limit) GetServiceTime(byteCount int64) time.Duration {
	var seconds float64
	if limit.BytesPerSecond > 0 {
		seconds = float64(byteCount) / float64(limit.BytesPerSecond)
	}
	if limit.OperationsPerSecond > 0 {
		operationCount := (byteCount + OperationBytes - 1) / OperationBytes
		seconds = max(seconds, float64(operationCount)/float64(limit.OperationsPerSecond))
	}
	return time.Duration(seconds * float64(time.Second))
}

// Disk serves one transfer at a time, in the order of submission. The zero value is idle at time 0.
type Disk struct {
	idleTime time.Duration
}

// SubmitTransfer returns the time at which the transfer completes.
func (disk *Disk) SubmitTransfer(arrival, serviceTime time.Duration) time.Duration {
	disk.idleTime = max(disk.idleTime, arrival) + serviceTime
	return disk.idleTime
}

// SelectEarliestIdle returns the disk with the least queued work. Submitting each transfer there is equivalent to one
// FIFO queue in front of all disks.
func SelectEarliestIdle(disks []*Disk) *Disk {
	return slices.MinFunc(disks, func(first, second *Disk) int { return cmp.Compare(first.idleTime, second.idleTime) })
}
