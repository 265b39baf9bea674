package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// version2Parameters are the query parameters that Version 2 signs, in order.
// It must include every subresource that the server implements.
var version2Parameters = []string{
	"acl", "cors", "delete", "location", "partNumber", "policy",
	"response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires",
	"tagging", "uploadId", "uploads", "versionId", "versioning", "versions",
}

func (a *Authorization) parseVersion2Query(request *Request, now time.Time) error {
	query := request.Query
	a.isVersion2 = true
	a.AccessKeyID, a.timestamp, a.signature = query.Get("AWSAccessKeyId"), query.Get("Expires"), query.Get("Signature")
	expiry, err := strconv.ParseInt(a.timestamp, 10, 64)
	switch {
	case err != nil || a.AccessKeyID == "" || len(a.AccessKeyID) > maxCredentialBytes || a.signature == "":
		return fmt.Errorf("%w: AWSAccessKeyId, Signature and a numeric Expires are required", ErrMalformedQuery)
	case now.Unix() > expiry:
		return ErrExpired
	}
	return nil
}

func (a *Authorization) verifyVersion2(request *Request, secret, virtualBucket string) error {
	resource := request.Path
	if virtualBucket != "" {
		resource = "/" + virtualBucket + resource
	}
	// botocore signs a bucket as /bucket/ although it sends /bucket.
	isBucket := strings.Count(resource, "/") == 1
	if a.matchesVersion2(request, secret, resource) || isBucket && a.matchesVersion2(request, secret, resource+"/") {
		return nil
	}
	return ErrMismatch
}

func (a *Authorization) matchesVersion2(request *Request, secret, resource string) bool {
	message := appendLines(nil, request.Method, request.Headers.Get("content-md5"), request.Headers.Get("content-type"), a.timestamp)

	// An x-amz- query parameter stands for a header, and may repeat one.
	var headers Fields
	for _, field := range slices.Concat(request.Headers, request.Query) {
		field.Name = strings.ToLower(field.Name)
		if strings.HasPrefix(field.Name, "x-amz-") && !slices.Contains(headers, field) {
			headers = append(headers, field)
		}
	}
	slices.SortStableFunc(headers, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	for index, header := range headers {
		if index > 0 && headers[index-1].Name == header.Name {
			message[len(message)-1] = ','
		} else {
			message = append(append(message, header.Name...), ':')
		}
		message = appendLines(message, strings.TrimSpace(header.Value))
	}

	message = append(message, resource...)
	separator := byte('?')
	for _, name := range version2Parameters {
		if value, found := request.Query.Lookup(name); found {
			message = append(append(message, separator), name...)
			if value != "" {
				message = append(append(message, '='), value...)
			}
			separator = '&'
		}
	}
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write(message)
	return hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(a.signature))
}
