package s3_test

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"plenum/internal/audit"
	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3"
)

const (
	enableVersioningXML = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
	versionHeader       = "x-amz-version-id"
	markerHeader        = "x-amz-delete-marker"
	unknownVersionID    = "00000000000000010000000000000000"
)

func (e *endpoint) enableVersioning() {
	e.t.Helper()
	require.Equal(e.t, http.StatusOK, e.sendSigned("PUT", "/tiles?versioning", enableVersioningXML).status)
}

// addVersion returns the version ID in the response to a write.
func (e *endpoint) addVersion(method, key, body string, headers ...string) string {
	e.t.Helper()
	actual := e.sendSigned(method, "/tiles/"+key, body, headers...)
	require.Less(e.t, actual.status, 300, actual.body)
	require.NotEmpty(e.t, actual.header.Get(versionHeader))
	return actual.header.Get(versionHeader)
}

// listVersionIDs returns the IDs of the objects and of the markers under prefix.
func (e *endpoint) listVersionIDs(prefix string) (objects, markers []string) {
	e.t.Helper()
	pages := sdk.NewListObjectVersionsPaginator(e.Client, &sdk.ListObjectVersionsInput{Bucket: bucket, Prefix: &prefix, MaxKeys: aws.Int32(2)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(e.ctx)
		require.NoError(e.t, err)
		for _, version := range page.Versions {
			objects = append(objects, *version.VersionId)
		}
		for _, marker := range page.DeleteMarkers {
			markers = append(markers, *marker.VersionId)
		}
	}
	return objects, markers
}

func TestVersioningIsEnabledButNeverSuspended(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	for content, code := range map[string]string{
		"<Status>Suspended</Status>": "NotImplemented", "<Status>Enabled</Status><MfaDelete>Enabled</MfaDelete>": "NotImplemented",
		"": "MalformedXML", "<Status>enabled</Status>": "MalformedXML", "<Status>Enabled</Status><ExcludeFolders>true</ExcludeFolders>": "NotImplemented",
	} {
		require.Equal(t, code, e.sendSigned("PUT", "/tiles?versioning", "<VersioningConfiguration>"+content+"</VersioningConfiguration>").code, content)
	}
	require.Empty(t, e.sendSigned("PUT", "/tiles/key", "").header.Get(versionHeader))
	for _, expected := range []types.BucketVersioningStatus{"", types.BucketVersioningStatusEnabled, types.BucketVersioningStatusEnabled} {
		actual, err := e.GetBucketVersioning(e.ctx, &sdk.GetBucketVersioningInput{Bucket: bucket})
		require.NoError(t, err)
		require.Equal(t, expected, actual.Status)
		e.enableVersioning()
	}
}

func TestVersionsAndMarkersHaveTheResponsesOfS3(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("before"))
	e.enableVersioning()
	require.Equal(t, "null", e.sendSigned("HEAD", "/tiles/key", "").header.Get(versionHeader))
	first := e.addVersion("PUT", "key", "first")
	deleted := e.sendSigned("DELETE", "/tiles/key", "")
	marker := deleted.header.Get(versionHeader)
	require.Equal(t, "true", deleted.header.Get(markerHeader))

	for range 2 { // The tombstone has the marker, and after its purge the history does.
		for target, expected := range map[string][4]string{
			"key":                               {"404", "NoSuchKey", marker, "true"},
			"key?versionId=" + marker:           {"405", "MethodNotAllowed", marker, "true"},
			"key?versionId=" + first:            {"200", "", first, ""},
			"key?versionId=null":                {"200", "", "null", ""},
			"key?tagging&versionId=" + first:    {"200", "", first, ""},
			"key?versionId=" + unknownVersionID: {"404", "NoSuchVersion", "", ""},
			"key?versionId=1":                   {"400", "InvalidArgument", "", ""},
			"absent":                            {"404", "NoSuchKey", "", ""},
		} {
			actual := e.sendSigned("GET", "/tiles/"+target, "")
			require.Equal(t, expected, [4]string{fmt.Sprint(actual.status), actual.code, actual.header.Get(versionHeader), actual.header.Get(markerHeader)}, target)
		}
		objects, markers := e.listVersionIDs("")
		require.Equal(t, []string{first, "null", marker}, append(objects, markers...))
		require.NotContains(t, e.sendSigned("GET", "/tiles", "").body, "<Contents>")
		require.Equal(t, "BucketNotEmpty", e.sendSigned("DELETE", "/tiles", "").code)
		require.Equal(t, "InvalidRequest", e.sendSigned("PUT", "/tiles/copy", "", "x-amz-copy-source", "tiles/key?versionId="+marker).code)
		require.Equal(t, "NoSuchKey", e.sendSigned("PUT", "/tiles/key", "", "If-Match", "*").code)
		e.cluster.WaitUntilCollected()
	}

	restored := e.sendSigned("DELETE", "/tiles/key?versionId="+marker, "")
	require.Equal(t, []string{"true", marker}, []string{restored.header.Get(markerHeader), restored.header.Get(versionHeader)})
	require.Equal(t, first, *e.requireContent("key", []byte("first")).VersionId)
	require.Equal(t, "NotImplemented", e.sendSigned("DELETE", "/tiles/key?versionId="+first, "", "If-Match", "*").code)

	copied := e.sendSigned("PUT", "/tiles/key", "", "x-amz-copy-source", "tiles/key?versionId=null")
	require.Equal(t, "null", copied.header.Get("x-amz-copy-source-version-id"))
	require.Equal(t, copied.header.Get(versionHeader), *e.requireContent("key", []byte("before")).VersionId)

	objects, _ := e.listVersionIDs("")
	batch := &types.Delete{}
	for _, id := range append(objects, first, unknownVersionID) {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: new("key"), VersionId: &id})
	}
	result, err := e.DeleteObjects(e.ctx, &sdk.DeleteObjectsInput{Bucket: bucket, Delete: batch})
	require.NoError(t, err)
	require.Len(t, result.Deleted, 5)
	require.Equal(t, http.StatusNoContent, e.sendSigned("DELETE", "/tiles", "").status)
}

