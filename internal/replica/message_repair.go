package replica

import (
	"slices"

	"plenum/internal/record"
	"plenum/internal/wire"
)

// StatusRequest asks for a member's state. It doubles as the heartbeat.
type StatusRequest struct {
	// OmitReport leaves StatusReply.Report and StatusReply.Activity empty.
	OmitReport bool
}

// Code implements wire.Message.
func (r *StatusRequest) Code(c *wire.Codec) {
	c.Flags(&r.OmitReport)
}

// StatusReply is a member's state. Producing it costs no disk access.
type StatusReply struct {
	Header
	// MinEpochs has, for each member, the lowest epoch that this one accepts.
	MinEpochs record.Epochs
	// Checkpoint rises after each change that the member makes as a voter.
	Checkpoint record.Epoch
	// Ancestry has the history, the forks and the checkpoints that it knows.
	Ancestry
	// ProtocolVersion is the highest that the member supports, or 0 if that is below Version5.
	ProtocolVersion int
	// LogEnd is the position at which the member had Digest. It is zero below Version5.
	LogEnd LogPosition
	// Joining means that the disk is stale because of JoinHistory.
	Joining bool
	// HasNewForks means that the member has learned of a fork since it last voted.
	HasNewForks bool
	// ContradictsWitness means that the disk conflicts with the one that the host had before, since its last boot.
	ContradictsWitness bool
	// ProposalBound is above the Time of every proposal that the member has answered.
	ProposalBound uint64
	// IndexRebuilt makes the disk stale until a drop pass.
	IndexRebuilt bool
	// RolledBack means that the disk is known to have been emptied, restored or
	// rebuilt since the member last voted. A reboot alone does not set it. DataLost
	// also covers a disk that has never voted.
	RolledBack, DataLost bool
	// Cleared means that a drop pass has ended since the member last voted.
	Cleared  bool
	DiskFull bool
	// Failed means that the store has stopped after a disk error.
	Failed bool
	// Reason says why the member does not vote.
	Reason string
	// Digest covers all records, tombstones included.
	Digest record.Digest
	// DamagedCount counts the keys that are damaged or suspect.
	ObjectCount, TombstoneCount, DamagedCount, TentativeCount uint64
	// LiveBytes is the content size of all live records. UsedBytes is the size
	// of the data directory, FreeBytes the space left on its file system, and
	// TotalBytes the size of that file system.
	LiveBytes, UsedBytes, FreeBytes, TotalBytes int64
	// Disks are the body directories. UsedBytes includes them, and DiskFull is also
	// set if none of them takes new bodies.
	Disks []DiskStatus
	// LogBodyBytes is the size of the largest new body that the member accepts although
	// DiskFull is set, because only its body disks are full. Otherwise it is 0.
	LogBodyBytes int64

	// CatchingUp means that the member is copying records in bulk. Package
	// repair sets it and Report.
	CatchingUp bool
	// Report is the member's repair progress as JSON.
	Report []byte
	// Activity is the member's client traffic as JSON. Package admin sets it.
	Activity []byte
}

// GetGossip returns what the member knows about all members.
func (r *StatusReply) GetGossip() *Gossip {
	return &Gossip{Incarnations: r.Incarnations, Ancestry: r.Ancestry}
}

// HasSpaceFor reports whether the member accepts a new object whose body has size bytes.
func (r *StatusReply) HasSpaceFor(size int64) bool {
	return !r.DiskFull || max(size, 1) <= r.LogBodyBytes
}

// LacksBodyDisks reports whether DiskFull is set only because no body disk is in use.
func (r *StatusReply) LacksBodyDisks() bool {
	return r.DiskFull && r.LogBodyBytes > 0 && !slices.ContainsFunc(r.Disks, func(disk DiskStatus) bool { return disk.State == DiskFull })
}

