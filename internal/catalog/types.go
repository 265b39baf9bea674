package catalog

import (
	"context"
	"io"
	"time"

	"plenum/internal/checksum"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/scheduler"
)

// Caller is the authenticated sender of a request. Every operation checks the
// caller's key and rights itself, at quorum, so a revocation applies at once.
type Caller struct {
	// AccessKeyID is empty for an anonymous request.
	AccessKeyID string
	// Consistency applies to reads. The zero value selects the key's default.
	Consistency quorum.Consistency
	// PossiblyStale is set by a read, also one that fails, whose answer came
	// from fewer than a majority.
	PossiblyStale bool
	// ContentVersion is set by GetObject before it calls its Selector. Two objects with the same one have the same content.
	ContentVersion record.Version
	// IsDisconnected, unless nil, reports whether the client has closed its
	// connection. A write calls it, from one goroutine at a time, before it stores a
	// version anywhere, and fails with quorum.ErrAbandoned if it returns true.
	IsDisconnected func() bool
	// Handoff, unless nil, replaces IsDisconnected for the write of the object itself.
	Handoff *Handoff
	// MayHaveTimedOutBefore, unless nil, reports whether the client may have given up before a time, although
	// IsDisconnected is false. A write then fails like an abandoned one if its key was last written at that time.
	MayHaveTimedOutBefore func(time.Time) bool
	// StartTime is when this node, or its gateway, began the request. It dates an object. MayHaveTimedOutBefore needs it.
	StartTime time.Time
	// IsOverwrite, unless nil, is set by a write, also one that fails, that found an object under its key.
	IsOverwrite *bool
	// SendsBodyImmediately means that a refusal would not spare the transfer of the content. PutObject then reads
	// it once the local records authorize the caller, which saves the round trip before that read.
	SendsBodyImmediately bool
}

func (c *Caller) mayHaveTimedOutBefore(moment time.Time) bool {
	return c.MayHaveTimedOutBefore != nil && c.MayHaveTimedOutBefore(moment)
}

// labelContext makes the scheduler charge the work of ctx to the caller's access key.
func (c *Caller) labelContext(ctx context.Context) context.Context {
	return scheduler.WithClient(ctx, c.AccessKeyID)
}

// Condition is the precondition of a write. The zero value has none.
type Condition struct {
	// IfAbsent requires that the key has no object. Otherwise the write fails with
	// ErrPreconditionFailed.
	IfAbsent bool
	// IfMatch, unless nil, requires an object for which it returns true. The write
	// fails with ErrNoSuchKey if there is no object, and with ErrPreconditionFailed
	// if there is another. It may run more than once.
	IfMatch func(current *Object) bool
}

// ConditionalDelete is one key of DeleteObjectsIf.
type ConditionalDelete struct {
	Key       string
	Condition Condition
	// Version, unless zero, is removed for good. Otherwise a versioned bucket gets a delete marker.
	Version VersionID
	// AsksForBypass lets a caller with RightBypassGovernance remove a Version that has RetentionGovernance.
	AsksForBypass bool
	// MarkerID is set to the delete marker that the delete has added or removed, if any.
	MarkerID VersionID
}

// AccessKey is a credential other than the root key.
type AccessKey struct {
	ID, Secret, Name string
	Created          time.Time
	// Expires, unless zero, is the time from which the key is refused, in whole seconds.
	Expires time.Time
	// Rights is indexed by BUCKET or BUCKET/PREFIX. The bucket "*" stands for every bucket.
	Rights map[string]Right
	// Consistency is the default for reads with this key.
	Consistency quorum.Consistency
	// AllowsAvailable lets a request select available mode. A default of
	// quorum.ConsistencyAvailable implies that.
	AllowsAvailable bool
}

// Bucket describes a live bucket.
type Bucket struct {
	Name        string
	Created     time.Time
	IsVersioned bool
	Locking     LockConfiguration
}

// Policy is a bucket's anonymous access.
type Policy struct {
	PublicRead, PublicList bool
	// AllowsAvailable means that Document permits available mode for reads, for listings or for both.
	AllowsAvailable bool
	// These grant the same as the fields above, for the keys that start with one of them.
	ReadPrefixes, ListPrefixes, AvailablePrefixes []string
	// Document is the policy as the user sent it.
	Document []byte
}

// CORSRule is one rule of a bucket's CORS configuration.
type CORSRule struct {
	ID                                                            string
	AllowedOrigins, AllowedMethods, AllowedHeaders, ExposeHeaders []string
	MaxAgeSeconds                                                 int
}

// Pair is a header, an item of user metadata or a tag.
type Pair struct{ Name, Value string }

