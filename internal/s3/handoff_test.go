package s3_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3"
)

// releaseFirstAttempt completes request, and returns the token with which a gateway that missed the response would resend it.
func (e *endpoint) releaseFirstAttempt(request forwardedRequest) (token string, missed response) {
	e.t.Helper()
	c := e.forwardRequest(request)
	token = c.receiveOffer()
	c.sendRelease()
	missed = c.receiveResponse()
	require.Less(e.t, missed.status, 300, missed.body)
	return token, missed
}

func (e *endpoint) handOff(request forwardedRequest, token string) response {
	e.t.Helper()
	return e.forwardRequest(request.withHeader(gatewayprotocol.HandoffHeader, token)).releaseAllOffers()
}

func TestHandedOffWriteTakesEffectOnce(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	other := e.startOtherServer(gatewayOptions)
	for _, request := range []forwardedRequest{
		e.newForwardedRequest(rootCredentials, "PUT", "/tiles/key", "first"),
		e.newForwardedRequest(rootCredentials, "PUT", "/tiles/key", string(makeBody(8<<20+1))),
		e.newForwardedRequest(rootCredentials, "DELETE", "/tiles/key", ""),
	} {
		token, missed := e.releaseFirstAttempt(request)
		e.putBytes("key", []byte("later"))
		actual := other.handOff(request, token)
		require.Equal(t, missed.status, actual.status, actual.body)
		require.Equal(t, missed.header.Get("ETag"), actual.header.Get("ETag"))
		e.requireContent("key", []byte("later"))
	}
}

func TestHandoffCompletesAWriteWhoseReleaseWasLost(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	other := e.startOtherServer(gatewayOptions)
	for _, method := range []string{"PUT", "DELETE"} {
		request := e.newForwardedRequest(rootCredentials, method, "/tiles/key", "content")
		first := e.forwardRequest(request)
		token := first.receiveOffer()
		first.refuseOffer()

		// The next attempt needs a release of its own.
		second := other.forwardRequest(request.withHeader(gatewayprotocol.HandoffHeader, token))
		token = second.receiveOffer()
		require.Equal(t, "ServiceUnavailable", second.refuseOffer().code)
		require.Equal(t, method == "DELETE", e.sendSigned("HEAD", "/tiles/key", "").status == http.StatusOK)

		require.Less(t, other.handOff(request, token).status, 300)
		require.Equal(t, method == "PUT", e.sendSigned("GET", "/tiles/key", "").body == "content")
	}
}

func TestOnlyPlainWritesOfferAHandoff(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	etag := e.putBytes("key", []byte("content"))
	for _, fields := range [][]string{
		{"PUT", "/tiles/key", "", "If-Match", etag},
		{"PUT", "/tiles/new", "", "If-None-Match", "*"},
		{"PUT", "/tiles/new", "", "x-amz-copy-source", "tiles/key"},
		{"DELETE", "/tiles/key", "", "If-Match", etag},
		{"DELETE", "/tiles/new", "", "User-Agent", "tensorstore/1"},
		{"POST", "/tiles?delete", "<Delete><Object><Key>key</Key></Object></Delete>"},
		{"PUT", "/tiles/scan?partNumber=1&uploadId=" + *e.createUpload("scan", "", ""), "part"},
	} {
		c := e.forwardRequest(e.newForwardedRequest(rootCredentials, fields[0], fields[1], fields[2], fields[3:]...))
		require.Equal(t, gatewayprotocol.FinalOffer, c.receiveOffer(), fields)
		c.refuseOffer()
	}
}

func TestHandoffTokenFitsOnlyItsRequest(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	request := e.newForwardedRequest(rootCredentials, "PUT", "/tiles/key", "first")
	token, missed := e.releaseFirstAttempt(request)
	resumeToken, _ := e.getResumeToken(e.newForwardedRequest(rootCredentials, "GET", "/tiles/key", ""))
	writer := e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightWrite})
	for name, misuse := range map[string]forwardedRequest{
		"another key":       e.newForwardedRequest(rootCredentials, "PUT", "/tiles/other", "first"),
		"another signature": e.newForwardedRequest(writer, "PUT", "/tiles/key", "first"),
		"another method":    e.newForwardedRequest(rootCredentials, "DELETE", "/tiles/key", ""),
		"a condition":       request.withHeader("If-Match", missed.header.Get("ETag")),
	} {
		require.Equal(t, "AccessDenied", e.handOff(misuse, token).code, name)
	}
	for _, forged := range []string{gatewayprotocol.FinalOffer, resumeToken, token[1:], "B" + token[1:], ""} {
		if forged != token {
			require.Equal(t, "AccessDenied", e.handOff(request, forged).code, forged)
		}
	}
	require.Equal(t, "AccessDenied", e.startOtherServer(s3.Options{}).handOff(request, token).code)
	require.Equal(t, "NotImplemented", e.handOff(e.newForwardedRequest(rootCredentials, "POST", "/tiles/key?uploads", ""), token).code)
}

func TestHandoffDoesNotEnterARecreatedBucket(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	request := e.newForwardedRequest(rootCredentials, "PUT", "/tiles/key", "first")
	token, _ := e.releaseFirstAttempt(request)
	for _, step := range [][2]string{{"DELETE", "/tiles/key"}, {"DELETE", "/tiles"}, {"PUT", "/tiles"}} {
		require.Less(t, e.sendSigned(step[0], step[1], "").status, 300, step)
	}
	require.Equal(t, "ServiceUnavailable", e.handOff(request, token).code)
	e.requireAbsent("key")
}

func TestLateReleaseOfAPlainWriteIsProposedAgainOnce(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, gatewayOptions)
	e.putBytes("deleted", []byte("content"))
	revoked := e.createAccessKey(map[string]catalog.Right{"tiles": catalog.RightWrite})
	connections := []*connection{
		e.forwardRequest(e.newForwardedRequest(rootCredentials, "PUT", "/tiles/key", "late")),
		e.forwardRequest(e.newForwardedRequest(rootCredentials, "DELETE", "/tiles/deleted", "")),
		e.forwardRequest(e.newForwardedRequest(revoked, "PUT", "/tiles/revoked", "late")),
	}
	tokens := map[string]bool{}
	for round := range 2 {
		for _, c := range connections {
			tokens[c.receiveOffer()] = true
		}
		if round == 1 {
			require.NoError(t, e.cluster.Nodes[1].GetCatalog().RevokeAccessKey(e.ctx, revoked.AccessKeyID))
		}
		time.Sleep(gatewayprotocol.MaxReleaseDelay + 100*time.Millisecond)
		for _, c := range connections {
			c.sendRelease()
		}
	}
	require.Len(t, tokens, 2*len(connections))
	for index, expected := range []int{http.StatusOK, http.StatusNoContent, http.StatusServiceUnavailable} {
		require.Equal(t, expected, connections[index].releaseAllOffers().status)
	}
	e.requireContent("key", []byte("late"))
	e.requireAbsent("deleted")
	e.requireAbsent("revoked")
}
