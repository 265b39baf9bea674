// Package archive is the format of a backup: packs with content, a numbered log of changes, and manifests that
// shorten its replay. docs/backup-format.md specifies it.
package archive

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// FormatVersion is that of the backups that this program reads and writes.
const FormatVersion = 1

// MaxExtentBytes bounds an extent, which a reader holds in memory until it has verified the checksum.
const MaxExtentBytes = record.MaxBodySize

// PackID names a file with the content of several objects.
type PackID struct {
	// Segment is at most the number of the first log segment that refers to the pack, and above that of the
	// last checkpoint before the pack was written.
	Segment uint64
	Random  uint64
}

// Code implements wire.Message.
func (id *PackID) Code(c *wire.Codec) {
	wire.Int(c, &id.Segment)
	c.Fixed64(&id.Random)
}

// Extent is a range of a pack.
type Extent struct {
	Pack           PackID
	Offset, Length int64
	Checksum       uint64
}

// NewExtent describes content, which is at offset in pack.
func NewExtent(pack PackID, offset int, content []byte) Extent {
	return Extent{Pack: pack, Offset: int64(offset), Length: int64(len(content)), Checksum: xxh3.Hash(content)}
}

// Matches reports whether content is that of e.
func (e *Extent) Matches(content []byte) bool {
	return int64(len(content)) == e.Length && xxh3.Hash(content) == e.Checksum
}

// GetEnd returns the offset after e.
func (e *Extent) GetEnd() int64 { return e.Offset + e.Length }

// Code implements wire.Message.
func (e *Extent) Code(c *wire.Codec) {
	e.Pack.Code(c)
	wire.Int(c, &e.Offset)
	wire.Int(c, &e.Length)
	c.Fixed64(&e.Checksum)
	if e.Offset < 0 || e.Offset > 1<<40 || e.Length <= 0 || e.Length > MaxExtentBytes {
		c.Fail("extent of %d bytes at offset %d", e.Length, e.Offset)
	}
}

// Entry is a committed record of the cluster, with the location of its content instead of its blobs.
type Entry struct {
	record.Record
	// IsRemoval means that the backup no longer has Key. All other fields are then empty.
	IsRemoval bool
	// Extents hold the content in order.
	Extents []Extent
}

// Code implements wire.Message.
func (e *Entry) Code(c *wire.Codec) {
	if c.Flags(&e.IsRemoval); e.IsRemoval {
		c.String(&e.Key)
	} else {
		e.Record.Code(c)
		wire.Slice(c, &e.Extents)
	}
	remainingBytes := e.Size
	for index := range e.Extents {
		remainingBytes -= e.Extents[index].Length
	}
	if c.IsDecoding() && (e.Key == "" || remainingBytes != 0) {
		c.Fail("entry %q has the size %d, and %d bytes in its extents", e.Key, e.Size, e.Size-remainingBytes)
	}
}

// Header describes the backup after one log segment.
type Header struct {
	// Number counts the segments from 1. ID is random, and PreviousID that of the segment before.
	Number, ID, PreviousID uint64
	// Writer identifies the process that wrote the segment.
	Writer uint64
	// Checkpoint is the number of the last segment that is a checkpoint, which may be this one, or 0.
	Checkpoint uint64
	// Time and History are those of that checkpoint. It has every write that was acknowledged before Time, or a newer one.
	Time    time.Time
	History replica.HistoryID
	// ObjectCount and ByteCount cover the current objects.
	ObjectCount, ByteCount int64
	// WrittenCount and DeletedCount are the changes to those objects since the checkpoint before this segment.
	WrittenCount, DeletedCount int64
	// UnreadableCount is the length of Segment.UnreadableKeys.
	UnreadableCount int
}

// IsCheckpoint reports whether the backup can be restored to its state after this segment.
func (h *Header) IsCheckpoint() bool { return h.Number > 0 && h.Checkpoint == h.Number }

// Code implements wire.Message.
func (h *Header) Code(c *wire.Codec) {
	wire.Int(c, &h.Number)
	c.Fixed64(&h.ID)
	c.Fixed64(&h.PreviousID)
	c.Fixed64(&h.Writer)
	wire.Int(c, &h.Checkpoint)
	microseconds := h.Time.UnixMicro()
	if wire.Int(c, &microseconds); c.IsDecoding() {
		h.Time = time.UnixMicro(microseconds).UTC()
	}
	c.Array(h.History[:])
	for _, count := range [...]*int64{&h.ObjectCount, &h.ByteCount, &h.WrittenCount, &h.DeletedCount} {
		wire.Int(c, count)
	}
	wire.Int(c, &h.UnreadableCount)
}

// Segment is one file of the log.
type Segment struct {
	Header Header
	// Entries replace those with the same keys.
	Entries []Entry
	// UnreadableKeys are the keys of a checkpoint whose newest version the cluster could not supply.
	UnreadableKeys []string
	// Filter is the Filter of the follower, as text.
	Filter string
	// Ancestry is the follower's knowledge of the cluster's history. A restore ignores it.
	Ancestry []byte
}

// Code implements wire.Message for all but the header.
func (s *Segment) Code(c *wire.Codec) {
	wire.Slice(c, &s.Entries)
	wire.SliceFunc(c, &s.UnreadableKeys, (*wire.Codec).String)
	c.String(&s.Filter)
	c.Bytes(&s.Ancestry)
}

// Manifest lists all entries of one checkpoint.
type Manifest struct {
	// Header is that of the checkpoint's segment.
	Header Header
	// Parts have ascending and disjoint key ranges.
	Parts []ManifestPart
	// Packs has each pack that an entry refers to.
	Packs []PackUsage
}

// Code implements wire.Message for all but the header.
func (m *Manifest) Code(c *wire.Codec) {
	wire.Slice(c, &m.Parts)
	wire.Slice(c, &m.Packs)
}

// ManifestPart names a file with the entries from FirstKey to LastKey.
type ManifestPart struct {
	Random            uint64
	FirstKey, LastKey string
}

// Code implements wire.Message.
func (p *ManifestPart) Code(c *wire.Codec) {
	c.Fixed64(&p.Random)
	c.String(&p.FirstKey)
	c.String(&p.LastKey)
}

// PackUsage is the sum of the extents in one pack.
type PackUsage struct {
	ID        PackID
	LiveBytes int64
}

// Code implements wire.Message.
func (u *PackUsage) Code(c *wire.Codec) {
	u.ID.Code(c)
	wire.Int(c, &u.LiveBytes)
}

// The directories of a backup. All files but the packs exist a second time below copyDirectory.
const (
	logDirectory      = "log/"
	manifestDirectory = "manifests/"
	partDirectory     = "manifest-parts/"
	packDirectory     = "packs/"
	copyDirectory     = "copy/"
	markerName        = "plenum-backup.json"
)

// getNumberedName returns a name that sorts by number.
func getNumberedName(directory string, number uint64) string {
	return fmt.Sprintf("%s%012d", directory, number)
}

func (p *ManifestPart) getName(manifest uint64) string {
	return fmt.Sprintf("%s-%016x", getNumberedName(partDirectory, manifest), p.Random)
}

// GetName returns the name of the pack in the target.
func (id PackID) GetName() string {
	return fmt.Sprintf("%s%02x/%012d-%016x", packDirectory, id.Random>>56, id.Segment, id.Random)
}

func parsePackName(name string) (id PackID, isValid bool) {
	var shard uint8
	_, err := fmt.Sscanf(name, packDirectory+"%02x/%d-%016x", &shard, &id.Segment, &id.Random)
	return id, err == nil && id.GetName() == name
}
