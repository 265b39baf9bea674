package harness

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"
)

// GatewayOptions configure a Gateway. The zero value puts it in front of all nodes.
type GatewayOptions struct {
	// Endpoints replaces the URLs of the nodes.
	Endpoints []string
	// CertificateFile and KeyFile enable HTTPS. Options.TLS of the cluster must trust that certificate.
	CertificateFile, KeyFile string
	// Arguments are further flags.
	Arguments []string
}

// Gateway is a process of plenum gateway in front of a cluster. One goroutine at a time may start or signal it.
type Gateway struct {
	// Address and AdminAddress are HOST:PORT.
	Address, AdminAddress string

	cluster   *Cluster
	options   GatewayOptions
	directory string
	// process is the first one of its process group, which Restart adds to.
	process *exec.Cmd
}

// StartGateway returns once the gateway listens, and kills it when the test ends.
func (c *Cluster) StartGateway(options GatewayOptions) *Gateway {
	port := ReservePorts(c.t)
	g := &Gateway{
		Address: fmt.Sprint("127.0.0.1:", port), AdminAddress: fmt.Sprint("127.0.0.1:", port+1),
		cluster: c, options: options, directory: c.t.TempDir(),
	}
	if options.Endpoints == nil {
		options.Endpoints = GetEndpoints(c.Nodes)
	}
	g.WriteNodesFile(options.Endpoints)
	c.t.Cleanup(func() {
		g.Kill()
		if log, _ := os.ReadFile(g.getPath("log")); c.t.Failed() {
			c.t.Logf("end of the log of the gateway at %s:\n%s", g.Address, log[max(0, len(log)-6000):])
		}
	})
	g.Start()
	return g
}

// GetEndpoints returns the URLs of the S3 ports of nodes.
func GetEndpoints(nodes []*Node) (endpoints []string) {
	for _, node := range nodes {
		endpoints = append(endpoints, node.GetEndpoint())
	}
	return endpoints
}

func (g *Gateway) getPath(name string) string { return filepath.Join(g.directory, name) }

// WriteNodesFile replaces the node list. It does not wait until the gateway has read it.
func (g *Gateway) WriteNodesFile(endpoints []string) {
	require.NoError(g.cluster.t, os.WriteFile(g.getPath("nodes"), []byte(strings.Join(endpoints, "\n")), 0o600))
}

// Start runs a gateway that has been killed or stopped, and returns once it listens.
func (g *Gateway) Start() {
	t := g.cluster.t
	require.Nil(t, g.process, "the gateway is running already")
	arguments := []string{"gateway", "--listen", g.Address, "--admin-listen", g.AdminAddress, "--nodes-file", g.getPath("nodes"), "--pid-file", g.getPath("pid")}
	if g.options.CertificateFile != "" {
		arguments = append(arguments, "--tls-certificate", g.options.CertificateFile, "--tls-key", g.options.KeyFile)
	}
	log, err := os.OpenFile(g.getPath("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	command := NewCommand(append(arguments, g.options.Arguments...)...)
	command.Stdout, command.Stderr, command.SysProcAttr.Setpgid = log, log, true
	require.NoError(t, command.Start())
	g.process = command
	WaitUntil(t, "the gateway listens", func() bool {
		require.False(t, HasExited(command.Process.Pid), "the gateway has exited")
		return g.GetPID() == command.Process.Pid
	})
}

// HasExited reports whether the process with that ID is gone or a zombie. The state is that of
// the first thread, and the process keeps its sockets until the last one has ended.
func HasExited(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err != nil || strings.Contains(string(status), "\nState:\tZ") && strings.Contains(string(status), "\nThreads:\t1\n")
}

// GetPID returns the ID of the process that accepts connections, or 0.
func (g *Gateway) GetPID() int {
	text, _ := os.ReadFile(g.getPath("pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

// Signal sends a signal to that process.
func (g *Gateway) Signal(signal syscall.Signal) {
	pid := g.GetPID()
	require.Positive(g.cluster.t, pid)
	require.NoError(g.cluster.t, syscall.Kill(pid, signal))
}

// Pause returns once every thread of that process has stopped. SIGCONT resumes it.
func (g *Gateway) Pause() {
	g.Signal(syscall.SIGSTOP)
	WaitUntil(g.cluster.t, "the gateway has stopped", func() bool {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", g.GetPID()))
		return !slices.ContainsFunc(paths, func(path string) bool {
			status, err := os.ReadFile(path)
			return err == nil && !strings.Contains(string(status), "\nState:\tT")
		})
	})
}

// Restart sends SIGHUP, and returns once a new process serves. The result is the ID of the previous one.
func (g *Gateway) Restart() (previousPID int) {
	previousPID = g.GetPID()
	g.Signal(syscall.SIGHUP)
	WaitUntil(g.cluster.t, "a new gateway process serves", func() bool {
		return strings.Contains(g.ReadLog(), fmt.Sprintf(`clients of this one","pid":%d}`, previousPID))
	})
	return previousPID
}

// Kill ends all of the gateway's processes with SIGKILL.
func (g *Gateway) Kill() {
	if g.process != nil {
		pid := g.GetPID()
		_ = syscall.Kill(-g.process.Process.Pid, syscall.SIGKILL)
		_ = g.process.Wait()
		WaitUntil(g.cluster.t, "the gateway has exited", func() bool { return HasExited(pid) })
		g.process = nil
	}
}

// ReadLog returns the output of all of the gateway's processes.
func (g *Gateway) ReadLog() string {
	log, err := os.ReadFile(g.getPath("log"))
	require.NoError(g.cluster.t, err)
	return string(log)
}

// GetEndpoint returns the gateway's URL.
func (g *Gateway) GetEndpoint() string {
	if g.options.CertificateFile != "" {
		return "https://" + g.Address
	}
	return "http://" + g.Address
}

// Probe reports whether an unauthenticated GET of path returns 200.
func (g *Gateway) Probe(path string) bool { return g.cluster.probeURL(g.GetEndpoint() + path) }

// NewClient is Node.NewClient for the gateway.
func (g *Gateway) NewClient() *s3.Client {
	options := g.cluster.Nodes[0].NewClient().Options()
	options.BaseEndpoint = new(g.GetEndpoint())
	return s3.New(options)
}

// OpenBucket returns a client for the named bucket that sends every request to the gateway.
func (g *Gateway) OpenBucket(name string) Bucket { return Bucket{g.NewClient(), name} }

// SumMetric returns the sum of the counters or gauges plenum_gateway_NAME that have all of labelValues.
func (g *Gateway) SumMetric(name string, labelValues ...string) (sum float64) {
	t := g.cluster.t
	response, err := http.Get("http://" + g.AdminAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, err)
	require.Contains(t, families, "plenum_gateway_"+name)
	for _, metric := range families["plenum_gateway_"+name].Metric {
		isAbsent := func(value string) bool {
			return !slices.ContainsFunc(metric.Label, func(label *dto.LabelPair) bool { return label.GetValue() == value })
		}
		if !slices.ContainsFunc(labelValues, isAbsent) {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sum
}

// WaitUntilCurrent waits until the gateway counts nodeCount nodes as current.
func (g *Gateway) WaitUntilCurrent(nodeCount int) {
	g.cluster.WaitUntil(fmt.Sprintf("the gateway has %d current nodes", nodeCount), func() bool { return g.SumMetric("node_current") == float64(nodeCount) })
}
