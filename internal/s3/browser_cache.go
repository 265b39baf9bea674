package s3

import (
	"net/http"
	"strings"
)

// addBrowserCacheHeaders makes a browser revalidate an object that has no lifetime of its own. It would otherwise reuse its
// copy after an overwrite. Other clients get no default, because they may store it as the metadata of a copy.
//
// A browser also resolves a range against a cached response, even with no-cache. So it stores no range, and Vary keeps it
// from using a whole object for one.
func (x *exchange) addBrowserCacheHeaders() {
	if !strings.HasPrefix(x.Headers.Get("user-agent"), "Mozilla/") || x.responseHeaders.Has("Cache-Control") || x.responseHeaders.Has("Expires") {
		return
	}
	if x.Headers.Has("range") || x.status == http.StatusPartialContent {
		x.addHeader("Cache-Control", "no-store")
		return
	}
	x.addHeader("Cache-Control", "no-cache")
	x.addHeader("Vary", "Range")
}
