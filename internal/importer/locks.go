package importer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"plenum/internal/export"
	"plenum/internal/s3client"
)

func (r *Importer) restoresLocks() bool { return slices.Contains(r.options.Settings, SettingLocks) }

func (r *Importer) putLockConfiguration(ctx context.Context, bucket string, entry export.LockEntry) error {
	configuration := &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled}
	if entry.Mode != "" {
		configuration.Rule = &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{
			Mode: types.ObjectLockRetentionMode(entry.Mode), Days: omitZero(int32(entry.Days)), Years: omitZero(int32(entry.Years)),
		}}
	}
	return getError(r.client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{Bucket: &bucket, ObjectLockConfiguration: configuration}))
}

// getLockRule fails with status 404 if bucket has no Object Lock, and returns nil if it has no default retention.
func (r *Importer) getLockRule(ctx context.Context, bucket string) (*types.ObjectLockRule, error) {
	output, err := r.client.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: &bucket}, withQuorum)
	if err != nil {
		return nil, err
	}
	return output.ObjectLockConfiguration.Rule, nil
}

// enableLocking precedes the objects. It sets no default retention, which would lock each restored version anew.
func (r *Importer) enableLocking(ctx context.Context, bucket string) error {
	if r.options.IsDryRun {
		return nil
	} else if _, err := r.getLockRule(ctx, bucket); s3client.GetStatusCode(err) != http.StatusNotFound {
		return err
	}
	return r.putLockConfiguration(ctx, bucket, export.LockEntry{})
}

func hasRetention(entry *export.ManifestEntry) bool {
	return entry.RetentionMode != "" && entry.RetainUntil.After(time.Now())
}

func hasLock(o Object) bool {
	return hasRetention(o.Entry) || o.Entry.LegalHold == string(types.ObjectLockLegalHoldStatusOn)
}

// restoreLocks locks each version at the endpoint that stands for a locked one of u.versions: the original, or else the next with its ETag.
func (u *versionUpload) restoreLocks(ctx context.Context) error {
	if u.options.IsDryRun || !slices.ContainsFunc(u.versions, hasLock) {
		return nil
	}
	existing, err := u.listExisting(ctx)
	for index := 0; index < len(u.versions) && err == nil; index++ {
		version := u.versions[index]
		position := slices.IndexFunc(existing, func(v existingVersion) bool { return v.id == version.Entry.VersionID && v.equals(version.Entry) })
		if position < 0 {
			position = slices.IndexFunc(existing, func(v existingVersion) bool { return v.equals(version.Entry) })
		}
		if position < 0 {
			continue // Its upload has been reported as kept or failed.
		}
		if hasLock(version) {
			err = u.lockVersion(ctx, existing[position].id, version.Entry)
		}
		existing = existing[position+1:]
	}
	return err
}

// lockVersion reports a refusal, as for a version that already has a longer retention.
func (u *versionUpload) lockVersion(ctx context.Context, id string, entry *export.ManifestEntry) (err error) {
	if hasRetention(entry) {
		retention := &types.ObjectLockRetention{Mode: types.ObjectLockRetentionMode(entry.RetentionMode), RetainUntilDate: &entry.RetainUntil}
		err = getError(u.client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: &u.bucket, Key: &u.key, VersionId: &id, Retention: retention}))
	}
	if hold := types.ObjectLockLegalHoldStatus(entry.LegalHold); hold == types.ObjectLockLegalHoldStatusOn {
		input := &s3.PutObjectLegalHoldInput{Bucket: &u.bucket, Key: &u.key, VersionId: &id, LegalHold: &types.ObjectLockLegalHold{Status: hold}}
		err = errors.Join(err, getError(u.client.PutObjectLegalHold(ctx, input)))
	}
	if s3client.GetStatusCode(err)/100 != 4 {
		return err
	}
	name := fmt.Sprintf("lock of %q", u.bucket+"/"+u.key+"?versionId="+id)
	u.addResult(Result{Outcome: OutcomeFailed, Name: name, Cause: s3client.DescribeError(err), IsSetting: true})
	return nil
}
