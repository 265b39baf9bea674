package versioning

import "slices"

// message is a request to one replica. It reports whether the replica voted or answered.
type message func(*replica) bool

// chooseMajority returns a random majority of the replicas that are not lost.
func (m *model) chooseMajority() []*replica {
	available := slices.DeleteFunc(slices.Clone(m.replicas), func(r *replica) bool { return r.isLost })
	m.random.Shuffle(len(available), func(i, j int) { available[i], available[j] = available[j], available[i] })
	return available[:m.majority]
}

func (o *operation) isFenced(r *replica) bool { return o.epoch < r.minEpoch }

// deliver sends request to each of targets, one in each step, and reports whether all of them accepted it.
func (o *operation) deliver(targets []*replica, request message) bool {
	isAccepted := true
	for _, r := range targets {
		o.yieldStep()
		isAccepted = !r.isLost && request(r) && isAccepted
	}
	return isAccepted
}

// broadcast delivers request to a majority. Any replica can also receive it at any later time.
func (o *operation) broadcast(request message) bool {
	o.lateMessages = append(o.lateMessages, request)
	isAccepted := o.deliver(o.chooseMajority(), request)
	if o.random.IntN(1000) < o.spreadRate {
		for _, r := range o.replicas {
			if !r.isLost {
				request(r)
			}
		}
	}
	return isAccepted
}

// observation is the result of a query of the object key space.
type observation struct {
	base        currentRecord
	isCommitted bool
	// clock is the time against which a retention is checked.
	clock int
}

// queryCurrent reads the highest record of a majority. It prepares ballot unless that is zero.
func (o *operation) queryCurrent(ballot int) (result observation, ok bool) {
	replyCount := 0
	ok = o.deliver(o.chooseMajority(), func(r *replica) bool {
		if o.isFenced(r) {
			return false
		}
		r.promised = max(r.promised, ballot)
		isVote, clock := r.isVote || r.current.version == 0, o.now+r.clockOffset
		if replyCount++; replyCount == 1 {
			result = observation{r.current, isVote, clock}
			return true
		}
		result.isCommitted = result.isCommitted && isVote && r.current.version == result.base.version
		if r.current.version > result.base.version {
			result.base = r.current
		}
		if o.mutation != trustOneClock {
			result.clock = min(result.clock, clock)
		}
		return true
	})
	return result, ok && (ballot == 0 || ballot > result.base.version)
}

// queryHistory merges the histories of a majority, with their tombstones.
func (o *operation) queryHistory() (merged *history, ok bool) {
	merged = new(history)
	ok = o.deliver(o.chooseMajority(), func(r *replica) bool {
		for _, entry := range r.history[:len(o.oracle.versions)] {
			merged.merge(entry)
		}
		return !o.isFenced(r) || o.mutation == skipFenceOfHistoryRead
	})
	return merged, ok
}

// isBodyAvailable reports whether a replica that is not lost holds the body of id.
func (m *model) isBodyAvailable(id versionID) bool {
	return slices.ContainsFunc(m.replicas, func(r *replica) bool { return !r.isLost && r.holdsBody(id) })
}

// newCurrentMessage returns the message that stores record. The coordinator has its content if that was available.
func (o *operation) newCurrentMessage(record currentRecord, hasContent bool) message {
	hasContent = hasContent || record.id == 0 || o.isBodyAvailable(record.id)
	return func(r *replica) bool {
		if o.isFenced(r) || !hasContent && !r.holdsBody(record.id) || !r.applyCurrent(record) {
			return false
		}
		o.oracle.recordVote(record, r.index, o.majority)
		return true
	}
}

// newHistoryMessage returns the message that stores entry. A replica shares the body, or else needs the content.
func (o *operation) newHistoryMessage(entry historyEntry) message {
	bodyID := entry.getBodyID()
	hasContent := bodyID == 0 || o.mutation != voteWithoutBody && o.isBodyAvailable(bodyID)
	return func(r *replica) bool {
		hasBody := hasContent || r.holdsBody(bodyID)
		if o.isFenced(r) && o.mutation != skipFenceOfHistoryWrite || !hasBody && o.mutation != voteWithoutBody {
			return false
		}
		r.applyHistory(entry, hasBody)
		return true
	}
}

func (o *operation) commitCurrent(record currentRecord, hasContent bool) bool {
	o.logStep("sends %+v", record)
	return o.broadcast(o.newCurrentMessage(record, hasContent))
}

func (o *operation) commitHistory(entry historyEntry) bool {
	o.logStep("sends the history entry %+v", entry)
	return o.broadcast(o.newHistoryMessage(entry))
}

func (o *operation) repropose(record currentRecord, ballot int) (currentRecord, bool) {
	record.version = ballot
	return record, o.commitCurrent(record, false)
}

// readCommitted is a quorum read of the current record.
func (o *operation) readCommitted() (currentRecord, bool) {
	if observed, ok := o.queryCurrent(0); ok && observed.isCommitted {
		return observed.base, true
	}
	ballot := o.stampVersion()
	observed, ok := o.queryCurrent(ballot)
	if !ok {
		return currentRecord{}, false
	}
	return o.repropose(observed.base, ballot)
}
