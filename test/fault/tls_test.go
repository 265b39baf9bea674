package fault

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeCertificate returns a PEM file with the certificate and key of package httptest,
// which are valid for 127.0.0.1, and the configuration of a client that trusts them.
func writeCertificate(t *testing.T) (path string, client *tls.Config) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	path = filepath.Join(t.TempDir(), "server.pem")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path, server.Client().Transport.(*http.Transport).TLSClientConfig
}
