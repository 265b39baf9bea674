package catalog

import (
	"fmt"
	"net/netip"
	"regexp"
	"strings"

	"plenum/internal/record"
)

// The key spaces and what follows them. They are part of the disk format.
const (
	objectSpace    = string(record.ObjectKeySpace) // bucket "/" key
	tagSpace       = "t"                           // bucket "/" key NUL object version
	uploadSpace    = "u"                           // bucket "/" key NUL upload ID
	partSpace      = "m"                           // bucket "/" key NUL upload ID NUL part number
	bucketSpace    = "b"                           // bucket
	policySpace    = "p"                           // bucket
	corsSpace      = "c"                           // bucket
	accessKeySpace = "k"                           // access key ID

	separator = "\x00"
)

const (
	maxBucketNameSize = 63
	// MaxObjectKeySize bounds the key of an object, in bytes.
	MaxObjectKeySize = 1024
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]*[a-z0-9]$`)

// ValidateBucketName returns ErrInvalidRequest unless name follows S3's rules.
func ValidateBucketName(name string) error {
	if len(name) < 3 || len(name) > maxBucketNameSize {
		return fmt.Errorf("%w: a bucket name has 3 to %d characters, not %d", ErrInvalidRequest, maxBucketNameSize, len(name))
	}
	if !bucketNamePattern.MatchString(name) || strings.Contains(name, "..") {
		return fmt.Errorf("%w: bucket name %q must consist of lower-case letters, digits, hyphens and single dots, "+
			"and start and end with a letter or digit", ErrInvalidRequest, name)
	}
	if _, err := netip.ParseAddr(name); err == nil {
		return fmt.Errorf("%w: bucket name %q is an IP address", ErrInvalidRequest, name)
	}
	return nil
}

func validateObjectKey(key string) error {
	if key == "" || len(key) > MaxObjectKeySize {
		return fmt.Errorf("%w: a key has 1 to %d bytes, not %d", ErrInvalidRequest, MaxObjectKeySize, len(key))
	}
	return nil
}

func getObjectKey(bucket, key string) string { return objectSpace + bucket + "/" + key }

func getUploadKey(bucket, key, uploadID string) string {
	return uploadSpace + bucket + "/" + key + separator + uploadID
}

// getChildKey returns the key, in space, of a record that belongs to parentKey.
func getChildKey(space, parentKey, suffix string) string {
	return space + parentKey[1:] + separator + suffix
}

// splitChildKey returns the parent key, in parentSpace, and the suffix.
func splitChildKey(parentSpace, childKey string) (parentKey, suffix string) {
	index := strings.LastIndex(childKey, separator)
	return parentSpace + childKey[1:index], childKey[index+1:]
}

func getPartKey(uploadKey string, number int) string {
	return getChildKey(partSpace, uploadKey, fmt.Sprintf("%05d", number))
}

func getTagKey(objectKey string, version record.Version) string {
	return getChildKey(tagSpace, objectKey, version.String())
}

// splitObjectKey is the inverse of getObjectKey.
func splitObjectKey(objectKey string) (bucket, key string) {
	bucket, key, _ = strings.Cut(objectKey[1:], "/")
	return bucket, key
}

func getPartPrefix(uploadKey string) string { return getChildKey(partSpace, uploadKey, "") }
