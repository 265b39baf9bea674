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
	case expiry > now.Add(MaxPresignLifetime+MaxClockSkew).Unix():
		// The URL has no signing time, so only its remaining lifetime is known.
		return fmt.Errorf("%w: Expires must be at most %.0f seconds from now",
			ErrMalformedQuery, MaxPresignLifetime.Seconds())
	}
	return checkVersion2Fields(request)
}

// checkVersion2Fields refuses fields that have the same string to sign as other
// fields would. Version 2 joins names and values without escaping its separators.
func checkVersion2Fields(request *Request) error {
	headers := getVersion2Headers(request)
	for index, header := range headers {
		isRepeated := index > 0 && headers[index-1].Name == header.Name
		if isRepeated || strings.ContainsAny(header.Name, ":\n") || strings.Contains(header.Value, "\n") {
			return fmt.Errorf("%w: with Version 2, %q must have one value and no separator",
				ErrMalformedQuery, header.Name)
		}
	}
	for index, header := range request.Headers {
		if header.Name == "content-type" && request.Headers[:index].Has(header.Name) {
			return fmt.Errorf("%w: with Version 2, %q must have one value", ErrMalformedQuery, header.Name)
		}
	}
	for _, name := range version2Parameters {
		for _, element := range strings.Split(request.Query.Get(name), "&")[1:] {
			if other, _, _ := strings.Cut(element, "="); slices.Contains(version2Parameters, other) {
				return fmt.Errorf("%w: with Version 2, the value of %s cannot contain &%s",
					ErrMalformedQuery, name, other)
			}
		}
	}
	return nil
}

// getVersion2Headers returns the x-amz- headers in order. A query parameter with
// such a name stands for a header, and may repeat one.
func getVersion2Headers(request *Request) (headers Fields) {
	for _, field := range slices.Concat(request.Headers, request.Query) {
		field.Name = strings.ToLower(field.Name)
		if strings.HasPrefix(field.Name, "x-amz-") && !slices.Contains(headers, field) {
			headers = append(headers, field)
		}
	}
	slices.SortFunc(headers, compareNames)
	return headers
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
	for _, header := range getVersion2Headers(request) {
		message = appendLines(message, header.Name+":"+strings.TrimFunc(header.Value, getSpacePredicate(header.Name)))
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
