package catalog

import (
	"cmp"
	"context"
	"encoding/base32"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

const (
	accessKeyIDPrefix = "PLNM"
	accessKeyIDSize   = 20
	maxAccessKeyName  = 256
	// maxAccessKeyRights and maxAccessKeyResourceBytes bound a record that each request with the key reads.
	maxAccessKeyRights        = 1000
	maxAccessKeyResourceBytes = 64 << 10
	allBuckets                = "*"
)

// maxExpiryTime is the last instant that RFC 3339 can express in UTC.
var maxExpiryTime = time.Date(10000, 1, 1, 0, 0, 0, -1, time.UTC)

// cachedAccessKey is never out of date, because a key's record changes only by
// becoming a tombstone, and each operation reads whether it has.
type cachedAccessKey struct {
	AccessKey
	recordKey string
	// prefixRights has Rights by bucket.
	prefixRights map[string][]prefixRight
}

type prefixRight struct {
	prefix string
	right  Right
}

func (k *cachedAccessKey) getRight(bucket string, needed *permission) (right Right) {
	for _, name := range [...]string{bucket, allBuckets} {
		for _, granted := range k.prefixRights[name] {
			if needed.isCoveredBy(granted.prefix) {
				right |= granted.right
			}
		}
	}
	return right
}

// hasRightUnder reports whether k has a right on a prefix that starts with parent.
func (k *cachedAccessKey) hasRightUnder(bucket, parent string) bool {
	return slices.ContainsFunc(slices.Concat(k.prefixRights[bucket], k.prefixRights[allBuckets]), func(granted prefixRight) bool {
		return granted.right != RightNone && strings.HasPrefix(granted.prefix, parent)
	})
}

// accessKeyMetadata codes an AccessKey.
type accessKeyMetadata AccessKey

// These flags share a byte with the key's consistency.
const (
	flagExpires         = 1 << 5
	flagAllowsAvailable = 1 << 6
)

// formatOneRights has the rights by the values that disk format 1 stored. Any other right is
// stored with rightOffset added.
var formatOneRights = [...]Right{RightNone, RightRead, RightWrite}

const rightOffset = Right(len(formatOneRights))

func (k *accessKeyMetadata) Code(c *wire.Codec) {
	c.String(&k.ID)
	c.String(&k.Secret)
	c.String(&k.Name)
	codeTime(c, &k.Created)
	mode := k.Consistency
	if k.AllowsAvailable {
		mode |= flagAllowsAvailable
	}
	if !k.Expires.IsZero() {
		mode |= flagExpires
	}
	wire.Int(c, &mode)
	if mode&flagExpires != 0 {
		codeTime(c, &k.Expires)
	}
	resources := slices.Sorted(maps.Keys(k.Rights))
	if c.IsDecoding() {
		k.Consistency, k.AllowsAvailable = mode&^(flagAllowsAvailable|flagExpires), mode&flagAllowsAvailable != 0
		k.Rights = map[string]Right{}
	}
	wire.SliceFunc(c, &resources, func(c *wire.Codec, resource *string) {
		c.String(resource)
		stored := k.Rights[*resource] + rightOffset
		wire.Int(c, &stored)
		if c.IsDecoding() && stored < rightOffset {
			k.Rights[*resource] = formatOneRights[stored]
		} else if c.IsDecoding() {
			k.Rights[*resource] = stored - rightOffset
		}
	})
}

// RootKey is a credential from the configuration that may do everything.
type RootKey struct {
	ID, Secret string
	// IsCurrent reports whether the cluster still uses the key. It fails while too few
	// members have been heard to tell. Nil means that the key is current.
	IsCurrent func(ctx context.Context) (bool, error)
}

// GetSecret returns the secret of the caller's key. It may succeed for a revoked
// or expired key, which the operation itself then refuses.
func (c *Catalog) GetSecret(ctx context.Context, caller *Caller) (string, error) {
	if root := c.findRootKey(caller); root != nil {
		return root.getSecret(ctx)
	} else if IsShareID(caller.AccessKeyID) {
		return "", ErrNoSuchAccessKey
	} else if IsFollowerID(caller.AccessKeyID) {
		return "", ErrNoSuchAccessKey
	}
	key, err := c.loadAccessKey(ctx, caller)
	if err != nil {
		return "", err
	}
	return key.Secret, nil
}

// GetAccessKeyName returns the name of a key that has signed a request to this node, or "".
func (c *Catalog) GetAccessKeyName(caller *Caller) string {
	if c.IsRoot(caller) {
		return "root"
	} else if cached, found := c.accessKeys.Load(caller.AccessKeyID); found {
		return cached.(*cachedAccessKey).Name
	}
	return ""
}

func (k *RootKey) getSecret(ctx context.Context) (string, error) {
	if k.IsCurrent != nil {
		if isCurrent, err := k.IsCurrent(ctx); err != nil || !isCurrent {
			return "", cmp.Or(err, ErrNoSuchAccessKey)
		}
	}
	return k.Secret, nil
}

func (c *Catalog) findRootKey(caller *Caller) *RootKey {
	for index := range c.options.RootKeys {
		if key := &c.options.RootKeys[index]; key.ID == caller.AccessKeyID && key.ID != "" {
			return key
		}
	}
	return nil
}

// IsRoot reports whether caller has a root key.
func (c *Catalog) IsRoot(caller *Caller) bool { return c.findRootKey(caller) != nil }

// loadAccessKey tries the local disk before the quorum, so that a key whose
// default is available mode works on a node that starts without a majority.
func (c *Catalog) loadAccessKey(ctx context.Context, caller *Caller) (*cachedAccessKey, error) {
	if cached, found := c.accessKeys.Load(caller.AccessKeyID); found {
		return cached.(*cachedAccessKey), nil
	}
	if len(caller.AccessKeyID) != accessKeyIDSize {
		return nil, ErrNoSuchAccessKey
	}
	key := &cachedAccessKey{recordKey: accessKeySpace + caller.AccessKeyID, prefixRights: map[string][]prefixRight{}}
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
	for _, resource := range slices.Sorted(maps.Keys(key.Rights)) {
		bucket, prefix, _ := strings.Cut(resource, "/")
		key.prefixRights[bucket] = append(key.prefixRights[bucket], prefixRight{prefix, key.Rights[resource]})
	}
	c.accessKeys.Store(key.ID, key)
	return key, nil
}

// CreateAccessKey stores a key with the name, rights, expiry and consistency of template
// and a new ID and secret. The caller must have authenticated an administrator.
func (c *Catalog) CreateAccessKey(ctx context.Context, template AccessKey) (AccessKey, error) {
	if err := c.validateAccessKey(&template); err != nil {
		return AccessKey{}, err
	}
	key := template
	key.ID = accessKeyIDPrefix + base32.StdEncoding.EncodeToString(c.readRandom(10))
	key.Secret = base32.StdEncoding.EncodeToString(c.readRandom(25))
	if err := c.storeAccessKey(ctx, &key); err != nil {
		return AccessKey{}, err
	}
	return key, nil
}

// storeAccessKey sets key.Created, and writes the key's record.
func (c *Catalog) storeAccessKey(ctx context.Context, key *AccessKey) error {
	key.Created = c.options.Now().Truncate(time.Second).UTC()
	return c.writeRecords(ctx, new(Caller), record.Record{Key: accessKeySpace + key.ID, Metadata: encodeMetadata((*accessKeyMetadata)(key))})
}

func (c *Catalog) validateAccessKey(key *AccessKey) error {
	resources := slices.Sorted(maps.Keys(key.Rights))
	switch {
	case len(key.Name) > maxAccessKeyName:
		return fmt.Errorf("%w: the name has %d bytes; the limit is %d", ErrInvalidRequest, len(key.Name), maxAccessKeyName)
	case len(resources) > maxAccessKeyRights || len(strings.Join(resources, "")) > maxAccessKeyResourceBytes:
		return fmt.Errorf("%w: the key has rights in %d buckets or prefixes; the limit is %d, with %d bytes in total",
			ErrInvalidRequest, len(resources), maxAccessKeyRights, maxAccessKeyResourceBytes)
	case key.Consistency > quorum.ConsistencyAvailable:
		return fmt.Errorf("%w: unknown consistency %d", ErrInvalidRequest, key.Consistency)
	case key.Expires.After(maxExpiryTime):
		return fmt.Errorf("%w: the expiry time is after %s", ErrInvalidRequest, maxExpiryTime.Format(time.RFC3339))
	case !key.Expires.IsZero() && !key.Expires.After(c.options.Now()):
		return fmt.Errorf("%w: the expiry time %s has passed", ErrInvalidRequest, key.Expires.Format(time.RFC3339))
	}
	for _, resource := range resources {
		bucket, prefix, _ := strings.Cut(resource, "/")
		switch err := ValidateBucketName(bucket); {
		case err != nil && bucket != allBuckets:
			return err
		case key.Rights[resource]&^RightAll != 0:
			return fmt.Errorf("%w: unknown right %d for %q", ErrInvalidRequest, key.Rights[resource], resource)
		case key.Rights[resource] > RightWrite && c.getClusterVersion() < replica.Version5:
			return errVersioningDuringUpgrade
		case len(prefix) > MaxObjectKeySize || !utf8.ValidString(prefix):
			return fmt.Errorf("%w: a prefix is at most %d bytes of UTF-8, got %.100q", ErrInvalidRequest, MaxObjectKeySize, prefix)
		case strings.Contains(prefix, "*"):
			return fmt.Errorf("%w: %q: a prefix has no wildcard; it covers every key that starts with it", ErrInvalidRequest, resource)
		}
	}
	return nil
}

// FindAccessKeyWarnings returns a message for each likely mistake in template that
// CreateAccessKey accepts: a key may precede its bucket, and keep its name in a rotation.
func (c *Catalog) FindAccessKeyWarnings(ctx context.Context, template AccessKey) (warnings []string, err error) {
	buckets, err := c.ListBuckets(ctx, &Caller{AccessKeyID: c.options.RootKeys[0].ID})
	if err != nil {
		return nil, err
	}
	for _, resource := range slices.Sorted(maps.Keys(template.Rights)) {
		name, prefix, _ := strings.Cut(resource, "/")
		if prefix != "" && !strings.HasSuffix(prefix, "/") {
			warnings = append(warnings, fmt.Sprintf("prefix %q does not end with a slash, so it also covers %q", prefix, prefix+"0/"))
		}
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
		if keys[index].Expires.After(maxExpiryTime) { // Earlier releases accepted any time.
			keys[index].Expires = maxExpiryTime
		}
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
	tombstones := []record.Record{{Key: accessKeySpace + id, Tombstone: true}}
	if IsFollowerID(id) {
		tombstones = append(tombstones, record.Record{Key: followerSpace + id, Tombstone: true})
	}
	return c.writeRecords(ctx, new(Caller), tombstones...)
}