// Attributes are what a client sets on an object besides its content.
type Attributes struct {
	// Headers has the content headers under their canonical names, such as
	// Content-Type, and user metadata under lower-case x-amz-meta- names.
	Headers []Pair
	Tags    []Pair
	Lock    Lock
}

// Checksum is an S3 additional checksum. The zero value means none.
type Checksum struct {
	Algorithm checksum.Algorithm
	// Value is the binary checksum.
	Value []byte
	// Composite means that Value is the checksum of the parts' checksums.
	Composite bool
}

// Content is the body of a PUT or of a part.
type Content interface {
	// Reader returns io.EOF only once the body is whole and has passed every
	// check. Any other error is returned, wrapped, by the operation, which then
	// has stored nothing. The first Read follows authorization, which is local with
	// Caller.SendsBodyImmediately. It precedes any allocation that depends on the size, so it may wait for memory.
	io.Reader
	// GetSize returns the declared length.
	GetSize() int64
	// GetDigests is valid after io.EOF.
	GetDigests() (md5 [16]byte, checksum Checksum)
}

// Object describes one version of an object.
type Object struct {
	Key  string
	Size int64
	// Modified is the start of the upload, and UploadDuration the time from then to the commit. Both are in whole seconds,
	// except that Modified has milliseconds in a version other than the null version.
	Modified       time.Time
	UploadDuration time.Duration
	// MayShareDate means that an object with the same Modified may have been written and deleted during the upload.
	MayShareDate bool
	// MaxDateError is, in whole seconds, how much later the commit of a version may have been because the members' clocks differed.
	MaxDateError time.Duration
	MD5          [16]byte
	// Parts is empty unless the object came from a multipart upload, whose
	// ETag is MD5 followed by the part count. Listings set only PartCount.
	Parts     PartList
	PartCount int
	Checksum  Checksum
	// Attributes has the tags given when the object was written. Listings leave
	// it empty.
	Attributes
	// Expiration is not stored. GetObject and writes set it, from rules that may be a second old.
	Expiration Expiration

	// VersionID is zero in an unversioned bucket. A delete marker has only that, Key, Modified and MaxDateError.
	VersionID      VersionID
	IsDeleteMarker bool

	// uploadID names the upload whose completion wrote the object. It is empty in a copy.
	uploadID string
}

// Part describes one part of an upload or object.
type Part struct {
	Number   int
	Size     int64
	Modified time.Time
	MD5      [16]byte
	Checksum Checksum
}

// Range is Length bytes from Offset.
type Range struct{ Offset, Length int64 }

// Selector chooses the bytes to read once the object is known; a zero Length
// reads none. It may run more than once. Its error ends the operation.
// isUnchunked means that the whole range will be in memory at once, instead of one chunk.
type Selector func(object *Object, isUnchunked bool) (Range, error)

// Source names the object and bytes to copy.
type Source struct {
	Bucket, Key string
	Version     VersionID
	Select      Selector
}

// ListOptions selects a page. StartAfter may be a key or a common prefix, in
// which case the page starts after every key under it.
type ListOptions struct {
	Prefix, Delimiter, StartAfter string
	Limit                         int
}

// Page is one page of a listing. Last is its last key or common prefix.
type Page[T any] struct {
	Items          []T
	CommonPrefixes []string
	Truncated      bool
	Last           string
}

// Upload describes a multipart upload in progress.
type Upload struct {
	Key, ID   string
	Initiated time.Time
	// Checksum has the algorithm and type of the object's checksum, no Value.
	Checksum Checksum
}

// CompletedPart is one element of a CompleteMultipartUpload request.
type CompletedPart struct {
	Number int
	MD5    [16]byte
	// Checksum, unless zero, must equal the part's.
	Checksum Checksum
}

// Completion is a CompleteMultipartUpload request.
type Completion struct {
	Parts []CompletedPart
	// Checksum, unless zero, and Size, unless negative, must equal the object's.
	Checksum Checksum
	Size     int64
	// IsComposite, unless nil, must be the type of the object's checksum, if it has one.
	IsComposite *bool
	// Condition applies to the object that the upload replaces.
	Condition Condition
}

// CopyOptions says how a copy differs from its source.
type CopyOptions struct {
	// Headers and Tags, unless nil, replace those of the source.
	Headers, Tags *[]Pair
	// Lock is that of the copy, which never has that of its source.
	Lock Lock
	// Condition applies to the object that the copy replaces.
	Condition Condition
	// Algorithm, unless None, computes the copy's checksum.
	Algorithm checksum.Algorithm

	// isTagChange keeps the object's time, and needs no right to read it.
	isTagChange bool
}