func TestTagChangesAndRepeatedCompletionsAddNoVersion(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.enableVersioning()
	upload := "scan?uploadId=" + *e.createUpload("scan", "", "")
	e.sendSigned("PUT", "/tiles/"+upload+"&partNumber=1", "")
	first := e.addVersion("POST", upload, emptyPartXML)
	second := e.addVersion("PUT", "scan", "second", "If-Match", "*")
	require.Equal(t, first, e.addVersion("POST", upload, emptyPartXML))
	formatTags := func(value string) string {
		return "<TagSet><Tag><Key>a</Key><Value>" + value + "</Value></Tag></TagSet>"
	}
	require.Equal(t, second, e.addVersion("PUT", "scan?tagging", "<Tagging>"+formatTags(second)+"</Tagging>"))
	require.Equal(t, first, e.addVersion("PUT", "scan?tagging&versionId="+first, "<Tagging>"+formatTags(first)+"</Tagging>"))
	third := e.addVersion("PUT", "scan", "", "x-amz-copy-source", "tiles/scan", "x-amz-metadata-directive", "REPLACE")
	objects, _ := e.listVersionIDs("")
	require.Equal(t, []string{third, second, first}, objects)
	for _, id := range objects[1:] {
		require.Contains(t, e.sendSigned("GET", "/tiles/scan?tagging&versionId="+id, "").body, formatTags(id))
	}
	old, err := e.GetObject(e.ctx, &sdk.GetObjectInput{Bucket: bucket, Key: new("scan"), VersionId: &second, Range: new("bytes=1-2")})
	require.NoError(t, err)
	defer old.Body.Close()
	content, err := io.ReadAll(old.Body)
	require.NoError(t, err)
	require.Equal(t, "ec", string(content))
}

