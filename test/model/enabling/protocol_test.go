package enabling

import (
	"maps"
	"slices"
)

// mutation removes one rule from the protocol.
type mutation string

const (
	noMutation           mutation = ""
	enableInOneCommit    mutation = "enableInOneCommit"
	restampWithoutBucket mutation = "restampWithoutBucket"
	stampBelowStart      mutation = "stampBelowStart"
	archiveNullInPlace   mutation = "archiveNullInPlace"
)

type bucketState int

const (
	versioningOff bucketState = iota
	versioningStarted
	versioningOn
)

const (
	nullID      = 0
	maxAttempts = 4
)

// entry is the key's current record, or one version in its history.
type entry struct {
	version, id int
	// A versioned tombstone stands for its pending marker.
	isTombstone, isVersioned bool
}

type bucket struct {
	state   bucketState
	version int
}

type replica struct {
	clock, promise int
	bucket         bucket
	current        entry
	isVote         bool
	history        map[int]entry
}

// operation is one request on a member of its own, whose clock is arbitrary.
type operation struct {
	*model
	index, clock int
	yield        func(struct{}) bool
}

// view merges the replies of a majority.
type view struct {
	bucket                         bucket
	current                        entry
	isBucketCommitted, isCommitted bool
	// isBallotHighest means that no reply has a promise or a record at or above the ballot.
	isBallotHighest bool
}

// stamp returns a version that no other operation has.
func (o *operation) stamp() int {
	o.clock = (o.clock/maxOperations+1)*maxOperations + o.index
	return o.clock
}

// query reads a majority. A ballot other than 0 is proposed, and with isPrepare also promised.
func (o *operation) query(ballot int, isPrepare bool) view {
	var replies []replica
	o.callMajority(false, func(r *replica) {
		replies = append(replies, *r)
		if r.clock = max(r.clock, ballot); isPrepare {
			r.promise = max(r.promise, ballot)
		}
	})
	v := view{bucket: replies[0].bucket, current: replies[0].current, isBucketCommitted: true, isBallotHighest: true, isCommitted: true}
	for _, reply := range replies {
		o.clock = max(o.clock, reply.clock)
		v.isBucketCommitted = v.isBucketCommitted && reply.bucket == v.bucket
		v.isCommitted = v.isCommitted && reply.current == v.current && reply.isVote
		v.isBallotHighest = v.isBallotHighest && max(reply.promise, reply.current.version) < ballot
		if reply.bucket.version > v.bucket.version {
			v.bucket = reply.bucket
		}
		if reply.current.version > v.current.version {
			v.current = reply.current
		}
	}
	return v
}

// send reports whether a majority has voted. A replica stores a write below its promise too, but without a vote.
func (o *operation) send(write entry) bool {
	isCommitted := true
	o.callMajority(true, func(r *replica) {
		isVote := write.version >= r.promise
		if r.clock = max(r.clock, write.version); write.version > r.current.version {
			r.current, r.isVote = write, isVote
		} else if write.isVersioned {
			isVote = false
		}
		isCommitted = isCommitted && isVote
	})
	return isCommitted
}

func (o *operation) storeBucket(next bucket) {
	o.callMajority(true, func(r *replica) {
		if next.state > r.bucket.state || next.state == r.bucket.state && next.version > r.bucket.version {
			r.bucket = next
		}
	})
}

// enableVersioning returns the committed record with versioningOn. Any writer finishes what another has started.
func (o *operation) enableVersioning() bucket {
	for {
		switch v := o.query(0, false); {
		case !v.isBucketCommitted:
			o.storeBucket(v.bucket)
		case v.bucket.state == versioningOn:
			return v.bucket
		case o.mutation == enableInOneCommit:
			o.storeBucket(bucket{versioningOn, o.stampAbove(v.bucket.version)})
		default:
			o.storeBucket(bucket{v.bucket.state + 1, o.stampAbove(v.bucket.version)})
		}
	}
}

func (o *operation) stampAbove(version int) int {
	o.clock = max(o.clock, version)
	return o.stamp()
}

// write is a PUT or a DELETE.
func (o *operation) write(isTombstone bool) {
	for attempt := range maxAttempts {
		version := o.stamp()
		v := o.query(version, false)
		switch isChecked := attempt == 0 || o.mutation != restampWithoutBucket; {
		case v.bucket.state != versioningOff && attempt == 0:
			o.writeVersion(isTombstone)
			return
		case v.bucket.state != versioningOff && isChecked:
			return
		case v.isBallotHighest:
			o.hasUnversionedDelete = o.hasUnversionedDelete || isTombstone
			if o.send(entry{version: version, isTombstone: isTombstone}) {
				return
			}
		}
	}
}

// writeVersion has the steps 1 to 4 of the journal entry.
func (o *operation) writeVersion(isTombstone bool) {
	start := o.enableVersioning().version
	// Its member may have learned the bucket's record from another.
	o.clock = o.drawClock()
	if o.mutation != stampBelowStart {
		o.clock = max(o.clock, start)
	}
	for range maxAttempts {
		ballot := o.stamp()
		v := o.query(ballot, true)
		base := v.current
		isReplaceable := !base.isVersioned && !base.isTombstone && base.version < start && o.mutation != archiveNullInPlace
		switch {
		case !v.isBallotHighest:
		case !v.isCommitted || isReplaceable:
			base.version = ballot
			o.send(base)
		case isTombstone && base.isTombstone:
			return
		default:
			if base.isVersioned || !base.isTombstone {
				o.archive(base, ballot)
			}
			if o.send(entry{version: ballot, id: ballot, isTombstone: isTombstone, isVersioned: true}) {
				o.acknowledgedIDs = append(o.acknowledgedIDs, ballot)
				return
			}
		}
	}
}

func (o *operation) archive(base entry, ballot int) {
	base.version = ballot
	o.callMajority(true, func(r *replica) {
		if r.history[base.id].version < ballot {
			r.history[base.id] = base
		}
	})
}

// findViolation checks the state that anti-entropy arrives at.
func (m *model) findViolation() violation {
	var current entry
	versions := map[int]entry{}
	for _, r := range m.replicas {
		if r.current.version > current.version {
			current = r.current
		}
		maps.Copy(versions, r.history)
	}
	if current.isVersioned || !current.isTombstone {
		versions[current.id] = current
	}
	_, hasNullVersion := versions[nullID]
	ids := slices.Sorted(maps.Keys(versions))
	switch {
	case slices.ContainsFunc(m.acknowledgedIDs, func(id int) bool { return !slices.Contains(ids, id) }):
		return versionLost
	case !hasNullVersion && !m.hasUnversionedDelete:
		return nullVersionLost
	case len(ids) > 0 && (ids[len(ids)-1] != current.id || current.isTombstone && !current.isVersioned):
		return newestNotCurrent
	}
	return ""
}
