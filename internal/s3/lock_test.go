package s3_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/s3"
)

const (
	modeHeader, untilHeader  = "x-amz-object-lock-mode", "x-amz-object-lock-retain-until-date"
	holdHeader, bypassHeader = "x-amz-object-lock-legal-hold", "x-amz-bypass-governance-retention"
	earlyDate, lateDate      = "2200-01-01T00:00:00.000Z", "2200-01-01T00:00:00.001Z"
	holdOnXML, holdOffXML    = "<LegalHold><Status>ON</Status></LegalHold>", "<LegalHold><Status>OFF</Status></LegalHold>"
)

func formatLockConfiguration(retention string) string {
	if retention != "" {
		retention = "<Rule><DefaultRetention>" + retention + "</DefaultRetention></Rule>"
	}
	return "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" + retention + "</ObjectLockConfiguration>"
}

func formatRetention(mode, date string) string {
	return "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + date + "</RetainUntilDate></Retention>"
}

// requireCode requires an error code, or a success if that is empty.
func (e *endpoint) requireCode(expected, method, target, body string, headers ...string) {
	e.t.Helper()
	actual := e.sendSigned(method, target, body, headers...)
	require.True(e.t, actual.code == expected && (expected != "" || actual.status < 300), "%s %s %s %v: %v", method, target, body, headers, actual)
}

func startLockedEndpoint(t *testing.T) *endpoint {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.enableVersioning()
	e.requireCode("", "PUT", "/tiles?object-lock", formatLockConfiguration(""))
	return e
}

func (e *endpoint) getLockHeaders(key string) string {
	header := e.sendSigned("HEAD", "/tiles/"+key, "").header
	return strings.TrimSpace(header.Get(modeHeader) + " " + header.Get(untilHeader) + " " + header.Get(holdHeader))
}

func TestLocksNeedTheirConfiguration(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", nil)
	e.requireCode("InvalidBucketState", "PUT", "/tiles?object-lock", formatLockConfiguration(""))
	for range 2 {
		before := e.sendSigned("GET", "/tiles?versions", "").body
		e.requireCode("ObjectLockConfigurationNotFoundError", "GET", "/tiles?object-lock", "")
		e.requireCode("BucketAlreadyOwnedByYou", "PUT", "/tiles", "", "x-amz-bucket-object-lock-enabled", "true")
		e.requireCode("InvalidRequest", "PUT", "/tiles/key", "content", holdHeader, "ON")
		e.requireCode("InvalidRequest", "PUT", "/tiles/copy", "", "x-amz-copy-source", "tiles/key", holdHeader, "ON")
		e.requireCode("InvalidRequest", "POST", "/tiles/key?uploads", "", modeHeader, "GOVERNANCE", untilHeader, earlyDate)
		e.requireCode("InvalidRequest", "PUT", "/tiles/key?retention", formatRetention("COMPLIANCE", earlyDate))
		e.requireCode("InvalidRequest", "PUT", "/tiles/key?legal-hold", holdOnXML)
		e.requireCode("InvalidRequest", "GET", "/tiles/key?retention", "")
		e.requireCode("InvalidRequest", "GET", "/tiles/key?legal-hold", "")
		require.Equal(t, before, e.sendSigned("GET", "/tiles?versions", "").body)
		e.enableVersioning()
	}
	e.requireCode("", "PUT", "/tiles?object-lock", formatLockConfiguration(""))
	e.requireCode("NoSuchObjectLockConfiguration", "GET", "/tiles/key?retention", "")
	e.requireCode("NoSuchObjectLockConfiguration", "GET", "/tiles/key?legal-hold", "")
	e.requireCode("", "PUT", "/tiles/key?legal-hold", holdOnXML)
	e.addVersion("PUT", "key", "next")
	e.requireCode("AccessDenied", "DELETE", "/tiles/key?versionId=null", "")

	for range 2 {
		e.requireCode("", "PUT", "/locked", "", "x-amz-bucket-object-lock-enabled", "True")
		require.Contains(t, e.sendSigned("GET", "/locked?versioning", "").body, "Enabled")
		require.Contains(t, e.sendSigned("GET", "/locked?object-lock", "").body, "Enabled")
	}
	e.requireCode("", "DELETE", "/locked", "")
	e.requireCode("", "PUT", "/locked", "")
	e.requireCode("ObjectLockConfigurationNotFoundError", "GET", "/locked?object-lock", "")
}

