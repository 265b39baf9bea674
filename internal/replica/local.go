package replica

import (
	"context"

	"plenum/internal/record"
	"plenum/internal/wire"
)

// MaxPointLookups is the most keys that are looked up one by one. More are usually neighbors, which share the blocks of a scan.
const MaxPointLookups = 64

// Location tells the store that returned it where a body is. It is opaque to
// other packages and is never sent to a peer.
type Location struct {
	File   uint64
	Offset int64
	Inline []byte
	// BlobDisks has the numbers of the body disks with the entry's blobs, ascending.
	BlobDisks []DiskNumber
	// IsLost means that the entry is damaged only for as long as File or one of BlobDisks is unavailable.
	IsLost bool
}

// DiskNumber identifies a body disk within its store.
type DiskNumber uint32

// Code implements wire.Message.
func (n *DiskNumber) Code(c *wire.Codec) { wire.Int(c, n) }

// LocalEntry is the local state of one key.
type LocalEntry struct {
	// Entry has the full record, or the zero Version if the key is absent.
	Entry
	Location Location
	// SlotDigest is for QueryRequest.SlotDigests.
	SlotDigest uint64
}

// Local is the replica on this node, as client operations use it. Methods that change
// state return once the change is durable.
type Local interface {
	Replica
	LocalReader
	LocalLister
	LocalProposer
}

// Repairable is Local with the methods that only recovery and repair may call.
type Repairable interface {
	Local
	LocalRecovery
	LocalMaintenance
	JobReporter
}

// LocalReader serves client operations. Its methods wait for a commit only to
// record damage, and then briefly.
type LocalReader interface {
	// GetHeader returns the header that a reply would have now.
	GetHeader() Header
	// GetClusterVersion returns the cluster version that this member has stored; see Version5. It never blocks.
	GetClusterVersion() int
	// GetMembership returns the membership that this member has stored, or nil. It never blocks.
	GetMembership() *Membership
	// GetOperationEpoch returns the epoch for client operations: the disk
	// epoch, or (incarnation, 0) if BeginIncarnation has been called since.
	GetOperationEpoch() record.Epoch
	// ObserveIncarnations merges a peer's vector in memory. If it names a
	// higher incarnation of this member than its own, the member stops voting.
	// It does nothing unless the member votes, because the peer may be from another history, and not yet excluded.
	ObserveIncarnations(incarnations *record.Incarnations)

	// LookupAll visits the state of each of keys, in any order. Each visit overwrites *entry.
	LookupAll(keys []string, visit func(index int, entry *LocalEntry)) error
	// LookupCached sets *entry to the state of key if that is in memory or in the page cache, and otherwise returns false.
	LookupCached(key string, entry *LocalEntry) bool
	// LookupVersion sets *entry to that of one version, or returns ErrGone. It
	// may find a version that has been overwritten.
	LookupVersion(write record.KeyVersion, entry *LocalEntry) error
	// ReadEntryBody is ReadBody for an entry from a lookup. It follows a relocation, and keeps reading an
	// overwritten body while that exists. It returns ErrGone, or records the damage and returns ErrDamaged.
	// The caller must release the reply of either, because its memory may be outside the Go heap.
	ReadEntryBody(ctx context.Context, entry *LocalEntry, offset, length int64) (*DataReply, error)
	// ReadCachedBody returns the same range if that is in memory, and otherwise nil. The result aliases *buffer,
	// which is grown as needed, or memory that never changes.
	ReadCachedBody(entry *LocalEntry, offset, length int64, buffer *[]byte) []byte
	// EstimateRead says how long a read of a range of entry's body or blobs would take. It never blocks.
	EstimateRead(entry *LocalEntry, offset, length int64) ReadEstimate
	// HasStalledDisk reports whether ReadEstimate.HasStalled holds for any disk.
	HasStalledDisk() bool
	// PinBlobs keeps those of blobs that are on this disk until release.
	PinBlobs(blobs []record.Blob) (release func())
	// PinBody does the same for a body in a body file, if entry was current within the last seconds.
	PinBody(entry *LocalEntry) (release func())
}