// Code implements wire.Message.
func (r *StatusReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	r.MinEpochs.Code(c)
	r.Checkpoint.Code(c)
	r.Ancestry.Code(c)
	if c.GetVersion() >= Version5 {
		wire.Int(c, &r.ProtocolVersion)
		c.Flags(&r.Joining, &r.HasNewForks, &r.ContradictsWitness)
		r.LogEnd.Code(c)
	}
	wire.Int(c, &r.ProposalBound)
	c.Flags(&r.IndexRebuilt, &r.DiskFull, &r.Failed, &r.CatchingUp, &r.DataLost, &r.RolledBack, &r.Cleared)
	c.String(&r.Reason)
	r.Digest.Code(c)
	for _, count := range []*uint64{&r.ObjectCount, &r.TombstoneCount, &r.DamagedCount, &r.TentativeCount} {
		wire.Int(c, count)
	}
	for _, size := range []*int64{&r.LiveBytes, &r.UsedBytes, &r.FreeBytes, &r.TotalBytes, &r.LogBodyBytes} {
		wire.Int(c, size)
	}
	wire.Slice(c, &r.Disks)
	c.Bytes(&r.Report)
	c.Bytes(&r.Activity)
}

// SummarizeRequest asks for digests of the version index. All digests in one
// reply describe the same instant.
type SummarizeRequest struct {
	// Ranges are ascending and disjoint.
	Ranges []record.VersionRange
	// Split, if above 1, lets the replica divide each range into at most that
	// many adjacent ranges of roughly equal record count. A range with more
	// than one distinct version is always divided.
	Split int
}

// Code implements wire.Message.
func (r *SummarizeRequest) Code(c *wire.Codec) {
	wire.Slice(c, &r.Ranges)
	wire.Int(c, &r.Split)
}

// Summary is the digest of the records whose versions lie in Range.
type Summary struct {
	Range  record.VersionRange
	Digest record.Digest
	// HasTentative means that some of the records are not votes.
	HasTentative bool
}

// Code implements wire.Message.
func (s *Summary) Code(c *wire.Codec) {
	s.Range.Code(c)
	s.Digest.Code(c)
	c.Flags(&s.HasTentative)
}

// SummarizeReply covers exactly the requested ranges, in ascending order.
type SummarizeReply struct {
	Header
	Summaries []Summary
}

// Code implements wire.Message.
func (r *SummarizeReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	wire.Slice(c, &r.Summaries)
}

// ScanRequest asks for the first Limit keys of a range of the version index, as
// of one instant.
type ScanRequest struct {
	Range record.VersionRange
	Limit int
	// OnlyTentative omits the records that are votes.
	OnlyTentative bool
	// OnlyTombstones, which excludes OnlyTentative, omits the live records.
	OnlyTombstones bool
	// ChangedSince, unless zero, asks instead for about Limit of the records that the log has stored after it, whether
	// or not they are still current. It needs Version5.
	ChangedSince LogPosition
}

// Code implements wire.Message.
func (r *ScanRequest) Code(c *wire.Codec) {
	r.Range.Code(c)
	wire.Int(c, &r.Limit)
	c.Flags(&r.OnlyTentative, &r.OnlyTombstones)
	if c.GetVersion() >= Version5 {
		r.ChangedSince.Code(c)
	}
}

// ScanReply lists every record in [Range.Start, End) in version order. End is
// Range.End unless the limit was reached.
type ScanReply struct {
	Header
	Keys []record.KeyVersion
	End  record.Version
	// LogEnd replaces End for ScanRequest.ChangedSince. IsAtLogEnd means that no change follows, and that
	// the log has had all positions from which this one was reached.
	LogEnd     LogPosition
	IsAtLogEnd bool
}

// Code implements wire.Message.
func (r *ScanReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	wire.Slice(c, &r.Keys)
	r.End.Code(c)
	if c.GetVersion() >= Version5 {
		r.LogEnd.Code(c)
		c.Flags(&r.IsAtLogEnd)
	}
}

