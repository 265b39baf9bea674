package history

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// This file checks the versions of each key. It assumes that an ID sorts above those of all older versions, and reports
// any order that contradicts that.

const (
	nullVersionID = "null"
)

// keyVersion is what the history shows about one version.
type keyVersion struct {
	ListedVersion
	// creator is nil unless a response has named the version, or only one write can have created it.
	creator *Operation
	// The version exists from seen on, unless a removal has started. It is gone from removed on.
	seen, removalStart, removed time.Duration
}

// isPresent reports whether the version exists throughout read.
func (v *keyVersion) isPresent(read *Operation) bool {
	return v.seen < read.Start && read.End < v.removalStart
}

// versionedKey has the versions of one key, and the requests that are about them.
type versionedKey struct {
	objectName
	versions map[string]*keyVersion
	writes   []*Operation
	// lockOperations has the changes of locks, and the removals that a lock has refused.
	lockOperations []*Operation
	// reads has the answered quorum reads and listings that cover the key, with what each has shown of it.
	reads []versionRead
}

type versionRead struct {
	*Operation
	shown []ListedVersion
}

// compareIDs orders IDs from the oldest to the newest.
func compareIDs(a, b string) int {
	return strings.Compare(strings.TrimPrefix(a, nullVersionID), strings.TrimPrefix(b, nullVersionID))
}

// versionChecker checks the buckets in which versioning was requested.
type versionChecker struct {
	*checker
	keys map[objectName]*versionedKey
	// enabled has when the first request to enable versioning was acknowledged, or never.
	enabled map[string]time.Duration
}

func (c *checker) checkVersions(operations []Operation) {
	v := &versionChecker{checker: c, keys: map[objectName]*versionedKey{}, enabled: map[string]time.Duration{}}
	for _, operation := range operations {
		if operation.Kind == KindEnableVersioning {
			if v.enabled[operation.Bucket] = cmp.Or(v.enabled[operation.Bucket], never); operation.IsSuccess() {
				v.enabled[operation.Bucket] = min(v.enabled[operation.Bucket], operation.End)
			}
		}
	}
	var listings []*Operation
	for index := range operations {
		if operation := &operations[index]; v.enabled[operation.Bucket] != 0 {
			if v.addOperation(operation); operation.Kind == KindListVersions && operation.IsSuccess() {
				listings = append(listings, operation)
			}
		}
	}
	keys := slices.SortedFunc(maps.Values(v.keys), func(a, b *versionedKey) int {
		return cmp.Or(strings.Compare(a.bucket, b.bucket), strings.Compare(a.key, b.key))
	})
	for _, listing := range listings {
		v.addListing(listing, keys)
	}
	for _, key := range keys {
		key.addSightings()
		v.checkOrigins(key)
		v.checkOrder(key)
		v.checkReads(key)
		v.checkLocks(key)
	}
}

func (k *versionedKey) getVersion(id string) *keyVersion {
	if k.versions[id] == nil {
		k.versions[id] = &keyVersion{ListedVersion: ListedVersion{VersionID: id}, seen: never, removalStart: never, removed: never}
	}
	return k.versions[id]
}

func (v *versionChecker) getKey(bucket, key string) *versionedKey {
	name := objectName{bucket, key}
	if v.keys[name] == nil {
		v.keys[name] = &versionedKey{objectName: name, versions: map[string]*keyVersion{}}
	}
	return v.keys[name]
}

