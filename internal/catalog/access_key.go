package catalog

import (
	"cmp"
	"context"
	"encoding/base32"
	"fmt"
	"maps"
	"slices"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/wire"
)

const (
	accessKeyIDPrefix = "PLNM"
	accessKeyIDSize   = 20
	maxAccessKeyName  = 256
	// maxAccessKeyRights bounds a record that each request with the key reads.
	maxAccessKeyRights = 1000
	allBuckets         = "*"
)

// cachedAccessKey is never out of date, because a key's record changes only by
// becoming a tombstone, and each operation reads whether it has.
type cachedAccessKey struct {
	AccessKey
	recordKey string
}

func (k *AccessKey) getRight(bucket string) Right { return max(k.Rights[bucket], k.Rights[allBuckets]) }

// accessKeyMetadata codes an AccessKey.
type accessKeyMetadata AccessKey

// flagAllowsAvailable shares a byte with the key's consistency.
const flagAllowsAvailable = 1 << 6

func (k *accessKeyMetadata) Code(c *wire.Codec) {
	c.String(&k.ID)
	c.String(&k.Secret)
	c.String(&k.Name)
	codeTime(c, &k.Created)
	mode := k.Consistency
	if k.AllowsAvailable {
		mode |= flagAllowsAvailable
	}
	wire.Int(c, &mode)
	if c.IsDecoding() {
		k.Consistency, k.AllowsAvailable = mode&^flagAllowsAvailable, mode&flagAllowsAvailable != 0
	}
	buckets := slices.Sorted(maps.Keys(k.Rights))
	if c.IsDecoding() {
		k.Rights = map[string]Right{}
	}
	wire.SliceFunc(c, &buckets, func(c *wire.Codec, bucket *string) {
		c.String(bucket)
		right := k.Rights[*bucket]
		wire.Int(c, &right)
		if c.IsDecoding() {
			k.Rights[*bucket] = right
		}
	})
}

// GetSecret returns the secret of the caller's key. It may succeed for a revoked
// key, which the operation itself then refuses.
func (c *Catalog) GetSecret(ctx context.Context, caller *Caller) (string, error) {
	if c.isRoot(caller) {
		return c.getRootSecret(ctx)
	}
	key, err := c.loadAccessKey(ctx, caller)
	if err != nil {
		return "", err
	}
	return key.Secret, nil
}

func (c *Catalog) getRootSecret(ctx context.Context) (string, error) {
	if c.options.IsRootKeyCurrent != nil {
		if isCurrent, err := c.options.IsRootKeyCurrent(ctx); err != nil || !isCurrent {
			return "", cmp.Or(err, ErrNoSuchAccessKey)
		}
	}
	return c.options.RootSecret, nil
}

func (c *Catalog) isRoot(caller *Caller) bool {
	return caller.AccessKeyID != "" && caller.AccessKeyID == c.options.RootAccessKeyID
}

// loadAccessKey tries the local disk before the quorum, so that a key whose
// default is available mode works on a node that starts without a majority.
func (c *Catalog) loadAccessKey(ctx context.Context, caller *Caller) (*cachedAccessKey, error) {
	if cached, found := c.accessKeys.Load(caller.AccessKeyID); found {
		return cached.(*cachedAccessKey), nil
	}
	if len(caller.AccessKeyID) != accessKeyIDSize {
		return nil, ErrNoSuchAccessKey
	}
	key := &cachedAccessKey{recordKey: accessKeySpace + caller.AccessKeyID}
	values := make([]quorum.Value, 1)
	if c.coordinator.ReadLocal(key.recordKey, &values[0]) != nil || !values[0].IsLive() {
		if err := c.readValues(ctx, caller, caller.Consistency, []string{key.recordKey}, values); err != nil {
			return nil, err
		}
	}
	if !values[0].IsLive() {
		return nil, ErrNoSuchAccessKey
	}
	if err := decodeMetadata(&values[0].Record, (*accessKeyMetadata)(&key.AccessKey)); err != nil {
		return nil, err
	}
	c.accessKeys.Store(key.ID, key)
	return key, nil
}

