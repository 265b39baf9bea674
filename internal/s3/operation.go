package s3

import (
	"net/http"

	"plenum/internal/s3/admission"
)

// Operation identifies an S3 operation. Values run from 0 to OperationCount - 1.
type Operation uint8

// OperationCount is the number of operations.
const OperationCount = 51

// The operations that code refers to by name.
const (
	operationUnknown Operation = iota
	OperationHealth
	operationPreflight
	OperationGetObject
	OperationPutObject
	operationCreateBucket
)

// String returns the name in the S3 API reference.
func (o Operation) String() string { return routes[o].name }

// scope is what the host and path of a request address.
type scope uint8

const (
	scopeNone scope = iota
	scopeService
	scopeBucket
	scopeObject
)

// route selects an operation. The most specific route that matches a request
// applies, and validateRequest then refuses parameters that it does not name.
type route struct {
	name   string
	method string
	scope  scope
	// subresource is a query parameter that must be present.
	subresource string
	// isCopy requires the x-amz-copy-source header.
	isCopy bool
	// hasAttributes means that the request creates an object, and sets its metadata and tags in headers.
	hasAttributes bool
	// conditions has the precondition headers that a write honors.
	conditions []string
	parameters []string
	// class is the one that admits the request. A body may move it to another.
	class admission.Class
	run   func(*exchange) error
}

var (
	versionParameters = []string{"versionId"}
	writeConditions   = []string{"if-match", "if-none-match"}
	partParameters    = []string{"partNumber"}
	readParameters    = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
)

func getListParameters(others ...string) []string {
	return append(others, "prefix", "delimiter", "encoding-type")
}

// routes is indexed by Operation. init assigns it, because handlers refer to it.
var routes [OperationCount]route