func (v *versionChecker) addOperation(operation *Operation) {
	if operation.isVersionRequest() || operation.Bucket != v.Bucket { // checkOperation has not seen it.
		v.report.Counts[fmt.Sprintf("%s, versioned: %d", operation.Kind, operation.Status)]++
		isAboutVersion := operation.Kind == KindGetVersion && (operation.Code == CodeNoSuchVersion || operation.Status == http.StatusMethodNotAllowed)
		if !isAboutVersion && !isLockAnswer(operation) && !v.isStatusAllowed(operation) &&
			(operation.Kind != KindEnableVersioning || operation.Status != http.StatusConflict) {
			v.addViolation(RuleStatus, "%s", operation)
		}
		v.checkOutages(operation)
	}
	for _, listed := range operation.Versions {
		v.getKey(operation.Bucket, listed.Key)
	}
	switch {
	case operation.isObjectWrite() && !operation.isRefused():
		key := v.getKey(operation.Bucket, operation.Key)
		key.writes = append(key.writes, operation)
		if _, isKnown := v.contents[operation.Value.ETag]; !isKnown && operation.Kind == KindPut {
			v.contents[operation.Value.ETag] = operation.Value
		}
		v.addAcknowledgment(key, operation)
	case operation.Kind == KindLock || isLockAnswer(operation):
		key := v.getKey(operation.Bucket, operation.Key)
		key.lockOperations = append(key.lockOperations, operation)
	case operation.Kind == KindDeleteVersion && !operation.isRefused():
		version := v.getKey(operation.Bucket, operation.Key).getVersion(operation.VersionID)
		if version.removalStart = min(version.removalStart, operation.Start); operation.IsSuccess() {
			version.removed = min(version.removed, operation.End)
		}
	case operation.isStale():
	case operation.Kind == KindGetVersion && operation.Status == http.StatusMethodNotAllowed,
		(operation.Kind == KindGetVersion || operation.Kind == KindGet || operation.Kind == KindHead) && operation.isAnswer():
		read := versionRead{Operation: operation}
		if operation.VersionID != "" && operation.Code != CodeNoSuchVersion {
			entry := Entry{operation.Key, operation.Value.ETag, operation.Value.Size}
			read.shown = []ListedVersion{{Entry: entry, VersionID: operation.VersionID, IsMarker: !operation.IsSuccess()}}
		}
		key := v.getKey(operation.Bucket, operation.Key)
		key.reads = append(key.reads, read)
	}
}

func (v *versionChecker) addAcknowledgment(key *versionedKey, write *Operation) {
	switch {
	case !write.IsSuccess():
	case write.VersionID != "" && write.VersionID != nullVersionID:
		version := key.getVersion(write.VersionID)
		if version.creator != nil && (write.Kind != KindComplete || version.creator.Upload.ID != write.Upload.ID) {
			v.addViolation(RuleUnexplainedVersion, "two writes have one version ID: %s and %s", version.creator, write)
		}
		if version.creator == nil || write.Start < version.creator.Start {
			version.creator = write
		}
		version.ETag, version.IsMarker, version.seen = write.ResponseETag, write.Kind == KindDelete, min(version.seen, write.End)
	case write.Kind != KindDelete && write.Kind != KindComplete && write.Start > v.enabled[write.Bucket]:
		v.addViolation(RuleLostVersion, "a write in a versioned bucket has no version ID: %s", write)
	}
}

// addListing adds a read to each of keys, which are sorted, that listing covers.
func (v *versionChecker) addListing(listing *Operation, keys []*versionedKey) {
	if !slices.IsSortedFunc(listing.Versions, func(a, b ListedVersion) int { return strings.Compare(a.Key, b.Key) }) {
		v.addViolation(RuleVersionOrder, "the keys do not ascend: %s", listing)
	}
	shown := map[string][]ListedVersion{}
	for _, listed := range listing.Versions {
		shown[listed.Key] = append(shown[listed.Key], listed)
	}
	for _, key := range keys {
		if key.bucket == listing.Bucket && strings.HasPrefix(key.key, listing.Key) {
			key.reads = append(key.reads, versionRead{listing, shown[key.key]})
		}
	}
}

