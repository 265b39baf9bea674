package s3

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"plenum/internal/audit"
	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
)

// maxForwardedForBytes keeps the end of X-Forwarded-For, which the nearest proxies have written.
const maxForwardedForBytes = 200

// maxBucketNameBytes truncates the invalid name in a refused request.
const maxBucketNameBytes = 63

// refusedWriteStatuses are those with which a write of an object is logged whatever its key holds.
var refusedWriteStatuses = []int{http.StatusForbidden, http.StatusConflict, http.StatusPreconditionFailed}

// auditState is what the audit log needs to know of a request.
type auditState struct {
	// isSigned means that the signature is valid. Anyone could fill the log with other requests.
	isSigned, isOverwrite bool
	// isAdmitted means that the operation has run, and so may have had an effect.
	isAdmitted bool
	// hasKeyEvents means that the operation has logged each key's own result.
	hasKeyEvents bool
	// versionID is the one in the response.
	versionID string
}

// auditRequest logs a request that deletes, overwrites or configures, once it has its status.
func (x *exchange) auditRequest() {
	if !x.audit.isSigned || x.isRead() || x.audit.hasKeyEvents {
		return
	}
	subresource := routes[x.operation].subresource
	switch {
	case x.operation == operationUnknown || x.status == http.StatusNotImplemented:
	case x.scope == scopeObject:
		// A denied write is not told whether its key has an object.
		isRefusedWrite := routes[x.operation].conditions != nil && slices.Contains(refusedWriteStatuses, x.status)
		changesVersion := subresource == "tagging" || subresource == "retention" || subresource == "legal-hold"
		if x.audit.isOverwrite || isRefusedWrite || x.Method == http.MethodDelete || changesVersion {
			var subjects auditSubjects
			if changesVersion { // It adds no version.
				subjects.add(x.key, cmp.Or(x.audit.versionID, x.version.String()), "")
			} else {
				subjects.add(x.key, x.version.String(), x.audit.versionID)
			}
			x.recordEvent(audit.StreamObjects, x.status, subjects)
		}
	case subresource != "delete" && x.catalog.IsRoot(&x.caller):
		x.recordEvent(audit.StreamAdmin, x.status, auditSubjects{})
	case x.status >= http.StatusBadRequest:
		// The only other success is a CreateBucket of an existing bucket, which changes nothing.
		x.recordEvent(audit.StreamObjects, x.status, auditSubjects{})
	}
}

// auditSubjects has the fields of the same names in an audit.Event.
type auditSubjects struct{ keys, versionIDs, newVersionIDs []string }

// add appends a key with the version that the request has named, and the one that its response has. Both may be "".
func (s *auditSubjects) add(key, namedID, responseID string) {
	if namedID != "" {
		responseID = ""
	}
	appendID := func(ids []string, id string) []string {
		if id == "" && ids == nil {
			return nil
		}
		return append(append(ids, make([]string, len(s.keys)-len(ids))...), id[:min(len(id), maxKeyBytes)])
	}
	s.versionIDs, s.newVersionIDs = appendID(s.versionIDs, namedID), appendID(s.newVersionIDs, responseID)
	s.keys = append(s.keys, key[:min(len(key), maxKeyBytes)])
}

func (x *exchange) recordEvent(stream audit.Stream, status int, subjects auditSubjects) {
	isClientError := status >= http.StatusBadRequest && status < http.StatusInternalServerError
	if stream == audit.StreamObjects && (isClientError || !x.audit.isAdmitted) {
		stream = audit.StreamRefused
	}
	var addresses []string
	for _, header := range x.Headers {
		if header.Name == "x-forwarded-for" {
			addresses = append(addresses, header.Value)
		}
	}
	if x.request.IsFromGateway() {
		addresses = append(addresses, x.Headers.Get(gatewayprotocol.ClientHeader))
	}
	forwardedFor := strings.Join(addresses, ", ")
	x.server.options.Audit.Record(stream, audit.Event{
		Operation: x.operation.String(), Status: status, RequestID: x.requestID,
		Keys: subjects.keys, VersionIDs: subjects.versionIDs, NewVersionIDs: subjects.newVersionIDs,
		Bucket:      x.bucket[:min(len(x.bucket), maxBucketNameBytes)],
		AccessKeyID: x.caller.AccessKeyID, KeyName: x.catalog.GetAccessKeyName(&x.caller),
		Client: x.request.GetClientAddress(), ForwardedFor: forwardedFor[max(0, len(forwardedFor)-maxForwardedForBytes):],
	})
}

// auditDeletes logs the keys of a DeleteObjects, grouped by the status that each would have had alone.
func (x *exchange) auditDeletes(objects []deletedObject, markerIDs []catalog.VersionID, results []error) {
	subjectsByStatus := map[int]auditSubjects{}
	for index, object := range objects {
		status := http.StatusNoContent
		if results[index] != nil {
			converted, _ := convertError(results[index])
			status = converted.status
		}
		subjects := subjectsByStatus[status]
		subjects.add(object.Key, object.VersionID, markerIDs[index].String())
		subjectsByStatus[status] = subjects
	}
	for _, status := range slices.Sorted(maps.Keys(subjectsByStatus)) {
		x.recordEvent(audit.StreamObjects, status, subjectsByStatus[status])
	}
	x.audit.hasKeyEvents = true
}
