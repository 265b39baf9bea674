// Package history sends requests as S3 clients do, records what they receive, and
// checks the record against Plenum's promises. It shares no code with the product.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"
)

const formatVersion = 2

// Kind is the type of an Operation.
type Kind string

// The kinds. DeleteObjects is recorded as one KindDelete per key.
const (
	KindPut      Kind = "put"
	KindCopy     Kind = "copy"      // Copies a known value from another key.
	KindSelfCopy Kind = "self-copy" // Keeps the key's content, and replaces its write ID.
	KindComplete Kind = "complete"  // A CompleteMultipartUpload that may write the object.
	KindDelete   Kind = "delete"
	KindGet      Kind = "get"
	KindHead     Kind = "head"
	KindList     Kind = "list" // One page.

	KindCreateUpload    Kind = "create-upload"
	KindUploadPart      Kind = "upload-part"
	KindAbortUpload     Kind = "abort-upload"
	KindCompleteAgain   Kind = "complete-again"   // Repeats an acknowledged Complete.
	KindCompleteAborted Kind = "complete-aborted" // Follows an acknowledged Abort.

	KindCreateBucket Kind = "create-bucket"
	KindDeleteBucket Kind = "delete-bucket"
	KindPutPolicy    Kind = "put-policy" // Value.WriteID identifies the policy.
	KindDeletePolicy Kind = "delete-policy"
	KindGetPolicy    Kind = "get-policy"

	KindEnableVersioning Kind = "enable-versioning"
	KindGetVersion       Kind = "get-version"
	KindDeleteVersion    Kind = "delete-version"
	KindListVersions     Kind = "list-versions" // All pages.
	KindEnableLocking    Kind = "enable-locking"
	KindLock             Kind = "lock"
)

// The S3 error codes that the rules distinguish.
const (
	CodeNoSuchBucket  = "NoSuchBucket"
	CodeNoSuchKey     = "NoSuchKey"
	CodeNoSuchVersion = "NoSuchVersion"
	CodeNoSuchUpload  = "NoSuchUpload"
	CodeNoSuchPolicy  = "NoSuchBucketPolicy"
	CodeInvalidPart   = "InvalidPart"
)

// The values of the x-plenum-consistency response header.
const (
	LabelQuorum        = "quorum"
	LabelPossiblyStale = "possibly-stale"
)

// Operation is one request and its outcome. Start precedes the first byte sent
// and End follows the last byte received, on the history's monotonic clock.
type Operation struct {
	Kind       Kind
	Endpoint   int
	Start, End time.Duration
	Bucket     string
	// Key is the prefix of a listing.
	Key string `json:",omitempty"`
	// Keys replaces Key in a DeleteObjects request. A Backend removes those that
	// a successful response does not list as deleted.
	Keys []string `json:"-"`
	// SourceKey is the key in Bucket that a KindCopy reads, if it has Value.ETag.
	SourceKey string    `json:",omitempty"`
	Condition Condition `json:",omitzero"`
	Upload    Upload    `json:",omitzero"`
	// Available means that the request asked for available mode.
	Available bool `json:",omitempty"`
	// Final marks a read that was made after the cluster had converged.
	Final bool `json:",omitempty"`

	// Status is 0 if no complete response arrived.
	Status int `json:",omitempty"`
	// NotSent means that no connection was made, so the request had no effect.
	NotSent      bool   `json:",omitempty"`
	Code, Error  string `json:",omitempty"`
	Label        string `json:",omitempty"`
	CacheControl string `json:",omitempty"`
	// ResponseETag is the ETag with which a write was acknowledged.
	ResponseETag string `json:",omitempty"`

	// Value is the object that a write sent or a read received.
	Value Value `json:",omitzero"`
	// Offset and Length are the range that a GET asked for. Length 0 is the whole object.
	Offset, Length int64 `json:",omitempty"`
	// BodyHash covers the bytes that a GET received.
	BodyHash uint64 `json:",omitempty"`
	Page     *Page  `json:",omitempty"`

	// VersionID is the version that a request names, or else the one in its response.
	VersionID string `json:",omitempty"`
	// OmitsMarker means that a 404 is no S3 response, and never names its delete marker.
	OmitsMarker bool `json:",omitempty"`
	// Versions is the result of KindListVersions. In a DeleteObjects it has the versions to remove, or the new markers. A
	// Backend then removes those that a successful response does not list.
	Versions []ListedVersion `json:",omitempty"`
	// Lock is what KindLock sets.
	Lock string `json:",omitempty"`
}

// Condition is the precondition of a write. The zero value has none.
type Condition struct {
	IfAbsent bool   `json:",omitempty"`
	IfMatch  string `json:",omitempty"` // An ETag.
}

// Upload is the multipart upload that a request belongs to.
type Upload struct {
	ID         string
	PartNumber int `json:",omitempty"`
	// PartETags are those that a Complete lists, from part 1 on.
	PartETags []string `json:",omitempty"`
	// IsContested means that another request may have closed the upload or
	// replaced a part of it.
	IsContested bool `json:",omitempty"`
}

// Value identifies one write. WriteID is unique, is stored as user metadata, and
// determines the bytes unless the write is a copy.
type Value struct {
	WriteID uint64 `json:",omitempty"`
	ETag    string
	Size    int64
}

// Page is the parameters and the result of one listing request.
type Page struct {
	Delimiter string `json:",omitempty"`
	Limit     int
	// After is the last key or common prefix of the previous page.
	After          string   `json:",omitempty"`
	Entries        []Entry  `json:",omitempty"`
	CommonPrefixes []string `json:",omitempty"`
	Truncated      bool     `json:",omitempty"`
	// Token continues the previous page, and NextToken this one.
	Token, NextToken string `json:"-"`
}

