package catalog

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/wire"
)

// This file has the locks of versions. A lock is metadata, so a write checks and changes it under its prepare (V7, V10).

// RetentionMode is part of the disk format.
type RetentionMode uint8

// The retention modes.
const (
	RetentionNone RetentionMode = iota
	// RetentionGovernance yields to RightBypassGovernance, if the request asks for that.
	RetentionGovernance
	// RetentionCompliance yields to no one.
	RetentionCompliance
)

// RetentionModeNames has the name of each mode in the S3 API.
var RetentionModeNames = []string{RetentionNone: "", RetentionGovernance: "GOVERNANCE", RetentionCompliance: "COMPLIANCE"}

func (m RetentionMode) String() string { return RetentionModeNames[m] }

// LegalHold is part of the disk format.
type LegalHold uint8

// The states of a legal hold.
const (
	LegalHoldNeverSet LegalHold = iota
	LegalHoldOff
	LegalHoldOn
)

// LegalHoldNames has the name of each state in the S3 API.
var LegalHoldNames = []string{LegalHoldNeverSet: "", LegalHoldOff: "OFF", LegalHoldOn: "ON"}

func (h LegalHold) String() string { return LegalHoldNames[h] }

// Retention forbids the removal of a version before Until, which is in whole milliseconds. The zero value means none.
type Retention struct {
	Mode  RetentionMode
	Until time.Time
}

// Lock protects one version.
type Lock struct {
	Retention
	LegalHold LegalHold
}

var (
	// ErrLocked is the refusal of a change that the lock of a version forbids.
	ErrLocked = fmt.Errorf("%w: the version is protected by Object Lock", ErrAccessDenied)
	// errLockingStarted is no refusal, since the write was not prepared for one.
	errLockingStarted = fmt.Errorf("%w: Object Lock was enabled during the request", quorum.ErrNoQuorum)
)

func (l *Lock) isZero() bool { return l.Mode == RetentionNone && l.LegalHold == LegalHoldNeverSet }

func (l *Lock) isActive(now time.Time) bool { return l.LegalHold == LegalHoldOn || now.Before(l.Until) }

func (l *Lock) code(c *wire.Codec) {
	wire.Int(c, &l.Mode)
	if wire.Int(c, &l.LegalHold); l.Mode > RetentionCompliance || l.LegalHold > LegalHoldOn {
		c.Fail("unknown retention mode %d or legal hold %d", l.Mode, l.LegalHold)
	} else if l.Mode != RetentionNone {
		milliseconds := l.Until.UnixMilli()
		if wire.Int(c, &milliseconds); c.IsDecoding() {
			l.Until = time.UnixMilli(milliseconds).UTC()
		}
	}
}

// checkRequestedLock returns nil if the authorized write may give its object lock.
func (w *authorizedWrite) checkRequestedLock(ctx context.Context, lock *Lock) (err error) {
	if lock.isZero() {
		return nil
	} else if !w.bucket.locking.IsEnabled {
		return errLockingDisabled
	}
	if lock.Mode != RetentionNone {
		err = w.catalog.checkRight(ctx, w.caller, w.pending.bucket, permissionRetain.on(w.needed.key))
	}
	if err == nil && lock.LegalHold != LegalHoldNeverSet {
		err = w.catalog.checkRight(ctx, w.caller, w.pending.bucket, permissionLegalHold.on(w.needed.key))
	}
	return err
}

// lockChecker decides what the locks of existing versions allow, for one request.
type lockChecker struct {
	// checkBypass, unless nil, returns nil if the request may bypass RetentionGovernance on key.
	checkBypass func(key string) error
	// getTime returns a time that has passed, unless the clocks of a majority are fast.
	getTime func() (time.Time, error)
}

