package catalog

import (
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"plenum/internal/quorum"
	"plenum/internal/record"
)

// This file reads the versions of single keys. A reader has the key's committed record first, and reads the history
// afterwards, so it misses no version that moves between the two.

const (
	// A listing of several keys' histories is repeated only while it covers minKeysPerListing of them.
	minKeysPerListing       = 8
	maxParallelHistoryReads = 32
)

// keyVersion is an object or a delete marker, in the key's own record or in a history record.
type keyVersion struct {
	id record.Version
	*record.Record
}

// keyHistory is a part of the versions of one key, newest first.
type keyHistory []keyVersion

func newKeyHistory(stored []record.Record) keyHistory {
	versions := make(keyHistory, len(stored), len(stored)+1)
	for index := range stored {
		versions[index] = keyVersion{stored[index].GetVersionID(), &stored[index]}
	}
	return versions
}

func (h keyHistory) search(id record.Version) (index int, isFound bool) {
	return slices.BinarySearchFunc(h, id, func(version keyVersion, id record.Version) int { return id.Compare(version.id) })
}

// overlay returns h, which has history records, with the pending changes and the object of current. It may modify h.
func (h keyHistory) overlay(current *record.Record) keyHistory {
	for _, pending := range current.GetPendingRecords() {
		id := pending.GetVersionID()
		switch index, isFound := h.search(id); {
		case isFound && pending.Version.Less(h[index].Version):
		case isFound && pending.Tombstone:
			h = slices.Delete(h, index, index+1)
		case isFound:
			h[index].Record = &pending
		case !pending.Tombstone && pending.ContentVersion.IsZero(): // A change of an object needs that object.
			h = slices.Insert(h, index, keyVersion{id, &pending})
		}
	}
	if current.IsLive() {
		id := current.GetVersionID()
		if index, isFound := h.search(id); isFound {
			h[index].Record = current
		} else {
			h = slices.Insert(h, index, keyVersion{id, current})
		}
	}
	return h
}

func (v keyVersion) isMarker() bool {
	return v.Key[0] == record.HistoryKeySpace && v.ContentVersion.IsZero()
}

func (v keyVersion) decode() (*Object, error) {
	_, object, err := DecodeObject(v.Record)
	object.VersionID = newVersionID(v.id)
	return object, err
}

// listHistory returns the newest history records of objectKey. isComplete means that it has no others.
func (c *Catalog) listHistory(
	ctx context.Context, caller *Caller, consistency quorum.Consistency, objectKey string, limit int,
) (_ keyHistory, isComplete bool, err error) {
	page, err := c.listPage(ctx, caller, consistency, quorum.ListOptions{Prefix: record.GetKeyHistoryPrefix(objectKey), Limit: limit})
	if err != nil {
		return nil, false, err
	}
	return newKeyHistory(page.Records), !page.Truncated, nil
}

// findNewestVersion returns the newest version of the key of current, which is not live, or nil. hasListed means that the
// result depends on the history, and holds only if the key has not been written since current was read.
func (c *Catalog) findNewestVersion(
	ctx context.Context, caller *Caller, consistency quorum.Consistency, current *record.Record,
) (newest *Object, hasListed bool, err error) {
	// A tombstone is purged only once all members have its marker. So a key that never existed costs no second round trip.
	if current.Version.IsZero() && !c.coordinator.MayHaveRecord(ctx, record.GetKeyHistoryPrefix(current.Key)) {
		return nil, false, nil
	}
	versions := keyHistory(nil).overlay(current)
	if hasListed = len(versions) == 0; hasListed { // Otherwise current has created that marker.
		stored, _, err := c.listHistory(ctx, caller, consistency, current.Key, 1+len(current.GetPending()))
		if versions = stored.overlay(current); err != nil || len(versions) == 0 {
			return nil, true, err
		}
	}
	newest, err = versions[0].decode()
	return newest, hasListed, err
}

// readCurrent authorizes a read of source, and reads the record of its key.
func (c *Catalog) readCurrent(ctx context.Context, caller *Caller, source Source, needed permission) (*readResult, error) {
	result, err := c.readAuthorized(ctx, caller, source.Bucket, needed.on(source.Key), selectObjectKey(source.Key))
	if err == nil && result.value.IsVersionedWrite() {
		result.bucket.versioning = versioningOn // The record can be newer than that of its bucket.
	}
	return result, err
}

// absenceAnswer is the error of a read that has found no object.
type absenceAnswer struct {
	err error
	// needsConfirmation means that err holds only if a later read finds writeVersion in the key's record again.
	needsConfirmation bool
	writeVersion      record.Version
}

// explainAbsence returns the answer to a read that has found no object in result.value.
func (c *Catalog) explainAbsence(ctx context.Context, caller *Caller, result *readResult) absenceAnswer {
	answer := absenceAnswer{err: ErrNoSuchKey, writeVersion: result.value.GetWriteVersion()}
	if !result.bucket.isVersioned() {
		return answer
	}
	newest, hasListed, err := c.findNewestVersion(ctx, caller, result.consistency, &result.value.Record)
	if err != nil {
		return absenceAnswer{err: err}
	} else if newest != nil && newest.IsDeleteMarker {
		answer.err = &DeleteMarkerError{Marker: newest}
	}
	answer.needsConfirmation = hasListed && !caller.PossiblyStale
	return answer
}

