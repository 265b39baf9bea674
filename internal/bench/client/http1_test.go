package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirst408OfAnEarlierConnectionIsRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		connectsFirst bool
		// The server answers with responses in order. The client must return expected, one for each request.
		responses, expected []int
	}{
		"unused connection": {true, []int{408, 200}, []int{200}},
		"second 408":        {true, []int{408, 408, 200}, []int{408, 200}},
		"used connection":   {true, []int{200, 408}, []int{200, 408}},
		"new connection":    {false, []int{408, 200}, []int{408, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(test.responses[requestCount.Add(1)-1])
			}))
			defer server.Close()
			endpoint, err := ParseEndpoint(server.URL, nil)
			require.NoError(t, err)
			connection := newHTTP1Connection(endpoint, &Options{Timeout: time.Minute})
			defer connection.Close()
			if test.connectsFirst {
				require.NoError(t, connection.Connect())
			}
			for _, expected := range test.expected {
				require.NoError(t, connection.SendRequest(&Request{Method: http.MethodGet, Path: []byte("/tiles/tile"), IsAnonymous: true}))
				require.Equal(t, expected, connection.GetStatus())
				require.NoError(t, connection.ReadBody(func([]byte) {}))
			}
		})
	}
}
