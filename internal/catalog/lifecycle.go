package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// LifecycleRule is one rule of a bucket's lifecycle configuration.
type LifecycleRule struct {
	ID, Prefix string
	IsEnabled  bool
	// HasFilter means that the client sent Prefix in a Filter element.
	HasFilter bool
	// An object expires at the first midnight UTC after it is Days old, or at Date. At most one is not zero.
	Days int
	Date time.Time
	// UploadDays, unless zero, is like Days for unfinished multipart uploads.
	UploadDays int
	// In a versioned bucket, expiry adds a delete marker. NoncurrentDays, unless zero, is like Days from the time at which a version
	// was replaced, and removes it for good, unless it has fewer than NewerNoncurrentVersions newer noncurrent versions.
	NoncurrentDays, NewerNoncurrentVersions int
	// ExpiresLoneMarkers removes a delete marker that is the only version of its key. Days does so once the marker is that old.
	ExpiresLoneMarkers bool
}

// Expiration is the earliest time at which a rule deletes an object. The zero value means never.
type Expiration struct {
	Date   time.Time
	RuleID string
}

func (e Expiration) isDue(now time.Time) bool { return !e.Date.IsZero() && !now.Before(e.Date) }

type lifecyclePayload []LifecycleRule

func (p *lifecyclePayload) Code(c *wire.Codec) {
	wire.SliceFunc(c, (*[]LifecycleRule)(p), func(c *wire.Codec, rule *LifecycleRule) {
		c.String(&rule.ID)
		c.String(&rule.Prefix)
		hasDate, hasNoncurrentDays := !rule.Date.IsZero(), rule.NoncurrentDays > 0
		c.Flags(&rule.IsEnabled, &rule.HasFilter, &hasDate, &hasNoncurrentDays, &rule.ExpiresLoneMarkers)
		wire.Int(c, &rule.Days)
		wire.Int(c, &rule.UploadDays)
		if hasDate {
			codeTime(c, &rule.Date)
		}
		if hasNoncurrentDays {
			wire.Int(c, &rule.NoncurrentDays)
			wire.Int(c, &rule.NewerNoncurrentVersions)
		}
	})
}

// verifiedRulesMarker is the body of a record whose rules have passed the strict XML parser. It is not in the
// metadata, where earlier releases would fail to decode it.
const verifiedRulesMarker = 1

// isSuspended reports whether r, a rule in source, would expire a whole bucket and is not known to mean that.
// Release 0.2.0 ignored XML attributes, and stored <Filter Prefix="a/"/> as the empty prefix.
func (r *LifecycleRule) isSuspended(source *record.Record) bool {
	return source.Size == 0 && r.IsEnabled && r.Prefix == "" && (r.Days > 0 || !r.Date.IsZero())
}

func decodeLifecycle(payload []byte) (rules []LifecycleRule, err error) {
	if payload != nil {
		err = wire.Decode(payload, (*lifecyclePayload)(&rules))
	}
	return rules, err
}

// describeLifecycle returns the rules in source. A suspended one is disabled, so that a client which adds a rule
// to those that it has read does not put it into effect.
func describeLifecycle(source *record.Record, bucket bucketState) ([]LifecycleRule, error) {
	rules, err := decodeLifecycle(getSetting(source, bucket))
	for index := range rules {
		if rules[index].isSuspended(source) {
			rules[index].IsEnabled = false
		}
	}
	return rules, err
}

// GetLifecycle returns the bucket's lifecycle rules.
func (c *Catalog) GetLifecycle(ctx context.Context, caller *Caller, bucket string) ([]LifecycleRule, error) {
	result, err := c.readAuthorized(ctx, caller, bucket, permissionConfigure, selectSettingKey(lifecycleSpace))
	if err != nil {
		return nil, err
	}
	return describeLifecycle(&result.value.Record, result.bucket)
}

// SetLifecycle replaces the bucket's lifecycle rules. After a nil result, earlier rules delete no further object or upload.
func (c *Catalog) SetLifecycle(ctx context.Context, caller *Caller, bucket string, rules []LifecycleRule) error {
	if c.getClusterVersion() < replica.Version5 && slices.ContainsFunc(rules, func(rule LifecycleRule) bool { return rule.hasVersionAction() }) {
		return errVersioningDuringUpgrade
	}
	var payload []byte
	if len(rules) > 0 {
		payload = wire.Append(nil, (*lifecyclePayload)(&rules))
	}
	scope, err := c.writeSetting(ctx, caller, bucket, lifecycleSpace, payload, verifiedRulesMarker)
	if err != nil {
		return err
	}
	_ = c.refreshLifecycles(ctx) // RunSweeper repeats it.
	return c.cancelIntents(ctx, getIntentPrefix(scope))
}

