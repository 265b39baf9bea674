package replica

import (
	"bytes"
	"strings"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/recycle"
	"plenum/internal/wire"
)

// Header starts every reply and says whether the reply can be counted.
//
// Voting, Incarnation, DiskEpoch and Standing.Transferred are read before the operation, and the
// other fields after it. A reply therefore never claims an incarnation that
// began during the call, and reveals every incarnation recorded before its end.
type Header struct {
	Voting bool
	// Stale means that the disk may predate a tombstone purge, as far as the
	// member itself knows. No one may take records from it.
	Stale bool
	// Incarnation is the member's own. A reply is superseded when any vector
	// has a higher one for that member.
	Incarnation  uint64
	DiskEpoch    record.Epoch
	Incarnations record.Incarnations
	// ClockFloor is at least the Time of every confirmed or purged tombstone.
	ClockFloor uint64
	// Clock is at least the Time of every proposal that the member has seen.
	Clock    uint64
	Standing cluster.Standing
}

// CountsIn reports whether the reply is that of a voter in a round with configuration.
func (h *Header) CountsIn(configuration cluster.Configuration) bool {
	return h.Voting && configuration.Accepts(h.Standing)
}

// Reply is any reply of a Replica.
type Reply interface {
	wire.Message
	GetReplyHeader() *Header
}

// GetReplyHeader implements Reply.
func (h *Header) GetReplyHeader() *Header { return h }

// Code implements wire.Message.
func (h *Header) Code(c *wire.Codec) {
	hasStanding := h.Standing != cluster.Standing{} && c.GetVersion() >= Version5
	if c.Flags(&h.Voting, &h.Stale, &hasStanding); hasStanding {
		wire.Int(c, &h.Standing.Number)
		wire.Int(c, &h.Standing.MinNumber)
		wire.Int(c, &h.Standing.Transferred)
	}
	wire.Int(c, &h.Incarnation)
	h.DiskEpoch.Code(c)
	h.Incarnations.Code(c)
	wire.Int(c, &h.ClockFloor)
	wire.Int(c, &h.Clock)
}

// Entry is a record with its state on one replica. The state is not part of
// any digest.
type Entry struct {
	record.Record
	// Confirmed means that all members durably held this tombstone or a newer
	// record.
	Confirmed bool
	// Tentative means that the replica stored the record without voting for it,
	// because it had promised a higher version or was recovering.
	Tentative bool
	// Provisional means that the record is a write of an object whose client may yet get a refusal, because it has a
	// condition and the replica does not know it to be committed. Protocol version 4 lacks the flag.
	Provisional bool
	// Damaged means that the body or a blob is corrupt or missing.
	Damaged bool
	// Suspect, unless zero, is a version above Version that the replica may
	// have acknowledged and lost.
	Suspect record.Version
	// SuspectAfterLoss means that Suspect was set while StatusReply.DataLost was.
	SuspectAfterLoss bool
}

// IsCountable reports whether e counts toward the majority in a read of its key:
// the replica has lost nothing of it.
func (e *Entry) IsCountable() bool { return !e.Damaged && e.Suspect.IsZero() }

// IsVote reports whether e also counts toward a majority for its version.
func (e *Entry) IsVote() bool { return e.IsCountable() && !e.Tentative }

// GetHighestVersion returns the version that a new write must exceed.
func (e *Entry) GetHighestVersion() record.Version {
	if e.Suspect.IsZero() {
		return e.Version
	}
	return e.Suspect
}

// Code implements wire.Message.
func (e *Entry) Code(c *wire.Codec) {
	e.Record.Code(c)
	suspect, provisional := !e.Suspect.IsZero(), e.Provisional && c.GetVersion() >= Version5
	c.Flags(&e.Confirmed, &e.Damaged, &suspect, &e.SuspectAfterLoss, &e.Tentative, &provisional)
	if c.IsDecoding() {
		e.Provisional = provisional
	}
	if suspect {
		e.Suspect.Code(c)
	}
}

// Item is a record with its body, which is Record.BodySize bytes long.
type Item struct {
	Entry
	Body []byte
	// Buffer, unless nil, holds Body, which then has at least MinRecycledSize bytes. Whoever
	// reads Body after the call that passed the item has returned needs a reference. It is not coded.
	Buffer *recycle.Shared
	// Checksums, unless nil, are those to store with Body, which the receiver computes otherwise. Versions below 5 omit them.
	Checksums []byte
	// Committed means that the sender has seen a majority hold this version as
	// votes, or for a recovering receiver a cover. Every later prepare then finds it, so it gets a vote
	// whatever the receiver has promised.
	Committed bool
}

