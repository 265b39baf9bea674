package versioning

import (
	"fmt"
	"slices"
)

// violationKind names the promise that a run has broken.
type violationKind string

const (
	versionLost          violationKind = "an acknowledged version is lost"
	bodyLost             violationKind = "a listed version has no body"
	failedWriteVisible   violationKind = "a failed write is visible"
	deletedVersionListed violationKind = "a deleted version has returned"
	lockedVersionRemoved violationKind = "a locked version is removed"
	duplicateVersion     violationKind = "one request made two versions"
	refusedWriteApplied  violationKind = "a refused request took effect"
	wrongCurrentVersion  violationKind = "the current record is not the newest version"
	keyUnavailable       violationKind = "an uncontended request failed"
)

type violation struct {
	kind violationKind
	id   versionID
}

func (v violation) String() string { return fmt.Sprintf("%s (version ID %d)", v.kind, v.id) }

// versionState is what the clients have requested and were told about one version ID.
type versionState struct {
	creator *request
	// lock is the strongest acknowledged lock.
	lock                                             objectLock
	isDeleteStarted, isExpiryStarted, isHoldReleased bool
}

func (s versionState) isLocked(now int) bool {
	return now < s.lock.retainUntil || s.lock.hasLegalHold && !s.isHoldReleased
}

// readSnapshot holds the IDs whose creation, and whose removal, a client had seen.
type readSnapshot struct{ created, removed idSet }

// oracle checks the promises against the clients' requests and responses. Of the protocol it sees only the votes,
// which tell a write that failed from one whose response was lost.
type oracle struct {
	readSnapshot
	// versions is indexed by version ID.
	versions  []versionState
	voters    map[int]idSet
	committed idSet
	// These have the lineage bits of operations.
	committedOperations, refusedOperations uint64
	violations                             []violation
}

func (c *oracle) reportViolation(kind violationKind, id versionID) {
	c.violations = append(c.violations, violation{kind, id})
}

func (c *oracle) allocateID(creator *request) versionID {
	c.versions = append(c.versions, versionState{creator: creator})
	return versionID(len(c.versions) - 1)
}

func (c *oracle) recordVote(record currentRecord, replicaIndex, majority int) {
	c.voters[record.version] |= 1 << replicaIndex
	if c.voters[record.version].getSize() >= majority {
		c.committed |= record.ancestors
		c.committedOperations |= record.lineage
	}
}

func (c *oracle) recordStart(request *request) {
	state := &c.versions[request.target]
	state.isDeleteStarted = state.isDeleteStarted || request.kind == deleteVersionRequest
	state.isExpiryStarted = state.isExpiryStarted || request.kind == expireRequest
	state.isHoldReleased = state.isHoldReleased || request.kind == releaseHoldRequest
}

func (c *oracle) recordAcknowledgment(request *request, id versionID, now int) {
	state := &c.versions[request.target]
	switch request.kind {
	case putRequest, deleteRequest:
		c.recordCreation(id)
		return
	case deleteVersionRequest, expireRequest:
		c.removed.add(request.target)
	case retainRequest:
		state.lock.retainUntil = max(state.lock.retainUntil, request.retainUntil)
	case holdRequest:
		state.lock.hasLegalHold = true
	}
	if c.removed.contains(request.target) {
		c.checkRemoval(request.target, now)
	}
}

// recordCreation notes that a client has seen id, in a response to its write or in a listing.
func (c *oracle) recordCreation(id versionID) {
	if !c.committed.contains(id) {
		c.reportViolation(failedWriteVisible, id)
	}
	c.created.add(id)
}

// checkRemoval reports a violation unless the version id may be absent at time now.
func (c *oracle) checkRemoval(id versionID, now int) {
	state := c.versions[id]
	hasSuccessor := c.committed>>id > 1
	switch {
	case !state.isDeleteStarted && (!state.isExpiryStarted || !hasSuccessor):
		c.reportViolation(versionLost, id)
	case state.isLocked(now):
		c.reportViolation(lockedVersionRemoved, id)
	}
}

func (c *oracle) beginRead() readSnapshot { return c.readSnapshot }

// checkListing checks the result of a listing that began at snapshot and ends at time now.
func (c *oracle) checkListing(snapshot readSnapshot, entries *history, now int) {
	for index := range c.versions {
		switch id := versionID(index); {
		case entries[id].isVisible() && snapshot.removed.contains(id):
			c.reportViolation(deletedVersionListed, id)
		case entries[id].isVisible():
			c.recordCreation(id)
		case snapshot.created.contains(id):
			c.checkRemoval(id, now)
			c.removed.add(id)
		}
	}
}

func (c *oracle) checkRefusals() {
	if c.committedOperations&c.refusedOperations != 0 {
		c.reportViolation(refusedWriteApplied, 0)
	}
}

// checkDuplicates reports each request that has committed more than one version.
func (c *oracle) checkDuplicates() {
	var creators []*request
	for index, state := range c.versions {
		if id := versionID(index); c.committed.contains(id) {
			if slices.Contains(creators, state.creator) {
				c.reportViolation(duplicateVersion, id)
			}
			creators = append(creators, state.creator)
		}
	}
}
