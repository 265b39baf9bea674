package s3

import (
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
	"plenum/internal/quorum"
	"plenum/internal/sigv4"
)

// operationParameter is the query parameter in which the AWS SDKs name their operation.
const operationParameter = "x-id"

// validateRequest refuses every request that has a meaning which Plenum does not
// honor. Without it, PUT /key?acl would overwrite the object.
func (x *exchange) validateRequest() error {
	if x.operation == operationUnknown {
		if x.Method == http.MethodPost && x.scope != scopeService {
			return codeNotImplemented.newError("this POST operation is not implemented")
		}
		return codeMethodNotAllowed.newError("the method %s is not allowed on this resource", x.Method)
	}
	for index, parameter := range x.Query {
		switch {
		case x.isParameterAccepted(parameter.Name):
			// Only one value could apply, and a Version 2 signature covers only the first.
			if x.Query[:index].Has(parameter.Name) {
				return codeInvalidArgument.newError("the parameter %q occurs more than once", parameter.Name)
			}
		case !x.isApplicationParameter(parameter):
			return codeNotImplemented.newError("the subresource or parameter %q is not implemented for this request", parameter.Name)
		}
	}
	for index, header := range x.Headers {
		if err := x.validateHeader(header); err != nil {
			return err
		}
		// Two values have the signature of one with a comma, which may be part of a key.
		// Of two digests, only one would be verified.
		if (header.Name == copySourceHeader || header.Name == "content-md5") && x.Headers[:index].Has(header.Name) {
			return codeInvalidArgument.newError("the header %s occurs more than once", header.Name)
		}
	}
	if err := x.validateOperationName(); err != nil {
		return err
	}
	if err := x.validateSignatureCoverage(); err != nil {
		return err
	}
	if version, found := x.Query.Lookup("versionId"); found {
		var err error
		if x.version, err = catalog.ParseVersionID(version); err != nil {
			return err
		}
	}
	if x.scope == scopeObject {
		return validateKey(x.key)
	}
	return nil
}

// validateOperationName refuses a request that is not the operation in its x-id parameter. The JavaScript SDK
// omits required members that are undefined, so its AbortMultipartUpload would otherwise run as DeleteObject.
func (x *exchange) validateOperationName() error {
	name, selected := x.Query.Get(operationParameter), routes[x.operation].name
	if name == "" || name == selected {
		return nil
	}
	for index := range routes {
		switch named := &routes[index]; {
		case named.name != name:
		case named.subresource != "" && !x.Query.Has(named.subresource):
			return codeInvalidRequest.newError("%s requires the parameter %s", name, named.subresource)
		case named.isCopy && !x.Headers.Has(copySourceHeader):
			return codeInvalidRequest.newError("%s requires the header %s", name, copySourceHeader)
		}
	}
	if x.isRead() {
		return nil // Clients send HEAD to the URL of a GetObject.
	}
	return codeInvalidRequest.newError("%s is %.100q, but the request selects %s", operationParameter, name, selected)
}

// validateSignatureCoverage refuses a presigned URL whose holder could change what it grants.
func (x *exchange) validateSignatureCoverage() error {
	signature, r := &x.authorization, &routes[x.operation]
	if !signature.Presigned {
		return nil
	}
	// An absent parameter counts too, because the holder may have removed it.
	isUnsigned := func(name string) bool { return name != "" && !signature.IsParameterSigned(name) }
	if isUnsigned(r.subresource) || slices.ContainsFunc(r.parameters, isUnsigned) {
		return codeAccessDenied.newError(
			`Signature Version 2 does not sign the parameters of %s; presign with signature_version="s3v4"`, r.name)
	}
	if signature.IsHeaderListed("range") && x.Headers.Has("if-range") && !signature.IsHeaderListed("if-range") {
		return codeAccessDenied.newError("a presigned URL that signs Range must sign If-Range too")
	}
	isConsistencySigned := signature.IsParameterSigned(consistencyHeader)
	if x.Headers.Get(consistencyHeader) != "" {
		isConsistencySigned = signature.IsHeaderListed(consistencyHeader)
	}
	if x.caller.Consistency == quorum.ConsistencyAvailable && !isConsistencySigned {
		return codeAccessDenied.newError("a presigned URL must sign %s: available, with Version 4", consistencyHeader)
	}
	return nil
}

func (x *exchange) isParameterAccepted(name string) bool {
	r := &routes[x.operation]
	switch name {
	case r.subresource, consistencyHeader, operationParameter:
		return true
	case "content-type", "content-md5":
		// A Version 2 presigned URL repeats these headers.
		return x.authorization.Presigned
	}
	return slices.Contains(r.parameters, name)
}

// selectingParameters has, in lower case, every parameter with which S3 selects an operation
// or its target, and MinIO's for notifications. Those of listings select nothing.
var selectingParameters = []string{
	"abac", "accelerate", "acl", "analytics", "annotation", "attributes", "cors", "delete", "encryption", "events",
	"intelligent-tiering", "inventory", "legal-hold", "lifecycle", "list-type", "location", "logging", "metrics",
	"notification", "object-lock", "ownershipcontrols", "partnumber", "policy", "policystatus", "publicaccessblock",
	"renameobject", "replication", "requestpayment", "restore", "retention", "select", "select-type", "session",
	"tagging", "torrent", "uploadid", "uploads", "versionid", "versioning", "versions", "website",
}