// IsBodyOmitted reports whether i refers to the body that its receiver stores for the same write. Only an
// ApplyRequest with WriteBack may have such an item, unless it has a sibling (record.Record.GetSiblingKey).
func (i *Item) IsBodyOmitted() bool { return len(i.Body) == 0 && i.BodySize() > 0 }

// Code implements wire.Message.
func (i *Item) Code(c *wire.Codec) {
	i.Entry.Code(c)
	c.Bytes(&i.Body)
	hasChecksums := len(i.Checksums) > 0 && c.GetVersion() >= Version5
	if c.Flags(&i.Committed, &hasChecksums); hasChecksums {
		c.Bytes(&i.Checksums)
	}
}

// QueryMode is the effect that a write's query has on a replica.
type QueryMode uint8

const (
	// ModeRead has none.
	ModeRead QueryMode = iota
	// ModePropose gives every write that starts later a higher version.
	ModePropose
	// ModePrepare also makes the replica promise not to vote for a lower version.
	ModePrepare
)

// Proposal is the query of one write to one key.
type Proposal struct {
	Mode    QueryMode
	Version record.Version
}

// KeyProposal is a Proposal for the key at Index in a QueryRequest.
type KeyProposal struct {
	Index int
	Proposal
}

// Code implements wire.Message.
func (p *KeyProposal) Code(c *wire.Codec) {
	wire.Int(c, &p.Index)
	wire.Int(c, &p.Mode)
	p.Version.Code(c)
}

// ProposalOutcome is a replica's answer to a Proposal. A higher one overrides a
// lower one in a write to several keys.
type ProposalOutcome uint8

const (
	// ProposalAccepted means that the replica had seen no higher proposal.
	ProposalAccepted ProposalOutcome = iota
	// ProposalBelowFloor means that it had, with a Time of at most Header.Clock.
	// The proposal is recorded all the same.
	ProposalBelowFloor
	// ProposalDeferred is no answer: the replica would have to wait for a commit,
	// or the origin is fenced. Replica.Propose gives one.
	ProposalDeferred
)

// QueryRequest asks for the state of some keys.
type QueryRequest struct {
	// Keys pairs each key with a version whose record the caller has. Pass
	// record.MaxVersion to receive no records.
	Keys []record.KeyVersion
	// SlotDigests, if present, has for each key the LocalEntry.SlotDigest that
	// came with that version, or 0. A replica with an equal digest holds that
	// version too, and skips its index lookup.
	SlotDigests []uint64
	// Proposals take effect before the keys are read. Origin applies to them only.
	Proposals []KeyProposal
	Origin    Origin
	// Clock is the sender's.
	Clock uint64
	// Background requests do not share a connection with the queries of client operations.
	Background bool
}

// Code implements wire.Message.
func (r *QueryRequest) Code(c *wire.Codec) {
	wire.Slice(c, &r.Keys)
	wire.SliceFunc(c, &r.SlotDigests, (*wire.Codec).Fixed64)
	wire.Slice(c, &r.Proposals)
	r.Origin.Code(c)
	wire.Int(c, &r.Clock)
	c.Flags(&r.Background)
}

// QueryReply omits each key that is a vote for the requested version.
type QueryReply struct {
	Header
	// Differences is ordered by Index.
	Differences []Difference
	// Outcomes has one element for each proposal.
	Outcomes []ProposalOutcome
	// WallTime is the replica's wall clock in microseconds since the Unix epoch. It is set
	// unless the request only reads keys.
	WallTime int64
}

// Code implements wire.Message.
func (r *QueryReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	wire.Slice(c, &r.Differences)
	wire.SliceFunc(c, &r.Outcomes, wire.Int)
	wire.Int(c, &r.WallTime)
}

// Difference is the state of the key at Index in a QueryRequest. Entry has no
// Key. It has Lineage, Size, Metadata and Blobs unless the requested version is
// record.MaxVersion.
type Difference struct {
	Index int
	Entry Entry
}

// Code implements wire.Message.
func (d *Difference) Code(c *wire.Codec) {
	wire.Int(c, &d.Index)
	d.Entry.Code(c)
}

