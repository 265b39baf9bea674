package versioning

import "slices"

const maxAttemptCount = 6

// getPendingEntry returns the pending entry of the committed record under the version at which record is committed.
func (m *model) getPendingEntry(record currentRecord) historyEntry {
	entry := record.pending
	if entry.kind != absentEntry {
		entry.version = record.version
		if m.mutation == stampPendingAtWriteVersion {
			entry.version = record.writeVersion
		}
	}
	return entry
}

// finishPending commits the pending entry of the committed record in the history.
func (o *operation) finishPending(record currentRecord) bool {
	if record.pending.kind == absentEntry {
		return true
	}
	entry := o.getPendingEntry(record)
	if o.mutation == stampPendingAtFinish {
		o.yieldStep()
		entry.version = o.stampVersion()
	}
	return o.commitHistory(entry)
}

// overlayCurrent adds the committed record to entries, which then hold all versions of the key.
func (m *model) overlayCurrent(entries *history, record currentRecord) {
	if m.mutation != readWithoutPending {
		entries.merge(m.getPendingEntry(record))
	}
	if record.id != 0 {
		entries[record.id] = historyEntry{version: record.version, id: record.id, kind: objectEntry, lock: record.lock}
	}
	for _, entry := range entries {
		if entry.derivedMarker != 0 {
			entries[entry.derivedMarker] = historyEntry{id: entry.derivedMarker, kind: markerEntry}
		}
	}
}

// listVersions is ListObjectVersions. It returns nil if it fails.
func (o *operation) listVersions() (*history, currentRecord) {
	snapshot := o.oracle.beginRead()
	var entries *history
	ok := true
	if o.mutation == listHistoryFirst {
		entries, ok = o.queryHistory()
	}
	record, isRead := o.readCommitted()
	if entries == nil {
		entries, ok = o.queryHistory()
	}
	if !ok || !isRead {
		return nil, record
	}
	o.overlayCurrent(entries, record)
	o.oracle.checkListing(snapshot, entries, o.now)
	return entries, record
}

// runWrite runs any request that changes the key, as a conditional write of the current record.
func (o *operation) runWrite() {
	previousBaseVersion := -1
	for range maxAttemptCount {
		ballot := o.stampVersion()
		observed, ok := o.queryCurrent(ballot)
		if !ok {
			continue
		}
		base := observed.base
		isApplied := base.lineage&o.lineageBit != 0
		if !observed.isCommitted && (o.mutation != skipBaseCommit || isApplied) {
			if _, ok := o.repropose(base, ballot); ok && isApplied {
				o.acknowledge(o.findOwnID(base))
				return
			}
			continue
		}
		if isApplied {
			o.acknowledge(o.findOwnID(base))
			return
		}
		// A purge may have removed the lineage. Only a query that starts after base was seen is sure to meet its fence.
		if o.lastSent != 0 && base.version != previousBaseVersion {
			previousBaseVersion = base.version
			continue
		}
		if o.mutation != writeWithoutFinishingPending && !o.finishPending(base) {
			continue
		}
		if o.request.kind == putRequest || o.request.kind == deleteRequest {
			ok = o.createVersion(base, ballot)
		} else {
			ok = o.changeVersion(observed, ballot)
		}
		if ok {
			return
		}
	}
}

// findOwnID returns the ID in this member's lineage entry, which only the send that is an ancestor of base has set.
func (o *operation) findOwnID(base currentRecord) versionID {
	for _, id := range o.sentIDs {
		if base.ancestors.contains(id) {
			return id
		}
	}
	return 0
}

// findHandedOffVersion returns the ID that an earlier member has committed for this request, or zero.
func (o *operation) findHandedOffVersion(base currentRecord) (id versionID, ok bool) {
	if len(o.handoffIDs) == 0 {
		return 0, true
	}
	entries, ok := o.queryHistory()
	o.overlayCurrent(entries, base)
	for _, id := range o.handoffIDs {
		if slices.ContainsFunc(entries[:], func(entry historyEntry) bool { return entry.replacedBy == id }) {
			return id, ok
		}
		if entries[id].isVisible() || entries[id].kind == tombstoneEntry && o.mutation != handOffWithoutTombstones {
			return id, ok
		}
	}
	return 0, ok
}

// createVersion is one attempt of a PUT or DELETE on the committed base. It reports whether the request has ended.
func (o *operation) createVersion(base currentRecord, ballot int) bool {
	id, ok := o.findHandedOffVersion(base)
	if !ok {
		return false
	}
	if id != 0 {
		o.statistics.foundHandoffCount++
		o.acknowledge(id)
		return true
	}
	isDelete := o.request.kind == deleteRequest
	if isDelete && base.id == 0 || len(o.oracle.versions) == maxVersionCount {
		return true
	}
	id = o.oracle.allocateID(o.request)
	record := currentRecord{id: id, ancestors: base.ancestors}
	record.ancestors.add(id)
	archived := historyEntry{version: ballot - 1, id: base.id, kind: objectEntry, lock: base.lock}
	if o.mutation == handOffByReplacingID {
		archived.replacedBy = id
	}
	if isDelete {
		record.id, record.pending = 0, historyEntry{id: id, kind: markerEntry}
		switch o.mutation {
		case deriveMarkers:
			archived.derivedMarker, record.pending = id, historyEntry{}
		case writeMarkerBeforeCommit:
			o.commitHistory(historyEntry{version: ballot - 1, id: id, kind: markerEntry})
		}
	}
	if o.mutation == stampArchiveAtSend {
		o.yieldStep()
		archived.version = o.stampVersion()
	}
	if base.id != 0 && o.mutation != archiveAfterWrite && !o.commitHistory(archived) {
		return false
	}
	// The gateway releases id here, before the send.
	o.sentIDs = append(o.sentIDs, id)
	if !o.sendWrite(record, base, ballot, id) {
		return false
	}
	if base.id != 0 && o.mutation == archiveAfterWrite {
		o.commitHistory(archived)
	}
	return true
}

