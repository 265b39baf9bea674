package s3_test

import (
	"encoding/xml"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/s3"
	"plenum/internal/sigv4"
	"plenum/internal/testcluster"
)

func TestEveryWriteOperationWaitsForItsRelease(t *testing.T) {
	t.Parallel()
	var refusedOperations sync.Map
	e := startEndpoint(t, s3.Options{Observe: func(operation s3.Operation, status int, _ time.Duration) {
		if status == http.StatusServiceUnavailable {
			refusedOperations.Store(operation, nil)
		}
	}})
	// An earlier write may still be on its way to its last member, so the test compares records instead of counting messages.
	applies := e.cluster.Observe(testcluster.Requests("Apply").From(0))
	listSentRecords := func() map[record.KeyVersion]bool {
		records := map[record.KeyVersion]bool{}
		for _, message := range applies.GetMessages() {
			for _, item := range message.Request.(*replica.ApplyRequest).Items {
				records[item.KeyVersion()] = true
			}
		}
		return records
	}
	etag := e.putBytes("key", []byte("content"))
	for _, key := range []string{"source", "deleted", "matched", "listed", "tensorstore"} {
		e.putBytes(key, []byte("content"))
	}
	uploadID, abortedID := e.createUpload("scan", "", ""), e.createUpload("aborted", "", "")
	part := e.uploadPart(uploadID, 1, []byte("part"))
	upload, aborted := "/tiles/scan?uploadId="+*uploadID, "/tiles/aborted?uploadId="+*abortedID
	readState := func() (state []string) {
		for _, target := range []string{
			"/", "/tiles", "/tiles/key", "/tiles/key?tagging", "/tiles?policy", "/tiles?cors", "/tiles?lifecycle", "/tiles?uploads", upload,
			"/tiles?versioning", "/tiles?versions", "/tiles?object-lock", "/tiles/key?retention", "/tiles/key?legal-hold",
		} {
			if actual := e.sendSigned("GET", target, ""); actual.status == http.StatusOK {
				state = append(state, target, actual.header.Get("Cache-Control"), actual.body)
			}
		}
		return state
	}

	const source = "x-amz-copy-source"
	// The fields are the method, target, body and headers. Each request changes the result of readState.
	for _, fields := range [][]string{
		{"PUT", "/tiles/key", "conditional", "If-Match", etag},
		{"PUT", "/tiles/key", "plain"},
		{"PUT", "/tiles/key", "after 100 Continue", "Expect", "100-continue"},
		{"PUT", "/tiles/large", string(makeBody(8<<20 + 1))},
		{"PUT", "/tiles/new", "", "If-None-Match", "*"},
		{"PUT", "/tiles/key", "", source, "tiles/source"},
		{"PUT", "/tiles/key", "", source, "tiles/key", "x-amz-metadata-directive", "REPLACE", "Cache-Control", "private"},
		{"PUT", "/tiles/key?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>1</Value></Tag></TagSet></Tagging>"},
		{"DELETE", "/tiles/key?tagging", ""},
		{"DELETE", "/tiles/deleted", "a body that the operation ignores"},
		{"DELETE", "/tiles/matched", "", "If-Match", etag},
		{"POST", "/tiles?delete", "<Delete><Object><Key>listed</Key></Object></Delete>"},
		{"POST", "/tiles/other?uploads", ""},
		{"PUT", upload + "&partNumber=2", "part"},
		{"PUT", upload + "&partNumber=3", "", source, "tiles/source"},
		{"POST", upload, formatCompletion(*part.ETag)},
		{"DELETE", aborted, ""},
		{"PUT", "/tiles?policy", publicReadPolicy},
		{"DELETE", "/tiles?policy", ""},
		{"PUT", "/tiles?cors", viewerCORS},
		{"DELETE", "/tiles?cors", ""},
		{"PUT", "/tiles?lifecycle", "<LifecycleConfiguration><Rule><ID>old</ID><Filter><Prefix>old/</Prefix></Filter>" +
			"<Status>Enabled</Status><Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>"},
		{"DELETE", "/tiles?lifecycle", ""},
		{"PUT", "/new", ""},
		{"DELETE", "/new", ""},
		{"PUT", "/tiles?versioning", enableVersioningXML},
		{"PUT", "/tiles/key?tagging", "<Tagging><TagSet><Tag><Key>b</Key><Value>2</Value></Tag></TagSet></Tagging>"},
		{"PUT", "/tiles/key", "a version"},
		{"DELETE", "/tiles/key?versionId=null", ""},
		{"PUT", "/tiles?object-lock", formatLockConfiguration("")},
		{"PUT", "/tiles/key?retention", formatRetention("GOVERNANCE", earlyDate)},
		{"PUT", "/tiles/key?legal-hold", holdOnXML},
		{"POST", "/tiles?delete", "<Delete><Object><Key>key</Key></Object><Object><Key>absent</Key></Object></Delete>"},
	} {
		name, request := fields[0]+" "+fields[1], e.newForwardedRequest(rootCredentials, fields[0], fields[1], fields[2], fields[3:]...)
		expected := readState()
		earlierRecords := listSentRecords()
		require.NotEmpty(t, earlierRecords)
		c := e.forwardRequest(request)
		c.receiveOffer()
		require.Equal(t, "ServiceUnavailable", c.refuseOffer().code, name)
		require.Equal(t, earlierRecords, listSentRecords(), "%s sent a record without a release", name)

		// An operation with several writes shows nothing before its last release.
		for releaseCount, isFinished := 1, false; !isFinished; releaseCount++ {
			require.Equal(t, expected, readState(), name)
			c = e.forwardRequest(request)
			offer, final := c.receiveOfferOrResponse()
			for count := 0; count < releaseCount && offer != ""; count++ {
				c.sendRelease()
				offer, final = c.receiveOfferOrResponse()
			}
			if isFinished = offer == ""; isFinished {
				require.Less(t, final.status, 300, "%s: %s", name, final.body)
			} else {
				c.refuseOffer()
			}
		}
		require.NotEqual(t, expected, readState(), name)
		e.cluster.WaitUntilConverged()
	}

	// The last three only confirm a value that cannot change.
	readOperation := regexp.MustCompile(`^(Get|Head|List|Health$|Preflight$|Unknown$|PutObjectAcl$|PutBucketAcl$|PutBucketOwnershipControls$)`)
	for operation := range s3.Operation(s3.OperationCount) {
		_, isCovered := refusedOperations.Load(operation)
		require.True(t, isCovered || readOperation.MatchString(operation.String()), "this test has no request for %s", operation)
	}
}