// isApplicationParameter reports whether S3 ignores a parameter that the route does not name,
// such as ?v=2 to bypass a cache. One without a value may be a new subresource.
func (x *exchange) isApplicationParameter(parameter sigv4.Field) bool {
	name := strings.ToLower(parameter.Name)
	if strings.HasPrefix(name, "if-") && !x.isRead() {
		return false // A precondition in the query of a presigned URL would not protect the object.
	}
	return parameter.Value != "" && !slices.Contains(selectingParameters, name) &&
		!hasAnyPrefix(name, "response-", "metadata", extensionPrefix)
}

func hasAnyPrefix(text string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
}

func (x *exchange) validateHeader(header sigv4.Field) error {
	name, isAmazon := strings.CutPrefix(header.Name, "x-amz-")
	isAccepted := true
	switch {
	case isAmazon:
		isAccepted = header.Value == "" || x.isAmazonHeaderAccepted(name, header.Value)
	case strings.HasPrefix(name, extensionPrefix):
		isAccepted = name == consistencyHeader || x.isGatewayHeaderAccepted(name)
	case x.isRead():
		// Other reads have no ETag or date. HTTP lets a server answer their other conditions and ranges in full.
		isAccepted = routes[x.operation].class == classRead || name != "if-match" && name != "if-unmodified-since"
	case name == "if-match" || name == "if-none-match" || name == "if-modified-since" || name == "if-unmodified-since":
		isAccepted = slices.Contains(routes[x.operation].conditions, name)
		if name == "if-none-match" {
			isAccepted = isAccepted && header.Value == "*" && !x.Headers.Has("if-match")
		}
	case name == "content-range" || name == "range":
		isAccepted = false
	}
	if !isAccepted {
		return codeNotImplemented.newError(
			"the header %s is not implemented for this request, or not with this value", header.Name)
	}
	return nil
}

// unimplementedHeaderPrefixes select the x-amz- headers of features that Plenum lacks.
var unimplementedHeaderPrefixes = []string{
	"bucket-object-lock-", "copy-source-server-side-encryption", "grant-", "if-match-", "mfa",
	"object-if-match", "object-lock-", "rename-source", "s3session-token", "security-token", "server-side-encryption",
	"website-redirect-location", "write-offset-bytes",
}

// onlineStorageClasses differ only in price, so Plenum stores them all as storageClass.
var onlineStorageClasses = []string{
	storageClass, "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR",
}

// isAmazonHeaderAccepted takes the name of a header without its x-amz- prefix. Like S3, it
// accepts a header that has no meaning, or none for this operation.
func (x *exchange) isAmazonHeaderAccepted(name, value string) bool {
	r := &routes[x.operation]
	switch name {
	case "date", "content-sha256", "checksum-mode", "checksum-algorithm", "checksum-type":
		return true
	case "copy-source":
		return r.isCopy || x.Method != http.MethodPut
	case "copy-source-range":
		return !r.isCopy || x.Query.Has("uploadId")
	case "acl":
		return slices.Contains(ownerCannedACLs, value) || !r.hasAttributes && x.operation != operationCreateBucket
	case "grant-full-control":
		return value == "id="+ownerName || value == `id="`+ownerName+`"`
	case "expected-bucket-owner", "source-expected-bucket-owner":
		return value == ownerName
	case "storage-class":
		return slices.Contains(onlineStorageClasses, value) || !r.hasAttributes
	case "bucket-namespace":
		return value == "global"
	case "object-ownership":
		return value == objectOwnership
	case "bucket-object-lock-enabled":
		return strings.EqualFold(value, "false") || strings.EqualFold(value, "true") && x.operation == operationCreateBucket
	case "object-lock-mode", "object-lock-retain-until-date", "object-lock-legal-hold":
		return r.hasAttributes
	}
	if algorithm, isChecksum := strings.CutPrefix(name, "checksum-"); isChecksum {
		// A copy has no body to verify.
		return checksum.Parse(algorithm) != checksum.None && !r.isCopy
	}
	return !hasAnyPrefix(name, unimplementedHeaderPrefixes...)
}

func validateKey(key string) error {
	switch {
	case len(key) > maxKeyBytes:
		return codeKeyTooLong.newError("the key has %d bytes, and the limit is %d", len(key), maxKeyBytes)
	case key == "" || !utf8.ValidString(key):
		return codeInvalidArgument.newError("a key must be valid UTF-8 and not empty")
	}
	return nil
}

// validateHeaderField checks text that will be sent as a response header.
func validateHeaderField(name, value string) error {
	isInvalidInName := func(c rune) bool { return c <= ' ' || c > '~' || strings.ContainsRune(`"(),/:;<=>?@[\]{}`, c) }
	isInvalidInValue := func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f }
	if name == "" || strings.ContainsFunc(name, isInvalidInName) || strings.ContainsFunc(value, isInvalidInValue) {
		return codeInvalidArgument.newError("the name or value of %q has a character that is not valid in an HTTP header", name)
	}
	return nil
}
