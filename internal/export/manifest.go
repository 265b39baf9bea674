package export

import (
	"time"
	"unicode/utf8"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
)

// These are not valid bucket names, so no bucket's directory can take them.
const (
	ManifestName   = "_manifest.jsonl"
	BucketListName = "_buckets.jsonl"
	// IncompleteName is a file that exists until the export has finished.
	IncompleteName = "_INCOMPLETE"
	// RecordListName and recordDirectoryName exist only in a quarantine.
	RecordListName      = "_records.jsonl"
	recordDirectoryName = "_records"
	// VersionListName has the noncurrent versions and the delete markers, whose files are below versionDirectoryName.
	VersionListName      = "_versions.jsonl"
	versionDirectoryName = "_versions"
)

// ManifestEntry is one line of the manifest. The first release wrote only the fields before ETag, and Headers.
type ManifestEntry struct {
	Path     string            `json:"path"`
	Bucket   string            `json:"bucket"`
	Key      string            `json:"key"`
	Size     int64             `json:"size"`
	Modified time.Time         `json:"modified"`
	ETag     string            `json:"etag"`
	Headers  map[string]string `json:"headers,omitempty"`
	// BinaryHeaders has the values that a JSON string cannot hold, not being UTF-8.
	BinaryHeaders map[string][]byte `json:"headers_base64,omitempty"`
	Tags          map[string]string `json:"tags,omitempty"`
	Checksum      *ChecksumEntry    `json:"checksum,omitempty"`
	Parts         []PartEntry       `json:"parts,omitempty"`
	// VersionID is that in the source. An upload gets a new one. A delete marker has no ETag.
	VersionID      string `json:"version_id,omitempty"`
	IsDeleteMarker bool   `json:"delete_marker,omitempty"`
	// These describe the lock in the source.
	RetentionMode string    `json:"retention_mode,omitempty"`
	RetainUntil   time.Time `json:"retain_until,omitzero"`
	LegalHold     string    `json:"legal_hold,omitempty"`
}

// ChecksumEntry is an S3 additional checksum.
type ChecksumEntry struct {
	Algorithm string `json:"algorithm"`
	Value     []byte `json:"value"`
	Composite bool   `json:"composite,omitempty"`
}

// PartEntry is one part of a multipart object.
type PartEntry struct {
	Number   int            `json:"number"`
	Size     int64          `json:"size"`
	Checksum *ChecksumEntry `json:"checksum,omitempty"`
}

func newChecksumEntry(sum catalog.Checksum) *ChecksumEntry {
	if sum.Algorithm == checksum.None {
		return nil
	}
	return &ChecksumEntry{sum.Algorithm.String(), sum.Value, sum.Composite}
}

// NewManifestEntry describes object, whose content is in the file at filePath.
func NewManifestEntry(filePath, bucket string, object *catalog.Object) (ManifestEntry, error) {
	entry := ManifestEntry{
		Path: filePath, Bucket: bucket, Key: object.Key, Size: object.Size, Modified: object.Modified.UTC(),
		ETag: object.GetETag(), Checksum: newChecksumEntry(object.Checksum),
		RetentionMode: object.Lock.Mode.String(), RetainUntil: object.Lock.Until, LegalHold: object.Lock.LegalHold.String(),
		Headers: map[string]string{}, BinaryHeaders: map[string][]byte{}, Tags: map[string]string{},
	}
	if entry.VersionID, entry.IsDeleteMarker = object.VersionID.String(), object.IsDeleteMarker; entry.IsDeleteMarker {
		entry.ETag = ""
	}
	for _, header := range object.Headers {
		if utf8.ValidString(header.Value) {
			entry.Headers[header.Name] = header.Value
		} else {
			entry.BinaryHeaders[header.Name] = []byte(header.Value)
		}
	}
	for _, tag := range object.Tags {
		entry.Tags[tag.Name] = tag.Value
	}
	parts, err := object.Parts.Decode()
	for _, part := range parts {
		entry.Parts = append(entry.Parts, PartEntry{part.Number, part.Size, newChecksumEntry(part.Checksum)})
	}
	return entry, err
}