func TestGatewayReusesItsConnectionAfterARelease(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"http", "https"} {
		e := startProtocolEndpoint(t, protocol, s3.Options{})
		c := e.connect()
		for _, size := range []int{0, 1, 100 << 10, 5} {
			request := e.newForwardedRequest(rootCredentials, "PUT", "/tiles/key", string(makeBody(size)))
			c.sendText(request.head + "\r\n" + request.body)
			c.receiveOffer()
			time.Sleep(120 * time.Millisecond) // The node's read times out meanwhile.
			c.sendRelease()
			require.Equal(t, http.StatusOK, c.receiveResponse().status)
			e.requireContent("key", makeBody(size))
		}
	}
}

func TestUnansweredOfferEndsItsConnection(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{Limits: s3.Limits{TransferTimeout: time.Second}})
	request := e.newForwardedRequest(rootCredentials, "PUT", "/tiles/key", "content")
	silent, confused := e.forwardRequest(request), e.forwardRequest(request)
	silent.receiveOffer()
	confused.receiveOffer()
	confused.sendText("GET / HTTP/1.1\r\n")
	for _, c := range []*connection{confused, silent} {
		require.Equal(t, "ServiceUnavailable", c.receiveResponse().code)
		require.Empty(t, c.waitUntilClosed())
	}
	e.requireAbsent("key")
}

