package s3_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3"
)

func parseDateHeader(t *testing.T, actual response, name string) time.Time {
	require.Len(t, actual.header.Values(name), 1, name)
	date, err := http.ParseTime(actual.header.Get(name))
	require.NoError(t, err)
	return date
}

func TestLastModifiedIsNeverLaterThanDate(t *testing.T) {
	runWithBothSchemes(t, func(t *testing.T, e *endpoint) {
		for _, offset := range []time.Duration{0, 30 * time.Second, time.Hour} {
			for _, node := range e.cluster.Nodes {
				node.SetClockOffset(offset) // The server keeps the real clock.
			}
			etag := e.putBytes("key", []byte("content"))
			for _, actual := range []response{
				e.sendSigned("GET", "/tiles/key", ""), e.sendSigned("HEAD", "/tiles/key", ""), e.sendSigned("GET", "/tiles/key", "", "If-None-Match", etag),
			} {
				date := parseDateHeader(t, actual, "Date")
				require.False(t, parseDateHeader(t, actual, "Last-Modified").After(date), "offset %v", offset)
				require.WithinDuration(t, time.Now(), date, 2*time.Minute)
				require.Equal(t, "Plenum", actual.header.Get("Server"))
			}
		}
		require.WithinDuration(t, time.Now(), parseDateHeader(t, e.sendSigned("GET", "/tiles/absent", ""), "Date"), time.Minute)
	})
}

func TestSlowPutIsDatedAtItsHeaders(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	c := e.connect()
	c.sendHeaders(rootCredentials, "PUT", "/tiles/scan", "Content-Length", "7", "Expect", "100-continue")
	require.Equal(t, http.StatusContinue, c.receiveResponse().status)
	changeTime := time.Now().Add(time.Second)
	time.Sleep(2100 * time.Millisecond)
	c.sendText("content")
	require.Equal(t, http.StatusOK, c.receiveResponse().status)

	stored := e.sendSigned("HEAD", "/tiles/scan", "")
	require.True(t, parseDateHeader(t, stored, "Last-Modified").Before(changeTime))
	for date, expected := range map[string][2]int{stored.header.Get("Last-Modified"): {304, 200}, changeTime.UTC().Format(http.TimeFormat): {200, 412}} {
		require.Equal(t, expected[0], e.sendSigned("HEAD", "/tiles/scan", "", "If-Modified-Since", date).status)
		require.Equal(t, expected[1], e.sendSigned("HEAD", "/tiles/scan", "", "If-Unmodified-Since", date).status)
	}
}

func TestPutIsDatedAtItsArrivalAtTheGateway(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	putWithAge := func(key, age string) response {
		request := e.newForwardedRequest(rootCredentials, "PUT", "/tiles/"+key, "content")
		return e.forwardRequest(request.withHeader(gatewayprotocol.AgeHeader, age)).releaseAllOffers()
	}
	for age, expected := range map[string]time.Duration{"300000": 5 * time.Minute, "4000000000": 15 * time.Minute} {
		require.Equal(t, http.StatusOK, putWithAge(age, age).status)
		require.WithinDuration(t, time.Now().Add(-expected), parseDateHeader(t, e.sendSigned("HEAD", "/tiles/"+age, ""), "Last-Modified"), time.Minute)
	}
	require.Equal(t, "InvalidArgument", putWithAge("key", "-1").code)
	require.Equal(t, "NotImplemented", e.sendSigned("PUT", "/tiles/key", "", gatewayprotocol.AgeHeader, "1").code)
}