// BucketEntry is one line of the bucket list.
type BucketEntry struct {
	Bucket      string           `json:"bucket"`
	Created     time.Time        `json:"created"`
	IsVersioned bool             `json:"versioned,omitempty"`
	Policy      string           `json:"policy,omitempty"`
	CORS        []CORSEntry      `json:"cors,omitempty"`
	Lifecycle   []LifecycleEntry `json:"lifecycle,omitempty"`
	ObjectLock  *LockEntry       `json:"object_lock,omitempty"`
}

// LockEntry is the default retention of a bucket with Object Lock.
type LockEntry struct {
	Mode  string `json:"mode,omitempty"`
	Days  uint16 `json:"days,omitempty"`
	Years uint16 `json:"years,omitempty"`
}

// LifecycleEntry is a catalog.LifecycleRule.
type LifecycleEntry struct {
	ID                      string    `json:"id"`
	Prefix                  string    `json:"prefix"`
	IsEnabled               bool      `json:"enabled"`
	Days                    int       `json:"days,omitempty"`
	Date                    time.Time `json:"date,omitzero"`
	UploadDays              int       `json:"upload_days,omitempty"`
	NoncurrentDays          int       `json:"noncurrent_days,omitempty"`
	NewerNoncurrentVersions int       `json:"newer_noncurrent_versions,omitempty"`
	ExpiresLoneMarkers      bool      `json:"expires_lone_markers,omitempty"`
	// HasNoFilter means that the client sent Prefix outside a Filter element.
	HasNoFilter bool `json:"no_filter,omitempty"`
}

// CORSEntry has the field names of S3's CORSRule.
type CORSEntry struct {
	ID                                                            string   `json:",omitempty"`
	AllowedOrigins, AllowedMethods, AllowedHeaders, ExposeHeaders []string `json:",omitempty"`
	MaxAgeSeconds                                                 int      `json:",omitempty"`
}

// NewBucketEntry describes bucket.
func NewBucketEntry(bucket catalog.StoredBucket) BucketEntry {
	entry := BucketEntry{Bucket: bucket.Name, Created: bucket.Created.UTC(), IsVersioned: bucket.IsVersioned}
	if locking := bucket.Locking; locking.IsEnabled {
		entry.ObjectLock = &LockEntry{locking.DefaultMode.String(), locking.Days, locking.Years}
	}
	if bucket.Policy != nil {
		entry.Policy = string(bucket.Policy.Document)
	}
	for _, rule := range bucket.CORS {
		entry.CORS = append(entry.CORS, CORSEntry(rule))
	}
	for _, rule := range bucket.Lifecycle {
		entry.Lifecycle = append(entry.Lifecycle, LifecycleEntry{
			ID: rule.ID, Prefix: rule.Prefix, IsEnabled: rule.IsEnabled, Days: rule.Days, Date: rule.Date,
			UploadDays: rule.UploadDays, HasNoFilter: !rule.HasFilter,
			NoncurrentDays: rule.NoncurrentDays, NewerNoncurrentVersions: rule.NewerNoncurrentVersions, ExpiresLoneMarkers: rule.ExpiresLoneMarkers,
		})
	}
	return entry
}

// RecordEntry is one line of the record list: a record that no manifest line can describe.
type RecordEntry struct {
	// Kind is one of the catalog.Kind constants, and Name the record's key without its key space.
	Kind    string `json:"kind"`
	Name    string `json:"name"`
	Version string `json:"version"`
	// IsDeleted means that the record is a delete. The fields below are then empty.
	IsDeleted bool `json:"deleted,omitempty"`
	// Metadata is in the encoding of the disk format.
	Metadata []byte `json:"metadata_base64,omitempty"`
	// Path is empty if Size is zero.
	Path string `json:"path,omitempty"`
	Size int64  `json:"size,omitempty"`
	// DamagedRanges has the offset and length of each range that was unreadable. The file has zeros there.
	DamagedRanges [][2]int64 `json:"damaged_ranges,omitempty"`
}
