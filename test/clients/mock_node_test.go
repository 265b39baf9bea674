package clients_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
	"plenum/test/harness"
)

// startMockNode returns a node that passes its health checks, and serves all else with handler. settings may be nil.
func startMockNode(t *testing.T, settings *tls.Config, handler http.HandlerFunc) *httptest.Server {
	return startServer(t, settings, func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasPrefix(request.URL.Path, "/-/") {
			handler(writer, request)
		}
	})
}

// startServer is startMockNode for a handler that also gets the health checks.
func startServer(t *testing.T, settings *tls.Config, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(gatewayprotocol.VersionHeader, gatewayprotocol.Version)
		handler(writer, request)
	}))
	if server.TLS = settings; settings == nil {
		server.Start()
	} else {
		server.StartTLS()
	}
	t.Cleanup(server.Close)
	return server
}

// getServerTLS returns the configuration of the deployment's nodes, or nil over HTTP.
func (d *deployment) getServerTLS(t *testing.T) *tls.Config {
	if d.authority == nil {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(d.authority.serverCertificatePath, d.authority.serverKeyPath)
	require.NoError(t, err)
	return &tls.Config{Certificates: []tls.Certificate{certificate}}
}

// startMockedGateway returns a gateway in front of nodeCount mock nodes, which all run handler.
func (d *deployment) startMockedGateway(t *testing.T, nodeCount int, handler http.HandlerFunc, arguments ...string) *harness.Gateway {
	var endpoints []string
	for range nodeCount {
		endpoints = append(endpoints, startMockNode(t, d.getServerTLS(t), handler).URL)
	}
	gateway := d.startGateway(endpoints, arguments...)
	gateway.WaitUntilCurrent(nodeCount)
	return gateway
}

// writeInterruptedBody answers a read of size bytes, or its resume. It calls interrupt before the last byte.
func writeInterruptedBody(writer http.ResponseWriter, request *http.Request, size int, interrupt func()) {
	_, offset, _ := gatewayprotocol.ParseResume(request.Header.Get(gatewayprotocol.ResumeHeader)) // Without that header it is 0.
	size -= int(offset)
	writer.Header().Set(gatewayprotocol.ResumeHeader, "token")
	writer.Header().Set("Content-Length", strconv.Itoa(size))
	_, _ = writer.Write(make([]byte, size-1))
	_ = http.NewResponseController(writer).Flush()
	interrupt()
	_, _ = writer.Write([]byte{0})
}
