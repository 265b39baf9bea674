package catalog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"plenum/internal/checksum"
	"plenum/internal/quorum"
	"plenum/internal/record"
)

// minPartSize applies to every part but the last.
const minPartSize = 5 << 20

// errCompletionReplaced is not ErrNoSuchUpload, which says that a completion had no effect: a read may have seen its object.
var errCompletionReplaced = fmt.Errorf("%w: a concurrent request completed the upload with other parts", quorum.ErrNoQuorum)

// errCompletionAborted is not ErrNoSuchUpload for the same reason.
var errCompletionAborted = fmt.Errorf("%w: a concurrent request aborted the upload, and its object has been replaced", quorum.ErrNoQuorum)

// CompleteUpload writes an object that references the blobs of the listed parts,
// and then closes the upload. A retry with the same parts returns the same result
// and writes no object, for completedUploadLifetime. The result has no Parts or
// Attributes. If the condition fails, the upload stays open.
func (c *Catalog) CompleteUpload(ctx context.Context, caller *Caller, bucket, key, uploadID string, completion Completion) (*Object, error) {
	uploadKey, err := parseUploadKey(bucket, key, uploadID)
	if err != nil {
		return nil, err
	}
	if _, err := c.readAuthorized(ctx, newQuorumCaller(caller), bucket, permissionWrite.on(key), nil); err != nil {
		return nil, err
	}
	// The parts are read before the upload. They are deleted only after it has
	// closed, so if it is still open, no cleanup has hidden any from this list.
	parts, err := c.listAll(ctx, new(Caller), quorum.ConsistencyQuorum, getPartPrefix(uploadKey))
	if err != nil {
		return nil, err
	}
	if err := c.writeCompletionMarker(ctx, caller, uploadKey, parts); err != nil {
		return nil, err
	}
	condition := &completionCondition{catalog: c, uploadKey: uploadKey, uploadID: uploadID, clientCondition: completion.Condition}
	plan := newObjectPlan(key, &quorum.Condition{Check: condition.check, Observe: condition.observe})
	plan.readKeys, plan.isChecked = []string{uploadKey}, completion.Condition.isZero()
	write, err := c.beginWrite(ctx, caller, bucket, plan)
	if err != nil {
		return nil, err
	}
	upload, err := decodeUpload(&write.values[0].Record, write.bucket)
	if err != nil {
		return nil, err
	}
	if upload.result == nil {
		object, blobs, err := assembleObject(upload, uploadKey, parts, &completion)
		if err != nil {
			return nil, err
		}
		if err := c.storeCompletion(ctx, write, condition, upload, object, blobs); err != nil {
			return nil, err
		}
	} else if err := c.confirmResult(ctx, uploadKey, write.bucket, upload); err != nil {
		return nil, err
	}
	if upload.isDeleted {
		if err := c.adoptStoredObject(ctx, getObjectKey(write.bucket.getScope(bucket), key), upload); err != nil {
			return nil, err
		}
	}
	switch {
	case completion.matchesResult(upload):
		return upload.result, nil
	case condition.wasWritten:
		return nil, errCompletionReplaced
	default:
		return nil, fmt.Errorf("%w: it was completed with other parts, or has another size or checksum", ErrNoSuchUpload)
	}
}

// adoptStoredObject sets the result of an upload whose tombstone is final to its object under objectKey.
// No completion can write after the barrier, so all that succeed have the same result.
func (c *Catalog) adoptStoredObject(ctx context.Context, objectKey string, upload *uploadState) error {
	current, err := c.coordinator.ReadWithBarrier(ctx, objectKey, nil)
	if err != nil {
		return err
	}
	if upload.result = findUploadedObject(current, upload.ID); upload.result == nil {
		return errCompletionAborted
	}
	return upload.summarizeResult()
}

// summarizeResult replaces the Parts of u.result with their digest, and removes its Attributes.
func (u *uploadState) summarizeResult() error {
	parts, err := u.result.Parts.Decode()
	if err != nil {
		return err
	}
	u.partNumbersDigest = digestPartNumbers(parts, func(part Part) int { return part.Number })
	u.result.Parts, u.result.Attributes = nil, Attributes{}
	return nil
}

