package catalog

import (
	"time"

	"plenum/internal/quorum"
	"plenum/internal/replica"
)

// GetCommitTime returns when the object became readable. Its age counts from then.
func (o *Object) GetCommitTime() time.Time { return o.Modified.Add(o.UploadDuration) }

// getLatestCommitTime returns a time that no minority of slow clocks has made earlier than the commit of a version.
func (o *Object) getLatestCommitTime() time.Time { return o.GetCommitTime().Add(o.MaxDateError) }

// setMaxDateError must follow the other times of o. Clocks that agree within a second add nothing to its record.
func (o *Object) setMaxDateError(clocks quorum.ClockReading) {
	if o.MaxDateError = 0; clocks.GetLatest().Sub(clocks.GetMedian()) > time.Second {
		o.MaxDateError = max(0, clocks.GetLatest().Sub(o.GetCommitTime()).Truncate(time.Second)+time.Second)
	}
}

// IsModifiedSince reports whether a client that has the key's state as of date may have another object. A date during the
// upload may belong to the previous one, unless it is this object's own.
func (o *Object) IsModifiedSince(date time.Time) bool {
	return date.Unix() != o.Modified.Unix() && date.Unix() < o.GetCommitTime().Unix()
}

// IsCurrentAt reports whether a client that has the key's state as of date is sure to have this object, as far as whole seconds can tell.
func (o *Object) IsCurrentAt(date time.Time) bool {
	if o.MayShareDate {
		return date.Unix() >= o.GetCommitTime().Unix()
	}
	return !o.IsModifiedSince(date)
}

// getRequestStart returns when the caller's request began, by the clocks of a majority. It must follow propose.
func (w *authorizedWrite) getRequestStart() time.Time {
	if w.caller.StartTime.IsZero() {
		return w.GetWallTime()
	}
	return w.GetWallTime().Add(-time.Since(w.caller.StartTime))
}

// dateObject sets the times of an object whose upload began at start. It must follow propose.
//
// A program that syncs files takes one that is older than its object for unchanged, so the object must not be newer than
// its first byte. It is dated after the write that it replaces, if that is earlier than the commit.
func (w *authorizedWrite) dateObject(object *Object, start time.Time) {
	if object.VersionID, object.MaxDateError = (VersionID{}), 0; w.version != nil {
		w.version.object, w.version.start = object, start
	}
	w.setObjectTimes(object, start)
	w.SetMetadataUpdate(func() []byte {
		w.setObjectTimes(object, start)
		return encodeMetadata((*objectMetadata)(object))
	})
}

// setObjectTimes is dateObject for the write that w would replace now.
func (w *authorizedWrite) setObjectTimes(object *Object, start time.Time) {
	commitTime := w.getTimestamp()
	object.Modified, object.UploadDuration, object.MayShareDate = commitTime, 0, false
	// An earlier release cannot decode UploadDuration.
	if !start.Before(commitTime) || w.catalog.getClusterVersion() < replica.Version5 {
		return
	}
	seconds := start.Unix()
	if w.GetReplacedWriteTime().Unix() >= seconds {
		seconds = min(max(seconds, w.getReplacedDate().Unix()+1), commitTime.Unix())
	}
	object.Modified = time.Unix(seconds, 0).UTC()
	object.UploadDuration = commitTime.Sub(object.Modified)
	object.MayShareDate = object.UploadDuration > 0 && w.GetForgottenDeleteTime().Unix() >= seconds
}

// getReplacedDate returns the highest Modified that the key has had. If this node lacks the replaced object, it returns the time of
// the replaced version, which is too late for some seconds after a restart, or while one clock is fast.
func (w *authorizedWrite) getReplacedDate() time.Time {
	var local quorum.Value
	versionTime := w.GetReplacedWriteTime()
	if w.catalog.coordinator.ReadLocal(w.writeKeys[0], &local) == nil && local.IsLive() && int64(local.GetWriteVersion().Time) == versionTime.UnixMicro() {
		if _, replaced, err := DecodeObject(&local.Record); err == nil && replaced.MayShareDate {
			return replaced.GetCommitTime()
		} else if err == nil {
			return replaced.Modified
		}
	}
	return versionTime
}