// readVersion is readObject for source.Version. The right to read the current version suffices to name it.
func (c *Catalog) readVersion(ctx context.Context, caller *Caller, source Source, needed permission) (*readResult, error) {
	needed.anyOf |= RightGetVersion
	result, err := c.readCurrent(ctx, caller, source, needed)
	if err != nil {
		return nil, err
	}
	current, id := &result.value.Record, source.Version.version
	switch {
	case current.IsLive() && current.GetVersionID() == id:
		return result, c.confirmObjects(ctx, caller, source.Bucket, result)
	case !result.bucket.isVersioned() && id.IsZero():
		return nil, ErrNoSuchKey
	case !result.bucket.isVersioned():
		return nil, ErrNoSuchVersion
	}
	if err := c.checkRight(ctx, caller, source.Bucket, permissionReadVersion.on(source.Key)); err != nil {
		return nil, err
	}
	values := make([]quorum.Value, 1)
	if err := c.readValues(ctx, caller, result.consistency, []string{record.GetHistoryKey(current.Key, id)}, values); err != nil {
		return nil, err
	}
	var versions keyHistory
	if values[0].IsLive() {
		versions = keyHistory{{id, &values[0].Record}}
	}
	versions = versions.overlay(current)
	index, isFound := versions.search(id)
	if !isFound {
		return nil, ErrNoSuchVersion
	} else if versions[index].isMarker() {
		marker, err := versions[index].decode()
		if err != nil {
			return nil, err
		}
		return nil, &DeleteMarkerError{Marker: marker, IsRequested: true}
	}
	result.value = result.bucketValue // No round has had both the version and the bucket.
	if err := c.confirmObjects(ctx, caller, source.Bucket, result); err != nil {
		return nil, err
	}
	values[0].Metadata, result.value = versions[index].Metadata, &values[0]
	return result, nil
}

// historyRequest asks for the versions of the key of current that have these IDs, and for the newest one that has not.
type historyRequest struct {
	current *record.Record
	ids     []record.Version
	// result has those, and maybe others. Its records with many blobs may be abridged.
	result keyHistory
}

func (r *historyRequest) getLimit() int { return len(r.ids) + len(r.current.GetPending()) + 1 }

// readHistories sets the results of requests, whose keys are in one scope.
func (c *Catalog) readHistories(ctx context.Context, requests []*historyRequest) error {
	requests = slices.Clone(requests)
	sort.Slice(requests, func(a, b int) bool { return requests[a].current.Key < requests[b].current.Key })
	for coveredCount := len(requests); min(coveredCount, len(requests)) >= minKeysPerListing; requests = requests[coveredCount:] {
		var err error
		if coveredCount, err = c.readAdjacentHistories(ctx, requests); err != nil {
			return err
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelHistoryReads)
	for _, request := range requests {
		reads.Go(func() error { return c.readHistory(ctx, request) })
	}
	return reads.Wait()
}

// readAdjacentHistories answers the first of requests, which are in key order, from one page. It returns their number.
func (c *Catalog) readAdjacentHistories(ctx context.Context, requests []*historyRequest) (count int, err error) {
	scope, _ := splitObjectKey(requests[0].current.Key)
	options := quorum.ListOptions{Prefix: record.GetHistoryPrefix(getObjectKey(scope, "")), Start: record.GetKeyHistoryPrefix(requests[0].current.Key)}
	for _, request := range requests {
		options.Limit += len(request.ids) + 1
	}
	options.Limit++ // A page shows that a key is complete only by the record after it.
	page, err := c.coordinator.List(ctx, quorum.ConsistencyQuorum, options)
	if err != nil {
		return 0, err
	}
	records := page.Records
	findKey := func(key string) int {
		return sort.Search(len(records), func(index int) bool { return records[index].Key >= key })
	}
	for _, request := range requests {
		prefix := record.GetKeyHistoryPrefix(request.current.Key)
		start, end := findKey(prefix), findKey(record.GetPrefixEnd(prefix))
		if page.Truncated && end == len(records) {
			break
		}
		request.result = newKeyHistory(records[start:end]).overlay(request.current)
		count++
	}
	return count, nil
}

func (c *Catalog) readHistory(ctx context.Context, request *historyRequest) error {
	versions, isComplete, err := c.listHistory(ctx, new(Caller), quorum.ConsistencyQuorum, request.current.Key, request.getLimit())
	if err != nil {
		return err
	}
	var olderKeys []string
	for _, id := range request.ids {
		if !isComplete && id.Less(versions[len(versions)-1].id) {
			olderKeys = append(olderKeys, record.GetHistoryKey(request.current.Key, id))
		}
	}
	if len(olderKeys) > 0 {
		slices.Sort(olderKeys)
		older, err := c.coordinator.ReadAllowingDamage(ctx, slices.Compact(olderKeys))
		if err != nil {
			return err
		}
		versions = append(versions, newKeyHistory(slices.DeleteFunc(older, func(stored record.Record) bool { return !stored.IsLive() }))...)
	}
	request.result = versions.overlay(request.current)
	return nil
}

// expandVersion returns version with all its blobs and parts, which a listing may have left out.
func (c *Catalog) expandVersion(ctx context.Context, version keyVersion) (keyVersion, error) {
	if version.Size <= record.MaxBodySize || len(version.Blobs) > 0 {
		return version, nil
	}
	whole, err := c.coordinator.ReadAllowingDamage(ctx, []string{version.Key})
	if err != nil {
		return version, err
	} else if !whole[0].IsLive() {
		return version, quorum.ErrBodyGone
	}
	return keyVersion{version.id, &whole[0]}, nil
}
