package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

// Action is a kind of operation that Authorize checks.
type Action uint8

const (
	// ActionWrite writes an object, its tags or an upload.
	ActionWrite Action = iota
	// ActionDelete deletes objects under some prefix.
	ActionDelete
	// ActionConfigure changes the settings of a bucket.
	ActionConfigure
	// ActionLock changes the lock of a version.
	ActionLock
)

// Authorize returns nil if bucket is live and caller may perform action in it. Only
// ActionWrite and ActionLock use key. It costs one round trip to a majority, and lets a server refuse
// a request before it reads the body. The operation itself authorizes again.
func (c *Catalog) Authorize(ctx context.Context, caller *Caller, bucket, key string, action Action) error {
	needed := [...]permission{
		ActionWrite: permissionWrite.on(key), ActionDelete: permissionAnyDelete.anywhere(), ActionConfigure: permissionConfigure,
		ActionLock: permissionAnyLock.on(key),
	}[action]
	_, err := c.readAuthorized(ctx, newQuorumCaller(caller), bucket, needed, nil)
	return err
}

// CheckDeleteRight returns nil if the rights of caller cover deleting key. It does not
// check for a revocation, so it needs no round trip once the node knows the access key.
func (c *Catalog) CheckDeleteRight(ctx context.Context, caller *Caller, bucket, key string) error {
	needed := permissionDelete.on(key)
	right, _, err := c.getRight(ctx, newQuorumCaller(caller), bucket, &needed)
	if err == nil && !needed.isMetBy(right) {
		return ErrAccessDenied
	}
	return err
}

// getRight returns the rights of caller that apply to needed. key is nil for a root key
// and for an anonymous caller.
func (c *Catalog) getRight(
	ctx context.Context, caller *Caller, bucket string, needed *permission,
) (right Right, key *cachedAccessKey, err error) {
	switch {
	case caller.AccessKeyID == "":
		return RightNone, nil, nil
	case c.IsRoot(caller):
		return rightRoot, nil, nil
	}
	if key, err = c.loadAccessKey(ctx, caller); err != nil {
		return RightNone, nil, err
	}
	if err := c.checkKeyExpiry(key); err != nil {
		return RightNone, nil, err
	}
	return key.getRight(bucket, needed), key, nil
}

// checkKeyExpiry accepts a nil key, which stands for a root key.
func (c *Catalog) checkKeyExpiry(key *cachedAccessKey) error {
	if key != nil && !key.Expires.IsZero() && !c.options.Now().Before(key.Expires) {
		return fmt.Errorf("%w: the access key expired at %s", ErrAccessDenied, key.Expires.Format(time.RFC3339))
	}
	return nil
}

// CheckGrantParent returns the result of a denied HEAD of key. That is ErrNoSuchKey if caller has a right under
// key + "/", because clients probe a directory's name before they use it. It does not read key, and so reveals nothing.
func (c *Catalog) CheckGrantParent(ctx context.Context, caller *Caller, bucket, key string) error {
	needed := permissionRead.on(key)
	right, accessKey, err := c.getRight(ctx, caller, bucket, &needed)
	if err != nil || accessKey == nil || right != RightNone || !accessKey.hasRightUnder(bucket, key+"/") {
		return cmp.Or(err, ErrAccessDenied)
	}
	return cmp.Or(c.HeadBucket(ctx, caller, bucket), ErrNoSuchKey)
}

var errAvailableDenied = fmt.Errorf("%w: available mode needs the root key, a key created with --allow-available, "+
	"or a bucket policy that allows plenum:ReadAvailable on this resource", ErrAccessDenied)

var errUnverifiedAccess = fmt.Errorf("%w: this node does not vote, and has a newer bucket or policy record than the nodes that answered",
	quorum.ErrNoQuorum)

// authorization is a pending decision on one operation. The records that decide
// it are read in the same round trip as those of the operation.
type authorization struct {
	bucket, bucketKey string
	// scope is a guess until decide has verified it.
	scope string
	// accessKey is nil for the root key and for anonymous callers.
	accessKey *cachedAccessKey
	// rootKey is nil for every other caller.
	rootKey *RootKey
	needed  permission
	// denial, unless nil, means that the caller depends on the bucket's policy. It is the
	// result if that has none of needed.grants.
	denial error
	// needsAvailableGrant means that the policy must also allow available mode for the operation.
	needsAvailableGrant bool
	consistency         quorum.Consistency
}

// newAuthorization returns an authorization that needs only a live bucket.
func (c *Catalog) newAuthorization(bucket string, consistency quorum.Consistency) authorization {
	bucketKey := bucketSpace + bucket
	return authorization{bucket: bucket, bucketKey: bucketKey, scope: c.guessScope(bucketKey), consistency: consistency}
}

// beginAuthorization refuses what no stored state could allow.
func (c *Catalog) beginAuthorization(
	ctx context.Context, caller *Caller, bucket string, needed permission,
) (pending authorization, err error) {
	right, key, err := c.getRight(ctx, caller, bucket, &needed)
	if err != nil {
		return pending, err
	}
	consistency, allowsAvailable := caller.Consistency, right == rightRoot
	if key != nil {
		consistency = cmp.Or(consistency, key.Consistency)
		allowsAvailable = key.AllowsAvailable || key.Consistency == quorum.ConsistencyAvailable
	}
	needsAvailableGrant := consistency == quorum.ConsistencyAvailable && !allowsAvailable
	var denial error
	if !needed.isMetBy(right) {
		denial = ErrAccessDenied
	} else if needsAvailableGrant {
		denial = errAvailableDenied
	}
	switch {
	case len(bucket) > maxBucketNameSize:
		return pending, cmp.Or(denial, ErrNoSuchBucket)
	case denial != nil && needed.grants == 0:
		return pending, denial
	}
	pending = c.newAuthorization(bucket, consistency)
	pending.accessKey, pending.needed, pending.denial, pending.needsAvailableGrant = key, needed, denial, needsAvailableGrant
	pending.rootKey = c.findRootKey(caller)
	return pending, nil
}

