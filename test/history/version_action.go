package history

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// The keys of the versions bucket share few enough names that writes and removals meet.
	versionedKeyCount = 4
	// Clients name one of the last maxRecentVersions versions that any of them has seen.
	maxRecentVersions = 12
	// Versioning begins in the history's bucket after actionsBeforeVersioning actions of this file.
	actionsBeforeVersioning = 40
)

// getVersionsBucket returns the bucket in which the workload of a history's bucket removes versions.
func getVersionsBucket(bucket string) string { return bucket + "-versions" }

func (o *Operation) isVersionRequest() bool {
	return slices.Contains([]Kind{KindEnableVersioning, KindEnableLocking, KindLock, KindGetVersion, KindDeleteVersion, KindListVersions}, o.Kind)
}

// versionWorkload is what the clients know about versions.
type versionWorkload struct {
	actionCount atomic.Int64
	// These are set once the history's bucket, and the versions bucket, are versioned.
	isMainReady, isReady atomic.Bool
	// hasLocking is set once the versions bucket has Object Lock.
	hasLocking atomic.Bool

	mutex  sync.Mutex
	recent []ListedVersion
}

func (w *versionWorkload) addRecent(key, id string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if id != "" {
		w.recent = append(w.recent[max(0, len(w.recent)+1-maxRecentVersions):], ListedVersion{Entry: Entry{Key: key}, VersionID: id})
	}
}

// drawRecent returns up to count distinct versions.
func (c *client) drawRecent(count int) (versions []ListedVersion) {
	c.versions.mutex.Lock()
	defer c.versions.mutex.Unlock()
	for _, index := range c.random.Perm(len(c.versions.recent)) {
		if version := c.versions.recent[index]; len(versions) < count && !slices.Contains(versions, version) {
			versions = append(versions, version)
		}
	}
	return versions
}

func (c *client) runVersionAction(ctx context.Context) (operation *Operation) {
	w, target := c.versions, c.getTarget(fmt.Sprint(c.random.IntN(versionedKeyCount)))
	if w.actionCount.Add(1) > actionsBeforeVersioning && !w.isMainReady.Load() {
		operation = c.callBucket(ctx, KindEnableVersioning, target)
		w.isMainReady.CompareAndSwap(false, operation.IsSuccess())
		return operation
	}
	if target.Bucket = getVersionsBucket(c.bucket); !w.isReady.Load() {
		if operation = c.CreateBucket(ctx, target); operation.IsSuccess() {
			operation = c.callBucket(ctx, KindEnableVersioning, target)
			w.isReady.CompareAndSwap(false, operation.IsSuccess())
		}
		return operation
	}
	switch choice := c.random.IntN(115); {
	case choice >= 100:
		return c.lockVersion(ctx, target)
	case choice < 25:
		operation = c.Put(ctx, target, c.drawSize())
	case choice < 35:
		operation = c.Delete(ctx, target)
	case choice < 38:
		return c.deleteKeys(ctx, target, []string{"0", "1", target.Key})
	case choice < 55:
		return c.deleteVersions(ctx, target, c.drawRecent([]int{1, 1, 1, 3, maxRecentVersions}[c.random.IntN(5)]))
	case choice < 65:
		for _, version := range c.drawRecent(1) {
			operation = c.getVersion(ctx, target, version)
		}
		return operation
	case choice < 80:
		operation = c.Read(ctx, target.newOperation(KindGet))
	case choice < 85:
		target.Bucket, target.Key = c.bucket, []string{"contended", "deleted/0/", "overwritten/0", "skewed/d"}[c.random.IntN(4)]
		return c.listVersions(ctx, target, 1000)
	default:
		operation = c.listVersions(ctx, target, []int{3, 20, 1000}[c.random.IntN(3)])
		if count := len(operation.Versions); count > 0 {
			version := operation.Versions[c.random.IntN(min(count, 4))]
			w.addRecent(version.Key, version.VersionID)
		}
	}
	w.addRecent(operation.Key, operation.VersionID)
	return operation
}

