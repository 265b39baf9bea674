package s3

import (
	"net/http"
	"strings"

	"plenum/internal/catalog"
)

const (
	// SharePathPrefix precedes the token of a share, a slash, and the remainder of an object's key.
	SharePathPrefix = "/-/share/"
	// shareExposedHeaders lets a page read the headers that viewers use.
	shareExposedHeaders = "Accept-Ranges, Content-Encoding, Content-Length, Content-Range, ETag, " + consistencyHeader
	// sharePreflightSeconds is the longest time for which Chromium caches a preflight.
	sharePreflightSeconds = "7200"
)

// parseSharePath takes the token out of the fields that are logged or echoed, if the request has one.
func (x *exchange) parseSharePath() {
	if remainder, isShare := strings.CutPrefix(x.key, strings.TrimPrefix(SharePathPrefix, "/-/")); isShare && x.scope == scopeNone {
		x.shareToken, x.key, _ = strings.Cut(remainder, "/")
		x.isShare, x.scope, x.Path = true, scopeObject, ""
	}
}

// authenticateShare sets the bucket and the whole key. The path is never normalized, so no key leaves the prefix.
func (x *exchange) authenticateShare() error {
	if routes[x.operation].class != classRead || x.Query.Has("versionId") {
		return codeAccessDenied.newError("a share allows only GET and HEAD of current objects")
	}
	for _, parameter := range x.Query {
		// Otherwise its holder could serve any object as text/html.
		if strings.HasPrefix(parameter.Name, "response-") {
			return codeAccessDenied.newError("a share does not allow the parameter %.100q", parameter.Name)
		}
	}
	share, err := x.catalog.AuthenticateShare(x.ctx, &x.caller, x.shareToken)
	if err != nil {
		return err
	}
	if x.bucket, x.key = share.Bucket, share.Prefix+x.key; x.key == "" {
		return catalog.ErrNoSuchKey
	}
	return nil
}

// addShareHeaders allows every origin, whatever the bucket's CORS rules are: a page needs the token, and no cookie can replace that.
func (x *exchange) addShareHeaders() {
	x.addHeader("Access-Control-Allow-Origin", "*")
	if x.Method == http.MethodOptions {
		x.addHeader("Access-Control-Allow-Methods", "GET, HEAD")
		x.addHeader("Access-Control-Allow-Headers", "*")
		x.addHeader("Access-Control-Max-Age", sharePreflightSeconds)
		return
	}
	x.addHeader("Access-Control-Expose-Headers", shareExposedHeaders)
	// A shared page would otherwise send the token to the sites that it links to.
	x.addHeader("Referrer-Policy", "no-referrer")
}

// redactShareToken shortens a key that has the path of a share, as after a doubled slash or with the host name of a bucket.
func redactShareToken(key string) string {
	if before, _, found := strings.Cut(key, SharePathPrefix[1:]); found {
		return before + SharePathPrefix[1:] + "REDACTED"
	}
	return key
}