// ListRequest asks for one page of entries in key order. It has every tombstone that the
// replica does not know to be committed, and may have others. A key that has only a suspect mark
// is included with the zero Version. A record with many blobs has none, and abridged metadata. A tombstone
// may lack its lineage.
//
// Replicas that hold the same records and hide the same tombstones cut the page at the
// same key. It ends after Limit live
// entries, or earlier at a fixed bound on its entry count and size.
type ListRequest struct {
	// Prefix restricts the page to keys that start with it. It is not empty.
	Prefix string
	// Start is the smallest key to return.
	Start string
	// Delimiter, if not empty, groups keys by GetCommonPrefix. After the first
	// live entry of a group, the rest of the group is skipped.
	Delimiter string
	Limit     int
	// Guard, if set, makes the replica return ErrGuardFailed unless it held
	// that version of that key or a newer one before it read the page.
	Guard *record.KeyVersion
	// Known, if set, is the digest of a page that the caller has.
	Known *record.Digest
	// VerifiedEnd, if not empty, ends the page before that key, and includes all tombstones.
	VerifiedEnd string
	// IncludesTombstones adds all tombstones, with their lineages. They count toward Limit. It needs cluster version 5.
	IncludesTombstones bool
}

// GetCommonPrefix returns key up to and including the first Delimiter after
// Prefix, or "" if there is none.
func (r *ListRequest) GetCommonPrefix(key string) string {
	index := strings.Index(key[len(r.Prefix):], r.Delimiter)
	if r.Delimiter == "" || index < 0 {
		return ""
	}
	return key[:len(r.Prefix)+index+len(r.Delimiter)]
}

// Code implements wire.Message.
func (r *ListRequest) Code(c *wire.Codec) {
	c.String(&r.Prefix)
	c.String(&r.Start)
	c.String(&r.Delimiter)
	wire.Int(c, &r.Limit)
	wire.Optional(c, &r.Guard)
	wire.Optional(c, &r.Known)
	c.String(&r.VerifiedEnd)
	if c.GetVersion() >= Version5 {
		c.Flags(&r.IncludesTombstones)
	}
}

// ListReply is one page.
type ListReply struct {
	Header
	// Digest covers the entries of the page.
	Digest record.Digest
	// Omitted means that Entries is left out, because Digest equals Known and
	// every entry is a vote.
	Omitted bool
	// Truncated means that the page ended at a limit, so more keys may follow.
	// The page then has at least one entry.
	Truncated bool
	Entries   []Entry
}

// Code implements wire.Message.
func (r *ListReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	r.Digest.Code(c)
	c.Flags(&r.Omitted, &r.Truncated)
	wire.Slice(c, &r.Entries)
}

// ApplyRequest stores each item whose version is above that of its key, or
// equal to that of a damaged record, which it repairs. It is the only way in
// which a record enters a replica, voting or not.
//
// The check of Origin (ErrFenced) is atomic with the commit, and refuses the whole
// request. One that takes several commits is checked in each, so after any error
// some items may be stored. A voting replica skips a Confirmed tombstone for an absent key, and
// answers Stored. Apart from Committed and Provisional, the rest of an item's state describes its
// sender, and is ignored.
type ApplyRequest struct {
	Origin Origin
	// Guard, if set, is the record to which ApplyReply.IsGuardOutdated refers.
	Guard *record.KeyVersion
	// Background requests yield to others in the commit queue.
	Background bool
	// WriteBack means that the items are not new writes: a read or a refused
	// condition waits for their votes.
	WriteBack bool
	Items     []Item
	shared    sharedEncoding
}

// sharedEncoding is the encoding of request in ProtocolVersion. It does not apply to a copy of request.
type sharedEncoding struct {
	request *ApplyRequest
	data    []byte
}

// EncodeOnce makes all calls with r send one buffer, which the transport can then encrypt once. That copies the
// bodies, so it pays only if they are small. r must not change afterwards.
func (r *ApplyRequest) EncodeOnce() {
	r.shared = sharedEncoding{r, bytes.Join(wire.Version(ProtocolVersion).EncodeBuffers(nil, r), nil)}
}

// Code implements wire.Message.
func (o *Origin) Code(c *wire.Codec) {
	wire.Int(c, &o.Member)
	o.Epoch.Code(c)
}

