package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"plenum/internal/export"
	"plenum/internal/s3client"
)

// Setting is a kind of bucket setting. None is restored by default: a lifecycle rule may be
// what deleted the objects, and a policy may publish objects that have since become private.
type Setting string

// The settings.
const (
	// SettingVersioning precedes the objects. It cannot be undone, so only a new bucket gets it by default.
	SettingVersioning Setting = "versioning"
	SettingCORS       Setting = "cors"
	SettingPolicy     Setting = "policy"
	// SettingLocks is a bucket's Object Lock, and the retention and legal hold of each version.
	SettingLocks     Setting = "locks"
	SettingLifecycle Setting = "lifecycle"
)

// AllSettings is in the order in which settings are restored after the objects.
var AllSettings = []Setting{SettingCORS, SettingPolicy, SettingLifecycle, SettingVersioning, SettingLocks}

// createBuckets creates the selected buckets that the endpoint lacks.
func (r *Importer) createBuckets(ctx context.Context, source *Source) error {
	for _, name := range slices.Sorted(maps.Keys(source.Buckets)) {
		bucket := r.getTargetBucket(name)
		// Unlike that of HeadBucket, this response says why a key is refused.
		_, err := r.client.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: &bucket}, withQuorum)
		isNew := s3client.GetStatusCode(err) == http.StatusNotFound
		if isNew {
			if err = nil; r.options.IsDryRun {
				r.absentBuckets[bucket] = true
			} else {
				_, err = r.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket})
			}
			if err == nil {
				r.addResult(Result{Outcome: OutcomeCreated, Name: "bucket " + bucket, IsSetting: true})
			}
		}
		if s3client.GetErrorCode(err) == "BucketAlreadyOwnedByYou" {
			err = nil
		}
		if err == nil && (source.Buckets[name].IsVersioned || source.HasVersions[name]) {
			err = r.restoreVersioning(ctx, bucket, isNew, source.HasVersions[name])
		}
		if err == nil && source.Buckets[name].ObjectLock != nil && r.restoresLocks() {
			err = r.enableLocking(ctx, bucket)
		}
		if err != nil {
			return fmt.Errorf("bucket %s: %w", bucket, s3client.DescribeError(err))
		}
	}
	return nil
}

// restoreVersioning fails if the bucket stays unversioned although it isNeeded, since each version would replace the one before.
func (r *Importer) restoreVersioning(ctx context.Context, bucket string, isNew, isNeeded bool) error {
	if !isNew {
		current, err := r.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &bucket}, withQuorum)
		switch {
		case err != nil || current.Status == types.BucketVersioningStatusEnabled:
			return err
		case slices.Contains(r.options.Settings, SettingVersioning):
		case isNeeded:
			return errors.New("it is not versioned, but the source has noncurrent versions for it; add --settings versioning, or --current-only")
		default:
			r.updateSummary(func(s *Summary) { s.OmittedSettings = []Setting{SettingVersioning} })
			return nil
		}
	}
	if !r.options.IsDryRun {
		configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
		if _, err := r.client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &bucket, VersioningConfiguration: configuration}); err != nil {
			return err
		}
	}
	r.addResult(Result{Outcome: OutcomeCreated, Name: "versioning of bucket " + bucket, IsSetting: true})
	return nil
}

var errNoSetting = errors.New("the bucket lacks the setting")

// settingRequests read and write one setting of one bucket.
type settingRequests struct {
	// get fails with status 404 or errNoSetting if the bucket lacks the setting.
	get, put func() error
}

// getSettingRequests returns nil if entry lacks setting.
func (r *Importer) getSettingRequests(ctx context.Context, entry *export.BucketEntry, setting Setting) *settingRequests {
	bucket := new(r.getTargetBucket(entry.Bucket))
	switch {
	case setting == SettingCORS && len(entry.CORS) > 0:
		input := &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: convertCORS(entry.CORS)}
		return &settingRequests{
			get: func() error { return getError(r.client.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: bucket})) },
			put: func() error { return getError(r.client.PutBucketCors(ctx, input)) },
		}
	case setting == SettingPolicy && entry.Policy != "":
		input := &s3.PutBucketPolicyInput{Bucket: bucket, Policy: &entry.Policy}
		return &settingRequests{
			get: func() error { return getError(r.client.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: bucket})) },
			put: func() error { return getError(r.client.PutBucketPolicy(ctx, input)) },
		}
	case setting == SettingLocks && entry.ObjectLock != nil:
		return &settingRequests{
			get: func() error {
				if rule, err := r.getLockRule(ctx, *bucket); err != nil || rule != nil {
					return err
				}
				return errNoSetting
			},
			put: func() error { return r.putLockConfiguration(ctx, *bucket, *entry.ObjectLock) },
		}
	case setting == SettingLifecycle && len(entry.Lifecycle) > 0:
		input := &s3.PutBucketLifecycleConfigurationInput{Bucket: bucket, LifecycleConfiguration: convertLifecycle(entry.Lifecycle)}
		return &settingRequests{
			get: func() error {
				return getError(r.client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: bucket}))
			},
			put: func() error { return getError(r.client.PutBucketLifecycleConfiguration(ctx, input)) },
		}
	}
	return nil
}