// addSightings notes the versions that the reads have shown, and then those that they have shown to be removed.
func (k *versionedKey) addSightings() {
	for _, read := range k.reads {
		for position, listed := range read.shown {
			// A write that began before versioning can still replace a null version that is current.
			if listed.VersionID == nullVersionID && position == 0 {
				continue
			}
			version := k.getVersion(listed.VersionID)
			if version.seen == never {
				version.ListedVersion = listed
			}
			version.seen = min(version.seen, read.End)
		}
	}
	for _, read := range k.reads {
		for _, version := range k.findAbsent(read) {
			if version.seen < read.Start {
				version.removed = min(version.removed, read.End)
			}
		}
	}
}

// findAbsent returns the versions whose absence read reports.
func (k *versionedKey) findAbsent(read versionRead) (absent []*keyVersion) {
	if read.Kind == KindGetVersion {
		if version := k.versions[read.VersionID]; version != nil && len(read.shown) == 0 {
			absent = append(absent, version)
		}
		return absent
	}
	isShown := map[string]bool{}
	for _, listed := range read.shown {
		isShown[listed.VersionID] = true
	}
	for id, version := range k.versions {
		// A read of the current version shows the absence of all newer ones, and a 404 that names no marker that of all.
		isCovered := read.Kind == KindListVersions || len(read.shown) == 0 && !read.IsSuccess() && !read.OmitsMarker ||
			len(read.shown) > 0 && compareIDs(id, read.shown[0].VersionID) > 0
		if isCovered && !isShown[id] {
			absent = append(absent, version)
		}
	}
	slices.SortFunc(absent, func(a, b *keyVersion) int { return compareIDs(a.VersionID, b.VersionID) })
	return absent
}

// getSeenVersions returns the versions other than the null version that have existed, oldest first.
func (k *versionedKey) getSeenVersions() []*keyVersion {
	versions := slices.SortedFunc(maps.Values(k.versions), func(a, b *keyVersion) int { return compareIDs(a.VersionID, b.VersionID) })
	return slices.DeleteFunc(versions, func(version *keyVersion) bool { return version.seen == never || version.VersionID == nullVersionID })
}

// checkOrigins requires a failed write of its own for each version that no response has named.
func (v *versionChecker) checkOrigins(key *versionedKey) {
	failed := slices.DeleteFunc(slices.Clone(key.writes), (*Operation).IsSuccess)
	unnamed := slices.DeleteFunc(key.getSeenVersions(), func(version *keyVersion) bool { return version.creator != nil })
	slices.SortStableFunc(unnamed, func(a, b *keyVersion) int { return cmp.Compare(a.seen, b.seen) })
	isUsed := map[*Operation]bool{}
	for _, version := range unnamed {
		candidates := slices.DeleteFunc(slices.Clone(failed), func(write *Operation) bool {
			hasContent := write.Kind == KindSelfCopy || write.Value.ETag == version.ETag
			return write.Start > version.seen || version.IsMarker != (write.Kind == KindDelete) || !version.IsMarker && !hasContent
		})
		if len(candidates) == 1 {
			version.creator = candidates[0]
		}
		// A self-copy can explain any content, so it is used last.
		slices.SortStableFunc(candidates, func(a, b *Operation) int { return strings.Compare(string(a.Kind), string(b.Kind)) })
		if index := slices.IndexFunc(candidates, func(write *Operation) bool { return !isUsed[write] }); index >= 0 {
			isUsed[candidates[index]] = true
		} else {
			v.addViolation(RuleUnexplainedVersion, "no write, or only one that has another version, explains %s/%s@%s=%.8s, seen at %v",
				key.bucket, key.key, version.VersionID, version.ETag, version.seen)
		}
	}
}

// checkOrder requires that no version is newer than that of a write which started after its own write had ended, failed or not.
func (v *versionChecker) checkOrder(key *versionedKey) {
	var latest *keyVersion
	for _, version := range key.getSeenVersions() {
		switch write := version.creator; {
		case write == nil:
		case latest != nil && min(write.End, version.seen) < latest.creator.Start && write.Kind != KindComplete:
			v.addViolation(RuleVersionOrder, "version %s of %s is newer than version %s of %s", version.VersionID, write, latest.VersionID, latest.creator)
		case write.Kind != KindComplete && (latest == nil || write.Start > latest.creator.Start): // Completions of one upload share a version.
			latest = version
		}
	}
}

