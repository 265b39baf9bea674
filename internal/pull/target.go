package pull

import (
	"context"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// Target is the copy that a Puller brings up to date.
type Target interface {
	Store
	// RegisterWithDonor makes member durably record the target's incarnation, and returns member's state.
	RegisterWithDonor(ctx context.Context, member int) (Peer, error)
	// IsUpToDate reports whether the target has completed a pass and is not catching up. The
	// records that it lacks are then likely to be in flight.
	IsUpToDate() bool
	// MarkMissing accounts for writes that a certifying pass has no space for.
	MarkMissing(ctx context.Context, writes []record.KeyVersion) error
	// SelectUnderReplicated returns the keys of those writes that no majority of the other members can hold.
	SelectUnderReplicated(ctx context.Context, writes []record.KeyVersion) ([]string, error)
}

// Store has the methods of replica.Repairable that a Puller calls.
type Store interface {
	replica.Applier
	GetHeader() replica.Header
	GetStatus(ctx context.Context, request *replica.StatusRequest) (*replica.StatusReply, error)
	ObserveIncarnations(incarnations *record.Incarnations)
	Summarize(ctx context.Context, request *replica.SummarizeRequest) (*replica.SummarizeReply, error)
	Scan(ctx context.Context, request *replica.ScanRequest) (*replica.ScanReply, error)
	Lookup(key string, entry *replica.LocalEntry) error
	LookupAll(keys []string, visit func(index int, entry *replica.LocalEntry)) error
	NeedsProof(write record.KeyVersion) bool
	SetTentative(ctx context.Context, writes []record.KeyVersion, isTentative bool) error
	MarkSuspect(writes []record.KeyVersion) error
}
