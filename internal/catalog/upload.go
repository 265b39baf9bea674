package catalog

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"time"

	"plenum/internal/checksum"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// MaxPartNumber is the highest number of a part.
const MaxPartNumber = 10000

// An upload ID is markedUploadPrefix, or 0 if an earlier release has created it, the initiation time in
// microseconds, and 128 random bits.
var uploadIDPattern = regexp.MustCompile(`^[0-9a-f]{48}$`)

// uploadState is the record of a multipart upload.
//
// An open upload is written once, and ends with a quorum.FinalWrite. A
// completed upload has only the result for retries, and references no blobs.
// Parts are separate records, and are garbage unless their upload is open.
type uploadState struct {
	Upload
	generation uint64
	attributes Attributes
	// result is nil while the upload is open. It has no Parts or Attributes.
	result *Object
	// partNumbersDigest identifies the parts of result. It is empty if an earlier release has closed the upload.
	partNumbersDigest string
	// isDeleted means that the upload has ended with a tombstone instead of result. It is not coded.
	isDeleted bool
}

func (u *uploadState) Code(c *wire.Codec) {
	wire.Int(c, &u.generation)
	codeTime(c, &u.Initiated)
	wire.Int(c, &u.Checksum.Algorithm)
	completed := u.result != nil
	hasVersionID := completed && !u.result.VersionID.IsZero()
	hasLock := !completed && !u.attributes.Lock.isZero()
	if c.Flags(&u.Checksum.Composite, &completed, &hasVersionID, &hasLock); hasLock {
		u.attributes.Lock.code(c)
	}
	if !completed {
		wire.SliceFunc(c, &u.attributes.Headers, codeHeader)
		wire.SliceFunc(c, &u.attributes.Tags, codePair)
		return
	}
	if c.IsDecoding() {
		u.result = &Object{Key: u.Key}
	}
	wire.Int(c, &u.result.Size)
	if hasVersionID {
		if u.result.VersionID.version.Code(c); c.IsDecoding() {
			u.result.VersionID.isSet = true
		}
	}
	// The digest is coded as the result's only header, which earlier releases decode and ignore.
	coded := *u.result
	if u.partNumbersDigest != "" {
		coded.Headers = []Pair{{Value: u.partNumbersDigest}}
	}
	if (*objectMetadata)(&coded).Code(c); c.IsDecoding() {
		if len(coded.Headers) > 0 {
			u.partNumbersDigest, coded.Headers = coded.Headers[0].Value, nil
		}
		*u.result = coded
	}
}

// getChangeTime returns when the upload was initiated or completed.
func (u *uploadState) getChangeTime() time.Time {
	if u.result != nil {
		return u.result.GetCommitTime()
	}
	return u.Initiated
}

// decodeUpload returns ErrNoSuchUpload unless source is an upload in bucket.
func decodeUpload(source *record.Record, bucket bucketState) (*uploadState, error) {
	if !source.IsLive() {
		return nil, ErrNoSuchUpload
	}
	upload := new(uploadState)
	var objectKey string
	objectKey, upload.ID = splitChildKey(objectSpace, source.Key)
	_, upload.Key = splitObjectKey(objectKey)
	if err := decodeMetadata(source, upload); err != nil {
		return nil, err
	}
	if !bucket.isLive() || upload.generation != bucket.generation {
		return nil, ErrNoSuchUpload
	}
	return upload, nil
}

// decodeOpenUpload also returns ErrNoSuchUpload for a completed upload.
func decodeOpenUpload(source *record.Record, bucket bucketState) (*uploadState, error) {
	upload, err := decodeUpload(source, bucket)
	if err == nil && upload.result != nil {
		return nil, ErrNoSuchUpload
	}
	return upload, err
}