func (v *versionChecker) checkReads(key *versionedKey) {
	seen := key.getSeenVersions()
	for _, read := range key.reads {
		v.checkShown(key, read)
		// Whatever is older than a version that exists has been decided, although no client may have seen it yet.
		decided := ""
		for _, version := range seen {
			if version.seen < read.Start {
				decided = version.VersionID
			}
		}
		for _, version := range key.findAbsent(read) {
			switch {
			case version.isPresent(read.Operation):
				v.addViolation(RuleLostVersion, "version %s of key %s, seen at %v, is missing: %s", version.VersionID, key.key, version.seen, read)
			case version.seen != never && read.End < version.removalStart && compareIDs(version.VersionID, decided) < 0:
				v.addViolation(RuleVersionOrder, "version %s of key %s appears at %v, below an earlier one: %s", version.VersionID, key.key, version.seen, read)
			}
		}
		if read.Kind != KindListVersions && read.Kind != KindGetVersion && !read.IsSuccess() {
			v.checkAbsentObject(key, read.Operation, seen)
		}
	}
}

// checkAbsentObject requires a delete that may have followed the newest object that exists throughout read.
func (v *versionChecker) checkAbsentObject(key *versionedKey, read *Operation, seen []*keyVersion) {
	for _, version := range slices.Backward(seen) {
		if version.IsMarker && version.removed > read.Start || !version.IsMarker && version.isPresent(read) && version.creator == nil {
			return
		} else if version.IsMarker || !version.isPresent(read) {
			continue
		}
		if !slices.ContainsFunc(key.writes, func(write *Operation) bool {
			return write.Kind == KindDelete && !write.IsSuccess() && write.Start < read.End && write.End > version.creator.Start
		}) {
			v.addViolation(RuleLostVersion, "no marker hides version %s: %s", version.VersionID, read)
		}
		return
	}
}

// checkShown checks the versions that read has returned.
func (v *versionChecker) checkShown(key *versionedKey, read versionRead) {
	for position, listed := range read.shown {
		version := key.versions[listed.VersionID]
		switch {
		case version == nil || listed.VersionID == nullVersionID && position == 0:
		case version.removed < read.Start:
			v.addViolation(RuleReturnedVersion, "version %s of key %s was gone at %v: %s", listed.VersionID, key.key, version.removed, read)
		case version.IsMarker != listed.IsMarker || version.ETag != listed.ETag:
			v.addViolation(RuleContent, "version %s of key %s had ETag %q: %s", listed.VersionID, key.key, version.ETag, read)
		}
		if read.Kind != KindListVersions {
			content := v.contents[listed.ETag]
			if read.IsSuccess() && read.Kind != KindHead && read.Length == 0 && read.BodyHash != v.computeHash(content, 0, content.Size) {
				v.addViolation(RuleContent, "the bytes are not those of write %d: %s", content.WriteID, read)
			}
			continue
		}
		// The versions on earlier pages may have been removed since.
		isMislabeled := listed.IsLatest != (position == 0) && (position == 0 || position < read.Page.Limit && key.key == read.Versions[0].Key)
		if isMislabeled || position > 0 && compareIDs(read.shown[position-1].VersionID, listed.VersionID) <= 0 {
			v.addViolation(RuleVersionOrder, "entry %d of key %s is out of order, or has the wrong IsLatest: %s", position, key.key, read)
		} else if position > 0 && !listed.Modified.Before(read.shown[position-1].Modified) {
			v.addViolation(RuleVersionOrder, "entry %d of key %s is dated %v, and the newer one %v: %s",
				position, key.key, listed.Modified, read.shown[position-1].Modified, read)
		}
	}
}
