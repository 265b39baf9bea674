package catalog

import (
	"context"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// The credential of a backup follower is an access key without rights, whose ID starts with followerIDPrefix.
// Its secret authenticates TLS connections to the peer port, and signs no S3 request.
const (
	followerIDPrefix = "PLNB"
	// followerSpace has the progress of each follower, by the ID of its credential. It is part of the disk format.
	followerSpace = "f"
	// MaxFollowerFailureSize bounds FollowerProgress.Failure.
	MaxFollowerFailureSize = 1000
	// DefaultMaxFollowerLag also applies until a follower has reported.
	DefaultMaxFollowerLag = 15 * time.Minute
)

// IsFollowerID reports whether id names the credential of a backup follower.
func IsFollowerID(id string) bool { return strings.HasPrefix(id, followerIDPrefix) }

// BackupKey describes a record that a backup needs.
type BackupKey struct {
	Bucket string
	// ObjectKey starts with the key of the object to which the record belongs. It is empty for a bucket or its setting.
	ObjectKey string
	// IsCurrentObject means that a live record is the current version of an object.
	IsCurrentObject bool
}

// objectSpaces have the records of objects.
var objectSpaces = []string{objectSpace, historySpace, tagSpace}

// ParseBackupKey reports whether a backup needs the record with recordKey, and describes it.
func ParseBackupKey(recordKey string) (parsed BackupKey, isBackedUp bool) {
	if recordKey == "" {
		return parsed, false
	}
	space := recordKey[:1]
	if space == historySpace {
		recordKey, _ = record.SplitHistoryKey(recordKey)
	}
	scope, key := splitObjectKey(recordKey)
	parsed = BackupKey{Bucket: GetBucketName(scope), ObjectKey: key, IsCurrentObject: space == objectSpace}
	return parsed, slices.Contains(objectSpaces, space) || space == bucketSpace || slices.Contains(settingSpaces, space)
}

// IsNeededInBackup reports whether a restore needs committed, whose key ParseBackupKey accepts.
func IsNeededInBackup(committed *record.Record) bool {
	return committed.IsLive() || len(committed.GetPending()) > 0
}

// IsVersionedBucket takes the record of a bucket.
func IsVersionedBucket(bucket *record.Record) bool { return isVersionedBucket(bucket) }

// GetBackupKeyPrefixes returns prefixes that cover all records of the objects under keyPrefix in bucket, and those of the bucket itself.
func GetBackupKeyPrefixes(bucket, keyPrefix string) (prefixes []string) {
	for _, objectPrefix := range []string{getObjectKey(bucket, keyPrefix), objectSpace + bucket + generationSeparator} {
		prefixes = append(prefixes, objectPrefix, record.GetHistoryPrefix(objectPrefix), tagSpace+objectPrefix[1:])
	}
	for _, space := range append([]string{bucketSpace}, settingSpaces...) {
		prefixes = append(prefixes, space+bucket)
	}
	return prefixes
}

// FollowerProgress is the last report of a follower.
type FollowerProgress struct {
	// CheckpointTime is that of its last complete pass, or zero.
	CheckpointTime time.Time
	// UnreadableCount counts the objects that this pass could not read.
	UnreadableCount int
	// MaxLag is the age of the checkpoint from which the status warns.
	MaxLag time.Duration
	// Failure says why its last pass or cleanup failed.
	Failure string
}

// Code implements wire.Message.
func (p *FollowerProgress) Code(c *wire.Codec) {
	hasCheckpoint := !p.CheckpointTime.IsZero()
	if c.Flags(&hasCheckpoint); hasCheckpoint {
		codeTime(c, &p.CheckpointTime)
	}
	wire.Int(c, &p.UnreadableCount)
	codeSeconds(c, &p.MaxLag)
	c.String(&p.Failure)
	if len(p.Failure) > MaxFollowerFailureSize || p.UnreadableCount < 0 || p.MaxLag < 0 || p.CheckpointTime.After(maxExpiryTime) || hasCheckpoint && p.CheckpointTime.Unix() < 0 {
		c.Fail("progress at %d s with %d unreadable objects and a failure of %d bytes", p.CheckpointTime.Unix(), p.UnreadableCount, len(p.Failure))
	}
}

// Follower is a follower's credential, without its secret, and its progress.
type Follower struct {
	AccessKey
	FollowerProgress
}

// CreateFollower stores a new credential. The caller must have authenticated an administrator.
func (c *Catalog) CreateFollower(ctx context.Context, name string) (AccessKey, error) {
	key := AccessKey{
		Name: name, ID: followerIDPrefix + base32.StdEncoding.EncodeToString(c.readRandom(10)), Secret: base32.StdEncoding.EncodeToString(c.readRandom(25)),
	}
	if err := c.validateAccessKey(&key); err != nil {
		return AccessKey{}, err
	} else if c.getClusterVersion() < replica.Version5 {
		return AccessKey{}, fmt.Errorf("%w: backups are available once all nodes have been upgraded; see plenum status", ErrInvalidRequest)
	} else if err := c.storeAccessKey(ctx, &key); err != nil {
		return AccessKey{}, err
	}
	return key, nil
}

// GetFollowerSecret may succeed for a revoked credential, which CheckCredential refuses.
func (c *Catalog) GetFollowerSecret(ctx context.Context, id string) (string, error) {
	if !IsFollowerID(id) {
		return "", ErrNoSuchAccessKey
	}
	key, err := c.loadAccessKey(ctx, &Caller{AccessKeyID: id})
	if err != nil {
		return "", err
	}
	return key.Secret, nil
}

// StoreFollowerProgress is the only write that a follower can ask for.
func (c *Catalog) StoreFollowerProgress(ctx context.Context, id string, progress FollowerProgress) error {
	return c.writeRecords(ctx, new(Caller), record.Record{Key: followerSpace + id, Metadata: encodeMetadata(&progress)})
}

// ListLocalFollowers returns the followers as the disk of local knows them, so it needs no majority.
func ListLocalFollowers(ctx context.Context, local replica.Local) (followers []Follower, _ error) {
	page, err := local.List(ctx, &replica.ListRequest{Prefix: accessKeySpace + followerIDPrefix, Limit: batchSize})
	if err != nil {
		return nil, err
	}
	var progressKeys []string
	for index := range page.Entries {
		if stored := &page.Entries[index].Record; stored.IsLive() {
			var follower Follower
			if err := decodeMetadata(stored, (*accessKeyMetadata)(&follower.AccessKey)); err != nil {
				return nil, err
			}
			follower.Secret = ""
			followers, progressKeys = append(followers, follower), append(progressKeys, followerSpace+follower.ID)
		}
	}
	err = local.LookupAll(progressKeys, func(index int, entry *replica.LocalEntry) {
		if entry.IsLive() && decodeMetadata(&entry.Record, &followers[index].FollowerProgress) != nil {
			followers[index].FollowerProgress = FollowerProgress{}
		}
	})
	return followers, err
}