// storeCompletion writes object unless another request has ended the upload, and sets upload.result.
func (c *Catalog) storeCompletion(
	ctx context.Context, write *authorizedWrite, condition *completionCondition, upload *uploadState, object *Object, blobs []record.Blob,
) (err error) {
	object.uploadID, condition.bucket = upload.ID, write.bucket
	if err := write.propose(ctx); err != nil {
		return err
	}
	write.dateObject(object, upload.Initiated)
	upload.result, err = c.storeDatedObject(ctx, write, object, heldContent{blobs: blobs})
	condition.wasWritten = err == nil
	if condition.stored != nil && (err == nil || errors.Is(err, errAlreadyStored)) {
		upload.result, err = condition.stored, write.protectObject(ctx)
	}
	if err != nil {
		return err
	}
	if condition.stored != nil && condition.isClosed {
		upload.partNumbersDigest = condition.partNumbersDigest
		return c.confirmResult(ctx, condition.uploadKey, write.bucket, upload)
	}
	return c.closeUpload(ctx, condition.uploadKey, write.bucket, upload)
}

// closeUpload stores upload with its result, or adopts the result of a request that has closed it before. A retry
// would otherwise write the object again, so a disconnect of the client does not stop this.
//
// It is a write of its own: a replica that lacked a blob would store the closed upload
// without the object, and a retry would then report success.
func (c *Catalog) closeUpload(ctx context.Context, uploadKey string, bucket bucketState, upload *uploadState) error {
	ctx = context.WithoutCancel(ctx)
	if err := upload.summarizeResult(); err != nil {
		return err
	}
	final, err := c.endUpload(ctx, quorum.FinalWrite{Record: record.Record{Key: uploadKey, Metadata: encodeMetadata(upload)}})
	if err != nil {
		return err
	}
	return upload.adoptResult(final, bucket)
}

// confirmResult follows a read that has found upload closed, and replaces its result if a concurrent request has.
func (c *Catalog) confirmResult(ctx context.Context, uploadKey string, bucket bucketState, upload *uploadState) error {
	final, err := c.readFinalUpload(ctx, record.Record{Key: uploadKey, Metadata: encodeMetadata(upload)})
	if err != nil {
		return err
	}
	return upload.adoptResult(final, bucket)
}

// adoptResult replaces u with final, the result of endUpload, unless an abort has overlapped.
func (u *uploadState) adoptResult(final *record.Record, bucket bucketState) error {
	if u.isDeleted = !final.IsLive(); u.isDeleted {
		return nil
	}
	current, err := decodeUpload(final, bucket)
	if err == nil {
		*u = *current
	}
	return err
}

func digestPartNumbers[P any](parts []P, getNumber func(P) int) string {
	digest := md5.New()
	for _, part := range parts {
		digest.Write(binary.AppendUvarint(nil, uint64(getNumber(part))))
	}
	return string(digest.Sum(nil))
}

// matchesResult reports whether c describes the object of a completed upload. Parts with equal content differ only in their numbers.
func (c *Completion) matchesResult(upload *uploadState) bool {
	result, numbersDigest := upload.result, digestPartNumbers(c.Parts, func(part CompletedPart) int { return part.Number })
	return result.MD5 == c.computeMD5() && (upload.partNumbersDigest == "" || upload.partNumbersDigest == numbersDigest) &&
		(c.Size < 0 || c.Size == result.Size) && c.Checksum.accepts(result.Checksum)
}

// computeMD5 returns the digest in the ETag of a multipart object.
func (c *Completion) computeMD5() [16]byte {
	digests := make([]byte, 0, md5.Size*len(c.Parts))
	for _, part := range c.Parts {
		digests = append(digests, part.MD5[:]...)
	}
	return md5.Sum(digests)
}

func (c *Completion) validateOrder() error {
	if len(c.Parts) == 0 {
		return fmt.Errorf("%w: the list of parts is empty", ErrInvalidRequest)
	}
	for index, part := range c.Parts[1:] {
		if previous := c.Parts[index].Number; part.Number <= previous {
			return fmt.Errorf("%w: part %d follows part %d", ErrInvalidPartOrder, part.Number, previous)
		}
	}
	return nil
}