// Entry is one object in a Page.
type Entry struct {
	Key, ETag string
	Size      int64
}

// ListedVersion is an object or a delete marker.
type ListedVersion struct {
	Entry
	VersionID          string
	IsMarker, IsLatest bool      `json:",omitempty"`
	Modified           time.Time `json:",omitzero"`
}

// getNames returns the keys and common prefixes in byte order.
func (p *Page) getNames() []string {
	names := slices.Clone(p.CommonPrefixes)
	for _, entry := range p.Entries {
		names = append(names, entry.Key)
	}
	slices.Sort(names)
	return names
}

// Outage is a period in which the given endpoints certainly had no majority.
type Outage struct {
	Start, End time.Duration
	Endpoints  []int
}

// Header describes a History.
type Header struct {
	Version int
	// StartTime is the wall-clock time of the monotonic clock's zero.
	StartTime     time.Time
	EndpointCount int
	// Bucket was created for this history, has no other writer and is never deleted.
	Bucket  string
	Outages []Outage
}

// History is everything that the clients of one run sent and received.
type History struct {
	Header
	Operations []Operation
}

// isPut reports whether the operation stores Value under its key.
func (o *Operation) isPut() bool {
	return o.Kind == KindPut || o.Kind == KindCopy || o.Kind == KindComplete
}

func (o *Operation) isObjectWrite() bool {
	return o.isPut() || o.Kind == KindDelete || o.Kind == KindSelfCopy
}

// isObjectRead reports whether the operation's answer carries a label.
func (o *Operation) isObjectRead() bool {
	return o.Kind == KindGet || o.Kind == KindHead || o.Kind == KindList
}

func (o *Operation) isConditional() bool { return o.Condition != Condition{} || o.Kind == KindSelfCopy }

// IsSuccess reports whether the operation got a 2xx response.
func (o *Operation) IsSuccess() bool { return o.Status/100 == 2 }

// isAnswer reports whether the response makes a statement about the data.
func (o *Operation) isAnswer() bool {
	return o.IsSuccess() || o.Status == http.StatusNotFound || o.Status == http.StatusPreconditionFailed
}

// isRefused reports whether the operation must never take effect. Any other write
// without a 2xx response has failed, and may take effect once, or never.
func (o *Operation) isRefused() bool { return o.NotSent || o.Status/100 == 4 }

// isEndOfBucket reports whether the operation deleted its bucket or found none.
func (o *Operation) isEndOfBucket() bool {
	return o.Kind == KindDeleteBucket || o.Code == CodeNoSuchBucket
}

func (o *Operation) isStale() bool { return o.Label == LabelPossiblyStale }

// String returns the operation as one line, with abbreviated ETags.
func (o *Operation) String() string {
	text := fmt.Appendf(nil, "%11.6f %11.6f  %s %s/%s via %d",
		o.Start.Seconds(), o.End.Seconds(), o.Kind, o.Bucket, o.Key, o.Endpoint)
	appendIf := func(condition bool, format string, arguments ...any) {
		if condition {
			text = fmt.Appendf(text, " "+format, arguments...)
		}
	}
	appendIf(o.Value != Value{}, "value=%d:%.8s size=%d", o.Value.WriteID, o.Value.ETag, o.Value.Size)
	appendIf(o.VersionID != "", "version=%s", o.VersionID)
	appendIf(o.Condition.IfAbsent, "if-absent")
	appendIf(o.Condition.IfMatch != "", "if-match=%.8s", o.Condition.IfMatch)
	appendIf(o.Upload.ID != "", "upload=%s", o.Upload.ID)
	appendIf(o.Length > 0, "range=%d+%d", o.Offset, o.Length)
	appendIf(o.Available, "available")
	appendIf(o.Final, "final")
	appendIf(true, "-> %d", o.Status)
	appendIf(o.isStale(), LabelPossiblyStale)
	appendIf(o.ResponseETag != o.Value.ETag && o.ResponseETag != "", "etag=%.8s", o.ResponseETag)
	appendIf(o.Code != "", "%s", o.Code)
	appendIf(o.Error != "", "(%s)", o.Error)
	if page := o.Page; page != nil {
		appendIf(true, "delimiter=%q after=%q limit=%d truncated=%t %v",
			page.Delimiter, page.After, page.Limit, page.Truncated, page.CommonPrefixes)
		for _, entry := range page.Entries[:min(len(page.Entries), 32)] {
			appendIf(true, "%s=%.8s", entry.Key, entry.ETag)
		}
	}
	for _, version := range o.Versions[:min(len(o.Versions), 32)] {
		appendIf(true, "%s@%s=%.8s", version.Key, version.VersionID, version.ETag)
	}
	return string(text)
}

// Save writes the header and then one operation per line, as JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	err = encoder.Encode(h.Header)
	for index := 0; err == nil && index < len(h.Operations); index++ {
		err = encoder.Encode(&h.Operations[index])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var h History
	decoder := json.NewDecoder(file)
	if err := decoder.Decode(&h.Header); err != nil {
		return nil, fmt.Errorf("read the header of %s: %w", path, err)
	}
	if h.Version != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, h.Version, formatVersion)
	}
	for decoder.More() {
		var operation Operation
		if err := decoder.Decode(&operation); err != nil {
			return nil, fmt.Errorf("read operation %d of %s: %w", len(h.Operations)+1, path, err)
		}
		h.Operations = append(h.Operations, operation)
	}
	return &h, nil
}
