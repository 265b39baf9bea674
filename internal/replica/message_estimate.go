package replica

import (
	"time"

	"plenum/internal/wire"
)

// MaxBackgroundReadDelay is how long later reads for clients may pass a copy, a scan or the scrub at a disk.
const MaxBackgroundReadDelay = 500 * time.Millisecond

// PieceBytes is the unit in which members share the read of a range. It is a multiple of the checksummed blocks.
const PieceBytes = 256 << 10

// ReadEstimate says how long one member would take to read a range of a body. It affects only who is asked.
type ReadEstimate struct {
	// HasBody means that the member has an undamaged copy. Otherwise all fields are zero.
	HasBody bool
	// IsCached means that the range is in memory. The times are then zero.
	IsCached bool
	// CachedPieces otherwise has a bit for each piece of the range that is in memory, the lowest for the first.
	CachedPieces uint64
	// HasStalled means that the disk has finished no read for much longer than expected.
	HasStalled bool
	// IsOutdated means that the disk has been idle, and only a read can tell whether its speed has changed.
	IsOutdated bool
	// Wait is the time until the disk has finished the earlier reads.
	Wait time.Duration
	// Overdue is by how much the disk is late in finishing any of its current reads.
	Overdue time.Duration
	// A read then takes TimePerRead, and TimePerMiB for each MiB.
	TimePerRead, TimePerMiB time.Duration
}

// Code implements wire.Message.
func (e *ReadEstimate) Code(c *wire.Codec) {
	c.Flags(&e.HasBody, &e.IsCached, &e.HasStalled, &e.IsOutdated)
	wire.Int(c, &e.CachedPieces)
	wire.Int(c, &e.Wait)
	wire.Int(c, &e.Overdue)
	wire.Int(c, &e.TimePerRead)
	wire.Int(c, &e.TimePerMiB)
}

// ReadLeaseDuration is how long a lease keeps a version's content readable although it is overwritten or deleted.
const ReadLeaseDuration = 20 * time.Second

// EstimateRequest asks how long each of Reads would take. A record with blobs may be named too.
// A read of length 0 starts or renews a lease on its version instead.
type EstimateRequest struct{ Reads []ReadBodyRequest }

// Code implements wire.Message.
func (r *EstimateRequest) Code(c *wire.Codec) { wire.Slice(c, &r.Reads) }

// EstimateReply has one estimate for each read of its request.
type EstimateReply struct {
	Header
	Estimates []ReadEstimate
}

// Code implements wire.Message.
func (r *EstimateReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	wire.Slice(c, &r.Estimates)
}
