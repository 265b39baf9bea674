package s3_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

func TestWriteWithConditionInQueryIsRefused(t *testing.T) {
	t.Parallel()
	e := startEndpoint(t, s3.Options{})
	e.putBytes("key", []byte("content"))
	for _, parameter := range []string{"If-None-Match=%2A", "if-match=0123", "If-Unmodified-Since=2020"} {
		for _, method := range []string{"PUT", "DELETE"} {
			presigned := e.presignRequest(e.newRequest(method, "/tiles/key?X-Amz-Expires=60&"+parameter, ""), rootCredentials)
			require.Equal(t, "NotImplemented", e.send(presigned).code, "%s with %s", method, parameter)
		}
		require.Equal(t, "content", e.sendSigned("GET", "/tiles/key?"+parameter, "").body)
	}
}
