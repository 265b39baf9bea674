// Package replica defines what one member can ask of another. The local store
// and the peer client both implement Replica, so quorum and repair code treats
// all members alike.
package replica

import (
	"context"
	"errors"
	"time"

	"plenum/internal/record"
)

// DefaultTombstoneGrace is the default wait between the Confirm of a tombstone and its Purge.
const DefaultTombstoneGrace = 10 * time.Second

// Replica is one member's copy of the data. It reports and acknowledges only
// durable state. Every request may be delayed, lost or delivered twice. Callers
// must not modify a request after the call starts, or anything in a reply. They
// may recycle an Item.Buffer if ctx has not ended when the call returns, and a
// WriteBlobRequest.Data if the call succeeds.
// Methods return when ctx ends, except that a store may finish a disk operation.
type Replica interface {
	GetStatus(ctx context.Context, request *StatusRequest) (*StatusReply, error)

	// Client operations.
	Query(ctx context.Context, request *QueryRequest) (*QueryReply, error)
	// Propose is Query, except that it waits for commits instead of deferring a
	// proposal, and returns ErrFenced for a fenced origin.
	Propose(ctx context.Context, request *QueryRequest) (*QueryReply, error)
	List(ctx context.Context, request *ListRequest) (*ListReply, error)
	Apply(ctx context.Context, request *ApplyRequest) (*ApplyReply, error)
	EstimateReads(ctx context.Context, request *EstimateRequest) (*EstimateReply, error)
	ReadBody(ctx context.Context, request *ReadBodyRequest) (*DataReply, error)
	ReadBlob(ctx context.Context, request *ReadBlobRequest) (*DataReply, error)
	WriteBlob(ctx context.Context, request *WriteBlobRequest) (*Header, error)

	// Anti-entropy and recovery.
	Summarize(ctx context.Context, request *SummarizeRequest) (*SummarizeReply, error)
	Scan(ctx context.Context, request *ScanRequest) (*ScanReply, error)
	Fetch(ctx context.Context, request *FetchRequest) (*FetchReply, error)
	ListDamage(ctx context.Context, request *ListDamageRequest) (*ListDamageReply, error)
	// MergeGossip makes request durable, and then returns the status without its Report.
	MergeGossip(ctx context.Context, request *Gossip) (*StatusReply, error)
	// Vouch stores request in memory, if it names the member's incarnation.
	Vouch(ctx context.Context, request *VouchRequest) (*Header, error)

	// Tombstone collection. Both return ErrNotVoting unless the member votes.
	Confirm(ctx context.Context, request *ConfirmRequest) (*ConfirmReply, error)
	Purge(ctx context.Context, request *PurgeRequest) (*Header, error)
}

// Errors that keep their identity across the network. Test with errors.Is.
var (
	// ErrUnreachable means that there is no connection to the member, or that
	// it broke during the call, which may have taken effect.
	ErrUnreachable = errors.New("member is unreachable")
	// ErrOverloaded means that a bounded queue was full. The call had no effect.
	ErrOverloaded = errors.New("queue is full")
	// ErrNotVoting means that the call needs a voting member.
	ErrNotVoting = errors.New("member is not voting")
	// ErrFenced means that the request's epoch is below the replica's minimum.
	ErrFenced = errors.New("epoch is below the minimum")
	// ErrGuardFailed means that the request's guard record is not as required.
	ErrGuardFailed = errors.New("guard record has another version")
	// ErrGone means that the replica does not hold that version or blob.
	ErrGone = errors.New("content is not on this replica")
	// ErrDamaged means that the content failed its checksum or is missing.
	ErrDamaged = errors.New("content is damaged")
	// ErrDiskFull means that the replica has no space for new content.
	ErrDiskFull = errors.New("disk is full")
	// ErrFailed means that the store stopped after a disk error or was closed.
	ErrFailed = errors.New("store has stopped")
	// ErrTooLarge means that a request or its reply exceeds MaxMessageSize.
	ErrTooLarge = errors.New("message exceeds the size limit")
	// ErrUnclassified is the identity of a peer's error that is none of the above, such as that for an invalid request.
	ErrUnclassified = errors.New("remote error")
)

// Origin names the operation that a record comes from.
type Origin struct {
	Member int
	// Epoch is that member's epoch from before it read or stamped the record.
	Epoch record.Epoch
}
