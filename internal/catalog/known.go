package catalog

import (
	"slices"
	"strings"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

// getKnown returns the newest version that this process has seen of a bucket, access key
// or policy record, or nil.
func (c *Catalog) getKnown(key string) *record.Record {
	known, _ := c.knownRecords.Load(key)
	found, _ := known.(*record.Record)
	return found
}

// cacheRecord reports whether seen is newer than the known version, which it then replaces.
// An absent record never is, so requests for arbitrary names use no memory.
func (c *Catalog) cacheRecord(seen *record.Record) bool {
	isNewer := func() bool {
		known := c.getKnown(seen.Key)
		return known == nil || known.Version.Less(seen.Version)
	}
	if seen.Version.IsZero() || !isNewer() {
		return false
	}
	c.knownMutex.Lock()
	defer c.knownMutex.Unlock()
	if !isNewer() {
		return false
	}
	copied := *seen
	copied.Key, copied.Metadata = strings.Clone(seen.Key), slices.Clone(seen.Metadata)
	c.knownRecords.Store(copied.Key, &copied)
	return true
}

// refreshKnown is getKnown after a look at the local disk. The record of a disk that does not vote may be from a
// discarded history, so it is not remembered. isUnverified means that the result is such a record.
func (c *Catalog) refreshKnown(key string) (newest *record.Record, isUnverified bool) {
	var local quorum.Value
	isVoting := c.coordinator.IsLocalDiskVoting()
	if c.coordinator.ReadLocal(key, &local) != nil || local.Version.IsZero() {
		return c.getKnown(key), false
	}
	if local.Key = key; isVoting {
		c.cacheRecord(&local.Record)
	} else if known := c.getKnown(key); known == nil || known.Version.Less(local.Version) {
		return &local.Record, true
	}
	return c.getKnown(key), false
}

// mergeCachedRecord takes the value of a record that grants access. A node never forgets a
// revocation: it stores a new version on its own disk before it acts on it, and replaces
// a possibly stale value with the newest version that it has seen. It returns false if that is
// an unverified record with other content, which may grant more than value or less.
func (c *Catalog) mergeCachedRecord(value *quorum.Value, isPossiblyStale bool) (isDecided bool) {
	if c.cacheRecord(&value.Record) {
		if err := c.coordinator.StoreLocally(value); err != nil {
			c.options.Logger.Warn("a record that controls access is only in memory until repair copies it",
				"key", value.Key, "error", err)
		}
	}
	if !isPossiblyStale || !value.IsLive() {
		return true
	}
	newest, isUnverified := c.refreshKnown(value.Key)
	if isUnverified && newest.IsLive() {
		known := c.getKnown(value.Key)
		value.Record = *known
		return slices.Equal(newest.Metadata, known.Metadata)
	}
	value.Record = *newest
	return true
}

// guessScope returns the scope of the bucket with bucketKey without a round trip. It is
// wrong if this node has not seen the latest creation of the bucket.
func (c *Catalog) guessScope(bucketKey string) string {
	known := c.getKnown(bucketKey)
	if known == nil {
		known, _ = c.refreshKnown(bucketKey)
	}
	var state bucketState
	if known != nil {
		state, _ = decodeBucket(known) // The read that verifies the guess reports the error.
	}
	return state.getScope(bucketKey[1:])
}

// IsBucketCached reports whether this process has seen a record of bucket. It reads only memory.
func (c *Catalog) IsBucketCached(bucket string) bool { return c.getKnown(bucketSpace+bucket) != nil }

// CacheBucket reads the record of bucket from the local disk, unless it is cached.
func (c *Catalog) CacheBucket(bucket string) {
	if len(bucket) <= maxBucketNameSize {
		c.guessScope(bucketSpace + bucket)
	}
}
