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
//  3. Deletes, at DeleteBytes, and the collection of tombstones, at CollectionBytes. Both wait for compaction.
//  4. Compaction, at MinimumBytes, which remain for a start.
//
// It never refuses the member state, a change of flags, or a delete that frees a body file's range or a blob here.
type Space struct {
	FreeBytes, TotalBytes int64
	IsFull                bool
	// NeedsSpare means that so little is free that even a small write may release a spare file.
	NeedsSpare bool
	// AvailableBytes includes the spare files, and excludes the index changes that await their flush.
	AvailableBytes                                         int64
	FloorBytes, DeleteBytes, CollectionBytes, MinimumBytes int64
	// TargetBytes is available when no spare file is missing.
	TargetBytes int64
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
	d.surplusBytes.Store(state.FreeBytes - d.GetReserveBytes(state.TotalBytes))
	state.NeedsSpare = state.FreeBytes < d.GetSpareFileBytes()/4
	state.AvailableBytes = state.FreeBytes + spareBytes - d.spare.unflushedBytes.Load()
	compactionBytes, eighth := d.spare.compactionBytes.Load(), d.headroomBytes/8
	state.TargetBytes, state.FloorBytes = compactionBytes+8*eighth, compactionBytes+4*eighth
	state.DeleteBytes, state.MinimumBytes = compactionBytes+3*eighth, d.spare.startBytes.Load()+eighth
	// Compaction frees a tombstone only after its purge, which must therefore go on if the limits rise.
	state.CollectionBytes = (3*state.DeleteBytes + state.MinimumBytes) / 4
	return state
}

// AddUnflushedBytes reserves the space of index changes, or with a negative size releases it after their flush.
func (d *Directory) AddUnflushedBytes(size int64) { d.spare.unflushedBytes.Add(size) }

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

// StaysAboveMinimum reports whether size more bytes leave space to flush the index and to start.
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

// HadSpaceFor reports whether size bytes fitted above the reserve at the last measurement, which each commit makes, and no write has lacked space.
func (d *Directory) HadSpaceFor(size int64) bool {
	return d.surplusBytes.Load() >= size && !d.HasWriteLackedSpace()
}