// parseUploadKey validates what a client sent and returns the upload's key.
func parseUploadKey(bucket, key, uploadID string) (string, error) {
	if err := validateObjectKey(key); err != nil {
		return "", err
	}
	if !uploadIDPattern.MatchString(uploadID) {
		return "", ErrNoSuchUpload
	}
	return getUploadKey(bucket, key, uploadID), nil
}

// partMetadata codes a Part. The part's record references its one blob.
type partMetadata Part

func (p *partMetadata) Code(c *wire.Codec) {
	codeObjectPart(c, (*Part)(p))
	c.Array(p.MD5[:])
	codeTime(c, &p.Modified)
}

// CreateUpload starts a multipart upload. The algorithm and type of sum apply to
// the object's checksum; only a CRC can cover the full object.
func (c *Catalog) CreateUpload(ctx context.Context, caller *Caller, bucket, key string, attributes Attributes, sum Checksum) (*Upload, error) {
	if strings.Contains(key, separator) {
		return nil, fmt.Errorf("%w: the key of a multipart upload cannot contain a NUL byte", ErrInvalidRequest)
	}
	if sum.Algorithm != checksum.None && !sum.Composite && !sum.Algorithm.IsCRC() {
		return nil, fmt.Errorf("%w: a multipart upload cannot have a full-object %s checksum", ErrInvalidRequest, sum.Algorithm)
	}
	uploadID := fmt.Sprintf("%s%015x%s", markedUploadPrefix, max(c.options.Now().UnixMicro(), 0), hex.EncodeToString(c.readRandom(16)))
	uploadKey, err := parseUploadKey(bucket, key, uploadID)
	if err != nil {
		return nil, err
	}
	plan := writePlan{needed: permissionWrite.on(key), keySelectors: []keySelector{selectFixedKey(uploadKey)}}
	write, err := c.beginWrite(ctx, caller, bucket, plan)
	if err != nil {
		return nil, err
	} else if err := write.checkRequestedLock(ctx, &attributes.Lock); err != nil {
		return nil, err
	}
	upload := &uploadState{
		Upload:     Upload{Key: key, ID: uploadID, Initiated: write.getTimestamp(), Checksum: Checksum{Algorithm: sum.Algorithm, Composite: sum.Composite}},
		generation: write.bucket.generation,
		attributes: attributes,
	}
	if err := write.commit(ctx, nil, newItem(record.Record{Metadata: encodeMetadata(upload)})); err != nil {
		return nil, err
	}
	return &upload.Upload, nil
}

// UploadPart stores a part, replacing any with that number. It calls open once it
// has authorized the caller. The content must have the upload's checksum, if any.
func (c *Catalog) UploadPart(ctx context.Context, caller *Caller, bucket, key, uploadID string, number int, open func(*Upload) (Content, error)) (*Part, error) {
	write, upload, err := c.authorizePartWrite(ctx, caller, bucket, key, uploadID, number)
	if err != nil {
		return nil, err
	}
	content, err := open(upload)
	if err != nil {
		return nil, err
	}
	part := &Part{Number: number, Size: content.GetSize()}
	blobs, err := c.uploadContent(ctx, caller, content, part.Size)
	if err != nil {
		return nil, err
	}
	if part.MD5, part.Checksum, err = getContentDigests(content); err != nil {
		return nil, err
	}
	if expected := upload.Checksum.Algorithm; expected != checksum.None && part.Checksum.Algorithm != expected {
		return nil, fmt.Errorf("%w: the upload's checksum algorithm is %s, but the part's is %q", ErrInvalidRequest, expected, part.Checksum.Algorithm)
	}
	return c.storePart(ctx, write, part, blobs)
}

