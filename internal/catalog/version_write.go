package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// This file has the writes that add a version to a key: an object or a delete marker.

// versionTimeStep is the precision of a version's time, and the least by which it follows that of its predecessor.
const versionTimeStep = time.Millisecond

// errKeyContended replaces quorum.ErrConflict, which a request without a condition cannot get.
var errKeyContended = fmt.Errorf("%w: concurrent writes keep changing the key", quorum.ErrOverloaded)

// newVersion is the state of an authorizedWrite of one key in a versioned bucket.
type newVersion struct {
	write *quorum.ConditionalWrite
	// object is nil for a delete. Its upload began at start.
	object *Object
	start  time.Time
	// previousTime is the time of the key's newest version, if the base does not show that.
	previousTime time.Time
	// sendsWithoutMarker has the versions under which a delete was sent on top of no object.
	sendsWithoutMarker []record.Version
}

// beginVersionedWrite is runQuery for one key.
func (w *authorizedWrite) beginVersionedWrite(ctx context.Context, readKeys []string, isProposal bool) (quorumWrite, error) {
	var condition quorum.Condition
	if w.condition != nil {
		condition = *w.condition
	}
	condition.IsSlow, condition.Observe = !isProposal, w.observeBase
	write, err := w.catalog.coordinator.BeginConditionalWrite(ctx, w.writeKeys[0], readKeys, condition)
	if err != nil {
		return nil, err
	}
	write.IsDisconnected = w.caller.IsDisconnected
	w.values, w.isOverwrite, w.version = write.Values, write.HasFoundLiveRecord, &newVersion{write: write}
	return write, nil
}

// observeBase implements quorum.Condition.Observe. It looks for a marker that may be dated after the start of the upload.
func (w *authorizedWrite) observeBase(ctx context.Context, base *record.Record) error {
	v := w.version
	if v.object != nil && !base.IsLive() {
		newest, _, err := w.catalog.findNewestVersion(ctx, new(Caller), quorum.ConsistencyQuorum, base)
		if err != nil {
			return err
		} else if newest != nil {
			v.previousTime = newest.Modified
		}
	}
	if w.condition == nil || w.condition.Observe == nil {
		return nil
	}
	return w.condition.Observe(ctx, base)
}

// commitVersion is Commit in a versioned bucket.
func (w *authorizedWrite) commitVersion(ctx context.Context, guard *record.KeyVersion, items []replica.Item) error {
	v := w.version
	if v.object != nil && w.bucket.locking.appliesDefault(v.object.Lock) {
		if err := checkRetentionClocks(v.write.GetClocks(), w.catalog.options.Now()); err != nil {
			return err
		}
	}
	v.write.Versioning = &quorum.Versioning{Start: w.bucket.writeVersion, Build: w.buildVersion, IsRefusable: w.condition != nil}
	err := w.Commit(ctx, guard, items)
	if errors.Is(err, quorum.ErrConflict) && (w.condition == nil || w.isChecked) {
		return errKeyContended
	} else if v.object != nil {
		v.object.VersionID = newVersionID(v.write.Applied)
	}
	return err
}

// buildVersion implements quorum.Versioning.Build.
func (w *authorizedWrite) buildVersion(own *replica.Item, base *record.Record) (archivesBase bool) {
	v := w.version
	if v.object == nil {
		if !buildMarker(own, base, v.write.GetClocks()) {
			v.sendsWithoutMarker = append(v.sendsWithoutMarker, own.Version)
		}
		return base.IsLive()
	}
	object, commitTime := v.object, v.object.GetCommitTime().Truncate(time.Second)
	object.Modified = slices.MaxFunc([]time.Time{object.Modified, dateVersion(base, v.start), v.previousTime.Add(versionTimeStep)}, time.Time.Compare)
	object.UploadDuration = max(0, commitTime.Sub(object.Modified.Truncate(time.Second)))
	object.MayShareDate = object.MayShareDate && object.UploadDuration > 0
	object.VersionID = newVersionID(own.Version)
	object.setMaxDateError(v.write.GetClocks())
	stored := objectMetadata(*object) // The next send starts from the requested lock again.
	stored.Lock = w.bucket.locking.applyDefault(object.Lock, v.write.GetClocks().GetLatest().Truncate(time.Second))
	own.Metadata, own.Lineage.HasVersionID = encodeMetadata(&stored), true
	return base.IsLive()
}

