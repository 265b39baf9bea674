package simulation

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/test/history"
)

// Seeds from firstVersioningSeed to firstHandoffSeed have versioned buckets. The odd ones have a gateway too.
const firstVersioningSeed = 200_000

var errDeleteMarker = errors.New("the version is a delete marker")

func TestVersioningSeeds(t *testing.T) { runSeeds(t, firstVersioningSeed, *seedCount/5) }

func isVersioningSeed(seed uint64) bool {
	return firstVersioningSeed <= seed && seed < firstHandoffSeed
}

// getVersion reads the object or version of the request, and sets the ID in the response.
func (h *handler) getVersion(selectRange catalog.Selector) (object *catalog.Object, body *quorum.Body, err error) {
	source := catalog.Source{Bucket: h.Bucket, Key: h.Key, Select: selectRange}
	if h.VersionID != "" {
		if source.Version, err = catalog.ParseVersionID(h.VersionID); err != nil {
			return nil, nil, err
		}
	}
	object, body, err = h.catalog.GetVersion(h.ctx, h.caller, source)
	if found, isMarker := errors.AsType[*catalog.DeleteMarkerError](err); isMarker {
		if h.VersionID = found.Marker.VersionID.String(); found.IsRequested {
			err = errDeleteMarker
		}
	} else if err == nil {
		h.VersionID = object.VersionID.String()
	}
	return object, body, err
}

func (h *handler) deleteVersions() error {
	versions := h.Versions
	if versions == nil {
		versions = []history.ListedVersion{{Entry: history.Entry{Key: h.Key}, VersionID: h.VersionID}}
	}
	deletes := make([]catalog.ConditionalDelete, len(versions))
	for index, version := range versions {
		id, err := catalog.ParseVersionID(version.VersionID)
		if err != nil {
			return err
		}
		deletes[index] = catalog.ConditionalDelete{Key: version.Key, Version: id}
	}
	results, err := h.catalog.DeleteObjectsIf(h.ctx, h.caller, h.Bucket, deletes)
	if err != nil || h.Versions == nil {
		return errors.Join(append(results, err)...)
	}
	h.Versions = nil
	for index, result := range results {
		if result == nil {
			h.Versions = append(h.Versions, versions[index])
		}
	}
	return nil
}

func (h *handler) lockVersion() (err error) {
	source := catalog.Source{Bucket: h.Bucket, Key: h.Key}
	if source.Version, err = catalog.ParseVersionID(h.VersionID); err != nil {
		return err
	}
	if h.Lock == history.LockRetention {
		until, _ := time.Parse(time.RFC3339, history.RetainUntil) // It is a constant.
		_, err = h.catalog.SetRetention(h.ctx, h.caller, source, catalog.Retention{Mode: catalog.RetentionCompliance, Until: until}, false)
	} else {
		_, err = h.catalog.SetLegalHold(h.ctx, h.caller, source, catalog.LegalHold(slices.Index(catalog.LegalHoldNames, h.Lock)))
	}
	if errors.As(err, new(*catalog.DeleteMarkerError)) {
		return errDeleteMarker
	}
	return err
}

func (h *handler) listVersions() error {
	options := catalog.ListOptions{Prefix: h.Key, Limit: h.Page.Limit}
	for afterID := (catalog.VersionID{}); ; {
		page, err := h.catalog.ListVersions(h.ctx, h.caller, h.Bucket, options, afterID)
		if err != nil {
			return err
		}
		for _, version := range page.Items {
			listed := history.ListedVersion{
				Entry: history.Entry{Key: version.Key}, VersionID: version.VersionID.String(),
				IsMarker: version.IsDeleteMarker, IsLatest: version.IsLatest, Modified: version.Modified,
			}
			if !version.IsDeleteMarker {
				listed.ETag, listed.Size = formatETag(&version.Object), version.Size
			}
			h.Versions, options.StartAfter, afterID = append(h.Versions, listed), version.Key, version.VersionID
		}
		if !page.Truncated {
			return nil
		}
	}
}

// removeVersion removes a version of the request's key, unless id is empty.
func (e *exchange) removeVersion(id string) {
	if id != "" {
		e.backend.Send(e.ctx, &history.Operation{Kind: history.KindDeleteVersion, Bucket: e.Bucket, Key: e.Key, VersionID: id}, nil)
	}
}

var plantedVersionBugs = []plantedBug{
	{"PUT keeps no predecessor", history.RuleLostVersion, history.KindPut, func(e *exchange) {
		replaced, _ := e.send(history.KindHead, nil)
		e.forward()
		e.removeVersion(replaced.VersionID)
	}},
	{"DELETE removes the version", history.RuleLostVersion, history.KindDelete, func(e *exchange) {
		if current, _ := e.send(history.KindHead, nil); current.IsSuccess() && current.VersionID != "" {
			e.removeVersion(current.VersionID)
			e.acknowledge()
			return
		}
		e.forward()
	}},
	{"removal is discarded", history.RuleReturnedVersion, history.KindDeleteVersion, (*exchange).acknowledge},
	{"lock is discarded", history.RuleLock, history.KindLock, (*exchange).acknowledge},
	{"removal ends a legal hold", history.RuleLock, history.KindDeleteVersion, func(e *exchange) {
		e.backend.Send(e.ctx, &history.Operation{Kind: history.KindLock, Bucket: e.Bucket, Key: e.Key, VersionID: e.VersionID, Lock: history.LockHoldOff}, nil)
		e.forward()
	}},
	{"removal is refused without a lock", history.RuleLock, history.KindDeleteVersion, func(e *exchange) { e.Status = http.StatusForbidden }},
	{"PUT makes two versions", history.RuleUnexplainedVersion, history.KindPut, func(e *exchange) {
		e.send(history.KindPut, e.body)
		e.forward()
	}},
	{"DELETE makes a marker although it is refused", history.RuleUnexplainedVersion, history.KindDelete, func(e *exchange) {
		if e.forward(); e.Status == http.StatusPreconditionFailed {
			e.send(history.KindDelete, nil)
		}
	}},
	{"failed PUT becomes a version later", history.RuleVersionOrder, history.KindPut, func(e *exchange) {
		e.Status = http.StatusServiceUnavailable
		e.sendPutLater()
	}},
	{"listing lacks markers", history.RuleLostVersion, history.KindListVersions, func(e *exchange) {
		e.forward()
		e.Versions = slices.DeleteFunc(e.Versions, func(version history.ListedVersion) bool { return version.IsMarker })
	}},
	{"listing has whole seconds", history.RuleVersionOrder, history.KindListVersions, func(e *exchange) {
		e.forward()
		for index := range e.Versions {
			e.Versions[index].Modified = e.Versions[index].Modified.Truncate(time.Second)
		}
	}},
	{"read ignores the version ID", history.RuleContent, history.KindGetVersion, func(e *exchange) {
		id := e.VersionID
		e.VersionID = ""
		e.forward()
		e.VersionID = id
	}},
}

func TestCheckerFindsPlantedVersionBugs(t *testing.T) {
	requirePlantedBugsFound(t, plantedVersionBugs, true)
}
