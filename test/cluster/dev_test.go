package cluster_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

func TestDevRunsSevenProcessesAndOutlivesOne(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), harness.ReservePorts(t)
	command := harness.NewCommand("dev", "--dir", directory, "--base-port", strconv.Itoa(basePort))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	lines := bufio.NewScanner(output)
	waitForLine := func(text string) {
		for !strings.Contains(lines.Text(), text) {
			require.True(t, lines.Scan(), "output ended before %q", text)
		}
	}
	waitForLine("Ctrl-C")

	environment, err := os.ReadFile(filepath.Join(directory, "env"))
	require.NoError(t, err)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION", "AWS_ENDPOINT_URL", "PLENUM_ENDPOINTS"} {
		require.Contains(t, string(environment), "export "+name+"=")
	}
	gatewayURL := fmt.Sprint("http://127.0.0.1:", basePort+90)
	require.Contains(t, string(environment), "export AWS_ENDPOINT_URL="+gatewayURL+"\n")
	pids := map[int]bool{}
	var pid int
	for index := range 7 {
		text, err := os.ReadFile(filepath.Join(directory, fmt.Sprint("node-", index), "pid"))
		require.NoError(t, err)
		pid, err = strconv.Atoi(strings.TrimSpace(string(text)))
		require.NoError(t, err)
		pids[pid] = true
	}
	require.Len(t, pids, 7)

	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	waitForLine("node-6")
	response, err := http.Get(gatewayURL + "/-/ready")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	status, err := harness.NewCommand("status", "--json", "--config", filepath.Join(directory, "node-0", "plenum.toml")).Output()
	require.Equal(t, 1, strings.Count(string(status), `"state": "unreachable"`), "%s %v", status, err)
	for _, field := range []string{"nodes", "name", "object_count", "tombstone_count", "digest"} {
		require.Contains(t, string(status), `"`+field+`": `)
	}

	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	for lines.Scan() {
	}
	require.NoError(t, command.Wait())
	for index := range 7 {
		_, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", basePort+index))
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	}
}

func TestDevFailsIfANodeExitsAtStart(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), harness.ReservePorts(t)
	output, err := harness.NewCommand("init", "--dir", directory,
		fmt.Sprint("--node=node-0=127.0.0.1:", basePort), fmt.Sprint("--node=node-1=127.0.0.1:", basePort+1)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	// A file takes the place of the data directory.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node-1", "data"), nil, 0o600))
	var text strings.Builder
	command := harness.NewCommand("dev", "--dir", directory)
	command.Stdout, command.Stderr = &text, &text
	require.NoError(t, command.Start())
	defer time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() }).Stop()
	require.EqualError(t, command.Wait(), "exit status 1", text.String())
	require.Contains(t, text.String(), "node-1 exited")
	require.Contains(t, text.String(), "not a directory")
	_, err = net.Dial("tcp", fmt.Sprint("127.0.0.1:", basePort))
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