func TestNoKeyOrPolicyGainsTheRightsOfVersions(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	policy := strings.Replace(publicReadPolicy, `"s3:GetObject"`, `"s3:GetObjectVersion"`, 1)
	policy = strings.Replace(policy, `"Statement":[`, `"Statement":[{"Effect":"Allow","Principal":"*","Action":["s3:GetObject","s3:ListBucket"],`+
		`"Resource":["arn:aws:s3:::tiles","arn:aws:s3:::tiles/*"]},`, 1)
	require.Less(t, e.sendSigned("PUT", "/tiles?policy", policy).status, 300)
	e.enableVersioning()
	old, current := e.addVersion("PUT", "a/key", "old"), e.addVersion("PUT", "a/key", "current")
	send := func(key aws.Credentials, fields []string) response {
		request := e.newRequest(fields[0], fields[1], fields[2], fields[3:]...)
		if key.HasKeys() {
			e.signRequest(request, key)
		}
		return e.send(request)
	}
	for _, test := range []struct {
		right  catalog.Right
		fields []string
	}{
		{catalog.RightGetVersion, []string{"GET", "/tiles/a/key?versionId=" + old, ""}},
		{catalog.RightGetVersion, []string{"HEAD", "/tiles/a/key?versionId=" + old, ""}},
		{catalog.RightGetVersion, []string{"GET", "/tiles/a/key?tagging&versionId=" + old, ""}},
		{catalog.RightGetVersion, []string{"DELETE", "/tiles/a/key?tagging&versionId=" + old, ""}},
		{catalog.RightGetVersion, []string{"PUT", "/tiles/a/copy", "", "x-amz-copy-source", "tiles/a/key?versionId=" + old}},
		{catalog.RightListVersions, []string{"GET", "/tiles?versions&prefix=a/", ""}},
		{catalog.RightDeleteVersion, []string{"POST", "/tiles?delete", "<Delete><Object><Key>a/key</Key><VersionId>" + old + "</VersionId></Object></Delete>"}},
		{catalog.RightDeleteVersion, []string{"DELETE", "/tiles/a/key?versionId=" + current, ""}},
	} {
		before := e.sendSigned("GET", "/tiles?versions", "").body
		other := e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightAll &^ test.right, "tiles/b/": test.right})
		for _, key := range []aws.Credentials{{}, other} {
			actual := send(key, test.fields)
			require.True(t, actual.status == http.StatusForbidden || strings.Contains(actual.body, "<Code>AccessDenied"), "%v: %v", test.fields, actual)
			// Clients pin the version that a HEAD or their own PUT has returned.
			require.Equal(t, "current", send(key, []string{"GET", "/tiles/a/key?versionId=" + current, ""}).body)
		}
		require.Equal(t, before, e.sendSigned("GET", "/tiles?versions", "").body)
		actual := send(e.createAccessKey(map[string]catalog.Right{"tiles/a/": test.right | catalog.RightPut}), test.fields)
		require.True(t, actual.status < 300 && !strings.Contains(actual.body, "<Error>"), "%v: %v", test.fields, actual)
	}
	purger := e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightDeleteVersion})
	require.Equal(t, "AccessDenied", send(purger, []string{"DELETE", "/tiles/a/copy", ""}).code)
}

func TestHandedOffWriteMakesOneVersion(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	other := e.startOtherServer(gatewayOptions)
	e.enableVersioning()
	for index, later := range []string{"nothing", "overwrite", "removal"} {
		for _, method := range []string{"PUT", "DELETE"} {
			key := fmt.Sprint(method, index)
			e.addVersion("PUT", key, "base")
			request := e.newForwardedRequest(rootCredentials, method, "/tiles/"+key, "content")
			token, missed := e.releaseFirstAttempt(request)
			id := missed.header.Get(versionHeader)
			switch later {
			case "overwrite":
				e.addVersion("PUT", key, "later")
			case "removal":
				e.addVersion("DELETE", key+"?versionId="+id, "")
				e.addVersion("PUT", key, "later")
			}
			before := e.sendSigned("GET", "/tiles?versions", "").body
			actual := other.handOff(request, token)
			if later != "removal" || actual.status != http.StatusServiceUnavailable { // A purge may have fenced it.
				require.Equal(t, missed.status, actual.status, actual.body)
				require.Equal(t, id, actual.header.Get(versionHeader))
			}
			require.Equal(t, before, e.sendSigned("GET", "/tiles?versions", "").body)
		}
	}

	request := e.newForwardedRequest(rootCredentials, "PUT", "/tiles/unsent", "content")
	first := e.forwardRequest(request)
	token := first.receiveOffer()
	first.refuseOffer()
	actual := other.forwardRequest(request.withHeader(gatewayprotocol.HandoffHeader, token)).releaseAllOffers()
	objects, _ := e.listVersionIDs("unsent")
	require.Equal(t, []string{actual.header.Get(versionHeader)}, objects)
}

func TestAuditLogHasVersionIDs(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	log := audit.Open(directory, audit.MinSize, slog.New(slog.DiscardHandler))
	e := startEndpoint(t, s3.Options{Audit: log})
	e.enableVersioning()
	first, second := e.addVersion("PUT", "key", ""), e.addVersion("PUT", "key", "")
	marker := e.addVersion("DELETE", "key", "")
	e.sendSigned("POST", "/tiles?delete", "<Delete><Object><Key>absent</Key></Object><Object><Key>key</Key><VersionId>"+first+"</VersionId></Object></Delete>")
	log.Close()
	events, _ := readAuditEvents(t, filepath.Join(directory, "objects.log"))
	var actual [][2][]string
	for _, event := range events {
		actual = append(actual, [2][]string{event.VersionIDs, event.NewVersionIDs})
	}
	require.Equal(t, [][2][]string{{nil, {second}}, {nil, {marker}}, {{"", first}, nil}}, actual)
}