func TestInvalidLocksAreRefused(t *testing.T) {
	e := startLockedEndpoint(t)
	e.putBytes("key", nil)
	for retention, code := range map[string]string{
		"<Mode>GOVERNANCE</Mode>": "MalformedXML", "<Mode>governance</Mode><Days>1</Days>": "MalformedXML", "<Days>1</Days>": "MalformedXML",
		"<Mode>GOVERNANCE</Mode><Days>1</Days><Years>1</Years>": "MalformedXML", "<Mode>GOVERNANCE</Mode><Days>0</Days>": "InvalidRetentionPeriod",
		"<Mode>GOVERNANCE</Mode><Years>-1</Years>": "InvalidRetentionPeriod", "<Mode>COMPLIANCE</Mode><Days>65537</Days>": "InvalidRetentionPeriod",
	} {
		e.requireCode(code, "PUT", "/tiles?object-lock", formatLockConfiguration(retention))
	}
	e.requireCode("MalformedXML", "PUT", "/tiles?object-lock", strings.Replace(formatLockConfiguration(""), ">Enabled<", ">Disabled<", 1))
	for _, invalid := range [][2]string{{"GOVERNANCE", ""}, {"", earlyDate}, {"x", earlyDate}, {"COMPLIANCE", "2200-01-01"}, {"COMPLIANCE", "9999-12-31T23:59:59.9999Z"}} {
		e.requireCode("MalformedXML", "PUT", "/tiles/key?retention", formatRetention(invalid[0], invalid[1]))
		e.requireCode("InvalidArgument", "PUT", "/tiles/key", "", modeHeader, invalid[0], untilHeader, invalid[1])
	}
	e.requireCode("InvalidArgument", "PUT", "/tiles/key?retention", formatRetention("COMPLIANCE", "1999-01-01T00:00:00Z"))
	e.requireCode("MalformedXML", "PUT", "/tiles/key?legal-hold", "<LegalHold><Status>on</Status></LegalHold>")
	e.requireCode("InvalidArgument", "PUT", "/tiles/key", "", holdHeader, "on")
	e.requireCode("NotImplemented", "PUT", "/tiles/key?tagging", "<Tagging><TagSet/></Tagging>", holdHeader, "ON")
	e.requireCode("NoSuchKey", "PUT", "/tiles/absent?legal-hold", holdOnXML)
	e.requireCode("NoSuchVersion", "PUT", "/tiles/key?legal-hold&versionId="+unknownVersionID, holdOnXML)
	require.Empty(t, e.getLockHeaders("key"))
	e.requireCode("MethodNotAllowed", "PUT", "/tiles/key?legal-hold&versionId="+e.addVersion("DELETE", "key", ""), holdOnXML)
}

func TestRetentionYieldsOnlyAsItsModeAllows(t *testing.T) {
	e := startLockedEndpoint(t)
	for _, mode := range []string{"GOVERNANCE", "COMPLIANCE"} {
		otherMode, bypassCode := "COMPLIANCE", ""
		if mode == otherMode {
			otherMode, bypassCode = "GOVERNANCE", "AccessDenied"
		}
		for _, isCurrent := range []bool{true, false} {
			key := fmt.Sprint(mode, isCurrent)
			id := e.addVersion("PUT", key, "content", modeHeader, mode, untilHeader, earlyDate)
			version := key + "?versionId=" + id
			if !isCurrent {
				e.addVersion("DELETE", key, "")
			}
			e.requireCode("", "PUT", "/tiles/"+version+"&retention", formatRetention(mode, "2200-01-01T01:00:00.0001+01:00"))
			e.requireCode("", "DELETE", "/tiles/"+version+"&tagging", "")
			weakenings := []string{formatRetention(mode, earlyDate), formatRetention(otherMode, lateDate), "<Retention/>"}
			for _, weakening := range weakenings {
				e.requireCode("AccessDenied", "PUT", "/tiles/"+version+"&retention", weakening)
			}
			e.requireCode("AccessDenied", "DELETE", "/tiles/"+version, "")
			batch := "<Delete><Object><Key>" + key + "</Key><VersionId>" + id + "</VersionId></Object></Delete>"
			require.Contains(t, e.sendSigned("POST", "/tiles?delete", batch).body, "<Code>AccessDenied")
			require.Equal(t, mode+" "+lateDate, e.getLockHeaders(version))
			require.Contains(t, e.sendSigned("GET", "/tiles/"+version+"&retention", "").body, lateDate)

			e.requireCode(bypassCode, "PUT", "/tiles/"+version+"&retention", weakenings[0], bypassHeader, "true")
			require.Equal(t, bypassCode != "", strings.Contains(e.sendSigned("POST", "/tiles?delete", batch, bypassHeader, "true").body, "<Error>"))
			e.requireCode(bypassCode, "DELETE", "/tiles/"+version, "", bypassHeader, "true")
			require.Equal(t, bypassCode != "", e.sendSigned("GET", "/tiles/"+version, "").body == "content")
		}
	}
	e.requireCode("BucketNotEmpty", "DELETE", "/tiles", "")
}

func TestLegalHoldIsIndependentOfRetention(t *testing.T) {
	e := startLockedEndpoint(t)
	version := "/tiles/key?versionId=" + e.addVersion("PUT", "key", "", holdHeader, "ON", modeHeader, "GOVERNANCE", untilHeader, earlyDate)
	e.requireCode("", "DELETE", "/tiles/key?versionId="+e.addVersion("PUT", "key", "next"), "")
	e.requireCode("", "PUT", version+"&retention", "<Retention/>", bypassHeader, "true")
	e.requireCode("AccessDenied", "DELETE", version, "", bypassHeader, "true")
	require.Equal(t, "ON", e.getLockHeaders("key"))
	e.requireCode("", "PUT", version+"&legal-hold", holdOffXML)
	require.Contains(t, e.sendSigned("GET", version+"&legal-hold", "").body, "<Status>OFF<")
	e.requireCode("", "DELETE", version, "")
}

