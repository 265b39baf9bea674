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
)

// manifestEntry is one line of the manifest.
type manifestEntry struct {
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
	Checksum      *checksumEntry    `json:"checksum,omitempty"`
	Parts         []partEntry       `json:"parts,omitempty"`
}

type checksumEntry struct {
	Algorithm string `json:"algorithm"`
	Value     []byte `json:"value"`
	Composite bool   `json:"composite,omitempty"`
}

type partEntry struct {
	Number   int            `json:"number"`
	Size     int64          `json:"size"`
	Checksum *checksumEntry `json:"checksum,omitempty"`
}

func newChecksumEntry(sum catalog.Checksum) *checksumEntry {
	if sum.Algorithm == checksum.None {
		return nil
	}
	return &checksumEntry{sum.Algorithm.String(), sum.Value, sum.Composite}
}

func newManifestEntry(filePath, bucket string, object *catalog.Object) (manifestEntry, error) {
	entry := manifestEntry{
		Path: filePath, Bucket: bucket, Key: object.Key, Size: object.Size, Modified: object.Modified.UTC(),
		ETag: object.GetETag(), Checksum: newChecksumEntry(object.Checksum),
		Headers: map[string]string{}, BinaryHeaders: map[string][]byte{}, Tags: map[string]string{},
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
		entry.Parts = append(entry.Parts, partEntry{part.Number, part.Size, newChecksumEntry(part.Checksum)})
	}
	return entry, err
}

// bucketEntry is one line of the bucket list.
type bucketEntry struct {
	Bucket    string           `json:"bucket"`
	Created   time.Time        `json:"created"`
	Policy    string           `json:"policy,omitempty"`
	CORS      []corsEntry      `json:"cors,omitempty"`
	Lifecycle []lifecycleEntry `json:"lifecycle,omitempty"`
}

type lifecycleEntry struct {
	ID         string    `json:"id"`
	Prefix     string    `json:"prefix"`
	IsEnabled  bool      `json:"enabled"`
	HasFilter  bool      `json:"-"`
	Days       int       `json:"days,omitempty"`
	Date       time.Time `json:"date,omitzero"`
	UploadDays int       `json:"upload_days,omitempty"`
}

// corsEntry has the field names of S3's CORSRule.
type corsEntry struct {
	ID                                                            string   `json:",omitempty"`
	AllowedOrigins, AllowedMethods, AllowedHeaders, ExposeHeaders []string `json:",omitempty"`
	MaxAgeSeconds                                                 int      `json:",omitempty"`
}

func newBucketEntry(bucket catalog.StoredBucket) bucketEntry {
	entry := bucketEntry{Bucket: bucket.Name, Created: bucket.Created.UTC()}
	if bucket.Policy != nil {
		entry.Policy = string(bucket.Policy.Document)
	}
	for _, rule := range bucket.CORS {
		entry.CORS = append(entry.CORS, corsEntry(rule))
	}
	for _, rule := range bucket.Lifecycle {
		entry.Lifecycle = append(entry.Lifecycle, lifecycleEntry(rule))
	}
	return entry
}
