package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"time"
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
		endpoint.tlsConfig = &tls.Config{RootCAs: rootCAs}
	}
	return endpoint, nil
}

func (endpoint Endpoint) dial(timeout time.Duration) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: timeout}
	if endpoint.tlsConfig == nil {
		return dialer.Dial("tcp", endpoint.address)
	}
	return tls.DialWithDialer(dialer, "tcp", endpoint.address, endpoint.tlsConfig)
}
