package catalog

import (
	"context"
	"errors"
	"slices"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// This file has the writes that remove or modify existing versions. Each commits in the key's own record, which then has
// the newest remaining object, and carries the changes of the history as pending.

// errNothingToChange is the failed condition of a key none of whose edits changes a version.
var errNothingToChange = errors.New("no version is to be changed")

// modifier changes the metadata of object, or returns why it must not.
type modifier func(ctx context.Context, object *Object, isCurrent bool) error

// versionEdit removes or modifies one version.
type versionEdit struct {
	// id is zero for the current object.
	id VersionID
	// If modify is nil, the version is removed, unless locks forbids that.
	modify modifier
	locks  *lockChecker

	editResult
}

// editResult has the version as the edit has left it, unless that does not exist.
type editResult struct {
	found *Object
	err   error
}

// keyEdit has the edits of one key, whose versions are distinct.
type keyEdit struct {
	objectKey string
	edits     []*versionEdit
	// expectedNewest, unless zero, skips the edits if another version is the newest.
	expectedNewest VersionID

	// The plan of the last attempt: the changes of the history, and the object that is current afterwards, if any.
	pending []record.HistoryChange
	current keyVersion
	// hasChange is also set by a modification of the current object, which is not pending.
	hasChange bool
	// sentResults has the results of the edits for each send.
	sentResults map[record.Version][]editResult
}

// editPlanner implements quorum.VersionPlanner.
type editPlanner struct {
	*Catalog
	keys []*keyEdit
	// checkGuard, unless nil, follows each prepare.
	checkGuard func(ctx context.Context) error
	bucket     bucketState
}

// editVersions runs the edits of the planner's keys, which are distinct and in bucket, and sets their results.
func (p *editPlanner) editVersions(ctx context.Context, caller *Caller, bucket bucketState) {
	objectKeys := make([]string, len(p.keys))
	for index, key := range p.keys {
		objectKeys[index] = key.objectKey
	}
	batch := newVersionedBatch(caller, bucket, objectKeys, p)
	p.bucket, batch.FinishesPending, batch.IsEdit, batch.IsRefusable = bucket, true, true, bucket.locking.IsEnabled
	for index, result := range p.coordinator.WriteVersions(ctx, batch) {
		for position, edit := range p.keys[index].edits {
			if result.Err == nil {
				edit.editResult = p.keys[index].sentResults[result.Applied][position]
			} else if !errors.Is(result.Err, errNothingToChange) {
				edit.editResult = editResult{err: explainContention(result.Err)}
			}
		}
	}
}

// Observe implements quorum.VersionPlanner.
func (p *editPlanner) Observe(ctx context.Context, indexes []int, bases []*record.Record) error {
	if p.checkGuard != nil {
		if err := p.checkGuard(ctx); err != nil {
			return err
		}
	}
	requests := make([]*historyRequest, len(indexes))
	for position, index := range indexes {
		requests[position] = &historyRequest{current: bases[position]}
		for _, edit := range p.keys[index].edits {
			requests[position].ids = append(requests[position].ids, edit.id.version)
		}
	}
	if err := p.readHistories(ctx, requests); err != nil {
		return err
	}
	for position, index := range indexes {
		if err := p.planKey(ctx, p.keys[index], bases[position], requests[position].result); err != nil {
			return err
		}
	}
	return nil
}

// planKey applies the edits of key to versions, and sets its plan.
func (p *editPlanner) planKey(ctx context.Context, key *keyEdit, base *record.Record, versions keyHistory) (err error) {
	key.pending, key.current, key.hasChange = nil, keyVersion{}, false
	isSkipped := !key.expectedNewest.IsZero() && (len(versions) == 0 || versions[0].id != key.expectedNewest.version)
	for _, edit := range key.edits {
		index, isFound := versions.search(edit.id.version)
		if edit.id.IsZero() {
			index, isFound = versions.search(base.GetVersionID())
			isFound = isFound && base.IsLive()
		}
		switch edit.editResult = (editResult{}); {
		case isFound && !isSkipped:
			if versions, err = p.planEdit(ctx, key, edit, versions, index); err != nil {
				return err
			}
		case edit.modify == nil:
		case edit.id.IsZero():
			edit.err = ErrNoSuchKey
		default:
			edit.err = ErrNoSuchVersion
		}
	}
	if !key.hasChange || len(versions) == 0 || versions[0].isMarker() {
		return nil
	}
	key.current, err = p.expandVersion(ctx, versions[0])
	// The next write that replaces the current object archives it with its changes.
	key.pending = slices.DeleteFunc(key.pending, func(change record.HistoryChange) bool { return change.ID == key.current.id })
	return err
}

// planEdit applies edit to the element of versions at index, unless it sets edit.err.
func (p *editPlanner) planEdit(ctx context.Context, key *keyEdit, edit *versionEdit, versions keyHistory, index int) (_ keyHistory, err error) {
	version := versions[index]
	if edit.modify != nil {
		if version, err = p.expandVersion(ctx, version); err != nil {
			return nil, err
		}
	}
	if edit.found, err = version.decode(); err != nil {
		return nil, err
	}
	switch {
	case edit.modify != nil && edit.found.IsDeleteMarker:
		edit.err = &DeleteMarkerError{Marker: edit.found, IsRequested: true}
	case edit.modify != nil:
		edit.err = edit.modify(ctx, edit.found, version.Key == key.objectKey)
	default:
		edit.err = explainLockRefusal(p.bucket, edit.locks.checkRemoval(edit.found))
	}
	if edit.err != nil {
		if errors.Is(edit.err, quorum.ErrNoQuorum) { // It is no refusal.
			err = edit.err
		}
		return versions, err
	}
	if key.hasChange = true; edit.modify == nil {
		key.pending = append(key.pending, record.HistoryChange{ID: version.id, IsRemoval: true})
		return slices.Delete(versions, index, index+1), nil
	}
	changed := *version.Record
	changed.Metadata = encodeMetadata((*objectMetadata)(edit.found))
	versions[index].Record, key.pending = &changed, append(key.pending, record.NewHistoryChange(&changed))
	return versions, nil
}

// Check implements quorum.VersionPlanner.
func (p *editPlanner) Check(index int, _ *record.Record) error {
	if !p.keys[index].hasChange {
		return errNothingToChange
	}
	return nil
}

// Build implements quorum.VersionPlanner.
func (p *editPlanner) Build(index int, own *replica.Item, base *record.Record) (archivesBase bool) {
	key := p.keys[index]
	if key.sentResults == nil {
		key.sentResults = map[record.Version][]editResult{}
	}
	for _, edit := range key.edits {
		key.sentResults[own.Version] = append(key.sentResults[own.Version], edit.editResult)
	}
	own.Lineage.Pending = key.pending
	if own.Tombstone = key.current.Record == nil; !own.Tombstone {
		current := key.current
		own.ContentVersion, own.Size, own.Metadata, own.Blobs = current.GetContentVersion(), current.Size, current.Metadata, current.Blobs
		own.Lineage.HasVersionID = !current.id.IsZero()
		own.Lineage.IsPromoted = current.Key != base.Key || base.GetLineage().IsPromoted
	}
	return false
}

// modifyVersion changes the metadata of source in a bucket that result shows as versioned, and returns that version.
func (c *Catalog) modifyVersion(ctx context.Context, caller *Caller, source Source, result *readResult, modify modifier) (*Object, error) {
	edit := &versionEdit{id: source.Version, modify: modify}
	planner := &editPlanner{Catalog: c, keys: []*keyEdit{{objectKey: getObjectKey(result.scope, source.Key), edits: []*versionEdit{edit}}}}
	planner.editVersions(ctx, caller, result.bucket)
	return edit.found, edit.err
}

// removeVersions runs those of deletes at indexes, which have version IDs, in a bucket that result shows as versioned.
// It sets their elements of results, and the MarkerID of each that has named a marker.
func (c *Catalog) removeVersions(
	ctx context.Context, caller *Caller, bucket string, result *readResult, deletes []ConditionalDelete, indexes []int, results []error,
) error {
	if err := c.waitForMassDelete(ctx, caller, len(indexes)); err != nil {
		return err
	}
	type target struct {
		key string
		id  VersionID
	}
	planner, keys, edits := &editPlanner{Catalog: c}, map[string]*keyEdit{}, map[target]*versionEdit{}
	bypassingLocks := c.newLockChecker(ctx, caller, bucket, true)
	locks := map[bool]*lockChecker{true: &bypassingLocks, false: {getTime: bypassingLocks.getTime}}
	for _, index := range indexes {
		deleted := &deletes[index]
		if !deleted.Condition.isZero() {
			results[index] = ErrConditionOnVersion
			continue
		}
		results[index] = c.checkRight(ctx, caller, bucket, permissionDeleteVersion.on(deleted.Key))
		if results[index] != nil || edits[target{deleted.Key, deleted.Version}] != nil {
			continue
		}
		if keys[deleted.Key] == nil {
			keys[deleted.Key] = &keyEdit{objectKey: getObjectKey(result.scope, deleted.Key)}
			planner.keys = append(planner.keys, keys[deleted.Key])
		}
		edit := &versionEdit{id: deleted.Version, locks: locks[deleted.AsksForBypass]}
		edits[target{deleted.Key, deleted.Version}], keys[deleted.Key].edits = edit, append(keys[deleted.Key].edits, edit)
	}
	planner.editVersions(ctx, caller, result.bucket)
	for _, index := range indexes {
		deleted := &deletes[index]
		if edit := edits[target{deleted.Key, deleted.Version}]; results[index] == nil {
			if results[index] = edit.err; edit.err == nil && edit.found != nil && edit.found.IsDeleteMarker {
				deleted.MarkerID = deleted.Version
			}
		}
	}
	return nil
}
