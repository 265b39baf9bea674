package catalog

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"plenum/internal/record"
	"plenum/internal/wire"
)

const (
	// completedUploadLifetime is how long a retry of CompleteUpload succeeds.
	completedUploadLifetime = time.Hour
	// maxClockSpeedup bounds the effect of several wrong wall clocks: a record expires
	// only after nodes have watched it for its lifetime divided by this.
	maxClockSpeedup = 7
	// maxWatchDuration bounds that time.
	maxWatchDuration = 30 * time.Minute
)

// uploadAge is a lower bound on the age of one version of an upload's record. A node adds only the monotonic time
// since it has read the previous value, so neither wall clocks nor concurrent sweepers can make it too high.
type uploadAge struct {
	version record.Version
	age     time.Duration
}

func (a *uploadAge) Code(c *wire.Codec) {
	a.version.Code(c)
	wire.Int(c, &a.age)
}

// loadUploadAges backdates firstSeen by the stored ages, and deletes those of uploads that have changed.
func (s *sweeper) loadUploadAges(ctx context.Context) error {
	getParentKey := func(ageKey string) string { return uploadSpace + ageKey[1:] }
	_, err := s.sweepSpace(ctx, uploadAgeSpace, "", math.MaxInt, getParentKey, func(listed, upload *record.Record) bool {
		var stored uploadAge
		if decodeMetadata(listed, &stored) != nil || stored.version != upload.Version {
			return true
		}
		if seen, found := s.firstSeen[upload.KeyVersion()]; !found || time.Since(seen) < stored.age {
			s.firstSeen[upload.KeyVersion()] = time.Now().Add(-stored.age)
		}
		return false
	})
	return err
}

func (s *sweeper) sweepUploads(ctx context.Context) error {
	now, err := s.coordinator.ReadWallTime(ctx)
	if err != nil {
		return err
	}
	if err := s.refreshLifecycles(ctx); err != nil {
		return err
	}
	ageError := s.loadUploadAges(ctx)
	var abortError error
	var ages []record.Record
	firstSeen := map[record.KeyVersion]time.Time{}
	_, err = s.sweepSpace(ctx, uploadSpace, "", math.MaxInt, getBucketKey, func(listed, bucket *record.Record) bool {
		state, err := decodeBucket(bucket)
		if err != nil {
			return false
		}
		upload, err := decodeUpload(listed, state)
		if err != nil {
			return errors.Is(err, ErrNoSuchUpload)
		}
		seen, found := s.firstSeen[listed.KeyVersion()]
		if !found {
			seen = time.Now()
		}
		firstSeen[listed.KeyVersion()] = seen
		scope, watched := state.getScope(bucket.Key[1:]), time.Since(seen)
		rules := s.getLifecycles()[scope]
		isExpired, isOverdue := s.judgeUpload(upload, rules, watched, now)
		if !isExpired && isOverdue && found {
			age := uploadAge{version: listed.Version, age: watched}
			ages = append(ages, record.Record{Key: uploadAgeSpace + listed.Key[1:], Metadata: encodeMetadata(&age)})
		}
		if !isExpired || upload.result != nil {
			return isExpired
		}
		if abortError == nil {
			abortError = cmp.Or(s.abortWithIntent(ctx, scope, rules, listed.KeyVersion()), s.waitToDelete(ctx, 1))
		}
		return false
	})
	if err == nil {
		s.firstSeen = firstSeen
	}
	for batch := range slices.Chunk(ages, batchSize) {
		ageError = cmp.Or(s.writeRecords(ctx, new(Caller), batch...), ageError)
	}
	return errors.Join(err, abortError, ageError)
}

// judgeUpload judges an upload that nodes have watched for the given time. isOverdue is the verdict of the wall clocks
// alone. Without a rule, they only account for the time before that, as after a restart.
func (s *sweeper) judgeUpload(upload *uploadState, rules *lifecycle, watched time.Duration, now time.Time) (isExpired, isOverdue bool) {
	lifetime := s.options.UploadExpiry
	if upload.result != nil {
		lifetime = min(lifetime, completedUploadLifetime)
	} else if expiration := rules.getUploadExpiration(&upload.Upload); !expiration.Date.IsZero() {
		return expiration.isDue(now), expiration.isDue(now)
	}
	isOverdue = now.Sub(upload.getChangeTime()) >= lifetime
	return watched >= lifetime || watched >= min(lifetime/maxClockSpeedup, maxWatchDuration) && isOverdue, isOverdue
}