// CreateAccessKey stores a key with the name, rights and consistency of template
// and a new ID and secret. The caller must have authenticated an administrator.
func (c *Catalog) CreateAccessKey(ctx context.Context, template AccessKey) (AccessKey, error) {
	if err := validateAccessKey(&template); err != nil {
		return AccessKey{}, err
	}
	key := template
	key.ID = accessKeyIDPrefix + base32.StdEncoding.EncodeToString(c.readRandom(10))
	key.Secret = base32.StdEncoding.EncodeToString(c.readRandom(25))
	key.Created = c.getTimestamp()
	created := record.Record{Key: accessKeySpace + key.ID, Metadata: encodeMetadata((*accessKeyMetadata)(&key))}
	if err := c.writeRecords(ctx, new(Caller), created); err != nil {
		return AccessKey{}, err
	}
	return key, nil
}

func validateAccessKey(key *AccessKey) error {
	switch {
	case len(key.Name) > maxAccessKeyName:
		return fmt.Errorf("%w: the name has %d bytes; the limit is %d", ErrInvalidRequest, len(key.Name), maxAccessKeyName)
	case len(key.Rights) > maxAccessKeyRights:
		return fmt.Errorf("%w: the key has rights in %d buckets; the limit is %d", ErrInvalidRequest, len(key.Rights), maxAccessKeyRights)
	case key.Consistency > quorum.ConsistencyAvailable:
		return fmt.Errorf("%w: unknown consistency %d", ErrInvalidRequest, key.Consistency)
	}
	for _, bucket := range slices.Sorted(maps.Keys(key.Rights)) {
		if key.Rights[bucket] > RightWrite {
			return fmt.Errorf("%w: unknown right %d for bucket %q", ErrInvalidRequest, key.Rights[bucket], bucket)
		}
		if err := ValidateBucketName(bucket); err != nil && bucket != allBuckets {
			return err
		}
	}
	return nil
}

// FindAccessKeyWarnings returns a message for each likely mistake in template that
// CreateAccessKey accepts: a key may precede its bucket, and keep its name in a rotation.
func (c *Catalog) FindAccessKeyWarnings(ctx context.Context, template AccessKey) (warnings []string, err error) {
	buckets, err := c.ListBuckets(ctx, &Caller{AccessKeyID: c.options.RootAccessKeyID})
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(template.Rights)) {
		if name != allBuckets && !slices.ContainsFunc(buckets, func(bucket Bucket) bool { return bucket.Name == name }) {
			warnings = append(warnings, fmt.Sprintf("bucket %q does not exist; check its spelling, or create it", name))
		}
	}
	keys, err := c.ListAccessKeys(ctx)
	for _, key := range keys {
		if key.Name == template.Name {
			warnings = append(warnings, fmt.Sprintf("key %s is also named %q, and stays valid", key.ID, key.Name))
		}
	}
	return warnings, err
}

// ListAccessKeys returns all keys in order of ID, without their secrets.
func (c *Catalog) ListAccessKeys(ctx context.Context) ([]AccessKey, error) {
	records, err := c.listAll(ctx, new(Caller), quorum.ConsistencyQuorum, accessKeySpace)
	if err != nil {
		return nil, err
	}
	keys := make([]AccessKey, len(records))
	for index := range records {
		if err := decodeMetadata(&records[index], (*accessKeyMetadata)(&keys[index])); err != nil {
			return nil, err
		}
		keys[index].Secret = ""
	}
	return keys, nil
}

// RevokeAccessKey deletes a key. Every node refuses it in all quorum operations
// that start afterwards.
func (c *Catalog) RevokeAccessKey(ctx context.Context, id string) error {
	if len(id) != accessKeyIDSize {
		return ErrNoSuchAccessKey
	}
	values, err := c.readRecords(ctx, accessKeySpace+id)
	if err != nil {
		return err
	}
	if !values[0].IsLive() {
		return ErrNoSuchAccessKey
	}
	return c.writeRecords(ctx, new(Caller), record.Record{Key: accessKeySpace + id, Tombstone: true})
}