// FetchRequest asks for current records with their bodies.
type FetchRequest struct {
	// Keys are the keys to fetch, unless Range is set.
	Keys []string
	// Range, if set, selects the first Limit keys of that range of the version
	// index instead, which saves sending each key three times.
	Range *record.VersionRange
	Limit int
	// MaxBytes ends the reply after the item that reaches that size.
	MaxBytes int64
	// Background requests are throttled, and do not share a connection with
	// client operations.
	Background bool
	// OmitsSharedBodies omits each large body that the receiver may hold under the item's sibling key. It needs Version5.
	OmitsSharedBodies bool
}

// Code implements wire.Message.
func (r *FetchRequest) Code(c *wire.Codec) {
	wire.SliceFunc(c, &r.Keys, (*wire.Codec).String)
	wire.Optional(c, &r.Range)
	wire.Int(c, &r.Limit)
	wire.Int(c, &r.MaxBytes)
	c.Flags(&r.Background, &r.OmitsSharedBodies)
}

// FetchReply has one item for each of the first len(Items) keys, and at least
// one if there are keys. An absent key has the zero Version, and a Damaged item
// has no body. Header.DiskEpoch is the origin epoch for applying the items.
type FetchReply struct {
	Header
	ContentBuffers
	Items []Item
	// End is the version below which Items is complete, if the request had a Range.
	End record.Version
}

// Code implements wire.Message.
func (r *FetchReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	wire.SliceIn(c, &r.Items, func(c *wire.Codec, item *Item) { item.Code(c) }, r.NewItems)
	r.End.Code(c)
}

// ListDamageRequest asks for up to Limit damaged or suspect keys from Start on.
type ListDamageRequest struct {
	Start string
	Limit int
	// MaxScanCount, unless 0, bounds each of the replica's scans for keys with lost bodies.
	MaxScanCount int64
}

// Code implements wire.Message.
func (r *ListDamageRequest) Code(c *wire.Codec) {
	c.String(&r.Start)
	wire.Int(c, &r.Limit)
	wire.Int(c, &r.MaxScanCount)
}

// ListDamageReply pairs each key, in key order, with Entry.GetHighestVersion.
// Fewer than Limit keys mean that there are no more, unless Next is set.
type ListDamageReply struct {
	Header
	Keys []record.KeyVersion
	// Next is the Start of the next page if MaxScanCount has ended this one.
	Next string
}

// Code implements wire.Message.
func (r *ListDamageReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	wire.Slice(c, &r.Keys)
	c.String(&r.Next)
}

// ConfirmRequest is the second step of tombstone collection. In one commit the
// replica advances its epoch, raises its clock floor to the newest tombstone,
// and marks those that are still current as confirmed. It refuses each key that
// is not countable or holds an older record. An absent key is accepted.
type ConfirmRequest struct{ Tombstones []record.KeyVersion }

// Code implements wire.Message.
func (r *ConfirmRequest) Code(c *wire.Codec) { wire.Slice(c, &r.Tombstones) }

// ConfirmReply has the advanced epoch and the indexes of refused tombstones.
type ConfirmReply struct {
	Header
	Epoch   record.Epoch
	Refused []int
}

// Code implements wire.Message.
func (r *ConfirmReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	r.Epoch.Code(c)
	wire.SliceFunc(c, &r.Refused, wire.Int)
}

// PurgeRequest is the last step of tombstone collection. In one commit the
// replica raises its minimum epochs to MinEpochs and its clock floor to the
// newest tombstone, and drops those that are still current.
type PurgeRequest struct {
	MinEpochs  record.Epochs
	Tombstones []record.KeyVersion
}

// Code implements wire.Message.
func (r *PurgeRequest) Code(c *wire.Codec) {
	r.MinEpochs.Code(c)
	wire.Slice(c, &r.Tombstones)
}
