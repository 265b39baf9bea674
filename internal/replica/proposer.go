package replica

import (
	"context"

	"plenum/internal/record"
)

// LocalProposer is the member's clock, promises and votes.
type LocalProposer interface {
	// ObserveClock raises the member's logical clock to time. Call it with the wall
	// clock at least once a second, which keeps the durable mark ahead of proposals.
	ObserveClock(time uint64)
	// ReserveTimes returns the first of count new, consecutive times of that clock.
	ReserveTimes(count int) uint64
	// RecordProposal, a lookup of key, and IsFenced, in that order, are Query for one key with
	// one proposal. A fenced origin makes the outcome ProposalDeferred. Both use only memory.
	RecordProposal(key string, proposal Proposal) ProposalOutcome
	IsFenced(origin Origin) bool
	// GetCollectedTime returns the Time of a tombstone of key that this process has recently confirmed or purged, or 0.
	GetCollectedTime(key string) uint64
	// GetForgottenTime, called after GetCollectedTime, bounds the Time of any purged tombstone that this has missed.
	// clockFloor is the highest of a majority.
	GetForgottenTime(clockFloor uint64) uint64
	// SetTentative sets the flag of each record that still has that version. Clear it
	// only on the evidence that Item.Committed needs.
	SetTentative(ctx context.Context, writes []record.KeyVersion, isTentative bool) error
	// ListProvisional returns up to about limit provisional records of versions, in that order, and where the next page starts.
	ListProvisional(versions record.VersionRange, limit int) (writes []record.KeyVersion, end record.Version, err error)
	// ClearProvisional clears the flag of each record that still has that version, which must be committed.
	ClearProvisional(ctx context.Context, writes []record.KeyVersion) error
	// LookupNonProvisional returns the last entry of key that was not provisional, or ErrGone. Its body may be gone too.
	LookupNonProvisional(key string, result *LocalEntry) error
}
