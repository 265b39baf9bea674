package importer

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"plenum/internal/export"
	"plenum/internal/s3client"
)

const (
	// maxBlindPutBytes is the size up to which a refused upload costs about as much as a HEAD.
	maxBlindPutBytes     = 1 << 20
	maxConditionFailures = 12
)

// objectError is a failure that concerns only one object.
type objectError struct{ error }

// objectUpload imports one line of a manifest.
type objectUpload struct {
	*Importer
	bucket string
	entry  *export.ManifestEntry
	open   func() (Content, error)
	// headers are those to store with the object.
	headers http.Header
	content Content
	// predecessorETag, unless nil, adds a version on top of the object with that ETag, or of none if that is empty.
	predecessorETag *string
}

func (r *Importer) newObjectUpload(object Object) *objectUpload {
	return &objectUpload{Importer: r, entry: object.Entry, open: object.Open, bucket: r.getTargetBucket(object.Entry.Bucket)}
}

// run returns an error only if the import cannot continue.
func (u *objectUpload) run(ctx context.Context) (Result, error) {
	result, err := u.importObject(ctx)
	if u.content != nil {
		_ = u.content.Close() // It was only read.
	}
	switch code := s3client.GetErrorCode(err); {
	case err == nil:
		u.expectsExisting.Store(result.Outcome != OutcomeCreated)
		return result, nil
	case code == "BadDigest":
		return Result{Outcome: OutcomeFailed, Cause: u.newMismatchError()}, nil
	case errors.As(err, new(objectError)), s3client.GetStatusCode(err) == http.StatusBadRequest, s3client.GetStatusCode(err) == http.StatusNotImplemented:
		return Result{Outcome: OutcomeFailed, Cause: s3client.DescribeError(err)}, nil
	}
	return result, err
}

func (u *objectUpload) newMismatchError() error {
	return objectError{fmt.Errorf(`the content of %q does not match the "etag" or "checksum" in the manifest; `+
		`the file is damaged or was edited, so nothing was stored`, u.entry.Path)}
}

func (u *objectUpload) importObject(ctx context.Context) (result Result, err error) {
	if u.headers, err = getStoredHeaders(u.entry); err != nil {
		return result, objectError{err}
	}
	if u.content, err = u.open(); err != nil {
		return result, objectError{err}
	}
	if u.predecessorETag != nil {
		return Result{Outcome: OutcomeCreated}, u.upload(ctx, *u.predecessorETag)
	}
	var existing existingObject
	if u.options.IsDryRun || u.entry.Size > maxBlindPutBytes || u.expectsExisting.Load() {
		if existing, err = u.compareExisting(ctx); err != nil {
			return result, err
		}
	}
	// A failed condition means that the endpoint has an object that existing does not describe. After
	// a retry that can be this upload's own. Only the first such object is replaced.
	for mayReplace, attemptCount := u.options.ReplacesExisting, 0; ; attemptCount++ {
		switch {
		case existing.etag != "" && existing.difference == nil:
			return Result{Outcome: OutcomeIdentical}, nil
		case existing.etag != "" && !mayReplace:
			return Result{Outcome: OutcomeKept, Cause: existing.difference}, nil
		case attemptCount == maxConditionFailures:
			return result, objectError{errors.New("another client keeps writing and deleting the key")}
		case existing.etag != "":
			result.Outcome, mayReplace = OutcomeReplaced, false
		default:
			result.Outcome = OutcomeCreated
		}
		if u.options.IsDryRun {
			return result, nil
		}
		err = u.upload(ctx, existing.etag)
		if s3client.GetStatusCode(err) != http.StatusPreconditionFailed && s3client.GetErrorCode(err) != "NoSuchKey" {
			return result, err
		}
		if existing, err = u.compareExisting(ctx); err != nil {
			return result, err
		}
	}
}

// writeCondition has the values of If-Match and If-None-Match, of which one is set.
type writeCondition struct{ ifMatch, ifNoneMatch *string }

// upload stores the object if the key has replacedETag, or if that is empty, no object.
func (u *objectUpload) upload(ctx context.Context, replacedETag string) (err error) {
	condition := writeCondition{ifMatch: &replacedETag}
	if replacedETag == "" {
		condition = writeCondition{ifNoneMatch: new("*")}
	}
	var expiration *string
	if len(u.entry.Parts) > 0 {
		expiration, err = u.uploadMultipart(ctx, condition)
	} else {
		expiration, err = u.uploadWhole(ctx, condition)
	}
	if err != nil || expiration == nil {
		return err
	}
	return u.checkExpiration(*expiration)
}

func (u *objectUpload) uploadWhole(ctx context.Context, condition writeCondition) (expiration *string, err error) {
	digest, _, err := u.entry.ParseETag()
	if err != nil {
		return nil, err
	}
	headers := u.headers.Clone()
	setChecksumHeader(headers, u.entry.Checksum)
	err = u.sendBody(ctx, 0, u.entry.Size, func(body io.ReadSeeker) error {
		output, err := u.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &u.bucket, Key: &u.entry.Key, Body: body, ContentLength: &u.entry.Size, Tagging: encodeTags(u.entry.Tags),
			ContentMD5: new(base64.StdEncoding.EncodeToString(digest)), IfMatch: condition.ifMatch, IfNoneMatch: condition.ifNoneMatch,
		}, s3client.WithHeaders(headers), s3client.WithUnsignedPayload)
		if err == nil {
			expiration = output.Expiration
		}
		return err
	})
	return expiration, err
}

// sendBody calls send with a range of the content, once fewer than Options.Concurrency bodies are in flight.
func (u *objectUpload) sendBody(ctx context.Context, offset, length int64, send func(body io.ReadSeeker) error) error {
	if !u.isSmall(u.entry.Size) || len(u.entry.Parts) > 0 {
		select {
		case u.bodySlots <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		defer func() { <-u.bodySlots }()
	}
	body, err := u.content.OpenRange(offset, length)
	if err != nil {
		return objectError{err}
	}
	if err = send(body); err == nil {
		u.updateSummary(func(s *Summary) { s.SentBytes += length })
	} else if readError, isRead := errors.AsType[*os.PathError](err); isRead {
		return objectError{readError}
	}
	return err
}

var expirationPattern = regexp.MustCompile(`expiry-date="([^"]*)", rule-id="(.*)"`)

// checkExpiration fails if the value of x-amz-expiration says that the new object is already due.
// That is so under a rule with a past date, which may be what deleted it before.
func (u *objectUpload) checkExpiration(expiration string) error {
	u.updateSummary(func(s *Summary) { s.ExpiringCount++ })
	match := expirationPattern.FindStringSubmatch(expiration)
	if match == nil {
		return nil
	}
	if due, err := http.ParseTime(match[1]); err == nil && due.Before(time.Now()) {
		return fmt.Errorf("the lifecycle rule %q of bucket %s has been due since %s, and deletes this object again; "+
			"remove that rule, or use --to-bucket", match[2], u.bucket, due.Format(time.DateOnly))
	}
	return nil
}
