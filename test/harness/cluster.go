package harness

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/internal/admin"
	"plenum/internal/config"
)

// Options configure a Cluster.
type Options struct {
	// Size is the node count. Zero selects 7.
	Size int
	// Configure may change each node before its configuration file is written.
	Configure func(node *Node)
	// TLS is the client configuration for nodes that Configure gives a certificate.
	TLS *tls.Config
	// Binary, unless empty, replaces the package's Binary in Node.Start.
	Binary string
}

// Cluster is a set of plenum processes on loopback addresses.
type Cluster struct {
	Nodes      []*Node
	HTTPClient *http.Client
	t          testing.TB
	binary     string
}

// Node is one member. One goroutine at a time may start or signal it.
type Node struct {
	Index  int
	Config *config.Config
	// Directory holds the configuration file, the log and the data directory.
	Directory string
	// ClockOffset shifts the node's wall clock from its next start.
	ClockOffset time.Duration

	cluster *Cluster
	process *exec.Cmd
}

// NewCluster starts a cluster and waits until every node votes. The cluster is
// killed when the test ends, and its logs are shown if the test failed.
func NewCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: options.TLS, MaxIdleConnsPerHost: 64}}}
	c.binary = cmp.Or(options.Binary, Binary)
	directory, basePort := t.TempDir(), ReservePorts(t)
	members := make([]config.Member, cmp.Or(options.Size, 7))
	for index := range members {
		members[index] = config.Member{Name: fmt.Sprintf("node-%d", index), Host: "127.0.0.1", Port: basePort + index}
	}
	configs, err := config.Generate(members)
	require.NoError(t, err)
	for index, settings := range configs {
		node := &Node{Index: index, Config: settings, Directory: filepath.Join(directory, settings.Name), cluster: c}
		settings.Storage.WitnessDirectory = filepath.Join(node.Directory, "witness")
		settings.Storage.IndexCacheSize.Bytes = 32 << 20
		if options.Configure != nil {
			options.Configure(node)
		}
		c.Nodes = append(c.Nodes, node)
	}
	require.NoError(t, config.WriteCluster(directory, members, configs))
	t.Cleanup(func() {
		c.HTTPClient.CloseIdleConnections()
		for _, node := range c.Nodes {
			node.Kill()
			if log, _ := os.ReadFile(node.getLogPath()); t.Failed() {
				t.Logf("end of the log of %s:\n%s", node.Config.Name, log[max(0, len(log)-4000):])
			}
		}
	})
	for _, node := range c.Nodes {
		node.Start()
	}
	c.WaitUntilVoting()
	return c
}

// WaitUntil polls condition, and fails the test at once if a node has exited by itself.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	WaitUntil(c.t, description, func() bool {
		for _, node := range c.Nodes {
			require.False(c.t, node.IsRunning() && node.waitForState(unix.WEXITED|unix.WNOHANG) != 0,
				"%s has exited", node.Config.Name)
		}
		return condition()
	})
}

// WaitUntilVoting waits until every running node votes and is ready.
func (c *Cluster) WaitUntilVoting() {
	c.t.Helper()
	c.WaitUntil("all running nodes vote and are ready", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(node *Node) bool {
			return node.IsRunning() && (!node.Probe("/-/voting") || !node.Probe("/-/ready"))
		})
	})
}

// WaitForStatus waits until the first node sees that all members vote and satisfy condition.
func (c *Cluster) WaitForStatus(
	description string, condition func(node, first *admin.NodeStatus) bool,
) (nodes []admin.NodeStatus) {
	c.t.Helper()
	c.WaitUntil(description, func() bool {
		status, err := c.Nodes[0].TryGetStatus()
		if err != nil {
			return false
		}
		nodes = status.Nodes
		return !slices.ContainsFunc(nodes, func(node admin.NodeStatus) bool {
			return node.State != admin.StateVoting || !condition(&node, &nodes[0])
		})
	})
	return nodes
}

// WaitUntilConverged waits until all nodes vote, are ready, and have equal digests and no damage.
func (c *Cluster) WaitUntilConverged() []admin.NodeStatus {
	c.t.Helper()
	c.WaitUntilVoting()
	return c.WaitForStatus("all nodes have equal digests and no damaged record", func(node, first *admin.NodeStatus) bool {
		return node.Digest == first.Digest && node.DamagedCount == 0
	})
}

// GetConfigPath returns the path of the node's configuration file.
func (n *Node) GetConfigPath() string { return filepath.Join(n.Directory, config.FileName) }

// GetDataDirectory returns the directory that holds everything durable.
func (n *Node) GetDataDirectory() string { return filepath.Join(n.Directory, "data") }

func (n *Node) getLogPath() string { return filepath.Join(n.Directory, "log") }