// authorizePartWrite authorizes a write of one part that reads the part's upload.
func (c *Catalog) authorizePartWrite(ctx context.Context, caller *Caller, bucket, key, uploadID string, number int) (*authorizedWrite, *Upload, error) {
	if number < 1 || number > MaxPartNumber {
		return nil, nil, fmt.Errorf("%w: part number %d is not between 1 and %d", ErrInvalidRequest, number, MaxPartNumber)
	}
	uploadKey, err := parseUploadKey(bucket, key, uploadID)
	if err != nil {
		return nil, nil, err
	}
	write, err := c.authorizeWrite(ctx, caller, bucket, writePlan{
		needed: permissionWrite.on(key), keySelectors: []keySelector{selectFixedKey(getPartKey(uploadKey, number))},
		readKeys: []string{uploadKey},
	})
	if err != nil {
		return nil, nil, err
	}
	upload, err := decodeOpenUpload(&write.values[0].Record, write.bucket)
	if err != nil {
		return nil, nil, err
	}
	return write, &upload.Upload, nil
}

// storePart dates and writes part. If the upload closes meanwhile, the sweeper
// deletes the part.
func (c *Catalog) storePart(ctx context.Context, write *authorizedWrite, part *Part, blobs []record.Blob) (*Part, error) {
	if err := write.propose(ctx); err != nil {
		return nil, err
	}
	if _, err := decodeOpenUpload(&write.values[0].Record, write.bucket); err != nil {
		return nil, err
	}
	part.Modified = write.getTimestamp()
	item := newItem(record.Record{Size: part.Size, Metadata: encodeMetadata((*partMetadata)(part)), Blobs: blobs})
	if err := write.commit(ctx, nil, item); err != nil {
		return nil, err
	}
	return part, nil
}

// AbortUpload deletes an open upload and its parts. If a failed completion has stored the upload's
// object, it closes the upload instead, and returns ErrNoSuchUpload.
func (c *Catalog) AbortUpload(ctx context.Context, caller *Caller, bucket, key, uploadID string) error {
	uploadKey, err := parseUploadKey(bucket, key, uploadID)
	if err != nil {
		return err
	}
	result, err := c.readAuthorized(ctx, newQuorumCaller(caller), bucket, permissionWrite.on(key), selectFixedKey(uploadKey))
	if err != nil {
		return err
	}
	upload, err := decodeOpenUpload(&result.value.Record, result.bucket)
	if err != nil {
		return err
	}
	upload.result, err = c.resolveCompletions(ctx, caller, result.value.KeyVersion(), uploadID, getObjectKey(result.scope, key))
	if err != nil {
		return err
	}
	if upload.result != nil {
		return cmp.Or(c.closeUpload(ctx, uploadKey, result.bucket, upload), ErrNoSuchUpload)
	}
	tombstone := record.Record{Key: uploadKey, Tombstone: true}
	final, err := c.endUpload(ctx, quorum.FinalWrite{Record: tombstone, IsDisconnected: caller.IsDisconnected})
	if err == nil && final.IsLive() {
		return ErrNoSuchUpload
	}
	return err
}

// endUpload replaces an open upload with write.Record, and deletes its parts. It returns the record
// on which all requests that end the upload agree: a completed upload, or one that is not live.
func (c *Catalog) endUpload(ctx context.Context, write quorum.FinalWrite) (*record.Record, error) {
	write.IsFinal = isCompletedUpload
	final, err := c.coordinator.CommitFinal(ctx, write)
	if err == nil {
		c.deleteParts(ctx, write.Record.Key)
	}
	return final, err
}

func isCompletedUpload(source *record.Record) bool {
	var upload uploadState
	return decodeMetadata(source, &upload) == nil && upload.result != nil
}

// deleteParts frees the parts of a closed upload without waiting for the sweeper,
// which makes up for a failure.
func (c *Catalog) deleteParts(ctx context.Context, uploadKey string) {
	parts, err := c.listAll(ctx, new(Caller), quorum.ConsistencyQuorum, getPartPrefix(uploadKey))
	if err == nil {
		err = c.deleteVersions(ctx, new(Caller), parts...)
	}
	if err != nil {
		c.options.Logger.Warn("parts of a closed upload remain until the next sweep", "upload", uploadKey[1:], "error", err)
	}
}
