package clients_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// authority is a test CA and the server certificate that it issued last.
type authority struct {
	certificate, serverCertificate                        *x509.Certificate
	key                                                   *ecdsa.PrivateKey
	certificatePath, serverCertificatePath, serverKeyPath string
}

func newAuthority(t *testing.T) *authority {
	directory := t.TempDir()
	a := &authority{
		certificatePath:       filepath.Join(directory, "ca.pem"),
		serverCertificatePath: filepath.Join(directory, "server.pem"),
		serverKeyPath:         filepath.Join(directory, "server.key"),
		key:                   generateKey(t),
		certificate: &x509.Certificate{
			Subject: pkix.Name{CommonName: "Plenum test CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		},
	}
	a.certificate = a.writeCertificate(t, a.certificatePath, a.certificate, a.key)
	a.writeServerCertificate(t, a.writeServerKey(t))
	return a
}

func generateKey(t *testing.T) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	return key
}

func writePEM(t *testing.T, path, blockType string, content []byte) {
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
}

func (a *authority) writeCertificate(t *testing.T, path string, template *x509.Certificate, key *ecdsa.PrivateKey) *x509.Certificate {
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	require.NoError(t, err)
	writePEM(t, path, "CERTIFICATE", encoded)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return certificate
}

func (a *authority) writeServerKey(t *testing.T) *ecdsa.PrivateKey {
	key := generateKey(t)
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	writePEM(t, a.serverKeyPath, "PRIVATE KEY", encoded)
	return key
}

func (a *authority) writeServerCertificate(t *testing.T, key *ecdsa.PrivateKey) {
	a.serverCertificate = a.writeCertificate(t, a.serverCertificatePath, &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Plenum test server"},
		DNSNames:    []string{"plenum"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}, key)
}

// dialNode opens a connection to the node's S3 port, with TLS if the node uses it.
func (d *deployment) dialNode(t *testing.T, node *harness.Node) net.Conn {
	return d.dialAddress(t, node.Config.S3.Listen)
}

func (d *deployment) dialAddress(t *testing.T, address string) net.Conn {
	dial := new(net.Dialer).DialContext
	if d.authority != nil {
		dial = (&tls.Dialer{Config: d.HTTPClient.Transport.(*http.Transport).TLSClientConfig}).DialContext
	}
	connection, err := dial(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(scriptTimeout)))
	return connection
}

func TestCertificateIsReplacedWithoutRestart(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "https")
	servesLatestCertificate := func(node *harness.Node) bool {
		connection := d.dialNode(t, node).(*tls.Conn)
		defer connection.Close()
		return connection.ConnectionState().PeerCertificates[0].Equal(d.authority.serverCertificate)
	}
	established := d.openConnection(t)
	established.requireUsable()

	key := d.authority.writeServerKey(t)
	harness.WaitUntil(t, "node 0 rejects the key that does not match its certificate", func() bool {
		require.True(t, servesLatestCertificate(d.Nodes[0]), "the last valid pair must stay in use")
		log, err := os.ReadFile(filepath.Join(d.Nodes[0].Directory, "log"))
		require.NoError(t, err)
		return strings.Contains(string(log), "keeping the previous TLS certificate")
	})

	d.authority.writeServerCertificate(t, key)
	for _, node := range d.Nodes {
		harness.WaitUntil(t, node.Config.Name+" serves the new certificate", func() bool { return servesLatestCertificate(node) })
	}
	established.requireUsable()
}
