// Package feed is the protocol in which a node serves a backup follower on its peer port. A follower is no member: it
// casts no vote, and no request waits for it. It can read, and store its own progress.
package feed

import (
	"time"

	"plenum/internal/catalog"
	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// protocolName is the TLS application protocol. A change to any message needs a new one.
const protocolName = "plenum-backup/1"

// wireVersion selects the encoding of the types that the peer protocol shares.
const wireVersion = wire.Version(replica.Version5)

// A request is a method byte and a message. A reply is a status byte, and then a message or the text of an error.
const (
	methodGetState byte = iota
	methodOpenSnapshot
	methodSummarize
	methodScan
	methodListMarks
	methodCloseSnapshot
	methodReadRecords
	methodReadBodies
	methodReadBlob
	methodReportProgress
)

const (
	statusOK byte = iota
	statusFailed
	statusRevoked
	statusGone
)

const (
	// MaxKeys bounds the keys or ranges of a request, and the keys of a page.
	MaxKeys = 4096
	// MaxContentBytes bounds the content that one request asks for.
	MaxContentBytes = record.MaxBodySize
	// MaxSnapshotAge is the time after which a node releases a snapshot, which keeps overwritten index entries on its disk.
	MaxSnapshotAge = 2 * time.Minute

	maxRequestBytes = MaxKeys * (record.MaxKeySize + 64)
	maxReplyBytes   = 2 * replica.MaxMessageSize
)

// empty is a message without fields.
type empty struct{}

func (*empty) Code(*wire.Codec) {}

// State describes one member.
type State struct {
	// Header says whether the member counts. In the reply that opens a snapshot, it applies to that snapshot.
	replica.Header
	Name string
	// MemberCount is that with which the cluster was created. It applies only if Ancestry has no membership.
	Member, MemberCount int
	Ancestry            replica.Ancestry
	// IsImpaired means that the member is catching up, or has lost content.
	IsImpaired bool
	// WallTime is the median of a majority's clocks, in microseconds since the Unix epoch.
	WallTime int64
}

// Code implements wire.Message.
func (s *State) Code(c *wire.Codec) {
	s.Header.Code(c)
	c.String(&s.Name)
	wire.Int(c, &s.Member)
	wire.Int(c, &s.MemberCount)
	s.Ancestry.Code(c)
	c.Flags(&s.IsImpaired)
	wire.Int(c, &s.WallTime)
	if s.Member < 0 || s.Member >= s.MemberCount && s.Ancestry.Membership == nil || s.Member >= record.MaxMembers || s.MemberCount > record.MaxMembers {
		c.Fail("member %d of %d", s.Member, s.MemberCount)
	}
}

// GetConfiguration returns that of the member.
func (s *State) GetConfiguration() cluster.Configuration {
	if s.Ancestry.Membership != nil {
		return s.Ancestry.Membership.Configuration
	}
	return cluster.NewConfiguration(s.MemberCount)
}

type rangeList []record.VersionRange

func (l *rangeList) Code(c *wire.Codec) { wire.Slice(c, (*[]record.VersionRange)(l)) }

type digestList []record.Digest

func (l *digestList) Code(c *wire.Codec) { wire.Slice(c, (*[]record.Digest)(l)) }

type keyVersionList []record.KeyVersion

func (l *keyVersionList) Code(c *wire.Codec) { wire.Slice(c, (*[]record.KeyVersion)(l)) }

type keyList []string

func (l *keyList) Code(c *wire.Codec) { wire.SliceFunc(c, (*[]string)(l), (*wire.Codec).String) }

type text string

func (t *text) Code(c *wire.Codec) { c.String((*string)(t)) }

// Page has all records of a snapshot from the start of the requested range to End, in version order.
type Page struct {
	Keys []record.KeyVersion
	End  record.Version
}

// Code implements wire.Message.
func (p *Page) Code(c *wire.Codec) {
	wire.Slice(c, &p.Keys)
	p.End.Code(c)
}

// Result is the outcome for one key.
type Result struct {
	// Failure, unless empty, says why there is no result.
	Failure string
	// Record is committed. It has the zero Version if the key is absent. ReadBodies leaves it nil if Body is the requested one.
	Record *record.Record
	Body   []byte
}

// Code implements wire.Message.
func (r *Result) Code(c *wire.Codec) {
	c.String(&r.Failure)
	wire.Optional(c, &r.Record)
	c.Bytes(&r.Body)
}

// resultList has one result for each of the first keys of a request, and at least one.
type resultList []Result

func (l *resultList) Code(c *wire.Codec) { wire.Slice(c, (*[]Result)(l)) }

// BlobRange is up to MaxContentBytes of a blob.
type BlobRange struct {
	ID             record.BlobID
	Offset, Length int64
}

// Code implements wire.Message.
func (r *BlobRange) Code(c *wire.Codec) {
	r.ID.Code(c)
	wire.Int(c, &r.Offset)
	wire.Int(c, &r.Length)
	if r.Offset < 0 || r.Length <= 0 || r.Length > MaxContentBytes {
		c.Fail("%d bytes at offset %d of a blob", r.Length, r.Offset)
	}
}

type chunkList [][]byte

func (l *chunkList) Code(c *wire.Codec) { wire.SliceFunc(c, (*[][]byte)(l), (*wire.Codec).Bytes) }

// Progress is what a follower reports for the cluster's status.
type Progress = catalog.FollowerProgress