func (c *client) lockVersion(ctx context.Context, target Target) (operation *Operation) {
	if !c.versions.hasLocking.Load() {
		operation = c.callBucket(ctx, KindEnableLocking, target)
		c.versions.hasLocking.CompareAndSwap(false, operation.IsSuccess())
		return operation
	}
	for _, version := range c.drawRecent(1) {
		request := target.newOperation(KindLock)
		request.Key, request.VersionID = version.Key, version.VersionID
		request.Lock = []string{LockRetention, LockHoldOn, LockHoldOn, LockHoldOff, LockHoldOff, LockHoldOff}[c.random.IntN(6)]
		operation = c.call(ctx, request, nil)
	}
	return operation
}

func (r *Recorder) getVersion(ctx context.Context, target Target, version ListedVersion) *Operation {
	operation := target.newOperation(KindGetVersion)
	operation.Key, operation.VersionID = version.Key, version.VersionID
	return r.call(ctx, operation, nil)
}

// listVersions lists the versions under target.Key, with pageSize entries in each request.
func (r *Recorder) listVersions(ctx context.Context, target Target, pageSize int) *Operation {
	operation := target.newOperation(KindListVersions)
	operation.Page = &Page{Limit: pageSize}
	return r.call(ctx, operation, nil)
}

// deleteVersions sends one request, and records one operation for each of versions.
func (r *Recorder) deleteVersions(ctx context.Context, target Target, versions []ListedVersion) *Operation {
	batch := &Operation{Kind: KindDeleteVersion, Endpoint: target.Endpoint, Bucket: target.Bucket, Versions: versions}
	switch len(versions) {
	case 0:
		return nil
	case 1:
		batch.Key, batch.VersionID, batch.Versions = versions[0].Key, versions[0].VersionID, nil
		return r.call(ctx, *batch, nil)
	}
	r.send(ctx, batch, nil)
	for _, version := range versions {
		operation := *batch
		operation.Key, operation.VersionID, operation.Keys, operation.Versions = version.Key, version.VersionID, nil, nil
		if batch.IsSuccess() && !slices.Contains(batch.Versions, version) {
			operation.Status, operation.Error = 0, "the DeleteObjects response does not list the version as deleted"
		}
		r.record(&operation)
	}
	return batch
}

// RemoveLockedVersions tries to remove each version for which a lock was acknowledged, so that Check sees whether that lock still holds.
func (r *Recorder) RemoveLockedVersions(ctx context.Context) error {
	for index, lock := range r.GetHistory().Operations {
		if lock.Kind != KindLock || !lock.IsSuccess() || lock.Lock == LockHoldOff {
			continue
		}
		removal := Operation{Kind: KindDeleteVersion, Endpoint: index % r.endpointCount, Bucket: lock.Bucket, Key: lock.Key, VersionID: lock.VersionID}
		if result := r.call(ctx, removal, nil); !result.isAnswer() && !isLockAnswer(result) {
			return fmt.Errorf("remove a locked version: %s", result)
		}
	}
	return nil
}

// readAllVersions lists the versioned buckets through every endpoint, and reads each version through one, or through all with Options.ReadsVersionsEverywhere.
func (r *Recorder) readAllVersions(ctx context.Context) error {
	var buckets []string
	for _, operation := range r.GetHistory().Operations {
		if operation.Kind == KindEnableVersioning && operation.IsSuccess() && !slices.Contains(buckets, operation.Bucket) {
			buckets = append(buckets, operation.Bucket)
		}
	}
	var reads errgroup.Group
	reads.SetLimit(finalReadsPerEndpoint * r.endpointCount)
	for _, bucket := range buckets {
		for endpoint := range r.endpointCount {
			target := Target{Endpoint: endpoint, Bucket: bucket}
			listing, err := retryUntilAnswer(ctx, func(ctx context.Context) *Operation { return r.listVersions(ctx, target, 1000) })
			if err != nil {
				return err
			}
			for index, version := range listing.Versions {
				if (r.readsVersionsEverywhere || index%r.endpointCount == endpoint) && !version.IsMarker {
					reads.Go(func() error {
						_, err := retryUntilAnswer(ctx, func(ctx context.Context) *Operation { return r.getVersion(ctx, target, version) })
						return err
					})
				}
			}
		}
	}
	return reads.Wait()
}
