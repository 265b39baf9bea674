package history

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// PlantedError is a kind of wrong answer that can be added to a correct history, to show that Check would report it there.
type PlantedError struct {
	Name string
	// Rule is the rule that must report the error.
	Rule Rule
	// NeedsVersions means that only the history of a versioned workload has a suitable operation.
	NeedsVersions bool
	// apply changes a copy of an operation, or returns another one to add. It reports whether the operation was suitable.
	apply func(operation *Operation, index *plantIndex) (added *Operation, isApplied bool)
}

// plantIndex has what a history shows about its keys and versions.
type plantIndex struct {
	bucket string
	// writeCounts counts the requests that may have changed a key, or removed or locked a version.
	writeCounts map[versionName]int
	// isAcknowledged has the keys with an acknowledged write.
	isAcknowledged map[versionName]bool
	lastWriteID    uint64
}

// versionName names a key if versionID is empty.
type versionName struct {
	objectName
	versionID string
}

func (i *plantIndex) getWriteCount(operation *Operation, versionID string) int {
	return i.writeCounts[versionName{objectName{operation.Bucket, operation.Key}, versionID}]
}

// isOnlyWrite reports whether operation is an acknowledged PUT of a key that nothing else has changed. The final reads see it.
func (i *plantIndex) isOnlyWrite(operation *Operation) bool {
	return operation.Kind == KindPut && operation.IsSuccess() && operation.Bucket == i.bucket && i.getWriteCount(operation, "") == 1
}

// isLastingVersion reports whether operation is an acknowledged PUT of a version that nothing has removed or locked.
func (i *plantIndex) isLastingVersion(operation *Operation) bool {
	return operation.Kind == KindPut && operation.IsSuccess() && operation.Bucket == getVersionsBucket(i.bucket) &&
		i.getWriteCount(operation, operation.VersionID) == 0
}

// newSuccessor returns an acknowledged request for the same key that immediately follows operation.
func (i *plantIndex) newSuccessor(operation *Operation, kind Kind, versionID string) *Operation {
	successor := &Operation{
		Kind: kind, Bucket: operation.Bucket, Key: operation.Key, VersionID: versionID,
		Start: operation.End + time.Nanosecond, End: operation.End + 2*time.Nanosecond, Status: http.StatusOK,
	}
	if kind == KindPut {
		successor.Value = Value{i.lastWriteID + 1, computeETag(generateBody(i.lastWriteID+1, minBodySize)), minBodySize}
		successor.ResponseETag = successor.Value.ETag
	}
	return successor
}

