// Package content reads and stores the bytes of objects. It reads each range from the members that are expected to be
// fastest, and streams blobs to a majority. Package quorum decides which version is read, and stores the records.
package content

import (
	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// Handle is one version of a record, and what a query has learned about the copies of its content.
type Handle struct {
	replica.LocalEntry
	// Holders had the version during the query.
	Holders cluster.Set
	// IsLocal means that Location points to an undamaged body of this version.
	IsLocal bool
	// HasBypassedDisk means that the local lookup was too slow for the query.
	HasBypassedDisk bool
}

// MaxTileRangeBytes separates a viewer's read of one tile in a large file from a download of that file in parts.
const MaxTileRangeBytes = 4 << 20

// IsScanRange reports whether a read of length bytes of v belongs to scheduler.ClassScan, and is not a tile read.
func (v *Handle) IsScanRange(length int64) bool {
	return v.Size > record.MaxBodySize && length > MaxTileRangeBytes
}
