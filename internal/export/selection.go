package export

import "strings"

// Selection is a bucket, and a prefix of its keys.
type Selection struct{ Bucket, KeyPrefix string }

// ParseSelection parses BUCKET[/PREFIX].
func ParseSelection(text string) Selection {
	bucket, keyPrefix, _ := strings.Cut(strings.TrimPrefix(text, "s3://"), "/")
	return Selection{bucket, keyPrefix}
}

func (s Selection) String() string { return s.Bucket + "/" + s.KeyPrefix }

// Includes reports whether s selects key of bucket.
func (s Selection) Includes(bucket, key string) bool {
	return s.Bucket == bucket && strings.HasPrefix(key, s.KeyPrefix)
}
