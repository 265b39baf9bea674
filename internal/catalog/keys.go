package catalog

import (
	"fmt"
	"net/netip"
	"regexp"
	"strings"

	"plenum/internal/record"
)

// The key spaces and what follows them. They are part of the disk format. A scope
// names one generation of a bucket; see bucketState.getScope.
const (
	objectSpace    = string(record.ObjectKeySpace)  // scope "/" key
	historySpace   = string(record.HistoryKeySpace) // see record.GetHistoryKey
	tagSpace       = "t"                            // scope "/" key NUL write version
	uploadSpace    = "u"                            // bucket "/" key NUL upload ID
	uploadAgeSpace = "a"                            // as in uploadSpace
	partSpace      = "m"                            // bucket "/" key NUL upload ID NUL part number
	bucketSpace    = string(record.BucketKeySpace)  // bucket
	policySpace    = "p"                            // scope
	corsSpace      = "c"                            // scope
	lifecycleSpace = "l"                            // scope
	progressSpace  = "e"                            // scope
	deferredSpace  = "x"                            // scope "/" key
	intentSpace    = string(record.IntentKeySpace)  // scope "/" random ID
	accessKeySpace = "k"                            // access key ID

	separator           = "\x00"
	generationSeparator = ":"
)

var settingSpaces = []string{policySpace, corsSpace, lifecycleSpace}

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

// keySelector returns the key of a record, given the scope of its bucket.
type keySelector func(scope string) string

func selectObjectKey(key string) keySelector {
	return func(scope string) string { return getObjectKey(scope, key) }
}

func selectSettingKey(space string) keySelector {
	return func(scope string) string { return space + scope }
}

// selectFixedKey is for the key spaces without scopes.
func selectFixedKey(recordKey string) keySelector {
	return func(string) string { return recordKey }
}

func getObjectKey(scope, key string) string { return objectSpace + scope + "/" + key }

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

// splitObjectKey is the inverse of getObjectKey.
func splitObjectKey(objectKey string) (scope, key string) {
	scope, key, _ = strings.Cut(objectKey[1:], "/")
	return scope, key
}

// GetBucketName returns the bucket of a scope, which is the part of a record's key that names its generation.
func GetBucketName(scope string) string {
	bucket, _, _ := strings.Cut(scope, generationSeparator)
	return bucket
}

// getBucketKey returns the key of the bucket that owns recordKey.
func getBucketKey(recordKey string) string {
	scope, _ := splitObjectKey(recordKey)
	return bucketSpace + GetBucketName(scope)
}

func getPartPrefix(uploadKey string) string { return getChildKey(partSpace, uploadKey, "") }