// PlantedErrors suit a history that ends with ReadAll. An added write is what the clients record if the cluster acknowledges it and then loses it.
var PlantedErrors = []PlantedError{
	{"a new object is lost", RuleLostWrite, false, func(o *Operation, i *plantIndex) (*Operation, bool) {
		added := i.newSuccessor(o, KindPut, "")
		added.Key += "-lost"
		return added, i.isOnlyWrite(o)
	}},
	{"an overwrite is lost", RuleStaleRead, false, func(o *Operation, i *plantIndex) (*Operation, bool) {
		return i.newSuccessor(o, KindPut, ""), i.isOnlyWrite(o)
	}},
	{"a delete is lost", RuleResurrection, false, func(o *Operation, i *plantIndex) (*Operation, bool) {
		return i.newSuccessor(o, KindDelete, ""), i.isOnlyWrite(o)
	}},
	{"a refused write takes effect", RuleRefusedWrite, false, func(o *Operation, i *plantIndex) (*Operation, bool) {
		isSuitable := i.isOnlyWrite(o)
		o.Status, o.Code = http.StatusBadRequest, "RequestTimeout"
		return nil, isSuitable
	}},
	{"a failed write overrides a later delete", RuleLateWrite, false, func(o *Operation, i *plantIndex) (*Operation, bool) {
		isSuitable := i.isOnlyWrite(o)
		o.Status = http.StatusServiceUnavailable
		return i.newSuccessor(o, KindDelete, ""), isSuitable
	}},
	{"one node lacks an object at the end", RuleConvergence, false, func(o *Operation, _ *plantIndex) (*Operation, bool) {
		isSuitable := o.Kind == KindGet && o.Final && o.IsSuccess()
		o.Status, o.Code, o.Value, o.VersionID = http.StatusNotFound, CodeNoSuchKey, Value{}, ""
		return nil, isSuitable
	}},
	{"a listing omits an object", RuleLostWrite, false, func(o *Operation, i *plantIndex) (*Operation, bool) {
		if o.Kind != KindList || o.isStale() || !o.Final || o.Bucket != i.bucket || len(o.Page.Entries) < 2 {
			return nil, false
		}
		position := slices.IndexFunc(o.Page.Entries[:len(o.Page.Entries)-1], func(entry Entry) bool {
			name := versionName{objectName: objectName{o.Bucket, entry.Key}}
			return i.writeCounts[name] == 1 && i.isAcknowledged[name]
		})
		if position < 0 {
			return nil, false
		}
		o.Page = new(*o.Page)
		o.Page.Entries = slices.Delete(slices.Clone(o.Page.Entries), position, position+1)
		return nil, true
	}},
	{"a body has a wrong byte", RuleContent, false, func(o *Operation, i *plantIndex) (*Operation, bool) {
		o.BodyHash++
		return nil, o.Kind == KindGet && o.IsSuccess() && o.Bucket == i.bucket
	}},
	{"a version has a wrong byte", RuleContent, true, func(o *Operation, _ *plantIndex) (*Operation, bool) {
		o.BodyHash++
		return nil, o.Kind == KindGetVersion && o.IsSuccess() && o.VersionID != nullVersionID
	}},
	{"a version is lost", RuleLostVersion, true, func(o *Operation, i *plantIndex) (*Operation, bool) {
		return i.newSuccessor(o, KindPut, o.VersionID+"-lost"), i.isLastingVersion(o)
	}},
	{"the removal of a version is lost", RuleReturnedVersion, true, func(o *Operation, i *plantIndex) (*Operation, bool) {
		return i.newSuccessor(o, KindDeleteVersion, o.VersionID), i.isLastingVersion(o)
	}},
	{"a lock is lost", RuleLock, true, func(o *Operation, i *plantIndex) (*Operation, bool) {
		lock := i.newSuccessor(o, KindLock, o.VersionID)
		lock.Lock, lock.Start, lock.End = LockRetention, o.Start-2*time.Nanosecond, o.Start-time.Nanosecond
		return lock, o.Kind == KindDeleteVersion && o.IsSuccess()
	}},
}

// Plant returns a copy of h with the error at a random operation, or nil if no operation is suitable.
func (e PlantedError) Plant(h *History, random *rand.Rand) *History {
	index := &plantIndex{bucket: h.Bucket, writeCounts: map[versionName]int{}, isAcknowledged: map[versionName]bool{}}
	for _, operation := range h.Operations {
		index.lastWriteID = max(index.lastWriteID, operation.Value.WriteID)
		if name := (objectName{operation.Bucket, operation.Key}); operation.isObjectWrite() {
			index.writeCounts[versionName{objectName: name}]++
			if operation.IsSuccess() {
				index.isAcknowledged[versionName{objectName: name}] = true
			}
		} else if operation.Kind == KindDeleteVersion || operation.Kind == KindLock {
			index.writeCounts[versionName{name, operation.VersionID}]++
		}
	}
	for _, position := range random.Perm(len(h.Operations)) {
		operation := h.Operations[position]
		if added, isApplied := e.apply(&operation, index); isApplied {
			planted := &History{h.Header, slices.Clone(h.Operations)}
			if planted.Operations[position] = operation; added != nil {
				planted.Operations = append(planted.Operations, *added)
			}
			return planted
		}
	}
	return nil
}

// HasViolation reports whether the history has broken rule.
func (r *Report) HasViolation(rule Rule) bool {
	return slices.ContainsFunc(r.Violations, func(violation Violation) bool { return violation.Rule == rule })
}

// IsVersioned reports whether the workload has enabled versioning.
func (h *History) IsVersioned() bool {
	return slices.ContainsFunc(h.Operations, func(operation Operation) bool { return operation.Kind == KindEnableVersioning })
}
