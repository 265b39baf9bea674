package history

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

func (r *request) setVersionRequest(operation *Operation) {
	if operation.VersionID != "" {
		r.query.Set("versionId", operation.VersionID)
	}
	switch operation.Kind {
	case KindEnableVersioning:
		r.query.Set("versioning", "")
		r.body = []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	case KindEnableLocking:
		r.query.Set("object-lock", "")
		r.body = []byte("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
	case KindLock:
		if operation.Lock == LockRetention {
			r.query.Set("retention", "")
			r.body = fmt.Appendf(nil, "<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", LockRetention, RetainUntil)
		} else {
			r.query.Set("legal-hold", "")
			r.body = fmt.Appendf(nil, "<LegalHold><Status>%s</Status></LegalHold>", operation.Lock)
		}
	case KindGetVersion:
		r.method = http.MethodGet
	case KindDeleteVersion:
		r.method = http.MethodDelete
		var objects []byte
		for _, version := range operation.Versions {
			objects = fmt.Appendf(objects, "<Object><Key>%s</Key><VersionId>%s</VersionId></Object>", version.Key, version.VersionID)
		}
		if objects != nil {
			r.setBatchDelete(string(objects))
		}
	}
}

// listVersions requests pages of operation.Page.Limit entries until one is the last, or fails.
func (b *httpBackend) listVersions(ctx context.Context, operation *Operation) {
	r := request{method: http.MethodGet, query: url.Values{"versions": {""}, "prefix": {operation.Key}, "max-keys": {strconv.Itoa(operation.Page.Limit)}}}
	for {
		r.header, operation.Status = http.Header{}, 0
		body := b.sendRequest(ctx, operation, r)
		if !operation.IsSuccess() {
			return
		}
		var page struct {
			IsTruncated                        bool
			NextKeyMarker, NextVersionIdMarker string
			Elements                           []struct {
				XMLName xml.Name
				Entry
				VersionId    string
				IsLatest     bool
				LastModified time.Time
			} `xml:",any"`
		}
		if err := xml.Unmarshal(body, &page); err != nil {
			operation.Code, operation.Error = codeMalformedResponse, err.Error()
			return
		}
		for _, element := range page.Elements {
			if element.ETag = trimETag(element.ETag); element.VersionId != "" {
				operation.Versions = append(operation.Versions, ListedVersion{
					Entry: element.Entry, VersionID: element.VersionId, IsMarker: element.XMLName.Local == "DeleteMarker",
					IsLatest: element.IsLatest, Modified: element.LastModified,
				})
			}
		}
		if !page.IsTruncated {
			return
		}
		r.query.Set("key-marker", page.NextKeyMarker)
		r.query.Set("version-id-marker", page.NextVersionIdMarker)
	}
}
