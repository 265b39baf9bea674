package client

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

func TestOnlyTheFirst408OrEOFOfAnEarlierConnectionIsRepeated(t *testing.T) {
	const closed = 0 // The server closes the connection without a response.
	for name, test := range map[string]struct {
		connectsFirst bool
		// The server answers with responses in order. The client must return expected, one for each request.
		responses, expected []int
	}{
		"unused connection": {true, []int{408, 200}, []int{200}},
		"second 408":        {true, []int{408, 408, 200}, []int{408, 200}},
		"used connection":   {true, []int{200, 408}, []int{200, 408}},
		"new connection":    {false, []int{408, 200}, []int{408, 200}},

		"closed unused connection": {true, []int{closed, 200}, []int{200}},
		"second close":             {true, []int{closed, closed, 200}, []int{closed, 200}},
		"closed used connection":   {true, []int{200, closed}, []int{200, closed}},
		"closed new connection":    {false, []int{closed, 200}, []int{closed, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				status := test.responses[requestCount.Add(1)-1]
				if status == closed {
					panic(http.ErrAbortHandler)
				}
				writer.WriteHeader(status)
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
				err := connection.SendRequest(&Request{Method: http.MethodGet, Path: []byte("/tiles/tile"), IsAnonymous: true})
				if expected == closed {
					require.ErrorIs(t, err, io.EOF)
					continue
				}
				require.NoError(t, err)
				require.Equal(t, expected, connection.GetStatus())
				require.NoError(t, connection.ReadBody(func([]byte) {}))
			}
		})
	}
}

func TestTimeoutOnAnUnusedConnectionIsNotRepeated(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It never responds.
	require.NoError(t, err)
	defer listener.Close()
	endpoint, err := ParseEndpoint("http://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	connection := newHTTP1Connection(endpoint, &Options{Timeout: time.Minute})
	require.NoError(t, connection.Connect())
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, listener.Close()) // A second attempt would fail to connect.
	connection.options.Timeout = time.Millisecond
	require.ErrorIs(t, connection.SendRequest(&Request{Method: http.MethodGet, Path: []byte("/tiles/tile"), IsAnonymous: true}), fasthttp.ErrTimeout)
}
