// Package history records what S3 clients send and receive, and checks the
// record against Plenum's promises. It shares no code with the product.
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

const formatVersion = 1

// Kind is the type of an Operation.
type Kind string

// The kinds. DeleteObjects is recorded as one KindDelete per key.
const (
	KindPut      Kind = "put"
	KindComplete Kind = "complete" // The CompleteMultipartUpload that writes the object.
	KindDelete   Kind = "delete"
	KindGet      Kind = "get"
	KindHead     Kind = "head"
	KindList     Kind = "list" // One page.

	KindUploadStep      Kind = "upload-step"      // Create, part or abort, all of them valid.
	KindCompleteAgain   Kind = "complete-again"   // Repeats an acknowledged Complete.
	KindCompleteAborted Kind = "complete-aborted" // Follows an acknowledged Abort.
	KindCreateBucket    Kind = "create-bucket"
	KindDeleteBucket    Kind = "delete-bucket"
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
	// Available means that the request asked for available mode.
	Available bool `json:",omitempty"`
	// Final marks a read that was made after the cluster had converged.
	Final bool `json:",omitempty"`

	// Status is 0 if no complete response arrived.
	Status int `json:",omitempty"`
	// NotSent means that no connection was made, so the request had no effect.
	// Any other failed write may take effect at any later time, or never.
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
}

// Value identifies the content of one write. WriteID is unique, is stored as
// user metadata, and determines the bytes.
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
}

// Entry is one object in a Page.
type Entry struct {
	Key, ETag string
	Size      int64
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
	// Bucket was created for this history, and has no other writer.
	Bucket  string
	Outages []Outage
}

// History is everything that the clients of one run sent and received.
type History struct {
	Header
	Operations []Operation
}

func (o *Operation) isPut() bool   { return o.Kind == KindPut || o.Kind == KindComplete }
func (o *Operation) isWrite() bool { return o.isPut() || o.Kind == KindDelete }
func (o *Operation) isRead() bool {
	return o.Kind == KindGet || o.Kind == KindHead || o.Kind == KindList
}

// IsSuccess reports whether the operation got a 2xx response.
func (o *Operation) IsSuccess() bool { return o.Status/100 == 2 }

// isAnswer reports whether the response makes a statement about the data.
func (o *Operation) isAnswer() bool { return o.IsSuccess() || o.Status == http.StatusNotFound }

func (o *Operation) String() string {
	text, _ := json.Marshal(o)
	return fmt.Sprintf("[%.6fs, %.6fs] %.600s", o.Start.Seconds(), o.End.Seconds(), text)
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
