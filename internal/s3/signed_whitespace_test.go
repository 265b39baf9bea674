package s3_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

func TestWhitespaceThatASignatureIgnoresDisablesNoHeader(t *testing.T) {
	t.Parallel()
	const date = "Sat, 01 Jan 2000 00:00:00 GMT"
	e := startProtocolEndpoint(t, "h2", s3.Options{})
	e.putBytes("key", []byte("public, private"))
	sendChanged := func(name, signedValue, sentValue string) response {
		request := e.presignRequest(e.newRequest("GET", "/tiles/key?X-Amz-Expires=600", "", name, signedValue), rootCredentials)
		request.Header.Set(name, sentValue)
		return e.send(request)
	}
	for _, value := range []string{" bytes=0-5", "\tbytes=0-5", "bytes=0-5\t"} {
		require.Equal(t, "public", sendChanged("Range", "bytes=0-5", value).body, "%q", value)
	}
	for _, value := range []string{" " + date, date + "\t", strings.ReplaceAll(date, " ", "\t"), strings.ReplaceAll(date, " ", " \t ")} {
		require.Equal(t, 412, sendChanged("If-Unmodified-Since", date, value).status, "%q", value)
	}
}
