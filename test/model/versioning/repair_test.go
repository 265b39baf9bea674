package versioning

// purgeOnAll advances the epoch, and then makes each replica call drop and refuse the earlier epochs.
func (o *operation) purgeOnAll(drop func(*replica)) {
	o.yieldStep()
	o.clusterEpoch++
	epoch := o.clusterEpoch
	o.logStep("purges at epoch %d", epoch)
	o.deliver(o.replicas, func(r *replica) bool {
		r.minEpoch = max(r.minEpoch, epoch)
		drop(r)
		return true
	})
}

// purgeCurrent collects the tombstone in the object key space.
func (o *operation) purgeCurrent() {
	record, ok := o.readCommitted()
	if !ok || record.id != 0 || record.version == 0 || !o.deliver(o.replicas, o.newCurrentMessage(record, false)) {
		return
	}
	if o.mutation != purgeWithoutFinishingPending && !o.finishPending(record) {
		return
	}
	o.statistics.currentPurgeCount++
	o.purgeOnAll(func(r *replica) {
		if r.current.version == record.version {
			r.current = currentRecord{}
		}
	})
}

// purgeHistory collects the history tombstones of one replica.
func (o *operation) purgeHistory() {
	var tombstones []historyEntry
	for _, entry := range &o.chooseMajority()[0].history {
		if entry.kind == tombstoneEntry {
			tombstones = append(tombstones, entry)
		}
	}
	if len(tombstones) == 0 {
		return
	}
	for _, entry := range tombstones {
		if !o.deliver(o.replicas, o.newHistoryMessage(entry)) {
			return
		}
	}
	o.statistics.historyPurgeCount++
	o.purgeOnAll(func(r *replica) {
		for _, entry := range tombstones {
			if r.history[entry.id] == entry {
				r.history[entry.id] = historyEntry{}
			}
		}
	})
}

// pullRecords is anti-entropy between two replicas. It copies the history first, so that the bodies are shared.
func (o *operation) pullRecords() {
	pair := o.chooseMajority()
	source, target := pair[0], pair[1]
	for id := range o.oracle.versions {
		if entry := source.history[id]; entry.version > target.history[id].version {
			o.deliver(pair[1:2], o.newHistoryMessage(entry))
		}
	}
	record := source.current
	if record.version == 0 {
		return
	}
	if replaced := target.current; o.mutation == archiveLocallyOnPull && replaced.id != 0 && replaced.version < record.version {
		target.applyHistory(historyEntry{version: replaced.version, id: replaced.id, kind: objectEntry, lock: replaced.lock}, true)
	}
	o.deliver(pair[1:2], o.newCurrentMessage(record, false))
}
