package history

import (
	"net/http"
	"slices"
)

// The values of Operation.Lock. A retention outlasts every wrong clock.
const (
	LockHoldOn    = "ON"
	LockHoldOff   = "OFF"
	LockRetention = "COMPLIANCE"
	// RetainUntil is the end of each LockRetention.
	RetainUntil = "2200-01-01T00:00:00Z"
)

// isLockAnswer reports whether operation has a status that only the lock or the absence of its version explains.
func isLockAnswer(operation *Operation) bool {
	return operation.Kind == KindDeleteVersion && operation.Status == http.StatusForbidden ||
		operation.Kind == KindLock && (operation.Code == CodeNoSuchVersion || operation.Status == http.StatusMethodNotAllowed)
}

// checkLocks requires that each version outlasts its acknowledged locks, and that a lock explains each refused removal.
func (v *versionChecker) checkLocks(key *versionedKey) {
	for _, operation := range key.lockOperations {
		findOthers := func(lock string) []*Operation {
			return slices.DeleteFunc(slices.Clone(key.lockOperations), func(other *Operation) bool {
				return other.VersionID != operation.VersionID || other.Lock != lock || other.isRefused()
			})
		}
		switch {
		case operation.Kind == KindDeleteVersion:
			isEarlier := func(lock *Operation) bool { return lock.Start < operation.End }
			if !slices.ContainsFunc(append(findOthers(LockHoldOn), findOthers(LockRetention)...), isEarlier) {
				v.addViolation(RuleLock, "no lock explains the refusal: %s", operation)
			}
		case operation.IsSuccess() && operation.Lock != LockHoldOff:
			earliestRelease := never
			for _, release := range findOthers(LockHoldOff) {
				if operation.Lock == LockHoldOn && release.End > operation.Start {
					earliestRelease = min(earliestRelease, release.Start)
				}
			}
			if version := key.getVersion(operation.VersionID); version.removed < earliestRelease {
				v.addViolation(RuleLock, "the version was gone at %v, although it had a lock: %s", version.removed, operation)
			}
		}
	}
}