// getMarkerID returns the delete marker that the committed write has added, or zero.
func (w *authorizedWrite) getMarkerID() VersionID {
	if v := w.version; v != nil && !slices.Contains(v.sendsWithoutMarker, v.write.Applied) {
		return newVersionID(v.write.Applied)
	}
	return VersionID{}
}

// dateVersion returns the time of a version from wallTime that replaces base. Clients order and name versions by it.
func dateVersion(base *record.Record, wallTime time.Time) time.Time {
	wallTime = wallTime.Truncate(versionTimeStep).UTC()
	if base.IsLive() {
		if _, replaced, err := DecodeObject(base); err == nil && !replaced.Modified.Before(wallTime) {
			return replaced.Modified.Add(versionTimeStep)
		}
	}
	return wallTime
}

// buildMarker makes own a tombstone. If base is live, it adds a delete marker and returns true.
func buildMarker(own *replica.Item, base *record.Record, clocks quorum.ClockReading) bool {
	if own.Tombstone = true; base.IsLive() {
		marker := Object{VersionID: newVersionID(own.Version), IsDeleteMarker: true, Modified: dateVersion(base, clocks.GetMedian())}
		marker.setMaxDateError(clocks)
		own.Lineage.Pending = []record.HistoryChange{{ID: own.Version, Metadata: encodeMetadata((*objectMetadata)(&marker))}}
	}
	return base.IsLive()
}

// markerPlanner implements quorum.VersionPlanner for deletes without a version ID.
type markerPlanner struct {
	clocks quorum.ClockReading
	// markerIDs has, for each key, the versions of the sends that had a marker.
	markerIDs [][]record.Version
}

func (*markerPlanner) Observe(context.Context, []int, []*record.Record) error { return nil }

func (*markerPlanner) Check(int, *record.Record) error { return nil }

func (p *markerPlanner) Build(index int, own *replica.Item, base *record.Record) (archivesBase bool) {
	if archivesBase = buildMarker(own, base, p.clocks); archivesBase {
		p.markerIDs[index] = append(p.markerIDs[index], own.Version)
	}
	return archivesBase
}

// newVersionedBatch returns a batch for caller, which the read of bucket has authorized.
func newVersionedBatch(caller *Caller, bucket bucketState, keys []string, planner quorum.VersionPlanner) *quorum.VersionedBatch {
	return &quorum.VersionedBatch{
		Keys: keys, Planner: planner, Start: bucket.writeVersion,
		IsDisconnected: caller.IsDisconnected, MayHaveTimedOutBefore: caller.MayHaveTimedOutBefore, RequestStart: caller.StartTime,
	}
}

// addMarkers deletes the write keys of w, which has been proposed in a versioned bucket, and returns their markers.
func (w *authorizedWrite) addMarkers(ctx context.Context) ([]VersionID, error) {
	clocks, err := w.catalog.coordinator.ReadClocks(ctx)
	if err != nil {
		return nil, err
	}
	planner := &markerPlanner{clocks: clocks, markerIDs: make([][]record.Version, len(w.writeKeys))}
	markers := make([]VersionID, len(w.writeKeys))
	for index, result := range w.catalog.coordinator.WriteVersions(ctx, newVersionedBatch(w.caller, w.bucket, w.writeKeys, planner)) {
		if result.Err != nil {
			return nil, explainContention(result.Err)
		} else if slices.Contains(planner.markerIDs[index], result.Applied) {
			markers[index] = newVersionID(result.Applied)
		}
	}
	return markers, nil
}

// explainContention converts the result of a write without a client's condition.
func explainContention(err error) error {
	if errors.Is(err, quorum.ErrConflict) {
		return errKeyContended
	}
	return err
}
