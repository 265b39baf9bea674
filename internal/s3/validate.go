package s3

import (
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"plenum/internal/checksum"
	"plenum/internal/sigv4"
)

// validateRequest refuses every request that has a meaning which Plenum does not
// honor. Without it, PUT /key?acl would overwrite the object.
func (x *exchange) validateRequest() error {
	if x.operation == operationUnknown {
		if x.Method == http.MethodPost && x.scope != scopeService {
			return codeNotImplemented.newError("this POST operation is not implemented")
		}
		return codeMethodNotAllowed.newError("the method %s is not allowed on this resource", x.Method)
	}
	for _, parameter := range x.Query {
		if !x.isParameterAccepted(parameter) {
			return codeNotImplemented.newError("the subresource or parameter %q is not implemented for this request", parameter.Name)
		}
	}
	for _, header := range x.Headers {
		if err := x.validateHeader(header); err != nil {
			return err
		}
	}
	if version, found := x.Query.Lookup("versionId"); found {
		if err := validateVersionID(version); err != nil {
			return err
		}
	}
	if x.scope == scopeObject {
		return validateKey(x.key)
	}
	return nil
}

func (x *exchange) isParameterAccepted(parameter sigv4.Field) bool {
	r := &routes[x.operation]
	switch parameter.Name {
	case r.subresource, consistencyHeader, "x-id":
		return true
	case "content-type", "content-md5":
		// A Version 2 presigned URL repeats these headers.
		return x.authorization.Presigned
	}
	// Subresources have no value. On a read, anything else is an application's
	// own parameter, such as ?v=2 to bypass a cache.
	return slices.Contains(r.parameters, parameter.Name) || x.isRead() && parameter.Value != ""
}

func (x *exchange) validateHeader(header sigv4.Field) error {
	name, isAmazon := strings.CutPrefix(header.Name, "x-amz-")
	isAccepted := true
	switch {
	case isAmazon:
		isAccepted = header.Value == "" || x.isAmazonHeaderAccepted(name, header.Value)
	case x.isRead():
	case name == "if-match" || name == "if-none-match" || name == "if-modified-since" || name == "if-unmodified-since":
		return codeNotImplemented.newError("conditional writes are not implemented: remove the %s header", name)
	case name == "content-range" || name == "range":
		isAccepted = false
	}
	if !isAccepted {
		return codeNotImplemented.newError("the header %s is not implemented, or not with this value", header.Name)
	}
	return nil
}

// isAmazonHeaderAccepted takes the name of a header without its x-amz- prefix.
func (x *exchange) isAmazonHeaderAccepted(name, value string) bool {
	switch name {
	case "date", "content-sha256", "decoded-content-length", "trailer", "tagging", "mp-object-size",
		"checksum-mode", "checksum-algorithm", "checksum-type", "sdk-checksum-algorithm",
		"metadata-directive", "tagging-directive":
		return true
	case "copy-source", "copy-source-if-match", "copy-source-if-none-match",
		"copy-source-if-modified-since", "copy-source-if-unmodified-since":
		return routes[x.operation].isCopy
	case "copy-source-range":
		return routes[x.operation].isCopy && x.Query.Has("uploadId")

	// These ask for nothing, or for what always holds.
	case "user-agent", "api-version", "te", "request-payer", "bypass-governance-retention",
		"optional-object-attributes", "confirm-remove-self-bucket-access", "object-annotation-directive":
		return true
	case "acl":
		return value == "private" || value == "bucket-owner-full-control"
	case "storage-class":
		return value == storageClass
	case "bucket-namespace":
		return value == "global"
	case "object-ownership":
		return value == "BucketOwnerEnforced"
	case "bucket-object-lock-enabled":
		return strings.EqualFold(value, "false")
	}
	return strings.HasPrefix(name, "meta-") || getHeaderAlgorithm("x-amz-"+name) != checksum.None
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

// validateVersionID accepts the one version of an object in an unversioned bucket.
func validateVersionID(version string) error {
	if version != nullVersion {
		return codeInvalidArgument.newError("the version ID is %q, but buckets are unversioned and the only version is %q", version, nullVersion)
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