// LocalRecovery changes whether and under which incarnation the member votes.
type LocalRecovery interface {
	// StopVoting removes the witness and makes the member recovering.
	StopVoting(reason string) error
	// SupersedeIncarnations is ObserveIncarnations for a vector that is known to be from the history of the member, and always takes effect.
	SupersedeIncarnations(incarnations *record.Incarnations)
	// MarkRolledBack durably records that the disk of a recovering member is old.
	MarkRolledBack(ctx context.Context) error
	// SetOutvoted says whether a cover of voters conflicts with the member. Its headers then have Stale set.
	SetOutvoted(isOutvoted bool)
	// ActivateHistory changes to the history id, which this member has proposed and all members have stored.
	// It fails if there is a later proposal. isLossless sets History.Predecessor.
	ActivateHistory(ctx context.Context, id HistoryID, isLossless bool) error
	// BeginIncarnation sets the member's incarnation, which must be above the
	// current one. A voting member keeps voting, and its disk epoch and checkpoint
	// take the incarnation in the same commit. On a recovering member only the
	// header and GetOperationEpoch change.
	BeginIncarnation(incarnation uint64) error
	// MergeFences raises the minimum epochs and the clock floor.
	MergeFences(minEpochs *record.Epochs, clockFloor uint64) error
	// MergeProposalBound durably raises the proposal bound to a donor's StatusReply.ProposalBound, and treats all
	// versions below that as promised.
	MergeProposalBound(bound uint64) error
	// MarkTransferred durably raises Standing.Transferred to number.
	MarkTransferred(ctx context.Context, number uint32) error
	// GetCoveredPosition returns zero, or a position of the log of member at which that had no record above this member's.
	GetCoveredPosition(member int) LogPosition
	// SaveCoveredPosition stores such a position, unless this member may have lost a record since it had the status before.
	SaveCoveredPosition(ctx context.Context, member int, position LogPosition, before *StatusReply) error
	// ClearStale ends a drop pass: it raises the disk epoch to epoch and clears
	// Status.IndexRebuilt.
	ClearStale(epoch record.Epoch) error
	// CommitRecovery gives the disk epoch and the checkpoint the member's
	// incarnation. It fails if that is not the given one, if a higher one has been
	// observed, or if the disk is stale.
	CommitRecovery(incarnation uint64) error
	// StartVoting is CommitRecovery, and then writes the witness.
	StartVoting(incarnation uint64) error
	// AdvanceCheckpoint raises the checkpoint of a voting member.
	AdvanceCheckpoint(ctx context.Context) error
	// GetAssertion returns that of the last VouchRequest since the member began to vote.
	GetAssertion() Assertion
	// Drop removes each record that still has that version, leaving no
	// tombstone. It fails on a voting member.
	Drop(records []record.KeyVersion) error
}

// LocalMaintenance serves damage repair, tombstone collection and the scrub.
type LocalMaintenance interface {
	// Lookup sets *entry to the state of key.
	Lookup(key string, entry *LocalEntry) error
	// NeedsProof reports whether write would now be stored as tentative, unless it
	// is Item.Committed.
	NeedsProof(write record.KeyVersion) bool
	// MarkSuspect records that this member may have acknowledged those writes
	// and lost them. Each key reports Entry.Suspect until it holds that version
	// or a newer one, or until Revert. Keys that already hold one are skipped.
	MarkSuspect(writes []record.KeyVersion) error
	// Revert abandons the unacknowledged write lost, if that is still the
	// version that the key is damaged at or suspected of. In one commit it
	// checks origin, clears a suspect mark, removes a damaged record with that
	// version, and applies replacement unless that is nil.
	Revert(origin Origin, lost record.KeyVersion, replacement *Item) (ApplyResult, error)
	// RecheckDamage reads the damaged content of key from its device again, and clears the
	// mark if all of it is intact. Otherwise it returns the blobs that are not.
	RecheckDamage(ctx context.Context, key string) (missing []record.Blob, err error)
	// ScanTombstones visits up to limit tombstones from version start on, in version order. key is
	// valid only during the visit, which must not wait for other members or for a commit.
	ScanTombstones(start record.Version, limit int, visit func(version record.Version, key []byte)) error
	// TakeNewTombstones describes the tombstones that have become visible since its last call. lowest is record.MaxVersion
	// if there is none, and the zero Version in the first call. highest is by the member that wrote them.
	TakeNewTombstones() (lowest record.Version, highest [record.MaxMembers]record.Version)
	// ScrubNext verifies the next stretch of stored content or index digests,
	// about maxBytes long, and records or corrects what it finds wrong. The
	// position survives a restart.
	ScrubNext(ctx context.Context, maxBytes int64) (ScrubProgress, error)
}

// ScrubProgress is the result of one scrub step.
type ScrubProgress struct {
	// StepBytes were read by this step; PassBytes of TotalBytes by this pass.
	StepBytes, PassBytes, TotalBytes int64
	// PassComplete means that the next step starts a new pass.
	PassComplete bool
}