// sendWrite commits record on top of base, acknowledges the request with id, and then finishes the pending entry.
func (o *operation) sendWrite(record, base currentRecord, ballot int, id versionID) bool {
	record.version, record.writeVersion, record.lineage = ballot, ballot, base.lineage|o.lineageBit
	o.lastSent = ballot
	if o.mutation == finishPendingBeforeCommit && record.pending.kind != markerEntry {
		o.finishPending(record)
	}
	if !o.commitCurrent(record, o.request.kind == putRequest) {
		return false
	}
	o.acknowledge(id)
	o.finishPending(record)
	return true
}

// changeVersion is one attempt to remove a version or to change its lock. It reports whether the request has ended.
func (o *operation) changeVersion(observed observation, ballot int) bool {
	base, request := observed.base, o.request
	entries, ok := o.queryHistory()
	if !ok {
		return false
	}
	isInHistory := entries[request.target].isVisible()
	o.overlayCurrent(entries, base)
	entry := entries[request.target]
	isNoncurrent := entry.id != entries.findNewest().id
	isRemoval := request.kind == deleteVersionRequest || request.kind == expireRequest
	switch {
	case !entry.isVisible():
		if request.kind == deleteVersionRequest {
			o.acknowledge(0)
		}
		return true
	case isRemoval:
		isLocked := entry.lock.hasLegalHold || observed.clock < entry.lock.retainUntil
		isExpirable := isNoncurrent || o.mutation == expireHiddenEntry && isInHistory
		if isLocked && o.mutation != ignoreLocks || request.kind == expireRequest && !isExpirable {
			return o.refuse(base, ballot)
		}
		entry = historyEntry{id: entry.id, kind: tombstoneEntry}
	case entry.kind == markerEntry:
		return true
	case request.kind == retainRequest:
		if request.retainUntil < entry.lock.retainUntil && o.mutation != shortenRetention {
			return o.refuse(base, ballot)
		}
		entry.lock.retainUntil = request.retainUntil
	default:
		entry.lock.hasLegalHold = request.kind == holdRequest
	}
	entry.version = ballot
	if isNoncurrent && o.isHistoryOnlyMutation() {
		if ok = o.commitHistory(entry); ok {
			o.acknowledge(0)
		}
		return ok
	}
	return o.sendChange(entries, entry, base, ballot)
}

// isHistoryOnlyMutation reports whether the mutation makes this request skip its write of the current record.
func (o *operation) isHistoryOnlyMutation() bool {
	switch o.request.kind {
	case deleteVersionRequest:
		return o.mutation == deleteInHistoryOnly
	case expireRequest:
		return o.mutation == expireInHistoryOnly
	default:
		return o.mutation == lockInHistoryOnly
	}
}

// sendChange commits the current record that follows from replacing one of entries by changed.
func (o *operation) sendChange(entries *history, changed historyEntry, base currentRecord, ballot int) bool {
	entries[changed.id] = changed
	record := currentRecord{pending: changed, ancestors: base.ancestors}
	if newest := entries.findNewest(); newest.kind == objectEntry {
		record.id, record.lock = newest.id, newest.lock
	}
	if changed.id == record.id {
		// The next write that replaces this version archives it with its new lock.
		record.pending = historyEntry{}
	}
	isPromotion := record.id != 0 && record.id != base.id
	if isPromotion && o.mutation == promoteWithoutLock {
		record.lock = objectLock{}
	}
	if !o.sendWrite(record, base, ballot, 0) {
		return false
	}
	if isPromotion {
		o.statistics.promotionCount++
		if o.mutation == removePromotedEntry {
			o.commitHistory(historyEntry{version: ballot, id: record.id, kind: tombstoneEntry})
		}
	}
	return true
}

// refuse answers that the request has no effect, once none of its sends can win. It reports whether it has answered.
func (o *operation) refuse(base currentRecord, ballot int) bool {
	if base.version < o.lastSent && o.mutation != refuseWithoutReproposal {
		if _, ok := o.repropose(base, ballot); !ok {
			return false
		}
	}
	o.logStep("is refused on version %d", base.version)
	o.oracle.refusedOperations |= o.lineageBit
	return true
}

func (o *operation) acknowledge(id versionID) {
	o.logStep("is acknowledged with ID %d", id)
	o.isAcknowledged = true
	o.statistics.acknowledgedCounts[o.request.kind]++
	o.oracle.recordAcknowledgment(o.request, id, o.now)
}
