package catalog

import "errors"

// Errors of catalog operations, possibly wrapped with details. Operations also
// return the errors of package quorum.
var (
	ErrAccessDenied       = errors.New("access denied")
	ErrNoSuchAccessKey    = errors.New("the access key does not exist")
	ErrNoSuchBucket       = errors.New("the bucket does not exist")
	ErrBucketNotEmpty     = errors.New("the bucket is not empty")
	ErrNoSuchKey          = errors.New("the key does not exist")
	ErrNoSuchVersion      = errors.New("the version does not exist")
	ErrConditionOnVersion = errors.New("a delete cannot have both a version ID and a condition")
	ErrNoSuchUpload       = errors.New("the upload does not exist")
	ErrInvalidPart        = errors.New("invalid part")
	ErrInvalidPartOrder   = errors.New("the parts are not in ascending order")
	ErrPartTooSmall       = errors.New("a part other than the last is too small")
	ErrBadChecksum        = errors.New("the checksum does not match")
	ErrPreconditionFailed = errors.New("the precondition does not hold")
	ErrInvalidRequest     = errors.New("invalid request")
)
