package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
)

// Endpoint is the address of one S3 server.
type Endpoint struct {
	URL       string
	host      string
	address   string
	tlsConfig *tls.Config // nil for plain HTTP
}

// ParseEndpoint parses http(s)://HOST[:PORT]. A nil rootCAs selects the system's certificate authorities.
func ParseEndpoint(text string, rootCAs *x509.CertPool) (Endpoint, error) {
	parsed, err := url.Parse(text)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		(parsed.Path != "" && parsed.Path != "/") || parsed.RawQuery != "" || parsed.User != nil {
		return Endpoint{}, fmt.Errorf("endpoint %q: expected http://HOST[:PORT] or https://HOST[:PORT]", text)
	}
	endpoint := Endpoint{
		URL:     parsed.Scheme + "://" + parsed.Host,
		host:    parsed.Host,
		address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)),
	}
	if parsed.Scheme == "https" {
		endpoint.tlsConfig = &tls.Config{RootCAs: rootCAs, ServerName: parsed.Hostname()}
	}
	return endpoint, nil
}

func (endpoint Endpoint) dial(options *Options) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), options.Timeout)
	defer cancel()
	socket, err := dialLink(ctx, endpoint.address, options.LinkRate)
	if err != nil || endpoint.tlsConfig == nil {
		return socket, err
	}
	encrypted := tls.Client(socket, endpoint.tlsConfig)
	if err := encrypted.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return encrypted, nil
}