// appendKeys appends the keys whose values decide needs, the bucket's first.
func (a *authorization) appendKeys(keys []string) []string {
	keys = append(keys, a.bucketKey)
	if a.accessKey != nil {
		keys = append(keys, a.accessKey.recordKey)
	}
	if a.denial != nil {
		keys = append(keys, policySpace+a.scope)
	}
	return keys
}

// decide returns no error if the operation may proceed. If a.scope was wrong, it corrects
// that and returns errBucketChanged. A caller without rights does not learn whether the
// bucket exists.
func (c *Catalog) decide(a *authorization, values []quorum.Value, isPossiblyStale bool) (bucketState, error) {
	for index := range values {
		if !c.mergeCachedRecord(&values[index], isPossiblyStale) {
			return bucketState{}, errUnverifiedAccess
		}
	}
	// The query may have been this node's first contact with members that have retired the key.
	// The check waits only for the first sessions of the process, as the authentication has done.
	if a.rootKey != nil {
		if _, err := a.rootKey.getSecret(context.Background()); err != nil {
			return bucketState{}, err
		}
	}
	bucket, err := decodeBucket(&values[0].Record)
	switch scope := bucket.getScope(a.bucket); {
	case a.accessKey != nil && !values[1].IsLive():
		return bucket, ErrNoSuchAccessKey
	case err != nil:
		return bucket, err
	case !bucket.isLive():
		return bucket, cmp.Or(a.denial, ErrNoSuchBucket)
	case scope != a.scope:
		a.scope = scope
		return bucket, errBucketChanged
	case a.denial == nil:
		return bucket, nil
	}
	return bucket, c.checkPolicy(a, &values[len(values)-1].Record, bucket)
}

// checkPolicy returns nil if the policy record allows the operation.
func (c *Catalog) checkPolicy(a *authorization, policy *record.Record, bucket bucketState) error {
	payload := getSetting(policy, bucket)
	if payload == nil {
		return a.denial
	}
	effective := c.getEffectivePolicy(a.bucket, policy, payload)
	grants := a.needed.getPolicyGrants(effective.payload) & a.needed.grants
	switch {
	case grants == 0:
		return a.denial
	case a.needsAvailableGrant && grants&a.needed.getPolicyGrants(effective.availablePayload) == 0:
		return errAvailableDenied
	default:
		return nil
	}
}

// usualReadKeyCount covers the operation's key, the bucket, and the access key or the
// policy. Every GET allocates that many values, so the rare need for both is left out.
const usualReadKeyCount = 3

// readResult is the result of an authorized read.
type readResult struct {
	// value is the record of the selected key, if there was a selector.
	value       *quorum.Value
	bucketValue *quorum.Value
	bucket      bucketState
	scope       string
	consistency quorum.Consistency
	// isPublic means that only the bucket's policy allowed the read.
	isPublic bool

	keyStorage   [usualReadKeyCount]string
	valueStorage [usualReadKeyCount]quorum.Value
}

// readAuthorized authorizes an operation and reads the key that selectKey returns, unless
// that is nil, in one round trip.
func (c *Catalog) readAuthorized(
	ctx context.Context, caller *Caller, bucket string, needed permission, selectKey keySelector,
) (*readResult, error) {
	pending, err := c.beginAuthorization(ctx, caller, bucket, needed)
	if err != nil {
		return nil, err
	}
	return c.readAndDecide(ctx, caller, &pending, selectKey)
}

func (c *Catalog) readAndDecide(
	ctx context.Context, caller *Caller, pending *authorization, selectKey keySelector,
) (result *readResult, err error) {
	err = retryWhileBucketChanges(func() (err error) {
		result = &readResult{scope: pending.scope, consistency: pending.consistency, isPublic: pending.denial != nil}
		keys := result.keyStorage[:0]
		if selectKey != nil {
			keys = append(keys, selectKey(pending.scope))
		}
		bucketIndex := len(keys)
		keys = pending.appendKeys(keys)
		values := slices.Grow(result.valueStorage[:0], len(keys))[:len(keys)]
		possiblyStale, err := c.coordinator.ReadGuarded(ctx, pending.consistency, keys, bucketIndex, values)
		if caller.PossiblyStale = caller.PossiblyStale || possiblyStale; err != nil {
			c.refreshKnown(pending.bucketKey) // The cause may be a damaged record in a wrong scope.
			return err
		}
		result.value, result.bucketValue = &values[0], &values[bucketIndex]
		result.bucket, err = c.decide(pending, values[bucketIndex:], caller.PossiblyStale)
		return err
	})
	return result, err
}

// readValues reads keys and labels caller if the answer may be stale.
func (c *Catalog) readValues(ctx context.Context, caller *Caller, consistency quorum.Consistency, keys []string, values []quorum.Value) (err error) {
	possiblyStale, err := c.coordinator.Read(ctx, consistency, keys, values)
	caller.PossiblyStale = caller.PossiblyStale || possiblyStale
	return err
}

// newQuorumCaller returns caller for the reads on which a write depends.
func newQuorumCaller(caller *Caller) *Caller {
	copied := *caller
	copied.Consistency, copied.PossiblyStale = quorum.ConsistencyQuorum, false
	return &copied
}
