package gateway_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

func TestRestartsFailNoRequest(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, harness.Options{Size: 3})
	download, clients := d.startDownload(t, 0), d.startLoad(t, 4)
	var previousPIDs []int
	for range 3 {
		clients.waitForRounds()
		previousPIDs = append(previousPIDs, d.gateway.Restart())
		require.True(t, d.gateway.Probe("/-/ready"))
	}
	clients.waitForRounds()
	clients.stop()
	download.requireRemainder(t)
	require.Positive(t, d.gateway.SumMetric("responses_total"), "the last process serves the metrics")

	d.HTTPClient.CloseIdleConnections()
	for _, pid := range previousPIDs {
		harness.WaitUntil(t, "a previous process has exited", func() bool { return harness.HasExited(pid) })
	}
}

func TestRestartFailsNoWriteOnAnIdleConnectionOrInProgress(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 1})
	gateway := cluster.StartGateway(harness.GatewayOptions{})
	require.NoError(t, gateway.OpenBucket("tiles").Create(t.Context()))
	idle, request := preparePut(t, gateway, "tile")
	sendText(t, idle, request)
	require.Equal(t, http.StatusOK, readStatus(t, idle))
	uploading, _ := preparePut(t, gateway, "tile")
	sendText(t, uploading, append(slices.Clone(request[:len(request)-len("\r\n"+putContent)]), "Expect: 100-continue\r\n\r\n"...))
	require.Equal(t, http.StatusContinue, readStatus(t, uploading))

	gateway.Restart()
	time.Sleep(time.Second)
	require.NoError(t, cluster.Nodes[0].OpenBucket("tiles").Put(t.Context(), "tile", []byte("other writer")))
	sendText(t, uploading, []byte(putContent))
	require.Equal(t, http.StatusOK, readStatus(t, uploading))
	sendText(t, idle, request)
	require.Equal(t, http.StatusOK, readStatus(t, idle))
}

func TestRestartedGatewaySendsNoWriteToAFrozenNode(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 3})
	gateway := cluster.StartGateway(harness.GatewayOptions{})
	require.NoError(t, gateway.OpenBucket("tiles").Create(t.Context()))
	cluster.Nodes[2].Pause()
	gateway.Restart()
	for index := range 20 {
		connection, request := preparePut(t, gateway, fmt.Sprint("tile-", index))
		sendText(t, connection, request)
		require.Equal(t, http.StatusOK, readStatus(t, connection))
	}
}

func TestFailedRestartKeepsTheProcessServing(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t, harness.Options{Size: 1})
	gateway := cluster.StartGateway(harness.GatewayOptions{})
	pid := gateway.GetPID()
	gateway.WriteNodesFile([]string{"mistyped"})
	gateway.Signal(syscall.SIGHUP)
	harness.WaitUntil(t, "the restart has failed", func() bool { return strings.Contains(gateway.ReadLog(), "this process keeps serving") })
	require.Equal(t, pid, gateway.GetPID())
	require.NoError(t, gateway.OpenBucket("tiles").Create(t.Context()))
}

func TestDrainFailsTheHealthCheckAndFinishesADownload(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, harness.Options{Size: 1})
	download, pid := d.startDownload(t, 0), d.gateway.GetPID()
	d.gateway.Signal(syscall.SIGTERM)
	harness.WaitUntil(t, "/-/ready fails", func() bool { return !d.gateway.Probe("/-/ready") })
	harness.WaitUntil(t, "the port has closed", func() bool { return !d.gateway.Probe("/-/live") })
	download.requireRemainder(t)
	harness.WaitUntil(t, "the gateway has exited", func() bool { return harness.HasExited(pid) })
}

func TestSystemdLearnsEachMainProcessAndGetsItsWatchdogSignals(t *testing.T) {
	t.Parallel()
	name := fmt.Sprint("@plenum-test-notify-", os.Getpid(), "-", time.Now().UnixNano())
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: name})
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	waitForMessage := func(prefix string) string {
		for buffer := make([]byte, 100); ; {
			count, err := socket.Read(buffer)
			require.NoError(t, err, "waiting for %s", prefix)
			if message := string(buffer[:count]); strings.HasPrefix(message, prefix) {
				return message
			}
		}
	}

	// As systemd does, the shell names the first process in WATCHDOG_PID.
	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	command := harness.NewCommand()
	command.Path, command.SysProcAttr.Setpgid = "/bin/sh", true
	command.Args = []string{"sh", "-c", `WATCHDOG_PID=$$ exec "$@"`, "sh", harness.Binary, "gateway", "--listen", address,
		"--nodes", fmt.Sprint("http://127.0.0.1:", harness.ReservePorts(t)), "--pid-file", filepath.Join(t.TempDir(), "pid")}
	command.Env = append(command.Env, "NOTIFY_SOCKET="+name, "WATCHDOG_USEC=200000")
	require.NoError(t, command.Start())
	defer syscall.Kill(-command.Process.Pid, syscall.SIGKILL) //nolint:errcheck // The group may be empty.
	first := waitForMessage("MAINPID=")
	require.Equal(t, fmt.Sprintf("MAINPID=%d\nREADY=1", command.Process.Pid), first)
	waitForMessage("WATCHDOG=1")

	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	require.NotEqual(t, first, waitForMessage("MAINPID="))
	require.NoError(t, command.Wait())
	// More messages than the socket can queue must come from the second process.
	for range 15 {
		waitForMessage("WATCHDOG=1")
	}
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	t.Parallel()
	listen, node := fmt.Sprint("--listen=127.0.0.1:", harness.ReservePorts(t)), fmt.Sprint("--nodes=http://127.0.0.1:", harness.ReservePorts(t))
	for expected, arguments := range map[string][]string{
		"[nodes nodes-file] is required": {},
		"expected http://HOST:PORT":      {"--nodes=127.0.0.1:9000"},
		"missing [tls-key]":              {node, "--tls-certificate=a.pem"},
		"load the TLS certificate":       {node, "--tls-certificate=a.pem", "--tls-key=a.key"},
		"has no PEM certificate":         {node, "--node-ca=/dev/null"},
		"expected a size with a unit":    {node, "--buffer-size=5"},
		"must be positive":               {node, "--max-connections=0"},
		"--listen: ":                     {node, "--listen=8080"},
	} {
		output, err := harness.NewCommand(append([]string{"gateway", listen}, arguments...)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
}
