package importer

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"plenum/internal/export"
	"plenum/internal/s3client"
)

var (
	errOtherVersions = errors.New("the key has other versions, and no version can be added before them")
	errKeyChanged    = errors.New("the key has changed during the upload of its versions; run the command again")
)

// existingVersion is a version at the endpoint. etag is empty for a delete marker.
type existingVersion struct {
	id, etag string
	modified time.Time
}

func (v existingVersion) equals(entry *export.ManifestEntry) bool { return v.etag == entry.ETag }

// versionUpload imports all versions of one key. They get new IDs, and keep their order.
type versionUpload struct {
	*Importer
	bucket, key string
	// versions ends with the current one.
	versions []Object
}

// listExisting returns the key's versions at the endpoint, oldest first. It stops once they outnumber u.versions.
func (u *versionUpload) listExisting(ctx context.Context) (existing []existingVersion, _ error) {
	if u.absentBuckets[u.bucket] {
		return nil, nil
	}
	input := &s3.ListObjectVersionsInput{Bucket: &u.bucket, Prefix: &u.key, MaxKeys: new(int32(min(len(u.versions)+1, 1000))), EncodingType: "url"}
	isSameKey := func(encoded *string) bool {
		key, err := url.QueryUnescape(aws.ToString(encoded))
		return err == nil && key == u.key
	}
	for {
		page, err := u.client.ListObjectVersions(ctx, input, withQuorum)
		if err != nil {
			return nil, err
		}
		for _, version := range page.Versions {
			if isSameKey(version.Key) {
				existing = append(existing, existingVersion{aws.ToString(version.VersionId), trimETag(version.ETag), aws.ToTime(version.LastModified)})
			}
		}
		for _, marker := range page.DeleteMarkers {
			if isSameKey(marker.Key) {
				existing = append(existing, existingVersion{id: aws.ToString(marker.VersionId), modified: aws.ToTime(marker.LastModified)})
			}
		}
		if !aws.ToBool(page.IsTruncated) || !isSameKey(page.NextKeyMarker) || len(existing) > len(u.versions) {
			slices.SortFunc(existing, func(a, b existingVersion) int { return a.modified.Compare(b.modified) })
			return existing, nil
		}
		input.KeyMarker, input.VersionIdMarker = &u.key, page.NextVersionIdMarker
	}
}

// countUploaded returns how many of u.versions an earlier run has handled, if existing can be its result. It cannot if it has an original.
func (u *versionUpload) countUploaded(existing []existingVersion) (count int, isResumable bool) {
	for _, version := range existing {
		offset := slices.IndexFunc(u.versions[count:], func(o Object) bool { return version.equals(o.Entry) })
		if offset < 0 || slices.ContainsFunc(u.versions[count:count+offset+1], func(o Object) bool { return o.Entry.VersionID == version.id }) {
			return 0, false
		}
		count += offset + 1
	}
	return count, true
}

func (u *versionUpload) addVersionResult(index int, result Result) {
	entry := u.versions[index].Entry
	if result.Name, result.Size = u.bucket+"/"+u.key, entry.Size; index < len(u.versions)-1 || entry.IsDeleteMarker {
		result.Name += "?versionId=" + entry.VersionID
	}
	u.addResult(result)
}

// run returns an error only if the import cannot continue.
func (u *versionUpload) run(ctx context.Context) error {
	existing, err := u.listExisting(ctx)
	if err != nil {
		return err
	}
	uploadedCount, isResumable := u.countUploaded(existing)
	if !isResumable {
		return u.importBesideOthers(ctx, existing)
	}
	u.reportSkipped(uploadedCount, existing)
	var currentETag string
	if len(existing) > 0 {
		currentETag = existing[len(existing)-1].etag
	}
	for index := uploadedCount; index < len(u.versions); index++ {
		version, result := u.versions[index], Result{Outcome: OutcomeCreated}
		switch {
		case u.options.IsDryRun:
		case version.Entry.IsDeleteMarker:
			err = u.addMarker(ctx, currentETag)
		default:
			upload := u.newObjectUpload(version)
			upload.predecessorETag = &currentETag
			result, err = upload.run(ctx)
		}
		if s3client.GetStatusCode(err) == http.StatusPreconditionFailed || s3client.GetErrorCode(err) == "NoSuchKey" {
			for ; index < len(u.versions); index++ {
				u.addVersionResult(index, Result{Outcome: OutcomeFailed, Cause: errKeyChanged})
			}
			return nil
		} else if err != nil {
			return err
		}
		if u.addVersionResult(index, result); result.Outcome != OutcomeFailed {
			currentETag = version.Entry.ETag
		} else if index == len(u.versions)-1 {
			return u.addMarker(ctx, currentETag) // An earlier version must not stand in for the current one.
		}
	}
	return nil
}

// reportSkipped reports the first count versions, which are not uploaded.
func (u *versionUpload) reportSkipped(count int, existing []existingVersion) {
	hasETag := map[string]bool{}
	for _, version := range existing {
		hasETag[version.etag] = true
	}
	for index, version := range u.versions[:count] {
		if hasETag[version.Entry.ETag] {
			u.addVersionResult(index, Result{Outcome: OutcomeIdentical})
		} else {
			u.addVersionResult(index, Result{Outcome: OutcomeKept, Cause: errOtherVersions})
		}
	}
}

// importBesideOthers imports only the current version, as in an unversioned bucket.
func (u *versionUpload) importBesideOthers(ctx context.Context, existing []existingVersion) error {
	last := len(u.versions) - 1
	if u.versions[last].Entry.IsDeleteMarker {
		u.reportSkipped(len(u.versions), existing)
		return nil
	}
	u.reportSkipped(last, existing)
	result, err := u.newObjectUpload(u.versions[last]).run(ctx)
	if err == nil {
		u.addVersionResult(last, result)
	}
	return err
}

// addMarker deletes the object with currentETag. Without one there is nothing to do: a marker can follow only an object.
func (u *versionUpload) addMarker(ctx context.Context, currentETag string) error {
	if currentETag == "" {
		return nil
	}
	return getError(u.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.bucket, Key: &u.key, IfMatch: &currentETag}))
}
