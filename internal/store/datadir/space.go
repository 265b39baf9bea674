package datadir

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"plenum/internal/replica"
	"plenum/internal/store/filesystem"
)

const (
	// MaxDefaultReserve bounds the reserve if Options.ReserveBytes is zero.
	MaxDefaultReserve = 4 << 30
	// The headroom is maxHeadroomBytes, or 1/minHeadroomsPerDisk of a small file system.
	maxHeadroomBytes    = 32 << 20
	minHeadroomsPerDisk = 32
	// NoSpaceBackoff is how long the disk counts as full after ENOSPC.
	NoSpaceBackoff = time.Second
)

// Space decides which writes fit (journal/full-disks.md). As space runs out, the
// store refuses in this order:
//
//  1. New content, once IsFull.
//  2. Write-backs and other records that free nothing, at FloorBytes.
//  3. Deletes that free no body, at MinimumBytes.
//
// It never refuses other deletes, the member state or a change of flags.
type Space struct {
	FreeBytes, TotalBytes int64
	IsFull                bool
	// AvailableBytes includes the spare files.
	AvailableBytes, FloorBytes, MinimumBytes int64
}

// MeasureSpace returns the current state of the file system.
func (d *Directory) MeasureSpace() Space {
	state := Space{IsFull: d.HasWriteLackedSpace(), AvailableBytes: math.MaxInt64}
	usage, err := d.FS.GetDiskUsage(d.options.Path)
	if err != nil {
		return state // ENOSPC still reveals a full disk.
	}
	state.FreeBytes, state.TotalBytes = int64(usage.AvailBytes), int64(usage.TotalBytes)
	spareBytes := d.GetSpareFileCount() * d.GetSpareFileBytes()
	state.IsFull = state.IsFull || state.FreeBytes < d.GetReserveBytes(state.TotalBytes)
	state.AvailableBytes = state.FreeBytes + spareBytes
	state.FloorBytes, state.MinimumBytes = d.headroomBytes/2+d.spare.compactionBytes.Load(), d.headroomBytes/8
	return state
}

// GetReserveBytes returns the free space below which a file system takes no new content.
func (d *Directory) GetReserveBytes(totalBytes int64) int64 {
	return cmp.Or(d.options.ReserveBytes, GetDefaultReserveBytes(totalBytes))
}

// GetDefaultReserveBytes is GetReserveBytes if Options.ReserveBytes is zero.
func GetDefaultReserveBytes(totalBytes int64) int64 { return min(totalBytes/20, MaxDefaultReserve) }

// IsFull reports whether new content is refused.
func (d *Directory) IsFull() bool { return d.MeasureSpace().IsFull }

// HasWriteLackedSpace reports whether a write has just failed for lack of space, or
// has needed spare space that is not restored yet.
func (d *Directory) HasWriteLackedSpace() bool {
	last := d.lastNoSpace.Load()
	return d.spare.isDepleted.Load() || last != nil && time.Since(*last) < NoSpaceBackoff
}

// StaysAboveFloor reports whether size more bytes that free nothing fit.
func (space Space) StaysAboveFloor(size int64) bool {
	return space.AvailableBytes-size >= space.FloorBytes
}

// StaysAboveMinimum reports whether size more bytes leave space to flush the index.
func (space Space) StaysAboveMinimum(size int64) bool {
	return space.AvailableBytes-size >= space.MinimumBytes
}

// WriteWithSpare repeats write while it lacks space and a spare file can be released.
func (d *Directory) WriteWithSpare(write func() error) error {
	for {
		if err := write(); !filesystem.IsNoSpace(err) || !d.ReleaseSpareFile() {
			return err
		}
	}
}

// HandleWriteError converts the error of a write that is not a sync. A lack of
// space is ErrDiskFull, a transient error is ErrOverloaded, and any other stops the store.
func (d *Directory) HandleWriteError(err error) error {
	switch {
	case err == nil:
		return nil
	case filesystem.IsNoSpace(err):
		d.lastNoSpace.Store(new(time.Now()))
		return fmt.Errorf("%w: %w", replica.ErrDiskFull, err)
	case filesystem.IsTransient(err) && d.lifecycle.Err() == nil:
		return fmt.Errorf("%w: %w", replica.ErrOverloaded, err)
	default:
		return d.lifecycle.Fail(err)
	}
}
