package catalog

import (
	"cmp"
	"context"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

// permission is what an operation needs: a right, or any of some policy grants.
type permission struct {
	right  Right
	grants policyGrants
}

// rightRoot is held by the root key alone.
const rightRoot = RightWrite + 1

var (
	permissionRead      = permission{RightRead, grantRead}
	permissionList      = permission{RightRead, grantList}
	permissionHead      = permission{RightRead, grantRead | grantList}
	permissionInspect   = permission{right: RightRead}
	permissionWrite     = permission{right: RightWrite}
	permissionConfigure = permission{right: rightRoot}
)

// Action is a kind of operation that Authorize checks.
type Action uint8

const (
	// ActionWrite writes or deletes objects, tags and uploads.
	ActionWrite Action = iota
	// ActionConfigure changes the settings of a bucket.
	ActionConfigure
)

// Authorize returns nil if bucket is live and caller may perform action in it. It
// costs one round trip to a majority, and lets a server refuse a request before it
// reads the body. The operation itself authorizes again.
func (c *Catalog) Authorize(ctx context.Context, caller *Caller, bucket string, action Action) error {
	needed := permissionConfigure
	if action == ActionWrite {
		needed = permissionWrite
	}
	_, err := c.readAuthorized(ctx, newQuorumCaller(caller), bucket, needed, "")
	return err
}

// authorization is a pending decision on one operation. The records that decide
// it are read in the same round trip as those of the operation.
type authorization struct {
	bucket string
	// accessKey is nil for the root key and for anonymous callers.
	accessKey *cachedAccessKey
	// grants, unless zero, means that the caller depends on the bucket's policy.
	grants      policyGrants
	consistency quorum.Consistency
}

// beginAuthorization refuses what no stored state could allow.
func (c *Catalog) beginAuthorization(ctx context.Context, caller *Caller, bucket string, needed permission) (authorization, error) {
	pending := authorization{bucket: bucket, consistency: caller.Consistency}
	right := RightNone
	if c.isRoot(caller) {
		right = rightRoot
	} else if caller.AccessKeyID != "" {
		key, err := c.loadAccessKey(ctx, caller)
		if err != nil {
			return pending, err
		}
		right, pending.accessKey, pending.consistency = key.getRight(bucket), key, cmp.Or(caller.Consistency, key.Consistency)
	}
	if right < needed.right {
		if needed.grants == 0 || len(bucket) > maxBucketNameSize {
			return pending, ErrAccessDenied
		}
		pending.grants = needed.grants
	}
	if len(bucket) > maxBucketNameSize {
		return pending, ErrNoSuchBucket
	}
	return pending, nil
}

// appendKeys appends the keys whose values decide needs, the bucket's first.
func (a *authorization) appendKeys(keys []string) []string {
	keys = append(keys, bucketSpace+a.bucket)
	if a.accessKey != nil {
		keys = append(keys, a.accessKey.recordKey)
	}
	if a.grants != 0 {
		keys = append(keys, policySpace+a.bucket)
	}
	return keys
}

// decide returns nil if the operation may proceed. A caller without rights does
// not learn whether the bucket exists.
func (a *authorization) decide(values []quorum.Value) error {
	bucket := bucketVersion(values[0].Version)
	switch {
	case a.accessKey != nil && !values[1].IsLive():
		return ErrNoSuchAccessKey
	case a.grants != 0 && (!bucket.isLive() || getPolicyGrants(&values[len(values)-1].Record, bucket)&a.grants == 0):
		return ErrAccessDenied
	case !bucket.isLive():
		return ErrNoSuchBucket
	}
	return nil
}

// maxReadKeys has room for one key of the operation and those of appendKeys.
const maxReadKeys = 4

// readResult is the result of an authorized read.
type readResult struct {
	// value is that of the key given to readAuthorized, if any.
	value       *quorum.Value
	bucket      bucketVersion
	consistency quorum.Consistency
	// isPublic means that only the bucket's policy allowed the read.
	isPublic bool

	keyStorage   [maxReadKeys]string
	valueStorage [maxReadKeys]quorum.Value
}

// readAuthorized authorizes an operation and reads recordKey, unless that is
// empty, in one round trip.
func (c *Catalog) readAuthorized(ctx context.Context, caller *Caller, bucket string, needed permission, recordKey string) (*readResult, error) {
	pending, err := c.beginAuthorization(ctx, caller, bucket, needed)
	if err != nil {
		return nil, err
	}
	result := &readResult{consistency: pending.consistency, isPublic: pending.grants != 0}
	keys := result.keyStorage[:0]
	if recordKey != "" {
		keys, result.value = append(keys, recordKey), &result.valueStorage[0]
	}
	bucketIndex := len(keys)
	keys = pending.appendKeys(keys)
	values := result.valueStorage[:len(keys)]
	if err := c.readValues(ctx, caller, pending.consistency, keys, values); err != nil {
		return nil, err
	}
	result.bucket = bucketVersion(values[bucketIndex].Version)
	return result, pending.decide(values[bucketIndex:])
}

// readValues reads keys and labels caller if the answer may be stale.
func (c *Catalog) readValues(ctx context.Context, caller *Caller, consistency quorum.Consistency, keys []string, values []quorum.Value) error {
	possiblyStale, err := c.coordinator.Read(ctx, consistency, keys, values)
	caller.PossiblyStale = caller.PossiblyStale || possiblyStale
	return err
}

// newQuorumCaller returns caller for the reads on which a write depends.
func newQuorumCaller(caller *Caller) *Caller {
	return &Caller{AccessKeyID: caller.AccessKeyID, Consistency: quorum.ConsistencyQuorum, IsDisconnected: caller.IsDisconnected}
}

// authorizedWrite is a write in a bucket. Values starts with those of the
// operation's readKeys.
type authorizedWrite struct {
	*quorum.Write
	bucket *record.Record

	coordinator         *quorum.Coordinator
	pending             authorization
	writeKeys, readKeys []string
}

// beginWrite authorizes an operation, queries the versions of writeKeys and
// reads readKeys, in one round trip.
func (c *Catalog) beginWrite(ctx context.Context, caller *Caller, bucket string, needed permission, writeKeys, readKeys []string) (*authorizedWrite, error) {
	pending, err := c.beginAuthorization(ctx, newQuorumCaller(caller), bucket, needed)
	if err != nil {
		return nil, err
	}
	write := &authorizedWrite{coordinator: c.coordinator, pending: pending, writeKeys: writeKeys, readKeys: readKeys}
	return write, write.begin(ctx)
}

func (w *authorizedWrite) begin(ctx context.Context) (err error) {
	keys := w.pending.appendKeys(append(make([]string, 0, maxReadKeys), w.readKeys...))
	if w.Write, err = w.coordinator.BeginWrite(ctx, w.writeKeys, keys); err != nil {
		return err
	}
	w.bucket = &w.Values[len(w.readKeys)].Record
	return w.pending.decide(w.Values[len(w.readKeys):])
}

func (w *authorizedWrite) getGeneration() uint64 {
	return bucketVersion(w.bucket.Version).getGeneration()
}

// renew begins and authorizes the write again if it has expired. It must precede
// the first Commit. A write does not move into a re-created bucket.
func (w *authorizedWrite) renew(ctx context.Context) error {
	if !w.IsExpired() {
		return nil
	}
	generation := w.getGeneration()
	if err := w.begin(ctx); err != nil {
		return err
	}
	if w.getGeneration() != generation {
		return ErrNoSuchBucket
	}
	return nil
}