// GetEndpoint returns the URL of the node's S3 port.
func (n *Node) GetEndpoint() string {
	if n.Config.S3.TLSKeyFile != "" {
		return "https://" + n.Config.S3.Listen
	}
	return "http://" + n.Config.S3.Listen
}

// IsRunning reports whether the node has been started and not killed.
func (n *Node) IsRunning() bool { return n.process != nil }

// GetPID returns the process ID of a running node.
func (n *Node) GetPID() int { return n.process.Process.Pid }

// Start runs plenum serve. It does not wait until the node votes.
func (n *Node) Start() {
	command := n.NewCommand("serve")
	command.Path = n.cluster.binary
	n.StartCommand(command)
}

// StartCommand is Start with another command as the node's process. Its standard
// error goes to the node's log unless command has one.
func (n *Node) StartCommand(command *exec.Cmd) {
	t := n.cluster.t
	require.False(t, n.IsRunning(), "%s is running already", n.Config.Name)
	log, err := os.OpenFile(n.getLogPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	command.Env = append(command.Env, "PLENUM_CLOCK_OFFSET="+n.ClockOffset.String(), "PLENUM_REPLICA_SOCKET="+n.getSocketName())
	command.Stdout, command.Stderr = log, cmp.Or[io.Writer](command.Stderr, log)
	require.NoError(t, command.Start())
	n.process = command
}

// ReadLog returns the output of all of the node's processes.
func (n *Node) ReadLog() string {
	log, err := os.ReadFile(n.getLogPath())
	require.NoError(n.cluster.t, err)
	return string(log)
}

// Signal sends a signal, such as SIGSTOP, to a running node.
func (n *Node) Signal(signal syscall.Signal) {
	require.NoError(n.cluster.t, n.process.Process.Signal(signal))
}

// Pause returns once every thread of the node has stopped. SIGCONT resumes it.
func (n *Node) Pause() {
	n.Signal(syscall.SIGSTOP)
	const codeStopped = 5 // CLD_STOPPED
	require.EqualValues(n.cluster.t, codeStopped, n.waitForState(unix.WSTOPPED|unix.WEXITED),
		"%s has exited", n.Config.Name)
}

// waitForState returns the si_code of waitid with options, which is 0 if WNOHANG
// finds no such state. It does not reap the process.
func (n *Node) waitForState(options int) (code int32) {
	for {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, n.GetPID(), &info, options|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			require.NoError(n.cluster.t, err)
			return info.Code
		}
	}
}

// Stop sends signal and returns the process's exit error.
func (n *Node) Stop(signal syscall.Signal) error {
	n.Signal(signal)
	defer func() { n.process = nil }()
	return n.process.Wait()
}

// Kill ends the node's process, if it has one, with SIGKILL.
func (n *Node) Kill() {
	if n.IsRunning() {
		_ = n.Stop(syscall.SIGKILL)
	}
}

// RemoveWitness makes the next start of a stopped node look like a reboot.
func (n *Node) RemoveWitness() {
	require.NoError(n.cluster.t, os.RemoveAll(n.Config.Storage.WitnessDirectory))
}

// Probe reports whether an unauthenticated GET of path returns 200.
func (n *Node) Probe(path string) bool { return n.cluster.probeURL(n.GetEndpoint() + path) }

func (c *Cluster) probeURL(url string) bool {
	response, err := c.HTTPClient.Get(url)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// TryGetStatus returns the cluster as this node sees it, or the error of its admin port.
func (n *Node) TryGetStatus() (*admin.Status, error) {
	return admin.NewClient(n.Config.Admin.Listen, "").GetStatus(n.cluster.t.Context())
}

// GetStatus returns the members as this node sees them.
func (n *Node) GetStatus() []admin.NodeStatus {
	status, err := n.TryGetStatus()
	require.NoError(n.cluster.t, err, "status of %s", n.Config.Name)
	return status.Nodes
}

// NewCommand returns a plenum command with the node's configuration.
func (n *Node) NewCommand(arguments ...string) *exec.Cmd {
	return NewCommand(slices.Concat(arguments, []string{"--config", n.GetConfigPath()})...)
}

// NewClient returns an SDK client for this node with the root key. It does not
// retry, so that tests see every failure.
func (n *Node) NewClient() *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: aws.String(n.GetEndpoint()),
		UsePathStyle: true,
		Region:       n.Config.S3.Region,
		Credentials:  credentials.NewStaticCredentialsProvider(n.Config.Cluster.RootAccessKeyID, n.Config.Cluster.RootSecretAccessKey, ""),
		HTTPClient:   n.cluster.HTTPClient,
		Retryer:      aws.NopRetryer{},
	})
}