func init() {
	const get, head, put, post, remove = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	const service, bucket, object = scopeService, scopeBucket, scopeObject
	routes = [...]route{
		operationUnknown:   {name: "Unknown"},
		OperationHealth:    {name: "Health", run: (*exchange).checkHealth},
		operationPreflight: {name: "Preflight", run: (*exchange).answerPreflight},
		OperationGetObject: {name: "GetObject", method: get, scope: object, parameters: readParameters, class: classRead, run: (*exchange).getObject},
		OperationPutObject: {name: "PutObject", method: put, scope: object, hasAttributes: true,
			conditions: writeConditions, class: classWrite, run: (*exchange).putObject},

		operationCreateBucket: {name: "CreateBucket", method: put, scope: bucket, run: (*exchange).createBucket},

		{name: "ListParts", method: get, scope: object, subresource: "uploadId", run: (*exchange).listParts,
			parameters: []string{"max-parts", "part-number-marker", "encoding-type"}},
		{name: "GetObjectTagging", method: get, scope: object, subresource: "tagging", parameters: versionParameters, run: (*exchange).getTags},
		{name: "GetObjectRetention", method: get, scope: object, subresource: "retention", parameters: versionParameters, run: (*exchange).getRetention},
		{name: "GetObjectLegalHold", method: get, scope: object, subresource: "legal-hold", parameters: versionParameters, run: (*exchange).getLegalHold},
		{name: "GetObjectAcl", method: get, scope: object, subresource: "acl", parameters: versionParameters, run: (*exchange).getObjectACL},
		{name: "GetObjectAttributes", method: get, scope: object, subresource: "attributes", parameters: versionParameters,
			run: (*exchange).getObjectAttributes},
		{name: "HeadObject", method: head, scope: object, parameters: readParameters, class: classRead, run: (*exchange).headObject},
		{name: "UploadPartCopy", method: put, scope: object, subresource: "uploadId", isCopy: true, parameters: partParameters,
			class: classLargeWrite, run: (*exchange).copyPart},
		{name: "UploadPart", method: put, scope: object, subresource: "uploadId", parameters: partParameters,
			class: classLargeWrite, run: (*exchange).uploadPart},
		{name: "PutObjectTagging", method: put, scope: object, subresource: "tagging", parameters: versionParameters, run: (*exchange).putTags},
		{name: "PutObjectRetention", method: put, scope: object, subresource: "retention", parameters: versionParameters, run: (*exchange).putRetention},
		{name: "PutObjectLegalHold", method: put, scope: object, subresource: "legal-hold", parameters: versionParameters, run: (*exchange).putLegalHold},
		{name: "PutObjectAcl", method: put, scope: object, subresource: "acl", parameters: versionParameters, run: (*exchange).putObjectACL},
		{name: "CopyObject", method: put, scope: object, isCopy: true, hasAttributes: true,
			conditions: writeConditions, class: classWrite, run: (*exchange).copyObject},
		{name: "CreateMultipartUpload", method: post, scope: object, subresource: "uploads", hasAttributes: true, run: (*exchange).createUpload},
		{name: "CompleteMultipartUpload", method: post, scope: object, subresource: "uploadId",
			conditions: writeConditions, run: (*exchange).completeUpload},
		{name: "AbortMultipartUpload", method: remove, scope: object, subresource: "uploadId", run: (*exchange).abortUpload},
		{name: "DeleteObjectTagging", method: remove, scope: object, subresource: "tagging", parameters: versionParameters, run: (*exchange).deleteTags},
		{name: "DeleteObject", method: remove, scope: object, parameters: versionParameters,
			conditions: []string{"if-match"}, class: classWrite, run: (*exchange).deleteObject},

		{name: "ListObjectsV2", method: get, scope: bucket, subresource: "list-type", run: (*exchange).listObjectsV2,
			// mc sends MinIO's metadata parameter to every server, and does not depend on it.
			parameters: getListParameters("max-keys", "continuation-token", "start-after", "fetch-owner", "metadata")},
		{name: "ListObjectVersions", method: get, scope: bucket, subresource: "versions", run: (*exchange).listVersions,
			parameters: getListParameters("max-keys", "key-marker", "version-id-marker", "metadata")},
		{name: "ListMultipartUploads", method: get, scope: bucket, subresource: "uploads", run: (*exchange).listUploads,
			parameters: getListParameters("max-uploads", "key-marker", "upload-id-marker")},
		{name: "GetBucketLocation", method: get, scope: bucket, subresource: "location", run: (*exchange).getLocation},
		{name: "GetBucketAcl", method: get, scope: bucket, subresource: "acl", run: (*exchange).getBucketACL},
		{name: "GetBucketOwnershipControls", method: get, scope: bucket, subresource: "ownershipControls", run: (*exchange).getOwnership},
		{name: "GetBucketVersioning", method: get, scope: bucket, subresource: "versioning", run: (*exchange).getVersioning},
		{name: "GetObjectLockConfiguration", method: get, scope: bucket, subresource: "object-lock", run: (*exchange).getLockConfiguration},
		{name: "GetBucketPolicy", method: get, scope: bucket, subresource: "policy", run: (*exchange).getPolicy},
		{name: "GetBucketCors", method: get, scope: bucket, subresource: "cors", run: (*exchange).getCORS},
		{name: "GetBucketLifecycleConfiguration", method: get, scope: bucket, subresource: "lifecycle", run: (*exchange).getLifecycle,
			parameters: []string{"withUpdatedAt"}}, // mc sends it to every server, and does not depend on it.
		{name: "ListObjects", method: get, scope: bucket, parameters: getListParameters("max-keys", "marker"), run: (*exchange).listObjectsV1},
		{name: "HeadBucket", method: head, scope: bucket, run: (*exchange).headBucket},
		{name: "PutBucketAcl", method: put, scope: bucket, subresource: "acl", run: (*exchange).putBucketACL},
		{name: "PutBucketOwnershipControls", method: put, scope: bucket, subresource: "ownershipControls", run: (*exchange).putOwnership},
		{name: "PutBucketVersioning", method: put, scope: bucket, subresource: "versioning", run: (*exchange).putVersioning},
		{name: "PutObjectLockConfiguration", method: put, scope: bucket, subresource: "object-lock", run: (*exchange).putLockConfiguration},
		{name: "PutBucketPolicy", method: put, scope: bucket, subresource: "policy", run: (*exchange).putPolicy},
		{name: "PutBucketCors", method: put, scope: bucket, subresource: "cors", run: (*exchange).putCORS},
		{name: "PutBucketLifecycleConfiguration", method: put, scope: bucket, subresource: "lifecycle", run: (*exchange).putLifecycle},
		{name: "DeleteObjects", method: post, scope: bucket, subresource: "delete", run: (*exchange).deleteObjects},
		{name: "DeleteBucketPolicy", method: remove, scope: bucket, subresource: "policy", run: (*exchange).deletePolicy},
		{name: "DeleteBucketCors", method: remove, scope: bucket, subresource: "cors", run: (*exchange).deleteCORS},
		{name: "DeleteBucketLifecycle", method: remove, scope: bucket, subresource: "lifecycle", run: (*exchange).deleteLifecycle},
		{name: "DeleteBucket", method: remove, scope: bucket, run: (*exchange).deleteBucket},

		{name: "ListBuckets", method: get, scope: service, run: (*exchange).listBuckets,
			parameters: []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}},
	}
}

func (x *exchange) findOperation() Operation {
	switch {
	case x.scope == scopeNone && x.isRead():
		return OperationHealth
	case x.Method == http.MethodOptions:
		return operationPreflight
	}
	best := operationUnknown
	for index := range routes {
		r := &routes[index]
		if r.scope == x.scope && r.method == x.Method && (r.subresource == "" || x.Query.Has(r.subresource)) &&
			(!r.isCopy || x.Headers.Has(copySourceHeader)) && r.getSpecificity() > routes[best].getSpecificity() {
			best = Operation(index)
		}
	}
	return best
}

// getSpecificity ranks a subresource above a copy, and both above a plain method.
func (r *route) getSpecificity() (rank int) {
	if r.method != "" {
		rank++
	}
	if r.isCopy {
		rank++
	}
	if r.subresource != "" {
		rank += 2
	}
	return rank
}
