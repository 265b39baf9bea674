package cli

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitSucceedsOnlyWhileAnotherNodeMayStop(t *testing.T) {
	cluster := createDevCluster(t, 3)
	runWait := func(timeout string) (string, error) {
		return runCommand("wait", "--config", cluster.getConfigPath(0), "--timeout", timeout)
	}
	_, err := runWait("100ms")
	require.ErrorContains(t, err, "no other node may be stopped after 100ms: no answer from admin port")
	_, err = runWait("-1s")
	require.ErrorContains(t, err, "--timeout: expected a duration of at least 0, got -1s")

	cluster.start()
	output, err := runWait(waitTimeout.String())
	require.NoError(t, err)
	require.Contains(t, output, "Another node may be stopped.")

	text, err := os.ReadFile(filepath.Join(cluster.directory, "node-2", "pid"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	cluster.waitForOutput("node-2 exited")
	_, err = runWait("2s")
	require.ErrorContains(t, err, "one more failure stops requests")
}

func TestWaitRefusesAClusterWithoutFailureTolerance(t *testing.T) {
	_, err := runCommand("wait", "--config", createDevCluster(t, 2).getConfigPath(0))
	require.ErrorContains(t, err, "a cluster of 2 cannot serve requests while a node is stopped")
}