// newLockChecker takes the request's x-amz-bypass-governance-retention as asksForBypass.
func (c *Catalog) newLockChecker(ctx context.Context, caller *Caller, bucket string, asksForBypass bool) lockChecker {
	var known atomic.Pointer[time.Time]
	checker := lockChecker{getTime: func() (time.Time, error) {
		if now := known.Load(); now != nil {
			return *now, nil
		}
		now, err := c.coordinator.ReadLowestWallTime(ctx)
		if err == nil {
			known.Store(&now)
		}
		return now, err
	}}
	if asksForBypass {
		checker.checkBypass = func(key string) error { return c.checkRight(ctx, caller, bucket, permissionBypass.on(key)) }
	}
	return checker
}

// checkRetentionEnd returns nil if the retention of object may end now.
func (l lockChecker) checkRetentionEnd(object *Object) error {
	retention := object.Lock.Retention
	if retention.Mode == RetentionNone {
		return nil
	}
	switch now, err := l.getTime(); {
	case err != nil:
		return fmt.Errorf("%w: read the clocks of a majority: %w", quorum.ErrNoQuorum, err)
	case !now.Before(retention.Until):
		return nil
	case retention.Mode == RetentionGovernance && l.checkBypass != nil:
		return l.checkBypass(object.Key)
	}
	return fmt.Errorf("%w: it has %s retention until %s", ErrLocked, retention.Mode, retention.Until.Format(time.RFC3339Nano))
}

func (l lockChecker) checkRemoval(object *Object) error {
	if object.Lock.LegalHold == LegalHoldOn {
		return fmt.Errorf("%w: it has a legal hold", ErrLocked)
	}
	return l.checkRetentionEnd(object)
}

// SetRetention replaces the retention of a version, and returns that version. While a retention lasts, it can only be extended.
func (c *Catalog) SetRetention(ctx context.Context, caller *Caller, source Source, retention Retention, asksForBypass bool) (*Object, error) {
	checker := c.newLockChecker(ctx, caller, source.Bucket, asksForBypass)
	return c.modifyLock(ctx, caller, source, permissionRetain, func(_ context.Context, object *Object, _ bool) error {
		if current := object.Lock; retention.Mode != current.Mode || retention.Until.Before(current.Until) {
			if err := checker.checkRetentionEnd(object); err != nil {
				return err
			}
		}
		object.Lock.Retention = retention
		return nil
	})
}

// SetLegalHold sets or releases the legal hold of a version, and returns that version.
func (c *Catalog) SetLegalHold(ctx context.Context, caller *Caller, source Source, hold LegalHold) (*Object, error) {
	return c.modifyLock(ctx, caller, source, permissionLegalHold, func(_ context.Context, object *Object, _ bool) error {
		object.Lock.LegalHold = hold
		return nil
	})
}

func (c *Catalog) modifyLock(ctx context.Context, caller *Caller, source Source, needed permission, modify modifier) (*Object, error) {
	if err := validateObjectKey(source.Key); err != nil {
		return nil, err
	}
	result, err := c.readForVersionChange(ctx, caller, source.Bucket, needed.on(source.Key))
	if err != nil {
		return nil, err
	} else if !result.bucket.locking.IsEnabled {
		return nil, errLockingDisabled
	}
	return c.modifyVersion(ctx, caller, source, result, modify)
}

// GetLockedVersion returns a version in a bucket with Object Lock. It needs the rights of GetTaggedVersion.
func (c *Catalog) GetLockedVersion(ctx context.Context, caller *Caller, source Source) (*Object, error) {
	opened, err := c.openObject(ctx, caller, source, permissionReadTags)
	if err == nil && !opened.result.bucket.locking.IsEnabled {
		return nil, errLockingDisabled
	}
	return opened.object, err
}

// explainLockRefusal converts the result of an edit in a bucket that had no Object Lock at the start of the request.
func explainLockRefusal(bucket bucketState, err error) error {
	if !bucket.locking.IsEnabled && errors.Is(err, ErrAccessDenied) {
		return errLockingStarted
	}
	return err
}