// Code implements wire.Message.
func (r *ApplyRequest) Code(c *wire.Codec) {
	if r.shared.request == r && c.GetVersion() == ProtocolVersion {
		c.AppendEncoded(r.shared.data)
		return
	}
	r.Origin.Code(c)
	wire.Optional(c, &r.Guard)
	c.Flags(&r.Background, &r.WriteBack)
	wire.Slice(c, &r.Items)
}

// ApplyOutcome says what became of one item.
type ApplyOutcome uint8

// Only Stored is a vote.
const (
	// Stored means that the key durably and countably holds the item's version
	// or a newer one, and that no promise forbade the vote.
	Stored ApplyOutcome = iota
	// Uncountable means that the key is damaged at or suspected of a newer
	// version.
	Uncountable
	// BlobsMissing means that nothing was stored, for lack of MissingBlobs or of an omitted body. The
	// grace period of the item's other blobs starts again.
	BlobsMissing
	// Denied means that the key holds the item's version as tentative, or a newer one.
	Denied
	// NoSpace means that nothing was stored, because the disk is full.
	NoSpace
)

// ApplyResult is the result for one item.
type ApplyResult struct {
	Outcome ApplyOutcome
	// Changed means that the item replaced or repaired the key's record.
	Changed bool
	// MissingBlobs are absent or damaged. Write them and apply again.
	MissingBlobs []record.Blob
}

// Code implements wire.Message.
func (r *ApplyResult) Code(c *wire.Codec) {
	wire.Int(c, &r.Outcome)
	c.Flags(&r.Changed)
	wire.Slice(c, &r.MissingBlobs)
}

// ApplyReply has one result for each item.
type ApplyReply struct {
	Header
	Results []ApplyResult
	// IsGuardOutdated means that the replica held a newer version of the guard's key
	// when it stored the items.
	IsGuardOutdated bool
}

// Code implements wire.Message.
func (r *ApplyReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	wire.Slice(c, &r.Results)
	c.Flags(&r.IsGuardOutdated)
}

// ReadBodyRequest asks for a range of the body of exactly one version. The
// errors are ErrGone and ErrDamaged.
type ReadBodyRequest struct {
	record.KeyVersion
	Offset, Length int64
}

// Code implements wire.Message.
func (r *ReadBodyRequest) Code(c *wire.Codec) {
	r.KeyVersion.Code(c)
	wire.Int(c, &r.Offset)
	wire.Int(c, &r.Length)
}

// BlobChunkSize is the unit in which blobs are written and copied.
const BlobChunkSize = 1 << 20

// ReadBlobRequest asks for up to BlobChunkSize bytes of a complete blob. The
// errors are ErrGone and ErrDamaged.
type ReadBlobRequest struct {
	ID             record.BlobID
	Offset, Length int64
	// Background requests are throttled, and do not share a connection with client operations.
	Background bool
	// IsScan lets tile reads go first at the disk, as Background does.
	IsScan bool
}

// Code implements wire.Message.
func (r *ReadBlobRequest) Code(c *wire.Codec) {
	r.ID.Code(c)
	wire.Int(c, &r.Offset)
	wire.Int(c, &r.Length)
	c.Flags(&r.Background)
	c.Flags(&r.IsScan)
}

// DataReply has exactly the requested bytes, verified against their checksums.
type DataReply struct {
	Header
	ContentBuffers
	Data []byte
	// ServiceTime is how long the member took, so that the caller can tell the time in the network.
	ServiceTime time.Duration
}

// Code implements wire.Message.
func (r *DataReply) Code(c *wire.Codec) {
	r.Header.Code(c)
	c.Bytes(&r.Data)
	wire.Int(c, &r.ServiceTime)
}

// WriteBlobRequest writes one chunk of a blob. Every chunk but the last has
// BlobChunkSize bytes; the last has at most that many, and may have none. The
// last chunk makes the blob durable and complete, replacing a damaged copy.
//
// Several senders may write one blob at once, and all send the same bytes. A
// chunk that the replica already has succeeds, and one that would leave a gap
// fails with ErrGone. A blob that is unreferenced, unpinned and idle is deleted
// after a grace period.
type WriteBlobRequest struct {
	ID     record.BlobID
	Offset int64
	Last   bool
	Data   []byte
}

// Code implements wire.Message.
func (r *WriteBlobRequest) Code(c *wire.Codec) {
	r.ID.Code(c)
	wire.Int(c, &r.Offset)
	c.Flags(&r.Last)
	c.Bytes(&r.Data)
}
