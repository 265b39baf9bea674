package transport

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseNotifyWithoutFINIsADisconnect(t *testing.T) {
	t.Parallel()
	const request = "PUT / HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\nx"
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		hasReadBody, mayCheck := make(chan struct{}), make(chan struct{})
		s := startTLSServerWithHandler(t, handlerFunc(func(request *Request) Response {
			_, _ = io.ReadAll(request.Body)
			hasReadBody <- struct{}{}
			<-mayCheck
			if request.IsDisconnected(allowWait) {
				return Response{Status: http.StatusServiceUnavailable}
			}
			return Response{Status: http.StatusOK}
		}))
		client, err := tls.Dial("tcp", s.address, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		reader := bufio.NewReader(client)
		readStatus := func() int {
			mayCheck <- struct{}{}
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			defer response.Body.Close()
			return response.StatusCode
		}
		// The check of the first request reads the second, which must not be lost.
		_, err = io.WriteString(client, request)
		require.NoError(t, err)
		<-hasReadBody
		_, err = io.WriteString(client, request)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, readStatus())
		<-hasReadBody
		require.NoError(t, client.CloseWrite()) // This sends only the alert.
		require.Equal(t, http.StatusServiceUnavailable, readStatus())
	}
}