func TestEveryNewVersionGetsItsOwnLockOrTheDefault(t *testing.T) {
	e := startLockedEndpoint(t)
	e.putBytes("before", nil)
	e.requireCode("", "PUT", "/tiles?object-lock", formatLockConfiguration("<Mode>COMPLIANCE</Mode><Days>2</Days>"))
	configuration, err := e.GetObjectLockConfiguration(e.ctx, &sdk.GetObjectLockConfigurationInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, &types.DefaultRetention{Mode: "COMPLIANCE", Days: aws.Int32(2)}, configuration.ObjectLockConfiguration.Rule.DefaultRetention)
	e.addVersion("PUT", "source", "", holdHeader, "ON", modeHeader, "GOVERNANCE", untilHeader, lateDate)
	for name, write := range map[string]func(key string, headers ...string){
		"put": func(key string, headers ...string) { e.addVersion("PUT", key, "content", headers...) },
		"copy": func(key string, headers ...string) {
			e.addVersion("PUT", key, "", append(headers, "x-amz-copy-source", "tiles/source")...)
		},
		"multipart": func(key string, headers ...string) {
			_, rest, _ := strings.Cut(e.sendSigned("POST", "/tiles/"+key+"?uploads", "", headers...).body, "<UploadId>")
			uploadID, _, _ := strings.Cut(rest, "<")
			e.requireCode("", "PUT", "/tiles/"+key+"?partNumber=1&uploadId="+uploadID, "")
			e.addVersion("POST", key+"?uploadId="+uploadID, emptyPartXML)
		},
	} {
		start := time.Now()
		write(name)
		object, err := e.HeadObject(e.ctx, &sdk.HeadObjectInput{Bucket: bucket, Key: &name})
		require.NoError(t, err)
		require.Equal(t, "COMPLIANCE", string(object.ObjectLockMode)+string(object.ObjectLockLegalHoldStatus), name)
		require.WithinRange(t, object.ObjectLockRetainUntilDate.Add(-48*time.Hour), start, time.Now().Add(time.Second), name)
		write(name, holdHeader, "ON", modeHeader, "GOVERNANCE", untilHeader, earlyDate)
		require.Equal(t, "GOVERNANCE "+earlyDate+" ON", e.getLockHeaders(name), name)
	}
	e.requireCode("", "DELETE", "/tiles/before?tagging", "")
	require.Empty(t, e.getLockHeaders("before"))
	e.requireCode("", "DELETE", "/tiles/put?versionId="+e.addVersion("DELETE", "put", ""), "")
}

func TestLocksHaveRightsOfTheirOwn(t *testing.T) {
	e := startLockedEndpoint(t)
	e.requireCode("", "PUT", "/tiles?policy", publicReadPolicy)
	version := "/tiles/a/key?versionId=" + e.addVersion("PUT", "a/key", "", modeHeader, "GOVERNANCE", untilHeader, earlyDate)
	require.Empty(t, e.send(e.newRequest("GET", "/tiles/a/key", "")).header.Get(modeHeader))
	require.Equal(t, http.StatusForbidden, e.send(e.newRequest("GET", "/tiles/a/key?retention", "")).status)
	for _, test := range []struct {
		right, others catalog.Right
		fields        []string
	}{
		{catalog.RightRetain, 0, []string{"PUT", version + "&retention", formatRetention("GOVERNANCE", lateDate)}},
		{catalog.RightRetain, put, []string{"PUT", "/tiles/a/new", "", modeHeader, "GOVERNANCE", untilHeader, earlyDate}},
		{catalog.RightRetain, put, []string{"POST", "/tiles/a/new?uploads", "", modeHeader, "GOVERNANCE", untilHeader, earlyDate}},
		{catalog.RightLegalHold, 0, []string{"PUT", version + "&legal-hold", holdOffXML}},
		{catalog.RightLegalHold, put | get, []string{"PUT", "/tiles/a/new", "", holdHeader, "ON", "x-amz-copy-source", "tiles/a/key"}},
		{catalog.RightBypassGovernance, catalog.RightRetain, []string{"PUT", version + "&retention", formatRetention("GOVERNANCE", earlyDate), bypassHeader, "true"}},
		{catalog.RightBypassGovernance, catalog.RightDeleteVersion, []string{"DELETE", version, "", bypassHeader, "true"}},
	} {
		send := func(rights map[string]catalog.Right) response {
			request := e.newRequest(test.fields[0], test.fields[1], test.fields[2], test.fields[3:]...)
			e.signRequest(request, e.createAccessKey(rights))
			return e.send(request)
		}
		require.Equal(t, "AccessDenied", send(map[string]catalog.Right{"tiles": catalog.RightAll &^ test.right, "tiles/b/": test.right}).code, test.fields)
		require.Less(t, send(map[string]catalog.Right{"tiles/a/": test.right | test.others}).status, 300, test.fields)
	}
}
