package catalog

import (
	"context"
	"fmt"
	"strings"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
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
		hasDate := !rule.Date.IsZero()
		c.Flags(&rule.IsEnabled, &rule.HasFilter, &hasDate)
		wire.Int(c, &rule.Days)
		wire.Int(c, &rule.UploadDays)
		if hasDate {
			codeTime(c, &rule.Date)
		}
	})
}

func decodeLifecycle(payload []byte) (rules []LifecycleRule, err error) {
	if payload != nil {
		err = wire.Decode(payload, (*lifecyclePayload)(&rules))
	}
	return rules, err
}

// GetLifecycle returns the bucket's lifecycle rules.
func (c *Catalog) GetLifecycle(ctx context.Context, caller *Caller, bucket string) ([]LifecycleRule, error) {
	payload, err := c.readSetting(ctx, caller, bucket, lifecycleSpace)
	if err != nil {
		return nil, err
	}
	return decodeLifecycle(payload)
}

// SetLifecycle replaces the bucket's lifecycle rules.
func (c *Catalog) SetLifecycle(ctx context.Context, caller *Caller, bucket string, rules []LifecycleRule) error {
	var payload []byte
	if len(rules) > 0 {
		payload = wire.Append(nil, (*lifecyclePayload)(&rules))
	}
	err := c.writeSetting(ctx, caller, bucket, lifecycleSpace, payload)
	if err == nil {
		_ = c.refreshLifecycles(ctx) // RunSweeper repeats it.
	}
	return err
}

// lifecycle is one version of the rules of one scope.
type lifecycle struct {
	source record.KeyVersion
	// rules are the enabled ones.
	rules     []LifecycleRule
	dayLength time.Duration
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
		return l.addDays(object.Modified, rule.Days)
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
		if rule.IsEnabled {
			decoded.rules = append(decoded.rules, rule)
		}
	}
	return decoded, nil
}