func TestLateReleaseDoesNotOutliveARevocation(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	rights := map[string]catalog.Right{"tiles": catalog.RightWrite}
	revoked, valid := e.createAccessKey(rights), e.createAccessKey(rights)
	connections := map[string]*connection{
		"revoked/plain":       e.forwardRequest(e.newForwardedRequest(revoked, "PUT", "/tiles/revoked/plain", "late")),
		"revoked/conditional": e.forwardRequest(e.newForwardedRequest(revoked, "PUT", "/tiles/revoked/conditional", "late", "If-None-Match", "*")),
		"valid/plain":         e.forwardRequest(e.newForwardedRequest(valid, "PUT", "/tiles/valid/plain", "late")),
		"valid/conditional":   e.forwardRequest(e.newForwardedRequest(valid, "PUT", "/tiles/valid/conditional", "late", "If-None-Match", "*")),
	}
	for _, c := range connections {
		c.receiveOffer()
	}
	require.NoError(t, e.cluster.Nodes[1].GetCatalog().RevokeAccessKey(e.ctx, revoked.AccessKeyID))
	time.Sleep(gatewayprotocol.MaxReleaseDelay)
	for key, c := range connections {
		c.sendRelease()
		if actual := c.releaseAllOffers(); strings.HasPrefix(key, "valid/") {
			require.Equal(t, http.StatusOK, actual.status, actual.body)
			e.requireContent(key, []byte("late"))
		} else {
			require.GreaterOrEqual(t, actual.status, http.StatusForbidden)
			e.requireAbsent(key)
		}
	}
}

func TestGatewayStartsTheEarlyResponseOfACopy(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("source", []byte("content"))
	target := "/tiles/scan?partNumber=1&uploadId=" + *e.createUpload("scan", "", "")
	c := e.forwardRequest(e.newForwardedRequest(rootCredentials, "PUT", target, "", "x-amz-copy-source", "tiles/source"))
	var interim sigv4.Fields
	statusLine, err := c.reader.ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 102 Processing\r\n", statusLine)
	for line, _ := c.reader.ReadString('\n'); len(line) > 2; line, _ = c.reader.ReadString('\n') {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
		interim = append(interim, sigv4.Field{Name: name, Value: value})
	}
	headers, prefix, isEarlyResponse := gatewayprotocol.ParseEarlyResponse(interim)
	require.True(t, isEarlyResponse, interim)
	require.Equal(t, xml.Header, string(prefix))

	actual := c.releaseAllOffers()
	require.Equal(t, http.StatusOK, actual.status)
	require.True(t, strings.HasPrefix(actual.body, xml.Header), actual.body)
	require.NotEmpty(t, actual.header.Get("Content-Length"))
	for _, header := range headers {
		require.Equal(t, header.Value, actual.header.Get(header.Name))
	}
}

// A client on HTTP/2 cannot send a release, and must not get a write without one.
func TestGatewayHeaderIsRefusedOnHTTP2(t *testing.T) {
	t.Parallel()
	e := startProtocolEndpoint(t, "h2", s3.Options{})
	require.Equal(t, "NotImplemented", e.sendSigned("PUT", "/tiles/key", "content", gatewayprotocol.ClientHeader, gatewayClientAddress).code)
	e.requireAbsent("key")
}

func TestProbeNamesTheGatewayProtocol(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{IsBehind: func() bool { return true }})
	actual := e.send(e.newRequest("GET", gatewayprotocol.ProbePath, ""))
	require.Equal(t, http.StatusServiceUnavailable, actual.status)
	require.Equal(t, gatewayprotocol.Version, actual.header.Get(gatewayprotocol.VersionHeader))
}