// lifecycle is one version of the rules of one scope.
type lifecycle struct {
	source record.KeyVersion
	// rules are the enabled ones.
	rules     []LifecycleRule
	dayLength time.Duration
	// suspendedIDs identify the suspended rules.
	suspendedIDs []string
}

func (l *lifecycle) getScope() string { return l.source.Key[len(lifecycleSpace):] }

// getDay returns the number of the day that contains instant.
func (l *lifecycle) getDay(instant time.Time) int64 {
	return instant.Unix() / int64(l.dayLength/time.Second)
}

func (l *lifecycle) getDayStart(day int64) time.Time {
	return time.Unix(day*int64(l.dayLength/time.Second), 0).UTC()
}

// findEarliest returns the earliest nonzero result of getDate among the rules for key. l may be nil.
func (l *lifecycle) findEarliest(key string, getDate func(*LifecycleRule) time.Time) (earliest Expiration) {
	for index := 0; l != nil && index < len(l.rules); index++ {
		if rule := &l.rules[index]; strings.HasPrefix(key, rule.Prefix) {
			if date := getDate(rule); !date.IsZero() && (earliest.Date.IsZero() || date.Before(earliest.Date)) {
				earliest = Expiration{Date: date, RuleID: rule.ID}
			}
		}
	}
	return earliest
}

// addDays returns the first start of a day after created is days old, or the zero time if days is 0.
func (l *lifecycle) addDays(created time.Time, days int) time.Time {
	if days == 0 {
		return time.Time{}
	}
	return l.getDayStart(l.getDay(created) + int64(days) + 1)
}

func (l *lifecycle) getObjectExpiration(object *Object) Expiration {
	return l.findEarliest(object.Key, func(rule *LifecycleRule) time.Time {
		if rule.Days == 0 {
			return rule.Date
		}
		return l.addDays(object.GetCommitTime(), rule.Days)
	})
}

func (l *lifecycle) getUploadExpiration(upload *Upload) Expiration {
	return l.findEarliest(upload.Key, func(rule *LifecycleRule) time.Time { return l.addDays(upload.Initiated, rule.UploadDays) })
}

// getLifecycles returns the rules by scope, as of the last refreshLifecycles.
func (c *Catalog) getLifecycles() map[string]*lifecycle {
	if lifecycles := c.lifecycles.Load(); lifecycles != nil {
		return *lifecycles
	}
	return nil
}

// describeSuspendedRules returns the cause of a stall for the first bucket with a suspended rule, or nil.
func (c *Catalog) describeSuspendedRules() *string {
	lifecycles := c.getLifecycles()
	for _, scope := range slices.Sorted(maps.Keys(lifecycles)) {
		if ids := lifecycles[scope].suspendedIDs; len(ids) > 0 {
			return new(fmt.Sprintf("Rule %q is suspended: it expires all of bucket %q, and an earlier release may have misread its prefix. "+
				"Check the bucket's rules, and put them again.", ids[0], GetBucketName(scope)))
		}
	}
	return nil
}

// refreshLifecycles reads the rules of all buckets. Calls run one at a time, so the rules in
// memory never go back.
func (c *Catalog) refreshLifecycles(ctx context.Context) error {
	if err := c.lifecycleLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lifecycleLock.Release(1)
	records, err := c.listAll(ctx, new(Caller), quorum.ConsistencyQuorum, lifecycleSpace)
	if err != nil {
		return err
	}
	previous, next := c.getLifecycles(), make(map[string]*lifecycle, len(records))
	for _, listed := range records {
		scope := listed.Key[len(lifecycleSpace):]
		if next[scope] = previous[scope]; next[scope] == nil || next[scope].source.Version != listed.Version {
			if next[scope], err = c.decodeEnabledRules(&listed); err != nil {
				return err
			}
		}
	}
	c.lifecycles.Store(&next)
	return nil
}

// decodeEnabledRules ignores the generation in source: no two generations with rules share a scope.
func (c *Catalog) decodeEnabledRules(source *record.Record) (*lifecycle, error) {
	rules, err := decodeLifecycle(source.Metadata[min(settingHeaderSize, len(source.Metadata)):])
	if err != nil {
		return nil, fmt.Errorf("record %q: %w", source.Key, err)
	}
	decoded := &lifecycle{source: source.KeyVersion(), dayLength: c.options.LifecycleDay}
	for _, rule := range rules {
		if rule.isSuspended(source) {
			decoded.suspendedIDs = append(decoded.suspendedIDs, rule.ID)
			// The rule still applies to uploads if s3.upload_expiry would abort them sooner.
			rule.Days, rule.Date, rule.IsEnabled = 0, time.Time{}, int64(rule.UploadDays) > int64((c.options.UploadExpiry-1)/decoded.dayLength)
		}
		if rule.IsEnabled {
			decoded.rules = append(decoded.rules, rule)
		}
	}
	return decoded, nil
}
