// Package clients_test runs real S3 clients, a browser and raw connections
// against seven plenum processes, over HTTP and HTTPS.
package clients_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

const scriptTimeout = 3 * time.Minute

func TestMain(m *testing.M) { harness.Main(m) }

// deployment is a cluster and what a client needs to trust it.
type deployment struct {
	*harness.Cluster
	// authority is nil over HTTP.
	authority *authority
	// gateway, unless nil, gets the requests of scripts.
	gateway *harness.Gateway
}

func newDeployment(t *testing.T, scheme string) *deployment { return newDeploymentOfSize(t, scheme, 7) }

func newDeploymentOfSize(t *testing.T, scheme string, size int) *deployment {
	return newDeploymentWithOptions(t, scheme, harness.Options{Size: size})
}

// newDeploymentWithOptions sets options.TLS and options.Configure for HTTPS.
func newDeploymentWithOptions(t *testing.T, scheme string, options harness.Options) *deployment {
	if scheme == "http" {
		return &deployment{Cluster: harness.NewCluster(t, options)}
	}
	ca := newAuthority(t)
	options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	options.TLS.RootCAs.AddCert(ca.certificate)
	options.Configure = func(node *harness.Node) {
		node.Config.S3.TLSCertificateFile, node.Config.S3.TLSKeyFile = ca.serverCertificatePath, ca.serverKeyPath
	}
	return &deployment{authority: ca, Cluster: harness.NewCluster(t, options)}
}

// runForEachScheme runs test in parallel on one new cluster per URL scheme.
func runForEachScheme(t *testing.T, test func(*testing.T, *deployment)) {
	t.Parallel()
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			test(t, newDeployment(t, scheme))
		})
	}
}

// runForEachEndpoint is runForEachScheme, and also runs test through a gateway for each scheme.
func runForEachEndpoint(t *testing.T, test func(*testing.T, *deployment)) {
	runForEachScheme(t, test)
	for _, scheme := range []string{"http", "https"} {
		t.Run("gateway-"+scheme, func(t *testing.T) {
			t.Parallel()
			d := newDeployment(t, scheme)
			d.gateway = d.startGateway(nil)
			test(t, d)
		})
	}
}

// startGateway returns a gateway in front of endpoints. It has the deployment's scheme on both sides. nil selects all nodes.
func (d *deployment) startGateway(endpoints []string, arguments ...string) *harness.Gateway {
	options := harness.GatewayOptions{Endpoints: endpoints, Arguments: arguments}
	if ca := d.authority; ca != nil {
		options.CertificateFile, options.KeyFile = ca.serverCertificatePath, ca.serverKeyPath
		options.Arguments = append(options.Arguments, "--node-ca", ca.certificatePath)
	}
	return d.StartGateway(options)
}

// getEndpoint returns the URL of the gateway, or else that of the node with index, modulo their count.
func (d *deployment) getEndpoint(index int) string {
	if d.gateway != nil {
		return d.gateway.GetEndpoint()
	}
	return d.Nodes[index%len(d.Nodes)].GetEndpoint()
}

// createBucket creates a bucket through node 0 and opens it through node 1.
func (d *deployment) createBucket(t *testing.T, name string) harness.Bucket {
	require.NoError(t, d.Nodes[0].OpenBucket(name).Create(t.Context()))
	return d.Nodes[1].OpenBucket(name)
}

// accessKey is the output of plenum key create --json.
type accessKey struct {
	ID     string `json:"access_key_id"`
	Secret string `json:"secret_access_key"`
}

// shell runs scripts in an empty home directory. They inherit only PATH, and
// consecutive scripts use different nodes.
type shell struct {
	t          *testing.T
	deployment *deployment
	directory  string
	key        accessKey
	// prelude precedes every script.
	prelude  string
	runCount int
}

func (d *deployment) newShell(t *testing.T) *shell {
	cluster := d.Nodes[0].Config.Cluster
	return &shell{t: t, deployment: d, directory: t.TempDir(), key: accessKey{cluster.RootAccessKeyID, cluster.RootSecretAccessKey}}
}

// tryScript returns the standard output of a bash script. Its error includes both outputs.
func (s *shell) tryScript(script string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), scriptTimeout)
	defer cancel()
	s.runCount++
	testdata, err := filepath.Abs("testdata")
	require.NoError(s.t, err)
	command := exec.CommandContext(ctx, "bash", append([]string{"-euo", "pipefail", "-c", s.prelude + "\n" + script, "bash"}, arguments...)...)
	command.Dir = s.directory
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + s.directory, "LANG=C.UTF-8", "TESTDATA=" + testdata,
		"AWS_EC2_METADATA_DISABLED=true", "AWS_ACCESS_KEY_ID=" + s.key.ID, "AWS_SECRET_ACCESS_KEY=" + s.key.Secret,
		"AWS_ENDPOINT_URL=" + s.deployment.getEndpoint(s.runCount),
	}
	if ca := s.deployment.authority; ca != nil {
		command.Env = append(command.Env, "AWS_CA_BUNDLE="+ca.certificatePath)
	}
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w\n%s\n%s", err, output, &standardError)
	}
	return string(output), err
}

func (s *shell) runScript(script string, arguments ...string) string {
	s.t.Helper()
	output, err := s.tryScript(script, arguments...)
	require.NoError(s.t, err, "script %s with arguments %q", script, arguments)
	return output
}

// writeFile backdates the file, so that a sync never finds it newer than its object.
func (s *shell) writeFile(name string, content []byte) {
	path, modified := filepath.Join(s.directory, name), time.Now().Add(-time.Hour)
	require.NoError(s.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(s.t, os.WriteFile(path, content, 0o600))
	require.NoError(s.t, os.Chtimes(path, modified, modified))
}

func (s *shell) requireFile(name string, expected []byte) {
	s.t.Helper()
	actual, err := os.ReadFile(filepath.Join(s.directory, name))
	require.NoError(s.t, err)
	requireContent(s.t, name, expected, actual)
}

// generateContent returns incompressible bytes that depend only on seed.
func generateContent(seed, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(content)
	return content
}

// requireContent does not print the contents, which may be large.
func requireContent(t *testing.T, name string, expected, actual []byte) {
	t.Helper()
	require.True(t, bytes.Equal(expected, actual), "content of %q differs: expected %d bytes, got %d", name, len(expected), len(actual))
}

func requireObject(t *testing.T, bucket harness.Bucket, key string, expected []byte) harness.Response {
	t.Helper()
	response := bucket.Get(t.Context(), key)
	require.NoError(t, response.Err, key)
	requireContent(t, key, expected, response.Body)
	return response
}

func listKeys(t *testing.T, bucket harness.Bucket, prefix string) []string {
	t.Helper()
	keys, err := bucket.ListKeys(t.Context(), prefix)
	require.NoError(t, err)
	return keys
}
