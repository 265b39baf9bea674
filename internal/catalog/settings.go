package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/wire"
)

// A setting's metadata is metadataFormat, the bucket's generation as 8 bytes,
// and a payload. The fixed layout lets a GET check a policy without decoding. The
// generations that disk format 1 created share a scope, so the key does not suffice.
const settingHeaderSize = 9

// getSetting returns the payload of setting, or nil unless it applies to bucket.
func getSetting(setting *record.Record, bucket bucketState) []byte {
	metadata := setting.Metadata
	if len(metadata) <= settingHeaderSize || metadata[0] != metadataFormat ||
		binary.BigEndian.Uint64(metadata[1:]) != bucket.generation {
		return nil
	}
	return metadata[settingHeaderSize:]
}

func (c *Catalog) readSetting(ctx context.Context, caller *Caller, bucket, space string) ([]byte, error) {
	result, err := c.readAuthorized(ctx, caller, bucket, permissionConfigure, selectSettingKey(space))
	if err != nil {
		return nil, err
	}
	return getSetting(&result.value.Record, result.bucket), nil
}

// writeSetting stores payload, or deletes the setting if payload is nil. body becomes the record's content.
func (c *Catalog) writeSetting(
	ctx context.Context, caller *Caller, bucket, space string, payload []byte, body ...byte,
) (scope string, err error) {
	setting := newItem(record.Record{Tombstone: payload == nil})
	plan := writePlan{needed: permissionConfigure, keySelectors: []keySelector{selectSettingKey(space)}}
	write, err := c.beginWrite(ctx, caller, bucket, plan)
	if err != nil {
		return "", err
	}
	if payload != nil {
		header := binary.BigEndian.AppendUint64([]byte{metadataFormat}, write.bucket.generation)
		setting.Metadata, setting.Body, setting.Size = slices.Concat(header, payload), body, int64(len(body))
	}
	return write.pending.scope, write.commit(ctx, nil, setting)
}

// GetPolicy returns the bucket's policy, or nil if it has none.
func (c *Catalog) GetPolicy(ctx context.Context, caller *Caller, bucket string) (*Policy, error) {
	payload, err := c.readSetting(ctx, caller, bucket, policySpace)
	return decodePolicy(payload), err
}

// SetPolicy replaces the bucket's policy, or deletes it if policy is nil.
func (c *Catalog) SetPolicy(ctx context.Context, caller *Caller, bucket string, policy *Policy) error {
	_, err := c.writeSetting(ctx, caller, bucket, policySpace, encodePolicy(policy))
	return err
}

type corsPayload []CORSRule

func (p *corsPayload) Code(c *wire.Codec) {
	wire.SliceFunc(c, (*[]CORSRule)(p), func(c *wire.Codec, rule *CORSRule) {
		c.String(&rule.ID)
		for _, list := range []*[]string{&rule.AllowedOrigins, &rule.AllowedMethods, &rule.AllowedHeaders, &rule.ExposeHeaders} {
			wire.SliceFunc(c, list, (*wire.Codec).String)
		}
		wire.Int(c, &rule.MaxAgeSeconds)
	})
}

func decodeCORS(payload []byte) (rules []CORSRule, err error) {
	if payload != nil {
		err = wire.Decode(payload, (*corsPayload)(&rules))
	}
	return rules, err
}

// GetCORS returns the bucket's CORS rules.
func (c *Catalog) GetCORS(ctx context.Context, caller *Caller, bucket string) ([]CORSRule, error) {
	payload, err := c.readSetting(ctx, caller, bucket, corsSpace)
	if err != nil {
		return nil, err
	}
	return decodeCORS(payload)
}

// SetCORS replaces the bucket's CORS rules.
func (c *Catalog) SetCORS(ctx context.Context, caller *Caller, bucket string, rules []CORSRule) error {
	var payload []byte
	if len(rules) > 0 {
		payload = wire.Append(nil, (*corsPayload)(&rules))
	}
	defer c.corsRules.Delete(bucket)
	_, err := c.writeSetting(ctx, caller, bucket, corsSpace, payload)
	return err
}

const (
	corsCacheLifetime = time.Second
	corsReadTimeout   = 500 * time.Millisecond
)

// cachedCORS holds the rules of a live bucket.
type cachedCORS struct {
	rules []CORSRule
	// localVersion is the version that the local disk had before the read.
	localVersion record.Version
	loaded       time.Time
	refreshing   atomic.Bool
}

// GetEffectiveCORS returns the rules for a browser's request, which the caller
// must not modify. They change as soon as the local disk does, and on a node that
// missed the change after corsCacheLifetime. It never fails, because a browser
// hides even an error response that lacks CORS headers.
func (c *Catalog) GetEffectiveCORS(ctx context.Context, bucket string) []CORSRule {
	if len(bucket) > maxBucketNameSize {
		return nil
	}
	var local quorum.Value
	// After an error only the lifetime applies.
	_ = c.coordinator.ReadLocal(corsSpace+c.guessScope(bucketSpace+bucket), &local)
	var previous []CORSRule
	if entry, found := c.corsRules.Load(bucket); found {
		cached := entry.(*cachedCORS)
		// One request refreshes an expired entry while the others keep using it.
		if cached.localVersion == local.Version && (time.Since(cached.loaded) < corsCacheLifetime || cached.refreshing.Swap(true)) {
			return cached.rules
		}
		previous = cached.rules
	}
	return c.refreshCORS(ctx, bucket, previous, local.Version)
}

// refreshCORS reads and caches the rules. It keeps previous if the read fails.
func (c *Catalog) refreshCORS(ctx context.Context, bucket string, previous []CORSRule, localVersion record.Version) []CORSRule {
	ctx, cancel := context.WithTimeout(ctx, corsReadTimeout)
	defer cancel()
	rules := previous
	pending := c.newAuthorization(bucket, quorum.ConsistencyAvailable)
	result, err := c.readAndDecide(ctx, new(Caller), &pending, selectSettingKey(corsSpace))
	isDeleted := errors.Is(err, ErrNoSuchBucket)
	if err != nil && !isDeleted && previous == nil {
		result, err = c.readLocalCORS(bucket)
	}
	if err == nil {
		rules, _ = decodeCORS(getSetting(&result.value.Record, result.bucket)) // GetCORS reports the error.
	} else if isDeleted || previous == nil {
		c.corsRules.Delete(bucket) // Requests for arbitrary names must not fill the cache.
		return nil
	}
	c.corsRules.Store(strings.Clone(bucket), &cachedCORS{rules: rules, localVersion: localVersion, loaded: time.Now()})
	return rules
}

// readLocalCORS reads the CORS record of a live bucket from a disk that need not be voting.
func (c *Catalog) readLocalCORS(bucket string) (result *readResult, err error) {
	result = &readResult{value: new(quorum.Value)}
	if known, _ := c.refreshKnown(bucketSpace + bucket); known != nil {
		result.bucket, err = decodeBucket(known)
	}
	if !result.bucket.isLive() {
		return nil, cmp.Or(err, ErrNoSuchBucket)
	}
	return result, c.coordinator.ReadLocal(corsSpace+result.bucket.getScope(bucket), result.value)
}
