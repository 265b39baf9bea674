package s3_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3"
)

func TestLifecycleRulesAreStoredAndAnnounced(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	get := &sdk.GetBucketLifecycleConfigurationInput{Bucket: bucket}
	_, err := e.GetBucketLifecycleConfiguration(e.ctx, get)
	requireErrorCode(t, "NoSuchLifecycleConfiguration", err)

	rules := []types.LifecycleRule{{
		ID: new("raw \"tiles\"\n"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("raw/")},
		Expiration:                     &types.LifecycleExpiration{Date: new(time.Date(2200, 1, 2, 0, 0, 0, 0, time.UTC))},
		AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(3))},
	}, {
		ID: new("off"), Status: types.ExpirationStatusDisabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")},
		Expiration: &types.LifecycleExpiration{Days: new(int32(30))},
	}}
	put := &sdk.PutBucketLifecycleConfigurationInput{Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules}}
	_, err = e.newClient(e.createAccessKey(map[string]catalog.Right{*bucket: catalog.RightWrite})).PutBucketLifecycleConfiguration(e.ctx, put)
	requireErrorCode(t, "AccessDenied", err)
	_, err = e.PutBucketLifecycleConfiguration(e.ctx, put)
	require.NoError(t, err)
	stored, err := e.GetBucketLifecycleConfiguration(e.ctx, get)
	require.NoError(t, err)
	require.Equal(t, rules, stored.Rules)

	const expected = `expiry-date="Thu, 02 Jan 2200 00:00:00 GMT", rule-id="raw%20%22tiles%22%0A"`
	for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodHead} {
		require.Equal(t, expected, e.sendSigned(method, "/tiles/raw/key", "").header.Get("x-amz-expiration"), method)
		require.Empty(t, e.sendSigned(method, "/tiles/other", "").header.Get("x-amz-expiration"), method)
	}
	require.Equal(t, expected, e.sendSigned("PUT", "/tiles/raw/copy", "", "x-amz-copy-source", "/tiles/other").header.Get("x-amz-expiration"))
	require.Empty(t, e.sendSigned("PUT", "/tiles/copy", "", "x-amz-copy-source", "/tiles/raw/key").header.Get("x-amz-expiration"))

	_, err = e.DeleteBucketLifecycle(e.ctx, &sdk.DeleteBucketLifecycleInput{Bucket: bucket})
	require.NoError(t, err)
	_, err = e.GetBucketLifecycleConfiguration(e.ctx, get)
	requireErrorCode(t, "NoSuchLifecycleConfiguration", err)
	require.Empty(t, e.sendSigned(http.MethodHead, "/tiles/raw/key", "").header.Get("x-amz-expiration"))
}

func TestInvalidAndUnimplementedLifecycleRulesAreRefused(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	const enabled, days = "<Status>Enabled</Status>", "<Expiration><Days>1</Days></Expiration>"
	expiration := func(content string) string { return enabled + "<Expiration>" + content + "</Expiration>" }
	for rule, code := range map[string]string{
		enabled + days + "<Transition><Days>1</Days></Transition>":                             "NotImplemented",
		enabled + "<NoncurrentVersionExpiration/>":                                             "InvalidArgument",
		enabled + days + "<NoncurrentVersionTransition/>":                                      "NotImplemented",
		enabled + days + "<Filter><Tag><Key>a</Key></Tag></Filter>":                            "NotImplemented",
		enabled + days + "<Filter><And><Prefix>a</Prefix><ObjectSizeLessThan/></And></Filter>": "NotImplemented",
		enabled + days + "<Filter><prefix>a</prefix></Filter>":                                 "NotImplemented",
		enabled + days + "<Filter>a</Filter>":                                                  "MalformedXML",
		enabled + days + "<Filter><Prefix><Value>a</Value></Prefix></Filter>":                  "MalformedXML",
		expiration("<Days>1</Days><ExpiredObjectDeleteMarker>1</ExpiredObjectDeleteMarker>"):   "MalformedXML",
		enabled + days + "<Prefix>a</Prefix><Filter><Prefix/></Filter>":                        "MalformedXML",
		enabled + days + days:                                                              "MalformedXML",
		"<Status>enabled</Status>" + days:                                                  "MalformedXML",
		expiration(""):                                                                     "MalformedXML",
		expiration("<Date>tomorrow</Date>"):                                                "MalformedXML",
		expiration("<Days>0</Days>"):                                                       "InvalidArgument",
		expiration("<Days>9999999999</Days>"):                                              "InvalidArgument",
		expiration("<Days>1</Days><Date>2030-01-01T00:00:00Z</Date>"):                      "MalformedXML",
		expiration("<Date>2030-01-01T01:00:00Z</Date>"):                                    "InvalidArgument",
		enabled + "<AbortIncompleteMultipartUpload/>":                                      "InvalidArgument",
		enabled + days + "<ID>" + strings.Repeat("i", 256) + "</ID>":                       "InvalidArgument",
		enabled + days + "<Prefix>" + strings.Repeat("p", 1025) + "</Prefix>":              "InvalidArgument",
		enabled + days + "<ID>a</ID></Rule><Rule><ID>a</ID>" + enabled + days:              "InvalidArgument",
		strings.Repeat(enabled+days+"</Rule><Rule>", 1000) + enabled + days + "<ID>a</ID>": "MalformedXML",
		enabled: "InvalidRequest",
	} {
		body := fmt.Sprintf("<LifecycleConfiguration><Rule>%s</Rule></LifecycleConfiguration>", rule)
		assert.Equal(t, code, e.sendSigned(http.MethodPut, "/tiles?lifecycle", body).code, "%.200s", rule)
	}
	require.Equal(t, "NoSuchLifecycleConfiguration", e.sendSigned(http.MethodGet, "/tiles?lifecycle", "").code)
}