// assembleObject checks completion against the stored parts, which are in key
// order, and returns the object and its content.
func assembleObject(upload *uploadState, uploadKey string, stored []record.Record, completion *Completion) (*Object, []record.Blob, error) {
	if err := completion.validateOrder(); err != nil {
		return nil, nil, err
	}
	object := &Object{Key: upload.Key, MD5: completion.computeMD5(), PartCount: len(completion.Parts), Attributes: upload.attributes}
	var parts []Part
	var blobs []record.Blob
	for _, requested := range completion.Parts {
		index, found := slices.BinarySearchFunc(stored, getPartKey(uploadKey, requested.Number), func(part record.Record, key string) int {
			return cmp.Compare(part.Key, key)
		})
		if !found {
			return nil, nil, fmt.Errorf("%w: part %d was not uploaded", ErrInvalidPart, requested.Number)
		}
		var part Part
		if err := decodeMetadata(&stored[index], (*partMetadata)(&part)); err != nil {
			return nil, nil, err
		}
		if part.MD5 != requested.MD5 || !requested.Checksum.accepts(part.Checksum) {
			return nil, nil, fmt.Errorf("%w: part %d has another ETag or checksum", ErrInvalidPart, part.Number)
		}
		parts, object.Size, blobs = append(parts, part), object.Size+part.Size, append(blobs, stored[index].Blobs...)
	}
	object.Parts = NewPartList(parts)
	for _, part := range parts[:len(parts)-1] {
		if part.Size < minPartSize {
			return nil, nil, fmt.Errorf("%w: part %d has %d bytes; the minimum is %d", ErrPartTooSmall, part.Number, part.Size, minPartSize)
		}
	}
	if completion.Size >= 0 && completion.Size != object.Size {
		return nil, nil, fmt.Errorf("%w: the declared size is %d, but the parts have %d bytes", ErrInvalidRequest, completion.Size, object.Size)
	}
	kind := upload.Checksum
	if kind.Algorithm == checksum.None {
		kind = completion.Checksum
	}
	var err error
	if object.Checksum, err = combineChecksums(kind, parts); err != nil {
		return nil, nil, err
	}
	if !completion.Checksum.accepts(object.Checksum) {
		return nil, nil, fmt.Errorf("%w: the object's %s checksum is %x", ErrBadChecksum, object.Checksum.Algorithm, object.Checksum.Value)
	}
	if declared := completion.IsComposite; declared != nil && kind.Algorithm != checksum.None && *declared != object.Checksum.Composite {
		return nil, nil, fmt.Errorf("%w: the declared checksum type is not that of the upload", ErrBadChecksum)
	}
	return object, blobs, nil
}

// accepts reports whether s, which a client declared, is zero or equals actual.
func (s Checksum) accepts(actual Checksum) bool {
	return s.Algorithm == checksum.None || s.Algorithm == actual.Algorithm && bytes.Equal(s.Value, actual.Value)
}

// combineChecksums returns the checksum of parts with the algorithm and type of kind.
func combineChecksums(kind Checksum, parts []Part) (Checksum, error) {
	if kind.Algorithm == checksum.None {
		return Checksum{}, nil
	}
	combined := Checksum{Algorithm: kind.Algorithm, Composite: kind.Composite || !kind.Algorithm.IsCRC()}
	composite := kind.Algorithm.NewHash()
	for _, part := range parts {
		switch {
		case part.Checksum.Algorithm != kind.Algorithm:
			return Checksum{}, fmt.Errorf("%w: part %d has no %s checksum", ErrInvalidRequest, part.Number, kind.Algorithm)
		case combined.Composite:
			composite.Write(part.Checksum.Value)
		default:
			combined.Value = kind.Algorithm.Combine(combined.Value, part.Checksum.Value, part.Size)
		}
	}
	if combined.Composite {
		combined.Value = composite.Sum(nil)
	}
	return combined, nil
}
