package harness

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// Proxy is HAProxy in front of a cluster, with testdata/haproxy.cfg, which earlier releases shipped.
type Proxy struct {
	// Address is HOST:PORT. PID identifies the master process, whose child serves it.
	Address string
	PID     int
	scheme  string
	cluster *Cluster
}

// ProxyTLS has the files with which a proxy serves HTTPS, and verifies the nodes. The zero value selects HTTP.
type ProxyTLS struct{ CertificateAndKeyFile, NodeCAFile string }

// StartProxy returns once the proxy serves, and kills it when the test ends. The
// configuration's seven servers repeat nodes if there are fewer. replacements has
// alternating old and new text of the configuration.
func (c *Cluster) StartProxy(nodes []*Node, replacements ...string) *Proxy {
	return c.StartTLSProxy(ProxyTLS{}, nodes, replacements...)
}

// StartTLSProxy is StartProxy with TLS on both sides.
func (c *Cluster) StartTLSProxy(files ProxyTLS, nodes []*Node, replacements ...string) *Proxy {
	const serverCount = 7
	t := c.t
	_, thisFile, _, _ := runtime.Caller(0)
	shipped, err := os.ReadFile(filepath.Join(filepath.Dir(thisFile), "testdata", "haproxy.cfg"))
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "haproxy.cfg")
	text := strings.NewReplacer(replacements...).Replace(string(shipped))
	require.NoError(t, os.WriteFile(configPath, []byte(text), 0o600))
	// A change of user clears Pdeathsig. The master process keeps its user, and its child ends with it.
	command := exec.Command(RequireTool(t, "haproxy"), "-W", "-db", "-f", configPath)
	port := ReservePorts(t)
	proxy := &Proxy{Address: fmt.Sprint("127.0.0.1:", port), scheme: "http", cluster: c}
	command.Env = append(os.Environ(), "PLENUM_BIND="+proxy.Address, fmt.Sprint("PLENUM_HTTP2_BIND=127.0.0.1:", port+1))
	if files != (ProxyTLS{}) {
		proxy.scheme = "https"
		command.Env = append(command.Env, "PLENUM_CERTIFICATE="+files.CertificateAndKeyFile, "PLENUM_NODE_CA="+files.NodeCAFile)
	}
	for index := range serverCount {
		address := nodes[index%len(nodes)].Config.S3.Listen
		command.Env = append(command.Env, fmt.Sprintf("PLENUM_NODE_%d=%s", index, address))
	}
	if os.Geteuid() != 0 {
		account, err := user.Current()
		require.NoError(t, err)
		group, err := user.LookupGroupId(account.Gid)
		require.NoError(t, err)
		command.Env = append(command.Env, "PLENUM_USER="+account.Username, "PLENUM_GROUP="+group.Name)
	}
	command.Stderr = t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	proxy.PID = command.Process.Pid
	t.Cleanup(func() {
		_ = syscall.Kill(-proxy.PID, syscall.SIGKILL)
		_ = command.Wait()
	})
	WaitUntil(t, "the proxy serves", func() bool { return c.probeURL(proxy.GetEndpoint() + "/-/ready") })
	return proxy
}

// GetEndpoint returns the proxy's URL.
func (p *Proxy) GetEndpoint() string { return p.scheme + "://" + p.Address }

// OpenBucket returns a client for the named bucket that sends every request to the proxy.
func (p *Proxy) OpenBucket(name string) Bucket {
	options := p.cluster.Nodes[0].NewClient().Options()
	options.BaseEndpoint = new(p.GetEndpoint())
	return Bucket{s3.New(options), name}
}