func getError[T any](_ T, err error) error { return err }

func (r *Importer) restoreSettings(ctx context.Context, source *Source) error {
	for _, setting := range AllSettings {
		for _, name := range slices.Sorted(maps.Keys(source.Buckets)) {
			requests := r.getSettingRequests(ctx, source.Buckets[name], setting)
			if requests == nil {
				continue
			}
			if !slices.Contains(r.options.Settings, setting) {
				r.updateSummary(func(s *Summary) { s.OmittedSettings = append(s.OmittedSettings, setting) })
				break
			}
			result := r.restoreSetting(requests)
			result.Name, result.IsSetting = fmt.Sprintf("%s of bucket %s", setting, r.getTargetBucket(name)), true
			r.addResult(result)
		}
	}
	return ctx.Err()
}

func (r *Importer) restoreSetting(requests *settingRequests) (result Result) {
	err := requests.get()
	switch {
	case s3client.GetStatusCode(err) == http.StatusNotFound, errors.Is(err, errNoSetting):
		result.Outcome, err = OutcomeCreated, nil
	case err == nil && !r.options.ReplacesExisting:
		return Result{Outcome: OutcomeKept, Cause: errors.New("the bucket has that setting already")}
	default:
		result.Outcome = OutcomeReplaced
	}
	if err == nil && !r.options.IsDryRun {
		err = requests.put()
	}
	if err != nil {
		return Result{Outcome: OutcomeFailed, Cause: s3client.DescribeError(err)}
	}
	return result
}

// omitZero returns nil for the zero value.
func omitZero[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return &value
}

func convertCORS(entries []export.CORSEntry) *types.CORSConfiguration {
	configuration := new(types.CORSConfiguration)
	for _, entry := range entries {
		configuration.CORSRules = append(configuration.CORSRules, types.CORSRule{
			ID: omitZero(entry.ID), AllowedOrigins: entry.AllowedOrigins, AllowedMethods: entry.AllowedMethods,
			AllowedHeaders: entry.AllowedHeaders, ExposeHeaders: entry.ExposeHeaders, MaxAgeSeconds: omitZero(int32(entry.MaxAgeSeconds)),
		})
	}
	return configuration
}

func convertLifecycle(entries []export.LifecycleEntry) *types.BucketLifecycleConfiguration {
	configuration := new(types.BucketLifecycleConfiguration)
	for _, entry := range entries {
		rule := types.LifecycleRule{ID: omitZero(entry.ID), Status: types.ExpirationStatusDisabled}
		if entry.IsEnabled {
			rule.Status = types.ExpirationStatusEnabled
		}
		if !entry.HasNoFilter {
			rule.Filter = &types.LifecycleRuleFilter{Prefix: &entry.Prefix}
		} else {
			rule.Prefix = &entry.Prefix //nolint:staticcheck // The rule was stored in this deprecated form.
		}
		if entry.Days != 0 || !entry.Date.IsZero() {
			rule.Expiration = &types.LifecycleExpiration{Days: omitZero(int32(entry.Days)), Date: omitZero(entry.Date)}
		}
		if entry.ExpiresLoneMarkers {
			rule.Expiration = &types.LifecycleExpiration{ExpiredObjectDeleteMarker: new(true)}
		}
		if entry.NoncurrentDays != 0 {
			rule.NoncurrentVersionExpiration = &types.NoncurrentVersionExpiration{
				NoncurrentDays: new(int32(entry.NoncurrentDays)), NewerNoncurrentVersions: omitZero(int32(entry.NewerNoncurrentVersions)),
			}
		}
		if entry.UploadDays != 0 {
			rule.AbortIncompleteMultipartUpload = &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(entry.UploadDays))}
		}
		configuration.Rules = append(configuration.Rules, rule)
	}
	return configuration
}
