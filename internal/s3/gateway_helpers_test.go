package s3_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"plenum/internal/gatewayprotocol"
	"plenum/internal/s3"
)

const gatewayClientAddress = "192.0.2.7:50000"

var gatewayOptions = s3.Options{TokenSecrets: []string{"cluster secret"}}

// startOtherServer returns an endpoint for raw connections to node 1 of the cluster of e.
func (e *endpoint) startOtherServer(options s3.Options) *endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(e.t, err)
	options.Logger, options.IgnorePauses = slog.New(slog.NewTextHandler(e.t.Output(), nil)), true
	server, err := s3.NewServer(e.cluster.Nodes[1].GetCatalog(), options)
	require.NoError(e.t, err)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	e.t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
		defer cancel()
		require.NoError(e.t, server.Shutdown(ctx))
		require.NoError(e.t, <-served)
	})
	return &endpoint{t: e.t, ctx: e.ctx, cluster: e.cluster, server: server, address: listener.Addr().String()}
}

// forwardedRequest is a client's request, which a test sends to any node as a gateway would.
type forwardedRequest struct {
	// head lacks the empty line after the headers.
	head, body string
}

func (e *endpoint) newForwardedRequest(key aws.Credentials, method, target, body string, headers ...string) forwardedRequest {
	return e.convertToForwarded(e.signRequest(e.newRequest(method, target, body, headers...), key), body)
}

func (e *endpoint) convertToForwarded(request *http.Request, body string) forwardedRequest {
	head := bytes.NewBufferString(request.Method + " " + request.URL.RequestURI() + " HTTP/1.1\r\nHost: " + e.address + "\r\n")
	request.Header.Del("Host")
	request.Header.Set("Content-Length", strconv.Itoa(len(body)))
	request.Header.Set(gatewayprotocol.ClientHeader, gatewayClientAddress)
	require.NoError(e.t, request.Header.Write(head))
	return forwardedRequest{head.String(), body}
}

func (r forwardedRequest) withHeader(name, value string) forwardedRequest {
	r.head += name + ": " + value + "\r\n"
	return r
}

// forwardRequest sends request on a new connection.
func (e *endpoint) forwardRequest(request forwardedRequest) *connection {
	c := e.connect()
	c.sendText(request.head + "\r\n" + request.body)
	return c
}

// receiveOfferOrResponse returns the next offer, or else the final response. It skips other interim responses.
func (c *connection) receiveOfferOrResponse() (offer string, final response) {
	c.e.t.Helper()
	for {
		raw, err := http.ReadResponse(c.reader, nil)
		require.NoError(c.e.t, err)
		if raw.StatusCode >= http.StatusOK {
			return "", readResponse(c.e.t, raw)
		} else if offer = raw.Header.Get(gatewayprotocol.OfferHeader); offer != "" {
			require.Equal(c.e.t, gatewayprotocol.InterimStatus, raw.StatusCode)
			return offer, response{}
		}
	}
}

func (c *connection) receiveOffer() string {
	c.e.t.Helper()
	offer, final := c.receiveOfferOrResponse()
	require.NotEmpty(c.e.t, offer, "the node answered %d without an offer: %s", final.status, final.body)
	return offer
}

func (c *connection) sendRelease() { c.sendText(string(gatewayprotocol.ReleaseByte)) }

// releaseAllOffers returns the final response.
func (c *connection) releaseAllOffers() response {
	c.e.t.Helper()
	for {
		offer, final := c.receiveOfferOrResponse()
		if offer == "" {
			return final
		}
		c.sendRelease()
	}
}

// refuseOffer ends the output, and returns the node's response to that.
func (c *connection) refuseOffer() response {
	c.e.t.Helper()
	if encrypted, isTLS := c.Conn.(*tls.Conn); isTLS {
		require.NoError(c.e.t, encrypted.CloseWrite())
	} else {
		require.NoError(c.e.t, c.Conn.(*net.TCPConn).CloseWrite())
	}
	return c.receiveResponse()
}
