package record

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strings"

	"plenum/internal/wire"
)

// In a versioned bucket, ObjectKeySpace has the current version of each key, and HistoryKeySpace the earlier versions and
// the delete markers. A version ID is the content version, or zero for an object from before versioning.
// docs/architecture.md has the protocol.

const (
	// historySeparator sorts below every byte of an escaped key, so the records of one key are contiguous.
	historySeparator = "\x00"
	versionIDLength  = 32
	// The history records that follow from one version of an object's record have these outcomes of that version.
	outcomeArchive, outcomePending = 2, 3
)

// The escaped keys have no NUL, and keep their order and their prefixes.
var (
	keyEscaper   = strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02")
	keyUnescaper = strings.NewReplacer("\x01\x01", "\x00", "\x01\x02", "\x01")
)

// FormatID returns v as 32 hexadecimal digits.
func (v Version) FormatID() string {
	var data [versionIDLength / 2]byte
	binary.BigEndian.PutUint64(data[:], v.Time)
	binary.BigEndian.PutUint64(data[8:], v.Writer)
	return hex.EncodeToString(data[:])
}

// ParseID is the inverse of FormatID.
func ParseID(text string) (id Version, isValid bool) {
	data, err := hex.DecodeString(text)
	if err != nil || len(text) != versionIDLength || strings.ToLower(text) != text {
		return id, false
	}
	return Version{Time: binary.BigEndian.Uint64(data), Writer: binary.BigEndian.Uint64(data[8:])}, true
}

func (v Version) invert() Version { return Version{Time: ^v.Time, Writer: ^v.Writer} }

// GetHistoryPrefix returns the prefix of the history records of the objects whose keys start with objectPrefix.
func GetHistoryPrefix(objectPrefix string) string {
	return string(HistoryKeySpace) + keyEscaper.Replace(objectPrefix[1:])
}

// GetKeyHistoryPrefix returns the prefix of the history records of exactly objectKey.
func GetKeyHistoryPrefix(objectKey string) string {
	return GetHistoryPrefix(objectKey) + historySeparator
}

// GetHistoryKey returns the key of one version of objectKey. A higher id has a lower key.
func GetHistoryKey(objectKey string, id Version) string {
	return GetKeyHistoryPrefix(objectKey) + id.invert().FormatID()
}

// SplitHistoryKey is the inverse of GetHistoryKey.
func SplitHistoryKey(historyKey string) (objectKey string, id Version) {
	escaped, inverted, _ := strings.Cut(historyKey[1:], historySeparator)
	id, _ = ParseID(inverted)
	return string(ObjectKeySpace) + keyUnescaper.Replace(escaped), id.invert()
}

// IsHistoryDelimiter reports whether delimiter has the same matches in a history key as in its object's key.
func IsHistoryDelimiter(delimiter string) bool {
	return !strings.ContainsAny(delimiter, "\x00\x01\x02") && strings.Trim(delimiter, "0123456789abcdef") != ""
}

// GetVersionID returns the ID of a live object's record, or of a history record.
func (r *Record) GetVersionID() (id Version) {
	if r.Key[0] == HistoryKeySpace {
		_, id = SplitHistoryKey(r.Key)
	} else if r.Lineage != nil && r.Lineage.HasVersionID {
		id = r.GetContentVersion()
	}
	return id
}

// GetSiblingKey returns the key in the other of the two key spaces that may have the content of r, or "".
func (r *Record) GetSiblingKey() (key string) {
	switch {
	case r.BodySize() == 0:
	case r.Key[0] == HistoryKeySpace:
		key, _ = SplitHistoryKey(r.Key)
	case r.Key[0] == ObjectKeySpace && r.IsVersionedWrite() && !r.ContentVersion.IsZero():
		key = GetHistoryKey(r.Key, r.GetVersionID())
	}
	return key
}

// IsVersionedWrite reports whether r is an object's record that was written in a versioned bucket.
func (r *Record) IsVersionedWrite() bool { return r.Lineage != nil && r.Lineage.IsVersioned }

// HistoryChange is the new state of one history record.
type HistoryChange struct {
	ID Version
	// IsRemoval means a tombstone. The other fields, which are those of a Record, are then empty.
	IsRemoval      bool
	ContentVersion Version
	Size           int64
	Metadata       []byte
	Blobs          []Blob
}

// NewHistoryChange returns the change that stores the live record r, from either key space, in the history.
func NewHistoryChange(r *Record) HistoryChange {
	return HistoryChange{ID: r.GetVersionID(), ContentVersion: r.GetContentVersion(), Size: r.Size, Metadata: r.Metadata, Blobs: r.Blobs}
}

// Code implements wire.Message. Unlike other messages, a decoded one does not alias its input.
func (h *HistoryChange) Code(c *wire.Codec) {
	h.ID.Code(c)
	hasContentVersion := !h.ContentVersion.IsZero()
	if c.Flags(&h.IsRemoval, &hasContentVersion); hasContentVersion {
		h.ContentVersion.Code(c)
	}
	wire.Int(c, &h.Size)
	if c.Bytes(&h.Metadata); c.IsDecoding() {
		h.Metadata = bytes.Clone(h.Metadata)
	}
	wire.Slice(c, &h.Blobs)
}

func (h HistoryChange) newRecord(objectKey string, version Version) Record {
	return Record{
		Key: GetHistoryKey(objectKey, h.ID), Version: version, Tombstone: h.IsRemoval,
		ContentVersion: h.ContentVersion, Size: h.Size, Metadata: h.Metadata, Blobs: h.Blobs,
	}
}

// NewArchive returns the history record of the live object in r, for a write that has prepared ballot with r as its base.
func (r *Record) NewArchive(ballot Version) Record {
	return NewHistoryChange(r).newRecord(r.Key, ballot.WithOutcome(outcomeArchive))
}

// GetPending returns Lineage.Pending.
func (r *Record) GetPending() []HistoryChange {
	if r.Lineage == nil {
		return nil
	}
	return r.Lineage.Pending
}

// GetPendingRecords returns the history records that r decides. They may be stored only if r.Version is committed.
func (r *Record) GetPendingRecords() (records []Record) {
	for _, change := range r.GetPending() {
		records = append(records, change.newRecord(r.Key, r.Version.WithOutcome(outcomePending)))
	}
	return records
}
