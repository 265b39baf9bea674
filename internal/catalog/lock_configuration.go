package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"plenum/internal/quorum"
)

// The limits of a default retention.
const (
	MaxRetentionDays  = 36500
	MaxRetentionYears = 100
)

// maxRetentionExcess is the unit of a default retention, and exceeds the error from a wrong time zone.
const maxRetentionExcess = 24 * time.Hour

// lockConfigurationSize is that of the mode, and of the days and the years as 2 bytes each.
const lockConfigurationSize = 5

var (
	// ErrBucketExists refuses the creation of a bucket with Object Lock.
	ErrBucketExists = errors.New("the bucket already exists, without Object Lock")
	// ErrNotVersioned refuses Object Lock in an unversioned bucket.
	ErrNotVersioned    = errors.New("versioning must be enabled before Object Lock")
	errLockingDisabled = fmt.Errorf("%w: the bucket has no Object Lock configuration", ErrInvalidRequest)
)

// LockConfiguration is the Object Lock configuration of a bucket. Within a generation, IsEnabled stays set.
type LockConfiguration struct {
	IsEnabled bool
	// Unless DefaultMode is RetentionNone, each new version without a retention of its own gets one for either Days or Years.
	DefaultMode RetentionMode
	Days, Years uint16
}

func (l LockConfiguration) appendEncoding(metadata []byte) []byte {
	if !l.IsEnabled {
		return metadata
	}
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(append(metadata, byte(l.DefaultMode)), l.Days), l.Years)
}

func decodeLockConfiguration(data []byte) LockConfiguration {
	if len(data) < lockConfigurationSize {
		return LockConfiguration{}
	}
	return LockConfiguration{true, min(RetentionMode(data[0]), RetentionCompliance), binary.BigEndian.Uint16(data[1:]), binary.BigEndian.Uint16(data[3:])}
}

func (l LockConfiguration) appliesDefault(requested Lock) bool {
	return requested.Mode == RetentionNone && l.DefaultMode != RetentionNone
}

// checkRetentionClocks returns an error if a default retention, which counts from the latest possible time, could exceed
// its period by more than maxRetentionExcess. The client's signature has confirmed ownTime, which is this node's clock.
func checkRetentionClocks(clocks quorum.ClockReading, ownTime time.Time) error {
	if excess := min(clocks.GetLatest().Sub(ownTime), clocks.GetLatest().Sub(clocks.GetEarliest())); excess > maxRetentionExcess {
		return fmt.Errorf("%w: the default retention has no date, because the nodes' clocks differ by %s and too few are up to show which are right",
			quorum.ErrNoQuorum, excess.Round(time.Second))
	}
	return nil
}

// applyDefault returns the lock of a version that its writer has given requested.
func (l LockConfiguration) applyDefault(requested Lock, commitTime time.Time) Lock {
	if l.appliesDefault(requested) {
		// The commit time is rounded down to a second.
		requested.Retention = Retention{l.DefaultMode, commitTime.UTC().Add(time.Second).AddDate(int(l.Years), 0, int(l.Days))}
	}
	return requested
}

// GetLockConfiguration needs the rights of HeadBucket.
func (c *Catalog) GetLockConfiguration(ctx context.Context, caller *Caller, bucket string) (LockConfiguration, error) {
	result, err := c.readAuthorized(ctx, caller, bucket, permissionHead, nil)
	if err != nil {
		return LockConfiguration{}, err
	}
	return result.bucket.locking, nil
}

// SetLockConfiguration enables Object Lock in a versioned bucket, and replaces its default retention. Existing versions stay as they are.
func (c *Catalog) SetLockConfiguration(ctx context.Context, caller *Caller, bucket string, configuration LockConfiguration) error {
	configuration.IsEnabled = true
	return retryWhileBucketChanges(func() error {
		result, err := c.readForVersionChange(ctx, caller, bucket, permissionConfigure)
		if err != nil {
			return err
		} else if !result.bucket.isVersioned() {
			return ErrNotVersioned
		}
		next := result.bucket.withPhase(phaseActive)
		next.locking = configuration
		return c.changeBucket(ctx, caller, bucket, result.bucket, next)
	})
}
